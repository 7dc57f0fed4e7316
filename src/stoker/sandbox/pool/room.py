"""Whether the machine has the memory, and the node the descriptors, for more workers."""

import resource
import time
from contextlib import suppress
from math import inf

from stoker.limits import MIB
from stoker.system.memory import memory

DESCRIPTORS_EACH = 5
"""A worker takes four of its node's. The fifth is left for the node's connections."""
TIGHT_SHARE, TIGHT_BYTES_MAX = 0.1, 2048 * MIB
"""With less memory free than the smaller of these, idle workers must go."""
FULL_SHARE = 0.25
"""Of that amount. With less, no worker is added."""
_FRESH_S = 0.05


class Headroom:
    def __init__(self) -> None:
        files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._workers_max = inf if files_max < 0 else files_max // DESCRIPTORS_EACH
        self._read_at = -inf
        self._free = inf
        """Memory, as a multiple of the amount that is tight."""

    def tight(self, workers: int) -> bool:
        return self._free_now() < 1 or workers > (1 - TIGHT_SHARE) * self._workers_max

    def lacks(self, workers: int) -> str:
        """What one more worker would lack, if anything."""
        if workers >= self._workers_max:
            return "file descriptors (raise `ulimit -n`)"
        return "memory" if self._free_now() < FULL_SHARE else ""

    def _free_now(self) -> float:
        if time.monotonic() > self._read_at + _FRESH_S:
            self._read_at = time.monotonic()
            with suppress(OSError):  # With no descriptor to spare, the last reading stands.
                self._free = min(
                    free / min(TIGHT_SHARE * limit, TIGHT_BYTES_MAX) for limit, free in memory()
                )
        return self._free
