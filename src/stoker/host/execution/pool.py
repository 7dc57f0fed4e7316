"""A host's worker processes: starts them on demand, talks to them, and ends them.

Each tenant gets workers of its own while there is room, so that the kernel shares the time between
tenants, even while an agent is inside one long call into C.
"""

import asyncio
import json
import logging
import mmap
import os
import socket
import subprocess
import sys
import tempfile
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from itertools import count
from pathlib import Path
from typing import NamedTuple, Protocol

import psutil

from stoker.host.execution import wire
from stoker.host.execution.budget import Place
from stoker.ledger.leash import leashed
from stoker.workflow.replay import watchdog

log = logging.getLogger(__name__)

_CORES = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
HEAVY_WORKERS_A_TENANT = min(max(_CORES // 2, 2), 4)
WORKERS_MAX = 16
"""Beyond this, tenants share workers."""
IDLE_S = 30.0
LOOK_S = 0.25
START_S_MAX = 120.0
LIGHT_STUCK_S = 1.0
RESTART_PAUSE_S = 0.5
_FRAMES_A_TURN = 64
_WRITE_BYTES = 1 << 16


@dataclass(frozen=True, slots=True)
class WorkerSpec:
    """How to start the processes that run agents which compute a lot."""

    apps: tuple[str, ...]
    """As `load_app` takes them: the user's app, and Stoker's own."""
    node: str = "host"
    """The name in their logs."""
    folder: Path | None = None
    """The host's own, where it notes a crash. Without one, a stuck host is never ended."""


class Loss(Enum):
    """What a job was doing when its worker was lost."""

    BYSTANDER = auto()
    NEVER_STARTED = auto()
    RUNNING = auto()
    STUCK = auto()
    """It would not be interrupted, so the worker was killed."""


class _Slot(NamedTuple):
    """See `wire.SLOT`."""

    pulses: int = 0
    working: int = 0
    job: int = 0
    fed: int = 0
    pid: int = 0


class Job(Protocol):
    def on_frame(self, number: int, body: bytes) -> None: ...

    def on_lost(self, loss: Loss, fed: int) -> None:
        """`fed` is how far the job had come, if it was running."""


class _Forker:
    """The host's end of `forker_main`."""

    def __init__(self, spec: WorkerSpec) -> None:
        self._spec = spec
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def connect(self) -> socket.socket:
        """Start it, unless it is running."""
        if self._running is None or self._running[0].poll() is not None:
            self.stop()
            ours, theirs = socket.socketpair()
            ours.setblocking(False)
            with theirs:
                settings = json.dumps([theirs.fileno(), self._spec.node, self._spec.apps, sys.path])
                command = [sys.executable, "-P", "-m", f"{__package__}.forker_main", settings]
                process = subprocess.Popen(
                    leashed(command), stdin=subprocess.DEVNULL, pass_fds=[theirs.fileno()]
                )
            self._running = process, ours
        return self._running[1]

    def stop(self) -> None:
        if self._running is not None:
            (process, control), self._running = self._running, None
            control.close()
            process.kill()
            process.wait()


class Worker:
    """Orders can be sent at once. They wait until the process is up."""

    def __init__(self, number: int, tenant: str, place: Place) -> None:
        self.tenant, self.place = tenant, place
        self.jobs: dict[int, Job] = {}
        self._number = number
        self._outbox: deque[tuple[int, Iterator[wire.Order]]] = deque()
        self._has_orders = asyncio.Event()
        self._slot: mmap.mmap | None = None
        self._stuck = False

    def send(self, job: int, orders: Iterable[wire.Order]) -> None:
        """They are taken from `orders` only as the connection has room."""
        self._outbox.append((job, iter(orders)))
        self._has_orders.set()

    def _read_slot(self) -> _Slot:
        return _Slot() if self._slot is None else _Slot(*wire.SLOT.unpack_from(self._slot))

    @property
    def pid(self) -> int:
        """0 until it is up."""
        return self._read_slot().pid

    @property
    def busy(self) -> bool:
        slot = self._read_slot()
        return bool(self.jobs) and bool(slot.working or not slot.pid or self._outbox)

    async def run(self, forker: socket.socket) -> None:
        """Until the process has died, got stuck, or been idle for a while."""
        ours, theirs = socket.socketpair()
        with ours:
            with theirs, tempfile.TemporaryFile() as shared:
                shared.truncate(wire.SLOT.size)
                self._slot = mmap.mmap(shared.fileno(), wire.SLOT.size)
                request = wire.TO_FORKER.pack(self._number, self.place)
                socket.send_fds(forker, [request], [theirs.fileno(), shared.fileno()])
            try:
                await self._serve(ours)
            finally:
                with suppress(OSError):  # The forker has died, and its workers with it.
                    forker.send(wire.TO_FORKER.pack(self._number, 0))

    async def _serve(self, connection: socket.socket) -> None:
        reader, writer = await asyncio.open_unix_connection(sock=connection)
        try:
            async with asyncio.TaskGroup() as group:
                parts = self._read(reader), self._write(writer), self._watch()
                tasks = [group.create_task(part) for part in parts]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in tasks:
                    task.cancel()
        finally:
            writer.transport.abort()

    async def _read(self, reader: asyncio.StreamReader) -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                for _ in range(_FRAMES_A_TURN):
                    size, number = wire.HEADER.unpack(await reader.readexactly(wire.HEADER.size))
                    body = await reader.readexactly(size)
                    if (job := self.jobs.get(number)) is not None:
                        job.on_frame(number, body)
                await asyncio.sleep(0)

    async def _write(self, writer: asyncio.StreamWriter) -> None:
        with suppress(ConnectionError):
            while await self._has_orders.wait() and not writer.is_closing():
                writer.write(self._take_orders())
                await writer.drain()
                await asyncio.sleep(0)

    def _take_orders(self) -> bytearray:
        data = bytearray()
        while self._outbox:
            job, orders = self._outbox[0]
            for order in orders:
                wire.add_frame(data, job, order)
                if len(data) > _WRITE_BYTES:
                    return data
            self._outbox.popleft()
        self._has_orders.clear()
        return data

    async def _watch(self) -> None:
        """Time counts in looks, and a worker that waits for a core is charged only what it gets."""
        for _ in range(int(START_S_MAX / LOOK_S)):
            if self.pid:
                break
            await asyncio.sleep(LOOK_S)
        else:
            return
        idle_s = stuck_s = cpu_s = 0.0
        slot = _Slot()
        with suppress(psutil.NoSuchProcess):
            process = psutil.Process(self.pid)
            while self.jobs or idle_s < IDLE_S:
                await asyncio.sleep(LOOK_S)
                idle_s = 0.0 if self.jobs else idle_s + LOOK_S
                before, slot = slot, self._read_slot()
                if slot.pulses != before.pulses:
                    stuck_s, cpu_s = 0.0, 0.0
                    continue
                status, cpu_before_s, cpu_s = process.status(), cpu_s, sum(process.cpu_times()[:2])
                used_s = min(cpu_s - cpu_before_s, LOOK_S)
                stuck_s += used_s if status == psutil.STATUS_RUNNING else LOOK_S
                hurry = slot.job and self.place is Place.LIGHT_WORKER
                if stuck_s >= (LIGHT_STUCK_S if hurry else 2 * watchdog.BLOCKING_S_MAX):
                    self._stuck = status != psutil.STATUS_STOPPED
                    return

    def losses(self) -> list[tuple[Job, Loss, int]]:
        slot = self._read_slot()
        others = Loss.BYSTANDER if slot.pid else Loss.NEVER_STARTED
        culprit = Loss.STUCK if self._stuck else Loss.RUNNING
        return [
            (job, culprit if n == slot.job else others, slot.fed) for n, job in self.jobs.items()
        ]


class WorkerPool:
    def __init__(self, spec: WorkerSpec, counters: Counter[str]) -> None:
        self.ready = False
        self.workers: list[Worker] = []
        self.numbers = count(1)
        """For jobs and workers."""
        self._forker = _Forker(spec)
        self._counters = counters
        self._unstarted: asyncio.Queue[Worker] = asyncio.Queue()

    def choose(self, tenant: str, place: Place) -> Worker:
        alike = [worker for worker in self.workers if worker.place is place]
        own = [worker for worker in alike if worker.tenant == tenant]
        most = HEAVY_WORKERS_A_TENANT if place is Place.HEAVY_WORKER else 1
        if not any(not worker.busy for worker in own) and len(own) < most:
            if (spare := next((worker for worker in alike if not worker.jobs), None)) is not None:
                spare.tenant = tenant
                return spare
            # Half of the room is kept for each tenant's first worker.
            if not alike or len(self.workers) < (WORKERS_MAX // 2 if own else WORKERS_MAX):
                self.workers.append(worker := Worker(next(self.numbers), tenant, place))
                self._unstarted.put_nowait(worker)
                return worker
        return min(own or alike, key=lambda worker: (worker.busy, len(worker.jobs)))

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._load_app())
                while True:
                    group.create_task(self._keep(await self._unstarted.get()))
        finally:
            self._forker.stop()

    async def _load_app(self) -> None:
        """A failure is tried again, and reported, when a worker is needed."""
        with suppress(OSError), self._forker.connect().dup() as control:
            await asyncio.get_running_loop().sock_recv(control, 1)
        self.ready = True

    async def _keep(self, worker: Worker) -> None:
        self._counters["agent_workers_started"] += 1
        try:
            await worker.run(self._forker.connect())
        except OSError as error:
            log.warning("an agent worker could not start: %s", error)
            await asyncio.sleep(RESTART_PAUSE_S)
        self.workers.remove(worker)
        if worker.jobs:
            self._counters["agent_workers_lost"] += 1
            log.warning("an agent worker was lost", extra={"jobs": len(worker.jobs)})
        for job, loss, fed in worker.losses():
            job.on_lost(loss, fed)
