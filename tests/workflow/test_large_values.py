"""Stoker's own work on an agent's values does not park the agent, unless it never ends."""

import asyncio
import gc
import sys
import time
from functools import partial
from math import inf
from typing import Annotated

import msgspec
import pydantic
import pytest

import stoker
from stoker.workflow.calls import Blocking
from stoker.workflow.encoding.clients import write_arguments
from stoker.workflow.replay import watchdog
from stoker.workflow.replay.loop import run_watched
from tests.workflow.doors import answer, as_a_sessions_result, as_an_event, tool_of
from tests.workflow.driver import Driver


class Row(pydantic.BaseModel):
    number: int
    remark: str = ""


ROWS = [Row(number=n) for n in range(20_000)]


def fan_out(kind, rows):
    tool = tool_of(
        pydantic.create_model("Query", __config__={"frozen": True}, rows=(kind, ...)), kind
    )

    async def main():
        source = tool()
        await asyncio.gather(*[tool({"rows": source}) for _ in range(10)])

    answer(d := Driver(main), 0, tool.signature.result.encode(rows[:4_000], "the rows"))
    return rows if len(d.out) == 10 else None


def allow_an_agent_a_quarter_of(work, monkeypatch):
    """The same work can take twice the CPU time a moment later, so the size of Stoker's own
    allowance has a test that measures nothing."""
    began_s = time.thread_time()
    work()
    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", (time.thread_time() - began_s) / 4)
    monkeypatch.setattr(watchdog, "VALUES_TIMES_MAX", inf)


@pytest.mark.parametrize("door", [as_an_event, as_a_sessions_result, fan_out])
def test_a_large_value_may_take_longer_than_an_agent_may_compute(monkeypatch, door):
    allow_an_agent_a_quarter_of(partial(door, list[Row], ROWS), monkeypatch)
    assert len(door(list[Row], ROWS)) == len(ROWS)


@pytest.mark.parametrize("large", [True, False])
def test_so_may_a_hosts_check_but_only_of_a_large_value(monkeypatch, large):
    check = partial(tool_of(list[Row]).signature.check, write_arguments({"value": ROWS}))
    allow_an_agent_a_quarter_of(check, monkeypatch)
    assert run_watched(check, large) == large


def test_work_on_values_gets_eight_times_an_agents_limit(monkeypatch):
    async def main(value: Annotated[str, msgspec.Meta(pattern=r"(a+)+$")]):
        return value

    dog, excused_s = watchdog.WATCHDOG, []
    monkeypatch.setattr(dog, "on_progress", lambda: excused_s.append(dog._excused_s))
    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 0.5)
    with pytest.raises(Blocking):
        Driver(main, b'{"value":"%bb"}' % (b"a" * 64))
    assert max(excused_s) == 8 * 0.5


def test_the_limit_is_for_each_calls_values_and_not_for_their_sum(monkeypatch):
    tool = tool_of(list[Row])

    async def main():
        calls, until_s = [], time.thread_time() + 1.5
        while time.thread_time() < until_s:
            calls.append(tool(ROWS[:500]))
        await asyncio.gather(*calls)

    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 0.5)
    monkeypatch.setattr(watchdog, "VALUES_TIMES_MAX", 1)
    assert len(Driver(main).out) > 3


def test_an_agent_that_writes_values_for_ever_is_interrupted(monkeypatch):
    async def main():
        while True:
            stoker.emit(ROWS[:1_000])

    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 0.1)
    with pytest.raises(Blocking):
        Driver(main)


def test_an_agent_is_still_watched_after_another_run_is_closed_within_its_step(monkeypatch):
    async def waits():
        await stoker.receive(str)

    other = Driver(waits)

    async def main():
        other.run.close()
        time.sleep(3)  # noqa: ASYNC251

    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 0.5)
    with pytest.raises(Blocking):
        Driver(main)


def test_a_librarys_callback_of_the_collector_is_not_interrupted(monkeypatch):
    ended = []

    def callback(phase, _):
        until_s = time.thread_time() + 0.3
        while time.thread_time() < until_s:
            pass
        ended.append(phase)

    async def main():
        gc.callbacks.append(callback)
        gc.collect(0)
        while True:
            pass

    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 0.1)
    try:
        with pytest.raises(Blocking):
            Driver(main)
    finally:
        gc.callbacks.remove(callback)
    assert ended[:2] == ["start", "stop"]


def test_a_collection_during_work_on_values_is_not_charged_to_the_agent():
    """LangGraph's libraries add a callback, in which the watchdog then finds the collection."""
    alike = []

    def callback(*_):
        frame = sys._getframe()
        if watchdog._works_on_values(frame.f_back):
            alike.append(watchdog._works_on_values(frame))

    gc.callbacks.append(callback)
    try:
        as_an_event(list[Row], ROWS[:2_000])
    finally:
        gc.callbacks.remove(callback)
    assert alike and all(alike)
