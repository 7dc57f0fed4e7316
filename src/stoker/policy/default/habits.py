"""Which pools a new session is likely to use, judged by the last turns of its root agent."""

from __future__ import annotations

from collections import Counter, OrderedDict
from collections.abc import Collection
from dataclasses import dataclass, field

from stoker.policy.default.tables import remember
from stoker.policy.interface import TurnInfo, pool_named_by

TURNS_REMEMBERED = 16
SHARE_MIN = 1 / 8
"""A pool that fewer of an agent's turns call does not keep its sessions out. Turns that are still
under way count too, so three that wait for one pool always pass this."""
HABITS_MAX = 65_536


@dataclass(slots=True, eq=False)
class _Habit:
    turns: float = 0.0
    used: dict[str, float] = field(default_factory=dict)
    """The turns that have finished, and how many of them called each pool. Both fade."""
    using: Counter[str] = field(default_factory=Counter)
    """The turns under way that have called each pool."""

    def pools(self) -> frozenset[str]:
        return frozenset(
            pool
            for pool, used in self.used.items()
            if used + self.using[pool] >= SHARE_MIN * (self.turns + self.using[pool]) > 0
        )


class Habits:
    def __init__(self) -> None:
        self._habits: OrderedDict[tuple[str | None, str], _Habit] = OrderedDict()
        """By tenant and root agent. None stands for all tenants."""

    def pools(self, tenant: str, root: str) -> frozenset[str]:
        """Empty if nothing is known."""
        if pool := pool_named_by(root):
            return frozenset([pool])
        for key in (tenant, root), (None, root):
            if (habit := self._habits.get(key)) and (pools := habit.pools()):
                return pools
        return frozenset()

    def in_use(self, root: str) -> Collection[str]:
        """The pools that the agent's unfinished turns have called."""
        habit = self._habits.get((None, root))
        return +habit.using if habit else ()

    def called(self, turn: TurnInfo, pool: str) -> None:
        """For the first time in that turn."""
        for key in (turn.tenant, turn.root), (None, turn.root):
            habit = remember(self._habits, key, self._habits.get(key) or _Habit(), HABITS_MAX)
            habit.used.setdefault(pool, 0.0)
            habit.using[pool] += 1

    def ended(self, turn: TurnInfo, pools: Collection[str]) -> None:
        kept = 1 - 1 / TURNS_REMEMBERED
        for key in (turn.tenant, turn.root), (None, turn.root):
            if habit := self._habits.get(key):
                habit.turns = kept * habit.turns + 1
                for pool, used in habit.used.items():
                    habit.used[pool] = kept * used + (pool in pools)
                    habit.using[pool] -= pool in pools and habit.using[pool] > 0
