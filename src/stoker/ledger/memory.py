"""A ledger in one process's memory, for tests and the simulator."""

from collections.abc import Sequence

from sortedcontainers import SortedDict

from stoker.blobs.memory import MemoryBlobs
from stoker.frames.client import Frames
from stoker.ledger.interface import (
    Committed,
    Guard,
    Health,
    Items,
    MemberHealth,
    Put,
    Range,
    Write,
    check_txn,
)


class MemoryLedger:
    """Refuses what etcd would refuse. `apply` and `scan` are the same calls without awaiting."""

    def __init__(self, quota_bytes: int = 8 << 30) -> None:
        self.items: SortedDict[bytes, bytes] = SortedDict()
        self.blobs = MemoryBlobs()
        self.frames = Frames()
        self.revision = 1
        self.used_bytes = 0
        self.quota_bytes = quota_bytes

    def apply(
        self, guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range] = ()
    ) -> Committed:
        check_txn(guards, writes, reads)
        _check_disjoint(writes)
        for key, value in guards:
            if self.items.get(key) != value:
                return Committed(False, self.revision, list(map(self.scan, reads)))
        self.revision += bool(writes)
        for write in writes:
            if isinstance(write, Put):
                self._put(*write)
            else:
                self._delete(write)
        return Committed(True, self.revision, list(map(self.scan, reads)))

    def scan(self, span: Range) -> Items:
        items, (start, end) = self.items, span
        if end == start + b"\0":
            return [(start, items[start])] if start in items else []
        return [(key, items[key]) for key in items.irange(start, end, (True, False))]

    def _put(self, key: bytes, value: bytes) -> None:
        old = self.items.get(key)
        self.used_bytes += len(value) + (len(key) if old is None else -len(old))
        self.items[key] = value

    def _delete(self, span: Range) -> None:
        for key, value in self.scan(span):
            self.used_bytes -= len(key) + len(value)
            del self.items[key]

    async def txn(
        self, guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range] = ()
    ) -> Committed:
        return self.apply(guards, writes, reads)

    async def read(self, ranges: Sequence[Range]) -> list[Items]:
        return [self.scan(span) for span in ranges]

    async def health(self) -> Health:
        member = MemberHealth("memory", True, True, False, self.used_bytes)
        return Health([member], self.quota_bytes)

    async def close(self) -> None:
        pass


def _check_disjoint(writes: Sequence[Write]) -> None:
    if len(writes) < 2:
        return
    keys = [write.key for write in writes if isinstance(write, Put)]
    spans = [write for write in writes if isinstance(write, Range)]
    deleted = any(start <= key < end for start, end in spans for key in keys)
    if deleted or len(set(keys)) < len(keys):
        raise ValueError("two writes of one transaction touch the same key")
