"""A host's worker processes: starts them on demand, talks to them, and ends them.

Each tenant gets workers of its own while there is room, so that the kernel shares the time between
tenants, even while an agent is inside one long call into C.
"""

import asyncio
import logging
import mmap
import os
import socket
import subprocess
import sys
import tempfile
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from enum import Enum, auto
from itertools import count
from pathlib import Path
from typing import Protocol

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


class Job(Protocol):
    def on_frame(self, number: int, body: bytes) -> None: ...

    def on_lost(self, loss: Loss, fed: int) -> None:
        """`fed` is how far the job had come, if it was running."""


class Worker:
    """Orders can be sent at once. They wait until the process is up."""

    def __init__(self, spec: WorkerSpec, tenant: str, place: Place) -> None:
        self.tenant, self.place = tenant, place
        self.jobs: dict[int, Job] = {}
        self.pid = 0
        self._outbox: deque[tuple[int, Iterator[wire.Order]]] = deque()
        self._has_orders = asyncio.Event()
        self._slot: mmap.mmap | None = None
        self._stuck = False
        self.send(0, [wire.Load(spec.apps, sys.path, spec.node, place is Place.LIGHT_WORKER)])

    def send(self, job: int, orders: Iterable[wire.Order]) -> None:
        """They are taken from `orders` only as the connection has room."""
        self._outbox.append((job, iter(orders)))
        self._has_orders.set()

    def _read_slot(self) -> tuple[int, ...]:
        return (0, 0, 0, 0) if self._slot is None else wire.SLOT.unpack_from(self._slot)

    @property
    def busy(self) -> bool:
        pulses, working, _, _ = self._read_slot()
        return bool(self.jobs) and bool(working or not pulses or self._outbox)

    async def run(self) -> None:
        """Until the process has died, got stuck, or been idle for a while."""
        with ExitStack() as stack:
            ours, theirs = map(stack.enter_context, socket.socketpair())
            shared = stack.enter_context(tempfile.TemporaryFile())
            shared.truncate(wire.SLOT.size)
            self._slot = mmap.mmap(shared.fileno(), wire.SLOT.size)
            fds = theirs.fileno(), shared.fileno()
            command = [sys.executable, "-P", "-m", f"{__package__}.worker", *map(str, fds)]
            # The loop's own way to start a process copies the host's page tables. This does not.
            process = subprocess.Popen(leashed(command), stdin=subprocess.DEVNULL, pass_fds=fds)  # noqa: ASYNC220
            self.pid = process.pid
            theirs.close()
            try:
                await self._serve(ours)
            finally:
                process.kill()
                asyncio.get_running_loop().run_in_executor(None, process.wait)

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
        idle_s = stuck_s = cpu_s = 0.0
        pulses = 0
        with suppress(psutil.NoSuchProcess):
            process = psutil.Process(self.pid)
            while self.jobs or idle_s < IDLE_S:
                await asyncio.sleep(LOOK_S)
                idle_s = 0.0 if self.jobs else idle_s + LOOK_S
                before, (pulses, _, job, _) = pulses, self._read_slot()
                if pulses != before:
                    stuck_s, cpu_s = 0.0, 0.0
                    continue
                status, cpu_before_s, cpu_s = process.status(), cpu_s, sum(process.cpu_times()[:2])
                used_s = min(cpu_s - cpu_before_s, LOOK_S)
                stuck_s += used_s if status == psutil.STATUS_RUNNING else LOOK_S
                if stuck_s >= self._patience_s(pulses, job):
                    self._stuck = status != psutil.STATUS_STOPPED
                    return

    def _patience_s(self, pulses: int, job: int) -> float:
        if not pulses:
            return START_S_MAX
        hurry = job and self.place is Place.LIGHT_WORKER
        return LIGHT_STUCK_S if hurry else 2 * watchdog.BLOCKING_S_MAX

    def losses(self) -> list[tuple[Job, Loss, int]]:
        pulses, _, running, fed = self._read_slot()
        others = Loss.BYSTANDER if pulses else Loss.NEVER_STARTED
        culprit = Loss.STUCK if self._stuck else Loss.RUNNING
        return [(job, culprit if n == running else others, fed) for n, job in self.jobs.items()]


class WorkerPool:
    def __init__(self, spec: WorkerSpec, counters: Counter[str]) -> None:
        self.workers: list[Worker] = []
        self.numbers = count(1)
        """For jobs."""
        self._spec = spec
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
                self.workers.append(worker := Worker(self._spec, tenant, place))
                self._unstarted.put_nowait(worker)
                return worker
        return min(own or alike, key=lambda worker: (worker.busy, len(worker.jobs)))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                group.create_task(self._keep(await self._unstarted.get()))

    async def _keep(self, worker: Worker) -> None:
        self._counters["agent_workers_started"] += 1
        try:
            await worker.run()
        except OSError as error:
            log.warning("an agent worker could not start: %s", error)
            await asyncio.sleep(RESTART_PAUSE_S)
        self.workers.remove(worker)
        if worker.jobs:
            self._counters["agent_workers_lost"] += 1
            log.warning("an agent worker was lost", extra={"jobs": len(worker.jobs)})
        for job, loss, fed in worker.losses():
            job.on_lost(loss, fed)
