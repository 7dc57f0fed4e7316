"""A limit on a host's working turns, for where the feedback on agents is too slow or too coarse:
a crowd that comes or wakes at once, and a fleet of a few slots.

New sessions are let in while there are places. Admitted ones cannot be refused, so those that wake
far beyond the limit wait before their first step: one step of such a turn is late, and not all.
"""

from __future__ import annotations

from collections import Counter, OrderedDict, defaultdict
from collections.abc import Collection
from math import inf, sqrt

from experiments.old_policy.door import Door
from experiments.old_policy.estimates import Average, Rate
from experiments.old_policy.fleet import Fleet
from experiments.old_policy.passes import Passes
from experiments.old_policy.pauses import Pauses
from experiments.old_policy.places import CALM, HANDFUL, Places, Use
from experiments.old_policy.room import Kind, Room, kind_of
from experiments.old_policy.signals import Directive
from stoker.policy.interface import StepInfo, TurnInfo

SETTLING_S = 2.0
"""How long a turn's load takes to show. It takes longer for a turn that fans out."""
OPENING_S, ANSWERED_S = 0.3, 1.0
"""In real seconds: how long a session keeps its place after it opens, and after a turn."""
THINKING_S = 10.0
"""On a small fleet it keeps its place for so long, if such sessions tend to go on."""
SILENT_S, SILENT_PER_SLOT = 5.0, 1.5
"""So many sessions for each slot may have opened in that time and be waiting for a message, if such
sessions tend to go on. No load shows until they do, and then they cannot be refused."""
CALM_GROWTH, PACED_GROWTH = 0.5, 0.15
"""Long turns that fan out start in step with the load, or all their agents' first steps queue."""


