"""MessagePack under zstd: the form of log batches, chunks and kept timelines."""

from collections.abc import Generator, Iterable, Iterator
from functools import cache
from itertools import chain
from typing import Any, TypeVar

import msgspec
import zstandard

T = TypeVar("T")

SLICE_BYTES = 250_000
"""How much is compressed or expanded at a time. It takes a millisecond or two."""

encode = msgspec.msgpack.Encoder(enc_hook=bytes).encode
_compress = zstandard.ZstdCompressor(level=1).compress
_decompress = zstandard.ZstdDecompressor().decompress


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind)


def decode(data: bytes | bytearray | msgspec.Raw, kind: type[T]) -> T:
    decoder: msgspec.msgpack.Decoder[T] = _decoder(kind)  # type: ignore[arg-type]
    return decoder.decode(data)


def pack(value: object) -> bytes:
    return _compress(encode(value))


def unpack(data: bytes, kind: type[T]) -> T:
    return decode(_decompress(data), kind)


def split(data: bytes, part_bytes: int) -> list[bytes]:
    return [data[start : start + part_bytes] for start in range(0, len(data), part_bytes)]


def compressing(whole: Iterable[bytes], part_bytes: int) -> Iterator[tuple[int, list[bytes]]]:
    """One compressed stream, in slices: how many bytes each took in, and the parts that it made.
    Only the last slice takes in none."""
    slices, ahead, size = _sliced(whole), list[bytes](), 0
    for data in slices:
        ahead.append(data)
        if (size := size + len(data)) > SLICE_BYTES:
            break
    else:  # It is too small to pay for a stream's buffers.
        yield size, []
        yield 0, split(_compress(b"".join(ahead)), part_bytes)
        return
    chunker: Any = zstandard.ZstdCompressor(level=1).chunker(chunk_size=part_bytes)
    for data in chain(ahead, slices):
        yield len(data), list(chunker.compress(data))
    yield 0, list(chunker.finish())


def _sliced(whole: Iterable[bytes]) -> Iterator[bytes]:
    for fragment in whole:
        for start in range(0, len(fragment), SLICE_BYTES):
            yield fragment[start : start + SLICE_BYTES]


class _PartsFile:
    def __init__(self, parts: Iterable[bytes]) -> None:
        self._parts = iter(parts)

    def read(self, size: int) -> bytes:
        return next(self._parts, b"")


def expanding(parts: Iterable[bytes]) -> Generator[int, None, bytearray]:
    """The reverse of `compressing`. It yields between slices."""
    source: Any = _PartsFile(parts)
    reader, data = zstandard.ZstdDecompressor().stream_reader(source), bytearray()
    while more := reader.read(SLICE_BYTES):
        if data:
            yield len(more)
        data += more
    return data
