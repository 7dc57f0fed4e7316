"""The tick of the wall clock on which busy hosts commit.

A result that reaches such a host early in a tick only waits there. So those can travel together,
and every process on the way wakes once for all of them. Clocks that disagree cost a step at most
one tick.
"""

LONG_TICKS = 10
"""Only what has taken this long may wait for a batch, so nothing is slowed by over a tenth."""
BATCH_TICKS = 0.4
"""A batch leaves this long before the tick."""
LAST_CHANCE_TICKS = 0.1
"""What comes after the batch goes alone, until this long before the tick. Then it is too late."""


class CommitTick:
    def __init__(self, period_s: float) -> None:
        self.period_s = period_s
        self.long_s = LONG_TICKS * period_s

    def left_s(self, wall: float) -> float:
        """Return the time until the next tick."""
        return -wall % self.period_s

    def wait_s(self, wall: float) -> float:
        """How long a result of that moment can wait, and still make the same commit."""
        left = self.left_s(wall) / self.period_s
        if LAST_CHANCE_TICKS < left <= BATCH_TICKS:
            return 0.0
        return (left - BATCH_TICKS) % 1 * self.period_s
