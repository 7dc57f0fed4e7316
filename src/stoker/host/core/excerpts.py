"""A result or a message usually goes into a chat. Its journal entry then points at that copy."""

from typing import cast

from stoker.protocol.outcomes import Entry

VALUE_BYTES_MIN = 768
ENTRIES_MAX = 32
"""How many of an agent's latest results are looked for in its next prompt."""
_EDGE_BYTES = 96
"""At each end of a value. They hold its other fields, which the message seldom has."""
_PROBE_BYTES = 32


class Excerpt:
    """Stands in for a value whose middle is part of a message."""

    __slots__ = ("_edges", "_end", "_message", "_start")

    def __init__(self, value: bytes, message: bytes, start: int) -> None:
        self._edges = value[:_EDGE_BYTES] + value[-_EDGE_BYTES:]
        self._message, self._start = message, start
        self._end = start + len(value) - 2 * _EDGE_BYTES

    def __len__(self) -> int:
        return self._end - self._start + 2 * _EDGE_BYTES

    def __bytes__(self) -> bytes:
        middle = self._message[self._start : self._end]
        return self._edges[:_EDGE_BYTES] + middle + self._edges[_EDGE_BYTES:]


def share(entries: list[Entry], messages: list[bytes]) -> None:
    """A much longer message is passed over: the excerpt would keep it after its chat has gone."""
    for entry in entries:
        value = entry.value
        probe = value[_EDGE_BYTES : _EDGE_BYTES + _PROBE_BYTES]
        for message in messages:
            end = max(len(message) - len(value) + 2 * _EDGE_BYTES + _PROBE_BYTES, 0)
            if len(message) < 2 * len(value) and (start := message.find(probe, 0, end)) >= 0:
                middle = value[_EDGE_BYTES:-_EDGE_BYTES]
                if message.startswith(middle, start):
                    entry.value = cast(bytes, Excerpt(value, message, start))
                    break
