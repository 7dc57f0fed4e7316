"""A host that is short of CPU limits its running turns. See journal/host-budget.md."""

from collections import Counter, deque
from collections.abc import Callable, Mapping
from math import inf
from statistics import median
from typing import NamedTuple

from stoker.host.core.line import is_modest
from stoker.host.core.state import SessionState
from stoker.limits import PASSED_S, RETRY_AFTER_MAX_S

REVIEW_S, TICKS_MIN, TICKS = 0.5, 3, 10
LAG_S, IDLE_LAG_S = 0.02, 0.005
"""A loop whose timers are usually later than the first has all the work that it can do promptly."""
STEPS_PER_S_MIN = 100
"""A host that lags while it begins fewer steps is slow for some other reason than its turns."""
SESSIONS_MIN = 256
"""So many may always work. If a few sessions can fill a host, keeping others out cures nothing."""
WIDE_TURNS_MIN, STEPS_MIN = 64, 1024
"""Fewer may run at once, down to the first, if they still have the second under way."""
SHRINK, GROW, IDLE_GROW = 0.95, 1.02, 1.2
RETRY_S, RETRIES_PER_S = 1.0, 50
"""Refusals cost CPU too, so those refused are given times to come back that are this dense."""


class Work(NamedTuple):
    turns_in_line: int
    steps_under_way: int
    steps_begun: int
    """Since the host started."""


class ConcurrencyLimit:
    """Its `limit` is on the turns that run, and the others wait in line. A new session is refused
    once so many are working, or as many as `budgeted`, which leaves room for a lost host's."""

    def __init__(
        self, working: Mapping[str, SessionState], budgeted: Callable[[], float] = lambda: inf
    ) -> None:
        self.limit, self._budgeted = inf, budgeted
        self._working = working
        self._lates_s = deque[float](maxlen=TICKS)
        self._worker_behind, self._begun = True, 0
        self._reviewed_s = self._retry_s = -inf
        self._by_tenant = Counter[str]()
        self._admitted_s = -inf
        """When the session that was admitted last had first asked."""

    def on_tick(self, late_s: float, worker_behind: bool, now: float, work: Work) -> None:
        self._lates_s.append(late_s)
        self._worker_behind &= worker_behind
        if now < self._reviewed_s + REVIEW_S or len(self._lates_s) < TICKS_MIN:
            return
        running, steps = len(self._working) - work.turns_in_line, work.steps_under_way
        is_busy = work.steps_begun - self._begun >= STEPS_PER_S_MIN * (now - self._reviewed_s)
        lag_s, self._begun = median(self._lates_s) * is_busy, work.steps_begun
        if self._worker_behind or lag_s > LAG_S:
            fewest = min(max(running * STEPS_MIN / (steps or 1), WIDE_TURNS_MIN), SESSIONS_MIN)
            self.limit = max(SHRINK * running, fewest if steps > STEPS_MIN else SESSIONS_MIN)
        elif lag_s > IDLE_LAG_S:
            self.limit = max(self.limit, GROW * running)
        else:
            self.limit = IDLE_GROW * max(self.limit, running) if 2 * running > self.limit else inf
        self._worker_behind, self._reviewed_s = True, now
        sessions = self._working.values() if min(self.limit, self._budgeted()) < inf else ()
        self._by_tenant = Counter(session.tenant for session in sessions)

    def admit(self, tenant: str, now: float, age_s: float = 0.0) -> float:
        """0, or the seconds after which to try again. A tenant that has under half of an equal
        share is not kept out by the others' crowds, nor an old ticket by newer ones."""
        count, came_s = len(self._working), now - age_s
        modest = is_modest(self._by_tenant[tenant], len(self._by_tenant), count)
        has_room = count < min(max(self.limit, SESSIONS_MIN), self._budgeted())
        if has_room or modest or self._admitted_s > came_s + PASSED_S:
            self._admitted_s = came_s
            self._by_tenant[tenant] += 1
            return 0.0
        return self.refuse(now)

    def refuse(self, now: float) -> float:
        """Return the seconds after which to try again."""
        self._retry_s = min(max(self._retry_s, now + RETRY_S), now + RETRY_AFTER_MAX_S)
        self._retry_s += 1 / RETRIES_PER_S
        return self._retry_s - now
