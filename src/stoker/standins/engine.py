"""A stand-in model server in the controller's own process, for simulations and tests."""

import asyncio
from array import array
from bisect import bisect_right
from collections import OrderedDict, deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing
from functools import lru_cache, partial
from itertools import takewhile
from operator import eq
from typing import Any

import msgspec

from stoker.config import InstanceConfig
from stoker.control.executors import Completion, ListedTokens
from stoker.policy.interface import Evict, Rank
from stoker.protocol.deltas import Delta, ToolDelta
from stoker.protocol.outcomes import OutcomeStatus, Result, Retry, Timing, failed
from stoker.protocol.signals import Instance
from stoker.standins.core import FINISHED, EngineCore
from stoker.standins.generation import (
    PromptText,
    SamplingOptions,
    TextGeneration,
    TextMessage,
    begun_in,
)
from stoker.standins.pacing import OnMade, Pacer
from stoker.standins.runner import STREAM_PIECES, CoreDriver
from stoker.standins.spec import ModelSpec, Record
from stoker.standins.tiers import Tier
from stoker.standins.tokens import text_of, token_ids

_CHAT_BYTES_PER_CACHE_BYTE = 4
_CHAT_OVERHEAD_BYTES = 1024
_OK = OutcomeStatus.OK
_ONE_TOKEN = SamplingOptions(max_tokens=1)
_TOKENIZED_MAX = 8
"""As in the adapter for vLLM."""

_decode_message = msgspec.json.Decoder(TextMessage).decode
_decode_options = lru_cache(maxsize=64)(msgspec.json.Decoder(SamplingOptions).decode)
_encode = msgspec.json.encode


class _ReadPrompt(PromptText):
    """A prompt with the messages that it was read from."""

    __slots__ = ("_ends", "_messages", "cache_salt", "name")

    def __init__(self, name: str, cache_salt: str, block_bytes: int) -> None:
        super().__init__(cache_salt, block_bytes)
        self.name = name
        self.cache_salt = cache_salt
        self._messages: list[bytes] = []
        self._ends = array("q", [0])
        """The size of the text of the first so many messages."""

    def become(self, messages: Sequence[bytes]) -> bytes:
        """Read what differs from the messages that it has. Returns the text of the last."""
        ends, known = self._ends, len(self._messages)
        self._messages += messages[known:]
        if self._messages != messages:
            same = len(list(takewhile(bool, map(eq, self._messages[:known], messages))))
            self.keep_blocks_within(ends[same])
            known = bisect_right(ends, self.size, hi=same + 1) - 1
            del ends[known + 1 :]
            self._messages = list(messages)
        contents = []
        for message in messages[known:]:
            contents.append(content := _decode_message(message).encoded())
            ends.append(ends[-1] + len(content))
        self.add(b"".join(contents)[self.size - ends[known] :])
        return contents[-1] if contents else _decode_message(messages[-1]).encoded()

    def end_with(self, reply: bytes) -> None:
        """The text of this message has joined it already."""
        self._messages.append(reply)
        self._ends.append(self.size)


class IdleChats:
    """The chats that engines have answered lately. They save decoding and hashing the same text
    again, and change no result. Engines with one size of block can share them."""

    def __init__(self, specs: Sequence[ModelSpec]) -> None:
        cache_bytes = sum(spec.cache_tokens * spec.bytes_per_token for spec in specs)
        self._room_bytes = _CHAT_BYTES_PER_CACHE_BYTE * cache_bytes
        self._block_bytes = specs[0].block_bytes
        self._chats: OrderedDict[str, _ReadPrompt] = OrderedDict()

    def take(self, name: str, cache_salt: str) -> _ReadPrompt:
        """It is no longer idle. One that is not here starts empty."""
        chat = self.remove(name)
        if chat and chat.cache_salt == cache_salt:
            return chat
        return _ReadPrompt(name, cache_salt, self._block_bytes)

    def keep(self, chat: _ReadPrompt) -> None:
        if self._chats.setdefault(chat.name, chat) is chat:
            self._room_bytes -= chat.size + _CHAT_OVERHEAD_BYTES
        while self._room_bytes < 0:
            self.remove(next(iter(self._chats)))

    def remove(self, name: str) -> _ReadPrompt | None:
        if chat := self._chats.pop(name, None):
            self._room_bytes += chat.size + _CHAT_OVERHEAD_BYTES
        return chat


