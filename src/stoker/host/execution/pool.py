"""A host's worker processes: which one a job goes to, and when they start and end.

Tenants share one worker, which then gets a whole commit's entries at once. A tenant whose agent has
held that up or ended it gets workers of its own, and the kernel shares the time between those.
See journal/agents-in-workers.md.
"""

import asyncio
import json
import logging
import os
import socket
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from math import inf

from stoker.errors import StokerError
from stoker.host.execution.process import LOOK_S, Loss, WorkerProcess
from stoker.host.execution.trust import SEVERE_S, Trust
from stoker.host.execution.wire import Place
from stoker.ledger.leash import leashed

log = logging.getLogger(__name__)

_CORES = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
WORKERS_A_TENANT = {Place.ORDINARY: 4, Place.DOUBTFUL: 4, Place.HEAVY: min(max(_CORES // 2, 2), 4)}
"""A tenant gets a further heavy worker while those are busy, and others while they are stalled."""
WORKERS_MAX = 32
"""Beyond this, tenants that would have workers of their own share them."""
IDLE_S = 30.0
RESTART_PAUSE_S = 0.5


@dataclass(frozen=True, slots=True)
class WorkerSpec:
    """How to start the processes that run agents."""

    apps: tuple[str, ...]
    """As `load_app` takes them: the user's app, and Stoker's own."""
    node: str = "host"
    """The name in their logs."""
    trust_agents: bool = False
    """See `ClusterConfig.trust_agents`."""


class _Forker:
    """The host's end of `forker_main`."""

    def __init__(self, spec: WorkerSpec) -> None:
        self._spec = spec
        self.code = ""
        """The digest of the code that the first one loaded."""
        self.started: asyncio.Queue[socket.socket] = asyncio.Queue()
        """A copy of the connection to each new one, from which to read its digest."""
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def connect(self) -> socket.socket:
        """Start it, unless it is running."""
        if self._running is None or self._running[0].poll() is not None:
            self.stop()
            ours, theirs = socket.socketpair()
            ours.setblocking(False)
            with theirs:
                spec = self._spec
                settings = json.dumps([theirs.fileno(), spec.node, spec.apps, sys.path, self.code])
                command = [sys.executable, "-P", "-m", f"{__package__}.forker_main", settings]
                process = subprocess.Popen(
                    leashed(command), stdin=subprocess.DEVNULL, pass_fds=[theirs.fileno()]
                )
            self._running = process, ours
            self.started.put_nowait(ours.dup())
        return self._running[1]

    def stop(self) -> None:
        if self._running is not None:
            (process, control), self._running = self._running, None
            control.close()
            process.kill()
            process.wait()
        while not self.started.empty():
            self.started.get_nowait().close()


class WorkerPool:
    """`on_reports` is called after jobs have been given a batch of reports."""

    def __init__(
        self, spec: WorkerSpec, trust: Trust, counters: Counter[str], on_reports: Callable[[], None]
    ) -> None:
        self.ready = False
        self.workers: list[WorkerProcess] = []
        self.counters = counters
        self.trust = trust
        self.chat_readers: set[str] = set()
        """The agents that have been seen to read their chats, and so keep their messages."""
        self._numbers = count(1)
        self._forker = _Forker(spec)
        self._on_reports = on_reports
        self._ordered = asyncio.Event()
        self._unstarted: asyncio.Queue[WorkerProcess] = asyncio.Queue()

    def choose(self, tenant: str, agent: str, place: Place) -> WorkerProcess:
        """A worker at this place or beyond."""
        owner: str | None = tenant
        if place is Place.ORDINARY:
            if tenant not in self.trust.suspects:
                owner = None
            elif self.trust.is_suspect(tenant, agent):
                place = Place.DOUBTFUL
        alike = [worker for worker in self.workers if worker.place is place and not worker.retired]
        own = [worker for worker in alike if worker.tenant == owner]
        for worker in reversed(own):  # The older ones empty, and end.
            if not (worker.busy if place is Place.HEAVY else worker.stalled):
                return worker
        if owner is None:
            return self._add(owner, place)
        alike = [worker for worker in alike if worker.tenant is not None]
        if len(own) < WORKERS_A_TENANT[place]:
            if spare := next((each for each in alike if not each.jobs and not each.stalled), None):
                spare.tenant = owner
                return spare
            # Half of the room is kept for each tenant's first worker.
            if not alike or len(self.workers) < (WORKERS_MAX // 2 if own else WORKERS_MAX):
                return self._add(owner, place)
        return min(own or alike, key=lambda worker: (worker.stalled, worker.busy, len(worker.jobs)))

    def has_free(self, tenant: str, agent: str, place: Place) -> bool:
        return not self.choose(tenant, agent, place).stalled

    def flush(self) -> None:
        if self._ordered.is_set():
            for worker in self.workers:
                worker.pipe.flush()

    def _shared(self) -> WorkerProcess | None:
        shared = [each for each in self.workers if each.tenant is None and not each.retired]
        return shared[-1] if shared else None

    def _add(self, tenant: str | None, place: Place) -> WorkerProcess:
        worker = WorkerProcess(tenant, place, self._numbers, self._ordered.set, self._on_reports)
        self.workers.append(worker)
        self._unstarted.put_nowait(worker)
        return worker

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._check_forkers())
                group.create_task(self._watch())
                group.create_task(self._end_idle())
                while True:
                    group.create_task(self._keep(await self._unstarted.get()))
        finally:
            self._forker.stop()

    async def _check_forkers(self) -> None:
        """One that fails to start is tried again, and reported, when a worker is needed."""
        forker = self._forker
        try:
            forker.connect()
        except OSError:
            self.ready = True
        while True:
            code = ""
            with await forker.started.get() as control, suppress(OSError):
                code = (await asyncio.get_running_loop().sock_recv(control, 64)).decode()
            if forker.code not in ("", code):
                raise StokerError(
                    "the process that starts this host's agent workers was lost, and another "
                    "could not load the same code: the app's files have changed. Start the "
                    "host again"
                )
            forker.code, self.ready = forker.code or code, True
            if code and not self.workers:
                self._add(None, Place.ORDINARY)

    async def _watch(self) -> None:
        while await self._ordered.wait():
            await asyncio.sleep(LOOK_S)
            for worker in self.workers.copy():
                worker.look()
                if worker.stalled and worker.place is not Place.HEAVY:
                    self._relieve(worker)
            if not any(worker.busy for worker in self.workers):
                self._ordered.clear()

    async def _end_idle(self) -> None:
        while True:
            await asyncio.sleep(IDLE_S / 4)
            now = asyncio.get_running_loop().time()
            for worker in self.workers.copy():
                if worker.jobs or worker is self._shared():
                    worker.used_s = now
                elif now > worker.used_s + IDLE_S:
                    self.workers.remove(worker)
                    worker.end()

    def _relieve(self, worker: WorkerProcess) -> None:
        """Its step goes on, since one that is cut off could leave a shared table half full."""
        if (culprit := worker.culprit) is not None:
            self.trust.add_incident(culprit.tenant, culprit.agent, worker.held_s)
        if worker.place is Place.ORDINARY and worker.held_s >= SEVERE_S and not worker.retired:
            worker.retire()
        for job in list(worker.jobs.values()):
            if job is not culprit:
                job.on_stall()

    async def _keep(self, worker: WorkerProcess) -> None:
        self.counters["agent_workers_started"] += 1
        try:
            await worker.run(self._forker.connect)
        except OSError as error:
            log.warning("an agent worker could not start: %s", error)
            await asyncio.sleep(RESTART_PAUSE_S)
        with suppress(ValueError):  # An idle one has left already.
            self.workers.remove(worker)
        if losses := worker.losses():
            self.counters["agent_workers_lost"] += 1
            log.warning("an agent worker was lost", extra={"jobs": len(losses)})
        for job, loss, _ in losses:
            if loss in (Loss.RUNNING, Loss.STUCK):
                self.trust.add_incident(job.tenant, job.agent, inf)
        for job, loss, fed in losses:
            job.on_lost(loss, fed)
