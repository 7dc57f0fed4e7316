"""A pack's bytes. It is compressed in frames, so that one file costs only the frames that hold it.

It begins with a table, in a frame that Zstandard skips: how much each frame but the last holds, and
the size of each. Before format 6 a pack was one frame, with no table.
"""

import struct
from collections.abc import Iterator
from itertools import accumulate, pairwise

import zstandard

FRAME_BYTES = 512 << 10
_SKIPPABLE = 0x184D2A50
_HEAD = struct.Struct("<III")


def join_frames(frames: list[bytes]) -> bytes:
    """Each but the last holds `FRAME_BYTES`."""
    sizes = struct.pack(f"<{len(frames)}I", *map(len, frames))
    return b"".join([_HEAD.pack(_SKIPPABLE, 4 + len(sizes), FRAME_BYTES), sizes, *frames])


def frames_of(data: bytes) -> list[bytes]:
    compress, view = zstandard.ZstdCompressor(1).compress, memoryview(data)
    return [compress(view[at : at + FRAME_BYTES]) for at in range(0, len(data), FRAME_BYTES)]


def compress_pack(data: bytes) -> bytes:
    return join_frames(frames_of(data))


class Pack:
    """It keeps the frames that it has decompressed."""

    def __init__(self, blob: bytes) -> None:
        self._blob, self._plain = memoryview(blob), dict[int, bytes]()
        self._decompress = zstandard.ZstdDecompressor().decompress
        mark, table_bytes, self._frame_bytes = _HEAD.unpack_from(blob)
        if mark == _SKIPPABLE:
            sizes = struct.unpack_from(f"<{table_bytes // 4 - 1}I", blob, _HEAD.size)
            self._starts = [*accumulate(sizes, initial=8 + table_bytes)]
        else:
            self._starts, self._frame_bytes = [0, len(blob)], zstandard.frame_content_size(blob)
        self.size_at_most = self._frame_bytes * (len(self._starts) - 1)

    def cut(self, start: int, end: int) -> bytes:
        size = self._frame_bytes
        numbers = range(start // size, (end - 1) // size + 1)
        parts = (self._frame(n)[max(start - n * size, 0) : end - n * size] for n in numbers)
        return b"".join(parts)

    def frames(self) -> Iterator[bytes]:
        """All its bytes, of which it keeps none."""
        return (self._decompress(self._blob[first:end]) for first, end in pairwise(self._starts))

    def _frame(self, number: int) -> bytes:
        if number not in self._plain:
            first, end = self._starts[number : number + 2]
            self._plain[number] = self._decompress(self._blob[first:end])
        return self._plain[number]
