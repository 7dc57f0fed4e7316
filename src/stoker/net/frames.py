"""Batches of messages on a byte stream. No I/O.

A frame is a length, a kind and a body. A `BATCH` is a MessagePack array of messages. A large
message travels as a `START` and then `PIECE`s, so that small batches can pass between them. The
pieces hold its large values and then the rest of it, and `START` gives the size of each. So
neither end ever copies more than a piece at a time. Between nodes, each of those frames is
answered by an `ACK`, with which the receiver sets their pace.
"""

import struct
from collections import deque
from collections.abc import Iterator, Sequence
from heapq import heappop, heappush
from io import BytesIO
from itertools import count
from math import inf
from time import perf_counter
from typing import Annotated, Any, Generic, TypeVar

import msgspec

from stoker.limits import FRAME_BYTES_MAX, MIB
from stoker.net import bulk

PIECE_BYTES = MIB // 4
"""Larger messages are cut to this size, and batches stop growing at it."""
BODY_BYTES_MAX = 4 * PIECE_BYTES

BATCH, PIECE, START, ACK = 1, 2, 3, 4
_HEAD = struct.Struct("!IB")
_ARRAY_HEAD = struct.Struct("!BI")
_ARRAY_32 = 0xDD

T = TypeVar("T")
Buffer = bytes | memoryview

_encode = msgspec.msgpack.Encoder().encode


class BadFrame(Exception):
    """The stream is not this protocol. Nothing after it can be trusted."""


def batch_frame(encoded: list[bytes], size: int) -> bytes:
    head = _HEAD.pack(_ARRAY_HEAD.size + size, BATCH) + _ARRAY_HEAD.pack(_ARRAY_32, len(encoded))
    return b"".join([head, *encoded])


PING = batch_frame([], 0)
ACK_FRAME = _HEAD.pack(0, ACK)


class _Start(msgspec.Struct, array_like=True):
    mark: bytes
    sizes: Annotated[list[Annotated[int, msgspec.Meta(gt=0)]], msgspec.Meta(min_length=1)]


_decode_start = msgspec.msgpack.Decoder(_Start).decode


class LargeMessage:
    def __init__(self, encoded: bytes, values: Sequence[bytes] = (), source: Any = None) -> None:
        self.source = source
        """What was encoded."""
        self._parts = [*values, _ARRAY_HEAD.pack(_ARRAY_32, 1), encoded]
        self._sizes = [*map(len, values), _ARRAY_HEAD.size + len(encoded)]

    def __len__(self) -> int:
        return sum(self._sizes)

    def frames(self) -> deque[list[Buffer]]:
        start = _encode(_Start(bulk.MARK, self._sizes))
        frames = deque[list[Buffer]]([[_HEAD.pack(len(start), START), start]])
        for part in self._parts:
            for at in range(0, len(part), PIECE_BYTES):
                piece = memoryview(part)[at : at + PIECE_BYTES]
                frames.append([_HEAD.pack(len(piece), PIECE), piece])
        return frames


def encode(message: object, weighers: bulk.Weighers) -> bytes | LargeMessage:
    if (weigh := weighers.get(type(message))) and weigh(message) > bulk.COPIED_BYTES_MAX:
        marked, values = bulk.detach(message)
        return LargeMessage(_encode(marked), values, message)
    encoded = _encode(message)
    return encoded if len(encoded) <= PIECE_BYTES else LargeMessage(encoded, source=message)


