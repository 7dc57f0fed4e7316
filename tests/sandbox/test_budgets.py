"""A node's processes and wake-ups, as counts. Neither tenants nor a fallback may make them grow."""

import asyncio
from contextlib import suppress

import psutil
import pytest

from stoker.protocol.outcomes import Retry
from stoker.sandbox.pool import blame, crew, runner
from stoker.sandbox.pool import shared as sharing
from tests.sandbox.rig import failure, forker_of, pids_in, sandboxes, step, until, value
from tests.sandbox.test_import_and_objects import write_app
from tests.sandbox.test_plain_objects import series
from tests.sandbox.test_tenants_apart import app_in, ask

SLOTS = 4
WAYS = ["alone", "together"]
NEW = 2 * (crew.SPARES + crew.SHARED_SPARES)
FIXED = 3
"""The forker, its standby and the lease watchdog. Each worker is two more, with its reaper."""


def processes(rig):
    pool = rig.boxes._runner._spawner
    standby = psutil.Process(pool._forker._process.pid)
    return [psutil.Process(pool._watchdog._process.pid), standby, *standby.children(recursive=True)]


async def settle(rig):
    pool = rig.boxes._runner._spawner
    await until(lambda: not any(each.lacking or each.starting for each in pool._crews))
    await until(lambda: len(processes(rig)) == FIXED + 2 * sum(not w.killed for w in pool._lives))


def wake_ups(family):
    found = {}
    for process in family:
        with suppress(psutil.NoSuchProcess):
            found[process.pid] = process.num_ctx_switches().voluntary
    return found


@pytest.mark.parametrize("tenants", [2, 60])
async def test_the_processes_of_a_node_follow_its_slots(tenants, tmp_path, monkeypatch):
    async with sandboxes(app=app_in(tmp_path), slots=SLOTS) as rig:
        for tenant in range(tenants):
            await asyncio.gather(*(ask(rig, way, f"t{tenant}") for way in WAYS))
        await settle(rig)
        assert len(processes(rig)) <= FIXED + 2 * (NEW + 3 * min(SLOTS, tenants)) <= 51

        monkeypatch.setattr(crew, "SHARED_IDLE_S", 0)
        monkeypatch.setattr(crew, "SPARE_IDLE_S", 0)
        rig.boxes._runner._tend()
        await settle(rig)
        assert len(processes(rig)) == FIXED + 2 * (NEW + min(crew.SPARES, tenants)) <= 35


@pytest.mark.parametrize("tenants", [2, 30])
async def test_workers_that_are_idle_or_only_wait_do_not_wake(tenants, tmp_path, monkeypatch):
    """But for the new stateful ones, which look at the lease every 3 s."""
    monkeypatch.setattr(crew, "SHARED_IDLE_S", 600)
    async with sandboxes(app=app_in(tmp_path), slots=64) as rig:
        for tenant in range(tenants):
            if tenant % 2:
                rig.call("together", {"text": "0", "wait_s": 600}, tenant=f"t{tenant}")
            await asyncio.gather(*(ask(rig, way, f"t{tenant}") for way in ("alone", "together")))
        await settle(rig)
        leased = {worker._pid for worker in rig.boxes._runner._crew_of if worker.stateful}
        family = [each for each in processes(rig)[FIXED:] if each.pid not in leased]
        assert len(leased) == NEW / 2 and len(family) >= 4 * tenants
        await until(lambda: all(each.status() == psutil.STATUS_SLEEPING for each in family))
        before = wake_ups(family)
        await asyncio.sleep(1.5)
        assert wake_ups(family) == before


BUSY = """
import asyncio, os, time, stoker
app = stoker.App("busy")

@app.tool(shared="all")
async def work(block_s: float = 0, wait_s: float = 0) -> int:
    time.sleep(block_s)
    await asyncio.sleep(wait_s)
    return os.getpid()
"""


