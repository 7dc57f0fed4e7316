"""Finds the calls that an agent is waiting for, which a timeline puts on its path."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import partial
from typing import Any

from stoker.workflow.calls import CallKind
from stoker.workflow.replay.alarms import ends_a_sleep, ends_a_timeout
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loop import Callback
from stoker.workflow.replay.receives import ReceiveFuture

_WAITERS = {
    "_wait.<locals>._on_completion": "waiter",
    "shield.<locals>._inner_done_callback": "outer",
}
"""asyncio's callbacks that end a wait, each with the variable in which it keeps that future."""


def awaited_calls(
    roots: Iterable[Any],
    open_: Collection[Work],
    tasks: Iterable[asyncio.Task[Any]],
    timers: list[Callback],
    alarms: list[int],
) -> list[int]:
    """Follow what these tasks or futures await. `alarms` are the calls that ring the `timers`. The
    result is empty if there is no telling.

    The future of an `Event`, a `Queue` or the agent's own code does not show what will end it. That
    is known only if one waiter has all the calls that anything waits for, and no timer could end it
    but as a timeout."""
    sleeps = {timer.args[0] for timer in timers if ends_a_sleep(timer)}
    has_callback = any(timer.function and not _is_asyncios(timer) for timer in timers)
    watched = [work.future for work in open_ if work.future._callbacks]
    waiters, enders = set[int](), defaultdict[int, list[Any]](list)
    for future in (*watched, *tasks, *sleeps):
        for callback, _ in future._callbacks or ():
            enders[id(_ended_by(callback))].append(future)
            if isinstance(future, Future):
                waiters.add(id(callback))
    links, seen, sleeps_too = [*roots], set[int](), False
    for link in links:
        if link is None or id(link) in seen:
            continue
        seen.add(id(link))
        if isinstance(link, list):
            links += (each.future if isinstance(each, Work) else each for each in link)
        elif isinstance(link, ReceiveFuture):  # One call serves all of an agent's receives.
            links += (work.future for work in open_ if work.call.kind is CallKind.RECEIVE)
        elif isinstance(link, Future):
            links += (*link._work.holes, link._work.call_queue) if link._work else ()
        elif isinstance(link, asyncio.Task):
            links.append(link._fut_waiter)  # type: ignore[attr-defined]
        elif link in sleeps:
            sleeps_too = True
        elif hasattr(link, "_children"):
            links.append(link._children)
        elif id(link) in enders:
            links.append(enders[id(link)])
        elif not link.done():
            if len(waiters) + bool(sleeps) > 1 or has_callback:
                return []
            links.append(watched)
            sleeps_too |= bool(sleeps)
    return [work.call.index for work in open_ if id(work.future) in seen] + alarms * sleeps_too


def interrupted_by(timeout: Callback, main: asyncio.Task[Any]) -> Any:
    """The task or the future whose wait it ends."""
    owner = getattr(timeout.function, "__self__", None)
    if asyncio.isfuture(owner):
        return owner
    if getattr(timeout.function, "__name__", "") == "_release_waiter":
        return timeout.args[0]
    return getattr(owner, "_task", None) or getattr(owner, "_host_task", None) or main


def _is_asyncios(timer: Callback) -> bool:
    return ends_a_sleep(timer) or ends_a_timeout(timer)


def _ended_by(callback: Any) -> Any:
    """The future that it ends, if it is a callback of `wait`, `wait_for`, `shield` or a group."""
    if isinstance(callback, partial) and callback.func is vars(asyncio.tasks)["_release_waiter"]:
        return callback.args[0]
    if isinstance(group := getattr(callback, "__self__", None), asyncio.TaskGroup):
        return group._on_completed_fut  # type: ignore[attr-defined]
    is_asyncios = getattr(callback, "__module__", "") == "asyncio.tasks"
    if is_asyncios and (name := _WAITERS.get(callback.__qualname__)):
        return callback.__closure__[callback.__code__.co_freevars.index(name)].cell_contents
    return None
