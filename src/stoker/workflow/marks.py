"""What a node's workers, and those of the nodes that share its data folder, have said of files."""

import os
import time
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_128_hexdigest

from stoker.workflow.filestore import FileStore

FILE_CLOCK_S = 0.01
"""A file's times can be behind by a tick of the kernel."""


class Marks:
    """Each is an empty file in `shared`. One that is older than this node is in its copies."""

    def __init__(self, store: FileStore, shared: str) -> None:
        self._store, self._shared = store, Path(shared)
        self._since = float(store.first("began", b"%f" % (time.time() - FILE_CLOCK_S)))
        self._own: set[str] = set()
        """The store may refuse them."""

    def add(self, mark: str, for_all_nodes: bool) -> None:
        self._own.add(mark)
        self._store.add({mark: b""})
        if for_all_nodes:
            with suppress(OSError):
                for folder in (self._shared.parent, self._shared):
                    folder.mkdir(0o700, parents=True, exist_ok=True)
                self._file(mark).touch()

    def __contains__(self, mark: str) -> bool:
        if mark in self._own or mark in self._store:
            return True
        with suppress(OSError):
            return self._file(mark).stat().st_mtime >= self._since
        return False

    def _file(self, mark: str) -> Path:
        return self._shared / xxh3_128_hexdigest(os.fsencode(mark))
