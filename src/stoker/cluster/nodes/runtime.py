"""How a long-lived process runs: uvloop, open-file limits and signals."""

import asyncio
import contextlib
import fcntl
import os
import resource
import signal
import sys
from collections.abc import Coroutine
from contextvars import ContextVar
from typing import Any

import uvloop

from stoker.errors import ConfigError, StokerError
from stoker.net.tls import ignore_abandoned_handshakes

HASH_SEED = {"PYTHONHASHSEED": "0"}
"""An agent that iterates over a set of strings must replay alike on every host."""
START_ENV = HASH_SEED | {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
"""Settings that take effect only as a process starts. A large heap is mostly cold, and huge pages
spare it many walks of the page table."""
FILE_TABLE_SIZE = 65_536
SIGNALLED_TWICE: ContextVar[asyncio.Event] = ContextVar("stoker.signalled_twice")
"""The first signal cancels the main task. Work that only makes the stop gentler ends at this."""


def run(main: Coroutine[Any, Any, None]) -> None:
    """Run until `main` ends or a signal asks it to."""
    raise_file_limit()
    try:
        uvloop.run(_until_signalled(main))
    except ExceptionGroup as group:
        cause: BaseException = group
        while isinstance(cause, BaseExceptionGroup):
            cause = cause.exceptions[0]
        if isinstance(cause, StokerError):
            raise cause from None
        if isinstance(cause, OSError) and "bind" in str(cause):
            raise ConfigError(f"cannot listen: {cause.strerror}") from None
        raise


def settle_interpreter() -> None:
    """Start this process again if it lacks any of `START_ENV`."""
    if not START_ENV.keys() <= os.environ.keys():
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], START_ENV | {**os.environ})
    if os.environ["GLIBC_TUNABLES"] == START_ENV["GLIBC_TUNABLES"]:
        del os.environ["GLIBC_TUNABLES"]  # Tools' workers are small and many.


def raise_file_limit() -> None:
    """Every waiting client holds a socket."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError, OSError):  # macOS refuses its own hard limit.
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    # Linux doubles the table of files as they come, and each time stops a threaded process for 20
    # to 30 ms. So it is grown now, in one step.
    with contextlib.suppress(OSError), open(os.devnull, "rb") as file:
        os.close(fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, min(hard, FILE_TABLE_SIZE) - 1))


async def _until_signalled(main: Coroutine[Any, Any, None]) -> None:
    asyncio.get_running_loop().set_exception_handler(ignore_abandoned_handshakes)
    SIGNALLED_TWICE.set(twice := asyncio.Event())
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(main)

        def stop() -> None:
            if task.cancelling():
                twice.set()
            else:
                task.cancel()

        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stop)
