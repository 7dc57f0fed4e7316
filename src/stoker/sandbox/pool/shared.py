"""Workers that each run many calls: of one tenant, or of all that `shared="all"` lets meet."""

import logging
from collections import deque
from dataclasses import dataclass, field
from math import ceil

from stoker.sandbox.jobs import SandboxJob
from stoker.sandbox.pool.crew import Crew, Handed
from stoker.sandbox.pool.process import ToolWorker

EVERYONE = "*"
"""Stands for the tenant of a `shared="all"` call. No tenant can have this name."""
BLOCKED_ROUNDS = 2
WEDGED_ROUNDS = 20
SHARED_MAX = 16
"""A tenant's workers are added to, up to this many, while all of them are blocked."""

log = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class _TenantWorkers:
    """It exists only while it has a worker or a waiting job."""

    name: str
    wanted: int
    ready: deque[ToolWorker] = field(default_factory=deque)
    waiting: list[int] = field(default_factory=list)


class SharedCrew(Crew):
    shared = True

    def __init__(self, stateful: bool, slots: int, width: int) -> None:
        """`width` is how many workers a tenant gets that has all the calls."""
        super().__init__(stateful, slots)
        self._width = width
        self._tenants: dict[str, _TenantWorkers] = {}
        self._short: dict[_TenantWorkers, None] = {}
        """The tenants whose jobs wait for a new worker, in the order of asking."""

    def take(self, job: SandboxJob, tenant: str) -> ToolWorker | None:
        """One worker gets all of a loop turn's jobs, which makes them one write."""
        if (own := self._tenants.get(tenant)) is None:
            is_all = tenant == EVERYONE or not self._tenants
            own = self._tenants[tenant] = _TenantWorkers(tenant, self._width if is_all else 1)
        ready = own.ready
        if ready and ready[0].pipe.batch_bytes and ready[0].blocked_rounds < BLOCKED_ROUNDS:
            return ready[0]
        if len(ready) < own.wanted and self._new:
            return self._enlist(own)
        for _ in range(len(ready)):
            ready.rotate()
            if ready[0].blocked_rounds < BLOCKED_ROUNDS:
                return ready[0]
        if len(ready) < SHARED_MAX:
            if self._new:
                return self._enlist(own)
            self._short[own] = None
        self.waiting[job.number] = job
        own.waiting.append(job.number)
        return None

    def _enlist(self, tenant: _TenantWorkers) -> ToolWorker:
        worker = self._new.popitem()[0]
        worker.tenant = tenant.name
        tenant.ready.appendleft(worker)
        return worker

    def joined(self, worker: ToolWorker) -> Handed:
        self._new[worker] = None
        while self._new and self._short:
            yield from self._resume(next(iter(self._short)))

    def resume(self) -> Handed:
        """A worker that was blocked may be so no more."""
        for tenant in [each for each in self._tenants.values() if each.waiting and each.ready]:
            yield from self._resume(tenant)

    def _resume(self, tenant: _TenantWorkers) -> Handed:
        self._short.pop(tenant, None)
        numbers, tenant.waiting = tenant.waiting, []
        for number in numbers:
            if (job := self.waiting.pop(number, None)) and (worker := self.take(job, tenant.name)):
                yield job, worker

    def finished(self, worker: ToolWorker, job: SandboxJob, now: float) -> Handed:
        self.rest(worker, now)
        return ()

    def rest(self, worker: ToolWorker, now: float) -> None:
        """It has no call. The few workers that serve every tenant stay."""
        own = self._tenants.get(worker.tenant)
        if own and own.name == EVERYONE and len(own.ready) <= self._width and worker in own.ready:
            return
        self.occupy(worker)
        self._rest(worker, now, not worker.quiet and bool(worker.objects or not self.stateful))

    def make_do(self) -> Handed:
        self._dismiss_spares(len(self._short))
        return ()

    def retire(self, worker: ToolWorker) -> None:
        self.occupy(worker)
        if (own := self._tenants.get(worker.tenant)) and worker in own.ready:
            own.ready.remove(worker)
            if own.waiting:
                self._short[own] = None

    @property
    def lacking(self) -> int:
        return len(self._short) + max(0, self.wanted - len(self._new))

    def tend(self, round_s: float) -> list[ToolWorker]:
        """Gives the workers that have long kept calls waiting for a loop that does not turn."""
        self._tenants = {
            name: own for name, own in self._tenants.items() if own.ready or own.waiting
        }
        calls = {own: sum(len(each.jobs) for each in own.ready) for own in self._tenants.values()}
        total = sum(calls.values())
        for own in calls if total else ():
            if own.name != EVERYONE:
                own.wanted = ceil(self._width * calls[own] / total)
        wedged = []
        for worker in self.workers:
            if worker.ready and not worker.killed:
                before = worker.blocked_rounds
                worker.check(round_s)
                if before < BLOCKED_ROUNDS <= worker.blocked_rounds and (job := worker.on_loop):
                    log.warning("%s blocks a shared worker: remove its `shared`", job.invoke.name)
                if worker.blocked_rounds >= WEDGED_ROUNDS:
                    wedged.append(worker)
        return [worker for worker in wedged if len(worker.jobs) > (worker.on_loop is not None)]