class Outbox:
    """Encoded messages that wait for a connection, or for room in it."""

    def __init__(self, window: float = inf) -> None:
        """At most `window` frames of large messages are out with no `ACK`."""
        self.size = 0
        self._window = window
        self._unacknowledged: deque[LargeMessage] = deque()
        """The message of each of those frames."""
        self._batches: deque[bytes] = deque()
        self._open: list[bytes] = []
        self._open_size = 0
        self._large: list[tuple[int, int, LargeMessage]] = []
        """A heap, by when each would have ended had it gone at once. So a shorter one goes ahead of
        a longer one, but only for as many bytes as that one has."""
        self._large_sent = 0
        self._arrivals = count()
        self._sending: LargeMessage | None = None
        self._unsent: deque[list[Buffer]] = deque()
        """The frames that are left of it."""

    def add(self, encoded: bytes | LargeMessage) -> None:
        size = len(encoded)
        self.size += size
        if isinstance(encoded, LargeMessage):
            heappush(self._large, (self._large_sent + size, next(self._arrivals), encoded))
            return
        self._open.append(encoded)
        self._open_size += size
        if self._open_size > PIECE_BYTES:
            self._close_batch()

    def take(self) -> list[Buffer]:
        """The next write: one batch of small messages, then one frame of a large one."""
        if self._open and not self._batches:
            self._close_batch()
        data: list[Buffer] = []
        if self._batches:
            data.append(self._batches.popleft())
            self.size -= len(data[0]) - len(PING)
        if (self._sending or self._large) and len(self._unacknowledged) < self._window:
            data += self._next_frame()
        return data

    def acknowledge(self, frames: int) -> None:
        for _ in range(min(frames, len(self._unacknowledged))):
            self._unacknowledged.popleft()

    def in_transit(self) -> Iterator[Any]:
        """The large messages that have yet to be sent, or acknowledged, in full."""
        messages = [*self._unacknowledged, self._sending, *(entry[2] for entry in self._large)]
        return (message.source for message in dict.fromkeys(messages) if message is not None)

    def rewind(self) -> None:
        """The connection has changed, so a message that was partly sent starts again."""
        self._unsent.clear()
        self._unacknowledged.clear()

    def _close_batch(self) -> None:
        self._batches.append(batch_frame(self._open, self._open_size))
        self._open, self._open_size = [], 0

    def _next_frame(self) -> list[Buffer]:
        message = self._sending = self._sending or heappop(self._large)[2]
        self._unsent = self._unsent or message.frames()
        if self._window < inf:  # A pipe has no acknowledgements.
            self._unacknowledged.append(message)
        if len(self._unsent) == 1:
            self.size -= len(message)
            self._large_sent += len(message)
            self._sending = None
        return self._unsent.popleft()


class _Arriving:
    """A large message. Its parts are filled in place, and `getvalue` then copies nothing."""

    def __init__(self, start: _Start) -> None:
        if sum(start.sizes) > FRAME_BYTES_MAX:
            raise BadFrame(f"a message above the limit of {FRAME_BYTES_MAX} bytes")
        self.mark = start.mark
        self.parts: list[bytes] = []
        self._sizes = start.sizes
        self._filling = BytesIO(bytes(start.sizes[0]))

    def add(self, piece: memoryview) -> bool:
        """Returns whether the message is now whole."""
        size = self._sizes[len(self.parts)]
        if self._filling.tell() + len(piece) > size:
            raise BadFrame("a piece that is longer than its message said")
        self._filling.write(piece)
        if self._filling.tell() == size:
            self.parts.append(self._filling.getvalue())
            if len(self.parts) == len(self._sizes):
                return True
            self._filling = BytesIO(bytes(self._sizes[len(self.parts)]))
        return False


class FrameDecoder(Generic[T]):
    """Holds at most one unfinished frame and one unfinished large message."""

    def __init__(self, decoder: "msgspec.msgpack.Decoder[list[T]]") -> None:
        self._decode = decoder.decode
        self._rest = b""
        self._large: _Arriving | None = None
        self.acks = self.acks_owed = 0
        self.large_s = 0.0
        """Counts of frames, and the time that those to be acknowledged took. Links reset them."""

    def feed(self, data: bytes) -> Iterator[list[T]]:
        """Yield each batch that `data` completes. Raises `BadFrame`."""
        if self._rest:
            data = self._rest + data
        view, at = memoryview(data), 0
        while len(data) - at >= _HEAD.size:
            size, kind = _HEAD.unpack_from(data, at)
            if size > BODY_BYTES_MAX or not BATCH <= kind <= ACK:
                raise BadFrame(f"a frame of kind {kind} and {size} bytes")
            end = at + _HEAD.size + size
            if end > len(data):
                break
            body, at = view[at + _HEAD.size : end], end
            try:
                messages = self._decode(body) if kind == BATCH else self._feed_large(kind, body)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise BadFrame(f"a batch that cannot be decoded ({type(error).__name__})") from None
            if messages is not None:
                yield messages
        self._rest = data[at:]

    def _feed_large(self, kind: int, body: memoryview) -> list[T] | None:
        if kind == ACK:
            self.acks += 1
            return None
        self.acks_owed += 1
        self.large_s -= perf_counter()
        try:
            return self._add_to_large(kind, body)
        finally:
            self.large_s += perf_counter()

    def _add_to_large(self, kind: int, body: memoryview) -> list[T] | None:
        if kind == START:
            self._large = _Arriving(_decode_start(body))
        elif (large := self._large) is None:
            raise BadFrame("a piece of a message that has not begun")
        elif large.add(body):
            self._large = None
            messages = self._decode(large.parts.pop())
            return bulk.attach(messages, large.mark, large.parts) if large.parts else messages
        return None
