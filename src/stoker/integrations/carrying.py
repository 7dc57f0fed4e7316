"""Chooses the chats that go through a restart beside a framework's own history.

That history lacks what the framework has dropped from each reply, such as a signature, and knows
nothing of the server that has it cached. The chat that it continues has both. A chat is carried
while the restart's arguments still hold one of its replies. The choice changes only what is
restored and cached, and a replay reads it from the arguments.
"""

import json
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from stoker.protocol.replies import text_of

Fields = dict[str, Any]

_SAMPLE_CHARS = 64


def sample_of(reply: Fields) -> str:
    """A part of it that every framework keeps as it is. Empty if it has none."""
    if calls := reply.get("tool_calls"):
        return str(calls[-1]["id"])
    text = text_of(reply.get("content")).strip() or str(reply.get("reasoning_content") or "")
    return text[-_SAMPLE_CHARS:]


def replies_in(messages: Sequence[Fields]) -> list[Fields]:
    return [each for each in messages if each.get("role") == "assistant"]


def sample_held(messages: Sequence[Fields], args: bytes) -> str:
    """The sample of a late reply that the arguments hold, or empty. The last replies may be those
    of a turn that was stopped, so it steps back by doubling distances."""
    replies = replies_in(messages)
    distances = [1 << power for power in range(len(replies).bit_length())]
    for sample in (sample_of(replies[-each]) for each in distances):
        if sample and any(args.rfind(spelt) >= 0 for spelt in _spellings(sample)):
            return sample
    return ""


def _spellings(text: str) -> Iterator[bytes]:
    """As a string, and within a string of JSON that the agent has made itself."""
    yield (once := msgspec.json.encode(text)[1:-1])
    for inner in once.decode(), json.dumps(text)[1:-1]:
        yield msgspec.json.encode(inner)[1:-1]