class Tokenizer:
    """What `/tokenize` costs an adapter, which keeps the ids of its last few prompts."""

    def __init__(self, spec: ModelSpec) -> None:
        self._spec = spec
        self._digests: deque[int] = deque(maxlen=_TOKENIZED_MAX)

    def delay_s(self, digest: int, tokens: int) -> float:
        if known := digest in self._digests:
            self._digests.remove(digest)
        self._digests.append(digest)
        return 0.0 if known else self._spec.delay_ms(tokens) * self._spec.time_factor / 1000


class _StandinCall(asyncio.Future[Result]):
    """A request that is not streamed needs no task. Cancelling it aborts the request."""

    __slots__ = ("_chat", "_engine", "_generation", "_timer")

    def start(
        self,
        engine: "StandinEngine",
        chat: _ReadPrompt,
        generation: TextGeneration,
        timeout_s: float | None,
    ) -> None:
        self._engine, self._chat, self._generation = engine, chat, generation
        self._timer: asyncio.TimerHandle | None = None
        if timeout_s is not None:
            self._timer = self.get_loop().call_later(timeout_s, self._time_out, timeout_s)
        engine._runner.watch(generation, FINISHED, self._finish)
        engine._runner.submit(generation)

    def cancel(self, msg: Any = None) -> bool:
        if not self.done():
            if self._timer:
                self._timer.cancel()
            self._engine._runner.leave(self._generation)
        return super().cancel(msg)

    def _finish(self) -> None:
        if self._timer:
            self._timer.cancel()
        self.set_result(self._engine._answer(self._chat, self._generation))

    def _time_out(self, timeout_s: float) -> None:
        self._engine._runner.leave(self._generation)
        self.set_result(_timed_out(timeout_s))


class _Deltas:
    """A `Listener` that tells a controller of each piece."""

    def __init__(self, generation: TextGeneration, on_text: Callable[[Delta], None]) -> None:
        self.ended = asyncio.Event()
        self._generation = generation
        self._on_text = on_text

    def hear(self, pieces: list[str], begin: int, end: int) -> None:
        generation, split = self._generation, self._generation.content_tokens
        if begin < split:
            self._on_text("".join(pieces[begin : min(end, split)]))
        if end > split:
            named = (generation.call_id, generation.tool) if begin <= split else ("", "")
            self._on_text(ToolDelta(0, *named, "".join(pieces[max(begin, split) : end])))
        if end == generation.reply_tokens:
            self.ended.set()


