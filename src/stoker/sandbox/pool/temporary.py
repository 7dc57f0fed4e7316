"""A temporary folder for each worker that keeps an object, which goes when that worker does."""

import asyncio
import os
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from stoker.workspace.disk import Cursor
from stoker.workspace.folders import OwnedFolder, path_for, sweep

SWEEP_S = 30.0


class TemporaryFolders:
    """It also removes what the sandboxes that have crashed on this machine have left."""

    def __init__(self, directories: str) -> None:
        self._bases = {tempfile.gettempdir(), directories}
        self._all: OwnedFolder | None = None
        self._thread = ThreadPoolExecutor(1, "stoker-temporary")
        self._sweep_at = 0.0

    def make(self, name: str) -> tuple[str, Callable[[], object]]:
        """Its path, and how to remove it. If the disk has no room, the path is empty."""
        try:
            if self._all and not self._all.is_in_place:
                self._thread.submit(self._all.remove)
                self._all = None
            folder = self._all = self._all or OwnedFolder(path_for(tempfile.gettempdir()))
            os.mkdir(name, dir_fd=folder.descriptor)
        except OSError:
            return "", bool
        return os.path.join(folder.path, name), lambda: self._thread.submit(_remove, folder, name)

    def tend(self, now: float) -> None:
        if now >= self._sweep_at:
            self._sweep_at = now + SWEEP_S
            for base in self._bases:
                self._thread.submit(sweep, base)

    async def close(self) -> None:
        if folder := self._all:
            self._all = None
            await asyncio.wrap_future(self._thread.submit(folder.remove))


def _remove(folder: OwnedFolder, name: str) -> None:
    if folder.is_in_place:
        with suppress(OSError), Cursor(folder.descriptor, writes=True) as cursor:
            cursor.remove(name.encode())
