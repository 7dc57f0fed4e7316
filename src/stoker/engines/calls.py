"""One chat request to a model server, from its sending to its `Result`.

It is a future and some callbacks: a task for each request cost a fifth of a controller's CPU.
"""

import asyncio
from collections.abc import Sequence
from typing import Any, Protocol

from msgspec.structs import replace

from stoker.control.executors import Completion
from stoker.engines.backoff import Backoff, retry_after_s
from stoker.engines.failures import (
    BAD_GATEWAY,
    BAD_REPLY,
    BAD_REQUEST,
    BROKEN_STREAM,
    ENGINE_DOWN,
    ENGINE_ERROR,
    NOT_FOUND,
    OVERLOADED,
    QUOTA_SPENT,
    SERVER_ERROR,
    UNAUTHORIZED,
    EngineError,
    from_status,
)
from stoker.engines.http import Exchange, ReplyTooLarge, Response
from stoker.engines.repairs import repair
from stoker.engines.replies import Reply
from stoker.protocol.outcomes import Result, Retry, Suspicion, failed

CATCH_UP_S = 1.0
DOUBTS_MAX = 2
"""How often a tool call that may be cut off is asked for again. If it still stops short, it is
reported as `length`. It may be the model's own slip, which its agent must see to tell the model."""


class Adapter(Protocol):
    quirks: frozenset[str]
    known_quirks: tuple[str, ...]
    backoff: Backoff
    takes_salt: bool | None
    context_tokens: int
    proven: bool

    def send(
        self, exchange: Exchange, completion: Completion, quirks: frozenset[str], now: float
    ) -> int:
        """Asks for a stream if the exchange has a listener. Returns the prompt's size in bytes."""

    def may_stream(self, options: bytes, now: float) -> bool: ...
    def note_stream(self, regular: bool, now: float) -> None: ...
    def explain(self, error: Exception) -> str: ...
    async def has_died(self) -> bool: ...


