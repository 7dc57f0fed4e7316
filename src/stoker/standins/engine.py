"""A stand-in model server in the controller's own process, for simulations and tests."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing
from functools import lru_cache
from typing import Any

import msgspec

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result, Retry, Status, Timing, failed
from stoker.protocol.signals import Instance
from stoker.standins.core import FINISHED
from stoker.standins.generation import Generation, Message, Options, Prompt
from stoker.standins.runner import Runner
from stoker.standins.spec import ModelSpec, Record
from stoker.standins.tiers import Tier

_CHAT_BYTES_PER_CACHE_BYTE = 2
_CHAT_OVERHEAD_BYTES = 1024
_OK = Status.OK

_decode_message = msgspec.json.Decoder(Message).decode
_decode_options = lru_cache(maxsize=64)(msgspec.json.Decoder(Options).decode)
_encode = msgspec.json.encode


class _Chat(Prompt):
    __slots__ = ("cache_salt", "messages", "name")

    name: str
    cache_salt: str
    messages: list[bytes]


class IdleChats:
    """The chats that engines have answered lately. They save decoding and hashing the same text
    again, and change no result. Engines with one size of block can share them."""

    def __init__(self, specs: Sequence[ModelSpec]) -> None:
        cache_bytes = sum(spec.cache_tokens * spec.bytes_per_token for spec in specs)
        self._room_bytes = _CHAT_BYTES_PER_CACHE_BYTE * cache_bytes
        self._block_bytes = specs[0].block_bytes
        self._chats: OrderedDict[str, _Chat] = OrderedDict()

    def read(self, completion: Completion) -> tuple[_Chat, bytes]:
        """The request's prompt, which is no longer idle, and the text of its last message."""
        messages, salt, chat = (
            completion.messages,
            completion.cache_salt,
            self.take(completion.chat),
        )
        if chat:
            chat.messages += (new := messages[len(chat.messages) :])
        if not chat or chat.messages != messages or chat.cache_salt != salt:
            chat, new = _Chat(salt, self._block_bytes), messages
            chat.name, chat.cache_salt, chat.messages = completion.chat, salt, list(messages)
        last = _decode_message(messages[-1]).encoded()
        if len(new) > 1:
            chat.add(b"".join([_decode_message(message).encoded() for message in new[:-1]]))
        if new:
            chat.add(last)
        return chat, last

    def take(self, name: str) -> _Chat | None:
        if chat := self._chats.pop(name, None):
            self._room_bytes += chat.size + _CHAT_OVERHEAD_BYTES
        return chat

    def keep(self, chat: _Chat) -> None:
        if self._chats.setdefault(chat.name, chat) is chat:
            self._room_bytes -= chat.size + _CHAT_OVERHEAD_BYTES
        while self._room_bytes < 0:
            self.take(next(iter(self._chats)))


class _Call(asyncio.Future[Result]):
    """A request that is not streamed and has no deadline needs no task. Cancelling aborts it."""

    __slots__ = ("chat", "engine", "generation")

    engine: "StandinEngine"
    chat: _Chat
    generation: Generation

    def finish(self) -> None:
        if not self.done():
            self.set_result(self.engine._answer(self.chat, self.generation))

    def cancel(self, msg: Any = None) -> bool:
        if cancelled := super().cancel(msg):
            self.engine._runner.leave(self.generation)
        return cancelled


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
    ) -> None:
        self._config = config
        self._spec = spec
        self._loop = asyncio.get_running_loop()
        self._runner = Runner(config.name, spec, self._loop.time, wall, record, shared)
        self._chats = chats or IdleChats([spec])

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
        )

    def complete(self, completion: Completion) -> Awaitable[Result]:
        try:
            (chat, last), options = (
                self._chats.read(completion),
                _decode_options(completion.options),
            )
        except msgspec.DecodeError as error:
            return _refuse("BadRequest", str(error))
        generation = Generation(chat, last, options, self._spec, completion.priority, chat.name)
        if refusal := self._runner.refusal(generation):
            return _refuse("ContextTooLong", refusal)
        if completion.on_text or completion.timeout_s is not None:
            return self._supervise(completion, chat, generation)
        return self._call(chat, generation)

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        for order in orders:
            if isinstance(order, Rank):
                self._runner.core.rank(order.chat, order.rank)
            else:
                self._runner.core.release(order.chat)

    def drop_cache(self) -> None:
        self._runner.core.drop_cache()

    async def close(self) -> None:
        """It holds nothing but memory."""

    def _call(self, chat: _Chat, generation: Generation) -> _Call:
        call = _Call(loop=self._loop)
        call.engine, call.chat, call.generation = self, chat, generation
        self._runner.watch(generation, FINISHED, call.finish)
        self._runner.submit(generation)
        return call

    async def _supervise(
        self, completion: Completion, chat: _Chat, generation: Generation
    ) -> Result:
        try:
            async with asyncio.timeout(completion.timeout_s):
                if completion.on_text is None:
                    return await self._call(chat, generation)
                async with aclosing(self._runner.stream(generation)) as pieces:
                    async for piece in pieces:
                        completion.on_text(piece)
        except TimeoutError:
            return failed("Timeout", f"no reply within {completion.timeout_s} s", Retry.COUNTED)
        return self._answer(chat, generation)

    def _answer(self, chat: _Chat, generation: Generation) -> Result:
        value = _encode({"role": "assistant", "content": generation.reply})
        chat.messages.append(value)
        self._chats.keep(chat)
        timing = Timing(
            prompt_tokens=generation.prompt_tokens,
            cached_tokens=generation.cached_tokens,
            output_tokens=generation.reply_tokens,
        )
        return Result(_OK, value, timing, finish_reason=generation.finish_reason)


async def _refuse(kind: str, message: str) -> Result:
    return failed(kind, message)
