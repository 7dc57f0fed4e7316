"""Short steps that wait for a process, a replay or the ledger. Workers load this module's app."""

import asyncio
import os
import signal
import time

import pytest

import stoker
from stoker.blobs.memory import MemoryBlobs
from stoker.config import TenantConfig
from stoker.host.execution.executor import WorkerSpec
from stoker.ledger.interface import Put
from stoker.sim.ledger import LedgerClient
from tests.execution.agents import burn
from tests.execution.rig import running
from tests.host.rig import simulated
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


@pytest.fixture
def one_disk(monkeypatch):
    """The simulated ledger and its blobs share a disk, which writes in order at a finite speed."""
    txn, put, free_at = LedgerClient.txn, MemoryBlobs.put, [0.0]

    async def write(size):
        now = asyncio.get_running_loop().time()
        free_at[0] = max(free_at[0], now) + size / 5e6
        await asyncio.sleep(free_at[0] - now)

    async def slow_txn(self, guards, writes, reads=()):
        await write(sum(len(each.value) for each in writes if isinstance(each, Put)))
        return await txn(self, guards, writes, reads)

    async def slow_put(self, blobs):
        await write(sum(map(len, blobs.values())))
        await put(self, blobs)

    monkeypatch.setattr(LedgerClient, "txn", slow_txn)
    monkeypatch.setattr(MemoryBlobs, "put", slow_put)


@known("a small commit waits for the blobs that the ledger's disk has been sent")
@pytest.mark.usefixtures("one_disk")
@simulated(tenants={"noisy": TenantConfig(), "quiet": TenantConfig()})
async def test_a_tenant_that_fills_the_ledger_does_not_delay_anothers_steps(c):
    async def once(tenant, **args):
        began = asyncio.get_running_loop().time()
        await (await c.user.open("once", args, tenant=tenant)).result()
        return asyncio.get_running_loop().time() - began

    filling = asyncio.gather(*(once("noisy", label=f"{n}", size=2_000_000) for n in range(12)))
    took_s = [await once("quiet", seconds=0.2) for _ in range(10)]
    await filling
    assert max(took_s) <= 0.6
