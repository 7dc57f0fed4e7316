"""Where this host's outstanding steps read each prefix. See journal/shared-prefixes-on-a-gpu.md."""

from collections import Counter
from collections.abc import Sequence
from itertools import islice

from stoker.policy.interface import StepInfo

SERVERS_MAX = 8
"""Of a prefix that is read on more, only those that have read it for longest are looked at."""


class Readers:
    def __init__(self) -> None:
        self._counts: dict[int, Counter[str]] = {}
        self._steps: dict[StepInfo, tuple[str, list[int]]] = {}

    def add(self, step: StepInfo, server: str, prefixes: Sequence[tuple[int, int]]) -> None:
        self._steps[step] = server, [key for _, key in prefixes]
        for _, key in prefixes:
            if (counts := self._counts.get(key)) is None:
                counts = self._counts[key] = Counter()
            counts[server] += 1

    def remove(self, step: StepInfo) -> None:
        server, keys = self._steps.pop(step, ("", ()))
        for key in keys:
            counts = self._counts[key]
            counts[server] -= 1
            if not counts[server]:
                del counts[server]
                if not counts:
                    del self._counts[key]

    def longest(self, prefixes: Sequence[tuple[int, int]]) -> dict[str, int]:
        """For some servers, the most messages of these prefixes that a step there reads."""
        found: dict[str, int] = {}
        for count, key in prefixes:
            found |= dict.fromkeys(islice(self._counts.get(key, ()), SERVERS_MAX), count)
        return found
