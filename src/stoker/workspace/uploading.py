"""Storing an uploaded file as a directory that holds only that file, with a layer for each part."""

import asyncio
import stat
from collections.abc import Callable, Sequence

from stoker.blobs.names import file_mark
from stoker.errors import BadRequest, Conflict
from stoker.protocol import stored
from stoker.workspace import layers
from stoker.workspace.layers import TOP, Extent, Item, Layer, Manifest, compress, digest_of, find
from stoker.workspace.packs import FRAME_BYTES, frames_of, join_frames

NAME_BYTES_MAX, PATH_BYTES_MAX = 255, 1024
"""A sandbox must be able to make the file."""


async def pack_part(
    below: Sequence[Layer], path: bytes, offset: int, data: bytes, at: float,
    name: Callable[[bytes, str], str], sha256: str,
) -> dict[str, bytes]:  # fmt: skip
    """Return the blobs of a layer that adds `data` to the file, with its manifest last.
    `below` has the earlier parts, and `sha256` is the digest of them all. `name` gives a blob a
    name whose label has that ending."""
    parts = path.split(b"/")
    if path == TOP or len(path) > PATH_BYTES_MAX or max(map(len, parts)) > NAME_BYTES_MAX:
        raise BadRequest(
            f"a file's path has 1 to {PATH_BYTES_MAX} bytes, and {NAME_BYTES_MAX} between slashes"
        )
    so_far = find(below, path) or Item(0, 0)
    if offset and not (stat.S_ISREG(so_far.mode) and so_far.size == offset):
        raise Conflict(f"a part must begin where the file ends, which is not at {offset:,}")
    manifest, mtime_ns, blobs = Manifest([it.name for it in below]), int(at * 1e9), {}
    for depth in () if offset else range(1, len(parts)):
        manifest.items[b"/".join(parts[:depth])] = Item(stat.S_IFDIR | 0o755, mtime_ns)
    digests, frames = [so_far.content], list[bytes]()
    for start in range(0, len(data), layers.PIECE_BYTES):
        digests.append(digest_of(piece := data[start : start + layers.PIECE_BYTES]))
        manifest.pieces[digests[-1]] = Extent(0, start, len(piece))
        await asyncio.sleep(0)
    if len(data) <= layers.INLINE_BYTES_MAX:
        manifest.data = data
    else:
        for start in range(0, len(data), FRAME_BYTES):
            frames += frames_of(data[start : start + FRAME_BYTES])
            await asyncio.sleep(0)
        pack = join_frames(frames)
        blobs[pack_name := name(pack, "")] = pack
        manifest.packs = [pack_name.partition("/")[2]]
    size = offset + len(data)
    manifest.items[path] = Item(stat.S_IFREG | 0o644, mtime_ns, size, b"".join(digests))
    blob = compress(stored.encode(manifest))
    return blobs | {name(blob, file_mark(sha256)): blob}
