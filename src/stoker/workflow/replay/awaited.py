"""Finds the calls that an agent is waiting for, which a timeline puts on its path."""

import asyncio
from collections.abc import Collection
from typing import Any

from stoker.workflow.calls import CallKind
from stoker.workflow.replay.alarms import ends_a_sleep
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loop import Callback
from stoker.workflow.replay.receives import ReceiveFuture

_SLEEPS_AND_TIMEOUTS = ("asyncio.futures", "asyncio.tasks", "asyncio.timeouts")


def awaited_calls(
    main: asyncio.Task[Any], open_: Collection[Work], timers: list[Callback], alarms: list[int]
) -> list[int]:
    """Follow what the agent's own task awaits. `alarms` are the calls that ring its `timers`. The
    result is empty if there is no telling.

    Any other plain future, as of `asyncio.wait`, a `TaskGroup` or an `Event`, does not show what
    will end it. That is known only if one waiter has all the calls that anything waits for, and
    no timer could end it but as a timeout."""
    sleeps = {timer.args[0] for timer in timers if ends_a_sleep(timer)}
    has_callback = any(
        timer.function and getattr(timer.function, "__module__", "") not in _SLEEPS_AND_TIMEOUTS
        for timer in timers
    )
    watched = [work.future for work in open_ if work.future._callbacks]
    waiters = {id(callback) for future in watched for callback, _ in future._callbacks or ()}
    links: list[Any] = [main]
    seen, sleeps_too = set[int](), False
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
        elif not link.done():
            if len(waiters) + bool(sleeps) > 1 or has_callback:
                return []
            links.append(watched)
            sleeps_too |= bool(sleeps)
    return [work.call.index for work in open_ if id(work.future) in seen] + alarms * sleeps_too
