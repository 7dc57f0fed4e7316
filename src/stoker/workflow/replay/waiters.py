"""Who is waiting for a future. asyncio does not say, so this reads it from the future's callbacks.

It follows from the agent's code and journal alone, so replay repeats it exactly.
"""

import asyncio
from collections.abc import Iterable
from enum import IntEnum
from functools import partial
from types import FunctionType
from typing import Any

from stoker.workflow.replay.loop import AgentLoop, NumberedTask, _Future

_BOOKKEEPING = {
    "_outer_done_callback", "_clear_awaited_by_callback", "_discard_awaited_by",
    "_log_on_exception",
}  # fmt: skip


class Interest(IntEnum):
    NONE = 0
    DORMANT = 1
    """It is part of something, such as an `as_completed`, that may be awaited again."""
    ORPHANED = 2
    """A task waits for it, but whatever waited for that task has given up."""
    WAITING = 3


def callbacks_of(future: asyncio.Future[Any]) -> list[Any]:
    """Without those by which asyncio and the loop only keep their books."""
    return [each for each, _ in future._callbacks or () if not _is_bookkeeping(each)]


def _is_bookkeeping(callback: Any) -> bool:
    if isinstance(getattr(callback, "__self__", None), AgentLoop):
        return True
    function = callback.func if type(callback) is partial else callback
    return from_asyncio(function) and function.__name__ in _BOOKKEEPING


def from_asyncio(callback: Any) -> bool:
    """It is one by which `gather`, `shield`, `wait` or `as_completed` hears of a future."""
    return getattr(callback, "__globals__", None) is vars(asyncio.tasks)


def is_gather_s(item: Any) -> bool:
    """By this callback a child leads to its `gather`, but not in a way that an agent can take."""
    return type(item) is FunctionType and from_asyncio(item) and item.__name__ == "_done_callback"


def _wait_for_task(callback: Any) -> Any:
    """The task that this wakes, if it runs nothing but `wait_for`, and so only hands a value on."""
    if type(callback) is partial and from_asyncio(callback.func) and callback.args:
        callback = next(iter(callbacks_of(callback.args[0])), None)  # Python 3.11 has a go-between.
    task = getattr(callback, "__self__", None)
    if not isinstance(task, NumberedTask):
        return None
    return task if getattr(task.get_coro(), "cr_code", None) is asyncio.wait_for.__code__ else None


def is_shielded(future: asyncio.Future[Any]) -> bool:
    return any(
        from_asyncio(callback) and callback.__name__ == "_inner_done_callback"
        for callback in callbacks_of(future)
    )


def has_told_the_agent(callback: Any) -> bool:
    """It has been called. True: the agent's own code has heard of the outcome."""
    if (group := _group_of(callback)) is not None:
        return group._exiting and not (group._aborting or group._tasks)
    return not from_asyncio(callback)


def relays_of(future: asyncio.Future[Any]) -> list[asyncio.Future[Any]]:
    """The futures of `shield`, `gather` and `wait_for` that its value alone will pass through."""
    relays = []
    while len(watchers := callbacks_of(future)) == 1:
        (watcher,) = watchers
        outer = _wait_for_task(watcher)
        if outer is None and from_asyncio(watcher):
            outer = _closure_of(watcher).get("outer")
        if outer is None or outer in relays:
            break
        relays.append(future := outer)
    return relays


def interest_of(callbacks: Iterable[Any], past_a_task: bool = False) -> Interest:
    """It looks past only one task, since tasks can wait for each other in a ring."""
    return max((_interest(each, past_a_task) for each in callbacks), default=Interest.NONE)


def _interest(callback: Any, past_a_task: bool) -> Interest:
    if not past_a_task and (timed := _wait_for_task(callback)) is not None:
        if (watchers := callbacks_of(timed)) and all(map(is_gather_s, watchers)):
            return max(interest_of(watchers, past_a_task=True), Interest.DORMANT)
        return max(_interest_in(timed, past_a_task=True), Interest.ORPHANED)
    if not past_a_task and isinstance(task := getattr(callback, "__self__", None), NumberedTask):
        return max(_interest_in(task, past_a_task=True), Interest.ORPHANED)
    if (group := _group_of(callback)) is not None:
        return Interest.NONE if group._aborting else Interest.WAITING
    if not from_asyncio(callback):
        return Interest.WAITING
    names = _closure_of(callback)
    queue = names.get("done") or getattr(getattr(callback, "__self__", None), "_done", None)
    if queue is not None:  # `as_completed`
        taking = any(not getter.done() for getter in queue._getters)
        return Interest.WAITING if taking else Interest.DORMANT
    outer = names.get("outer", names.get("waiter"))
    if outer is None or outer.done():
        return Interest.NONE
    return _interest_in(outer, past_a_task)


def is_given_up(future: asyncio.Future[Any]) -> bool:
    return _interest_in(future, past_a_task=False) is Interest.DORMANT


def _interest_in(future: asyncio.Future[Any], past_a_task: bool) -> Interest:
    watchers = callbacks_of(future)
    # One that nothing has ever waited for may be being polled, or be meant to run by itself.
    if not watchers and not getattr(future, "_forsaken", False):
        return Interest.WAITING
    return max(interest_of(watchers, past_a_task), Interest.DORMANT)


def _closure_of(callback: Any) -> dict[str, Any]:
    cells = zip(callback.__code__.co_freevars, callback.__closure__ or (), strict=True)
    return {name: cell.cell_contents for name, cell in cells}


def _group_of(callback: Any) -> Any:
    owner = getattr(callback, "__self__", None)
    return owner if isinstance(owner, asyncio.TaskGroup) else None


def _remove_done_callback(future: Any, callback: Any) -> int:
    future._forsaken = True
    return asyncio.Future.remove_done_callback(future, callback)


asyncio.tasks._GatheringFuture.remove_done_callback = _remove_done_callback  # type: ignore[attr-defined]
_Future.remove_done_callback = _remove_done_callback  # type: ignore[method-assign]
NumberedTask.remove_done_callback = _remove_done_callback  # type: ignore[method-assign]
