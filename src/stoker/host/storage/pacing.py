"""Rests between commits of bulk, while some sessions pour large values into the ledger.

Each transaction has room for a little bulk. If every one uses it the ledger is never idle, and each
of the five commits of another session's short turn takes several times as long. The measurements
are in journal/large-values.md.
"""

from collections.abc import Collection, Iterable
from math import inf

from stoker.limits import MIB

LARGE_RECORD_BYTES = 32_000
"""A session is heavy if the records that it has waiting are this large on average."""
FREE_BYTES, FREE_BYTES_PER_S = MIB, MIB
"""What heavy sessions may write with no rests: at once, and over time."""
DEBT_BYTES_MAX = 32 * MIB
"""So the rests outlast a long flood by half a minute, in which its sessions are compacted."""
BULKY_BYTES = 100_000
REST, REST_MAX_S = 3, 0.05
"""A commit of `BULKY_BYTES` is followed by a rest of this many times its length."""
OTHERS_S = 5.0
"""Rests are taken only for this long after a record of some session that is not heavy."""


class BulkPacing:
    def __init__(self) -> None:
        self.rested_s = -inf
        """Until then, commits have no room for bulk."""
        self.heavy: set[str] = set()
        """Since the debt was last paid."""
        self._debt_bytes = 0.0
        self._counted_s = 0.0
        self._others_s = -inf

    def on_commit(
        self, heavy: Collection[str], sessions: Iterable[str], size: int, began_s: float, now: float
    ) -> None:
        """`heavy` are those that wait now, and `sessions` those whose records it had."""
        self._debt_bytes = max(self._debt_bytes - (now - self._counted_s) * FREE_BYTES_PER_S, 0.0)
        self._counted_s = now
        if not self._debt_bytes:
            self.heavy.clear()
        if heavy:
            self.heavy.update(heavy)
            self._debt_bytes = min(self._debt_bytes + size, DEBT_BYTES_MAX)
        if not self.heavy.issuperset(sessions):
            self._others_s = now
        crowding = self._debt_bytes > FREE_BYTES and now - self._others_s < OTHERS_S
        # Small records alone can make a commit bulky. If that prolonged a rest, it might never end.
        if crowding and size >= BULKY_BYTES and began_s >= self.rested_s:
            self.rested_s = now + min(REST * (now - began_s), REST_MAX_S)
