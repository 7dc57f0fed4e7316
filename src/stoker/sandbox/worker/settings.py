"""The settings of a whole process that one tool could change, to the harm of the next."""

import asyncio
import os
import sys
from collections.abc import Callable
from typing import Any

from stoker.workflow.objects.settings import READERS


def _streams() -> object:
    streams = (sys.stdin, sys.stdout, sys.stderr)
    closed = [getattr(stream, "closed", None) for stream in streams]
    return streams, closed, os.fstat(1).st_ino, os.fstat(2).st_ino


def _loop() -> object:
    loop: Any = asyncio.get_running_loop()
    return loop._default_executor, loop._executor_shutdown_called, loop.get_task_factory()


_READERS: dict[str, Callable[[], object]] = {
    **READERS,
    "user": lambda: (os.geteuid(), os.getegid()),
    "standard stream": _streams,
    "trace function": lambda: (sys.gettrace(), sys.getprofile()),
    "event loop": _loop,
}


class SharedSettings:
    """As they are when this is made. They cannot all be set back, so they are only compared."""

    def __init__(self) -> None:
        self._first = [(name, read, read()) for name, read in _READERS.items()]

    def changed(self) -> str:
        """Names one that differs now, if one does."""
        for name, read, first in self._first:
            try:
                if read() != first:
                    return name
            except Exception:  # As for a stream that has been detached.
                return name
        return ""
