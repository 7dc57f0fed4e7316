"""A crowded worker wakes for its long calls seldom, and mostly just before the hosts commit.

Most of a call's cost is the wake-up, on cold caches, of the worker, the node and the host.
"""

import asyncio
import selectors
import time
from collections.abc import Callable
from contextvars import Context
from math import inf
from typing import Any, TypeVarTuple

from stoker.net.commit_tick import CommitTick
from stoker.sandbox.pipe import PROGRESS, WAKE_MS
from stoker.sandbox.worker.scopes import CURRENT, UNOWNED

CROWD = 128
"""With fewer calls than this, too few end in one tick for waiting to pay."""
TURNS_A_POLL = 3
STARTS_S = 0.05
"""How long one turn of the loop may spend on starting processes."""
_RESOLUTION_S = 0.001
_NEVER_MS = 1 << 62
_SELECT = selectors.DefaultSelector.select
_END_SLEEP = vars(asyncio.futures)["_set_result_unless_cancelled"]
_RUN_ONCE = vars(asyncio.BaseEventLoop)["_run_once"]

Args = TypeVarTuple("Args")


class _ShownSelector(selectors.DefaultSelector):
    """Shows the node that the loop sleeps by choice, so that it need not wake to prove it."""

    def __init__(self, slot: memoryview) -> None:
        super().__init__()
        self._slot = slot

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        slot = self._slot
        slot[PROGRESS] += 1
        if timeout == 0:
            return _SELECT(self, 0)
        slot[WAKE_MS] = _NEVER_MS if timeout is None else int((time.monotonic() + timeout) * 1000)
        try:
            return _SELECT(self, timeout)
        finally:
            slot[WAKE_MS] = 0


class PacedLoop(asyncio.SelectorEventLoop):
    """Unlike uvloop, it starts processes through `subprocess`, where they get kill switches."""

    def __init__(self, tick: CommitTick, slot: memoryview | None = None) -> None:
        super().__init__(_ShownSelector(slot) if slot else None)
        vars(self)["time"] = time.monotonic  # As the method does, without a call in Python.
        self._tick = tick
        self._starts_until = inf
        self.calls = 0

    def _run_once(self) -> None:
        """Starting a call takes two turns and ending it three. In a crowd they share one poll."""
        loop: Any = self
        _RUN_ONCE(self)
        if self.calls >= CROWD:
            ready = loop._ready
            for _ in range(TURNS_A_POLL - 1):
                if not ready or loop._stopping:
                    return
                for _ in range(len(ready)):
                    if not (handle := ready.popleft())._cancelled:
                        handle._run()

    def call_at(
        self,
        when: float,
        callback: Callable[[*Args], object],
        *args: *Args,
        context: Context | None = None,
    ) -> asyncio.TimerHandle:
        if self.calls >= CROWD and (ahead_s := when - self.time()) >= self._tick.long_s:
            # A little short of the batch, so that its timers keep their order.
            when += 0.99 * self._tick.wait_s(time.time() + ahead_s)
        timer = super().call_at(when, callback, *args, context=context)
        # The worker's own timers have None for a scope. A blank context has nothing.
        if scope := (CURRENT.get(UNOWNED) if context is None else context.get(CURRENT, UNOWNED)):
            scope.note_timer(timer, asyncio.current_task(self) if callback is _END_SLEEP else None)
        return timer

    async def subprocess_exec(self, *args: Any, **options: Any) -> Any:
        await self._turn_to_start()
        return await super().subprocess_exec(*args, **options)

    async def subprocess_shell(self, *args: Any, **options: Any) -> Any:
        await self._turn_to_start()
        return await super().subprocess_shell(*args, **options)

    async def _turn_to_start(self) -> None:
        """A start blocks the loop. Many in one turn would have the worker killed as stuck."""
        while self.time() >= self._starts_until:  # noqa: ASYNC110
            await asyncio.sleep(0)
        if self._starts_until == inf:
            self._starts_until = self.time() + STARTS_S
            self.call_soon(setattr, self, "_starts_until", inf)

    def hold_s(self, began_at: float) -> float:
        """How long the result of a call that has just ended should wait for others."""
        if self.calls < CROWD or self.time() - began_at < self._tick.long_s:
            return 0.0
        wait_s = self._tick.wait_s(time.time())
        return wait_s if wait_s > _RESOLUTION_S else 0.0
