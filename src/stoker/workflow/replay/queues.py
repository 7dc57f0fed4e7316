"""Follows messages into an agent's own `asyncio.Queue`s, which a restart would drop.

It cannot hand them on, since the agent may have acted on them too. So it parks.
"""

import asyncio
import sys
from collections import deque
from functools import cache, wraps
from itertools import count
from traceback import walk_stack
from types import FrameType
from typing import Any

from stoker.workflow.replay.literals import is_written_out
from stoker.workflow.replay.loop import NumberedTask, framework_calls

_OURS = __name__, "asyncio.queues"
moment = count(1).__next__
"""Tells which came first, a queue or a message. A run's own serials are visible to its agent."""
_MADE_AT, _STOCK = "_stoker_made_at", "_stoker_stock"
"""A queue's attributes: its `moment`, and the `_looks` of its first items that were no messages."""
_STOCK_MAX = 1000


class Queued:
    __slots__ = ("_items", "unput")

    def __init__(self) -> None:
        self._items: dict[Any, deque[tuple[Any, str]]] = {}
        """For each queue, the items that stand for messages, with the lines of their receives."""
        self.unput = ""
        """The line of a message whose task was still waiting for room when the agent ended."""

    def add(self, queue: Any, item: Any, line: str) -> None:
        self._items = {each: held for each, held in self._items.items() if not each.empty()}
        if queue.qsize() == 1:
            self._items.pop(queue, None)
        self._items.setdefault(queue, deque()).append((item, line))

    def line_of_one_left(self) -> str:
        """Where a message that is still in a queue was received. Empty if there is none."""
        for queue, held in self._items.items():
            left = set(map(id, queue._queue))
            if line := next((line for item, line in held if id(item) in left), ""):
                return line
        return self.unput


def _caller() -> FrameType:
    frames = (frame for frame, _ in walk_stack(sys._getframe(1)))
    return next(each for each in frames if each.f_globals.get("__name__") not in _OURS)


def _is_constant(item: Any) -> bool:
    """Whether it is written out in the code that puts it, as a signal to wake up is."""
    caller = _caller()
    if any(item is each for each in caller.f_code.co_consts) or is_written_out(item, caller):
        return True
    return caller.f_back is not None and is_written_out(item, caller.f_back)  # Through a helper.


def _looks(item: Any) -> Any:
    """Enough to know a pool's slot again. Holding the item could keep a generator open."""
    return hash(item) if type(item) in (str, int) else type(item)


def _may_be_a_result(item: Any, queue: Any, read_at: int) -> bool:
    """It is put after a call. A queue that is newer than the message holds the turn's own work."""
    is_a_mark = type(item) is object or any(item is it for it in _caller().f_globals.values())
    is_a_slot = _looks(item) in getattr(queue, _STOCK, ())
    return getattr(queue, _MADE_AT, 0) < read_at and not (is_a_mark or is_a_slot)


def _parts(item: Any) -> Any:
    if isinstance(item, tuple | list):
        return item
    return (item if isinstance(item, dict) else getattr(item, "__dict__", {})).values()


def _line_of(item: Any, queue: Any, run: Any) -> str:
    """What a side task puts after a message is taken to be made of it, unless it is a constant, a
    slot that the task gives back or a mark of its end. Anything else counts only if it
    holds the message."""
    task = asyncio.current_task()
    if not isinstance(task, NumberedTask) or task.last_read is None or framework_calls():
        return ""
    line, value, step, read_at = task.last_read
    is_relaying = task is not run.ending.main and (
        step == run.pending.fed or _may_be_a_result(item, queue, read_at)
    )
    if not is_relaying or task.is_being_cancelled() or item is task.last_got or _is_constant(item):
        may_be_chance = (value is None or isinstance(value, int)) and step != run.pending.fed
        if may_be_chance or not any(part is value for part in (item, *_parts(item))):
            return ""
    run.queued = run.queued or Queued()
    return line


@wraps(_plain_init := asyncio.Queue.__init__)
def _init(self: Any, *args: Any, **options: Any) -> None:
    _plain_init(self, *args, **options)
    if hasattr(asyncio._get_running_loop(), "queued"):
        setattr(self, _MADE_AT, moment())


@wraps(_plain_put_nowait := asyncio.Queue.put_nowait)
def _put_nowait(self: asyncio.Queue[Any], item: Any) -> None:
    _plain_put_nowait(self, item)
    run: Any = asyncio._get_running_loop()
    if not hasattr(run, "queued"):
        return
    if line := _line_of(item, self, run):
        run.queued.add(self, item, line)
    elif len(stock := vars(self).setdefault(_STOCK, set())) < _STOCK_MAX:
        stock.add(_looks(item))


@wraps(_plain_put := asyncio.Queue.put)
async def _put(self: asyncio.Queue[Any], item: Any) -> None:
    run: Any = asyncio._get_running_loop()
    line = _line_of(item, self, run) if hasattr(run, "queued") and self.full() else ""
    try:
        await _plain_put(self, item)
    except asyncio.CancelledError:
        if line and getattr(asyncio.current_task(), "is_leftover", False):
            run.queued.unput = line
        raise
    if line:
        run.queued.add(self, item, line)


@wraps(_plain_get_nowait := asyncio.Queue.get_nowait)
def _get_nowait(self: asyncio.Queue[Any]) -> Any:
    item, run = _plain_get_nowait(self), asyncio._get_running_loop()
    if hasattr(run, "queued") and isinstance(task := asyncio.current_task(), NumberedTask):
        task.last_got = item
    return item


@cache
def watch_queues() -> None:
    """It doubles the cost of every queue in the process, so it waits for the first agent."""
    queue: Any = asyncio.Queue
    queue.__init__, queue.get_nowait = _init, _get_nowait
    queue.put_nowait, queue.put = _put_nowait, _put
