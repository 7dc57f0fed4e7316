"""Garbage collection in a crowded worker. Python's would stop it for 0.3 s at 15,000 calls.

Tools are users' code, so its automatic collections stay on. They only see what is young.
"""

import gc
import sys

THRESHOLDS = (20_000, 20, 50)
CALLS_MIN = 512
"""A worker that has never held this many is left to Python alone."""
ROUNDS_BETWEEN_LOOKS = 10
GROWTH = 1.5


class CycleCollector:
    def __init__(self) -> None:
        gc.freeze()
        gc.set_threshold(*THRESHOLDS)
        self._rounds = self._most_calls = self._live_blocks = 0

    def tend(self, calls: int) -> None:
        """Collect what was made since the last round, and set the rest aside. That is looked at
        only when the heap has grown by half, with no more calls to explain it."""
        if max(calls, self._most_calls) < CALLS_MIN:
            return
        gc.collect(0)
        self._rounds += 1
        if calls > 1.1 * self._most_calls:
            self._most_calls, self._live_blocks = calls, sys.getallocatedblocks()
        elif self._rounds % ROUNDS_BETWEEN_LOOKS == 0 and self._has_grown():
            gc.unfreeze()
            gc.collect()
            self._live_blocks = sys.getallocatedblocks()
        gc.freeze()

    def _has_grown(self) -> bool:
        return sys.getallocatedblocks() > GROWTH * self._live_blocks
