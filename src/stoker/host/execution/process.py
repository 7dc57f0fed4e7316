"""The host's end of one worker process: it talks to it, and notices when it stalls or dies."""

import asyncio
import logging
import mmap
import os
import socket
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from typing import IO, NamedTuple, Protocol

import psutil

from stoker.host.execution import wire
from stoker.host.execution.pipe import PipeToWorker
from stoker.host.execution.priority import confine
from stoker.system.shortages import is_shortage
from stoker.workflow.replay import watchdog

log = logging.getLogger(__name__)

LOOK_S = 0.01
STALL_S = {
    wire.WorkerKind.ORDINARY: 0.03,
    wire.WorkerKind.DOUBTFUL: 0.25,
    wire.WorkerKind.HEAVY: 1.0,
}
"""Once a step has taken this long, the runs that wait behind it go elsewhere if they can."""
FROZEN_S = 1.0
"""The same, for a worker that is in no step and takes no orders."""
CONFINE_S = 0.25
START_S_MAX = 120.0
INQUEST_S_MAX = 2.0
"""The longest wait to learn how a process ended."""
_BUFFER_BYTES = 1 << 20
"""No more than this crosses a connection in one turn of the host's loop."""
_CHARGE_S_MAX = 0.25
"""The most that one look counts, since a paused virtual machine can look like a long step."""


class Loss(Enum):
    """What a job was doing when its worker was lost."""

    BYSTANDER = auto()
    UNEXPLAINED = auto()
    """The worker failed by itself, as it started or while no job was running."""
    RUNNING = auto()
    INTERRUPTED = auto()
    """It was running, but the worker was lost to something outside it."""
    STUCK = auto()
    """It would not be interrupted, so the worker was killed."""


class _End(Enum):
    """What ended a worker, or kept it from starting."""

    FAILED = auto()
    """It crashed, exited or hung, or its forker did."""
    KILLED = auto()
    """It alone was killed or stopped. A running job may have done that, or taken all the memory."""
    OUTSIDE = auto()
    """Its forker was killed or stopped, the machine had no room for it, or its host ended it."""


class ForkerProcess(NamedTuple):
    process: subprocess.Popen[bytes]
    control: socket.socket

    async def was_killed(self) -> bool:
        """For one whose connection has closed, which comes a moment before its exit."""
        for _ in range(int(INQUEST_S_MAX / LOOK_S)):
            if self.process.poll() is not None:
                break
            await asyncio.sleep(LOOK_S)
        return self.process.returncode in wire.KILLS


class _Slot(NamedTuple):
    """See `wire.SLOT`."""

    pulses: int = 0
    orders_done: int = 0
    job: int = 0
    fed: int = 0
    pid: int = 0


class WorkerJob(Protocol):
    tenant: str
    agent: str

    def on_report(self, report: wire.Report) -> None: ...

    @property
    def move_cost(self) -> int:
        """The entries that another worker would have to replay, plus one. 0 if it has no work."""

    def on_stall(self) -> bool:
        """It has work, and its worker is held up by another job, or was lost. True if it moves."""

    def on_lost(self, loss: Loss, fed: int) -> None:
        """`fed` is how far the job had come, if it was running."""


def memory_file() -> IO[bytes]:
    """A full or slow disk must not stop a worker."""
    if hasattr(os, "memfd_create"):
        return open(os.memfd_create("slot"), "r+b")
    return tempfile.TemporaryFile()


async def _send(forker: ForkerProcess, request: bytes, *descriptors: int) -> None:
    """Its socket holds a few hundred requests, and a takeover can bring more."""
    for _ in range(int(INQUEST_S_MAX / LOOK_S)):
        with suppress(BlockingIOError):
            socket.send_fds(forker.control, [request], descriptors)
            return
        await asyncio.sleep(LOOK_S)
    socket.send_fds(forker.control, [request], descriptors)


async def _ask(forker: ForkerProcess, request: bytes) -> _End:
    try:
        ours, theirs = socket.socketpair()
        with ours:
            with theirs:
                await _send(forker, request, theirs.fileno())
            ours.setblocking(False)
            async with asyncio.timeout(INQUEST_S_MAX):
                answer = await asyncio.get_running_loop().sock_recv(ours, 1)
        if answer:
            return _End.KILLED if answer == wire.KILLED else _End.FAILED
    except OSError as error:
        if isinstance(error, TimeoutError) or is_shortage(error):
            return _End.OUTSIDE
    return _End.OUTSIDE if await forker.was_killed() else _End.FAILED


