"""Inside a worker: what one call has started, on an object that outlives its failed calls.

Such a call is stopped without ending its worker, and the object's older work goes on. So each
task, thread and program belongs to the call that started it, as does all that it starts in turn.
"""

import asyncio
import threading
from concurrent.futures import Future
from contextvars import ContextVar
from dataclasses import dataclass, field
from itertools import count
from typing import Any
from weakref import WeakKeyDictionary, WeakSet


@dataclass(eq=False)
class Attempt:
    mark: int = field(default_factory=count(2).__next__)
    """The mark on its programs. Those of no call have 0, and those of the constructor have 1."""
    work: WeakSet[asyncio.Future[Any] | Future[Any]] = field(default_factory=WeakSet)
    """Its tasks, and its jobs in pools."""


ATTEMPT: ContextVar[Attempt | None] = ContextVar("stoker.attempt", default=None)
OF_THREADS: WeakKeyDictionary[threading.Thread, Attempt] = WeakKeyDictionary()
"""A new thread does not inherit context variables."""


def current_attempt() -> Attempt | None:
    return ATTEMPT.get() or (OF_THREADS.get(threading.current_thread()) if OF_THREADS else None)
