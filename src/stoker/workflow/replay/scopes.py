"""Makes anyio's cancel scopes replay. See journal/anyio-in-agents.md.

A scope cancels its tasks in the order of memory addresses, and again at every turn of the loop for
as long as any is left. Here they wake oldest first, and a scope that gets nowhere rests.
"""

from collections.abc import Callable
from typing import Any

REASON = "Cancelled via cancel scope "
"""How anyio itself tells a scope's cancellation from any other."""
REPEATS_MAX = 100
"""How often one task is cancelled in a step before its scope waits for the next step."""


class Scopes:
    """The scopes' cancellations in one step. `ready` is the loop's callbacks for its next turn."""

    __slots__ = ("_counts", "_resting", "_spinning", "_woken")

    def __init__(self) -> None:
        self._counts: dict[int, int] = {}
        self._resting: list[Any] = []
        self._spinning: list[Any] = []
        self._woken: list[tuple[int, int]] = []
        """The age of a cancelled task, and the place in `ready` of a callback that this added."""

    def cancel(self, serial: int, cancel: Callable[[], bool], ready: list[Any], by: Any) -> bool:
        """`by` is the callback that is running, unless that is a task's."""
        first, cancelled = len(ready), cancel()
        self._woken += [(serial, place) for place in range(first, len(ready))]
        count = self._counts[serial] = self._counts.get(serial, 0) + 1
        if count >= REPEATS_MAX and by is not None and by not in self._spinning:
            self._spinning.append(by)
        return cancelled

    def arrange(self, ready: list[Any]) -> None:
        """Before each turn, put woken tasks in order of age, and set spinning scopes aside."""
        oldest_first = [ready[place] for _, place in sorted(self._woken)]
        for (_, place), callback in zip(self._woken, oldest_first, strict=True):
            ready[place] = callback
        if self._spinning:
            self._resting += [each for each in ready if each.function in self._spinning]
            ready[:] = [each for each in ready if each.function not in self._spinning]
        self._woken, self._spinning = [], []

    def resume(self, ready: list[Any]) -> None:
        """At the start of the next step, let the scopes that were set aside run again."""
        ready += self._resting
