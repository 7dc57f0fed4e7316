"""A host's worker processes: which crew a job goes to, and when they start and end.

Each tenant has a crew of its own, so that what its agents leave in globals reaches no other. Past
a limit, further tenants have one crew between them. See journal/agents-apart.md.
"""

import asyncio
import logging
import sys
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from math import inf
from operator import attrgetter

from stoker.errors import StokerError
from stoker.host.execution.crew import RESCUE_WORKERS, Crew
from stoker.host.execution.forker import AgentForker
from stoker.host.execution.incidents import Incidents
from stoker.host.execution.process import LOOK_S, Loss, WorkerJob, WorkerProcess
from stoker.host.execution.wire import WorkerKind
from stoker.protocol.requests import GATEWAY_AGENT

log = logging.getLogger(__name__)

RESCUE_ENTRIES = 100
"""Each is given this many at each look, shortest run first. Replays that all began at once would
all end late, and a stall may soon be over."""
IDLE_S = 30.0
REPLACE_AFTER_S = 5.0
"""A crew that has been idle this long makes room for another. That bounds the rate of forks."""
RESTART_PAUSE_S = 0.5
FORKER_KILLS_MAX = 10
"""A host ends, and leaves its sessions to the others, if this many forkers in a row are killed as
they load the app."""
_SHARING = (
    "%d tenants have agent workers of their own, so further ones share a process and its globals. "
    "To keep them apart too, raise this host's `workers`"
)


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
        self.counters = counters
        self.incidents = incidents
        self.chat_readers: set[str] = set()
        """The agents that have been seen to read their chats, and so keep their messages."""
        self._numbers = count(1)
        self._forker = forker
        self._on_reports = on_reports
        self._common, self._unclaimed = self._new_crew(), self._new_crew()
        self._own: dict[str, Crew] = {}
        self._live: dict[WorkerProcess, Crew] = {}
        self._busy: dict[WorkerProcess, None] = {}
        """The workers that have been sent an order since they were last seen with no work."""
        self._unflushed: dict[WorkerProcess, None] = {}
        self._stranded: dict[WorkerJob, None] = {}
        self._alarm: asyncio.TimerHandle | None = None
        """Set while an answer is due. Most come in time, and then the host never wakes to look."""
        self._overdue = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._unstarted: asyncio.Queue[WorkerProcess] = asyncio.Queue()

    @property
    def workers(self) -> list[WorkerProcess]:
        return [worker for crew in self._crews() for worker in crew.workers]

    def _crews(self) -> list[Crew]:
        return [self._common, self._unclaimed, *self._own.values()]

    def _new_crew(self) -> Crew:
        return Crew(self.incidents, self._start, lambda: len(self._live) - len(self._own))

    def choose(
        self, tenant: str, agent: str, place: WorkerKind, rescue: bool = False, replay: bool = False
    ) -> WorkerProcess:
        """As `Crew.choose`. Stoker's own agent keeps nothing in globals."""
        crew = self._common if agent == GATEWAY_AGENT else self._own.get(tenant)
        return (crew or self._make_room(tenant)).choose(tenant, agent, place, rescue, replay)

    def _make_room(self, tenant: str) -> Crew:
        if len(self._own) >= self._forker.spec.tenants_apart:
            since_s = self._loop.time() - REPLACE_AFTER_S
            idle = (name for name, crew in self._own.items() if crew.is_idle_since(since_s))
            if (name := next(idle, None)) is None:
                if not self.counters["agents_beside_other_tenants"]:
                    log.warning(_SHARING, len(self._own))
                self.counters["agents_beside_other_tenants"] += 1
                return self._common
            crew = self._own.pop(name)
            for worker in crew.workers.copy():
                crew.dismiss(worker)
        self._own[tenant], self._unclaimed = self._unclaimed, self._new_crew()
        return self._own[tenant]

    def has_free(self, tenant: str, agent: str, place: WorkerKind) -> bool:
        return not self.choose(tenant, agent, place).stalled

    def flush(self) -> None:
        for worker in self._unflushed:
            worker.pipe.flush()
        self._unflushed.clear()

    def strand(self, job: WorkerJob) -> None:
        """It has work and no worker, and gets `on_stall` in its turn."""
        self._stranded[job] = None
        self._overdue.set()

    def _on_order(self, worker: WorkerProcess) -> None:
        self._busy[worker] = self._unflushed[worker] = None
        if self._alarm is None:
            self._alarm = self._loop.call_later(LOOK_S, self._overdue.set)

    def _on_read(self, worker: WorkerProcess) -> None:
        if not worker.busy:
            if worker.held_s:
                worker.look()
            self._busy.pop(worker, None)
            if self._alarm is not None and not self._busy:
                self._alarm.cancel()
                self._alarm = None
        self._on_reports()

    def _start(self, crew: Crew, tenant: str | None, place: WorkerKind) -> WorkerProcess:
        worker = WorkerProcess(tenant, place, self._numbers, self._on_order, self._on_read)
        self._live[worker] = crew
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
        if code and not self._live:
            self._unclaimed.add(None, WorkerKind.ORDINARY)

    async def _watch(self) -> None:
        while await self._overdue.wait():
            waiting = list(self._stranded)
            for worker in list(self._busy):
                is_done = not worker.busy
                worker.look()
                if is_done or worker not in self._live:
                    del self._busy[worker]
                elif worker.stalled and worker.place is not WorkerKind.HEAVY:
                    # Its step goes on: one that is cut off could leave a shared table half full.
                    if (culprit := worker.culprit) is not None:
                        self.incidents.add(culprit.tenant, culprit.agent, worker.held_s)
                        if self._live[worker].must_make_way(worker):
                            worker.end()
                            continue
                    waiting += (job for job in worker.jobs.values() if job is not culprit)
            self._rescue(waiting)
            if self._stranded or self._busy:
                await asyncio.sleep(LOOK_S)
            else:
                self._overdue.clear()
                self._alarm = None

    async def _end_idle(self) -> None:
        while True:
            await asyncio.sleep(IDLE_S / 4)
            now = asyncio.get_running_loop().time()
            mains = filter(None, (crew.main for crew in self._crews()))
            warm = max(mains, key=attrgetter("used_s"), default=None)
            for crew in self._crews():
                for worker in crew.workers.copy():
                    if not (worker.jobs or worker is warm) and now > worker.used_s + IDLE_S:
                        crew.dismiss(worker)
            self._own = {name: crew for name, crew in self._own.items() if crew.workers}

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
            self._live.pop(worker).workers.remove(worker)
        self._busy.pop(worker, None)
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
