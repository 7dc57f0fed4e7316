"""How many of the ledger's bytes each tenant holds in one shard."""

from collections import Counter
from collections.abc import Callable, Mapping

from msgspec import Struct

from stoker.host.storage.log import KEY_BYTES, ShardLog
from stoker.host.storage.records import Row

ROW_BYTES = KEY_BYTES + 200
_FORMAT_1_PART_BYTES = 400_000


class Usage(Struct, array_like=True):
    """Bytes by tenant, after compression."""

    chunks: dict[str, int]
    """With their rows."""
    log: dict[str, int]
    """With the records that wait to be committed."""


def packed_bytes(row: Row) -> int:
    """Format 1 did not record the size of a session's chunks, so there this is an upper bound."""
    if row.packed_bytes is not None:
        return row.packed_bytes
    return min(row.stored_bytes, _FORMAT_1_PART_BYTES * sum(parts for _, parts in row.chunks))


class UsageMeter:
    def __init__(self, log: ShardLog, tenant_of: Callable[[str], str | None]) -> None:
        self.log = log
        self._tenant_of = tenant_of
        self._chunks: Counter[str] = Counter()
        self._compacted: Counter[str] = Counter()
        """The change to the chunks in a compaction that has yet to trim the log."""
        self._sealed: Counter[str] = Counter()
        self._unsealed: Counter[str] = Counter()

    def read(self, waiting_times: int = 1) -> Usage:
        """Records that have yet to commit count `waiting_times`."""
        self._collect()
        log = self._sealed + self._unsealed
        for id, size in self.log.waiting():
            if (tenant := self._tenant_of(id)) is not None:
                log[tenant] += waiting_times * round(size)
        return Usage(dict(+self._chunks), dict(log))

    def inherit_row(self, row: Row) -> None:
        self._chunks[row.tenant] += ROW_BYTES + packed_bytes(row)

    def inherit_log(self, size: int, weights: Mapping[str, int]) -> None:
        """Share the bytes of an earlier owner's log by the weight of each tenant's records."""
        total = sum(weights.values())
        self._unsealed.update({tenant: size * part // total for tenant, part in weights.items()})

    def seal(self) -> Counter[str]:
        """What has been added to the log since the last call."""
        self._collect()
        added, self._unsealed = self._unsealed, Counter()
        self._sealed.update(added)
        return added

    def replace_row(self, old: Row | None, new: Row) -> None:
        """This counts from the end of the compaction, since the log is charged for its copy till
        then."""
        self._compacted[new.tenant] += packed_bytes(new) - (
            packed_bytes(old) if old else -ROW_BYTES
        )

    def end_compact(self, trimmed: list[Counter[str]]) -> None:
        self._chunks.update(self._compacted)
        self._compacted.clear()
        for sealed in trimmed:
            self._sealed -= sealed

    def delete(self, row: Row | None) -> None:
        """Call it while the session is still known."""
        self._collect()
        if row is not None:
            self._chunks[row.tenant] -= ROW_BYTES + packed_bytes(row)

    def _collect(self) -> None:
        written = self.log.written
        for id, size in written.items():
            if (tenant := self._tenant_of(id)) is not None:
                self._unsealed[tenant] += round(size)
        written.clear()
