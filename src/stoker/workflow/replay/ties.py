"""What ties a clean-up to earlier work: the futures that it can refer to, and the things through
which it can signal a task or hear from one. Any change needs a new `LOOP_RULES`.
"""

from __future__ import annotations

import asyncio
import gc
from collections import deque
from collections.abc import Iterable
from contextvars import Context, ContextVar
from functools import partial
from types import CellType, FunctionType, SimpleNamespace
from typing import Any
from weakref import ref

from stoker.workflow.replay.frames import coroutines_of, frame_of, handled_by
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loans import is_the_agent_s
from stoker.workflow.replay.outlook import Outlook, Waits, is_the_app_s
from stoker.workflow.replay.reach import Boundary, leading_to, reached
from stoker.workflow.replay.waiters import callbacks_of, is_done, waiter_behind

_LOCKS = asyncio.Lock, asyncio.Semaphore
_SIGNALS = asyncio.Queue, asyncio.Event, asyncio.Condition, asyncio.Barrier, *_LOCKS
_DATA = list, dict, set, deque, SimpleNamespace
_SET_THEMSELVES = asyncio.Task, Future, asyncio.tasks._GatheringFuture  # type: ignore[attr-defined]
_NO_WAY_THROUGH = (
    ContextVar,
    Work,
    asyncio.TaskGroup,
    asyncio.Timeout,
    asyncio.Lock,
    asyncio.Semaphore,
)
_WAYS = {"sleep", "all_tasks"}
_LARGE = 64
_Bulk = dict[tuple[int, int], tuple[Any, bool]]
"""Large containers by `id` and length, and whether each leads to no future or signal."""


class Ties(Boundary):
    __slots__ = ("_bulk", "_data", "_is_first", "_outlook", "_signals", "_variables", "_ways")

    def __init__(self, known: Ties | None = None) -> None:
        self._outlook: tuple[Outlook, Waits] | None = None
        self._signals: dict[int, Any] = dict(known._signals) if known else {}
        self._data: dict[int, Any] = dict(known._data) if known else {}
        """It wakes no task, so it serves as a signal only to code that sleeps."""
        self._ways: set[str] = set(known._ways) if known else set()
        """Those of `_WAYS` that the code names."""
        self._variables: list[ContextVar[Any]] = []
        self._is_first = known is None
        self._bulk: _Bulk = known._bulk if known else {}

    def look_afresh(self) -> None:
        """What has been searched may have changed."""
        self._outlook, self._bulk = None, {}

    def clear(self) -> None:
        self.look_afresh()
        self._signals, self._data = {}, {}

    def foresee(self, coroutines: Iterable[Any], context: Context) -> None:
        """They are about to clean up, and may be done with a signal before they first wait."""
        self._search(
            [], [each for each in coroutines if is_the_agent_s(frame_of(each))], context, True
        )

    def follow(self, task: Any, raising: bool) -> list[Any]:
        """Note its signals, and give the futures that it can still refer to."""
        return self._search(_own_callbacks(task), coroutines_of(task), task.context, raising)

    def _search(
        self, values: list[Any], coroutines: Iterable[Any], context: Context, raising: bool
    ) -> list[Any]:
        stops_at = _is_an_end if self._is_first else partial(_is_an_end_or_bulk, self._bulk)
        self._outlook = self._outlook or (Outlook(stops_at), Waits(stops_at))
        outlook, waits = self._outlook
        outlook.add([*values, *map(context.get, self._variables)])
        for each in coroutines:  # The frames above a clean-up run only their own clean-up.
            raising = raising and not isinstance(handled_by(each), BaseException)
            outlook.add_coroutine(each, raising)
            waits.add_coroutine(each, raising)
            self._data |= {id(it): it for it in gc.get_referents(each) if _is_a_shared_variable(it)}
        futures, of_functions = [], set()
        for item in outlook.search():
            if issubclass(kind := type(item), Work):
                futures.append(item.future)
            elif issubclass(kind, asyncio.Future):
                futures.append(item)
                if not (issubclass(kind, _SET_THEMSELVES) or is_done(item)):
                    self._signals[id(item)] = item
            elif issubclass(kind, _SIGNALS):
                self._signals[id(item)] = item
            elif kind is ContextVar:
                self._variables.append(item)
                outlook.add([context.get(item)])
            elif issubclass(kind, ref) and issubclass(
                type(target := item()), asyncio.Task | Future
            ):
                futures.append(target)
            elif kind is FunctionType:
                of_functions |= {id(vars(item)), id(item.__kwdefaults__)}
            elif _is_data(item) and id(item) not in of_functions:
                self._data[id(item)] = item
        self._ways |= _WAYS & waits.names()
        return futures

    def sharing(self, futures: list[Any], locks: bool, data: bool) -> list[Any]:
        """Those that hold one of the signals, if only in a callback.

        Locks and plain data count only on request, since to cancel a task may be what frees them.
        """
        signals = {key for key, it in self._signals.items() if locks or not isinstance(it, _LOCKS)}
        signals.update(self._data if data and "sleep" in self._ways else ())
        held = list(map(_held_by, futures))
        tied = leading_to(signals, held, _is_shut) if signals else set()
        ties_all = data and "all_tasks" in self._ways
        return [
            future
            for future, values in zip(futures, held, strict=True)
            if id(values) in tied or (ties_all and isinstance(future, asyncio.Task))
        ]


def may_need_tasks(generators: list[Any]) -> bool:
    """Then they must begin to clean up before those tasks are cancelled."""
    return _lead_to_asyncio([each for each in generators if each.ag_await is None])


def _lead_to_asyncio(roots: list[Any]) -> bool:
    found = reached(roots, _is_an_end, {})
    return any(issubclass(type(each), (asyncio.Future, *_SIGNALS)) for each in found)


def _held_by(future: Any) -> list[Any]:
    is_task = issubclass(type(future), asyncio.Task)
    return _own_callbacks(future) + (
        [future.get_coro(), *future.context.values()] if is_task else []
    )


def _own_callbacks(future: asyncio.Future[Any]) -> list[Any]:
    return [each for each in callbacks_of(future) if waiter_behind(each) is None]


def _is_data(item: Any) -> bool:
    kind = type(item)
    return issubclass(kind, _DATA) or is_the_app_s(kind.__module__) or _is_a_shared_variable(item)


def _is_a_shared_variable(item: Any) -> bool:
    """A cell that holds a class is only there for `super()`."""
    return type(item) is CellType and not any(isinstance(it, type) for it in gc.get_referents(item))


def _is_an_end(item: Any) -> bool:
    kind = type(item)
    return issubclass(kind, _NO_WAY_THROUGH) or (
        issubclass(kind, asyncio.Future) and not is_done(item)
    )


def _is_an_end_or_bulk(bulk: _Bulk, item: Any) -> bool:
    """Many tasks may clean up in one step, so the data that they share is searched once."""
    if type(item) not in (list, dict, set, tuple, deque) or len(item) <= _LARGE:
        return _is_an_end(item)
    if (key := (id(item), len(item))) not in bulk:
        bulk[key] = item, not _lead_to_asyncio([item])
    return bulk[key][1]


def _is_shut(item: Any) -> bool:
    """What is inside Stoker's own handles is not for an agent to watch."""
    kind = type(item)
    is_a_handle = str(kind.__module__).startswith("stoker.") and not issubclass(kind, asyncio.Task)
    return is_a_handle or _is_an_end(item)
