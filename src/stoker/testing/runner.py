"""Runs every rehearsal of a thread on one loop object, each with its own clock, timers and tasks.

A client that the import made outlives a rehearsal, and its connections work only with the loop
object that opened them. See journal/rehearsals-share-a-process.md.
"""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager
from contextvars import copy_context
from typing import Any

from stoker.testing.clock import SkippingLoop

_thread = threading.local()


class RehearsalRunner:
    """Like `asyncio.Runner`, for one rehearsal. Several may be open at once."""

    def __init__(self) -> None:
        self._own = SkippingLoop()
        """It is never run, and only lends its attributes to `loop`."""
        if not hasattr(_thread, "loop"):
            _thread.loop = SkippingLoop()
            _thread.loop.close()
        self.loop: SkippingLoop = _thread.loop
        self._context = copy_context()
        self._tasks: set[asyncio.Task[Any]] = set()

    @contextmanager
    def entered(self) -> Iterator[None]:
        """Meanwhile `loop` is this rehearsal's."""
        loop = self.loop
        outer = vars(loop) if loop.is_running() else None  # A tool may rehearse another app.
        others = asyncio.all_tasks(loop) - self._tasks
        loop.__dict__ = vars(self._own)
        try:
            yield
        finally:
            self._tasks = asyncio.all_tasks(loop) - others
            loop.__dict__ = outer or vars(self._own)

    def run(self, coroutine: Coroutine[Any, Any, None]) -> None:
        with self.entered():
            self.loop.run_until_complete(self.loop.create_task(coroutine, context=self._context))

    def close(self) -> None:
        if not self._own.is_closed():
            try:
                self.run(self._wind_up())
            finally:
                self._own.close()

    async def _wind_up(self) -> None:
        for task in self._tasks:
            task.cancel()
        if self._tasks:
            await asyncio.wait(self._tasks)
        await self.loop.shutdown_asyncgens()
        await self.loop.shutdown_default_executor()
