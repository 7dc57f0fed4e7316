"""How many bytes each tenant holds in one shard, and in all of them."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from msgspec import Struct

from stoker.blobs.names import body_of, is_link, parse_name
from stoker.host.storage.files import own_bytes
from stoker.host.storage.log import KEY_BYTES, ShardLog
from stoker.host.storage.records import Row

ROW_BYTES = KEY_BYTES + 200
NAME_BYTES = 70
"""What each of its blobs adds to a row."""
_FORMAT_1_PART_BYTES = 400_000


class BytesByTenant(Struct, array_like=True):
    """Of a ledger or a blob store: bytes by tenant, after compression."""

    chunks: dict[str, int]
    """What stays, with the rows."""
    log: dict[str, int]
    """What is in no chunk yet, with the records that wait to be committed."""
    paused: list[str] = []
    """The tenants that the host has paused for what they hold there."""
    full: bool = False
    """Whether it has paused all tenants because that is full."""
    unnamed_chunks: int = 0
    unnamed_log: int = 0
    """What the tenants hold that a host's sum is too short to name."""


class StoredBytes(NamedTuple):
    ledger: BytesByTenant
    blobs: BytesByTenant
    """The ledger's log counts here too, since it is on its way."""


NOTHING = StoredBytes(BytesByTenant({}, {}), BytesByTenant({}, {}))
Links = Counter[tuple[str, str]]
"""How many links each tenant has to each body."""
Sealed = tuple[dict[str, int], dict[str, int], dict[str, Links]]
"""The bytes in the log when a compaction began, those of the blobs it named, and its links."""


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


class _ShardTotals(Totals):
    """One shard's part of a sum. It notes what the sum has yet to take in."""

    def __init__(self) -> None:
        super().__init__()
        self.changes = Counter[str]()

    def add(self, tenant: str, size: int) -> None:
        before = self.total
        super().add(tenant, size)
        self.changes[tenant] += self.total - before


class StorageChanges(NamedTuple):
    """Bytes by tenant, since they were last added up."""

    rows: Counter[str]
    blobs: Counter[str]
    log: Counter[str]
    spilled: Counter[str]

    @classmethod
    def none(cls) -> "StorageChanges":
        return cls(Counter(), Counter(), Counter(), Counter())


class LinkedBodies:
    """Charges a tenant once for each body that its sessions have links to, in all of a host's
    shards. Hosts do not compare these, so each that has a link charges for the body."""

    def __init__(self, charges: Counter[str]) -> None:
        self._charges = charges
        self._links: Links = Counter()

    def add(self, links: Links, sign: int) -> None:
        for (tenant, body), count in links.items():
            before = self._links.pop((tenant, body), 0)
            if after := before + sign * count:
                self._links[tenant, body] = after
            if bool(after) != bool(before):
                self._charges[tenant] += sign * parse_name(f"0/{body}").size


def packed_bytes(row: Row) -> int:
    """Format 1 did not record the size of a session's chunks, so there this is an upper bound."""
    if row.packed_bytes is not None:
        return row.packed_bytes
    return min(row.stored_bytes, _FORMAT_1_PART_BYTES * sum(parts for _, parts in row.chunks))


