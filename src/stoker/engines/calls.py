"""One chat request to a model server, from its sending to its `Result`.

It is a future and some callbacks: a task for each request cost a fifth of a controller's CPU.
"""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from math import inf
from typing import Any, Protocol

import msgspec
from msgspec.structs import replace

from stoker.control.executors import Completion
from stoker.engines.aborts import TOKEN_IDS, Endings
from stoker.engines.backoff import GUESS_S, Backoff, retry_after_s
from stoker.engines.endings import LENGTH, WHOLE
from stoker.engines.evidence import StreamEvidence
from stoker.engines.failures import (
    BAD_GATEWAY,
    BAD_REPLY,
    BAD_REQUEST,
    BROKEN_STREAM,
    ENGINE_DOWN,
    ENGINE_ERROR,
    NO_PRIVATE_CACHE,
    NOT_FOUND,
    OVERLOADED,
    SERVER_ERROR,
    UNAUTHORIZED,
    UNAVAILABLE,
    EngineError,
    IrregularStream,
    UnvouchedStream,
    from_status,
    refuses_salt,
)
from stoker.engines.gulps import Pace
from stoker.engines.http import Exchange, HttpResponse, Listener, ReplyTooLarge
from stoker.engines.listing import noting_tokens
from stoker.engines.repairs import Repairs
from stoker.engines.replies import ReplyReader
from stoker.engines.toolcalls import with_cut_marked
from stoker.protocol.deltas import deltas_of
from stoker.protocol.outcomes import Result, Retry, Suspicion, failed

CATCH_UP_S = 1.0
DOUBTS_MAX = 2
"""How often a tool call that may be cut off is asked for again. If it still stops short, it is
reported as `length`. It may be the model's own slip, which its agent must see to tell the model."""
WAITS_MAX = 24
"""How often a call's later request is sent again to a busy server that names no time. The waits
between come to over a minute, which is the span of most limits."""
STAY_S = 2.0
"""The longest such wait for a call that may begin anew on another server."""
NO_SALT = "no salt"
"""The quirk of vLLM's V0 engine, and of a proxy that refuses unknown fields."""
SHARE_CACHE = "To let tenants share this server's cache, set `shared_cache = true` (--shared-cache)"
_VAGUE = (ENGINE_ERROR, ENGINE_DOWN, UNAUTHORIZED)
"""What a dead engine, or a proxy that has lost its server, may seem to say."""


class Adapter(Protocol):
    quirks: frozenset[str]
    known_quirks: tuple[str, ...]
    backoff: Backoff
    endings: Endings
    roots: tuple[str, ...]
    context_tokens: int
    shares_cache: bool
    rereadings: int

    @property
    def evidence(self) -> StreamEvidence | None: ...
    @property
    def doubts_model(self) -> bool: ...
    @property
    def model_name(self) -> str: ...

    def send(
        self,
        exchange: Exchange,
        completion: Completion,
        quirks: frozenset[str],
        root: str,
        now: float,
    ) -> int:
        """Asks for a stream if the exchange has a listener. Returns the prompt's size in bytes."""

    async def check_salts(self, private: bool) -> None:
        """Raises `EngineError` unless a prompt with a salt may go now."""

    async def confirm(
        self, completion: Completion, sent_name: str, named: str, result: Result, begun_after: float
    ) -> None:
        """Raises unless the reply is the pool's model's. Removes what the model did not write."""

    async def reread_list(self, after: float) -> None: ...
    def takes_tenants(self) -> bool: ...
    async def post(self, path: str, body: object) -> bytes: ...
    def salts(self, quirks: frozenset[str]) -> bool: ...
    def may_stream(self, options: bytes, now: float) -> bool: ...
    def note_stream(self, regular: bool, now: float) -> None: ...
    def explain(self, error: Exception) -> str: ...
    async def has_died(self, status: int) -> bool: ...


def _note_and_feed(note: Callable[[bytes], None], feed: Listener, data: bytes) -> bool:
    note(data)
    return feed(data)


