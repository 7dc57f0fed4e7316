"""Sets of like workers: which of them a job gets, and how many there should be."""

import logging
import os
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterator
from itertools import islice

from stoker.sandbox.jobs import Job
from stoker.sandbox.pool.process import Worker

SPARES = 4
"""Kept warm if the app has routines that need a worker of their own."""
CORES = os.cpu_count() or 1
STARTING_MAX = max(2, min(CORES // 2, 16))
SPARE_IDLE_S = 60.0
KEPT_IDLE_S = 600.0
"""How long a worker is kept for the session whose stateless call left something running in it."""
TIGHT_IDLE_S = 10.0
"""When room is tight, kept workers that have been idle this long go, a tenth at a time."""
COSTLY_MAX = 10_000
BLOCKED_ROUNDS = 2
WEDGED_ROUNDS = 20
SHARED_MAX = 16
"""Shared workers are added, up to this many, while all of them are blocked."""

log = logging.getLogger(__name__)


class Crew(ABC):
    """Stateful work has crews of its own, because a lapsed lease kills all of it."""

    shared: bool

    def __init__(self, team: int, stateful: bool) -> None:
        self.team, self.stateful = team, stateful
        self.used_at = 0.0
        self.wanted = 0
        """How many workers should be ready for the next job."""
        self.starting = 0
        self.workers: dict[Worker, None] = {}
        self.waiting: dict[int, Job] = {}

    @abstractmethod
    def take(self, job: Job) -> Worker | None:
        """A worker that is ready for it. If there is none, the job is put in `waiting`."""

    @abstractmethod
    def joined(self, worker: Worker, now: float) -> Iterator[tuple[Job, Worker]]:
        """Take in a new worker, and give the waiting jobs that can now begin."""

    @abstractmethod
    def retire(self, worker: Worker) -> None:
        """Give it no more work."""

    @abstractmethod
    def surplus(self, now: float, tight: bool) -> list[Worker]:
        """Idle workers that should end."""

    @property
    @abstractmethod
    def lacking(self) -> int:
        """How many more workers are needed, counting those that are starting."""

    @property
    def stranded(self) -> bool:
        """Its jobs need a new worker, or would."""
        is_expected = self.wanted and not self.team
        return bool(self.waiting or (is_expected and self.starting == len(self.workers)))

    def dismiss(self, worker: Worker) -> None:
        self.retire(worker)
        worker.kill()

    def left(self, worker: Worker) -> None:
        self.dismiss(worker)
        worker.close()
        del self.workers[worker]
        self.starting -= not worker.ready


class SharedCrew(Crew):
    """A few workers, each of which runs many calls of one tenant."""

    shared = True

    def __init__(self, team: int, stateful: bool) -> None:
        super().__init__(team, stateful)
        self._ready: deque[Worker] = deque()

    def take(self, job: Job) -> Worker | None:
        """One worker gets all of a loop turn's jobs, which makes them one write."""
        ready = self._ready
        if ready and ready[0].pipe.batch_bytes and ready[0].blocked_rounds < BLOCKED_ROUNDS:
            return ready[0]
        for _ in range(len(ready)):
            ready.rotate()
            if ready[0].blocked_rounds < BLOCKED_ROUNDS:
                return ready[0]
        self.waiting[job.number] = job
        return None

    def joined(self, worker: Worker, now: float) -> Iterator[tuple[Job, Worker]]:
        self._ready.append(worker)
        return self.resume()

    def resume(self) -> Iterator[tuple[Job, Worker]]:
        waiting, self.waiting = self.waiting, {}
        return ((job, worker) for job in waiting.values() if (worker := self.take(job)))

    def retire(self, worker: Worker) -> None:
        if worker in self._ready:
            self._ready.remove(worker)

    @property
    def lacking(self) -> int:
        return self.wanted - len(self._ready)

    def surplus(self, now: float, tight: bool) -> list[Worker]:
        unwanted = () if self.wanted else self._ready
        return [worker for worker in unwanted if not worker.jobs and (tight or not worker.objects)]

    def tend(self) -> list[Worker]:
        """Gives the workers that have long kept calls waiting for a loop that does not turn."""
        for worker in self._ready:
            worker.check()
            if worker.blocked_rounds == BLOCKED_ROUNDS and (job := worker.on_loop):
                log.warning("%s blocks a shared worker: remove its shared=True", job.invoke.name)
        blocked = all(worker.blocked_rounds >= BLOCKED_ROUNDS for worker in self._ready)
        if blocked and 0 < len(self._ready) == self.wanted < SHARED_MAX:
            self.wanted += 1
        stuck = (worker for worker in self._ready if worker.blocked_rounds >= WEDGED_ROUNDS)
        return [worker for worker in stuck if len(worker.jobs) > (worker.on_loop is not None)]


class SoloCrew(Crew):
    """Workers that run one call at a time.

    A spare can serve anyone until it has run a call, and then only that call's tenant. A worker
    that holds an object, or in which a stateless call left something running, is kept for that
    object or session alone.
    """

    shared = False

    def __init__(self, team: int, stateful: bool, kept_max: int) -> None:
        super().__init__(team, stateful)
        self._kept_max = kept_max
        self._spare: dict[Worker, None] = {}
        self._kept: dict[Worker, None] = {}
        """Both are in the order in which they fell idle."""
        self._by_tenant: dict[str | None, dict[Worker, None]] = {}
        """The spares again. Those that have run nothing are under None."""
        self._cramped = False
        """Jobs wait, and no worker could be added for them."""
        self._by_session: dict[str, dict[Worker, None]] = {}
        self._costly: dict[str, None] = {}
        """Sessions whose last call cost a worker. They wait for a new one, and take no spare."""

    def take(self, job: Job) -> Worker | None:
        session = job.run.session
        if own := self._by_session.get(session):
            self.retire(worker := next(iter(own)))
            return worker
        if session not in self._costly and (spare := self._take_spare(job)):
            return spare
        self.waiting[job.number] = job
        return None

    def _take_spare(self, job: Job) -> Worker | None:
        spares = self._by_tenant.get(job.invoke.tenant) or self._by_tenant.get(None)
        if not spares:
            return None
        del self._spare[worker := spares.popitem()[0]]
        return worker

    def joined(self, worker: Worker, now: float) -> Iterator[tuple[Job, Worker]]:
        self._cramped = False
        job = self._next_job(worker) or next(iter(self.waiting.values()), None)
        return self._offer(worker, job, now)

    def finished(self, worker: Worker, job: Job, now: float) -> Iterator[tuple[Job, Worker]]:
        """Its call has ended, and it lives on."""
        self._costly.pop(job.run.session, None)
        if worker.quiet and not self.stateful:
            oldest = next(iter(self.waiting.values()), job) if self._cramped else job
            if oldest.invoke.tenant == worker.tenant:
                return self._offer(worker, self._next_job(worker), now)
            self.dismiss(worker)  # Or a busy tenant could keep all the room for ever.
            return iter(())
        worker.idle_since, self._kept[worker] = now, None
        if not self.stateful:
            worker.session = job.run.session
            self._by_session.setdefault(worker.session, {})[worker] = None
        return iter(())

    def cost_a_worker(self, job: Job) -> None:
        self._costly[job.run.session] = None
        if len(self._costly) > COSTLY_MAX:
            del self._costly[next(iter(self._costly))]

    def make_do(self) -> Iterator[tuple[Job, Worker]]:
        """No worker can be added, so whoever waits may have a spare after all, or else its room."""
        for job in list(self.waiting.values()) if self._spare else ():
            if worker := self._take_spare(job):
                yield self.waiting.pop(job.number), worker
        for worker in list(islice(self._spare, len(self.waiting))):
            self.dismiss(worker)
        self._cramped = bool(self.waiting)

    def retire(self, worker: Worker) -> None:
        self._spare.pop(worker, None)
        self._by_tenant.get(worker.tenant, {}).pop(worker, None)
        self._kept.pop(worker, None)
        if own := self._by_session.get(worker.session):
            own.pop(worker, None)
            if not own:
                del self._by_session[worker.session]

    @property
    def lacking(self) -> int:
        return len(self.waiting) + max(0, self.wanted - len(self._spare))

    def surplus(self, now: float, tight: bool) -> list[Worker]:
        """Objects that run nothing go first: a restore undoes it."""
        extra = islice(self._spare, max(0, len(self._spare) - self.wanted))
        spares = [each for each in extra if tight or now - each.idle_since > SPARE_IDLE_S]
        over = len(self._kept) - self._kept_max
        if tight:
            tenth = min(1 + len(self._kept) // 10, self._idle_since(now - TIGHT_IDLE_S))
            over = max(over, tenth, len(self.waiting))
        if not self.stateful:
            over = max(over, self._idle_since(now - KEPT_IDLE_S))
        if over <= 0:
            return spares
        return spares + sorted(self._kept, key=lambda worker: not worker.quiet)[:over]

    def _idle_since(self, then: float) -> int:
        return sum(worker.idle_since < then for worker in self._kept)

    def _next_job(self, worker: Worker) -> Job | None:
        for job in self.waiting.values():
            if job.run.session not in self._costly and worker.tenant in (None, job.invoke.tenant):
                return job
        return None

    def _offer(self, worker: Worker, job: Job | None, now: float) -> Iterator[tuple[Job, Worker]]:
        if job is None:
            worker.idle_since, self._spare[worker] = now, None
            self._by_tenant.setdefault(worker.tenant, {})[worker] = None
            return iter(())
        return iter([(self.waiting.pop(job.number), worker)])
