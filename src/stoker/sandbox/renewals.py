"""Which ledgers a node's one lease covers, and from when it runs. No I/O, no clock.

A lease covers a ledger from that ledger's first answer until the lease lapses, and it runs from
the oldest of the covered ledgers' last reads. So it lapses when any of them falls silent, and the
next lease begins with those that still answer. Only a covered ledger's bindings are read.
"""

from typing import NamedTuple


class Asked(NamedTuple):
    """When a read of the revocations was sent."""

    sent_at: float
    watchdog_until: float
    """The end of the lease that it would give, on the lease watchdog's clock."""


class Renewals:
    def __init__(self) -> None:
        self.asked: dict[int, Asked] = {}
        """The latest read of each ledger, by its position."""
        self.covered: dict[int, Asked] = {}
        """The latest that was answered."""

    def on_answer(self, position: int, unbroken: bool) -> Asked:
        """The read from which the lease now runs. One that would shorten it does not count."""
        if not unbroken:
            self.covered.clear()
        asked = self.asked[position]
        if asked >= min(self.covered.values(), default=asked):
            self.covered[position] = asked
        return min(self.covered.values())
