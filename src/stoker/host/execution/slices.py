"""The work that agents leave for a host's loop, done in slices at which tenants take turns."""

import asyncio
from collections.abc import Callable

from stoker.host.execution.fairness import FairQueue, SessionQueue
from stoker.host.execution.playback import Playback

_TURNS_BETWEEN_SLICES = 6
"""A request or a result takes several turns of the loop, and should wait for one slice at most."""
_BETWEEN_SLICES_S_MAX = 0.002
_TURN_S = 0.0001
"""uvloop takes this for one turn of the loop. On a virtual clock it lets time pass."""


class Slices:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self._queue = FairQueue(clock, self._wake)
        self._has_work = asyncio.Event()
        self._waking: asyncio.Handle | None = None
        self._to_unwind: dict[Callable[[], None], None] = {}

    def defer(self, tenant: str, session: str, work: Callable[[], None]) -> None:
        queue = self._queue.hold(tenant, session)
        self._queue.add(queue, work)
        self._queue.release(queue)

    def run_slice(self) -> None:
        if self._queue:
            self._serve(bulk=False)
            if self._waking is not None and not self._queue:
                self._waking.cancel()
                self._waking = None

    def _serve(self, bulk: bool) -> None:
        self._queue.run_slice(bulk)

    def _wake(self) -> None:
        """The host usually runs a slice itself before the loop turns."""
        if self._waking is None:
            self._waking = self._loop.call_soon(self._has_work.set)

    async def _run_slices(self) -> None:
        try:
            while await self._has_work.wait():
                self.run_slice()
                while self._queue:
                    await self._let_the_loop_turn()
                    self._serve(bulk=True)
                self._waking = None
                self._has_work.clear()
        finally:
            for unwind in self._to_unwind:  # The garbage collector must not be the one to do it.
                unwind()

    async def _let_the_loop_turn(self) -> None:
        until_s = self._clock() + _BETWEEN_SLICES_S_MAX
        for _ in range(_TURNS_BETWEEN_SLICES):
            await asyncio.sleep(_TURN_S)
            if self._clock() > until_s:
                return

    def _drop(self, run: Playback) -> None:
        run.halted = True
        if run.run is not None and run.run.ended is None:
            self._unwind_later(run.queue, run.close)
        self._queue.release(run.queue)

    def _unwind_later(self, queue: SessionQueue, unwind: Callable[[], None]) -> None:
        def work() -> None:
            del self._to_unwind[unwind]
            unwind()

        self._to_unwind[unwind] = None
        self._queue.add(queue, work)