class UsageMeter:
    def __init__(self, log: ShardLog, tenant_of: Callable[[str], str | None]) -> None:
        self.log = log
        self._tenant_of = tenant_of
        self._parts = _ShardTotals(), _ShardTotals(), _ShardTotals(), _ShardTotals()
        self._rows, self._blobs, self._log, self._spilled = self._parts
        self._replaced: list[tuple[Row | None, Row]] = []
        self.links: Links = Counter()
        """Those of its rows and its log. They are in none of its totals."""
        self._logged_links: dict[str, Links] = {}
        """The latter, by session."""
        self._linked: LinkedBodies | None = None

    def report_to(self, changes: StorageChanges, linked: LinkedBodies | None = None) -> None:
        """All that it holds, which leaves those that it has reported to so far, and each change.
        Its links stay with those, until the caller takes them away."""
        if linked is not None:
            linked.add(self.links, 1)
        self._linked = linked
        for part, sizes in zip(self._parts, changes, strict=True):
            part.changes.subtract(part.by_tenant)
            part.changes = sizes
            sizes.update(part.by_tenant)

    @property
    def size(self) -> int:
        """Of all that it has reported, in the ledger and the blob store together."""
        return self._rows.total + self._blobs.total + 2 * self._log.total + self._spilled.total

    def add_waiting(self, log: Counter[str], coming: Counter[str]) -> None:
        """The records that have yet to commit, and their blobs."""
        for sizes, waiting in ((log, self.log.waiting()), (coming, self.log.spilling())):
            for id, size in waiting:
                if (tenant := self._tenant_of(id)) is not None:
                    sizes[tenant] += round(size)

    def read(self) -> StoredBytes:
        self.collect()
        log, coming = Counter(self._log.by_tenant), Counter(self._spilled.by_tenant)
        self.add_waiting(log, coming)
        rows, blobs = self._rows.by_tenant.copy(), self._blobs.by_tenant.copy()
        return StoredBytes(BytesByTenant(rows, dict(log)), BytesByTenant(blobs, dict(log + coming)))

    def inherit_row(self, row: Row) -> None:
        self._add_row(row, 1)

    def inherit_log(self, size: int, weights: Mapping[str, int]) -> None:
        """Share the bytes of an earlier owner's log by the weight of each tenant's records."""
        total = sum(weights.values())
        for tenant, part in weights.items():
            self._log.add(tenant, size * part // total)

    def inherit_spilled(
        self, sizes: Mapping[str, int], links: Iterable[tuple[str, str, str]]
    ) -> None:
        self._spilled.replace({}, sizes)
        for link in links:
            self._add_logged_link(*link)

    def seal(self) -> Sealed:
        self.collect()
        links = {id: each.copy() for id, each in self._logged_links.items()}
        return self._log.by_tenant.copy(), self._spilled.by_tenant.copy(), links

    def replace_row(self, old: Row | None, new: Row) -> None:
        """It waits for `count_rows`, since the log is charged for the same bytes till then."""
        self._replaced.append((old, new))

    def count_rows(self) -> None:
        for old, new in self._replaced:
            self._add_row(new, 1)
            self._add_row(old, -1)
        self._replaced.clear()

    def settle(self, sealed: Sealed) -> None:
        """That much of the log has been trimmed."""
        for totals, sizes in zip((self._log, self._spilled), sealed[:2], strict=True):
            totals.replace(sizes, {})
        for id, links in sealed[2].items():
            logged = self._logged_links.pop(id, Counter())
            self._add_links(logged & links, -1)
            if later := logged - links:
                self._logged_links[id] = later

    def delete(self, id: str, row: Row | None, spilled_bytes: int) -> None:
        """Call it while the session is still known."""
        self.collect()
        self._add_row(row, -1)
        self._add_links(self._logged_links.pop(id, Counter()), -1)
        self._spilled.add(self._tenant_of(id) or "", -spilled_bytes)

    def _add_row(self, row: Row | None, sign: int) -> None:
        if row is not None:
            names = len(row.base) + len(row.tails) + len(row.spilled) + len(row.files)
            names += len(row.old_events) + len(row.old_traces)
            self._rows.add(row.tenant, sign * (ROW_BYTES + NAME_BYTES * names + packed_bytes(row)))
            self._blobs.add(row.tenant, sign * (row.blob_bytes + own_bytes(row.files)))
            if links := Counter((row.tenant, body_of(it)) for it in row.files if is_link(it)):
                self._add_links(links, sign)

    def _add_logged_link(self, id: str, tenant: str, body: str) -> None:
        self._logged_links.setdefault(id, Counter())[tenant, body] += 1
        self._add_links(Counter([(tenant, body)]), 1)

    def _add_links(self, links: Links, sign: int) -> None:
        for link, count in links.items():
            if left := self.links.pop(link, 0) + sign * count:
                self.links[link] = left
        if self._linked is not None:
            self._linked.add(links, sign)

    def collect(self) -> None:
        """Take in what has committed."""
        self._take(self.log.written, self._log)
        if self.log.spilled:  # It also has each session that has a new link.
            self._take(self.log.spilled, self._spilled)
            for id, body in self.log.linked:
                if (tenant := self._tenant_of(id)) is not None:
                    self._add_logged_link(id, tenant, body)
            self.log.linked.clear()

    def _take(self, sizes: dict[str, float], totals: Totals) -> None:
        for id, size in sizes.items():
            if (tenant := self._tenant_of(id)) is not None:
                totals.add(tenant, round(size))
        sizes.clear()
