"""Who is waiting for a future. asyncio does not say, so this reads it from the future's callbacks.

It follows from the agent's code and journal alone, so replay repeats it exactly.
"""

import asyncio
from enum import IntEnum
from functools import partial
from types import MethodType
from typing import Any

from stoker.workflow.replay.loop import NumberedTask, _Future

is_done = asyncio.Future.done
"""Unlike the `done` of a future that has a message, this only looks."""

_BOOKKEEPING = {
    "_outer_done_callback", "_clear_awaited_by_callback", "_discard_awaited_by",
    "_log_on_exception",
}  # fmt: skip
_WAITERS_FOLLOWED = 32


class Interest(IntEnum):
    NONE = 0
    DORMANT = 1
    """It is part of something, such as a `gather`, that may be awaited again."""
    ORPHANED = 2
    """A task waits for it, but whatever waited for that task has given up."""
    WAITING = 3


def callbacks_of(future: asyncio.Future[Any]) -> list[Any]:
    return [each for each, _ in future._callbacks or () if not is_bookkeeping(each)]


def is_bookkeeping(callback: Any) -> bool:
    """By this one, asyncio or the loop only keeps its books."""
    function = callback.func if type(callback) is partial else callback
    if from_asyncio(function):
        return function.__name__ in _BOOKKEEPING
    return getattr(function, "__globals__", {}).get("__package__") == __package__


def from_asyncio(callback: Any) -> bool:
    """It is one by which `gather`, `shield`, `wait` or `as_completed` hears of a future."""
    return getattr(callback, "__globals__", None) is vars(asyncio.tasks)


def task_woken_by(callback: Any) -> NumberedTask | None:
    task = getattr(callback, "__self__", None)
    is_step = isinstance(task, NumberedTask) and type(callback) is not MethodType
    return task if is_step and getattr(callback, "__name__", "") != "cancel" else None


def waiter_behind(callback: Any) -> Any:
    """The task, future, `TaskGroup` or queue that it tells. None if it is the agent's own."""
    owner = getattr(callback, "__self__", None)
    if task_woken_by(callback) or isinstance(owner, asyncio.TaskGroup):
        return owner
    if type(callback) is partial and from_asyncio(callback.func):
        return callback.args[0]  # The `wait_for` of Python 3.11.
    if not from_asyncio(callback):
        return None
    if owner is not None:
        return getattr(owner, "_done", None)  # The `as_completed` of Python 3.13.
    cells = dict(zip(callback.__code__.co_freevars, callback.__closure__ or (), strict=True))
    return next((cells[n].cell_contents for n in ("outer", "waiter", "done") if n in cells), None)


def passes_the_value_on(callback: Any) -> bool:
    """It is that of a `gather` or a `shield`. A `wait` only hears that a future is done."""
    return from_asyncio(callback) and callback.__name__.endswith("_done_callback")


def is_shielded(future: asyncio.Future[Any]) -> bool:
    return any(
        from_asyncio(callback) and callback.__name__ == "_inner_done_callback"
        for callback in callbacks_of(future)
    )


def interest_in(future: asyncio.Future[Any], followed: list[Any] | None = None) -> Interest:
    """How much its waiters want it, as far as their own waiters want them."""
    followed = [] if followed is None else followed
    waiters = map(waiter_behind, callbacks_of(future))
    return max((interest_of(each, followed) for each in waiters), default=Interest.NONE)


def interest_of(waiter: Any, followed: list[Any]) -> Interest:
    if waiter is None or isinstance(waiter, asyncio.TaskGroup):
        return Interest.WAITING
    if isinstance(waiter, asyncio.Queue):
        taking = not all(map(is_done, waiter._getters))  # type: ignore[attr-defined]
        return Interest.WAITING if taking else Interest.DORMANT
    if is_done(waiter):
        return Interest.NONE
    # One that nothing has ever waited for may be being polled, or be meant to run by itself.
    if len(followed) > _WAITERS_FOLLOWED or not (
        callbacks_of(waiter) or hasattr(waiter, "_forsaken")
    ):
        return Interest.WAITING
    followed.append(waiter)
    least = Interest.ORPHANED if isinstance(waiter, asyncio.Task) else Interest.DORMANT
    return max(interest_in(waiter, followed), least)


def _remove_done_callback(future: Any, callback: Any) -> int:
    future._forsaken = True
    return asyncio.Future.remove_done_callback(future, callback)


asyncio.tasks._GatheringFuture.remove_done_callback = _remove_done_callback  # type: ignore[attr-defined]
_Future.remove_done_callback = _remove_done_callback  # type: ignore[method-assign]
NumberedTask.remove_done_callback = _remove_done_callback  # type: ignore[method-assign]
