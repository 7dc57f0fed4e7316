"""A session's events as a stream, and that stream as server-sent events."""

import asyncio
from collections.abc import AsyncGenerator, Iterable

import msgspec
from msgspec.structs import replace

from stoker.api.bodies import (
    STREAM_ITEMS,
    Emitted,
    StreamItem,
    TextCursor,
    on_one_line,
    present_events,
    present_status,
)
from stoker.api.live import TextReader, update_in
from stoker.protocol.entrances import Entrance
from stoker.protocol.requests import Events, LiveUpdate, Provisional, ReadEvents, Reply, Sessions

HEARTBEAT_S = 30.0
"""A quiet stream carries a comment this often, which keeps proxies from closing it."""

STREAM_HEADERS = {
    "Content-Type": "text/event-stream",
    "Cache-Control": "no-cache",
    "X-Accel-Buffering": "no",
}
HEARTBEAT = b":\n\n"
GENERATION_HEADER = "Stoker-Generation"
EVENT_AT_HEADER = "Stoker-Event-At"
"""On a request with a cursor: the `at` of that event."""
DELETED_ID = "deleted"
DELETED = b"event: deleted\nid: %b\ndata: {}\n\n" % DELETED_ID.encode()
"""It has an id so that a reader which reconnects by itself does not go on in the next session."""

CURSOR_CHARS_MAX = 4000
"""It must fit in a header. The calls that it leaves out start over if the stream is resumed."""
_PUSHED_MAX = 1000
_PIECE, _LAST_PIECE = b"event: tokens\n:more\ndata: ", b"event: tokens\nid: "
"""How their frames begin. The comment marks a piece that only the `id` of a later one covers."""
_OWNER = b":owner "
"""A comment, since a reader may as well stay where it is."""

_encode = msgspec.json.Encoder().encode
_DECODERS = {name: msgspec.json.Decoder(kind).decode for name, kind in STREAM_ITEMS.items()}
_decode_piece = _DECODERS[b"tokens"]
_NAMES = {kind: name for name, kind in STREAM_ITEMS.items()}


def items_of(update: LiveUpdate | None) -> list[StreamItem]:
    return [] if update is None else [*update.pieces, TextCursor(update.cursor)]


def advance(request: ReadEvents, reply: Reply) -> tuple[list[StreamItem], ReadEvents | None]:
    """What a reply adds to a stream, and the next request, unless that was the end."""
    assert isinstance(reply, Events)
    after = reply.events[-1].seq if reply.events else request.after
    status = present_status(reply.status)
    batch: list[StreamItem] = [*items_of(reply.live), *present_events(reply)]
    if status.stopped and after >= status.events:
        return [*batch, status], None
    return batch, replace(
        request,
        after=after,
        cursor_at=reply.events[-1].at if reply.events else request.cursor_at,
        wait_s=HEARTBEAT_S,
        generation=request.generation or status.generation,
    )


async def follow(sessions: Sessions, first: ReadEvents) -> AsyncGenerator[list[StreamItem]]:
    """Yield batches: the first at once, and an empty one for each heartbeat."""
    request: ReadEvents | None = first
    if first.tokens_after is None:
        while request:
            batch, request = advance(request, await sessions.ask(request))
            yield batch
        return
    pushed, news = list[StreamItem](), asyncio.Event()

    def show(update: LiveUpdate) -> bool:
        if has_room := len(pushed) < _PUSHED_MAX:
            pushed.extend(items_of(update))
            news.set()
        return has_room

    reader = TextReader(first.tokens_after, show)
    while request:
        poll = asyncio.ensure_future(reader.poll(sessions.ask, request, update_in))
        poll.add_done_callback(lambda _: news.set())
        try:
            while pushed or not poll.done():
                if pushed:
                    batch, pushed[:] = pushed[:], []
                    yield batch
                else:
                    await news.wait()
                    news.clear()
        finally:
            if not poll.cancel() and not poll.cancelled():
                poll.exception()  # If the reader has left, nobody else looks at it.
        batch, request = advance(request, poll.result())
        yield batch