class WorkerProcess:
    """Orders can be sent at once. They wait until the process is up."""

    def __init__(
        self,
        tenant: str | None,
        place: wire.WorkerKind,
        numbers: Iterator[int],
        on_order: Callable[["WorkerProcess"], None],
        on_reports: Callable[["WorkerProcess"], None],
    ) -> None:
        self.tenant = tenant
        """None unless it is set aside for the runs of one tenant that may hold a worker up."""
        self.place = place
        self.jobs: dict[int, WorkerJob] = {}
        self.replay_entries = 0
        """The number of entries in the journals that it is replaying."""
        self.held_s = 0.0
        """How long it has shown no progress. Waiting for a core does not count."""
        self._now = asyncio.get_running_loop().time
        self.used_s = self._now()
        """When a job last came or left."""
        self._numbers, self._number = numbers, next(numbers)
        self._over = asyncio.Event()
        self.pipe = PipeToWorker(self._receive, partial(on_reports, self), self._over.set)
        self._on_order, self.orders = on_order, 0
        self._orders_due = 0
        self._slot: mmap.mmap | None = None
        self._seen = _Slot()
        self._cpu_s: float | None = None
        self._asleep_s = 0.0
        """For how long its step has been seen asleep, of which its watchdog has not been told."""
        self._stuck = self._stopped = False
        self._forker: ForkerProcess | None = None
        self._end: _End | None = None
        self._confined = False

    def send(self, order: wire.Order) -> None:
        self.orders += 1
        self.pipe.send(order)
        self._on_order(self)

    def add(self, job: WorkerJob) -> int:
        self.jobs[number := next(self._numbers)] = job
        self.used_s = self._now()
        return number

    def remove(self, number: int) -> None:
        del self.jobs[number]
        self.used_s = self._now()
        self.send(wire.StopJob(number))

    def _receive(self, report: wire.Report) -> None:
        if (job := self.jobs.get(report.job)) is not None:
            job.on_report(report)

    def _read_slot(self) -> _Slot:
        return _Slot() if self._slot is None else _Slot(*wire.SLOT.unpack_from(self._slot))

    @property
    def pid(self) -> int:
        """0 until it is up."""
        return self._read_slot().pid

    @property
    def busy(self) -> bool:
        return self._read_slot().orders_done != self.orders

    def is_behind(self) -> bool:
        """Whether it has never run out of work since this was last called."""
        due, self._orders_due = self._orders_due, self.orders
        return self._read_slot().orders_done < due

    @property
    def stalled(self) -> bool:
        limit_s = STALL_S[self.place] if self._seen.job else FROZEN_S
        return self.held_s >= limit_s and self._seen.pid > 0

    @property
    def culprit(self) -> WorkerJob | None:
        return self.jobs.get(self._seen.job)

    async def run(self, connect: Callable[[], ForkerProcess]) -> None:
        """Run until the process has died, has been ended or has failed to start. Then `reap` it."""
        try:
            await self._run(connect)
        except OSError as error:
            log.warning("an agent worker could not start: %s", error)
            if is_shortage(error):
                self._end = _End.OUTSIDE

    async def _run(self, connect: Callable[[], ForkerProcess]) -> None:
        ours, theirs = socket.socketpair()
        with ours:
            with theirs, memory_file() as shared:
                for end in (ours, theirs):
                    end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
                shared.truncate(wire.SLOT.size)
                self._slot = mmap.mmap(shared.fileno(), wire.SLOT.size)
                self._forker, request = connect(), wire.TO_FORKER.pack(self._number, self.place)
                await _send(self._forker, request, theirs.fileno(), shared.fileno())
            try:
                await self.pipe.open_on(ours)
                await self._over.wait()
            finally:
                self.pipe.close()

    async def reap(self) -> None:
        """Have the forker kill what is left of it, and find out how it ended."""
        if (forker := self._forker) is None:
            return
        request = wire.TO_FORKER.pack(self._number, 0)
        self._end = self._end or await _ask(forker, request)
        with suppress(OSError):  # The forker has died, and its workers with it.
            forker.control.send(request)  # If it has had this already, it does nothing.

    def _confine(self, confined: bool) -> None:
        if confined != self._confined and self.place is wire.WorkerKind.ORDINARY:
            self._confined = confined
            with suppress(OSError):
                confine(self.pid, confined)

    @property
    def is_used(self) -> bool:
        return self.orders > 0

    def end(self) -> None:
        self._end = self._end or _End.OUTSIDE
        self._over.set()

    def look(self) -> None:
        """Time counts in looks, and a worker that waits for a core is charged only what it gets."""
        before, slot = self._seen, self._read_slot()
        self._seen = slot
        if slot.pulses != before.pulses or slot.orders_done == self.orders:
            self.held_s, self._cpu_s, self._asleep_s = 0.0, None, 0.0
            self._confine(False)
        elif not slot.pid:
            self.held_s += LOOK_S
            if self.held_s >= START_S_MAX:
                self.end()
        else:
            with suppress(psutil.NoSuchProcess, OSError):  # The host may have no files left.
                self._charge(psutil.Process(slot.pid))

    def _charge(self, process: psutil.Process) -> None:
        with process.oneshot():
            status, cpu_s = process.status(), sum(process.cpu_times()[:2])
        stopped = status == psutil.STATUS_STOPPED
        if self._stopped and not stopped:  # The pause was not its step's doing.
            self.held_s = 0.0
        elif status != psutil.STATUS_RUNNING:
            self.held_s += LOOK_S
            if status == psutil.STATUS_SLEEPING and self._seen.job:
                self._note_sleep()
        elif self._cpu_s is not None:
            self.held_s += min(cpu_s - self._cpu_s, _CHARGE_S_MAX)
        self._cpu_s, self._stopped = cpu_s, stopped
        self._confine(self.held_s >= CONFINE_S)
        if self.held_s >= 2 * watchdog.BLOCKING_S_MAX and self._end is None:
            self._stuck = not stopped
            if self._stuck:
                self._end = _End.FAILED
            elif psutil.Process(process.ppid()).status() != psutil.STATUS_STOPPED:
                self._end = _End.KILLED
            self.end()

    def _note_sleep(self) -> None:
        """A thread in each worker would have to wake all the time to see this."""
        self._asleep_s += LOOK_S
        if self._asleep_s >= watchdog.SIGNALLED_S:
            self._asleep_s = 0.0
            os.kill(self._seen.pid, watchdog.SLEEP_SIGNAL)

    def losses(self) -> list[tuple[WorkerJob, Loss, int]]:
        slot, end = self._read_slot(), self._end or _End.FAILED
        others = Loss.UNEXPLAINED if end is _End.FAILED and not slot.job else Loss.BYSTANDER
        culprit = Loss.STUCK if self._stuck else Loss.RUNNING
        if end is _End.OUTSIDE:
            culprit = Loss.INTERRUPTED
        return [
            (job, culprit if n == slot.job else others, slot.fed) for n, job in self.jobs.items()
        ]
