"""Measures how long a node could not run, so that this time is not held against its calls."""

import asyncio

TICK_S = 0.05
JITTER_S = 0.02
"""A tick that is only this late shows no stall."""


class Stalls:
    def __init__(self) -> None:
        self.total_s = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._due = 0.0

    def watch(self) -> None:
        """Count stalls from now on, and bring the total up to date."""
        loop = asyncio.get_running_loop()
        if self._timer:
            if (late_s := loop.time() - self._due) <= JITTER_S:
                return
            self.total_s += late_s
            self._timer.cancel()
        self._due = loop.time() + TICK_S
        self._timer = loop.call_at(self._due, self._tick)

    def stop(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None

    def _tick(self) -> None:
        self.watch()
        self.stop()
        self.watch()
