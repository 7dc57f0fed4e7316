"""The client's side of HTTP/2 (RFC 9113), as far as unary gRPC calls need it. No I/O.

General clients spend more CPU on a commit than the host spends on the steps in it.
"""

import struct
from dataclasses import dataclass, field
from typing import NamedTuple

import hpack

_DATA, _HEADERS, _RESET, _SETTINGS, _PING, _GOAWAY, _WINDOW, _CONTINUATION = 0, 1, 3, 4, 6, 7, 8, 9
_END_STREAM = _ACK = 0x1
_END_HEADERS, _PADDED, _PRIORITY = 0x4, 0x8, 0x20
_ENABLE_PUSH, _INITIAL_WINDOW, _FRAME_SIZE = 2, 4, 5
_CANCEL = 8
_INDEXED = 0x80
_WINDOW_DEFAULT, _FRAME_SIZE_DEFAULT, _INT31_MAX = 65_535, 16_384, (1 << 31) - 1

_HEAD = struct.Struct(">IBI")
"""The length and the type share the first word; then the flags and the stream."""
_SETTING = struct.Struct(">HI")
_WORD = struct.Struct(">I")


class ConnectionBroken(Exception):
    """The connection cannot be used any more."""


class Http2Response(NamedTuple):
    stream: int
    headers: dict[str, str]
    """With the trailers. Empty if the server reset the stream."""
    body: bytes


@dataclass(slots=True)
class _Stream:
    unsent: memoryview
    window: int
    headers: dict[str, str] = field(default_factory=dict)
    body: list[bytes] = field(default_factory=list)


def encode_headers(headers: dict[str, str]) -> bytes:
    """A block that leaves the peer's table alone, so it can be sent any number of times."""
    return hpack.Encoder().encode([(*each, True) for each in headers.items()], huffman=False)


