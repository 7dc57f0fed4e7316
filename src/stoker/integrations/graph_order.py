"""Gives LangGraph an agent's clock and its numbered futures, so that graphs replay.

LangGraph has no settings for these, so names in its modules are replaced. Outside a @durable agent
the replacements do what the originals did.
"""

import asyncio
import datetime
import time
from typing import Any

from langchain_core import rate_limiters
from langgraph._internal import _future
from langgraph.cache import memory
from langgraph.pregel import _retry, _runner

from stoker.workflow.replay.loop import IO_GUARD
from stoker.workflow.rules import EXACT_RULES, current_rules
from stoker.workflow.verbs import now

_NEVER_EAGER = _future.EAGER_NOT_SUPPORTED


def _in_an_agent() -> bool:
    return IO_GUARD.get() is not None and current_rules() >= EXACT_RULES


class _Overlay:
    """A module or a class with some of its members replaced."""

    def __init__(self, original: object, **members: object) -> None:
        vars(self).update(members, _original=original)

    def __getattr__(self, name: str) -> Any:
        return getattr(vars(self)["_original"], name)


def _monotonic() -> float:
    return asyncio.get_running_loop().time() if _in_an_agent() else time.monotonic()


def _now(zone: datetime.tzinfo) -> datetime.datetime:
    return now().astimezone(zone) if _in_an_agent() else datetime.datetime.now(zone)


class _MadeByTheLoop(type):
    """The loop's futures hash by their number, so a set of them has one order on every replay."""

    def __call__(cls, *, loop: Any = None) -> Any:
        return loop.create_future() if loop and _in_an_agent() else asyncio.Future(loop=loop)

    def __instancecheck__(cls, instance: object) -> bool:
        return isinstance(instance, asyncio.Future)


class _AnyFuture(asyncio.Future[Any], metaclass=_MadeByTheLoop):
    pass


class _AvoidsEagerTasks:
    """An eager task is not made by the loop, so it would have no number."""

    def __bool__(self) -> bool:
        return _NEVER_EAGER or _in_an_agent()


def replay_clocks_and_order() -> None:
    for module in _retry, rate_limiters:
        vars(module)["time"] = _Overlay(time, monotonic=_monotonic)
    vars(memory)["datetime"] = _Overlay(datetime, datetime=_Overlay(datetime.datetime, now=_now))
    vars(_runner)["asyncio"] = _Overlay(asyncio, Future=_AnyFuture)
    vars(_future)["EAGER_NOT_SUPPORTED"] = _AvoidsEagerTasks()
