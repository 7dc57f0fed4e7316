"""Knows where an etcd stopped writing its log, whatever has been done to the files since.

An old image may be copied over a log in place, at any moment, while its supervisor is paused. So
the files cannot say whether they are whole. The kernel can: it keeps the position of etcd's own
descriptor for as long as anyone shares that. A log only grows, so an image ends before it.
"""

import contextlib
import os
import time
from pathlib import Path

from stoker.ledger.supervisor import wal
from stoker.ledger.supervisor.descriptors import Descriptors

_TICK_S = 2.0
"""Changes to a folder that are closer together than this may be given the same time."""


class Tail:
    def __init__(self, data: Path) -> None:
        self._data = data
        self._shared: tuple[Path, int] | None = None
        self._listed_at = 0
        """When the folder had last changed, as the shared segment was seen to be its last."""

    @property
    def is_followed(self) -> bool:
        return self._shared is not None

    def follow(self, pid: int) -> None:
        """Share etcd's descriptor of the last segment. Raises `OSError`.

        That shares its lock too, and etcd would wait for the lock if it opened the file again. It
        does so as it starts, so call this only once it answers. It also does so after it has
        written a new segment's head.
        """
        changed_at = self._changed_at()
        settled = time.time() - changed_at / 1e9 > _TICK_S
        for last in wal.segments(self._data)[-1:]:
            if not self._shares(last) and wal.is_past_head(last):
                self._borrow(last, pid)
            if settled and self._shares(last):
                self._listed_at = changed_at

    def _shares(self, segment: Path) -> bool:
        return self._shared is not None and self._shared[0] == segment

    def _changed_at(self) -> int:
        """Unlike a time of modification, no copy can set this back."""
        return (self._data / "member/wal").stat().st_ctime_ns

    def _borrow(self, segment: Path, pid: int) -> None:
        with contextlib.closing(Descriptors(pid)) as descriptors:
            for number, name in descriptors.named():
                shared = descriptors.borrow(number) if name.endswith(segment.name) else None
                if shared is not None:
                    self._keep(segment, shared)

    def _keep(self, segment: Path, shared: int) -> None:
        """The number may have gone to another file since it was listed."""
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, shared)
            if os.path.samestat(os.fstat(shared), segment.stat()):
                self.close()
                self._shared = segment, shared
                stack.pop_all()

    def digest(self) -> str:
        """Hash the log once etcd has exited. Empty unless it surely has all that etcd wrote."""
        if self._shared is None:
            return ""
        segment, shared = self._shared
        position, data = os.lseek(shared, 0, os.SEEK_CUR), segment.read_bytes()
        # After a full segment there may have been another, unless a full disk prevented that.
        last = position < wal.SEGMENT_BYTES or self._changed_at() == self._listed_at
        return wal.digest(segment, data) if last and wal.ends_at(data, position) else ""

    def close(self) -> None:
        if self._shared:
            os.close(self._shared[1])
            self._shared = None
