"""Reading a directory's files straight from its layers, with no disk and no sandbox.

A manifest's files never change, so what has been fetched stays right for as long as it is cached.
All the work is done on the event loop, in slices.
"""

import asyncio
import re
import stat
from bisect import bisect_left, bisect_right
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterator
from itertools import islice
from typing import Any, Literal, TypeVar
from weakref import WeakValueDictionary

from xxhash import xxh3_128_hexdigest

from stoker.blobs.interface import Blobs
from stoker.errors import BadRequest, NotFound
from stoker.limits import MIB
from stoker.protocol.files import LISTED_PATHS_MAX, FilePart, PathInfo, PathPage
from stoker.workspace.layers import TOP, Extent, Item, Layer, Manifest, find, place_of
from stoker.workspace.packs import Pack, fetch_pieces
from stoker.workspace.threads import on_the_spot

T = TypeVar("T")

CACHE_BYTES, CACHE_S = 128 * MIB, 60.0
_PATH_BYTES = 400
"""About the memory that one path of a decoded manifest takes."""
_SLICE_PATHS = 5000
_KINDS: dict[int, Literal["file", "folder", "link", "pipe"]] = {
    stat.S_IFREG: "file", stat.S_IFDIR: "folder", stat.S_IFLNK: "link", stat.S_IFIFO: "pipe",
}  # fmt: skip
_ESCAPE = re.compile(rb"\\x([89a-f][0-9a-f])")


def stored_path(path: str) -> bytes:
    """A client's path as a manifest has it. Raises `BadRequest`."""
    parts = [part for part in path.split("/") if part not in ("", ".")]
    if ".." in parts or "\0" in path:
        raise BadRequest("a path cannot hold `..` or a zero byte")
    try:
        return b"/".join([TOP, *map(str.encode, parts)])
    except UnicodeError:
        raise BadRequest("a path must be valid Unicode") from None


