"""A shared worker that the machine does not run is not stuck, and its calls do not scatter."""

import asyncio
import os
from contextlib import asynccontextmanager, suppress

import psutil
import pytest

from stoker.sandbox.pool import shared
from stoker.sandbox.pool.crew import SHARED_SPARES
from stoker.sandbox.pool.runner import TEND_S
from tests.sandbox.rig import failure, pids_in, sandboxes, until, value

APP = """
import asyncio, os, pathlib, stoker
HERE = pathlib.Path(__file__).parent
app = stoker.App("starved")

@app.tool(shared="all")
async def work(wait_s: float = 0) -> int:
    await asyncio.sleep(wait_s)
    return os.getpid()

@app.tool(shared="all")
async def compute() -> int:
    (HERE / "computing").touch()
    while not (HERE / "computed").exists():
        pass
    return os.getpid()

@app.tool(shared="all")
async def rival() -> None:
    spins = f"echo $$ >> {HERE}/rivals; while :; do :; done"
    await (await asyncio.create_subprocess_shell(spins)).wait()
"""
WEDGED_ROUNDS = 5
HARDSHIP_S = 2 * WEDGED_ROUNDS * TEND_S
"""Longer than both a blocked loop and a stopped call are given."""


@asynccontextmanager
async def starved(rig, worker, folder):
    """In the middle of one step. Its rival is in its session, as Linux may share by sessions."""
    rival = rig.call("rival")
    spinner = psutil.Process(*await pids_in(folder / "rivals"))
    computing = rig.call("compute")
    await until((folder / "computing").exists)
    cores = worker.cpu_affinity()
    for process in spinner, worker:
        process.cpu_affinity(cores[-1:])
    os.sched_setscheduler(worker.pid, os.SCHED_IDLE, os.sched_param(0))
    yield
    await asyncio.sleep(HARDSHIP_S)
    (folder / "computed").touch()
    spinner.kill()
    worker.cpu_affinity(cores)
    with suppress(PermissionError):  # Only some users may raise a priority again.
        os.sched_setscheduler(worker.pid, os.SCHED_OTHER, os.sched_param(0))
    assert value(await computing) == worker.pid
    value(await rival)


@asynccontextmanager
async def paused(rig, worker, folder):
    """Its reaper resumes it."""
    worker.suspend()
    await until(lambda: worker.status() == psutil.STATUS_STOPPED)
    yield


@pytest.mark.parametrize("hardship", [starved, paused])
async def test_a_worker_that_cannot_run_keeps_its_calls(hardship, tmp_path, monkeypatch):
    monkeypatch.setattr(shared, "WEDGED_ROUNDS", WEDGED_ROUNDS)
    (app := tmp_path / "starved.py").write_text(APP)
    async with sandboxes(app=str(app), slots=500) as rig:
        stopped = rig.call("work", {"wait_s": 600}, timeout_s=3600)
        worker = psutil.Process(value(await rig.call("work")))
        async with hardship(rig, worker, tmp_path):
            backlog = [rig.call("work", session=str(n)) for n in range(400)]
            rig.time_out()
        assert failure(await stopped).kind == "Timeout"
        assert {value(await each) for each in backlog} == {worker.pid}
        assert not rig.ctx.counters["sandbox_workers_killed"]
        assert not rig.ctx.warnings

        later = [rig.call("work", session=str(n)) for n in range(400)]
        assert len({value(await each) for each in later}) <= 2
        first_of_the_node = 1
        assert len(rig.boxes._runner._crew_of) <= first_of_the_node + 2 + SHARED_SPARES
