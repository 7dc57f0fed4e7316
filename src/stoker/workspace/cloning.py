"""Plans how to make a large directory's plain files and folders, once for all its forks.

A plan is lists of steps, which `_cloning.c` takes without the interpreter's lock. There is one for
each pack, and those may run side by side. The last finishes the folders. Whatever is not plain,
such as a link, is left to `Unpacker`. See journal/fast-forks.md.
"""

import stat
import struct
from array import array
from collections.abc import Callable, Iterator, Sequence
from importlib import import_module
from itertools import repeat
from typing import IO, NamedTuple

from stoker.workspace.disk import split
from stoker.workspace.excluding import Exclusion
from stoker.workspace.layers import TOP, Item, Layer, place_of
from stoker.workspace.scanning import FileStamp, Survey
from stoker.workspace.watching import WATCHED

_run: Callable[..., None] | None
try:
    _run = import_module("stoker.workspace._cloning").run
except ImportError:  # It is built only on Linux, and only where there is a compiler.
    _run = None

BLOCK_BYTES = 4096
_ENTER, _LEAVE, _FINISH_FOLDER, _WRITE, _FINISH_FILE = range(5)
_STEP, _STAMP_FIELDS = struct.Struct("=qqqqqIHH"), 6
_BLANK = Item(0, 0)

Layout = dict[int, tuple[int, int]]
"""For each piece of a pack, by its start: its size, and its place in the pack's file."""


def is_available() -> bool:
    return _run is not None


class Source(NamedTuple):
    """A pack, or the `data` of a manifest."""

    name: str
    inline: bytes | None
    layout: Layout


def _sources(layer: Layer) -> list[Source]:
    """A piece begins at a block if it can fill one, since a reflink shares only whole blocks."""
    manifest = layer.manifest
    sources = [Source(name, None, {}) for name in manifest.packs]
    sources.append(Source(layer.name, manifest.data, {}))
    ends = [0] * len(sources)
    for piece in manifest.pieces.values():
        place = ends[piece.pack] + (-ends[piece.pack] % BLOCK_BYTES) * (piece.size >= BLOCK_BYTES)
        sources[piece.pack].layout[piece.start] = piece.size, place
        ends[piece.pack] = place + piece.size
    return sources


class Steps:
    def __init__(self, source: Source | None = None) -> None:
        self.source, self.data = source, b""
        self.finished: list[bytes] = []
        """The paths whose stamps it gives, in their order."""
        self._parts: list[bytes] = []
        self._folder = b""

    def add(self, action: int, path: bytes, item: Item = _BLANK, *span: int) -> None:
        """`span` is a start in the source, an offset in the file, and a size."""
        folder, name = split(path)
        self._go_to(path if action == _FINISH_FOLDER else folder)
        self._put(action, name, item, *span)
        if action != _WRITE:
            self._folder = folder
            self.finished.append(path)

    def close(self) -> None:
        self.data, self._parts = b"".join(self._parts), []

    def take(self, top: int, source: int, events: int) -> "array[int]":
        """It blocks, and returns the stamps. `events` is the descriptor of a watcher, or -1."""
        assert _run is not None
        stamps = array("q", bytes(8 * _STAMP_FIELDS * len(self.finished)))
        _run(self.data, top, source, events, WATCHED, stamps)
        return stamps

    def _go_to(self, folder: bytes) -> None:
        if folder == self._folder:
            return
        while self._folder and not (folder + b"/").startswith(self._folder + b"/"):
            self._put(_LEAVE, b"", _BLANK)
            self._folder = split(self._folder)[0]
        for name in filter(None, folder[len(self._folder) :].split(b"/")):
            self._put(_ENTER, name, _BLANK)
        self._folder = folder

    def _put(
        self, action: int, name: bytes, item: Item, start: int = 0, offset: int = 0, size: int = 0
    ) -> None:
        time, mode = divmod(item.mtime_ns, 10**9), stat.S_IMODE(item.mode)
        self._parts += _STEP.pack(*time, start, offset, size, mode, action, len(name)), name


