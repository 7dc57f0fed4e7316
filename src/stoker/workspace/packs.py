"""A pack's bytes. It is compressed in frames, so that one file costs only the frames that hold it.

It begins with a table, in a frame that Zstandard skips: how much each frame but the last holds, and
the size of each. Before format 6 a pack was one frame, with no table.
"""

import struct
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from itertools import accumulate, pairwise

import zstandard

from stoker.blobs.interface import Blobs
from stoker.blobs.names import parse_name
from stoker.workspace.layers import Extent, digest_of
from stoker.workspace.threads import RunInThread

FRAME_BYTES = 512 << 10
_SKIPPABLE = 0x184D2A50
_HEAD = struct.Struct("<III")
_TABLE_BYTES_MAX = 4096
PEEKED_BYTES_MIN = 1 << 20
"""A smaller pack takes less to fetch whole than with a second round trip."""

Cut = Callable[[int, int], bytes]
"""Gives one of a pack's pieces, by its start and its end."""


def join_frames(frames: list[bytes]) -> bytes:
    """Each but the last holds `FRAME_BYTES`."""
    sizes = struct.pack(f"<{len(frames)}I", *map(len, frames))
    return b"".join([_HEAD.pack(_SKIPPABLE, 4 + len(sizes), FRAME_BYTES), sizes, *frames])


def frames_of(data: bytes) -> list[bytes]:
    compress, view = zstandard.ZstdCompressor(1).compress, memoryview(data)
    return [compress(view[at : at + FRAME_BYTES]) for at in range(0, len(data), FRAME_BYTES)]


def compress_pack(data: bytes) -> bytes:
    return join_frames(frames_of(data))


def _table_in(head: bytes) -> tuple[list[int], int] | None:
    """Where each frame starts and the last one ends, and how much each holds."""
    mark, table_bytes, frame_bytes = _HEAD.unpack_from(head)
    if mark != _SKIPPABLE:
        return None
    sizes = struct.unpack_from(f"<{table_bytes // 4 - 1}I", head, _HEAD.size)
    return [*accumulate(sizes, initial=8 + table_bytes)], frame_bytes


def _frames_with(size: int, start: int, end: int) -> range:
    return range(start // size, (end - 1) // size + 1)


def _cut(frame: Callable[[int], bytes], size: int, start: int, end: int) -> bytes:
    numbers = _frames_with(size, start, end)
    return b"".join(frame(n)[max(start - n * size, 0) : end - n * size] for n in numbers)


async def fetch_pieces(
    blobs: Blobs, name: str, wanted: Mapping[bytes, Extent], offload: RunInThread
) -> Cut | None:
    """Fetch only the frames that hold these pieces, which are checked against their digests.
    None if the whole pack should be fetched: they are much of it, or anything is amiss."""
    spans = {digest: (it.start, it.start + it.size) for digest, it in wanted.items()}
    size = parse_name(name).size
    if size < PEEKED_BYTES_MIN or sum(it.size for it in wanted.values()) > size / 2:
        return None
    with suppress(ValueError, IndexError, struct.error, zstandard.ZstdError):
        (head,) = await blobs.peek(name, [(0, _TABLE_BYTES_MAX)])
        starts, held = _table_in(head) or ([], 0)
        if held != FRAME_BYTES:
            return None
        numbers = sorted({n for span in spans.values() for n in _frames_with(held, *span)})
        if 2 * len(numbers) >= len(starts):
            return None
        parts = await blobs.peek(name, [(starts[n], starts[n + 1]) for n in numbers])

        def checked() -> dict[int, bytes]:
            decompress = zstandard.ZstdDecompressor().decompress
            if any(zstandard.frame_content_size(part) > held for part in parts):
                raise ValueError("a frame's header is damaged")
            plain = dict(zip(numbers, map(decompress, parts), strict=True))
            pieces = {span[0]: _cut(plain.__getitem__, held, *span) for span in spans.values()}
            if any(digest_of(pieces[start]) != digest for digest, (start, _) in spans.items()):
                raise ValueError("a frame is damaged")
            return pieces

        pieces = await offload(checked)
        return lambda start, _: pieces[start]
    return None


class Pack:
    """It keeps the frames that it has decompressed."""

    def __init__(self, blob: bytes) -> None:
        self._blob, self._plain = memoryview(blob), dict[int, bytes]()
        self._decompress = zstandard.ZstdDecompressor().decompress
        if table := _table_in(blob):
            self._starts, self._frame_bytes = table
        else:
            self._starts, self._frame_bytes = [0, len(blob)], zstandard.frame_content_size(blob)
        self.size_at_most = self._frame_bytes * (len(self._starts) - 1)

    def cut(self, start: int, end: int) -> bytes:
        return _cut(self._frame, self._frame_bytes, start, end)

    def frames(self) -> Iterator[bytes]:
        """All its bytes, of which it keeps none."""
        return (self._decompress(self._blob[first:end]) for first, end in pairwise(self._starts))

    def _frame(self, number: int) -> bytes:
        if number not in self._plain:
            first, end = self._starts[number : number + 2]
            self._plain[number] = self._decompress(self._blob[first:end])
        return self._plain[number]
