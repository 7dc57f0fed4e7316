"""Drives a model server's core from an event loop's timers, real or virtual."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from math import inf

from stoker.standins.batched import BatchedServer
from stoker.standins.core import (
    DECODING,
    FINISHED,
    PREFILLING,
    EngineCore,
    EngineRequest,
    RequestPhase,
)
from stoker.standins.generation import TextGeneration
from stoker.standins.lane import LaneServer
from stoker.standins.spec import Event, ModelSpec, Record
from stoker.standins.tiers import Tier

STREAM_PIECES, PIECE_TOKENS_MAX = 20, 64
_TIMER_GRAIN_S = 0.001
_ROUNDING_S = 1e-9


class CoreDriver:
    """With no `wall`, `clock` is the wall clock. Two real clocks cannot be read at one instant,
    and a pause between the readings would date a start before its own request."""

    def __init__(
        self,
        name: str,
        spec: ModelSpec,
        clock: Callable[[], float],
        wall: Callable[[], float] | None,
        record: Callable[[Record], None] | None,
        shared: Tier | None = None,
    ) -> None:
        self.name = name
        self.spec = spec
        self.core: EngineCore = (LaneServer if spec.engine == "lane" else BatchedServer)(
            spec, shared
        )
        self.prompt_tokens = 0
        self.cached_tokens = 0
        self.clock = clock
        self._wall = wall
        self._record = record
        self._waiters: dict[EngineRequest, tuple[RequestPhase, Callable[[], None]]] = {}
        self._call_later = asyncio.get_running_loop().call_later
        self._timer: asyncio.TimerHandle
        self._timer_s = inf
        self._round_up_s = 0.0 if wall else _TIMER_GRAIN_S / 2
        """A real timer that rounds down rings twice."""

    @property
    def generated_tokens(self) -> int:
        return self.core.generated_tokens(self.clock())

    def wall_at(self, at_s: float) -> float:
        """The wall time of a time on its clock."""
        return at_s + (self._wall() - self.clock() if self._wall else 0.0)

    def refusal(self, request: EngineRequest) -> str | None:
        """Why it can never run, in vLLM's words."""
        if self.core.fits(request):
            return None
        return (
            f"This model's maximum context length is {self.spec.cache_tokens} tokens. However, "
            f"you requested {request.total_tokens} tokens."
        )

    def submit(self, request: EngineRequest) -> None:
        self.core.submit(request, now := self.clock())
        self._settle(now)

    def watch(
        self, request: EngineRequest, phase: RequestPhase, reached: Callable[[], None]
    ) -> None:
        """`reached` is called once, and may not call the runner."""
        self._waiters[request] = (phase, reached)

    def leave(self, request: EngineRequest) -> None:
        """Aborts it, unless it has finished."""
        self._waiters.pop(request, None)
        if request.phase is not FINISHED:
            self.core.abort(request, now := self.clock())
            self._settle(now)

    async def stream(
        self, generation: TextGeneration, pieces: int = STREAM_PIECES
    ) -> AsyncGenerator[str, None]:
        """The reply in pieces, as it is decoded. Closing the iterator aborts the request."""
        self.submit(generation)
        try:
            await self._until(generation, DECODING)
            reply, tokens, sent = generation.reply, generation.reply_tokens, 0
            pieces = max(min(tokens, pieces), -(-tokens // PIECE_TOKENS_MAX))
            for piece in range(1, pieces):
                await self._until_decoded(generation, piece / pieces)
                end = tokens * piece // pieces * self.spec.bytes_per_token
                yield reply[sent:end]
                sent = end
            await self._until(generation, FINISHED)
            yield reply[sent:]
        finally:
            self.leave(generation)

    async def _until(self, generation: TextGeneration, phase: RequestPhase) -> None:
        if generation.phase is not phase and generation.phase is not FINISHED:
            reached = asyncio.Event()
            self.watch(generation, phase, reached.set)
            await reached.wait()

    async def _until_decoded(self, generation: TextGeneration, share: float) -> None:
        def left_s() -> float:
            now = self.clock()
            return self.core.decoded_s(generation, share, now) - now

        await asyncio.sleep(left_s())
        while (wait_s := left_s()) > _TIMER_GRAIN_S:  # noqa: ASYNC110
            await asyncio.sleep(wait_s)

    def _wake(self) -> None:
        self._timer_s = inf
        # uvloop's timers can fire up to a millisecond early; the least delay stops a spin.
        self._settle(self.clock(), _TIMER_GRAIN_S)

    def _settle(self, now: float, least_s: float = 0.0) -> None:
        core = self.core
        core.advance(now + _ROUNDING_S)
        if core.changes:
            self._report(now)
        wake_s = core.wake_s
        if wake_s is not None and wake_s < self._timer_s:
            if self._timer_s < inf:
                self._timer.cancel()
            delay_s, self._timer_s = wake_s - now + self._round_up_s, wake_s
            self._timer = self._call_later(delay_s if delay_s > least_s else least_s, self._wake)

    def _report(self, now: float) -> None:
        for phase, request in self.core.changes:
            if phase is not DECODING:
                self._note(phase, request, now)
            waiter = self._waiters.get(request)
            if waiter and waiter[0] is phase:
                del self._waiters[request]
                waiter[1]()
        self.core.changes.clear()

    def _note(self, phase: RequestPhase, request: EngineRequest, now: float) -> None:
        event: Event = "finished" if phase is FINISHED else "aborted"
        due_s = request.ended_s
        if phase is PREFILLING:
            event, due_s = "started", request.started_s
            self.prompt_tokens += request.prompt_tokens
            self.cached_tokens += request.cached_tokens
        if self._record:
            offset = self.wall_at(0.0)
            paused_s = due_s - request.started_s - request.service_s
            self._record(
                Record(
                    event,
                    request.tag,
                    self.name,
                    request.arrived_s + offset,
                    request.started_s + offset,
                    due_s + offset,
                    now - due_s if now > due_s else 0.0,
                    request.prompt_tokens,
                    request.cached_tokens,
                    request.reply_tokens,
                    paused_s if paused_s > 0 else 0.0,
                    request.busy_s,
                    request.prefilled_tokens,
                    request.loaded_tokens,
                )
            )
