"""Whether a short turn's first step would be served at once.

The window and the gate limit the work in all pools together. A short turn cannot bear their wait,
and where the load is in another pool, or is long tools, holding it would relieve nothing.
"""

from __future__ import annotations

from collections import Counter

from experiments.old_policy import SHORT_S
from experiments.old_policy.estimates import Average, Rate
from experiments.old_policy.fleet import Fleet, Member
from experiments.old_policy.places import prompt_load
from experiments.old_policy.waits import Waits
from stoker.policy.interface import StepInfo

AVERAGING_S = 2.0
SPARE = 0.5
"""A pool is spare while its load is under this share both of its capacity and of another's load."""
SHOWING_S = 5.0
"""A session that is let in for a spare pool counts as a step there for about this long."""

Kind = tuple[str, bool]
"""A pool, and whether the step is a tool that is known to be short. Such go first in a sandbox."""


def kind_of(step: StepInfo) -> Kind:
    return step.pool, type(step.notes) is Waits or 0 < step.notes.expected_s <= SHORT_S


def _load(members: list[Member]) -> float:
    used = sum(m.instance.slots * max(m.load.strain, m.load.cache_fill) for m in members)
    return used / sum(member.instance.slots for member in members)


class Room:
    def __init__(self, fleet: Fleet) -> None:
        self.steps: Counter[Kind] = Counter()
        """This host's, unless the window holds them."""
        self.calls: Counter[str] = Counter()
        """All the steps so far, by pool."""
        self.width = 0.0
        """The steps at once that would fill some pool, if they went where earlier ones did."""
        self.backed_up = False
        """This host has had more steps out than its share of some pool's slots."""
        self.spare: set[str] = set()
        """The pools that are no cause of an overload. Holding work in them relieves nothing."""
        self._fleet = fleet
        self._usual: dict[Kind, Average] = {}
        self._steps_max: dict[Kind, float] = {}
        self._let_in = Rate(SHOWING_S)

    def takes_session(self, pools: set[str], unheard: int, now: float) -> bool:
        """Whether all these pools are spare, with room for one more session, which is counted.
        `unheard` sessions are in already, by this way or by the line, and may yet need the room."""
        if not pools or not pools <= self.spare:
            return False
        kinds = [(pool, False) for pool in pools]
        free = min(self._steps_max.get(kind, 0.0) - self.steps[kind] for kind in kinds)
        if max(self._let_in.update(now) * SHOWING_S, unheard) >= free:
            return False
        self._let_in.add(1)
        return True

    def has(self, kind: Kind) -> bool:
        return self.steps[kind] < self._steps_max.get(kind, 0.0)

    def update(self, share: float, now: float) -> None:
        """A dip in a busy pool is no room, or every dip would let in another turn."""
        self._steps_max, self.backed_up = {}, False
        loads = {pool: _load(members) for pool, members in self._fleet.pools.items() if members}
        spare_below = SPARE * min(max(loads.values(), default=0.0), 1.0)
        self.spare = {pool for pool, load in loads.items() if load < spare_below}
        widths, calls = [], self.calls.total()
        for pool, members in self._fleet.pools.items():
            slots = sum(member.instance.slots for member in members)
            full = sum(member.instance.slots * member.load.strain for member in members) >= slots
            most = prompt_load(slots) * share
            short, other = (self._usually((pool, known), now) for known in (True, False))
            if short < most / 2:
                self._steps_max[pool, True] = most
            if other < most / 2 and not full:
                self._steps_max[pool, False] = most
            self.backed_up |= 0 < slots * share < short + other
            if slots:
                widths.append(slots * (calls + 1) / (self.calls[pool] + 1))
        self.width = min(widths, default=0.0)

    def _usually(self, kind: Kind, now: float) -> float:
        return self._usual.setdefault(kind, Average(AVERAGING_S)).update(self.steps[kind], now)
