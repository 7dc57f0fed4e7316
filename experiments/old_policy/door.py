"""Admits new sessions at a given rate, oldest ticket first.

The door keeps no list of sessions, only the ages of the tickets that it expects back. So that a
flood from one tenant cannot starve the others, each waiting tenant is sure of half an equal share.
"""

from __future__ import annotations

from bisect import bisect_left, insort
from dataclasses import dataclass, field
from heapq import heappop, heappush
from math import inf

LINE_MAX = 100_000
RETRY_MIN_S, RETRY_MAX_S = 1.0, 60.0
BURST_S = 3.0
"""Unused admissions keep this long, to wait for those who are called."""
SURE_SHARE = 0.5
RECOVERED_RATE = 1.0
"""A door that is all but shut may admit this many a second again at any moment."""
PLACES_PER_S = 10.0
"""A hopeful guess at how fast places come free, for when to call tickets back."""


@dataclass(slots=True)
class _Tenant:
    served_s: float
    line: list[float] = field(default_factory=list)


class Door:
    def __init__(self) -> None:
        self.rate: float | None = None
        """Admissions a second. None: open."""
        self._credit = 0.0
        self._credited_s = 0.0
        self._used_s = 0.0
        self._line: list[float] = []
        self._due: list[tuple[float, float, str]] = []
        self._tenants: dict[str, _Tenant] = {}

    @property
    def waiting(self) -> int:
        return len(self._line)

    def admit(self, name: str, waited_s: float, now: float, places: float = inf) -> float:
        """0, or the seconds after which to try again. `places` limits those let in just now."""
        if self.rate is None and places >= len(self._line) + 1:
            return 0.0
        tenant = self._tenants.get(name) or _Tenant(now - waited_s)
        self.advance(now)
        rate = PLACES_PER_S if self.rate is None else max(self.rate, 1e-3)
        credit = places if self.rate is None else min(self._credit, places)
        ticket = now - waited_s
        ahead = bisect_left(self._line, ticket)
        by_ticket_s = (ahead + 1 - credit) / rate
        gap_s = (len(self._tenants) + 1) / rate / SURE_SHARE
        own_ahead = bisect_left(tenant.line, ticket)
        wait_s = min(by_ticket_s, max(tenant.served_s + gap_s - now, 0.0) + gap_s * own_ahead)
        if (self._lapsing(wait_s, places, now) or wait_s <= 0) and places >= 1:
            self._credit -= self.rate is not None
            tenant.served_s = now
            return 0.0
        # Coming back early costs a request. Coming back late leaves the fleet idle.
        soonest_s = min(wait_s, (ahead + 1) / RECOVERED_RATE)
        retry_s = max(RETRY_MIN_S, min(0.6 * soonest_s, RETRY_MAX_S))
        if len(self._line) < LINE_MAX:
            self._tenants[name] = tenant
            insort(tenant.line, ticket)
            insort(self._line, ticket)
            heappush(self._due, (now + retry_s, ticket, name))
        return retry_s

    def advance(self, now: float) -> None:
        """Earn credit, and forget the tickets that are due: they come back, or have given up."""
        rate = self.rate or 0.0
        self._credit = min(self._credit + rate * (now - self._credited_s), 2 + rate * BURST_S)
        self._credited_s = now
        while self._due and self._due[0][0] <= now:
            _, ticket, name = heappop(self._due)
            for line in (self._line, self._tenants[name].line):
                del line[bisect_left(line, ticket)]
            if not self._tenants[name].line:
                del self._tenants[name]

    def _lapsing(self, wait_s: float, places: float, now: float) -> bool:
        """Rather than leave room unused, pass over those who were told to come back later. They may
        be in already, since a client that retries early leaves a ticket in the line each time."""
        unused = inf if self.rate is None else (self._credit - 1) / max(self.rate * BURST_S, 1e-3)
        if places < 1 or unused < 0.5:
            self._used_s = now
        near = self.rate is not None and wait_s < RETRY_MAX_S / 2
        return unused > 1 and (near or now - self._used_s > BURST_S)
