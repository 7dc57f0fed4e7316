"""One chat request to a model server, from its sending to its `Result`.

It is a future and some callbacks: a task for each request cost a fifth of a controller's CPU.
"""

import asyncio
from typing import Any, Protocol

from msgspec.structs import replace

from stoker.control.executors import Completion
from stoker.engines.backoff import Backoff, retry_after_s
from stoker.engines.failures import (
    BAD_GATEWAY,
    BAD_REQUEST,
    BROKEN_STREAM,
    ENGINE_DOWN,
    ENGINE_ERROR,
    OVERLOADED,
    QUOTA_SPENT,
    EngineError,
    from_status,
)
from stoker.engines.http import Exchange, ReplyTooLarge, Response
from stoker.engines.repairs import repair
from stoker.engines.replies import Reply
from stoker.protocol.outcomes import Result, Retry, Suspicion, failed

DOUBTS_MAX = 2
"""How often a tool call that may be cut off is asked for again. If it still stops short, that is
the model's own slip, which its agent must see so that it can tell the model."""


class Adapter(Protocol):
    quirks: frozenset[str]
    known_quirks: tuple[str, ...]
    backoff: Backoff
    takes_salt: bool | None
    context_tokens: int

    def send(
        self, exchange: Exchange, completion: Completion, quirks: frozenset[str], now: float
    ) -> int:
        """Returns the size of the prompt in bytes."""

    def explain(self, error: Exception) -> str: ...
    async def has_died(self) -> bool: ...


class Call(asyncio.Future[Result]):
    """Cancelling it aborts the request."""

    __slots__ = (
        "_adapter", "_bytes", "_check", "_completion", "_doubts", "_exchange", "_quirks",
        "_reply", "_timer",
    )  # fmt: skip

    def start(self, adapter: Adapter, completion: Completion, now: float) -> None:
        self._adapter, self._completion, self._quirks = adapter, completion, adapter.quirks
        self._doubts = 0
        self._check: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        if completion.timeout_s is not None:
            self._timer = self.get_loop().call_later(completion.timeout_s, self._time_out)
        self._send(now)

    def cancel(self, msg: Any = None) -> bool:
        if not self.done():
            self._stop()
        return super().cancel(msg)

    def _send(self, now: float) -> None:
        completion = self._completion
        self._reply = Reply(completion) if completion.on_text else None
        self._exchange = Exchange(
            self._on_outcome, self._reply.feed_events if self._reply else None
        )
        self._bytes = self._adapter.send(self._exchange, completion, self._quirks, now)

    def _send_again(self, **changes: Any) -> None:
        if not self.done():  # A listener may have cancelled it.
            self._completion = replace(self._completion, **changes)
            self._send(self.get_loop().time())

    def _on_outcome(self, outcome: Response | Exception) -> None:
        if isinstance(outcome, Exception):
            return self._on_error(outcome, streaming=True)
        adapter, completion = self._adapter, self._completion
        reply = self._reply or Reply(
            completion
        )  # Made earlier, it would have left the CPU's cache.
        try:
            if outcome.body is None:
                reply.end_events()
            elif outcome.status == 200:
                reply.feed_whole(outcome.body)
            else:
                raise from_status(outcome.status, outcome.body, retry_after_s(outcome.headers))
            result = reply.result(self._bytes, adapter.context_tokens)
        except Exception as error:
            return self._on_error(error.with_traceback(None), streaming=outcome.body is None)
        if reply.in_doubt and self._doubts < DOUBTS_MAX:
            self._doubts += 1
            return self._send_again(on_text=None)  # Unstreamed, an engine says why it stopped.
        if completion.salt_optional and completion.cache_salt:
            result.cache_shared = not adapter.takes_salt
        if not self._quirks <= adapter.quirks:
            adapter.quirks |= self._quirks
        if adapter.backoff.refusals:
            adapter.backoff.answered(self.get_loop().time())
        self._settle(result)

    def _on_error(self, error: Exception, streaming: bool) -> None:
        if self.done():
            return
        if isinstance(error, EngineError):
            vague = error.kind in (ENGINE_ERROR, ENGINE_DOWN) or error.status == BAD_GATEWAY
            if vague or (streaming and error.kind == BAD_REQUEST):
                self._check = asyncio.create_task(self._check_server(error))
            else:
                self._on_refusal(error)
        elif isinstance(error, OSError):
            self._fail(ENGINE_DOWN, error, Retry.FREE, broke=self._exchange.sent)
        elif isinstance(error, ReplyTooLarge):
            self._fail("TooLarge", error, Retry.NEVER)
        else:
            self._stop()
            self.set_exception(error)

    async def _check_server(self, error: EngineError) -> None:
        """A dead vLLM fails requests in general words, which must not use up the call's retries."""
        died = await self._adapter.has_died()
        self._check = None
        if died:
            self._fail(ENGINE_DOWN, error, Retry.FREE, broke=True)
        else:
            self._on_refusal(error)

    def _on_refusal(self, error: EngineError) -> None:
        # A refusal can quote a user's text, so the adapter learns only what proves to help.
        said = str(error)
        shown = {quirk for quirk in self._adapter.known_quirks if quirk in said.lower()}
        if not shown <= self._quirks:
            self._quirks |= shown
            return self._send_again()
        begun = self._reply is not None and self._reply.begun
        repairable = error.kind in (BAD_REQUEST, ENGINE_ERROR) and error.status and not begun
        if repairable and (messages := repair(self._completion.messages, said)):
            return self._send_again(messages=messages)
        aborted = error.kind == ENGINE_ERROR and error.retry is Retry.FREE
        if error.kind in (OVERLOADED, QUOTA_SPENT) or error.wait_s or aborted:
            words, now = self._adapter.explain(error), self.get_loop().time()
            self._adapter.backoff.refused(error.kind, words, error.wait_s, now)
        self._fail(error.kind, error, error.retry, error.kind in (BROKEN_STREAM, ENGINE_DOWN))

    def _time_out(self) -> None:
        late = TimeoutError(f"no reply within {self._completion.timeout_s:g} s")
        self._fail("Timeout", late, Retry.COUNTED)

    def _fail(self, kind: str, error: Exception, retry: Retry, broke: bool = False) -> None:
        result = failed(kind, self._adapter.explain(error), retry)
        result.suspicion = Suspicion(crashes=1) if broke else None
        self._settle(result)

    def _settle(self, result: Result) -> None:
        if not self.done():  # A listener may have cancelled it.
            self._stop()
            self.set_result(result)

    def _stop(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._check:
            self._check.cancel()
        self._exchange.abort()
        del self._exchange, self._timer, self._check  # Each refers back to this.
