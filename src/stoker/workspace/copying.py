"""Copying between a tree of files and layers. All of it blocks, so it runs in a thread."""

import errno
import os
import stat
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress

from stoker.errors import TooLarge
from stoker.workspace import layers
from stoker.workspace.attributes import Attributes, attributes_of, set_attributes
from stoker.workspace.disk import FILE, Cursor, PathChanged, make_top_folder, open_in, split
from stoker.workspace.layers import TOP, Extent, Item, Layer, Manifest, digest_of, find, place_of
from stoker.workspace.packs import Cut
from stoker.workspace.scanning import FileStamp, ScannedTree


def _saved_stamp(tree: ScannedTree, path: bytes) -> FileStamp | None:
    return None if path in tree.unsavable else tree.stamps.get(path)


@contextmanager
def _closing(descriptor: int) -> Iterator[int]:
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _pieces(cursor: Cursor, path: bytes, max_bytes: int) -> Iterator[bytes]:
    """Up to the size that it has once it is open, so a file that keeps growing has an end. The size
    that the scan saw may be that of another file, which this one has replaced."""
    with _closing(open_in(*cursor.at(path), FILE)) as file:
        if not stat.S_ISREG((found := os.fstat(file)).st_mode):
            raise PathChanged
        if (size := found.st_size) > max_bytes:
            name = os.fsdecode(path.partition(b"/")[2])
            raise TooLarge(f"{name!r} has grown past the limit of {max_bytes:,} bytes")
        while size and (piece := os.read(file, min(size, layers.PIECE_BYTES))):
            size -= len(piece)
            yield piece


def _target(cursor: Cursor, path: bytes) -> bytes:
    folder, name = cursor.at(path)
    try:
        return os.readlink(name, dir_fd=folder)
    except OSError as error:
        raise PathChanged if error.errno == errno.EINVAL else error from None


def _attributes(cursor: Cursor, path: bytes, stamp: FileStamp) -> Attributes:
    if not (stat.S_ISREG(stamp.mode) or stat.S_ISDIR(stamp.mode)):
        return ()
    with _closing(open_in(*cursor.at(path), FILE)) as file:
        return attributes_of(file)


def differing(
    top: int, tree: ScannedTree, stack: Sequence[Layer], paths: Iterable[bytes]
) -> set[bytes]:
    """Return the paths that are not on the disk as they are in the layers."""

    def differs(path: bytes) -> bool:
        item, stamp = find(stack, path), _saved_stamp(tree, path)
        if item is None or stamp is None:
            return (item or stamp) is not None
        twin = tree.twins.get(path, b"")
        if item != Item(
            stamp.mode, stamp.mtime_ns, stamp.size, item.content, twin, item.attributes
        ):
            return True
        with suppress(FileNotFoundError, TooLarge):
            if item.attributes != _attributes(cursor, path, stamp):
                return True
            if item.size:
                return item.digests() != list(map(digest_of, _pieces(cursor, path, item.size)))
            return stat.S_ISLNK(item.mode) and item.content != _target(cursor, path)
        return True

    with Cursor(top) as cursor:
        return set(filter(differs, sorted(paths)))


class Packer:
    """Makes one layer."""

    def __init__(self, top: int, tree: ScannedTree, below: Sequence[Layer], max_bytes: int) -> None:
        self.manifest = Manifest([layer.name for layer in below])
        self.missed: set[bytes] = set()
        self._top, self._tree, self._below, self._max_bytes = top, tree, below, max_bytes
        self._known = [*(layer.manifest.pieces for layer in below), self.manifest.pieces]
        self._pack: list[bytes] = []
        self._packs = self._filled = self._attribute_bytes = 0

    def add(self, paths: Iterable[bytes]) -> Iterator[bytes]:
        """Yields each pack that fills. A path that is not as the scan saw it is `missed`."""
        self.missed = set()
        with Cursor(self._top) as cursor:
            for path in sorted(paths):
                item = None
                if stamp := _saved_stamp(self._tree, path):
                    try:
                        item = yield from self._read(cursor, path, stamp)
                    except FileNotFoundError:  # Its folder may be away for just a moment.
                        self.missed.add(path)
                self.manifest.items[path] = item
                if item == find(self._below, path):
                    del self.manifest.items[path]

    def finish(self) -> Iterator[bytes]:
        if self._filled > layers.INLINE_BYTES_MAX:
            yield self._take_pack()
        self.manifest.data = self._take_pack()

    def _read(self, cursor: Cursor, path: bytes, stamp: FileStamp) -> Generator[bytes, None, Item]:
        twin = self._tree.twins.get(path, b"")
        if stat.S_ISLNK(stamp.mode):
            return Item(stamp.mode, stamp.mtime_ns, 0, _target(cursor, path), twin)
        attributes = _attributes(cursor, path, stamp)
        self._attribute_bytes += sum(len(name) + len(value) for name, value in attributes)
        if self._attribute_bytes > layers.ATTRIBUTE_BYTES_MAX:
            limit = f"{layers.ATTRIBUTE_BYTES_MAX:,} bytes"
            raise TooLarge(f"the files' extended attributes hold over {limit}: exclude some")
        size, digests = 0, []
        for piece in _pieces(cursor, path, self._max_bytes) if stamp.size else ():
            size += len(piece)
            digests.append(digest := digest_of(piece))
            if not any(digest in known for known in self._known):
                self.manifest.pieces[digest] = Extent(self._packs, self._filled, len(piece))
                self._pack.append(piece)
                self._filled += len(piece)
                if self._filled >= layers.PACK_BYTES:
                    yield self._take_pack()
        return Item(stamp.mode, stamp.mtime_ns, size, b"".join(digests), twin, attributes)

    def _take_pack(self) -> bytes:
        pack, self._pack, self._filled = b"".join(self._pack), [], 0
        self._packs += 1
        return pack


