"""A host's worker processes: which one a job goes to, and when they start and end.

Tenants share one worker, which then gets a whole commit's entries at once. A tenant whose agent has
held that up or ended it gets workers of its own, and the kernel shares the time between those.
See journal/agents-in-workers.md.
"""

import asyncio
import logging
import os
import sys
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from math import inf
from operator import attrgetter

from stoker.errors import StokerError
from stoker.host.execution.forker import AgentForker
from stoker.host.execution.incidents import Incidents
from stoker.host.execution.process import LOOK_S, Loss, WorkerJob, WorkerProcess
from stoker.host.execution.wire import WorkerKind

log = logging.getLogger(__name__)

_CORES = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
WORKERS_A_TENANT = {
    WorkerKind.ORDINARY: 4,
    WorkerKind.DOUBTFUL: 4,
    WorkerKind.HEAVY: min(max(_CORES // 2, 2), 4),
}
"""A tenant gets a further ordinary worker while those are stalled, and others while busy."""
WORKERS_MAX = 32
"""Beyond this, tenants that would have workers of their own share them."""
RESCUE_WORKERS = min(max(_CORES - 1, 1), 8)
"""The runs of a stalled or lost worker are replayed in this many."""
RESCUE_ENTRIES = 100
"""Each is given this many at each look, shortest run first. Replays that all began at once would
all end late, and a stall may soon be over."""
REPLAY_WORKERS = min(_CORES, 4)
REPLAY_ENTRIES = 300
"""A worker that is replaying this many is given no more while another could be started."""
IDLE_S = 30.0
RESTART_PAUSE_S = 0.5
FORKER_KILLS_MAX = 10
"""A host ends, and leaves its sessions to the others, if this many forkers in a row are killed as
they load the app."""


class AgentWorkerPool:
    """`on_reports` is called after jobs have been given a batch of reports."""

    def __init__(
        self,
        forker: AgentForker,
        incidents: Incidents,
        counters: Counter[str],
        on_reports: Callable[[], None],
    ) -> None:
        self.ready = False
        self.workers: list[WorkerProcess] = []
        self.counters = counters
        self.incidents = incidents
        self.chat_readers: set[str] = set()
        """The agents that have been seen to read their chats, and so keep their messages."""
        self._numbers = count(1)
        self._forker = forker
        self._on_reports = on_reports
        self._stranded: dict[WorkerJob, None] = {}
        self._alarm: asyncio.TimerHandle | None = None
        """Set while an answer is due. Most come in time, and then the host never wakes to look."""
        self._overdue = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._unstarted: asyncio.Queue[WorkerProcess] = asyncio.Queue()

    def choose(
        self, tenant: str, agent: str, place: WorkerKind, rescue: bool = False, replay: bool = False
    ) -> WorkerProcess:
        """A worker at this place or beyond. `replay`: for a run that has a journal. `rescue`: for
        a long one whose worker is held up or lost."""
        owner: str | None = tenant
        if place is WorkerKind.ORDINARY:
            if tenant not in self.incidents.suspects:
                owner = None
            elif self.incidents.is_suspect(tenant, agent):
                place = WorkerKind.DOUBTFUL
        alike = [worker for worker in self.workers if worker.place is place]
        own = [worker for worker in alike if worker.tenant == owner]
        if rescue and owner is None:
            free = [worker for worker in own if not worker.stalled]
            if len(free) < RESCUE_WORKERS and all(worker.busy for worker in free):
                return self._add(owner, place)
            return min(free, key=lambda worker: (worker.busy, len(worker.jobs)))
        for worker in reversed(own):  # The older ones empty, and end.
            if not (worker.stalled if place is WorkerKind.ORDINARY else worker.busy):
                crowded = replay and owner is None and worker.replay_entries >= REPLAY_ENTRIES
                return self._choose_for_replay(own) if crowded else worker
        if owner is None:
            return self._add(owner, place)
        alike = [worker for worker in alike if worker.tenant is not None]
        if len(own) < WORKERS_A_TENANT[place]:
            idle = [each for each in alike if not each.jobs and not each.stalled]
            if unused := next((each for each in idle if not each.is_used), None):
                unused.tenant = owner
                return unused
            # Half of the room is kept for each tenant's first worker.
            if not alike or len(self.workers) < (WORKERS_MAX // 2 if own else WORKERS_MAX):
                return self._add(owner, place)
            if idle and not own:  # Its globals hold what another tenant's agents put there.
                self.workers.remove(idle[0])
                idle[0].end()
                return self._add(owner, place)
        return min(own or alike, key=lambda worker: (worker.stalled, worker.busy, len(worker.jobs)))

    def _choose_for_replay(self, shared: list[WorkerProcess]) -> WorkerProcess:
        """A takeover is spread over several. They count as older, so they get no new runs."""
        least = min(shared, key=lambda worker: (worker.stalled, worker.replay_entries))
        if least.replay_entries < REPLAY_ENTRIES or len(shared) >= REPLAY_WORKERS:
            helpers = [worker for worker in shared[:-1] if not worker.stalled]
            return min(helpers, key=attrgetter("replay_entries"), default=least)
        self._add(None, WorkerKind.ORDINARY)
        self.workers.insert(0, self.workers.pop())
        return self.workers[0]

    def has_free(self, tenant: str, agent: str, place: WorkerKind) -> bool:
        return not self.choose(tenant, agent, place).stalled

    def flush(self) -> None:
        if self._alarm is not None:
            for worker in self.workers:
                worker.pipe.flush()

    def strand(self, job: WorkerJob) -> None:
        """It has work and no worker, and gets `on_stall` in its turn."""
        self._stranded[job] = None
        self._overdue.set()

    def _on_order(self) -> None:
        if self._alarm is None:
            self._alarm = self._loop.call_later(LOOK_S, self._overdue.set)

    def _on_read(self) -> None:
        for worker in self.workers:
            worker.on_read()
        if self._alarm is not None and not any(worker.busy for worker in self.workers):
            self._alarm.cancel()
            self._alarm = None
        self._on_reports()

    def _shared(self) -> WorkerProcess | None:
        shared = [each for each in self.workers if each.tenant is None]
        return shared[-1] if shared else None

    def _add(self, tenant: str | None, place: WorkerKind) -> WorkerProcess:
        worker = WorkerProcess(tenant, place, self._numbers, self._on_order, self._on_read)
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
            self._forker.close()

    async def _check_forkers(self) -> None:
        """One that fails to start is tried again, and reported, when a worker is needed."""
        forker, kills = self._forker, 0
        try:
            forker.connect()
        except OSError:
            self.ready = True
        if forker.code:  # It was started before the host.
            self._on_loaded(forker.code)
        while True:
            code, started = await forker.next_loaded()
            kills = kills + 1 if not code and await started.was_killed() else 0
            if kills >= FORKER_KILLS_MAX:
                raise StokerError(
                    f"the process that starts this host's agent workers was killed {kills} times "
                    "as it loaded the app, perhaps for lack of memory. Start the host again"
                )
            if not kills and forker.code not in ("", code):
                raise StokerError(
                    "the process that starts this host's agent workers was lost, and another "
                    "could not load the app as that one had. Start the host again"
                )
            self._on_loaded(code)

    def _on_loaded(self, code: str) -> None:
        self._forker.code, self.ready = self._forker.code or code, True
        if code and not self.workers:
            self._add(None, WorkerKind.ORDINARY)

    async def _watch(self) -> None:
        while await self._overdue.wait():
            waiting = list(self._stranded)
            for worker in self.workers:
                worker.look()
                if worker.stalled and worker.place is not WorkerKind.HEAVY:
                    # Its step goes on: one that is cut off could leave a shared table half full.
                    if (culprit := worker.culprit) is not None:
                        self.incidents.add(culprit.tenant, culprit.agent, worker.held_s)
                        if self._is_needed(worker):
                            worker.end()
                            continue
                    waiting += (job for job in worker.jobs.values() if job is not culprit)
            self._rescue(waiting)
            if self._stranded or any(worker.busy for worker in self.workers):
                await asyncio.sleep(LOOK_S)
            else:
                self._overdue.clear()
                self._alarm = None

    def _is_needed(self, worker: WorkerProcess) -> bool:
        """Whether a stalled worker must make way, since its tenant may have no more of its kind.
        Its culprit is then replayed in a heavy worker, and holds up only others like itself."""
        kind = worker.tenant, WorkerKind.DOUBTFUL
        alike = [each for each in self.workers if (each.tenant, each.place) == kind]
        return worker in alike and len(alike) >= WORKERS_A_TENANT[WorkerKind.DOUBTFUL]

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

    def _rescue(self, jobs: list[WorkerJob]) -> None:
        left, move_cost = RESCUE_WORKERS * RESCUE_ENTRIES, attrgetter("move_cost")
        self._stranded = dict.fromkeys(filter(move_cost, self._stranded))
        for job in sorted(filter(move_cost, jobs), key=move_cost):
            if left <= 0:
                return
            self._stranded.pop(job, None)
            cost = job.move_cost
            left -= cost * job.on_stall()

    async def _keep(self, worker: WorkerProcess) -> None:
        self.counters["agent_workers_started"] += 1
        await worker.run(self._forker.connect)
        with suppress(ValueError):  # An idle one has left already.
            self.workers.remove(worker)
        await worker.reap()
        if not worker.pid:
            if self._forker.is_gone_for_good:
                raise StokerError(
                    "the process that starts this host's agent workers was lost, and another "
                    f"cannot start, since {sys.executable} has been deleted. Start the host again"
                )
            await asyncio.sleep(RESTART_PAUSE_S)
        if losses := worker.losses():
            self.counters["agent_workers_lost"] += 1
            log.warning("an agent worker was lost", extra={"jobs": len(losses)})
        for job, loss, _ in losses:
            if loss in (Loss.RUNNING, Loss.INTERRUPTED, Loss.STUCK):
                self.incidents.add(job.tenant, job.agent, inf)
        for job, loss, fed in losses:
            job.on_lost(loss, fed)
