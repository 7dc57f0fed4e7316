"""An ordinary event loop whose clock jumps ahead whenever nothing real is being waited for."""

from __future__ import annotations

import asyncio
import selectors
import time
from collections.abc import Callable
from typing import Any


class _Selector(selectors.DefaultSelector):
    now = 0.0

    def __init__(self) -> None:
        super().__init__()
        self.jobs: list[Callable[[], bool]] = []
        """Each says whether a thread or a process of some tool has ended."""

    def select(self, timeout: float | None = None) -> Any:
        self.jobs = [ended for ended in self.jobs if not ended()]
        # The loop's own wake-up socket is always registered.
        if timeout is not None and not self.jobs and len(self.get_map()) == 1:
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
