"""Tells a model server's faults from a request's. See journal/unsound-servers.md.

What tenants send can only raise a doubt. The server's own account settles it, or a canary: a
request of Stoker's own, which any sound server answers.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from math import inf

import msgspec

from stoker.control.executors import Completion, RemoteEngine
from stoker.protocol.outcomes import NOT_WAITED_OUT, OK, Failure, Result, Retry

CANARY_TIMEOUT_S = 30.0
CANARY_GAP_S = 0.25
"""The least time between checks, however many requests fail."""
PROMPT_S = 1.0
"""A server with a free slot answers a canary in this time."""
RECHECK_S = 2.0
EJECTED_S = 30.0
"""After this long, real requests try a server again, in case it refuses only canaries."""
LONE_FAILURES = 3
"""Where no call's fate depends on it, a server is checked for the warning's sake, after so many."""
_GREETING = (b'{"role":"user","content":"hi"}',)
_OPTIONS = (b'{"max_tokens":1}', b"{}")
"""Hosted reasoning models refuse the first."""
_DOUBTFUL = (
    "BadReply", "BadRequest", "BrokenStream", "EmptyReply", "EngineDown", "EngineError",
    "QuotaSpent", "Unauthorized",
)  # fmt: skip
"""The failures that may be either side's fault. A busy server is still sound."""
_OUT = ("BrokenStream", "EngineDown", "EngineError")
"""How requests fail when a proxy or an HTTP server has lost the engine behind it."""
_BUSY = "Overloaded"
BUSY_TRIES = 32
"""At `RECHECK_S` apart they last over a minute, which is the span of most rate limits."""
Complete = Callable[[Completion], Awaitable[Result]]


async def when_admitted(complete: Complete, completion: Completion) -> Result:
    """Outwaits a rate limit, whose allowance the canary before may have spent."""
    for _ in range(BUSY_TRIES):
        result = await complete(completion)
        if result.status is OK or msgspec.json.decode(result.value, type=Failure).kind != _BUSY:
            break
        if completion.on_reset:
            completion.on_reset()
        await asyncio.sleep(RECHECK_S)
    return result


