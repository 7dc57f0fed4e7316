"""Makes anyio's cancel scopes replay. See journal/anyio-in-agents.md.

A scope would cancel its children in the order of memory addresses, and again at every turn of the
loop for as long as any task is left. Here it goes oldest first, and one that gets nowhere rests.
"""

import sys
from collections.abc import Callable, Iterator
from functools import cache, wraps
from typing import Any

REASON = "Cancelled via cancel scope "
"""How anyio itself tells a scope's cancellation from any other."""
REPEATS_MAX = 100
"""How often one task is cancelled in a step before its scope waits for the next step."""


class _ByAge(set[Any]):
    def __iter__(self) -> Iterator[Any]:
        return iter(sorted(super().__iter__(), key=lambda scope: hash(scope._host_task)))


def order_scopes() -> None:
    """A scope has several children only once a task group has started a task."""
    if backend := sys.modules.get("anyio._backends._asyncio"):
        _order_children(backend.CancelScope)


@cache
def _order_children(scope_class: Any) -> None:
    deliver = scope_class._deliver_cancellation

    @wraps(deliver)
    def deliver_by_age(scope: Any, origin: Any) -> Any:
        if len(scope._child_scopes) > 1 and type(scope._child_scopes) is set:
            scope._child_scopes = _ByAge(scope._child_scopes)
        return deliver(scope, origin)

    scope_class._deliver_cancellation = deliver_by_age


def _is_delivery(callback: Any) -> bool:
    return getattr(callback.function, "__name__", "") == "_deliver_cancellation"


class Scopes:
    """The scopes' cancellations in one step. `ready` is the loop's callbacks for its next turn."""

    __slots__ = ("_counts", "_idle", "_resting", "_spinning")

    def __init__(self) -> None:
        self._counts: dict[int, int] = {}
        self._resting: list[Any] = []
        self._spinning: list[Any] = []
        self._idle = False
        """The last turn had nothing but scopes' deliveries."""

    def cancel(self, serial: int, cancel: Callable[[], bool], ready: list[Any], by: Any) -> bool:
        """`by` is the callback that is running, unless that is a task's."""
        count = self._counts[serial] = self._counts.get(serial, 0) + 1
        if count >= REPEATS_MAX and by is not None and by not in self._spinning:
            self._spinning.append(by)
        return cancel()

    def arrange(self, ready: list[Any]) -> None:
        """Before each turn, set aside the scopes that get nowhere."""
        was_idle, self._idle = self._idle, all(map(_is_delivery, ready))
        if was_idle and self._idle:  # A whole turn of deliveries has woken nobody.
            self._resting += ready
            self._idle = False
            ready.clear()
        self._rest_spinning(ready)

    def _rest_spinning(self, ready: list[Any]) -> None:
        if self._spinning:
            self._resting += [each for each in ready if each.function in self._spinning]
            ready[:] = [each for each in ready if each.function not in self._spinning]
            self._spinning = []

    def resume(self, ready: list[Any]) -> None:
        """At the start of the next step, let the scopes that were set aside run again."""
        ready += self._resting


class SortedWakeUps(Scopes):
    """Rules 4, which put the woken tasks in order afterwards."""

    __slots__ = ("_woken",)

    def __init__(self) -> None:
        super().__init__()
        self._woken: dict[int, int] = {}
        """For each place in `ready` that a cancellation filled, the age of the cancelled task."""

    def cancel(self, serial: int, cancel: Callable[[], bool], ready: list[Any], by: Any) -> bool:
        first, cancelled = len(ready), super().cancel(serial, cancel, ready, by)
        for place in range(first, len(ready)):
            self._woken.setdefault(place, serial)  # A task passes it on to the tasks it awaits.
        return cancelled

    def arrange(self, ready: list[Any]) -> None:
        woken, self._woken = self._woken, {}
        oldest_first = [ready[place] for place in sorted(woken, key=woken.__getitem__)]
        for place, callback in zip(woken, oldest_first, strict=True):
            ready[place] = callback
        self._rest_spinning(ready)