class Plan:
    def __init__(self, stack: Sequence[Layer], exclusion: Exclusion) -> None:
        """It blocks."""
        self.left_out: set[bytes] = set()
        """The paths that it does not make, or does not make whole."""
        self.last = Steps()
        self._stack, self._children = stack, {b"": set[bytes]()}
        self._by_layer = [[*map(Steps, _sources(layer))] for layer in stack]
        items: dict[bytes, Item | None] = {}
        for layer in stack:
            items |= layer.manifest.items
        folders = []
        for path, item in sorted(items.items()):
            if item is None:
                continue
            is_folder, siblings = stat.S_ISDIR(item.mode), self._children.get(split(path)[0])
            is_plain = is_folder or (stat.S_ISREG(item.mode) and not item.twin)
            if (
                siblings is None
                or not (is_plain and abs(item.mtime_ns) < 2**63)
                or exclusion.covers(path)
                or (is_folder and exclusion.covers(path, is_folder=True))
            ):
                self.left_out.add(path)
                continue
            siblings.add(path)
            if item.attributes:
                self.left_out.add(path)
            if is_folder:
                self._children[path] = set()
                folders.append((path, item))
            else:
                self._add_file(path, item)
        for path, item in reversed(folders):
            self.last.add(_FINISH_FOLDER, path, item)
        self.parts = [steps for layer in self._by_layer for steps in layer]
        for steps in *self.parts, self.last:
            steps.close()
        self.parts = [steps for steps in self.parts if steps.data]
        self.paths = [path for steps in (*self.parts, self.last) for path in steps.finished]

    @property
    def is_empty(self) -> bool:
        return TOP not in self._children

    def survey(self, stamps: "array[int]") -> Survey:
        """`stamps` are those of its parts in their order, and then those of the last."""
        modes, sizes, mtimes, ctimes, inodes, watches = (
            stamps[field::_STAMP_FIELDS] for field in range(_STAMP_FIELDS)
        )
        numbers = array("Q", inodes.tobytes())
        made = map(FileStamp, modes, sizes, mtimes, ctimes, numbers, repeat(False))
        return Survey(
            dict(zip(self.paths, made, strict=True)),
            sum(sizes),
            {folder: paths.copy() for folder, paths in self._children.items()},
            dict(zip(watches, self.paths, strict=True)) if min(watches) >= 0 else None,
            max(ctimes),
        )

    def _add_file(self, path: bytes, item: Item) -> None:
        spans = [*self._spans(item)]
        if len(spans) == 1:
            return spans[0][0].add(_FINISH_FILE, path, item, *spans[0][1:])
        for steps, start, offset, size in spans:
            steps.add(_WRITE, path, item, start, offset, size)
        self.last.add(_FINISH_FILE, path, item)

    def _spans(self, item: Item) -> Iterator[tuple[Steps, int, int, int]]:
        """Pieces that follow each other in one pack are one span."""
        last: Steps | None = None
        start = offset = size = 0
        for digest in item.digests():
            height, piece = place_of(self._stack, digest)
            steps = self._by_layer[height][piece.pack]
            assert steps.source is not None
            place = steps.source.layout[piece.start][1]
            if steps is not last or place != start + size:
                if last:
                    yield last, start, offset, size
                last, start, offset, size = steps, place, offset + size, 0
            size += piece.size
        if last:
            yield last, start, offset, size


def write_source(file: IO[bytes], source: Source, data: bytes) -> None:
    """Lay a pack's bytes out in its file. It blocks."""
    view, parts, end = memoryview(data), list[bytes | memoryview](), 0
    for start, (size, place) in source.layout.items():
        parts += bytes(place - end), view[start : start + size]
        end = place + size
    file.write(b"".join(parts))
    file.flush()
