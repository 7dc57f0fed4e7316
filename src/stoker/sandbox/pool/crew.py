"""A set of like workers: which of them a job gets, and how many there should be.

A node has four crews, whatever its tenants: shared or not, and stateful or not. Each worker that is
not running a call is in one of three lists, and each list has a bound that tenants do not change.
"""

import os
from abc import ABC, abstractmethod
from collections.abc import Iterable
from itertools import chain, islice

from stoker.sandbox.jobs import SandboxJob
from stoker.sandbox.pool.process import ToolWorker

SPARES, SHARED_SPARES = 4, 2
"""New workers that are kept warm, if the app has routines of that crew."""
CORES = os.cpu_count() or 1
STARTING_MAX = max(2, min(CORES // 2, 16))
IDLE_OBJECTS_LEAST, KEPT_LEAST = 1024, 64
"""A crew keeps this many workers for idle objects, or for sessions, or as many as there are
slots."""
SPARE_IDLE_S, SHARED_IDLE_S = 60.0, 10.0
KEPT_IDLE_S = 600.0
"""How long a worker is kept after a stateless call that left something running in it."""
TIGHT_IDLE_S = 10.0
"""When room is tight, kept workers that have been idle this long go, a tenth at a time."""
UNSAVED_IDLE_S = 600.0
"""But an object with unsaved state stays this long, since its save may be waiting for a slot."""

Handed = Iterable[tuple[SandboxJob, ToolWorker]]
"""Waiting jobs that can now begin."""


class Crew(ABC):
    """Stateful work has crews of its own, because a lapsed lease kills all of it."""

    shared: bool

    def __init__(self, stateful: bool, slots: int) -> None:
        self.stateful, self._slots = stateful, slots
        self._kept_max = max(slots, IDLE_OBJECTS_LEAST if stateful else KEPT_LEAST)
        self.wanted = 0
        """How many new workers should be ready for the next job."""
        self.starting = 0
        self.workers: dict[ToolWorker, None] = {}
        self.waiting: dict[int, SandboxJob] = {}
        self._new: dict[ToolWorker, None] = {}
        """These have run nothing, so they can serve any tenant."""
        self._spare: dict[ToolWorker, None] = {}
        """These belong to a tenant, and hold nothing that would be missed."""
        self._kept: dict[ToolWorker, None] = {}
        """These hold an object, or something that runs. All are in the order of falling idle."""

    @abstractmethod
    def take(self, job: SandboxJob, tenant: str) -> ToolWorker | None:
        """A worker that is ready for it. If there is none, the job is put in `waiting`."""

    @abstractmethod
    def joined(self, worker: ToolWorker) -> Handed:
        """Take in a new worker."""

    @abstractmethod
    def finished(self, worker: ToolWorker, job: SandboxJob, now: float) -> Handed:
        """Its last call has ended, and it lives on."""

    @abstractmethod
    def make_do(self) -> Handed:
        """No worker can be added, so idle ones make room for the jobs that wait."""

    @property
    @abstractmethod
    def lacking(self) -> int:
        """How many more workers are needed, counting those that are starting."""

    @property
    def stranded(self) -> bool:
        """Its jobs need a new worker, or would."""
        return bool(self.waiting or (self.wanted and self.starting == len(self.workers)))

    def occupy(self, worker: ToolWorker) -> None:
        """It is idle no more."""
        for idle in (self._new, self._spare, self._kept):
            idle.pop(worker, None)

    def retire(self, worker: ToolWorker) -> None:
        """Give it no more work."""
        self.occupy(worker)

    def dismiss(self, worker: ToolWorker) -> None:
        self.retire(worker)
        worker.kill()

    def left(self, worker: ToolWorker) -> None:
        self.dismiss(worker)
        worker.close()
        del self.workers[worker]
        self.starting -= not worker.ready

    def surplus(self, now: float, tight: bool) -> list[ToolWorker]:
        """Idle workers that should end. Objects that run nothing go first: a restore undoes it."""
        stay, idle_s = (0, SHARED_IDLE_S) if self.shared else (self.wanted, SPARE_IDLE_S)
        extra = chain(_oldest(self._spare, stay), _oldest(self._new, self.wanted))
        spares = [each for each in extra if tight or now - each.idle_since > idle_s]
        over = len(self._kept) - self._kept_max
        if tight:
            tenth = min(1 + len(self._kept) // 10, self._kept_since(now - TIGHT_IDLE_S))
            over = max(over, tenth, len(self.waiting))
        if not self.stateful:
            over = max(over, self._kept_since(now - KEPT_IDLE_S))
        if over <= 0:
            return spares
        free = (it for it in self._kept if not it.unsaved or now - it.idle_since > UNSAVED_IDLE_S)
        return spares + sorted(free, key=lambda worker: not worker.quiet)[:over]

    def _kept_since(self, then: float) -> int:
        return sum(worker.idle_since < then for worker in self._kept)

    def _rest(self, worker: ToolWorker, now: float, keep: bool) -> None:
        worker.idle_since = now
        (self._kept if keep else self._spare)[worker] = None
        self._dismiss_spares(len(self._spare) - self._slots)

    def _dismiss_spares(self, count: int) -> None:
        for worker in list(islice(self._spare, count)) if count > 0 else ():
            self.dismiss(worker)


def _oldest(idle: dict[ToolWorker, None], but: int) -> Iterable[ToolWorker]:
    return islice(idle, max(0, len(idle) - but))