class Call(asyncio.Future[Result]):
    """Cancelling it aborts the request.

    The answer to a repaired chat counts only if the chat as it was is refused both before and
    after it. Otherwise a passing fault, and not the chat, may have caused the refusal.
    """

    __slots__ = (
        "_adapter", "_bytes", "_check", "_completion", "_doubts", "_exchange", "_irregular",
        "_original", "_quirks", "_refusal", "_repaired", "_reply", "_timer",
    )  # fmt: skip

    def start(self, adapter: Adapter, completion: Completion, now: float) -> None:
        self._adapter, self._completion, self._quirks = adapter, completion, adapter.quirks
        self._doubts, self._irregular = 0, False
        self._original = completion.messages
        self._refusal: EngineError | None = None
        """Of the original messages."""
        self._repaired: tuple[Result, str] | None = None
        """The answer to the repaired messages, and its text, while the original is tried again."""
        self._check: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        if completion.timeout_s is not None:
            due_s = self.get_loop().time() + completion.timeout_s
            self._timer = self.get_loop().call_at(due_s, self._fall_due, due_s)
        self._send(bool(completion.on_text) and adapter.may_stream(completion.options, now), now)

    def cancel(self, msg: Any = None) -> bool:
        if not self.done():
            self._stop()
        return super().cancel(msg)

    def _send(self, stream: bool, now: float) -> None:
        self._reply = Reply(self._completion) if stream else None
        self._exchange = Exchange(
            self._on_outcome, self._reply.feed_events if self._reply else None
        )
        self._bytes = self._adapter.send(self._exchange, self._completion, self._quirks, now)

    def _send_again(self, messages: Sequence[bytes] | None = None, stream: bool = True) -> None:
        if not self.done():  # A listener may have cancelled it.
            if messages is not None:
                self._completion = replace(self._completion, messages=messages)
            self._send(stream and self._reply is not None, self.get_loop().time())

    def _on_outcome(self, outcome: Response | Exception) -> None:
        adapter, reply, text = self._adapter, self._reply, ""
        streaming = isinstance(outcome, Exception) or outcome.body is None
        try:
            if isinstance(outcome, Exception):
                if not (reply and reply.has_ended and isinstance(outcome, OSError)):
                    return self._on_error(outcome, streaming)
                reply.end_events(reset=True)
            else:
                # Made earlier, it would have left the CPU's cache.
                reply = reply or Reply(self._completion)
                if outcome.body is None:
                    reply.end_events(reset=False)
                elif outcome.status == 200:
                    text = reply.feed_whole(outcome.body, outcome.framed)
                else:
                    raise from_status(outcome.status, outcome.body, retry_after_s(outcome.headers))
            result = reply.result(self._bytes, adapter.context_tokens)
        except Exception as error:
            return self._on_error(error.with_traceback(None), streaming)
        if reply.in_doubt and self._doubts < DOUBTS_MAX:
            self._doubts += 1
            return self._ask_unstreamed()
        if streaming or (self._irregular and not self._doubts):
            adapter.note_stream(streaming, self.get_loop().time())
        if self._completion.messages is not self._original:
            self._repaired = result, text
            return self._send_again(self._original, stream=False)
        if self._repaired and self._completion.on_reset:
            self._completion.on_reset()
        self._succeed(result, text)

    def _ask_unstreamed(self) -> None:
        if self._reply and self._completion.on_reset:
            self._completion.on_reset()
        self._send_again(stream=False)

    def _succeed(self, result: Result, unheard: str) -> None:
        adapter, completion = self._adapter, self._completion
        if completion.salt_optional and completion.cache_salt:
            result.cache_shared = not adapter.takes_salt
        if not self._quirks <= adapter.quirks:
            adapter.quirks |= self._quirks
        adapter.proven = True
        adapter.backoff.answered(completion.chat, self.get_loop().time())
        if unheard and completion.on_text:
            completion.on_text(unheard)
        self._settle(result)

    def _on_error(self, error: Exception, streaming: bool) -> None:
        if self.done():
            return
        if isinstance(error, RecursionError):
            error = EngineError(BAD_REPLY, "the reply is nested too deeply", Retry.COUNTED)
        if isinstance(error, EngineError):
            vague = error.kind in (ENGINE_ERROR, ENGINE_DOWN) or error.status == BAD_GATEWAY
            if streaming and error.kind == BAD_REPLY and error.retry is Retry.COUNTED:
                self._irregular = True
                self._ask_unstreamed()
            elif vague or (streaming and error.kind == BAD_REQUEST):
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
        # llama.cpp and older SGLang releases refuse a chat with 500.
        refusal = error.kind == BAD_REQUEST or (
            error.kind == ENGINE_ERROR and error.status == SERVER_ERROR
        )
        if refusal and not (self._reply and self._reply.begun) and self._try_otherwise(error):
            return
        adapter, now = self._adapter, self.get_loop().time()
        aborted = error.kind == ENGINE_ERROR and error.retry is Retry.FREE
        misplaced = not adapter.proven and (error.status == NOT_FOUND or error.kind == UNAUTHORIZED)
        if error.kind == QUOTA_SPENT or misplaced:
            adapter.backoff.unusable(error.kind, adapter.explain(error), error.wait_s, now)
        elif error.kind == OVERLOADED or error.wait_s or aborted:
            chat = self._completion.chat
            adapter.backoff.refused(chat, error.kind, adapter.explain(error), error.wait_s, now)
        self._fail(error.kind, error, error.retry, error.kind in (BROKEN_STREAM, ENGINE_DOWN))

    def _try_otherwise(self, error: EngineError) -> bool:
        """Returns whether there was another way to ask."""
        completion, before = self._completion, self._refusal
        # A refusal can quote a user's text, so the adapter learns only what proves to help.
        shown = {quirk for quirk in self._adapter.known_quirks if quirk in str(error).lower()}
        if error.kind == BAD_REQUEST and not shown <= self._quirks:
            self._quirks |= shown
            self._send_again()
            return True
        messages = repair(completion.messages, error, completion.verbatim)
        if messages is None:
            return False
        if completion.messages is not self._original:
            self._send_again(messages)
        elif before is None or (error.kind == BAD_REQUEST and not self._repaired):
            self._refusal = error
            self._send_again(messages if error.kind == BAD_REQUEST else None)
        elif before.status != error.status:
            return False
        elif self._repaired:
            self._succeed(*self._repaired)
        else:
            self._send_again(messages)
        return True

    def _fall_due(self, due_s: float) -> None:
        """A late timer means that this node stood still, so the reply may be here and unread."""
        loop = self.get_loop()
        self._timer = loop.call_later(min(loop.time() - due_s, CATCH_UP_S), self._time_out)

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
