"""The work that agents leave for a host's loop, done in slices at which tenants take turns."""

import asyncio
from collections.abc import Callable

from stoker.host.execution.fairness import SLICE_S, FairQueue

_TURNS_BETWEEN_SLICES = 6
"""A request or a result takes several turns of the loop, and should wait for one slice at most."""
_BETWEEN_SLICES_S_MAX = 0.002
_TURN_S = 0.0001
"""uvloop takes this for one turn of the loop. On a virtual clock it lets time pass."""


class Slices:
    def __init__(self, clock: Callable[[], float], cpu_s: Callable[[], float] = float) -> None:
        self._clock, self._cpu_s = clock, cpu_s
        self._loop = asyncio.get_running_loop()
        self._queue = FairQueue(clock, self._wake)
        self._has_work = asyncio.Event()
        self._waking: asyncio.Handle | None = None

    def defer(self, tenant: str, session: str, work: Callable[[], None]) -> None:
        queue = self._queue.hold(tenant, session)
        self._queue.add(queue, work)
        self._queue.release(queue)

    def run_slice(self) -> None:
        if self._queue:
            self._queue.run_slice(bulk=False)
            if self._waking is not None and not self._queue:
                self._waking.cancel()
                self._waking = None

    def _wake(self) -> None:
        """The host usually runs a slice itself before the loop turns."""
        if self._waking is None:
            self._waking = self._loop.call_soon(self._has_work.set)

    async def _run_slices(self) -> None:
        while await self._has_work.wait():
            self.run_slice()
            while self._queue:
                left_s = self._cpu_s()
                await self._let_the_loop_turn()
                back_s = self._cpu_s()
                until_s = back_s + min(back_s - left_s, SLICE_S)
                self._queue.run_slice(bulk=True)
                while self._queue and self._cpu_s() < until_s:  # A busy loop turns seldom.
                    self._queue.run_slice(bulk=True)
            self._waking = None
            self._has_work.clear()

    async def _let_the_loop_turn(self) -> None:
        until_s = self._clock() + _BETWEEN_SLICES_S_MAX
        for _ in range(_TURNS_BETWEEN_SLICES):
            await asyncio.sleep(_TURN_S)
            if self._clock() > until_s:
                return
