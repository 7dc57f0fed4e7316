"""Caches hold blocks in segments, so that work goes by a context's forks and not by its length.

A block is named by the hash of all the text up to its end. Two contexts that agree in one name
therefore agree in all the names before it.
"""

from bisect import bisect_left
from collections.abc import Sequence


class Segment:
    """The blocks of a context from `start` up to `end`.

    `names` and `states` are a request's own, and count from the context's first block. They may
    grow but never change, so nothing is copied. A state is what the model computed from the text up
    to that block's end.
    """

    __slots__ = ("end", "names", "start", "states")

    start: int
    end: int
    names: Sequence[int]
    states: Sequence[int]

    def overlap(self, names: Sequence[int], stop: int) -> int:
        """Where a context that has its first block leaves it, and at most `stop`."""
        own, stop = self.names, min(stop, self.end)
        if own[stop - 1] == names[stop - 1]:
            return stop
        return bisect_left(range(stop), True, self.start, key=lambda at: own[at] != names[at])
