"""A rehearsal does not pass with a result that a cluster would not give."""

import asyncio
import sqlite3
import sys
import time
from contextlib import closing, suppress
from datetime import UTC, date, datetime

import pytest

import stoker
from stoker.workflow.calls import Parked

app = stoker.App("like a cluster")
SETTINGS = {}
DATABASE = None
CLOCKS = {
    "today": lambda: date.today().year,
    "now": lambda: datetime.now(UTC).year,
    "time": lambda: time.gmtime(time.time()).tm_year,
}


@app.tool
async def push() -> str:
    return SETTINGS.get("branch", "main")


@app.tool
async def awaits_a_cancelled_task() -> None:
    (ticker := asyncio.create_task(asyncio.sleep(60))).cancel()
    await ticker


@app.tool
async def cancels_itself() -> None:
    asyncio.current_task().cancel()
    await asyncio.sleep(60)


@app.tool(timeout=0.01)
async def blocks() -> None:
    time.sleep(0.05)  # noqa: ASYNC251


@app.stateful(timeout=30)
class Crawler:
    def __init__(self):
        self.pages = 0

    async def crawl(self, seconds: float) -> int:
        self.pages += 1
        with suppress(asyncio.CancelledError):
            await asyncio.sleep(seconds)
        return self.pages


@app.agent
async def calls(tool: str) -> None:
    await asyncio.wait_for(globals()[tool](), 3600)


@app.agent
async def crawls() -> list[str]:
    crawler = Crawler()
    found = await asyncio.gather(crawler.crawl(60), crawler.crawl(0), return_exceptions=True)
    return [getattr(each, "kind", str(each)) for each in found]


@app.agent
async def tells_the_year(clock: str) -> None:
    stoker.emit(CLOCKS[clock]())


@app.agent
async def chooses_a_branch() -> str:
    SETTINGS["branch"] = "draft"
    return await push()


@pytest.mark.parametrize("clock", CLOCKS)
def test_an_agent_that_reads_the_real_date_fails_its_test(rehearse, clock):
    with pytest.raises(Parked, match="not deterministic"):
        rehearse(app, tells_the_year, {"clock": clock})


def test_so_does_one_that_talks_to_a_tool_through_a_global(rehearse):
    SETTINGS.clear()
    with pytest.raises(Parked, match=r"changed `.*SETTINGS`, which a tool uses"):
        rehearse(app, chooses_a_branch)


def test_so_does_a_plain_class_beside_an_open_database(rehearse, monkeypatch, tmp_path):
    with closing(sqlite3.connect(tmp_path / "notes.db")) as database:
        monkeypatch.setattr(sys.modules[__name__], "DATABASE", database)
        with pytest.raises(Parked, match=r"left `.*DATABASE` open"):
            rehearse(app, crawls)


@pytest.mark.parametrize(
    ("tool", "kind"),
    [
        ("awaits_a_cancelled_task", "CancelledError"),
        ("cancels_itself", "CancelledError"),
        ("blocks", "Timeout"),
    ],
)
def test_a_tool_fails_as_on_a_sandbox(rehearse, monkeypatch, tool, kind):
    monkeypatch.setattr(sys, "gettrace", lambda: None)
    with pytest.raises(stoker.CallFailed) as raised:
        assert rehearse(app, calls, {"tool": tool}).result is None
    assert raised.value.kind == kind


@pytest.mark.parametrize("crash", [True, False])
def test_a_method_that_swallows_its_timeout_fails_and_is_undone(rehearse, crash):
    assert rehearse(app, crawls, crash=crash).result == ["Timeout", "1"]
