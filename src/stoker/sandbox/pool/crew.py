"""A set of like workers: a few that are shared, and a warm pool of those that serve one call."""

import asyncio
import logging
import os
from collections import deque
from collections.abc import Callable

from stoker.sandbox.jobs import Job
from stoker.sandbox.pool.process import Worker

SPARES = 2
"""Kept warm if the app has routines that need a worker of their own."""
CORES = os.cpu_count() or 1
STARTING_MAX = max(2, CORES // 2)
SPARE_IDLE_S = 60.0
BLOCKED_ROUNDS = 2
WEDGED_ROUNDS = 20
SHARED_MAX = 16
"""Shared workers are added, up to this many, while all of them are blocked."""

log = logging.getLogger(__name__)


class Crew:
    """Stateful work has a crew of its own, because a lapsed lease kills all of it."""

    def __init__(self, spawn: Callable[[], Worker | None], solo_max: int) -> None:
        self._spawn = spawn
        self._solo_max = solo_max
        self._shared: deque[Worker] = deque()
        self._spare: list[Worker] = []
        self.starting = 0
        self.workers: dict[Worker, None] = {}
        self.shared_wanted = 0
        self.spares_wanted = 0
        self.waiting_shared: dict[int, Job] = {}
        self.waiting_solo: dict[int, Job] = {}

    @property
    def ready(self) -> bool:
        return bool(self._shared) or not self.shared_wanted

    @property
    def waiting(self) -> bool:
        return bool(self.waiting_shared or self.waiting_solo)

    def take_shared(self) -> Worker | None:
        """One worker gets all of a loop turn's jobs, which makes them one write."""
        shared = self._shared
        if shared and shared[0].pipe.outbox.size and shared[0].blocked_rounds < BLOCKED_ROUNDS:
            return shared[0]
        for _ in range(len(shared)):
            shared.rotate()
            if shared[0].blocked_rounds < BLOCKED_ROUNDS:
                return shared[0]
        return None

    @property
    def can_share(self) -> bool:
        return any(worker.blocked_rounds < BLOCKED_ROUNDS for worker in self._shared)

    def take_solo(self) -> Worker | None:
        if not self._spare:
            return None
        worker = self._spare.pop()
        worker.solo = True
        return worker

    def joined(self, worker: Worker) -> None:
        self.starting -= 1
        worker.ready = True
        self.put_back(worker)

    def put_back(self, worker: Worker) -> None:
        worker.solo, worker.blocked_rounds = False, 0
        if worker.killed:
            return
        if len(self._shared) < self.shared_wanted:
            self._shared.append(worker)
        else:
            worker.idle_since = asyncio.get_running_loop().time()
            self._spare.append(worker)

    def dismiss(self, worker: Worker) -> None:
        """Kill it, and give it no more work."""
        worker.kill()
        if worker in self._shared:
            self._shared.remove(worker)
        if worker in self._spare:
            self._spare.remove(worker)

    def left(self, worker: Worker) -> None:
        self.dismiss(worker)
        worker.close()
        del self.workers[worker]
        self.starting -= not worker.ready

    def replenish(self) -> None:
        while self._spare and len(self._shared) < self.shared_wanted:
            self._shared.append(self._spare.pop())
        lacking = self.shared_wanted - len(self._shared)
        lacking += self.spares_wanted + len(self.waiting_solo) - len(self._spare)
        while self.starting < min(lacking, STARTING_MAX):
            if len(self.workers) >= self.shared_wanted + self._solo_max + SPARES:
                return self._evict()
            worker = self._spawn()
            if worker is None:
                return
            self.workers[worker] = None
            self.starting += 1

    def _evict(self) -> None:
        """Make room by dropping the objects that have been idle longest. They can be restored."""
        leaving = self.starting + sum(worker.killed for worker in self.workers)
        idle = [w for w in self.workers if w.solo and not w.jobs and not w.killed]
        idle.sort(key=lambda worker: worker.idle_since)
        for worker in idle[: max(0, len(self.waiting_solo) - leaving)]:
            self.dismiss(worker)

    def wedged(self) -> list[Worker]:
        """Shared workers that have long kept calls waiting for a loop that does not turn."""
        stuck = (worker for worker in self._shared if worker.blocked_rounds >= WEDGED_ROUNDS)
        return [worker for worker in stuck if len(worker.jobs) > (worker.on_loop is not None)]

    def tend(self, now: float) -> None:
        for worker in self._shared:
            if worker.blocked_rounds == BLOCKED_ROUNDS and (job := worker.on_loop):
                log.warning("%s blocks a shared worker: give it isolated=True", job.invoke.name)
        if not self.can_share and 0 < len(self._shared) == self.shared_wanted < SHARED_MAX:
            self.shared_wanted += 1
        for worker in self._spare[: max(0, len(self._spare) - self.spares_wanted)]:
            if now - worker.idle_since > SPARE_IDLE_S:
                self.dismiss(worker)
