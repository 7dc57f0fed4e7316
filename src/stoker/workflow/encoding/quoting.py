"""A restart's arguments quote the texts that a chat beside them already holds.

A framework's history has nearly all the text of the chat that it continues. With quotes, a host
stores, loads and sends that text once. A quote is made only where the bytes are equal, so the next
run gets exactly the arguments that were written. See journal/restart-at-each-turn.md.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct

QUOTE_BYTES_MIN, FIELD_BYTES_MIN = 256, 8000
_PROBE_BYTES = 48
_NEAR_BYTES = 16_000
"""A message is looked for this far beyond the one before it."""
_FAR_SEARCHES = 32
"""At doubling counts of misses it is also looked for in all the rest, which may fail so often."""
_DEPTH_MAX = 6

_decode_object = msgspec.json.Decoder(dict[str, Raw]).decode
_decode_array = msgspec.json.Decoder(list[Raw]).decode


class _Piece(Struct, array_like=True, omit_defaults=True, gc=False):
    """Some of a field's JSON as it is, and then a part of a message."""

    text: str
    chat: int = 0
    step: int = 0
    """From the message that was last quoted, so that a history which slides keeps its pieces."""
    start: int = 0
    end: int = 0
    is_escaped: bool = False
    """It is within a string of JSON that the agent has made itself."""


class Quoted(Struct):
    fields: dict[str, list[_Piece]]
    keys: list[str]
    """Those of the chats."""


class _Match(NamedTuple):
    at: int
    size: int
    chat: int
    place: int
    start: int
    end: int
    is_escaped: bool


def quote(fields: Mapping[str, Raw], chats: Mapping[str, Sequence[bytes]]) -> Quoted:
    """It has only the fields that gain by it. `chats` are by key."""
    quoted = Quoted({}, [*chats])
    for name, field in fields.items():
        if len(field) >= FIELD_BYTES_MIN:
            data = bytes(field)
            found = (it for n, its in enumerate(chats.values()) for it in _matches(data, n, its))
            if len(pieces := [*_pieces(data, sorted(found))]) > 1:
                quoted.fields[name] = pieces
    return quoted


def unquote(quoted: Quoted, chats: Mapping[str, Sequence[bytes]]) -> dict[str, Raw]:
    messages, fields = [chats[key] for key in quoted.keys], dict[str, Raw]()
    for name, pieces in quoted.fields.items():
        parts, place = list[bytes | memoryview](), 0
        for piece in pieces:
            parts.append(piece.text.encode())
            if piece.end:
                place += piece.step
                text = memoryview(messages[piece.chat][place])[piece.start : piece.end]
                parts.append(_escaped(bytes(text)) if piece.is_escaped else text)
        fields[name] = Raw(b"".join(parts))
    return fields


def _escaped(json: bytes) -> bytes:
    return json.replace(b"\\", b"\\\\").replace(b'"', b'\\"')


def _pieces(data: bytes, matches: list[_Match]) -> Iterator[_Piece]:
    """Each match begins and ends with an ASCII character, so what lies between is whole text."""
    done = last = 0
    for at, size, chat, place, start, end, is_escaped in matches:
        if at >= done:
            yield _Piece(data[done:at].decode(), chat, place - last, start, end, is_escaped)
            done, last = at + size, place
    yield _Piece(data[done:].decode())


def _matches(data: bytes, chat: int, messages: Sequence[bytes]) -> Iterator[_Match]:
    """A history keeps its messages' order, though not that of the texts within one."""
    is_escaped, done, misses, failures = data.startswith(b'"'), 0, 0, 0
    for place, message in enumerate(messages):
        since, start = done, 0
        for text in _texts_in(message) if len(message) > QUOTE_BYTES_MIN else ():
            start = message.find(text[:_PROBE_BYTES], start)
            if not message.startswith(text, start):
                start = message.find(text)
            spelt = _escaped(text) if is_escaped else text
            end = since + 2 * len(message) + _NEAR_BYTES
            if (at := _find(data, spelt, done, end)) < 0 and since < done:
                at = _find(data, spelt, since, end)
            if at < 0 and (misses := misses + 1).bit_count() == 1 and failures < _FAR_SEARCHES:
                at = data.find(spelt, since)
                misses, failures = misses * (at < 0), failures + (at < 0)
            if at >= 0:
                yield _Match(at, len(spelt), chat, place, start, start + len(text), is_escaped)
                done = max(done, at + len(spelt))


def _find(data: bytes, text: bytes, start: int, end: int) -> int:
    """Preparing a search for a long text takes far longer than comparing it."""
    at = data.find(text[:_PROBE_BYTES], start, end)
    return at if at < 0 or data.startswith(text, at) else data.find(text, at, end + len(text))


def _texts_in(json: bytes | Raw, depth: int = _DEPTH_MAX) -> Iterator[bytes]:
    """Its long strings, as they are spelt."""
    first = bytes(memoryview(json)[:1])
    if first == b'"':
        yield bytes(json)
    elif depth and first in b"{[":
        for part in _decode_object(json).values() if first == b"{" else _decode_array(json):
            if len(part) >= QUOTE_BYTES_MIN:
                yield from _texts_in(part, depth - 1)
