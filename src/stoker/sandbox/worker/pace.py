"""A crowded worker wakes for its long calls once a beat, just before the hosts commit.

Most of a call's cost is the wake-up, on cold caches, of the worker, the node and the host.
"""

import asyncio
import time
from collections.abc import Callable
from contextvars import Context
from typing import TypeVarTuple

CROWD = 128
"""With fewer calls than this, too few end in one beat for waiting to pay."""
LONG_BEATS = 10
"""Only what has taken this long may wait for a beat, so nothing is slowed by over a tenth."""
LEAD_BEATS = 0.3
"""The time that a batch of results needs to reach its hosts."""

Args = TypeVarTuple("Args")


class PacedLoop(asyncio.SelectorEventLoop):
    """Unlike uvloop, it starts processes through `subprocess`, where they can be tethered."""

    def __init__(self, beat_s: float) -> None:
        super().__init__()
        self._beat_s = beat_s
        self._long_s, self._lead_s = LONG_BEATS * beat_s, LEAD_BEATS * beat_s
        self.calls = 0

    def call_at(
        self,
        when: float,
        callback: Callable[[*Args], object],
        *args: *Args,
        context: Context | None = None,
    ) -> asyncio.TimerHandle:
        if self.calls >= CROWD and (ahead_s := when - self.time()) >= self._long_s:
            # A little short of the beat, so that its timers keep their order.
            when += 0.99 * self._to_batch_s(time.time() + ahead_s)
        return super().call_at(when, callback, *args, context=context)

    def hold_s(self, began_at: float) -> float:
        """How long the result of a call that has just ended should wait for others."""
        if self.calls < CROWD or self.time() - began_at < self._long_s:
            return 0.0
        wait_s = self._to_batch_s(time.time())
        return wait_s if wait_s < self._beat_s - self._lead_s else 0.0

    def _to_batch_s(self, wall: float) -> float:
        return -(wall + self._lead_s) % self._beat_s
