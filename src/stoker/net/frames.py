"""Batches of messages on a byte stream. No I/O.

A frame is a length, a kind and a body. A `BATCH` is a MessagePack array of messages. A large
batch travels as `PIECE`s and one `LAST`, so that small batches can pass between them.
"""

import struct
from collections import deque
from collections.abc import Iterator
from typing import Generic, TypeVar

import msgspec

from stoker.limits import FRAME_BYTES_MAX, MIB

PIECE_BYTES = MIB // 4
"""Larger messages are cut to this size, and batches stop growing at it."""
BODY_BYTES_MAX = 4 * PIECE_BYTES

BATCH, PIECE, LAST = 1, 2, 3
_HEAD = struct.Struct("!IB")
_ARRAY_HEAD = struct.Struct("!BI")
_ARRAY_32 = 0xDD

T = TypeVar("T")


class BadFrame(Exception):
    """The stream is not this protocol. Nothing after it can be trusted."""


def batch_frame(encoded: list[bytes], size: int) -> bytes:
    head = _HEAD.pack(_ARRAY_HEAD.size + size, BATCH) + _ARRAY_HEAD.pack(_ARRAY_32, len(encoded))
    return b"".join([head, *encoded])


PING = batch_frame([], 0)


class Outbox:
    """Encoded messages that wait for a connection, or for room in it."""

    def __init__(self) -> None:
        self.size = 0
        self._batches: deque[bytes] = deque()
        self._open: list[bytes] = []
        self._open_size = 0
        self._large: deque[bytes] = deque()
        self._large_sent = 0

    def add(self, encoded: bytes) -> None:
        size = len(encoded)
        self.size += size
        if size > PIECE_BYTES:
            self._large.append(encoded)
            return
        self._open.append(encoded)
        self._open_size += size
        if self._open_size > PIECE_BYTES:
            self._close_batch()

    def take(self) -> bytes:
        """The next write: one batch of small messages, then one piece of a large one."""
        if self._open and not self._batches:
            self._close_batch()
        data = b""
        if self._batches:
            data = self._batches.popleft()
            self.size -= len(data) - len(PING)
        return data + self._next_piece() if self._large else data

    def rewind(self) -> None:
        """The connection has changed, so a message that was partly sent starts again."""
        self._large_sent = 0

    def _close_batch(self) -> None:
        self._batches.append(batch_frame(self._open, self._open_size))
        self._open, self._open_size = [], 0

    def _next_piece(self) -> bytes:
        message, start = self._large[0], self._large_sent
        body = message[start : start + PIECE_BYTES]
        self._large_sent += len(body)
        if start == 0:
            body = _ARRAY_HEAD.pack(_ARRAY_32, 1) + body
        if self._large_sent < len(message):
            return _HEAD.pack(len(body), PIECE) + body
        self.size -= len(self._large.popleft())
        self._large_sent = 0
        return _HEAD.pack(len(body), LAST) + body


class FrameDecoder(Generic[T]):
    """Holds at most one unfinished frame and one unfinished large message."""

    def __init__(self, decoder: "msgspec.msgpack.Decoder[list[T]]") -> None:
        self._decode = decoder.decode
        self._rest = b""
        self._large = bytearray()

    def feed(self, data: bytes) -> Iterator[list[T]]:
        """Yield each batch that `data` completes. Raises `BadFrame`."""
        if self._rest:
            data = self._rest + data
        view, at = memoryview(data), 0
        while len(data) - at >= _HEAD.size:
            size, kind = _HEAD.unpack_from(data, at)
            if size > BODY_BYTES_MAX or not BATCH <= kind <= LAST:
                raise BadFrame(f"a frame of kind {kind} and {size} bytes")
            end = at + _HEAD.size + size
            if end > len(data):
                break
            body, at = view[at + _HEAD.size : end], end
            if kind == BATCH:
                yield self._messages(body)
            elif kind == PIECE:
                self._extend(body)
            else:
                self._extend(body)
                whole, self._large = self._large, bytearray()
                yield self._messages(whole)
        self._rest = data[at:]

    def _extend(self, body: memoryview) -> None:
        if len(self._large) + len(body) > FRAME_BYTES_MAX + _ARRAY_HEAD.size:
            raise BadFrame(f"a message above the limit of {FRAME_BYTES_MAX} bytes")
        self._large += body

    def _messages(self, body: memoryview | bytearray) -> list[T]:
        try:
            return self._decode(body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise BadFrame(f"a batch that cannot be decoded ({type(error).__name__})") from None