class Window:
    def __init__(self, fleet: Fleet, door: Door, speed: float) -> None:
        self.held: OrderedDict[TurnInfo, dict[StepInfo, None]] = OrderedDict()
        """The turns that wait, in order, and their steps."""
        self.room = Room(fleet)
        self.passes = Passes(fleet)
        self.small = Places()
        self.taken = 0.0
        """The small fleet's places that are in use here."""
        self._short: defaultdict[Kind, OrderedDict[TurnInfo, None]] = defaultdict(OrderedDict)
        """The held turns that are short, by their first step."""
        self._fleet = fleet
        self._door = door
        self._turns = 0
        """Those that have a step ready, or have had."""
        self._tenants: Counter[str] = Counter()
        """The same turns, by tenant."""
        self._opening = Pauses(OPENING_S * speed, 1.0, _thinking())
        self._answered = Pauses(ANSWERED_S * speed, 0.0, _thinking())
        self._silent = Pauses(SILENT_S, 1.0)
        self._silent_max = inf
        self._spoke, self._shown = Rate(SILENT_S), Average(SETTLING_S)
        """Silent sessions that have lately gone on. As far as they leave room, more may follow."""
        self._size, self._working_max = 1.0, inf
        """A host that restarts may have shards, and a crowd at its door, before its first tick."""
        self._settled = Average(SETTLING_S)
        self._released_s = 0.0

    def places(self, now: float, hopeful: bool = False) -> float:
        """`hopeful`: if none of the sessions that have only just opened falls silent."""
        soon = self._soon(now)
        kept = self._ever(now) if self.small.crowded else soon
        places = min(self._size - soon, self.small.size - kept) - self._turns
        unheard = 0 if hopeful else self._opening.count(now)
        return min(places, self._silent_max - self._silent.soon(now, unheard))

    def unheard(self, now: float) -> int:
        """The sessions that have lately opened, and taken no step yet. It errs high, since one
        that falls silent counts twice for its first `OPENING_S`."""
        return self._opening.count(now) + self._silent.count(now)

    def admitted(self, now: float) -> None:
        self._opening.began(object(), now)

    def fell_silent(self, turn: TurnInfo, now: float) -> None:
        """A new session waits for its first message."""
        self._silent.began(turn.session, now)

    def turn_opened(self, turn: TurnInfo, under_way: bool) -> None:
        self._turns += 1
        self._tenants[turn.tenant] += 1
        if under_way:  # on another host, so its load has shown
            self._settled.value += 1
            self._size += 1
            self._working_max += 1
        elif not self._answered.ended(turn.session):
            self._opening.ended()
            self._spoke.add(self._silent.ended(turn.session))

    def turn_ended(self, turn: TurnInfo, now: float) -> None:
        self._turns -= 1
        self._tenants[turn.tenant] -= 1
        if not self._tenants[turn.tenant]:
            del self._tenants[turn.tenant]
        self.passes.turn_ended(turn)
        self._answered.began(turn.session, now)

    def holds(self, step: StepInfo, now: float) -> bool:
        """Asked of a turn's first step, and of any other while the turn is held."""
        turn = step.agent.turn
        if turn not in self.held and self._is_modest(turn):
            return False
        if not self.held:
            if self._turns <= self._working_max:
                return False
            self._released_s = now
        if turn not in self.held and not turn.notes.long:
            self._short[kind_of(step)][turn] = None
        self.held.setdefault(turn, {})[step] = None
        return True

    def withdrew(self, step: StepInfo) -> bool:
        steps = self.held.get(step.agent.turn, {})
        if step not in steps:
            return False
        del steps[step]
        if not steps:
            self._let_go(step.agent.turn)
        return True

    def release(self, now: float) -> Collection[StepInfo]:
        """The steps of the next turn that may go, if any. Asked only while some are held."""
        for kind, turns in self._short.items():
            if turns and self.room.has(kind):
                return self._let_go(next(iter(turns)))
        first = next(iter(self.held))
        room = self._turns - len(self.held) + 1 <= self._working_max
        if not (room or self.passes.is_due(first.notes.began_s, self._released_s, now)):
            return ()
        self._released_s = now
        return self._let_go(first)

    def let_pass(self, turn: TurnInfo) -> Collection[StepInfo]:
        return self._let_go(turn) if turn in self.held else ()

    def update(
        self, directive: Directive, share: float, fan_out: float, long: bool, now: float
    ) -> None:
        """It starts at half the largest pool's slots, and at most doubles as the load shows."""
        calm = directive.pressure < CALM
        begun = self._turns - len(self.held)
        working = begun + self._soon(now)
        self._settled.span_s = SETTLING_S * (1 if calm else min(1 + fan_out, 10))
        settled, pools = self._settled.update(working, now), self._fleet.pools.values()
        slots = max((sum(member.instance.slots for member in pool) for pool in pools), default=0)
        start, least = slots * share / (1 + fan_out) / 2, max(HANDFUL * share, 1.0)
        size = max(start, 2 * settled + share)
        if long and fan_out >= 1:
            growth = CALM_GROWTH if calm else PACED_GROWTH
            working_max = max(start, (1 + growth) * settled + sqrt(settled))
        else:
            working_max = max(2 * start, size)
        called = self._door.waiting > 0 and self.places(now) >= 1  # kept for one in line
        self.taken = begun + self._ever(now) + called
        self.room.update(share, now)
        self.passes.update(share, self.room.width)
        use = Use(share, self.taken, working + called, start, slots, self.room.backed_up)
        self.small.update(directive, use, now)
        self._size = max(size, least)
        self._silent_max = max(SILENT_PER_SLOT * self.room.width * share, 2 * least)
        shown = self._shown.update(self._spoke.update(now) * SILENT_S, now)
        self._silent_max += 2 * shown * max(1 - directive.pressure, 0.0)
        self._working_max = max(min(working_max, self.small.working_max), 2 * least)

    def _is_modest(self, turn: TurnInfo) -> bool:
        """Its tenant's turns, the held ones included, are within an equal share of the limit."""
        return self._tenants[turn.tenant] * len(self._tenants) <= self._working_max

    def _soon(self, now: float) -> float:
        return self._opening.soon(now) + self._answered.soon(now)

    def _ever(self, now: float) -> float:
        return self._opening.ever(now) + self._answered.ever(now)

    def _let_go(self, turn: TurnInfo) -> Collection[StepInfo]:
        for turns in self._short.values():
            turns.pop(turn, None)
        return self.held.pop(turn)


def _thinking() -> Pauses:
    """In two spans, since the longer a session has been idle, the less it may be expected."""
    return Pauses(THINKING_S / 3, 0.0, Pauses(THINKING_S, 0.0))
