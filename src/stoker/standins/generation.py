"""A request with real text: it names its blocks, and computes its reply through the cache."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.standins.core import Request
from stoker.standins.samples import sample_json
from stoker.standins.spec import ModelSpec
from stoker.standins.text import absorb, find_instruction, reply_from

REPLY_TOKENS_DEFAULT = 24


class Part(Struct, gc=False):
    text: str = ""


class Message(Struct, gc=False):
    content: str | list[Part] | None = None

    def encoded(self) -> bytes:
        if isinstance(self.content, list):
            return "".join(part.text for part in self.content).encode()
        return (self.content or "").encode()


class Options(Struct, gc=False, kw_only=True):
    """The fields of a chat request that change a stand-in's reply."""

    max_tokens: int | None = None
    max_completion_tokens: int | None = None
    response_format: dict[str, Any] | None = None


class Prompt(NamedTuple):
    """Text whose whole blocks are named. `read(offset)` gives its bytes from there to the end."""

    names: list[int]
    size: int
    salt: int
    last_message: bytes
    read: Callable[[int], bytes | memoryview]


def name_blocks(names: list[int], rest: bytes | memoryview, salt: int, block_bytes: int) -> None:
    """Extend `names` over `rest`, the text that follows the blocks already named."""
    name, view = names[-1] if names else salt, memoryview(rest)
    for end in range(block_bytes, len(view) + 1, block_bytes):
        name = xxh3_64_intdigest(view[end - block_bytes : end], name)
        names.append(name)


def salt_of(cache_salt: str | None) -> int:
    return xxh3_64_intdigest(cache_salt.encode()) if cache_salt else 0


def read_prompt(messages: Sequence[Message], cache_salt: str | None, spec: ModelSpec) -> Prompt:
    contents = [message.encoded() for message in messages]
    whole, salt = memoryview(b"".join(contents)), salt_of(cache_salt)
    names: list[int] = []
    name_blocks(names, whole, salt, spec.block_bytes)
    return Prompt(names, len(whole), salt, contents[-1], lambda offset: whole[offset:])


class Generation(Request):
    def __init__(
        self, prompt: Prompt, options: Options, spec: ModelSpec, priority: int, context: str | None
    ) -> None:
        wanted, self.tag = find_instruction(prompt.last_message) or (REPLY_TOKENS_DEFAULT, "")
        self._sample = sample_json(options.response_format)
        if self._sample is not None:
            wanted = spec.tokens_in(len(self._sample))
        most = options.max_completion_tokens or options.max_tokens
        self.finish_reason = "stop"
        if most is not None and 0 < most < wanted:
            wanted, self.tag, self.finish_reason = most, "", "length"
        super().__init__(prompt.names, spec.tokens_in(prompt.size), wanted, priority, context)
        self.reply = ""
        self._prompt = prompt
        self._spec = spec

    def prompt_blocks(self, block_tokens: int) -> int:
        return self._prompt.size // self._spec.block_bytes

    def compute(self, depth: int, state: int) -> Sequence[int]:
        """The cached text is never read, so a wrong block makes a wrong reply."""
        spec, size = self._spec, self._spec.block_bytes
        states: list[int] = []
        state, tail = _absorb_blocks(state, self._prompt.read(depth * size), size, states)
        if self._sample is None:
            self.reply = reply_from(absorb(state, tail), self.reply_tokens, spec.bytes_per_token)
        else:
            self.reply = self._sample[: self.reply_tokens * spec.bytes_per_token]
        rest = tail + self.reply.encode()
        name_blocks(self.names, rest, self._prompt.salt, size)
        _absorb_blocks(state, rest, size, states)
        del self._prompt  # Its text would be most of a server's memory.
        return states


def _absorb_blocks(
    state: int, content: bytes | memoryview, size: int, states: list[int]
) -> tuple[int, bytes]:
    """Append the state after each whole block. Returns the last, and the text left over."""
    whole = len(content) - len(content) % size
    for start in range(0, whole, size):
        state = absorb(state, content[start : start + size])
        states.append(state)
    return state, bytes(content[whole:])
