"""The turns that go although neither the window nor the gate has room.

Turns are held to keep short steps prompt and contexts cached. Room comes only when others end,
which may be never, so a hold must not outlast those reasons.
"""

from __future__ import annotations

from collections import OrderedDict, defaultdict
from math import inf

from experiments.old_policy import TRICKLE_S
from experiments.old_policy.fleet import Fleet
from experiments.old_policy.room import SPARE
from stoker.policy.interface import StepInfo, TurnInfo

LIGHT_PER_SLOT = 0.75
"""So many short steps at once are on time in the quarter of the slots that can be kept for them."""
SHOWING_S = 10.0
"""How long a short step vouches for its turn, and a slowed one speaks for the fleet."""
OVERDUE_S = 30.0
SLOTS_PER_START = 16
"""Overdue turns start at one a second for so many slots, so that their load shows in time."""


def trickles(since_s: float, last_s: float, now: float, gap_s: float = TRICKLE_S) -> bool:
    """Whether the head of a line goes, which came at `since_s`. The last went at `last_s`."""
    return now >= max(since_s, last_s) + gap_s


class Passes:
    def __init__(self, fleet: Fleet) -> None:
        self.slowed_s = -inf
        """When a short step last waited for longer than it ran."""
        self._fleet = fleet
        self._light: defaultdict[str, OrderedDict[TurnInfo, float]] = defaultdict(OrderedDict)
        """By pool: the turns that have passed, and when each last took a short step there."""
        self._waiting: defaultdict[str, OrderedDict[TurnInfo, StepInfo]] = defaultdict(OrderedDict)
        """The light turns that could not, and their first steps."""
        self._light_max: dict[str, float] = {}
        self._caches_spare = False
        self._gap_s = TRICKLE_S

    def update(self, share: float, width: float) -> None:
        """`width` is the number of steps at once that would fill some pool."""
        self._light_max, self._caches_spare = {}, True
        for pool, members in self._fleet.pools.items():
            slots = sum(member.instance.slots for member in members)
            fill = sum(member.instance.slots * member.load.cache_fill for member in members)
            self._caches_spare &= fill <= SPARE * slots
            self._light_max[pool] = LIGHT_PER_SLOT * slots * share
        self._gap_s = 1 / max(width * share / SLOTS_PER_START, 1.0)

    def takes_light(self, step: StepInfo, now: float) -> bool:
        """Whether one more turn may pass that is expected to take a few short steps."""
        turns = self._light[step.pool]
        while turns and next(iter(turns.values())) < now - SHOWING_S:
            turns.popitem(last=False)
        if not self._caches_spare or len(turns) >= self._light_max.get(step.pool, 0.0):
            self._waiting[step.pool][step.agent.turn] = step
            return False
        turns[step.agent.turn] = now
        return True

    def next_light(self, now: float) -> StepInfo | None:
        """One that could not pass when it came, and now may. It may have gone meanwhile."""
        for waiting in self._waiting.values():
            while waiting:
                step = next(iter(waiting.values()))
                if step.instance is None and not self.takes_light(step, now):
                    break
                del waiting[step.agent.turn]
                if step.instance is None:
                    return step
        return None

    def took_short_step(self, step: StepInfo, now: float) -> None:
        if step.agent.turn in (turns := self._light[step.pool]):
            turns[step.agent.turn] = now
            turns.move_to_end(step.agent.turn)

    def turn_ended(self, turn: TurnInfo) -> None:
        for pool, turns in self._light.items():
            turns.pop(turn, None)
            self._waiting[pool].pop(turn, None)

    def is_due(self, since_s: float, last_s: float, now: float) -> bool:
        """As `trickles`, but overdue turns go faster while that is seen to do no harm."""
        harmless = self._caches_spare and now > self.slowed_s + SHOWING_S
        gap_s = self._gap_s if harmless and now >= since_s + OVERDUE_S else TRICKLE_S
        return trickles(since_s, last_s, now, gap_s)