class Soundness:
    """Judges one server. `load` gives how many requests it owes a reply, and its slots."""

    def __init__(
        self,
        engine: RemoteEngine,
        load: Callable[[], tuple[int, int]],
        has_peers: Callable[[], bool],
    ) -> None:
        self._engine, self._load, self._has_peers = engine, load, has_peers
        self._now = asyncio.get_running_loop().time
        self._ready = True
        self._failures = 0
        self._refusal = ""
        """The words with which it fails canaries."""
        self._canary_kind = ""
        """How the last canary failed, if it did."""
        self._ejected_s = self._replied_s = -inf
        self._has_worked, self._fell_s = False, -inf
        """Whether it has ever answered, and when it was then last found to have lost its engine."""
        self._refuses_only_canaries = False
        """Its canaries prove nothing for as long as it answers real requests."""
        self._doubted, self._judged = asyncio.Event(), asyncio.Event()
        self._abandoned = 0
        """The most requests that it may still be running for nobody."""
        self._left = asyncio.Event()
        self._clogged = False

    @property
    def trouble(self) -> str:
        """What is wrong, to follow its name in a sentence. Empty if it is sound."""
        if not self._ready:
            return "says at /health that it is not ready, as when it warms up or shuts down."
        if self._refusal:
            return f"fails every request ({self._refusal})."
        return "is still busy with requests that were abandoned." if self._clogged else ""

    @property
    def is_broken(self) -> bool:
        return bool(self._refusal) or not self._ready

    @property
    def blocked(self) -> int:
        """How many of the requests that it was sent wait behind abandoned ones."""
        if not self._clogged:
            return 0
        sent, slots = self._load()
        return max(sent + self._abandoned - slots, 0)

    def ejected(self, now: float) -> bool:
        failing = bool(self._refusal) and now < self._ejected_s + EJECTED_S
        return failing or self._clogged or not self._ready

    def is_out(self, now: float) -> bool:
        """Whether its canaries show that it has lost its engine, whatever its pages say."""
        return bool(self._refusal) and self._canary_kind in _OUT and self.ejected(now)

    @property
    def turns_all_away(self) -> bool:
        """It said "later" to the last canary, as does a proxy whose engine has just failed."""
        return self._canary_kind == _BUSY

    def fell_with(self, sent_s: float) -> bool:
        """Whether it has lost its engine, and was not known to when a request was sent."""
        return bool(self._refusal) and sent_s <= self._fell_s

    async def has_engine(self, tries: int = 1) -> bool:
        """Asks it now, with a canary, and up to so many times while it is busy."""
        failure = await self._send_canary()
        while failure and failure.kind == _BUSY and (tries := tries - 1):
            await asyncio.sleep(RECHECK_S)
            failure = await self._send_canary()
        return failure is None or failure.kind not in (*_OUT, _BUSY) or self._is_excused()

    def on_reply(self, sent_s: float, now: float) -> None:
        self._failures, self._replied_s, self._has_worked = 0, now, True
        if self._refusal and sent_s > self._ejected_s:
            self._refusal, self._refuses_only_canaries = "", True
            self._doubted.set()  # If it has just recovered, a canary shows that.

    def on_failure(self, result: Result) -> bool:
        """Returns whether the call's fate depends on `judge`."""
        if (kind := msgspec.json.decode(result.value, type=Failure).kind) not in _DOUBTFUL:
            return False
        may_go_on = self._has_peers() or kind not in NOT_WAITED_OUT
        depends = may_go_on and result.retry is not Retry.FREE
        self._failures += 1
        if self._refusal:
            self._ejected_s = self._now()
        elif depends or self._has_peers() or self._failures >= LONE_FAILURES:
            self._doubted.set()
        return depends

    def on_abandoned(self) -> None:
        if self._has_peers():
            self._abandoned += 1
            self._left.set()

    def judge(self, failure: Result, took_s: float) -> asyncio.Task[Result]:
        """Follows `on_failure` at once, and so waits for the check that it asked for."""
        return asyncio.create_task(self._judge(failure, took_s, self._judged))

    async def _judge(self, failure: Result, took_s: float, judged: asyncio.Event) -> Result:
        """A server that fails everything fails a canary as fast as it did the request. An earlier
        canary may have to end first."""
        if not self._refusal:
            with suppress(TimeoutError):
                async with asyncio.timeout(CANARY_GAP_S + PROMPT_S + 2 * took_s):
                    await judged.wait()
        failure.unsound = bool(self.trouble) or self.turns_all_away
        return failure

    async def may_begin(self) -> bool:
        """Asked of a server that has been down, and answers again."""
        self._refusal, self._abandoned = "", 0
        self._ready = await self._engine.is_ready()
        return self._ready

    def start(self, tasks: asyncio.TaskGroup) -> None:
        for watch in (self._watch_readiness, self._watch_failures, self._watch_abandoned):
            tasks.create_task(watch())

    async def _watch_readiness(self) -> None:
        """A server that is shutting down goes on answering, so replies prove nothing here."""
        while True:
            await asyncio.sleep(RECHECK_S)
            if self._has_peers() or not self._ready:
                self._ready = await self._engine.is_ready()

    async def _watch_failures(self) -> None:
        while True:
            if not self._refusal:
                await self._doubted.wait()
            self._doubted.clear()
            judged, self._judged = self._judged, asyncio.Event()
            failure = await self._send_canary()
            self._canary_kind = failure.kind if failure else ""
            if failure is None:
                self._refusal, self._refuses_only_canaries, self._has_worked = "", False, True
            elif failure.kind in _DOUBTFUL and not self._is_excused():
                if not self._refusal:
                    self._ejected_s = self._now()
                    if self._has_worked and failure.kind in _OUT:
                        self._fell_s = self._ejected_s
                self._refusal = failure.message or failure.kind
                self._judged.set()  # Those that have failed meanwhile need no other canary.
                self._judged = asyncio.Event()
            judged.set()
            await asyncio.sleep(RECHECK_S if self._refusal else CANARY_GAP_S)

    async def _watch_abandoned(self) -> None:
        """An engine's count may include other ranks and other clients, so a canary decides."""
        while True:
            if not self._abandoned:
                self._clogged = False
                self._left.clear()
                await self._left.wait()
            held = await self._engine.active_requests() or 0
            sent, slots = self._load()
            self._abandoned = min(self._abandoned, max(held - sent, 0))
            if self._abandoned and sent + self._abandoned >= slots:
                await self._wait_for_a_slot()
            else:
                self._clogged = False
            await asyncio.sleep(CANARY_GAP_S)

    def _is_excused(self) -> bool:
        return self._refuses_only_canaries and self._now() < self._replied_s + EJECTED_S

    async def _wait_for_a_slot(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            canary = tasks.create_task(self._send_canary())
            await asyncio.wait([canary], timeout=PROMPT_S)
            self._clogged = not canary.done()
        self._clogged = (failure := canary.result()) is not None and failure.kind == "Timeout"

    async def _send_canary(self) -> Failure | None:
        for options in _OPTIONS:
            try:
                async with asyncio.timeout(CANARY_TIMEOUT_S):
                    result = await self._engine.complete(Completion("canary", _GREETING, options))
            except TimeoutError:
                return Failure("Timeout", "")
            if result.status is OK:
                return None
            failure = msgspec.json.decode(result.value, type=Failure)
            if failure.kind != "BadRequest":
                break
        return failure
