"""Lets a task be cancelled while the call that it waits for goes on, as behind a `shield`."""

import asyncio
from collections.abc import Mapping
from types import FrameType
from typing import Any


def stop_waiting(task: Any) -> None:
    """Wake a cancelled task whose future refused the cancellation. asyncio would wait for it."""
    awaited = task._fut_waiter
    if not task._must_cancel or awaited is None:
        return
    for callback, context in list(awaited._callbacks or ()):
        if getattr(callback, "__self__", None) is task and "wakeup" in callback.__name__:
            awaited.remove_done_callback(callback)
            nothing = awaited.get_loop().create_future()
            nothing.set_result(None)
            nothing.add_done_callback(callback, context=context)


def cancelling_wait_for(caller: FrameType | None) -> Mapping[str, Any]:
    """The variables of the `wait_for` from which a cancel comes, if it comes from one.

    On Python 3.11, `wait_for` awaits a `waiter` of its own. When that times out or is cancelled, it
    cancels its future, `fut`, and waits until that is done."""
    while caller is not None and caller.f_globals is vars(asyncio.tasks):
        if caller.f_code is asyncio.wait_for.__code__:
            return caller.f_locals
        caller = caller.f_back
    return {}


def release(wait_for: Mapping[str, Any]) -> None:
    """Let a `wait_for` go on without its future."""
    release_waiter, _ = wait_for["fut"]._callbacks[-1]
    release_waiter()


def leave_gather(future: asyncio.Future[Any], caller: FrameType, message: Any) -> bool:
    """If it is a `gather` that cancels this future, give that a cancelled one in its place."""
    gathering: Any = (
        caller.f_locals.get("self") if caller.f_globals is vars(asyncio.tasks) else None
    )
    if (children := getattr(gathering, "_children", None)) is None:
        return False
    stand_in = future.get_loop().create_future()
    stand_in.cancel(message)
    children[:] = [stand_in if each is future else each for each in children]
    for callback, context in list(future._callbacks or ()):
        of_a_gather = getattr(callback, "__qualname__", "").startswith("gather.<locals>.")
        if of_a_gather and any(c.cell_contents is gathering for c in callback.__closure__ or ()):
            future.remove_done_callback(callback)
            stand_in.add_done_callback(callback, context=context)
    return True
