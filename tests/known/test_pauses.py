"""Short steps that wait for a process, a replay or the ledger. Workers load this module's app."""

import asyncio
import os
import signal
import time

import pytest

import stoker
from stoker.host.execution.forker import WorkerSpec
from tests.execution.agents import burn
from tests.execution.rig import running
from tests.sandbox.rig import pids_in, sandboxes

TOOLS = """
import asyncio, os, time, stoker
app = stoker.App("tools")

@app.tool
async def nap(seconds: float) -> None:
    await asyncio.sleep(seconds)

@app.tool(shared=True)
async def shared_nap(seconds: float) -> None:
    await asyncio.sleep(seconds)

@app.tool(shared=True)
async def block(started: str) -> None:
    with open(started, "w") as file:
        print(os.getpid(), file=file)
    time.sleep(6)
"""
STEPS, STEP_S = 120, 0.02

app = stoker.App("pauses")


@app.tool
async def echo() -> None: ...


@app.agent
async def thinker() -> None:
    for _ in range(STEPS):
        burn(STEP_S)
        await echo()
    await echo()


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def seconds_for(awaitable):
    began = time.monotonic()
    await awaitable
    return time.monotonic() - began


@pytest.fixture
def tools(tmp_path):
    (path := tmp_path / "pausing_tools.py").write_text(TOOLS)
    return str(path)


@known("shared tools run on one event loop")
async def test_a_shared_tool_that_blocks_does_not_delay_another(tools, tmp_path):
    async with sandboxes(app=tools) as rig:
        await rig.call("shared_nap", {"seconds": 0})
        napping = rig.call("shared_nap", {"seconds": 1}, session="other")
        rig.call("block", {"started": str(tmp_path / "started")})
        took_s = await seconds_for(napping)
        await pids_in(tmp_path / "started")
    assert took_s <= 3


@known("each call beyond the warm workers waits for a process to start")
async def test_a_burst_of_short_calls_that_fits_the_slots_is_prompt(tools):
    async with sandboxes(app=tools, slots=300) as rig:
        await rig.until_no_worker_is_starting()
        calls = [rig.call("nap", {"seconds": 0.02}, session=f"s{n}") for n in range(300)]
        took_s = await seconds_for(asyncio.gather(*calls))
    assert took_s <= 0.06


async def think(core):
    """A run that has one call left, and its journal."""
    task, journal = core.start("thinker"), []
    for _ in range(STEPS):
        journal.append(core.answer(task, (await core.settled(task)).calls[0]))
    await core.settled(task)
    return task, journal


@known("a session does nothing until its whole journal has been replayed")
async def test_a_session_that_is_taken_over_goes_on_within_two_seconds():
    async with running(app, WorkerSpec((__name__,))) as core:
        task, journal = await think(core)
        core.stop(task)
        again = core.start("thinker", journal, uid=task.start.uid)
        took_s = await seconds_for(core.settled(again))
    assert took_s <= 2


@known("the runs that shared a crashed worker are replayed")
async def test_a_run_goes_on_within_a_second_when_its_worker_crashes():
    async with running(app, WorkerSpec((__name__,))) as core:
        task, _ = await think(core)
        for worker in list(core.executor.pool.workers):
            os.kill(worker.pid, signal.SIGKILL)
        await asyncio.sleep(0.3)
        core.answer(task, core.of[task][-1].calls[0])
        took_s = await seconds_for(core.settled(task))
    assert took_s <= 1
