"""The settings of a whole process that one tool could change, to the harm of the next."""

import _signal  # type: ignore[import-not-found]  # `signal` makes an enum of each answer, slowly.
import asyncio
import gc
import locale
import os
import resource
import socket
import sys
from collections.abc import Callable
from typing import Any

_LIMITS = [
    getattr(resource, f"RLIMIT_{name}")
    for name in ("AS", "CPU", "DATA", "FSIZE", "NOFILE", "NPROC", "STACK")
]
_SIGNALS = range(1, 32)


def _umask() -> int:
    os.umask(mask := os.umask(0o077))
    return mask


def _streams() -> object:
    streams = (sys.stdin, sys.stdout, sys.stderr)
    closed = [getattr(stream, "closed", None) for stream in streams]
    return streams, closed, os.fstat(1).st_ino, os.fstat(2).st_ino


def _loop() -> object:
    loop: Any = asyncio.get_running_loop()
    return loop._default_executor, loop._executor_shutdown_called, loop.get_task_factory()


_READERS: dict[str, Callable[[], object]] = {
    "working directory": lambda: os.stat(".").st_ino,
    "environment": lambda: vars(os.environ)["_data"].copy(),
    "resource limit": lambda: list(map(resource.getrlimit, _LIMITS)),
    "signal handler": lambda: list(map(_signal.getsignal, _SIGNALS)),
    "signal mask": lambda: _signal.pthread_sigmask(_signal.SIG_BLOCK, ()),
    "umask": _umask,
    "priority": lambda: os.getpriority(os.PRIO_PROCESS, 0),
    "user": lambda: (os.geteuid(), os.getegid()),
    "standard stream": _streams,
    "recursion limit": sys.getrecursionlimit,
    "trace function": lambda: (sys.gettrace(), sys.getprofile()),
    "socket timeout": socket.getdefaulttimeout,
    "garbage collector": gc.isenabled,
    "locale": lambda: locale.setlocale(locale.LC_ALL),
    "event loop": _loop,
}


class Settings:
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
