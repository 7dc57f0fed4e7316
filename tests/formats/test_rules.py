"""A session keeps its rules, on sandboxes too, until its first agent restarts."""

from dataclasses import dataclass
from unittest.mock import patch

import pytest

import stoker
from stoker import sim
from stoker.workflow.calls import LOOP_RULES
from stoker.workflow.rules import current_rules
from tests.formats.test_old_ledgers import cluster
from tests.host.rig import crash_hosts, turn

app = stoker.App("rules")


@dataclass
class Reading:
    at: float


@app.tool
async def on_a_sandbox() -> int:
    return current_rules()


@app.tool
async def read() -> Reading:
    return Reading(2**53 + 1)


@app.tool
async def key_for(text: str) -> str:
    return stoker.step().key


@app.agent
async def keyed() -> str:
    return await key_for("text")


@app.agent
async def child(again: bool) -> int:
    return stoker.restart(False) if again else current_rules()


@app.agent
async def reporter(reading: Reading | None = None) -> None:
    while (text := await stoker.receive(str)) != "restart":
        if text == "read":
            reading = await read()
        stoker.emit([current_rules(), child(True), on_a_sandbox()])
    stoker.restart(reading)


async def open_by(rules, c, agent="reporter"):
    with patch("stoker.host.serving.service.LOOP_RULES", rules):
        return await c.client().open(agent)


@pytest.mark.parametrize("rules", range(1, LOOP_RULES))
def test_an_old_session_takes_the_newest_rules_when_it_restarts(rules):
    async def story():
        async with cluster(app, seed=1) as c:
            session = await open_by(rules, c)
            for expected in rules, LOOP_RULES:
                assert await turn(session, "report") == [expected] * 3
                await crash_hosts(c)
                assert await turn(session, "report") == [expected] * 3
                await session.send("restart")

    sim.run(story())


def test_a_call_of_an_old_session_keeps_the_key_that_it_may_have_in_flight():
    async def story():
        async with cluster(app, seed=1) as c:
            assert (await (await open_by(2, c, "keyed")).result()).endswith("/0.0")

    sim.run(story())


def test_a_tool_of_an_old_session_may_return_what_is_now_refused():
    async def story():
        async with cluster(app, seed=1) as c:
            assert await turn(await open_by(1, c), "read") == [1] * 3
            new = await open_by(LOOP_RULES, c)
            await new.send("read")
            with pytest.raises(stoker.SessionFailed, match="BadRequest"):
                await new.result()

    sim.run(story())
