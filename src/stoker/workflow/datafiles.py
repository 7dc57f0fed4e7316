"""Keeps a later import of the app from reading other data, beside its code, than the first did."""

import builtins
import errno
import io
import os
import sys
from contextlib import suppress
from pathlib import PurePath
from typing import Any

from xxhash import xxh3_128_digest

from stoker.errors import ConfigError
from stoker.workflow.copies import CODE_SUFFIXES, Copies, is_installed, is_standard
from stoker.workflow.filestore import FileStore, nameless_file

_COMPARED_BYTES = 64 << 20
"""A host copies no larger file."""
_PRESENT, _MISSING = b"+", b"-"
"""What a copy begins with."""


class DataFiles:
    """Make it before the import, and call `check` after it.

    With `audits`, a hook sees every `open`, and a changed file is refused. That hook can never be
    removed, so hosts watch only the built-in function, through which they can also serve copies.
    """

    def __init__(self, store: FileStore, audits: bool) -> None:
        self._store, self._keeps_copies = store, not audits
        self._read: dict[str, object] | None = {}
        """Each file's `_stamp` when the import first read it."""
        self._written: set[str] = set()
        self._replaced: set[str] = set()
        """The files that differ from the copies that this import was given."""
        self._checked: list[str] = []
        self._open = builtins.open

        def hook(event: str, args: tuple[Any, ...]) -> None:
            if event == "open" and self._read is not None and not args[2] & os.O_ACCMODE:
                self._read[_path_of(args[0])] = None

        if audits:
            sys.addaudithook(hook)
        else:
            builtins.open = io.open = self._noting_open

    def _noting_open(self, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        if self._read is not None and (path := _path_of(file)):
            if set(mode) <= set("rbt"):
                self._read.setdefault(path, _stamp(path))
                copy = self._store.get(f"copy {path}")
                if copy is not None and not args[5:] and copy != _copy_of(path):
                    self._replaced.add(path)
                    options["opener"] = lambda *_: _opened(copy, path)
            elif path in self._replaced:  # It might put the old data back.
                raise _changed(path)
            else:
                self._written.add(path)
        return self._open(file, mode, *args, **options)

    def paths(self) -> list[str]:
        """Those that the import has read, other than code and what is installed."""
        read = filter(None, [*self._checked, *(self._read or ())])
        data = (path for path in read if not path.endswith((*CODE_SUFFIXES, ".pyc")))
        return [path for path in data if not (is_installed(path) or is_standard(path))]

    def check(self) -> None:
        if builtins.open == self._noting_open:
            builtins.open = io.open = self._open
        read, self._read = self._read or {}, None
        self._checked += read
        for path in filter(self._is_the_apps, filter(None, read)):
            if self._keeps_copies:
                # A file that the import itself writes is its state, and is always read from disk.
                is_state = path in self._written or _stamp(path) != read[path]
                if is_state or f"copy {path}" in self._store:
                    continue
                if f"data {path}" not in self._store and (copy := _copy_of(path)):
                    self._store.add({f"copy {path}": copy})
                    continue
            if self._store.first(f"data {path}", digest := _digest(path)) != digest:
                raise _changed(path)

    def _is_the_apps(self, path: str) -> bool:
        if path.endswith((*CODE_SUFFIXES, ".pyc")) or is_installed(path) or is_standard(path):
            return False
        folders = PurePath(os.path.realpath(path)).parents[:-1]
        return any(map(Copies(self._store).has_folder, map(str, folders)))


def changed_data(store: FileStore) -> str | None:
    """A file that the import read, and that is no longer as it was."""
    read = (key.removeprefix("data ") for key in store if key.startswith("data "))
    return next((path for path in read if store.get(f"data {path}") != _digest(path)), None)


def _digest(path: str) -> bytes:
    """Hash a file's start and size. Empty for a pipe, a file of the kernel's or an empty file."""
    with suppress(OSError):
        if os.path.isfile(path) and (size := os.path.getsize(path)):
            with open(path, "rb") as file:
                return xxh3_128_digest(file.read(_COMPARED_BYTES), seed=size)
    return b""


def _path_of(file: Any) -> str:
    """Empty for a descriptor."""
    with suppress(OSError, TypeError):
        return os.path.abspath(os.fsdecode(file))
    return ""


def _stamp(path: str) -> object:
    with suppress(OSError, ValueError):
        status = os.stat(path)
        return status.st_ino, status.st_size, status.st_mtime_ns
    return None


def _copy_of(path: str) -> bytes:
    """Empty if it is too large, or is no plain file that can be read."""
    if not os.path.exists(path):
        return _MISSING
    with suppress(OSError):
        if os.path.isfile(path) and os.path.getsize(path) <= _COMPARED_BYTES:
            with io.FileIO(path) as file:
                return _PRESENT + file.readall()
    return b""


def _opened(copy: bytes, path: str) -> int:
    if copy == _MISSING:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
    with io.BufferedWriter(io.FileIO(descriptor := nameless_file(), "w", closefd=False)) as file:
        file.write(copy.removeprefix(_PRESENT))
        file.seek(0)
    return descriptor


def _changed(path: str) -> ConfigError:
    return ConfigError(
        f"the app's import reads {path}, which has changed since this node started. "
        "Restart the node, and keep files that change outside the app's folders"
    )
