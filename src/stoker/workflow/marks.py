"""What a node's workers, and those of nodes with its data or its app, have said of files."""

import os
import time
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_128_hexdigest

from stoker.workflow.filestore import FileStore

FILE_CLOCK_S = 0.01
"""A file's times can be behind by a tick of the kernel."""


class Marks:
    """Each is a file that holds its time. One that is older than this node is in its copies."""

    def __init__(self, store: FileStore, shared: str) -> None:
        self._store, self._shared = store, [Path(shared)]
        self._since = float(store.first("began", b"%f" % (time.time() - FILE_CLOCK_S)))
        self._own: set[str] = set()
        """The store may refuse them."""

    def share_beside(self, app_folder: str) -> None:
        """Nodes may have only that folder in common. Python keeps its own notes in this place."""
        self._shared.append(Path(app_folder, "__pycache__", self._shared[0].name))

    def add(self, mark: str, for_all_nodes: bool) -> None:
        self._own.add(mark)
        self._store.add({mark: b""})
        for file in self._files(mark) if for_all_nodes else ():
            with suppress(OSError):
                in_data = file.parent == self._shared[0]
                for folder in (file.parents[1], file.parent):
                    folder.mkdir(0o700 if in_data else 0o777, parents=in_data, exist_ok=True)
                file.write_text(str(time.time()))

    def __contains__(self, mark: str) -> bool:
        if mark in self._own or mark in self._store:
            return True
        for file in self._files(mark):
            with suppress(OSError, ValueError):  # A copy of the app's folder has new times.
                if float(file.read_text() or file.stat().st_mtime) >= self._since:
                    return True
        return False

    def _files(self, mark: str) -> list[Path]:
        return [folder / xxh3_128_hexdigest(os.fsencode(mark)) for folder in self._shared]
