"""Chats that have the sizes, digests and blocks of real ones, and no text."""

from array import array
from collections.abc import Sequence

from xxhash import xxh3_64_intdigest

from stoker.protocol.transcript import Transcript
from stoker.standins.spec import ModelSpec

_WRAPPING_BYTES = len(b'{"role":"","content":""}')


class BlankMessage(bytes):
    """A few bytes of JSON that claim the length of a whole message. Two are equal only if all the
    messages before them are too."""

    size: int
    tokens: int
    end: int
    """The chat's tokens, up to and with its own."""
    names: Sequence[int]
    """Those of the chat's blocks, at least as far as `end`."""

    def __len__(self) -> int:
        return self.size


class BlankChat:
    def __init__(self, name: str, spec: ModelSpec, cache_salt: str = "") -> None:
        self.name = name
        self.cache_salt = cache_salt
        self._salt = xxh3_64_intdigest(cache_salt.encode()) >> 1 if cache_salt else 0
        self.home: str | None = None
        self._spec = spec
        self.clear()

    def clear(self) -> None:
        self.transcript = Transcript()
        self.home_count = 0
        """The messages that its home has."""
        self.tokens = 0
        self._names = array("Q")

    def add(self, label: str, tokens: int) -> None:
        self.transcript.append(self.compose("user", label, tokens))

    def tokens_up_to(self, count: int) -> int:
        """Of its first `count` messages."""
        last = self.transcript.messages[count - 1]
        assert isinstance(last, BlankMessage)
        return last.end

    def compose(self, role: str, label: str, tokens: int) -> BlankMessage:
        """The next message, which the caller appends. `label` stands for its text."""
        spec, names = self._spec, self._names
        described = f"{label} {tokens} {spec.block_tokens} {spec.bytes_per_token}"
        digest = xxh3_64_intdigest(described.encode(), self.transcript.digests[-1]) >> 1
        self.tokens += tokens
        salted = digest ^ self._salt
        names.extend(range(salted + len(names), salted + self.tokens // spec.block_tokens))
        message = BlankMessage(b'{"id":%d}' % digest)
        message.size = _WRAPPING_BYTES + len(role) + tokens * spec.bytes_per_token
        message.tokens, message.end, message.names = tokens, self.tokens, names
        return message
