"""How a directory is stored: as a stack of layers, each of which one call has written.

A layer is a manifest and any number of packs, all of them compressed blobs. Its manifest lists the
paths that differ from the layers below, and names those layers. Files are cut into pieces, and no
piece is stored twice in a stack. See journal/durable-directories.md.
"""

from collections.abc import Iterable, Iterator, Sequence
from hashlib import sha256
from itertools import islice
from typing import ClassVar, NamedTuple

import zstandard
from msgspec import Struct
from msgspec.structs import replace

from stoker.limits import MIB
from stoker.protocol import stored
from stoker.workspace.attributes import Attributes

TOP = b"files"
"""Every path begins with it. So the directory itself is saved like anything in it."""
PIECE_BYTES, PACK_BYTES = MIB, 16 * MIB
INLINE_BYTES_MAX = MIB
"""A layer's last pack goes inside its manifest if it is no larger, so most calls write one blob."""
ATTRIBUTE_BYTES_MAX = 64 * MIB
"""Of the extended attributes in one layer, which its manifest holds."""
DIGEST_BYTES = 20
FRAME_PATHS = 2000
ITEM_BYTES = 2000
"""Saving a path costs about as much as saving this many bytes of it."""
MERGE_BYTES_MAX = MIB
"""Beside its own changes, a call saves at most this much again, to keep the stack low."""
LAYERS_MAX = 48
"""At this height a call saves again whatever that takes."""


class Item(Struct, array_like=True, frozen=True, gc=False):
    mode: int
    mtime_ns: int
    size: int = 0
    content: bytes = b""
    """The digests of a file's pieces, or the target of a link."""
    twin: bytes = b""
    """As in `Tree.twins`."""
    attributes: Attributes = ()

    def digests(self) -> list[bytes]:
        starts = range(0, len(self.content) if self.size else 0, DIGEST_BYTES)
        return [self.content[at : at + DIGEST_BYTES] for at in starts]


class Extent(Struct, array_like=True, frozen=True, gc=False):
    pack: int
    """Its position in the layer. The one after the last is the manifest's `data`."""
    start: int
    size: int


class Manifest(Struct, array_like=True, gc=False):
    stored_format: ClassVar[int] = 6
    below: list[str]
    """The manifests of the other layers, lowest first."""
    items: dict[bytes, Item | None] = {}
    """None: it has been removed."""
    pieces: dict[bytes, Extent] = {}
    packs: list[str] = []
    data: bytes = b""
    frames: list[bytes] = []
    """Only as it is stored. Each is a compressed manifest with more of its items and pieces, so
    that a reader can pause between two."""


class Layer(NamedTuple):
    name: str
    """The name of its manifest."""
    manifest: Manifest
    stored_bytes: int
    """Before compression."""
    cost: int
    """The cost of saving its paths again."""

    @classmethod
    def of(cls, name: str, manifest: Manifest) -> "Layer":
        items, size = manifest.items, sum(place.size for place in manifest.pieces.values())
        sizes = (item.size if item else 0 for item in items.values())
        return cls(name, manifest, size + ITEM_BYTES * len(items), cost_of(sizes))

    @classmethod
    def read(cls, name: str, blob: bytes) -> "Layer":
        *_, layer = cls.reading(name, blob)
        return layer

    @classmethod
    def reading(cls, name: str, blob: bytes) -> Iterator["Layer"]:
        """It takes some milliseconds for each that it yields. Only the last is whole."""
        manifest = _decode(blob)
        frames, manifest.frames = manifest.frames, []
        yield (layer := cls.of(name, manifest))
        for frame in frames:
            more = cls.of(name, _decode(frame))
            manifest.items |= more.manifest.items
            manifest.pieces |= more.manifest.pieces
            layer = cls(
                name, manifest, layer.stored_bytes + more.stored_bytes, layer.cost + more.cost
            )
            yield layer


def _decode(blob: bytes) -> Manifest:
    return stored.decode(zstandard.decompress(blob), Manifest)


def encode_manifest(manifest: Manifest) -> bytes:
    """It has yet to be compressed."""
    items, pieces = iter(manifest.items.items()), iter(manifest.pieces.items())

    def take() -> Manifest:
        return Manifest([], dict(islice(items, FRAME_PATHS)), dict(islice(pieces, FRAME_PATHS)))

    first = take()
    while (more := take()).items or more.pieces:
        first.frames.append(compress(stored.encode(more)))
    return stored.encode(
        replace(first, below=manifest.below, packs=manifest.packs, data=manifest.data)
    )


def cost_of(sizes: Iterable[int]) -> int:
    return sum(ITEM_BYTES + size for size in sizes)


def digest_of(piece: bytes) -> bytes:
    return sha256(piece).digest()[:DIGEST_BYTES]


def compress(data: bytes) -> bytes:
    return zstandard.compress(data, 1)


def find(layers: Sequence[Layer], path: bytes) -> Item | None:
    for layer in reversed(layers):
        if path in (items := layer.manifest.items):
            return items[path]
    return None


def place_of(layers: Sequence[Layer], digest: bytes) -> tuple[int, Extent]:
    """The height of the layer that has a piece, and where it is in that."""
    for height, layer in enumerate(layers):
        if place := layer.manifest.pieces.get(digest):
            return height, place
    raise LookupError("no layer has a piece that a file needs")


def layers_to_keep(layers: Sequence[Layer], new_cost: int, whole_cost: int) -> int:
    """The new layer replaces the others. It takes in each that costs no more than all above it,
    so a byte is saved again only a few times. It takes in all when over half of them is dead."""
    if sum(layer.stored_bytes for layer in layers) > 2 * whole_cost + MERGE_BYTES_MAX:
        return 0
    keep, again = len(layers), 0
    for height in reversed(range(len(layers))):
        cost = layers[height].cost
        if again + cost > MERGE_BYTES_MAX and (keep < len(layers) or len(layers) < LAYERS_MAX):
            break
        if cost <= new_cost + again:
            keep = height
        again += cost
    return keep
