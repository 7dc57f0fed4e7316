"""Gives a later import of the app the data files that the first read, once a release replaces them.

While the app's code is as it was, a file that has changed is taken for state, and read from disk.
"""

import builtins
import io
import os
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from functools import partial, update_wrapper
from pathlib import PurePath
from typing import Any

from xxhash import xxh3_128_digest

from stoker.limits import MIB
from stoker.workflow.copies import (
    CODE_SUFFIXES,
    Copies,
    is_installed,
    is_standard,
    loaded_modules,
    read_code,
)
from stoker.workflow.filestore import FileStore
from stoker.workflow.keeping import open_copies

KEPT_BYTES_MAX = 16 * MIB
"""Of all the files of one import."""
_WHOLE, _DIGEST = b"=", b"#"
_plain_open = io.open


class DataFiles:
    def __init__(self, store: FileStore) -> None:
        self._store, self._copies = store, Copies(store)
        self.is_marked: Callable[[str, str], bool] = lambda path, how: False
        """Whether a tool has "written" a file, or "named" it to a program."""
        self._read: dict[str, bytes] = {}
        """What this import has had from disk."""
        self._watching, self._room = False, KEPT_BYTES_MAX

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Around the import. A library may keep the wrapper for good."""
        plain = builtins.open
        wrapper: Any = update_wrapper(partial(self._open, plain), plain)
        builtins.open = io.open = wrapper
        self._watching = True
        try:
            yield
        finally:
            self._watching = False
            if builtins.open is wrapper:
                builtins.open = io.open = plain

    def _open(self, plain: Any, /, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        if (
            self._watching
            and mode in ("r", "rb", "rt")
            and "opener" not in options
            and not args[5:]
        ):
            with suppress(OSError, TypeError, ValueError):  # A descriptor, or no path at all.
                if (copy := self._copy_of(os.path.abspath(os.fsdecode(file)))) is not None:
                    options["opener"] = lambda *_: _holding(copy)
        return plain(file, mode, *args, **options)

    def _copy_of(self, path: str) -> bytes | None:
        """None if it is to be read from disk."""
        if path.endswith((*CODE_SUFFIXES, ".pyc")) or is_installed(path) or is_standard(path):
            return None
        if "cwd" in self._store and not self._is_the_apps(path):  # Before that, any may be.
            return None
        room = self._room + len(self._read.get(path, b""))
        now, kept = _contents(path, room), self._store.get(f"data {path}") or b""
        is_replaced = kept != now and kept.startswith(_WHOLE) and self._is_a_releases(path)
        if is_replaced and not self.is_marked(path, "named"):
            return kept.removeprefix(_WHOLE)
        if kept.startswith(_DIGEST):
            now = _contents(path, 0)
        self._room = room - len(self._read.setdefault(path, now))
        return None

    def _is_the_apps(self, path: str) -> bool:
        folders = map(str, PurePath(os.path.realpath(path)).parents)
        return f"data {path}" in self._store or any(map(self._copies.has_folder, folders))

    def _is_a_releases(self, path: str) -> bool:
        return not self.is_marked(path, "written") and self.is_deployed()

    def is_deployed(self, but: str = "") -> bool:
        """Whether a module of the app's import has changed, other than by a tool."""
        listed = self._store.get("imported")
        paths = os.fsdecode(listed).split("\0") if listed else dict(loaded_modules()).values()
        return any(
            path != but
            and self._copies.code(path) not in (None, read_code(path))
            and not self.is_marked(path, "written")
            for path in paths
        )

    def keep(self, hidden: Collection[str] = ()) -> list[str]:
        """Copy those that the import has read in the app's folders, unless they are `hidden`.
        Returns those in which it has read another release's data."""
        read, self._read, mixed = self._read, {}, []
        self._store.add({"imported": os.fsencode("\0".join(dict(loaded_modules()).values()))})
        private = set(map(os.path.realpath, hidden))
        for path, contents in read.items():
            real = PurePath(os.path.realpath(path))
            if self._is_the_apps(path) and not any(map(real.is_relative_to, private)):
                self._store.add({f"read {real}": b""})
                differs = self._store.first(f"data {path}", contents) != contents
                if differs and self._is_a_releases(path):
                    mixed.append(path)
        return mixed

    def has(self, path: str) -> bool:
        return f"read {os.path.realpath(path)}" in self._store


def _contents(path: str, room: int) -> bytes:
    """Empty for what is no ordinary file. Of a large one, a digest of its size and its start."""
    if not os.path.isfile(path):
        return b""
    if not (size := os.path.getsize(path)):  # Reading one of the kernel's may have effects.
        return _WHOLE
    with _plain_open(path, "rb") as file:
        if size > room:
            return _DIGEST + xxh3_128_digest(file.read(MIB), seed=size)
        return _WHOLE + file.read()


def _holding(contents: bytes) -> int:
    with _plain_open(descriptor := open_copies("", ""), "wb", closefd=False) as file:
        file.write(contents)
        file.seek(0)
    return descriptor
