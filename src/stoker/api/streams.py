"""A session's events as a stream, and that stream as server-sent events."""

from collections.abc import AsyncGenerator, Iterable

import msgspec
from msgspec.structs import replace

from stoker.api.bodies import (
    STREAM_ITEMS,
    Emitted,
    StreamItem,
    on_one_line,
    present_events,
    present_status,
)
from stoker.protocol.requests import Events, ReadEvents, Reply, Sessions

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

_NAMES = {kind: name for name, kind in STREAM_ITEMS.items()}


def advance(request: ReadEvents, reply: Reply) -> tuple[list[StreamItem], ReadEvents | None]:
    """What a reply adds to a stream, and the next request, unless that was the end."""
    assert isinstance(reply, Events)
    after = reply.events[-1].seq if reply.events else request.after
    status = present_status(reply.status)
    batch: list[StreamItem] = [*reply.provisional, *present_events(reply)]
    if status.stopped and after >= status.events:
        return [*batch, status], None
    tokens_after = None if request.tokens_after is None else reply.tokens_cursor
    return batch, replace(
        request,
        after=after,
        cursor_at=reply.events[-1].at if reply.events else request.cursor_at,
        wait_s=HEARTBEAT_S,
        tokens_after=tokens_after,
        generation=request.generation or status.generation,
    )


async def follow(sessions: Sessions, first: ReadEvents) -> AsyncGenerator[list[StreamItem]]:
    """Yield batches: the first at once, and an empty one for each heartbeat."""
    request: ReadEvents | None = first
    while request:
        batch, request = advance(request, await sessions.ask(request))
        yield batch


def encode_frames(items: Iterable[StreamItem], generation: str) -> bytes:
    """An event's id has its generation and time, so a stream resumes after no other event."""
    frames: list[bytes] = []
    for item in items:
        data = on_one_line(msgspec.json.encode(item))  # A line break would end the field.
        cursor = b""
        if isinstance(item, Emitted):
            cursor = b"id: %d@%b@%r\n" % (item.seq, generation.encode(), item.at)
        frames += b"event: %b\n%bdata: " % (_NAMES[type(item)], cursor), data, b"\n\n"
    return b"".join(frames) or HEARTBEAT


class EventStreamDecoder:
    """Reads what `encode_frames` wrote, however it was cut into chunks."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def feed(self, chunk: bytes) -> list[StreamItem]:
        searched = max(len(self._buffer) - 1, 0)
        self._buffer += chunk
        end = self._buffer.rfind(b"\n\n", searched)
        if end < 0:
            return []
        frames = bytes(self._buffer[:end]).split(b"\n\n")
        del self._buffer[: end + 2]
        items: list[StreamItem] = []
        for frame in frames:
            fields = dict(line.partition(b": ")[::2] for line in frame.split(b"\n"))
            if kind := STREAM_ITEMS.get(fields.get(b"event", b"")):
                items.append(msgspec.json.decode(fields[b"data"], type=kind))
        return items
