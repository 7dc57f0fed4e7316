"""Finds the calls that an agent is not waiting for, which a timeline keeps off its path."""

import asyncio
from collections.abc import Collection
from typing import Any

from stoker.workflow.calls import CallKind
from stoker.workflow.replay.futures import Future, Work


def idle_calls(main: asyncio.Task[Any], open_: Collection[Work]) -> list[int]:
    """It follows what the agent's own task awaits. A plain future, as of `asyncio.wait` or a
    `TaskGroup`, does not show what will end it, so then every call that is awaited counts."""
    awaited = [work.future for work in open_ if work.future._callbacks]
    links: list[Any] = [main]
    seen = set[int]()
    for link in links:
        if link is None or id(link) in seen:
            continue
        seen.add(id(link))
        if isinstance(link, list):
            links += (each.future if isinstance(each, Work) else each for each in link)
        elif isinstance(link, Future):
            links += (*link._work.holes, link._work.call_queue) if link._work else ()
        elif isinstance(link, asyncio.Task):
            links.append(link._fut_waiter)  # type: ignore[attr-defined]
        elif not link.done():
            links.append(getattr(link, "_children", awaited))
    idle = (work.call for work in open_ if id(work.future) not in seen)
    return [] if main.done() else [it.index for it in idle if it.kind is not CallKind.RECEIVE]
