"""How many of the ledger's bytes each tenant holds in one shard, and in all of them."""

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
    paused: list[str] = []
    """The tenants that the shard's owner has paused for what they hold in this ledger."""
    full: bool = False
    """Whether it has paused all tenants because this ledger is full."""


class Totals:
    """Bytes by tenant, and their sum. A tenant that holds nothing is not listed."""

    def __init__(self) -> None:
        self.by_tenant: dict[str, int] = {}
        self.total = 0

    def add(self, tenant: str, size: int) -> None:
        """A negative `size` takes bytes away, down to none."""
        held = self.by_tenant.get(tenant, 0)
        self.total += max(size, -held)
        if held + size > 0:
            self.by_tenant[tenant] = held + size
        elif held:
            del self.by_tenant[tenant]

    def replace(self, old: Mapping[str, int], new: Mapping[str, int]) -> None:
        """One part of the sum has changed. Only the tenants that differ are visited."""
        for tenant, size in new.items() - old.items():
            self.add(tenant, size - old.get(tenant, 0))
        for tenant in old.keys() - new.keys():
            self.add(tenant, -old[tenant])


def packed_bytes(row: Row) -> int:
    """Format 1 did not record the size of a session's chunks, so there this is an upper bound."""
    if row.packed_bytes is not None:
        return row.packed_bytes
    return min(row.stored_bytes, _FORMAT_1_PART_BYTES * sum(parts for _, parts in row.chunks))


class UsageMeter:
    def __init__(self, log: ShardLog, tenant_of: Callable[[str], str | None]) -> None:
        self.log = log
        self._tenant_of = tenant_of
        self._chunks, self._log = Totals(), Totals()
        self._compacted: Counter[str] = Counter()
        """The change to the chunks in a compaction that has yet to trim the log."""
        self._unsealed: Counter[str] = Counter()

    def read(self, waiting_times: int = 1) -> Usage:
        """Records that have yet to commit count `waiting_times`."""
        self._collect()
        log = self._log.by_tenant.copy()
        for id, size in self.log.waiting():
            if (tenant := self._tenant_of(id)) is not None:
                log[tenant] = log.get(tenant, 0) + waiting_times * round(size)
        return Usage(self._chunks.by_tenant.copy(), log)

    def inherit_row(self, row: Row) -> None:
        self._chunks.add(row.tenant, ROW_BYTES + packed_bytes(row))

    def inherit_log(self, size: int, weights: Mapping[str, int]) -> None:
        """Share the bytes of an earlier owner's log by the weight of each tenant's records."""
        total = sum(weights.values())
        for tenant, part in weights.items():
            self._add_to_log(tenant, size * part // total)

    def seal(self) -> Counter[str]:
        """What has been added to the log since the last call."""
        self._collect()
        added, self._unsealed = self._unsealed, Counter()
        return added

    def replace_row(self, old: Row | None, new: Row) -> None:
        """This counts from the end of the compaction, since the log is charged for its copy till
        then."""
        self._compacted[new.tenant] += packed_bytes(new) - (
            packed_bytes(old) if old else -ROW_BYTES
        )

    def end_compact(self, trimmed: list[Counter[str]]) -> None:
        for tenant, size in self._compacted.items():
            self._chunks.add(tenant, size)
        self._compacted.clear()
        for sealed in trimmed:
            for tenant, size in sealed.items():
                self._log.add(tenant, -size)

    def delete(self, row: Row | None) -> None:
        """Call it while the session is still known."""
        self._collect()
        if row is not None:
            self._chunks.add(row.tenant, -ROW_BYTES - packed_bytes(row))

    def _collect(self) -> None:
        written = self.log.written
        for id, size in written.items():
            if (tenant := self._tenant_of(id)) is not None:
                self._add_to_log(tenant, round(size))
        written.clear()

    def _add_to_log(self, tenant: str, size: int) -> None:
        self._unsealed[tenant] += size
        self._log.add(tenant, size)
