"""How many refused sessions come back when they are told to.

Many clients give up, or try another host. If room were kept for them, it would stand idle while
others were refused, and those would leave more such tickets.
"""

from bisect import bisect_left, insort
from collections import deque
from math import inf

LATE_S = 3.0
"""A ticket that is this long overdue has given up."""
NEAR_S = 0.02
"""A ticket is known by when it first asked, which its age gives to within this."""
DOUBT_S = 60.0
"""The longest that a ticket is sent away for, and so how long others like it may stay in line."""
SPAN = 32
"""The share is of about so many tickets."""


class Turnout:
    def __init__(self) -> None:
        self.share = 1.0
        self.is_whole = True
        """No ticket has lately given up."""
        self._absent_s = -inf
        self._awaited: list[tuple[float, float]] = []
        """When each ticket that is due first asked, and when it fell due, in that order."""
        self._by_due: deque[tuple[float, float]] = deque()
        """The same, with those that have come, in the order that they fell due."""

    def expect(self, came_s: float, now: float) -> None:
        insort(self._awaited, ticket := (came_s, now))
        self._by_due.append(ticket)

    def heard(self, came_s: float) -> None:
        """A session that first asked at that time asks now."""
        at = bisect_left(self._awaited, (came_s - NEAR_S,))
        if at < len(self._awaited) and self._awaited[at][0] <= came_s + NEAR_S:
            del self._awaited[at]
            self.share += (1 - self.share) / SPAN

    def review(self, now: float) -> None:
        while self._by_due and now > self._by_due[0][1] + LATE_S:
            at = bisect_left(self._awaited, ticket := self._by_due.popleft())
            if at < len(self._awaited) and self._awaited[at] == ticket:
                del self._awaited[at]
                self.share, self._absent_s = self.share - self.share / SPAN, now
        self.is_whole = now > self._absent_s + DOUBT_S
