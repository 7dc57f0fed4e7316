"""The future of a receive, which knows whether the agent has read its message."""

from __future__ import annotations

import asyncio
import sys
from types import FrameType
from typing import Any

from stoker.workflow.replay.futures import Future

is_done = asyncio.Future.done
"""Unlike `Receipt.done`, this only looks."""
_SKIP_WHAT_IS_DONE = asyncio.gather.__code__, asyncio.TaskGroup.create_task.__code__


class Receipt(Future[Any]):
    __slots__ = ("_read",)

    def __init__(self, *, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(loop=loop)
        self._read = 0
        """How many times."""

    def _poll(self) -> None:
        """The agent asks about it without waiting."""

    def _may_change(self) -> bool:
        """Even if it is done, it could yet give its message back."""
        return False

    def result(self) -> Any:
        self._poll()
        value = super().result()
        self._read += 1
        return value

    def exception(self) -> BaseException | None:
        self._poll()
        return super().exception()

    def done(self) -> bool:
        caller = sys._getframe(1)
        if caller.f_code in _SKIP_WHAT_IS_DONE and self._may_change():
            return False  # From Python 3.12 it would leave no callback to show that it waits.
        self._poll()
        if not is_done(self):
            return False
        self._read += _tells_the_agent(caller)
        return True


def _tells_the_agent(caller: FrameType) -> bool:
    """An agent may use a message as a mere signal. Were that one kept for the next receive, a
    loop on it would never rest. But a `wait` that reports other things too proves nothing."""
    if caller.f_code is asyncio.tasks._wait.__code__:  # type: ignore[attr-defined]
        return all(isinstance(each, Receipt) for each in caller.f_locals["fs"] if is_done(each))
    return caller.f_globals.get("__package__") != "asyncio"