Use = tuple[bytes, int, Extent, bytes]
"""A file, an offset in it, and the place and digest of the piece that goes there."""


class Unpacker:
    """Makes some paths as the layers have them. No program may be running in the tree."""

    def __init__(
        self, top: int, tree: ScannedTree, stack: Sequence[Layer], paths: set[bytes]
    ) -> None:
        """Removes them, and makes all but the files that need a pack."""
        self.uses: dict[str | int, list[Use]] = {}
        """By the name of a pack, or the height of the layer in whose manifest it is."""
        self._top, self._stack = top, stack
        if spoilt := {tree.twins.get(path) for path in paths} - {None}:
            paths = paths | {path for path, twin in tree.twins.items() if twin in spoilt}
        around = sorted(paths | {split(path)[0] for path in paths})
        self._items = {path: item for path in around if (item := find(stack, path))}
        self._links: list[bytes] = []
        self._finished: set[bytes] = set()
        with Cursor(top, writes=True) as cursor:
            for path in sorted(paths):
                self._make(cursor, path, tree.stamps.get(path), bool(tree.stamps))

    def _make(self, cursor: Cursor, path: bytes, there: FileStamp | None, occupied: bool) -> None:
        item = self._items.get(path)
        if item and there and stat.S_ISDIR(item.mode) and stat.S_ISDIR(there.mode):
            return
        if occupied:
            cursor.remove(path)
        if item is None:
            return
        folder, name = cursor.at(path)
        if stat.S_ISDIR(item.mode) and path == TOP:
            make_top_folder(folder, name, 0o700)
        elif stat.S_ISDIR(item.mode):
            os.mkdir(name, 0o700, dir_fd=folder)
        elif item.twin not in (b"", path) and find(self._stack, item.twin) == item:
            self._links.append(path)
        elif stat.S_ISLNK(item.mode):
            os.symlink(item.content, name, dir_fd=folder)
            os.utime(name, ns=(item.mtime_ns,) * 2, dir_fd=folder, follow_symlinks=False)
        elif stat.S_ISFIFO(item.mode):
            os.mkfifo(name, 0o600, dir_fd=folder)
        elif item.size:
            self._want(path, item)
        else:
            os.close(_create(folder, name))

    def _want(self, path: bytes, item: Item) -> None:
        offset = 0
        for digest in item.digests():
            height, place = place_of(self._stack, digest)
            manifest = self._stack[height].manifest
            pack = manifest.packs[place.pack] if place.pack < len(manifest.packs) else height
            self.uses.setdefault(pack, []).append((path, offset, place, digest))
            offset += place.size

    def fill(self, pack: str | int, cut: Cut | None = None) -> None:
        """A plain file of one piece is finished at once, which saves opening it again."""
        inline = self._stack[pack].manifest.data if isinstance(pack, int) else b""
        with Cursor(self._top, writes=True) as cursor:
            for path, offset, place, _ in self.uses[pack]:
                file, item = _create(*cursor.at(path)), self._items[path]
                try:
                    start, end = place.start, place.start + place.size
                    data = cut(start, end) if cut else inline[start:end]
                    while data:
                        written = os.pwrite(file, data, offset)
                        data, offset = data[written:], offset + written
                    if item.size == place.size and not (item.attributes or item.twin):
                        _set_times_and_mode(file, item)
                        self._finished.add(path)
                finally:
                    os.close(file)

    def finish(self) -> None:
        """Modes and times come last, and a folder's after those of all that it holds."""
        for path in self._links:
            with Cursor(self._top) as first, Cursor(self._top, writes=True) as second:
                (source, old), (folder, new) = first.at(self._items[path].twin), second.at(path)
                os.link(old, new, src_dir_fd=source, dst_dir_fd=folder, follow_symlinks=False)
        with Cursor(self._top) as cursor:
            for path, item in reversed(self._items.items()):
                if not (path in self._finished or stat.S_ISLNK(item.mode)):
                    with _closing(open_in(*cursor.at(path), FILE)) as opened:
                        set_attributes(opened, item.attributes)
                        _set_times_and_mode(opened, item)


def _set_times_and_mode(file: int, item: Item) -> None:
    os.utime(file, ns=(item.mtime_ns,) * 2)
    os.fchmod(file, stat.S_IMODE(item.mode))


def _create(folder: int, name: bytes) -> int:
    flags = os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK
    return os.open(name, flags, 0o600, dir_fd=folder)