class StoredFiles:
    """Its calls raise `BlobMissing` if the layers have been freed. A blob is found by its body, so
    `shard` may be that of any session that holds them."""

    def __init__(self, blobs: Blobs, cache_bytes: int | None = None) -> None:
        self._blobs, self._cache_bytes = blobs, cache_bytes or CACHE_BYTES
        self._cache: OrderedDict[str, tuple[Any, int, float]] = OrderedDict()
        """Each value with its size and its last use, the oldest first."""
        self._cached_bytes = 0
        self._loading: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def stack(self, shard: int, root: str) -> list[Layer]:
        top = await self._layer(shard, root)
        return [*await asyncio.gather(*(self._layer(shard, it) for it in top.manifest.below)), top]

    async def read(self, shard: int, root: str, path: str, offset: int, length: int) -> FilePart:
        stack = await self.stack(shard, root)
        _, item = _look_up(stack, path)
        if not stat.S_ISREG(item.mode):
            what = _describe(b"", item)
            target = f" to {what.target!r}" if what.target else ""
            raise BadRequest(f"{path[:200]!r} is not a file, but a {what.kind}{target}")
        parts, start = list[bytes](), 0
        for digest in item.digests():
            if start >= offset + length:
                break
            height, place = place_of(stack, digest)
            first, end = max(offset - start, 0), min(offset + length - start, place.size)
            if first < end:
                piece = await self._piece(shard, stack[height].manifest, digest, place, item.size)
                parts.append(piece[first:end])
            start += place.size
        return FilePart(b"".join(parts), item.size, xxh3_128_hexdigest(item.content))

    async def page(self, shard: int, root: str, path: str, deep: bool, after: str) -> PathPage:
        """What a folder holds, in the order of the paths' bytes. Of anything else, only itself."""
        stack = await self.stack(shard, root)
        folder, item = _look_up(stack, path)
        if not stat.S_ISDIR(item.mode):
            return PathPage([_describe(folder, item)])
        try:
            cursor = max(bytes.fromhex(after), folder + b"/")
        except ValueError:
            raise BadRequest("`after` must be the `next` of an earlier page") from None
        paths = await self._paths(stack)
        below = _below(paths, folder + b"/", bisect_right(paths, cursor), deep)
        page = [*islice(below, LISTED_PATHS_MAX + 1)]
        more = page[-2].hex() if len(page) > LISTED_PATHS_MAX else ""
        found = ((it, find(stack, it)) for it in page[:LISTED_PATHS_MAX])
        return PathPage([_describe(it, item) for it, item in found if item], more)

    def forget_old(self, now: float) -> None:
        while self._cache:
            key, (_, size, used_s) = next(iter(self._cache.items()))
            if used_s > now - CACHE_S and (
                self._cached_bytes <= self._cache_bytes or len(self._cache) == 1
            ):
                return
            del self._cache[key]
            self._cached_bytes -= size

    async def _layer(self, shard: int, name: str) -> Layer:
        async def load() -> tuple[Layer, int]:
            (blob,) = await self._blobs.get([f"{shard}/{name}"])
            for layer in Layer.reading(name, blob):  # noqa: B007
                await asyncio.sleep(0)
            size = _PATH_BYTES * len(layer.manifest.items) + len(layer.manifest.data)
            return layer, min(size, self._cache_bytes // 2)  # Or each of its packs would evict it.

        return await self._cached(name, load)

    async def _piece(
        self, shard: int, manifest: Manifest, digest: bytes, place: Extent, file_bytes: int
    ) -> bytes:
        """A file of several pieces is likely to be read on, and so has its packs fetched whole."""
        span = place.start, place.start + place.size
        if place.pack == len(manifest.packs):
            return manifest.data[slice(*span)]
        name, cut = manifest.packs[place.pack], None
        if file_bytes == place.size and name not in self._cache:
            cut = await fetch_pieces(self._blobs, f"{shard}/{name}", {digest: place}, on_the_spot)
        return (cut or (await self._pack(shard, name)).cut)(*span)

    async def _pack(self, shard: int, name: str) -> Pack:
        async def load() -> tuple[Pack, int]:
            (blob,) = await self._blobs.get([f"{shard}/{name}"])
            return (pack := Pack(blob)), len(blob) + pack.size_at_most

        return await self._cached(name, load)

    async def _paths(self, stack: list[Layer]) -> list[bytes]:
        async def load() -> tuple[list[bytes], int]:
            there: dict[bytes, None] = {}
            for layer in stack:
                items = iter(layer.manifest.items.items())
                while some := [*islice(items, _SLICE_PATHS)]:
                    for path, item in some:
                        there.setdefault(path) if item else there.pop(path, None)
                    await asyncio.sleep(0)
            return sorted(there), _PATH_BYTES // 4 * len(there)

        return await self._cached(f"paths of {stack[-1].name}", load)

    async def _cached(self, key: str, load: Callable[[], Awaitable[tuple[T, int]]]) -> T:
        value: T
        async with self._loading.setdefault(key, asyncio.Lock()):
            if key in self._cache:
                value, size, _ = self._cache.pop(key)
            else:
                value, size = await load()
                self._cached_bytes += size
            self._cache[key] = value, size, (now := asyncio.get_running_loop().time())
        self.forget_old(now)
        return value


def _look_up(stack: list[Layer], path: str) -> tuple[bytes, Item]:
    wanted = stored_path(path)
    for each in wanted, _ESCAPE.sub(lambda found: bytes.fromhex(found[1].decode()), wanted):
        if item := find(stack, each):
            return each, item
    raise NotFound(f"these files have no path {path[:200]!r}")


def _below(paths: list[bytes], prefix: bytes, place: int, deep: bool) -> Iterator[bytes]:
    while place < len(paths) and (path := paths[place]).startswith(prefix):
        if deep or (slash := path.find(b"/", len(prefix))) < 0:
            yield path
            place += 1
        else:
            place = bisect_left(paths, path[:slash] + b"0")  # That byte follows the slash.


def _describe(path: bytes, item: Item) -> PathInfo:
    name, kind = path.partition(b"/")[2].decode(errors="backslashreplace"), stat.S_IFMT(item.mode)
    target = item.content.decode(errors="backslashreplace") if kind == stat.S_IFLNK else ""
    return PathInfo(
        name, _KINDS[kind], item.size, stat.S_IMODE(item.mode), item.mtime_ns / 1e9, target
    )