async def test_a_worker_that_is_behind_with_many_steps_is_not_stuck(tmp_path, monkeypatch):
    monkeypatch.setattr(sharing, "WEDGED_ROUNDS", 4)
    (app := tmp_path / "busy.py").write_text(BUSY)
    async with sandboxes(app=str(app), slots=500) as rig:
        stopped = rig.call("work", {"wait_s": 600}, timeout_s=3600)
        worker = value(await rig.call("work"))
        backlog = [rig.call("work", {"block_s": 0.01}) for _ in range(400)]
        rig.time_out()
        assert failure(await stopped).kind == "Timeout"
        assert {value(await each) for each in backlog} == {worker}
        assert not rig.ctx.counters["sandbox_workers_killed"]


async def test_a_call_that_would_not_stop_changes_nothing_for_other_sessions(tmp_path):
    started = str(tmp_path / "started")
    async with sandboxes() as rig:
        await rig.time_out_once_started("shared_threaded", started + "0")
        for session in "abcd":
            rig.call("shared_threaded", {"started": started}, session=session)
        assert len(set(await pids_in(started, 4))) == 1


async def test_only_a_few_bystanders_of_crashes_run_alone(tmp_path, monkeypatch):
    monkeypatch.setattr(blame, "ALONE_MAX", 3)
    waits = {"path": str(tmp_path / "go"), "started": str(tmp_path / "started")}
    runs = [step("shared_wait_for", waits) for _ in range(20)]
    async with sandboxes(slots=20) as rig:
        answers = list(map(rig.start, runs))
        psutil.Process((await pids_in(waits["started"], 20))[-1]).kill()
        assert {(await each).retry for each in answers} == {Retry.FREE}
        answers = list(map(rig.start, runs))
        psutil.Process((await pids_in(waits["started"], 40))[-1]).kill()
        await pids_in(waits["started"], 60)
        (tmp_path / "go").touch()
        assert len({value(await each) for each in answers}) == 3 + 1


async def test_a_worker_lost_to_a_neighbour_does_not_count_as_a_calls_first_sigkill(tmp_path):
    waits = {"path": str(tmp_path / "go"), "started": str(tmp_path / "started")}
    run = step("shared_wait_for", waits, session="bystander")
    async with sandboxes() as rig:
        answer = rig.start(run)
        await pids_in(waits["started"])
        await rig.time_out_once_started("shared_threaded", str(tmp_path / "neighbour"))
        assert (await answer).retry is Retry.FREE
        answer = rig.start(run)
        psutil.Process((await pids_in(waits["started"], 2))[-1]).kill()
        again = asyncio.create_task(pids_in(waits["started"], 3))
        await asyncio.wait([answer, again], return_when=asyncio.FIRST_COMPLETED)
        assert not answer.done(), "the node runs it again"
        psutil.Process((await again)[-1]).kill()
        assert failure(await answer).kind == "Crashed"


async def test_a_sigkill_counts_twice_only_against_a_call_that_the_worker_had_read(tmp_path):
    waits = {"path": str(tmp_path / "go"), "started": str(tmp_path / "started")}
    run = step("sync_wait_for", waits)
    async with sandboxes() as rig:
        answer = rig.start(run)
        (first,) = await pids_in(waits["started"])
        forker = forker_of(first)
        psutil.Process(first).kill()
        assert (await answer).retry is Retry.FREE
        value(await rig.call("sync_pid"))  # So that its session may have a ready worker again.
        await rig.until_no_worker_is_starting()
        idle = [worker for reaper in forker.children() for worker in reaper.children()]
        for worker in idle:
            worker.suspend()
        await until(lambda: all(worker.status() == psutil.STATUS_STOPPED for worker in idle))
        answer = rig.start(run)
        await until(lambda: rig.boxes._runner._placed)
        for worker in idle:
            worker.kill()
        assert (await answer).retry is Retry.FREE


async def test_a_plain_call_takes_one_fork_once_reapers_are_free(tmp_path, monkeypatch):
    monkeypatch.setattr(runner, "TEND_S", 600)  # So none is ended for being idle.
    async with sandboxes(app=write_app(tmp_path, "", "return os.getpid(), os.getppid()")) as rig:
        rig.bind()
        workers, reapers = zip(*map(value, await series(rig, "Plain.add", 30)), strict=True)
    assert len(set(workers)) == 30 and len(set(reapers)) <= crew.SPARES + 2
