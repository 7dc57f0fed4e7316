"""An ordinary event loop whose clock jumps ahead whenever nothing real is being waited for."""

from __future__ import annotations

import asyncio
import os
import selectors
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

import psutil


def living_children() -> set[int]:
    """List the living children. `psutil` reads every process, so it is asked last."""
    found = set()
    with suppress(ChildProcessError):
        if sys.platform == "linux":
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        for child in psutil.Process().children():
            with suppress(psutil.NoSuchProcess):
                if child.status() != psutil.STATUS_ZOMBIE:
                    found.add(child.pid)
    return found


class _Selector(selectors.DefaultSelector):
    now = 0.0

    def __init__(self) -> None:
        super().__init__()
        self.jobs: list[Callable[[], bool]] = []
        """Each says whether a thread or a process of some tool has ended."""
        self.tools_running = 0
        self._strangers = living_children()

    def _has_a_process(self) -> bool:
        """Whether a tool may be polling one that it has started without asyncio."""
        return bool(self.tools_running and living_children() - self._strangers)

    def select(self, timeout: float | None = None) -> Any:
        self.jobs = [ended for ended in self.jobs if not ended()]
        # The loop's own wake-up socket is always registered.
        idle = not self.jobs and len(self.get_map()) == 1
        if timeout is not None and idle and not (timeout and self._has_a_process()):
            events = super().select(0)
            self.now += 0.0 if events else timeout
            return events
        began = time.monotonic()
        events = super().select(timeout)
        self.now += time.monotonic() - began
        return events


class SkippingLoop(asyncio.SelectorEventLoop):
    """While a tool has a socket, thread or process open, time passes at its real speed."""

    def __init__(self) -> None:
        self._skipper = _Selector()
        super().__init__(self._skipper)
        # The default is too fine for a clock that has jumped by years, and a timer would not ring.
        self._clock_resolution = 1e-6

    def time(self) -> float:
        return self._skipper.now

    @contextmanager
    def running_a_tool(self) -> Iterator[None]:
        self._skipper.tools_running += 1
        try:
            yield
        finally:
            self._skipper.tools_running -= 1

    def _add_reader(self, fd: int, callback: Any, *args: Any) -> Any:
        transport = getattr(callback, "__self__", None)
        is_socket = isinstance(transport, asyncio.Transport) and transport.get_extra_info("socket")
        if is_socket and "write" not in vars(transport):
            for name in "write", "writelines":
                write = getattr(transport, name)
                setattr(transport, name, partial(self._write, fd, callback, write))
        return super()._add_reader(fd, callback, *args)  # type: ignore[misc]

    def _write(self, fd: int, on_readable: Any, write: Any, data: Any) -> None:
        """Another rehearsal's connection is watched, and slows the clock, only once it is used."""
        if write.__self__.is_reading() and not self.is_closed():
            self._add_reader(fd, on_readable)
        write(data)

    def run_in_executor(self, *args: Any) -> Any:  # type: ignore[override]
        future = super().run_in_executor(*args)
        self._skipper.jobs.append(future.done)
        return future

    async def shutdown_default_executor(self, timeout: float | None = None) -> None:
        await super().shutdown_default_executor()  # The clock would jump past any timeout.

    async def _make_subprocess_transport(self, *args: Any, **options: Any) -> Any:
        transport = await super()._make_subprocess_transport(*args, **options)  # type: ignore[misc]
        self._skipper.jobs.append(lambda: transport.get_returncode() is not None)
        return transport
