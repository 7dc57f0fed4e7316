"""Knows where an etcd stopped writing its log, whatever has been done to the files since.

An old image may be copied over a log in place, at any moment, while its supervisor is paused. So
the files cannot say whether they are whole. The kernel can: it keeps the position of etcd's own
descriptor for as long as anyone shares that. A log only grows, so an image ends before it.
"""

import contextlib
import os
from pathlib import Path

from stoker.ledger.supervisor import wal
from stoker.ledger.supervisor.descriptors import Descriptors


class Tail:
    def __init__(self, data: Path) -> None:
        self._data = data
        self._shared: tuple[Path, int] | None = None

    def follow(self, pid: int) -> None:
        """Share etcd's descriptor of the last segment. Raises `OSError`.

        That shares its lock too, and etcd would wait for the lock if it opened the file again. It
        does so as it starts, so call this only once it answers. It also does so after it has
        written a new segment's head.
        """
        for last in wal.segments(self._data)[-1:]:
            if (self._shared and self._shared[0] == last) or not wal.is_past_head(last):
                return
            with contextlib.closing(Descriptors(pid)) as descriptors:
                for number, name in descriptors.named():
                    shared = descriptors.borrow(number) if name.endswith(last.name) else None
                    if shared is not None:
                        self._keep(last, shared)

    def _keep(self, segment: Path, shared: int) -> None:
        """The number may have gone to another file since it was listed."""
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, shared)
            if os.path.samestat(os.fstat(shared), segment.stat()):
                self.close()
                self._shared = segment, shared
                stack.pop_all()

    def digest(self) -> str:
        """Of the log, once etcd has exited. Empty unless it surely has all that etcd wrote."""
        if self._shared is None:
            return ""
        segment, shared = self._shared
        position, data = os.lseek(shared, 0, os.SEEK_CUR), segment.read_bytes()
        whole = position < wal.SEGMENT_BYTES and wal.ends_at(data, position)
        return wal.digest(segment, data) if whole else ""

    def close(self) -> None:
        if self._shared:
            os.close(self._shared[1])
            self._shared = None