class StandinEngine:
    """An `Engine` that keeps the running loop's time."""

    def __init__(
        self,
        config: InstanceConfig,
        spec: ModelSpec,
        wall: Callable[[], float],
        record: Callable[[Record], None] | None = None,
        shared: Tier | None = None,
        chats: IdleChats | None = None,
        on_made: OnMade | None = None,
    ) -> None:
        self._config = config
        self._spec = spec
        self._loop = asyncio.get_running_loop()
        self._runner = CoreDriver(config.name, spec, self._loop.time, wall, record, shared)
        self._pacer = Pacer(self._runner, on_made)
        self._chats = chats or IdleChats([spec])
        self._tokenizer = Tokenizer(spec)

    async def describe(self) -> Instance:
        config, spec = self._config, self._spec
        cache_tokens = config.cache_tokens or spec.cache_tokens
        return Instance(
            config.name,
            config.pool,
            config.slots,
            cache_tokens,
            spec.block_tokens,
            spec.takes_hints,
            spec.host_blocks * spec.block_tokens,
            spec.cache_tokens,
            store_tokens=config.store_tokens,
        )

    def complete(self, completion: Completion) -> Awaitable[Result]:
        chat, begun = self._chats.take(completion.chat, completion.cache_salt), None
        try:
            last, options = chat.become(completion.messages), _decode_options(completion.options)
            if options.continue_final_message:
                begun = begun_in(_contents(completion), options)
        except msgspec.DecodeError as error:
            return _refuse("BadRequest", str(error))
        spec, priority = self._spec, completion.priority
        generation = TextGeneration(chat, last, options, spec, priority, chat.name, begun)
        if refusal := self._runner.refusal(generation):
            return _refuse("ContextTooLong", refusal)
        if completion.on_text:
            return self._stream(chat, generation, completion.on_text, completion)
        call = _StandinCall(loop=self._loop)
        call.start(self, chat, generation, completion.timeout_s)
        return call

    async def prefill(self, completion: Completion, digest: int, tokens: int) -> Result | None:
        spec = self._spec
        if not spec.takes_ids:
            return None
        try:
            text = b"".join(_contents(completion))
        except msgspec.DecodeError:
            return None
        await asyncio.sleep(self._tokenizer.delay_s(digest, spec.tokens_in(len(text))))
        prompt = PromptText(completion.cache_salt, spec.block_bytes)
        prompt.add(text[: tokens * spec.bytes_per_token])
        generation = TextGeneration(
            prompt, b"", _ONE_TOKEN, spec, completion.priority, completion.chat
        )
        generation.as_ids, finished = True, asyncio.Event()
        if self._runner.refusal(generation):
            return None
        self._runner.watch(generation, FINISHED, finished.set)
        self._runner.submit(generation)
        try:
            await finished.wait()
        finally:
            self._runner.leave(generation)
        return Result(_OK, b"", _counts(generation))

    def can_interrupt(self, options: bytes) -> bool:
        return self._spec.engine == "batched" and self._spec.takes_ids

    async def tokenize(self, completion: Completion) -> list[int] | None:
        """Each message begins a token."""
        *prompt, begun = _contents(completion)
        spec = self._spec
        tokens = [0] * spec.tokens_in(sum(map(len, prompt))) + token_ids(
            begun, spec.bytes_per_token
        )
        await asyncio.sleep(spec.delay_ms(len(tokens)) * spec.time_factor / 1000)
        return tokens

    async def detokenize(self, tokens: list[int]) -> str | None:
        return text_of(tokens).decode(errors="replace")

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        for order in orders:
            if isinstance(order, Rank):
                self._runner.core.rank(order.chat, order.rank)
            else:
                self._runner.core.release(order.chat)
                self._chats.remove(order.chat)

    @property
    def core(self) -> EngineCore:
        return self._runner.core

    def drop_cache(self) -> None:
        self._runner.core.drop_cache()

    async def close(self) -> None:
        """It holds nothing but memory."""

    async def _stream(
        self,
        chat: _ReadPrompt,
        generation: TextGeneration,
        on_text: Callable[[Delta], None],
        completion: Completion,
    ) -> Result:
        timeout_s, pieces = completion.timeout_s, STREAM_PIECES
        if (listed := completion.listed) is not None:
            listed.tokens, listed.prompt_tokens = [], generation.prompt_tokens
            on_text = partial(self._list, listed, on_text)
            pieces = pieces if completion.is_watched and completion.is_watched() else 1
        try:
            async with asyncio.timeout(timeout_s):
                if self._spec.by_token:
                    await self._tell_tokens(generation, on_text)
                else:
                    await self._tell_pieces(generation, on_text, pieces)
        except TimeoutError:
            return _timed_out(timeout_s)
        return self._answer(chat, generation)

    def _list(self, listed: ListedTokens, on_text: Callable[[Delta], None], delta: Delta) -> None:
        if isinstance(delta, str):
            listed.tokens += token_ids(delta.encode(), self._spec.bytes_per_token)
        on_text(delta)

    async def _tell_pieces(
        self, generation: TextGeneration, on_text: Callable[[Delta], None], count: int
    ) -> None:
        async with aclosing(self._runner.stream(generation, count)) as pieces:
            async for piece in pieces:
                on_text(piece)

    async def _tell_tokens(
        self, generation: TextGeneration, on_text: Callable[[Delta], None]
    ) -> None:
        self._pacer.submit(generation, deltas := _Deltas(generation, on_text))
        try:
            await deltas.ended.wait()
        finally:
            self._pacer.leave(generation)

    def _answer(self, chat: _ReadPrompt, generation: TextGeneration) -> Result:
        value = _encode(generation.message())
        chat.end_with(value)
        self._chats.keep(chat)
        return Result(_OK, value, _counts(generation), finish_reason=generation.finish_reason)


def _contents(completion: Completion) -> list[bytes]:
    return [_decode_message(message).encoded() for message in completion.messages]


def _counts(generation: TextGeneration) -> Timing:
    return Timing(
        prompt_tokens=generation.prompt_tokens,
        cached_tokens=generation.cached_tokens,
        output_tokens=generation.reply_tokens,
    )


async def _refuse(kind: str, message: str) -> Result:
    return failed(kind, message)


def _timed_out(timeout_s: float | None) -> Result:
    return failed("Timeout", f"no reply within {timeout_s} s", Retry.COUNTED)