class Http2:
    """After each call, write out what `drain` returns."""

    def __init__(self) -> None:
        self.streams: dict[int, _Stream] = {}
        self.pings: list[bytes] = []
        """The pings that wait for `answer_pings`."""
        self._next_stream = 1
        self._out: list[bytes | memoryview] = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"]
        self._in = bytearray()
        self._decoder = hpack.Decoder()
        self._decoded: dict[bytes, dict[str, str]] = {}
        self._block = b""
        self._block_ends_stream = False
        self._window = self._initial_window = _WINDOW_DEFAULT
        self._frame_size = _FRAME_SIZE_DEFAULT
        self._unacknowledged = 0
        settings = {_ENABLE_PUSH: 0, _INITIAL_WINDOW: _INT31_MAX}
        self._frame(_SETTINGS, 0, 0, b"".join(_SETTING.pack(*each) for each in settings.items()))
        self._frame(_WINDOW, 0, 0, _WORD.pack(_INT31_MAX - _WINDOW_DEFAULT))

    @property
    def exhausted(self) -> bool:
        return self._next_stream > _INT31_MAX

    def drain(self) -> bytes:
        data = b"".join(self._out)
        self._out.clear()
        return data

    def request(self, headers: bytes, body: bytes) -> int:
        """Open a stream. The body is not empty."""
        number = self._next_stream
        self._next_stream += 2
        self.streams[number] = _Stream(memoryview(body), self._initial_window)
        self._frame(_HEADERS, _END_HEADERS, number, headers)
        self._send_bodies()
        return number

    def cancel(self, number: int) -> None:
        if self.streams.pop(number, None):
            self._frame(_RESET, 0, number, _WORD.pack(_CANCEL))

    def answer_pings(self) -> None:
        for payload in self.pings:
            self._frame(_PING, _ACK, 0, payload)
        self.pings.clear()

    def receive(self, data: bytes) -> list[Http2Response]:
        """Returns the responses that these bytes complete."""
        buffer, offset, responses = self._in, 0, []
        buffer += data
        try:
            while len(buffer) - offset >= _HEAD.size:
                word, flags, number = _HEAD.unpack_from(buffer, offset)
                start = offset + _HEAD.size
                if (end := start + (word >> 8)) > len(buffer):
                    break
                offset, number = end, number & _INT31_MAX
                if self._handle(word & 0xFF, flags, number, bytes(buffer[start:end])):
                    responses += self._finish(number)
        except (struct.error, hpack.HPACKError, IndexError, UnicodeDecodeError) as error:
            raise ConnectionBroken(f"it does not speak HTTP/2: {error}") from None
        del buffer[:offset]
        return responses

    def _handle(self, kind: int, flags: int, number: int, payload: bytes) -> bool:
        """Says whether the frame ends its stream."""
        if kind == _DATA:
            self._count(len(payload))
            if stream := self.streams.get(number):
                stream.body.append(_unpadded(flags, payload))
            return bool(flags & _END_STREAM)
        if kind in (_HEADERS, _CONTINUATION):
            return self._on_headers(kind, flags, number, payload)
        if kind == _RESET and number in self.streams:
            self.streams[number] = _Stream(memoryview(b""), 0)
            return True
        if kind == _WINDOW:
            (more,) = _WORD.unpack(payload)
            if number == 0:
                self._window += more
            elif stream := self.streams.get(number):
                stream.window += more
            self._send_bodies()
        elif kind == _SETTINGS and not flags & _ACK:
            self._on_settings(dict(_SETTING.iter_unpack(payload)))
        elif kind == _PING and not flags & _ACK:
            self.pings.append(payload)
        elif kind == _GOAWAY:
            raise ConnectionBroken("it is shutting down")
        return False

    def _on_headers(self, kind: int, flags: int, number: int, payload: bytes) -> bool:
        if kind == _HEADERS:
            self._block = _unpadded(flags, payload)[5 if flags & _PRIORITY else 0 :]
            self._block_ends_stream = bool(flags & _END_STREAM)
        else:
            self._block += payload
        if not flags & _END_HEADERS:
            return False
        headers = self._decode(self._block)  # Of a cancelled stream too: the decoder has state.
        if stream := self.streams.get(number):
            stream.headers.update(headers)
        return self._block_ends_stream

    def _decode(self, block: bytes) -> dict[str, str]:
        """The usual block only points into the decoder's table, and means the same until a block
        of another kind changes that."""
        if (headers := self._decoded.get(block)) is None:
            headers = {
                name.decode(): value.decode() for name, value in self._decoder.decode(block, True)
            }
            if all(_INDEXED < byte < 0xFF for byte in block) and len(self._decoded) < 16:
                self._decoded[block] = headers
            else:
                self._decoded.clear()
        return headers

    def _on_settings(self, settings: dict[int, int]) -> None:
        self._frame(_SETTINGS, _ACK, 0, b"")
        self._frame_size = settings.get(_FRAME_SIZE, self._frame_size)
        more = settings.get(_INITIAL_WINDOW, self._initial_window) - self._initial_window
        self._initial_window += more
        for stream in self.streams.values():
            stream.window += more
        self._send_bodies()

    def _finish(self, number: int) -> list[Http2Response]:
        if (stream := self.streams.get(number)) is None:
            return []
        if stream.unsent:
            self.cancel(number)
        else:
            del self.streams[number]
        return [Http2Response(number, stream.headers, b"".join(stream.body))]

    def _count(self, size: int) -> None:
        """Only the connection's window needs topping up: no one response is as large as its own."""
        self._unacknowledged += size
        if self._unacknowledged > _INT31_MAX // 2:
            self._frame(_WINDOW, 0, 0, _WORD.pack(self._unacknowledged))
            self._unacknowledged = 0

    def _send_bodies(self) -> None:
        for number, stream in self.streams.items():
            while (
                size := min(len(stream.unsent), stream.window, self._window, self._frame_size)
            ) > 0:
                piece, stream.unsent = stream.unsent[:size], stream.unsent[size:]
                stream.window -= size
                self._window -= size
                self._frame(_DATA, 0 if stream.unsent else _END_STREAM, number, piece)

    def _frame(self, kind: int, flags: int, number: int, payload: bytes | memoryview) -> None:
        self._out += (_HEAD.pack(len(payload) << 8 | kind, flags, number), payload)


def _unpadded(flags: int, payload: bytes) -> bytes:
    return payload[1 : len(payload) - payload[0]] if flags & _PADDED else payload
