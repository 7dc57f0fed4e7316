"""Frees the space of the log segments that etcd has deleted, a little at a time."""

import contextlib
import os
from pathlib import Path

from stoker.ledger.supervisor.wal import segments

STEP_BYTES_MIN = 8 << 20
_STEPS = 16
_BACKLOG_BYTES_MAX = 512 << 20


class WalReclaimer:
    """etcd deletes half a minute's segments at once, and the file system then delays its syncs by
    tens of milliseconds. A deleted file that is held open keeps its space until it is cut down."""

    def __init__(self, data: Path) -> None:
        self._data = data
        self._held: dict[Path, int] = {}

    def step(self) -> None:
        """Call it about once a second."""
        with contextlib.suppress(OSError):  # At worst, a segment goes all at once.
            listed = set(segments(self._data))
            self._cut([path for path in self._held if path not in listed])
            for path in sorted(listed - self._held.keys()):
                self._held[path] = os.open(path, os.O_WRONLY)

    def _cut(self, gone: list[Path]) -> None:
        states = {path: os.fstat(self._held[path]) for path in gone}
        # One that has another name was moved or linked by someone who wants it.
        sizes = {path: 0 if state.st_nlink else state.st_size for path, state in states.items()}
        backlog = sum(sizes.values())
        allowance = max(STEP_BYTES_MIN, backlog // _STEPS, backlog - _BACKLOG_BYTES_MAX)
        for path, size in sizes.items():
            if size > allowance:
                os.ftruncate(self._held[path], size - allowance)
                return
            allowance -= size
            os.close(self._held.pop(path))

    def close(self) -> None:
        while self._held:
            os.close(self._held.popitem()[1])
