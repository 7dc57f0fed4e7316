"""The text that stand-ins read and write, and what they must answer.

A prompt is its messages' contents laid end to end; roles add nothing. It has one token for each
`bytes_per_token` bytes of UTF-8, rounded up.
"""

import re
import struct
from functools import cache
from hashlib import shake_128
from zlib import crc32

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.standins.source import source

BYTES_PER_TOKEN = 4

_VOCABULARY_WORDS = 1 << 16
_CORPUS_WORDS = 1 << 20
_STAMP_CHARS = 13
_LETTERS = (b"abcdefghijklmnopqrstuvwxyz" * 10)[:256]
_INSTRUCTION = re.compile(rb"<<(\d{1,9})(?:\+(\d{1,9}))? ([^<>]*)>>")


@cache
def _corpus() -> str:
    """About 5 MB. A word carries two bytes of entropy in five, which bounds compression."""
    letters = shake_128(b"letters").digest(6 * _VOCABULARY_WORDS).translate(_LETTERS).decode()
    words = [letters[6 * i : 6 * i + 2 + i % 5] for i in range(_VOCABULARY_WORDS)]
    picks = struct.unpack(f"<{_CORPUS_WORDS}H", shake_128(b"words").digest(2 * _CORPUS_WORDS))
    return " ".join([words[pick] for pick in picks])


def text(seed: int | str, tokens: int, bytes_per_token: int = BYTES_PER_TOKEN) -> str:
    """Exactly `tokens` of lower-case ASCII. It opens with a stamp of the seed, so that texts of
    different seeds differ from their first bytes. Fewer tokens give a prefix of more."""
    corpus, size = _corpus(), tokens * bytes_per_token
    stamp = xxh3_64_intdigest(str(seed).encode())
    head, start = (stamp >> 16).to_bytes(6).hex(), stamp % len(corpus)
    words = corpus[start : start + size - _STAMP_CHARS] if size > _STAMP_CHARS else ""
    made = f"{head} {words}"
    while len(made) < size:
        made += corpus[: size - len(made)]
    return made[:size]


def written(seed: int | str, tokens: int, bytes_per_token: int, as_source: bool) -> str:
    """Source code, or else made-up words."""
    if as_source:
        return source(seed, tokens * bytes_per_token)
    return text(seed, tokens, bytes_per_token)


class Instruction(Struct, frozen=True, gc=False):
    reply_tokens: int
    tag: str
    tool: int | None = None


def instruction(reply_tokens: int, tag: str = "", tool: int | None = None) -> str:
    """Put this anywhere in a request's last message. It counts as prompt text like any other.

    The tag names the request in the server's records, and may not hold `<` or `>`. `tool` is the
    index, among those that the request offers, of a tool for the reply to call.
    """
    return f"<<{reply_tokens}{'' if tool is None else f'+{tool}'} {tag}>>"


def find_instruction(content: bytes) -> Instruction | None:
    start = content.rfind(b"<<")
    found = _INSTRUCTION.match(content, start) if start >= 0 else None
    if found is None:
        return None
    return Instruction(int(found[1]), found[3].decode(), int(found[2]) if found[2] else None)


absorb = crc32
"""The model's state after reading more text from a state. Where the text is cut makes no
difference. A reply is the `text` whose seed is the state at the prompt's end."""


class Conversation:
    """The reference: what a stand-in must answer, worked out with no cache and no blocks."""

    __slots__ = ("bytes_per_token", "size", "source_text", "state")

    def __init__(self, bytes_per_token: int = BYTES_PER_TOKEN, source_text: bool = False) -> None:
        self.source_text = source_text
        self.bytes_per_token = bytes_per_token
        self.size = 0
        self.state = 0

    @property
    def tokens(self) -> int:
        return -(-self.size // self.bytes_per_token)

    def add(self, content: str) -> None:
        encoded = content.encode()
        self.size += len(encoded)
        self.state = absorb(encoded, self.state)

    def reply(self, tokens: int) -> str:
        """The reply to all that was added. It joins the conversation."""
        reply = written(self.state, tokens, self.bytes_per_token, self.source_text)
        self.add(reply)
        return reply
