"""Notices when a later import of the app reads other data, beside its code, than the first did."""

import os
from pathlib import PurePath

from xxhash import xxh3_128_digest

from stoker.workflow.copies import CODE_SUFFIXES, Copies, is_installed, is_standard
from stoker.workflow.filestore import FileStore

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


def _digest(path: str) -> bytes:
    """Empty for what is not a file with a size, such as a pipe or a file of the kernel's."""
    if not (os.path.isfile(path) and (size := os.path.getsize(path))):
        return b""
    with open(path, "rb") as file:
        return xxh3_128_digest(file.read(_COMPARED_BYTES), seed=size)
