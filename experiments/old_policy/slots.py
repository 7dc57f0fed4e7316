"""Each tenant's share of an instance's slots."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator

from experiments.old_policy.signals import Record
from stoker.policy.interface import Job
from stoker.policy.queues import KeyedHeap

IN_ORDER_EVERY = 16
"""One start in so many ignores the shares, so that no job is passed over for ever."""

Place = tuple[int, bool, float]
"""Of a job in a queue. Lowest goes first."""


class Holdings:
    """The slots that each tenant holds. Those that hold no more than `floor` count as equal."""

    def __init__(self, floor: int = 0) -> None:
        self.slots: Counter[str] = Counter()
        self._floor = floor
        self._starts = 0

    def started(self, job: Job) -> None:
        self.slots[job.hint.tenant] += 1
        self._starts += 1

    def ended(self, job: Job) -> None:
        self.slots[job.hint.tenant] -= 1
        if not self.slots[job.hint.tenant]:
            del self.slots[job.hint.tenant]

    def place(self, tenant: str, favoured: bool, key: float) -> Place:
        if self._starts % IN_ORDER_EVERY == IN_ORDER_EVERY - 1:
            return 0, False, key
        return max(self.slots[tenant], self._floor), not favoured, key


class FairQueue:
    """The tenant that holds fewest slots goes first, and then the lowest key. With `favours_brief`,
    a tenant's jobs that have a brief record go before its others."""

    def __init__(self, holdings: Holdings, favours_brief: bool = False) -> None:
        self._holdings = holdings
        self._favours_brief = favours_brief
        self._lines: dict[tuple[str, bool], KeyedHeap[Job]] = {}
        self._jobs: dict[Job, tuple[str, bool]] = {}

    def __len__(self) -> int:
        return len(self._jobs)

    def __iter__(self) -> Iterator[Job]:
        """In the order of first arrival."""
        return iter(self._jobs)

    def put(self, job: Job, key: float) -> None:
        favoured = self._favours_brief and job.hint.record is Record.BRIEF
        name = self._jobs[job] = job.hint.tenant, favoured
        if name not in self._lines:
            self._lines[name] = KeyedHeap()
        self._lines[name].put(job, key)

    def discard(self, job: Job) -> bool:
        if (name := self._jobs.pop(job, None)) is None:
            return False
        self._lines[name].discard(job)
        if not self._lines[name]:
            del self._lines[name]
        return True

    def heads(self) -> Iterator[tuple[float, Job]]:
        """The first of each line, and its key."""
        return (line.peek() for line in self._lines.values())

    def first(self, favoured_only: bool = False) -> tuple[Place, Job] | None:
        best = None
        for (tenant, favoured), line in self._lines.items():
            if favoured or not favoured_only:
                key, job = line.peek()
                place = self._holdings.place(tenant, favoured, key)
                if best is None or place < best[0]:
                    best = place, job
        return best
