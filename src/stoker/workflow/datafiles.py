"""Notices when a later import of the app reads other data, beside its code, than the first did."""

import builtins
import io
import os
import sys
from contextlib import suppress
from pathlib import PurePath
from typing import Any

from xxhash import xxh3_128_digest

from stoker.errors import ConfigError
from stoker.workflow.copies import CODE_SUFFIXES, Copies, is_installed, is_standard
from stoker.workflow.filestore import FileStore

_COMPARED_BYTES = 64 << 20


class DataFiles:
    """Make it before the import, and call `check` after it. An audit hook sees every `open`, but
    can never be removed. Without one, only the built-in function is watched."""

    def __init__(self, store: FileStore, audits: bool) -> None:
        self._store = store
        self._read: list[str] | None = []

        self._open = builtins.open

        def hook(event: str, args: tuple[Any, ...]) -> None:
            if event == "open" and self._read is not None and not args[2] & os.O_ACCMODE:
                self._note(args[0])

        if audits:
            sys.addaudithook(hook)
        else:
            builtins.open = io.open = self._noting_open

    def _noting_open(self, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        if set(mode) <= set("rbt"):
            self._note(file)
        return self._open(file, mode, *args, **options)

    def _note(self, file: Any) -> None:
        if self._read is not None:
            with suppress(OSError, TypeError):  # A descriptor has no path.
                self._read.append(os.path.abspath(os.fsdecode(file)))

    def check(self) -> None:
        if builtins.open == self._noting_open:
            builtins.open = io.open = self._open
        read, self._read = dict.fromkeys(self._read or ()), None
        for path in filter(self._is_the_apps, read):
            if self._store.first(f"data {path}", digest := _digest(path)) != digest:
                raise ConfigError(
                    f"the app's import reads {path}, which has changed since this node started. "
                    "Restart the node, and keep files that change outside the app's folders"
                )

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