class ChatCall(asyncio.Future[Result]):
    """Cancelling it aborts the request. It may take several, and each has the whole timeout."""

    __slots__ = (
        "_adapter",
        "_answer",
        "_begun_after",
        "_bytes",
        "_check",
        "_completion",
        "_doubts",
        "_exchange",
        "_first",
        "_irregular",
        "_listing",
        "_named",
        "_quirks",
        "_repairs",
        "_reply",
        "_roots",
        "_salted",
        "_sent_name",
        "_suspected",
        "_timer",
        "_waits",
    )  # fmt: skip

    def start(self, adapter: Adapter, completion: Completion, now: float) -> None:
        self._adapter, self._completion, self._quirks = adapter, completion, adapter.quirks
        self._doubts, self._irregular, self._roots = 0, False, adapter.roots
        self._waits, self._suspected = 0, False
        """How many are left to this request. The first needs none: nothing is lost with it."""
        self._repairs: Repairs | None = None
        self._answer: tuple[Result, bool] | None = None
        """The answer to a repaired chat, and whether it streamed, while earlier forms are tried."""
        self._first: Result | None = None
        """A reply that nothing proves whole, while a second is asked for."""
        self._exchange: Exchange | None = None
        self._check: asyncio.Task[None] | None = None
        self._listing: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._send(bool(completion.on_text) and adapter.may_stream(completion.options, now), now)

    def cancel(self, msg: Any = None) -> bool:
        if not self.done():
            self._stop()
        return super().cancel(msg)

    def _send(self, stream: bool, now: float) -> None:
        completion, adapter = self._completion, self._adapter
        self._reply = None
        self._begun_after = inf
        """The `rereadings` when its stream began, if the list of models must vouch for it."""
        if stream:
            self._reply = ReplyReader(completion, adapter.endings.unknown, adapter.evidence)
        self._stop_timer()
        if completion.cache_salt and not (completion.salt_optional and adapter.takes_tenants()):
            self._wait_for(self._send_checked())
        else:
            self._write(now)

    def _stop_timer(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _start_timer(self) -> None:
        if (timeout_s := self._completion.timeout_s) is not None:
            self._stop_timer()
            due_s = self.get_loop().time() + timeout_s
            self._timer = self.get_loop().call_at(due_s, self._fall_due, due_s)

    async def _send_checked(self) -> None:
        try:
            await self._adapter.check_salts(private=not self._completion.salt_optional)
        except EngineError as error:
            self._fail(error.kind, error, error.retry)
        else:
            self._write(self.get_loop().time())

    def _write(self, now: float) -> None:
        adapter, completion, reply = self._adapter, self._completion, self._reply
        self._start_timer()
        self._sent_name = adapter.model_name
        self._salted = not completion.cache_salt or adapter.salts(self._quirks)
        feed: Callable[[bytes], bool] | None = None
        pace = note = None
        if reply:
            feed = partial(self._feed, reply) if adapter.doubts_model else reply.feed_events
            if completion.listed is not None:
                feed = partial(_note_and_feed, note := noting_tokens(completion.listed), feed)
            if completion.is_watched:
                pace = Pace(completion.owner, completion.is_watched, reply, note)
        self._exchange = Exchange(self._on_outcome, feed, pace)
        self._bytes = adapter.send(self._exchange, completion, self._quirks, self._roots[0], now)

    def _feed(self, reply: ReplyReader, data: bytes) -> bool:
        """Read the list as a stream begins. A server that shuts down may refuse it by the end."""
        reply.feed_events(data)
        if self._begun_after == inf and reply.begun and not self.done():
            self._begun_after = self._adapter.rereadings
            self._stop_listing()
            self._listing = asyncio.create_task(self._adapter.reread_list(self._begun_after))
        return reply.begun

    def _stop_listing(self) -> None:
        if self._listing:
            self._listing.cancel()

    def _wait_for(self, check: Coroutine[Any, Any, None]) -> None:
        self._check = asyncio.create_task(check)
        self._check.add_done_callback(self._on_checked)

    def _on_checked(self, check: asyncio.Task[None]) -> None:
        if not check.cancelled() and isinstance(error := check.exception(), Exception):
            self._on_error(error, streaming=False)

    def _send_again(self, stream: bool = True) -> None:
        if not self.done():  # A listener may have cancelled it.
            self._waits = WAITS_MAX
            if self._repairs:
                self._completion = replace(self._completion, messages=self._repairs.messages)
            self._send(stream and self._reply is not None, self.get_loop().time())

    async def _send_later(self) -> None:
        """The call's own last request may have spent the allowance. Begun anew, it would again."""
        self._stop_timer()
        now, backoff = self.get_loop().time, self._adapter.backoff
        await asyncio.sleep(GUESS_S)
        while (left_s := backoff.held_until_s(self._completion.chat) - now()) > 0:  # noqa: ASYNC110
            await asyncio.sleep(left_s)
        self._send(self._reply is not None, now())

    def _on_outcome(self, outcome: HttpResponse | Exception) -> None:
        adapter, reply = self._adapter, self._reply
        streaming = isinstance(outcome, Exception) or outcome.body is None
        try:
            if isinstance(outcome, Exception):
                if not (reply and reply.has_ended and isinstance(outcome, OSError)):
                    return self._on_error(outcome, streaming)
                reply.end_events(reset=True)
            else:
                # Made earlier, it would have left the CPU's cache.
                reply = reply or ReplyReader(self._completion)
                if outcome.body is None:
                    reply.end_events(reset=False)
                elif outcome.status == 200:
                    reply.feed_whole(outcome.body, outcome.framed)
                else:
                    raise from_status(outcome.status, outcome.body, retry_after_s(outcome.headers))
            result = reply.result(self._bytes, adapter.context_tokens)
        except Exception as error:
            return self._on_error(error.with_traceback(None), streaming)
        self._named = reply.model
        if reply.vllm or not streaming:
            adapter.endings.note_reply(reply.vllm, self._suspected)
        if self.done():  # A listener has cancelled it.
            return
        if reply.unproven and not adapter.endings.true_unstreamed:
            self._wait_for(self._check_ending(result, reply.last_token))
        elif streaming and reply.evidence and not reply.evidence.is_plain(reply.tally):
            self._wait_for(self._check_stream(result, reply, reply.evidence))
        else:
            self._on_reply(result, reply.in_doubt, streaming)

    async def _check_stream(
        self, result: Result, reply: ReplyReader, evidence: StreamEvidence
    ) -> None:
        self._stop_timer()
        if await evidence.proves(reply.tally, result, self._completion.options, self._adapter.post):
            self._on_reply(result, reply.in_doubt, streamed=True)
        else:
            self._on_error(IrregularStream("nothing shows that it is whole"), streaming=True)

    async def _check_ending(self, result: Result, token: int | None) -> None:
        """This server says `tool_calls` of a reply that it aborted too. But the model ended the
        reply only if its last token is one that does. Failing that, a cut reply is the shorter."""
        if self._reply:
            return self._ask_unstreamed()
        self._stop_timer()
        ended = None if token is None else await self._adapter.endings.ends_reply(token)
        if ended is None:
            if self._first is None:
                self._first = result
                return self._ask_unstreamed()
            result = max(result, self._first, key=lambda each: len(each.value))
        elif not ended:
            result.finish_reason = LENGTH
        self._on_reply(result, ended is False, streamed=False)

    def _on_reply(self, result: Result, in_doubt: bool, streamed: bool) -> None:
        if in_doubt and self._doubts < DOUBTS_MAX:
            self._doubts += 1
            return self._ask_unstreamed()
        if streamed or (self._irregular and not self._doubts):
            self._adapter.note_stream(streamed, self.get_loop().time())
        if repairs := self._repairs:
            self._withdraw_answer()
            repairs.answered()
            if not repairs.confirmed:
                self._answer, self._first = (result, streamed), None
                return self._send_again(stream=False)
        self._succeed(result, streamed)

    def _withdraw_answer(self) -> None:
        if self._answer and self._completion.on_reset:
            self._completion.on_reset()
        self._answer = None

    def _ask_unstreamed(self) -> None:
        if self._reply and self._completion.on_reset:
            self._completion.on_reset()
        self._send_again(stream=False)

    def _succeed(self, result: Result, streamed: bool) -> None:
        if self._adapter.doubts_model and not self.done():
            self._wait_for(self._check_model(result, streamed))
        else:
            self._deliver(result, streamed)

    async def _check_model(self, result: Result, streamed: bool) -> None:
        """Another model may have taken the server's address since it was last probed."""
        self._start_timer()
        try:
            await self._adapter.confirm(
                self._completion, self._sent_name, self._named, result, self._begun_after
            )
        except (EngineError, ReplyTooLarge, OSError) as error:
            self._fail(ENGINE_DOWN, error, Retry.FREE)
        else:
            self._deliver(result, streamed)

    def _deliver(self, result: Result, streamed: bool) -> None:
        adapter, completion = self._adapter, self._completion
        result.cache_shared = not self._salted
        if result.finish_reason not in WHOLE and not completion.verbatim:
            result.value = with_cut_marked(result.value, completion.options)
        if not (self._repairs or self._quirks <= adapter.quirks):
            adapter.quirks |= self._quirks
        if len(adapter.roots) > 1:
            adapter.roots = self._roots[:1]
        adapter.backoff.answered(completion.chat, self.get_loop().time())
        # The host sends a reply that fills the context to a longer one, if there is any.
        if completion.on_text and not (streamed or result.fills(adapter.context_tokens)):
            for delta in deltas_of(msgspec.json.decode(result.value)):
                completion.on_text(delta)
        self._settle(result)

    def _on_error(self, error: Exception, streaming: bool) -> None:
        if self.done():
            return
        if isinstance(error, RecursionError):
            error = EngineError(BAD_REPLY, "the reply is nested too deeply", Retry.COUNTED)
        if isinstance(error, EngineError):
            vague = error.kind in _VAGUE or error.status == BAD_GATEWAY
            vague |= error.status == UNAVAILABLE and not error.wait_s  # Envoy's word for it
            if self._reply is not None and error.kind == BAD_REPLY and error.retry is Retry.COUNTED:
                self._suspected = isinstance(error, UnvouchedStream)
                self._irregular = not self._suspected
                self._ask_unstreamed()
            elif vague or (streaming and error.kind == BAD_REQUEST):
                self._wait_for(self._check_server(error))
            else:
                self._on_refusal(error)
        elif isinstance(error, OSError):
            sent = self._exchange is not None and self._exchange.sent
            self._fail(ENGINE_DOWN, error, Retry.FREE, broke=sent)
        elif isinstance(error, ReplyTooLarge):
            self._fail("TooLarge", error, Retry.NEVER)
        else:
            self._stop()
            self.set_exception(error)

    async def _check_server(self, error: EngineError) -> None:
        """A dead vLLM fails requests in general words, which must not use up the call's retries."""
        if await self._adapter.has_died(error.status):
            self._fail(ENGINE_DOWN, error, Retry.FREE, broke=True)
        else:
            self._on_refusal(error)

    def _on_refusal(self, error: EngineError) -> None:
        # llama.cpp and older SGLang releases refuse a chat with 500.
        refusal = error.kind == BAD_REQUEST or (
            error.kind == ENGINE_ERROR and error.status == SERVER_ERROR
        )
        begun = self._reply is not None and self._reply.begun
        if refusal and not begun and self._try_otherwise(error):
            return
        adapter, now = self._adapter, self.get_loop().time()
        aborted = error.kind == ENGINE_ERROR and error.retry is Retry.FREE
        misplaced = error.status == NOT_FOUND or error.kind == UNAUTHORIZED
        if misplaced and len(self._roots) > 1 and not begun:
            self._roots = self._roots[1:]
            return self._send_again()
        if error.kind == OVERLOADED or error.wait_s or aborted:
            chat = self._completion.chat
            adapter.backoff.refused(chat, error.kind, adapter.explain(error), error.wait_s, now)
        stays = self._waits and not (self._completion.may_move and (error.wait_s or 0) > STAY_S)
        if error.kind == OVERLOADED and error.status != BAD_GATEWAY and stays and not begun:
            self._waits -= not error.wait_s
            return self._wait_for(self._send_later())
        self._fail(error.kind, error, error.retry, error.kind in (BROKEN_STREAM, ENGINE_DOWN))

    def _try_otherwise(self, error: EngineError) -> bool:
        """Returns whether there was another way to ask."""
        completion = self._completion
        # A refusal can quote a user's text, so the adapter learns only what proves to help.
        words = str(error).lower() if error.kind == BAD_REQUEST else ""
        shown = {quirk for quirk in self._adapter.known_quirks if quirk in words}
        if completion.cache_salt and refuses_salt(error):
            if not (completion.salt_optional and self._adapter.shares_cache):
                fix = f". {SHARE_CACHE}" if completion.salt_optional else ""
                self._fail(NO_PRIVATE_CACHE, Exception(f"{error}{fix}"), Retry.NEVER)
                return True
            shown.add(NO_SALT)
        endings = self._adapter.endings
        if words and endings.disguised and endings.wants_tokens(completion.options):
            shown.add(TOKEN_IDS)  # Its proxy need not say which field it refuses.
        if not shown <= self._quirks:
            self._quirks |= shown
            self._send_again()
            return True
        repairs = self._repairs = self._repairs or Repairs(completion.messages, completion.verbatim)
        if not repairs.refused(error):
            return False
        if self._answer and repairs.confirmed:
            self._succeed(*self._answer)
        else:
            if not repairs.checking:
                self._withdraw_answer()
            self._first = None
            self._send_again()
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
        self._stop_listing()
        self._stop_timer()
        if self._check:
            self._check.cancel()
        if self._exchange:
            self._exchange.abort()
        del self._exchange, self._timer, self._check  # Each refers back to this.