class FrameWriter:
    """An `id` names the last event, with its generation and time, so a stream resumes after no
    other event. On a stream with live text, the text's cursor follows."""

    __slots__ = ("_event", "_generation", "_text")

    def __init__(self, generation: str, after: int = 0, at: float = 0.0) -> None:
        self._generation, self._text = generation.encode(), b""
        self._event = b"%d@%b@%r" % (after, self._generation, at)

    def encode(self, items: Iterable[StreamItem]) -> bytes:
        frames, pieces = list[bytes](), list[Provisional]()
        for item in items:
            if type(item) is Provisional:
                pieces.append(item)
            elif type(item) is TextCursor:
                frames.append(self.encode_text(pieces, item.value))
                pieces.clear()
            elif type(item) is Entrance:
                frames.append(b"%b%b %b\n\n" % (_OWNER, item.address.encode(), item.id.encode()))
            else:
                data, id = on_one_line(_encode(item)), b""  # A line break would end the field.
                if type(item) is Emitted:
                    self._event = b"%d@%b@%r" % (item.seq, self._generation, item.at)
                    id = b"id: %b%b\n" % (self._event, self._text)
                frames += b"event: %b\n%bdata: " % (_NAMES[type(item)], id), data, b"\n\n"
        return b"".join(frames) or HEARTBEAT

    def encode_text(self, pieces: list[Provisional], cursor: str) -> bytes:
        if len(cursor) > CURSOR_CHARS_MAX:
            cursor = cursor[:CURSOR_CHARS_MAX].rpartition(",")[0]
        is_first, self._text = not self._text, b"@" + cursor.encode()
        if not pieces:  # Without any cursor, a viewer who reconnects would pass for a new one.
            return b":\nid: %b%b\n\n" % (self._event, self._text) if is_first else b""
        last = b"%b%b%b\ndata: %b\n\n" % (_LAST_PIECE, self._event, self._text, _encode(pieces[-1]))
        if len(pieces) == 1:
            return last
        return b"".join([b"%b%b\n\n" % (_PIECE, _encode(each)) for each in pieces[:-1]]) + last


class EventStreamDecoder:
    """Reads what a `FrameWriter` wrote, however it was cut into chunks."""

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._pieces: list[StreamItem] = []
        """They wait for their cursor, or a stream that broke now would repeat them."""

    def feed(self, chunk: bytes) -> list[StreamItem]:
        if self._buffer or not chunk.endswith(b"\n\n"):
            searched = max(len(self._buffer) - 1, 0)
            self._buffer += chunk
            if (end := self._buffer.rfind(b"\n\n", searched)) < 0:
                return []
            chunk = bytes(self._buffer[: end + 2])
            del self._buffer[: end + 2]
        items: list[StreamItem] = []
        item: StreamItem | None
        for frame in chunk.split(b"\n\n")[:-1]:
            if frame.startswith(_PIECE):
                self._pieces.append(_decode_piece(frame[len(_PIECE) :]))
                continue
            if frame.startswith(_LAST_PIECE):
                id, _, data = frame.partition(b"\ndata: ")
                item = _decode_piece(data)
            elif frame.startswith(_OWNER):
                address, _, name = frame[len(_OWNER) :].decode(errors="replace").partition(" ")
                items.append(Entrance(address, name))
                continue
            else:
                fields = dict(line.partition(b": ")[::2] for line in frame.split(b"\n"))
                decode, id = _DECODERS.get(fields.get(b"event", b"")), fields.get(b"id", b"")
                item = decode and decode(fields[b"data"])
            if item is not None:
                items += self._pieces
                items.append(item)
                self._pieces.clear()
            if len(parts := id.split(b"@")) > 3:
                items.append(TextCursor(parts[3].decode()))
        return items
