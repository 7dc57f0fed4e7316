"""Keeps a fan-out of short calls from the slots that others' short calls need.

Its calls begin together, so once they have every slot, none comes free until they all end.
"""

from collections import Counter
from collections.abc import Callable, Collection
from math import ceil

from stoker.policy.interface import Job

CALLS_MIN = 5
"""Fewer are no fan-out. Holding them back made more steps late than it saved."""
OWN_ROUNDS, OTHERS_ROUNDS = 3, 2
"""Equal calls are prompt if they go in three rounds. The others' calls are left some slack."""


class FanOuts:
    """For sessions or for tenants. One is modest while its short calls have at most a quarter of
    the slots. `running` are the short calls that have slots."""

    def __init__(self, slots: int, running: Collection[Job], owner: Callable[[Job], str]) -> None:
        self._quarter = slots // 4
        self._running = running
        self._owner = owner
        self._peak: dict[str, int] = {}
        self._total, self._weight = 0, 0.0
        """The modest ones' slots when they last had the most, their sum, and how fresh that is."""

    def review(self, fading: float) -> None:
        self._weight *= fading
        if len(self._running) <= self._weight * self._total:
            return
        modest = self._modest()
        if (total := sum(modest.values())) >= self._weight * self._total:
            self._peak, self._total, self._weight = modest, total, 1.0

    def stops(self, job: Job, free: int, burst: int) -> bool:
        """Its owner is not modest, and the free slots are those that others have lately needed.
        It takes some of those if that lets all of its `burst` of calls be prompt, and theirs."""
        name = self._owner(job)
        needed = min(round(self._weight * (self._total - self._peak.get(name, 0))), self._quarter)
        if free > needed:
            return False
        own = sum(self._owner(each) == name for each in self._running)
        if own <= self._quarter or own < CALLS_MIN:
            return False
        room = free + sum(self._modest().values())
        lacking = ceil(burst / OWN_ROUNDS) - own
        return room <= needed and not 0 < lacking <= room - ceil(needed / OTHERS_ROUNDS)

    def _modest(self) -> dict[str, int]:
        counts = Counter(map(self._owner, self._running))
        if max(counts.values(), default=0) <= self._quarter:
            return counts
        return {name: count for name, count in counts.items() if count <= self._quarter}
