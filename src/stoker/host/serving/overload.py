"""A host that is short of CPU limits its working sessions. See journal/overloaded-hosts.md."""

from collections import Counter
from collections.abc import Callable, Mapping
from math import inf

from stoker.host.core.state import SessionState
from stoker.limits import PASSED_S, RETRY_AFTER_MAX_S

REVIEW_S, TICKS_MIN = 1.0, 3
LAG_S = 0.1
"""A loop whose timers are usually later than this has more work than time."""
SESSIONS_MIN = 256
"""So many may always work. If a few sessions can fill a host, keeping others out cures nothing."""
SHRINK, GROW = 0.95, 1.03
RETRIES_PER_S = 50
"""Refusals cost CPU too, so those refused are given times to come back that are this dense."""


class ConcurrencyLimit:
    """`budgeted` gives how many the host expects to be able to carry. Its own `limit` is for a host
    that has fallen behind all the same."""

    def __init__(
        self, working: Mapping[str, SessionState], budgeted: Callable[[], float] = lambda: inf
    ) -> None:
        self.limit, self._budgeted = inf, budgeted
        self._working = working
        self._late: list[bool] = []
        self._worker_behind = True
        self._reviewed_s = self._retry_s = -inf
        self._by_tenant = Counter[str]()
        self._admitted_s = -inf
        """When the session that was admitted last had first asked."""

    def on_tick(self, late_s: float, worker_behind: bool, now: float) -> None:
        self._late.append(late_s > LAG_S)
        self._worker_behind &= worker_behind
        if now < self._reviewed_s + REVIEW_S or len(self._late) < TICKS_MIN:
            return
        count = len(self._working)
        behind = self._worker_behind or 2 * sum(self._late) > len(self._late)
        if behind and count >= SESSIONS_MIN:
            self.limit = max(SHRINK * count, SESSIONS_MIN)
        else:
            self.limit = GROW * max(self.limit, count) if 2 * count > self.limit else inf
        self._late, self._worker_behind, self._reviewed_s = [], True, now
        sessions = self._working.values() if min(self.limit, self._budgeted()) < inf else ()
        self._by_tenant = Counter(session.tenant for session in sessions)

    def admit(self, tenant: str, now: float, age_s: float = 0.0) -> float:
        """0, or the seconds after which to try again. A tenant that has under half of an equal
        share is not kept out by the others' crowds, nor an old ticket by newer ones."""
        count, came_s = len(self._working), now - age_s
        modest = 2 * self._by_tenant[tenant] * len(self._by_tenant) < count
        has_room = count < min(self.limit, self._budgeted())
        if has_room or modest or self._admitted_s > came_s + PASSED_S:
            self._admitted_s = came_s
            self._by_tenant[tenant] += 1
            return 0.0
        return self.refuse(now)

    def refuse(self, now: float) -> float:
        """Return the seconds after which to try again."""
        self._retry_s = min(max(self._retry_s, now + REVIEW_S), now + RETRY_AFTER_MAX_S)
        self._retry_s += 1 / RETRIES_PER_S
        return self._retry_s - now
