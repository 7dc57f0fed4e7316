"""A chat as an append-only list of encoded messages, named by a chained hash."""

from __future__ import annotations

from array import array
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import accumulate

from xxhash import xxh3_64_intdigest

_OPENING_MESSAGES = 3
_PLACE_BYTES = 4
_WORTH_SHARING = range(1 << 10, 1 << 17)


@lru_cache(maxsize=1024)
def _one_copy(message: bytes) -> bytes:
    """Thousands of chats open with the same system prompt, and need not each hold it."""
    return message


class Transcript:
    """Each message is the JSON of one OpenAI chat message.

    `digests[n]` and `sizes[n]` describe the first `n` messages, so two chats share a prefix
    exactly where their digests agree. Chats with different seeds share none, so where one is
    placed says nothing of the other.
    """

    __slots__ = ("digests", "messages", "prompts", "sizes")

    def __init__(self, messages: Iterable[bytes] = (), seed: int = 0) -> None:
        self.messages: list[bytes] = []
        self.digests = array("Q", [seed])  # A list would take five times the memory.
        self.sizes = array("Q", [0])
        self.prompts: list[bytes] | None = None
        """For each message that is a named prompt: its place, and then its name and values."""
        for message in messages:
            self.append(message)

    def __len__(self) -> int:
        return len(self.messages)

    def append(self, message: bytes) -> None:
        if len(self.messages) < _OPENING_MESSAGES and len(message) in _WORTH_SHARING:
            message = _one_copy(message)
        self.messages.append(message)
        self.digests.append(xxh3_64_intdigest(message, self.digests[-1]))
        self.sizes.append(self.sizes[-1] + len(message))

    def extend(self, messages: list[bytes]) -> None:
        """As `append` for each, but quicker for many."""
        for message in messages[:_OPENING_MESSAGES]:
            self.append(message)
        rest, digest = messages[_OPENING_MESSAGES:], self.digests[-1]
        self.messages += rest
        self.digests.extend([digest := xxh3_64_intdigest(message, digest) for message in rest])
        self.sizes.extend(accumulate(map(len, rest), initial=self.sizes.pop()))

    def extend_known(self, messages: list[bytes], digests: array[int], sizes: array[int]) -> None:
        """As `extend`, for messages that came next in the transcript that these were of. They are
        hashed again only if what comes before them is not the same."""
        at, end = len(self.messages), len(self.messages) + len(messages)
        if not (end < len(digests) and digests[at] == self.digests[-1]):
            return self.extend(messages)
        self.messages += messages
        self.digests += digests[at + 1 : end + 1]
        self.sizes += sizes[at + 1 : end + 1]

    def starts_with(self, count: int, digest: int) -> bool:
        return count < len(self.digests) and self.digests[count] == digest

    def shared_with(self, other: Transcript) -> int:
        return shared_count(self.digests, other.digests)

    def note_prompt(self, packed: bytes) -> None:
        """The next message is a named prompt."""
        self.prompts = self.prompts or []
        self.prompts.append(len(self.messages).to_bytes(_PLACE_BYTES) + packed)

    def each_prompt(self) -> Iterator[tuple[int, bytes]]:
        for each in self.prompts or ():
            yield int.from_bytes(each[:_PLACE_BYTES]), each[_PLACE_BYTES:]

    def prompts_between(self, start: int, end: int) -> list[bytes]:
        prompts = self.prompts or []
        first, last = (bisect_left(prompts, at.to_bytes(_PLACE_BYTES)) for at in (start, end))
        return prompts[first:last]

    def prefix(self, count: int) -> Transcript:
        """A copy of the first `count` messages."""
        copy = Transcript()
        copy.messages = self.messages[:count]
        copy.digests = self.digests[: count + 1]
        copy.sizes = self.sizes[: count + 1]
        if self.prompts:
            copy.prompts = self.prompts_between(0, len(copy.messages))
        return copy


def shared_count(digests: array[int], others: array[int]) -> int:
    """How many messages two chats with these digests both begin with."""
    counts = range(1, min(len(digests), len(others)))
    return bisect_left(counts, True, key=lambda count: digests[count] != others[count])
