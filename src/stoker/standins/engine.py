"""A stand-in model server in the controller's own process, for simulations and tests."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Sequence
from contextlib import aclosing
from functools import partial
from typing import NamedTuple

import msgspec

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result, Retry, Status, Timing, failed
from stoker.protocol.signals import Instance
from stoker.standins.generation import Generation, Message, Options, Prompt, name_blocks, salt_of
from stoker.standins.runner import Runner
from stoker.standins.spec import ModelSpec, Record
from stoker.standins.tiers import Tier

CHATS_MAX = 512

_decode_message = msgspec.json.Decoder(Message).decode
_decode_options = msgspec.json.Decoder(Options).decode


class _Seen(NamedTuple):
    """A chat's last prompt. It saves hashing that text again, and changes no result."""

    messages: list[bytes]
    names: list[int]
    size: int
    salt: int


class StandinEngine:
    """An `Engine` that keeps the running loop's time."""

    def __init__(
        self,
        config: InstanceConfig,
        spec: ModelSpec,
        wall: Callable[[], float],
        record: Callable[[Record], None] | None = None,
        shared: Tier | None = None,
    ) -> None:
        self._config = config
        self._spec = spec
        self._runner = Runner(config.name, spec, _loop_time, wall, record, shared)
        self._seen: OrderedDict[str, _Seen] = OrderedDict()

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

    async def complete(self, completion: Completion) -> Result:
        try:
            prompt, options = self._read(completion), _decode_options(completion.options)
        except msgspec.DecodeError as error:
            return failed("BadRequest", str(error))
        generation = Generation(prompt, options, self._spec, completion.priority, completion.chat)
        if refusal := self._runner.refusal(generation):
            return failed("ContextTooLong", refusal)
        try:
            async with asyncio.timeout(completion.timeout_s):
                await self._generate(generation, completion.on_text)
        except TimeoutError:
            return failed("Timeout", f"no reply within {completion.timeout_s} s", Retry.COUNTED)
        timing = Timing(
            prompt_tokens=generation.prompt_tokens,
            cached_tokens=generation.cached_tokens,
            output_tokens=generation.reply_tokens,
        )
        value = msgspec.json.encode({"role": "assistant", "content": generation.reply})
        return Result(Status.OK, value, timing, finish_reason=generation.finish_reason)

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        for order in orders:
            if isinstance(order, Rank):
                self._runner.core.rank(order.chat, order.rank)
            else:
                self._runner.core.release(order.chat)
                self._seen.pop(order.chat, None)

    def drop_cache(self) -> None:
        self._runner.core.drop_cache()

    async def close(self) -> None:
        self._seen.clear()

    async def _generate(
        self, generation: Generation, on_text: Callable[[str], None] | None
    ) -> None:
        if on_text is None:
            return await self._runner.complete(generation)
        async with aclosing(self._runner.stream(generation)) as pieces:
            async for piece in pieces:
                on_text(piece)

    def _read(self, completion: Completion) -> Prompt:
        messages, salt = list(completion.messages), salt_of(completion.cache_salt)
        seen = self._seen.pop(completion.chat, None)
        if not seen or seen.salt != salt or messages[: len(seen.messages)] != seen.messages:
            seen = _Seen([], [], 0, salt)
        contents = {n: _content(messages[n]) for n in range(len(seen.messages), len(messages))}
        size = seen.size + sum(map(len, contents.values()))
        read = partial(_read_from, messages, contents, size)
        block_bytes = self._spec.block_bytes
        name_blocks(seen.names, read(len(seen.names) * block_bytes), salt, block_bytes)
        self._seen[completion.chat] = _Seen(messages, seen.names, size, salt)
        if len(self._seen) > CHATS_MAX:
            self._seen.popitem(last=False)
        last = contents.get(len(messages) - 1) or _content(messages[-1])
        return Prompt(seen.names.copy(), size, salt, last, read)


def _loop_time() -> float:
    return asyncio.get_running_loop().time()


def _content(message: bytes) -> bytes:
    return _decode_message(message).encoded()


def _read_from(messages: list[bytes], contents: dict[int, bytes], size: int, offset: int) -> bytes:
    """The prompt from `offset` on, decoding only the messages that it needs."""
    index, parts = len(messages), []
    while size > offset:
        index -= 1
        if index not in contents:
            contents[index] = _content(messages[index])
        parts.append(contents[index])
        size -= len(parts[-1])
    return b"".join(reversed(parts))[offset - size :]
