"""Shows a replayed agent a later date, so that one which reads the real clock fails its test."""

import asyncio
import ctypes
import gc
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import date, datetime, timedelta
from typing import Any

from stoker.workflow.replay.run import WorkflowRun

_LATER = timedelta(days=400, hours=1, minutes=1)
"""Enough to change every part of a date."""
_CLOCKS = ((datetime, "now"), (datetime, "utcnow"), (date, "today"))


def _shift() -> timedelta:
    """Tools' threads may be running meanwhile, and must see the true time."""
    return _LATER if isinstance(asyncio._get_running_loop(), WorkflowRun) else timedelta()


def _shifted(original: Callable[..., Any], name: str) -> Any:
    if name == "today":
        return classmethod(lambda cls: cls.fromtimestamp(time.time()))
    return classmethod(lambda cls, *args, **options: original(cls, *args, **options) + _shift())


def _assign(cls: type, name: str, value: Any) -> None:
    """A built-in class refuses `setattr`, and a subclass would not be the class that apps hold."""
    gc.get_referents(vars(cls))[0][name] = value
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(cls))


@contextmanager
def much_later() -> Iterator[None]:
    originals, true_time = [(cls, name, vars(cls)[name]) for cls, name in _CLOCKS], time.time
    time.time = lambda: true_time() + _shift().total_seconds()
    for cls, name, original in originals:
        _assign(cls, name, _shifted(original, name))
    try:
        yield
    finally:
        time.time = true_time
        for each in originals:
            _assign(*each)
