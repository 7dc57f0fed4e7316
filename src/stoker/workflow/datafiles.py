"""Notices when a later import of the app reads other data, beside its code, than the first did."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import PurePath

from xxhash import xxh3_128_digest

from stoker.workflow.copies import CODE_SUFFIXES, Copies, is_installed, is_standard, read_code
from stoker.workflow.filestore import FileStore

_IMPORTED = "imported"
_COMPARED_BYTES = 1 << 20


class DataFiles:
    def __init__(self, store: FileStore, copies: Copies) -> None:
        self._store, self._copies = store, copies
        self._seen: set[str] = set()
        self.changed: list[str] = []

    def reading(self, path: str) -> None:
        """The import is about to open it. Raises `OSError`."""
        path = os.path.abspath(path)
        is_code = path.endswith((*CODE_SUFFIXES, ".pyc"))
        if path in self._seen or is_code or is_installed(path) or is_standard(path):
            return
        self._seen.add(path)
        folders = map(str, PurePath(os.path.realpath(path)).parents)
        if f"data {path}" in self._store or any(map(self._copies.has_folder, folders)):
            digest = _digest(path)
            if self._store.first(f"data {path}", digest) != digest:
                self.changed.append(path)

    def note_code(self, paths: Iterable[str]) -> None:
        if _IMPORTED not in self._store:
            self._store.add({_IMPORTED: os.fsencode("\0".join(paths))})


def are_replaced(copies_file: os.PathLike[str]) -> bool:
    """Whether a release has changed both the code and the data that a sandbox's import read."""
    with suppress(OSError), open(copies_file, "r+b") as file:
        store = FileStore(file.fileno())
        read = (key.removeprefix("data ") for key in store if key.startswith("data "))
        code = filter(None, os.fsdecode(store.get(_IMPORTED) or b"").split("\0"))
        return any(store.get(f"data {path}") != _digest(path) for path in read) and any(
            Copies(store).code(path) not in (None, read_code(path)) for path in code
        )
    return False


def _digest(path: str) -> bytes:
    """Empty for what is not a file with a size, such as a pipe or a file of the kernel's."""
    if not (os.path.isfile(path) and (size := os.path.getsize(path))):
        return b""
    with open(path, "rb") as file:
        return xxh3_128_digest(file.read(_COMPARED_BYTES), seed=size)
