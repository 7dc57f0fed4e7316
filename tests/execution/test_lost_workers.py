"""What is done to workers from outside costs time. Only what an agent does to them parks it."""

import errno
import mmap
import os
import signal
from contextlib import asynccontextmanager
from itertools import count

import psutil
import pytest

from stoker.errors import StokerError
from stoker.host.execution import pool, process, remote, wire
from stoker.host.execution.forker import WorkerSpec
from stoker.host.execution.interface import AgentParked
from stoker.workflow.calls import Blocking
from tests.execution import agents
from tests.execution.rig import running
from tests.execution.test_workers import eventually, worker_of

TIMES = remote.LOSSES_MAX + 1
APP = """
import errno, os, pathlib, signal, time
from tests.execution.agents import app

def due(name):
    '''Whether the file of that name asks for one more fault.'''
    path = pathlib.Path({folder!r}, name)
    if left := path.exists() and int(path.read_text()):
        path.write_text(str(left - 1))
    return left

def fork(fork=os.fork):
    if due("no room"):
        raise OSError(errno.EAGAIN, "no room")
    if not (pid := fork()):
        if due("worker killed"):
            os.kill(os.getpid(), signal.SIGKILL)
        if due("worker terminated"):
            os.kill(os.getpid(), signal.SIGTERM)
        if due("worker exits"):
            os._exit(1)
        if due("worker raises"):
            AgentWorker.serve = fail
        if due("worker killed when up"):
            AgentWorker._obey = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
        if due("worker exits when up"):
            AgentWorker._obey = lambda *_: os._exit(1)
    return pid

def fail(worker, *chores):
    worker.pulse()
    worker._pipe.close()
    time.sleep(0.1)
    raise RuntimeError

from stoker.host.execution.worker import AgentWorker
os.fork = fork
if due("forker killed"):
    os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    """However slow the machine is, the host learns how each process ended."""
    monkeypatch.setattr(process, "INQUEST_S_MAX", 600, raising=False)
    monkeypatch.setattr(pool, "RESTART_PAUSE_S", 0.01)
    monkeypatch.setattr(process.watchdog, "BLOCKING_S_MAX", 600)
    monkeypatch.setenv("TEST_BLOCKING_S_MAX", "600")


@asynccontextmanager
async def faulty(folder, fault=None, times=TIMES):
    (path := folder / "faulty.py").write_text(APP.format(folder=str(folder)))
    if fault:
        (folder / fault).write_text(str(times))
    async with running(agents.app, WorkerSpec((str(path),))) as core:
        yield core


async def first_step(core, task):
    event = await core.settled(task)
    assert not isinstance(event, AgentParked), event.reason
    return event.calls[0]


def forker_of(core, task):
    return psutil.Process(worker_of(core, task).pid).parent()


@pytest.mark.parametrize(
    "fault",
    [
        "forker killed",
        "no room",
        "worker killed",
        "worker terminated",
        "worker killed when up",
    ],
)
async def test_a_run_waits_out_workers_that_are_lost_before_they_come_to_it(tmp_path, fault):
    async with faulty(tmp_path, fault) as core:
        await first_step(core, core.start("gated"))
    assert (tmp_path / fault).read_text() == "0"


async def test_a_run_waits_while_its_host_has_no_descriptor_to_spare(tmp_path, monkeypatch):
    faults, memory_file = [errno.EMFILE] * TIMES, process.memory_file

    def scarce():
        if faults:
            raise OSError(faults.pop(), "too many open files")
        return memory_file()

    monkeypatch.setattr(process, "memory_file", scarce)
    async with faulty(tmp_path) as core:
        await first_step(core, core.start("gated"))
    assert not faults


@pytest.mark.parametrize("fault", ["worker exits", "worker raises", "worker exits when up"])
async def test_a_run_parks_if_each_worker_fails_by_itself(tmp_path, fault):
    async with faulty(tmp_path, fault, 1000) as core:
        event = await core.settled(core.start("gated"))
    assert "no worker process would start" in str(event.reason)


@pytest.mark.parametrize("other", [process.Loss.INTERRUPTED, process.Loss.UNEXPLAINED])
async def test_losses_of_another_kind_do_not_reset_the_count(tmp_path, other):
    async with faulty(tmp_path) as core:
        run = core.executor._runs[task := core.start("gated")]
        for loss in [process.Loss.RUNNING, other] * (remote.LOSSES_MAX - 1):
            run.on_lost(loss, 0)
        assert not run.halted
        run.on_lost(process.Loss.RUNNING, 0)
        assert "died 3 times" in str((await core.settled(task)).reason)


async def test_a_host_outlives_forkers_that_are_killed_as_they_load_the_app(tmp_path):
    async with faulty(tmp_path) as core:
        call = await first_step(core, task := core.start("gated"))
        (tmp_path / "forker killed").write_text(str(TIMES))
        forker_of(core, task).kill()
        await eventually(lambda: core.counters["agent_workers_lost"])
        core.answer(task, call)
        await first_step(core, task)
    assert (tmp_path / "forker killed").read_text() == "0"


async def test_a_host_ends_if_every_forker_is_killed(tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "FORKER_KILLS_MAX", 2, raising=False)
    with pytest.raises(ExceptionGroup) as caught:
        async with faulty(tmp_path, "forker killed", 1000) as core:
            await core.settled(core.start("gated"))
    assert caught.group_contains(StokerError, match="killed 2 times")


class Held:
    """A run whose second step lasts while its gate is shut."""

    def __init__(self, core, folder):
        self.core, self.gate = core, folder / "gate"
        self.task = core.start("held", gate=str(self.gate))

    @property
    def parked(self):
        return isinstance(self.core.of[self.task][-1], AgentParked)

    async def harm(self, fault):
        """Once it is in that step, and until its host has noticed."""
        reached, counters = self.gate.with_suffix(".reached"), self.core.counters
        await eventually(lambda: reached.exists() or self.parked)
        assert not self.parked
        reached.unlink()
        lost = counters["agent_workers_lost"]
        fault(self.core, self.task)
        await eventually(lambda: counters["agent_workers_lost"] > lost)


def kill_forker(core, task):
    forker_of(core, task).kill()


def kill_worker(core, task):
    os.kill(worker_of(core, task).pid, signal.SIGKILL)


def stop(victim):
    victim.suspend()
    while victim.status() != psutil.STATUS_STOPPED:
        os.sched_yield()


def freeze_both(core, task):
    stop(forker := forker_of(core, task))
    freeze_worker(core, task)
    forker.resume()
    worker_of(core, task).look()  # A later look must not change the verdict.


def freeze_worker(core, task):
    worker = worker_of(core, task)
    stop(psutil.Process(worker.pid))
    worker.look()
    worker.held_s = 2 * process.watchdog.BLOCKING_S_MAX
    worker.look()


@pytest.mark.parametrize("fault", [kill_forker, freeze_both])
async def test_a_fault_that_keeps_meeting_one_long_step_does_not_park_it(tmp_path, fault):
    async with faulty(tmp_path) as core:
        held = Held(core, tmp_path)
        core.answer(held.task, await first_step(core, held.task))
        for _ in range(TIMES):
            await held.harm(fault)
        held.gate.touch()
        await first_step(core, held.task)


@pytest.mark.parametrize(
    ("fault", "times"), [(kill_worker, 3), (freeze_worker, 3), (kill_forker, 5)]
)
async def test_a_step_that_never_outlives_its_worker_parks(tmp_path, monkeypatch, fault, times):
    """As when it takes all the memory, stops its worker, or kills its worker's parent."""
    monkeypatch.setattr(remote, "INTERRUPTIONS_MAX", 5, raising=False)
    async with faulty(tmp_path) as core:
        held = Held(core, tmp_path)
        core.answer(held.task, await first_step(core, held.task))
        for _ in range(times):
            await held.harm(fault)
        reason = (await core.settled(held.task)).reason
    assert isinstance(reason, Blocking) and f"died {times} times" in str(reason)


async def test_kills_in_a_step_are_forgotten_once_the_run_has_got_through_it(tmp_path):
    async with faulty(tmp_path) as core:
        held = Held(core, tmp_path)
        core.answer(held.task, await first_step(core, held.task))
        for _ in range(remote.LOSSES_MAX - 1):
            await held.harm(kill_worker)
        held.gate.touch()
        call = await first_step(core, held.task)
        held.gate.unlink()
        await held.harm(kill_worker)  # It is at rest, and replays when it next has work.
        core.answer(held.task, call)
        await held.harm(kill_worker)
        held.gate.touch()
        assert not isinstance(await core.settled(held.task), AgentParked)


async def test_a_look_at_a_busy_worker_outlasts_a_shortage_of_files(monkeypatch):
    def no_files(pid):
        raise OSError(errno.EMFILE, "Too many open files")

    worker = process.WorkerProcess(None, wire.WorkerKind.ORDINARY, count(1), list, list)
    worker._slot, worker.orders = mmap.mmap(-1, wire.SLOT.size), 1
    wire.SLOT.pack_into(worker._slot, 0, 0, 0, 1, 0, os.getpid())
    monkeypatch.setattr(psutil, "Process", no_files)
    worker.look()
    assert worker.busy and worker.held_s == 0
