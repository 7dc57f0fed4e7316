"""What each tenant holds in one ledger and its blob store, added up over all hosts.

Each host stores one sum for its shards, with their epochs. The sum outlives the host, so that a
takeover ends no pause. It counts for less as other hosts report those shards at later epochs, or as
they leave for other cells, and is deleted once none is left.
"""

import logging
from collections import Counter
from collections.abc import Mapping
from heapq import nlargest
from operator import itemgetter

from msgspec import DecodeError, Struct

from stoker.errors import ConfigError
from stoker.host.storage.log import LogGrowth
from stoker.host.storage.quotas import BLOB_STORE, Space
from stoker.host.storage.records import HOLDINGS, OLD_USAGES, Head
from stoker.host.storage.usage import (
    NOTHING,
    BytesByTenant,
    LinkedBodies,
    Links,
    StorageChanges,
    StoredBytes,
    Totals,
    UsageMeter,
)
from stoker.ledger.interface import TXN_OPS_MAX, Items, Put, Range, Write
from stoker.protocol import stored

logger = logging.getLogger(__name__)

TENANTS_MIN, TENANTS_MAX = 16, 500
"""A host names only its largest tenants, since every host reads every sum at each growth."""
UNNAMED_SHARE = 1 / 32
"""Of the free space: the most of one tenant's bytes that all hosts together leave unnamed. A tenant
is held back only at several times the free space. See journal/sums-of-many-hosts.md."""
UNSEEN_HOSTS_MAX = 4
"""A tenant's large results can reach every host in the same moment. So each host counts the records
that it has yet to commit as if the others had as many, up to this many times."""
_WAITING = "waiting"


class HostStorageUsage(Struct, array_like=True):
    """One host's sum."""

    held: StoredBytes
    epochs: dict[int, int]
    sizes: dict[int, int]
    """The bytes of each shard that has any."""


def _largest(totals: Totals, least: float) -> tuple[dict[str, int], int]:
    """Return the tenants to name, and what the others hold."""
    count = min(sum(size >= least for size in totals.by_tenant.values()), TENANTS_MAX)
    named = dict(nlargest(max(count, TENANTS_MIN), totals.by_tenant.items(), itemgetter(1)))
    return named, totals.total - sum(named.values())


def _scaled(usage: BytesByTenant, share: float) -> BytesByTenant:
    chunks, log = ({k: int(v * share) for k, v in it.items()} for it in (usage.chunks, usage.log))
    unnamed = int(usage.unnamed_chunks * share), int(usage.unnamed_log * share)
    return BytesByTenant(chunks, log, usage.paused, usage.full, *unnamed)


class Accounts:
    def __init__(self, incarnation: str, hosts: int) -> None:
        self.ledger, self.blobs = self.spaces = Space(), Space(kind=BLOB_STORE)
        self.growth = LogGrowth()
        self._key = HOLDINGS + incarnation.encode()
        self.hosts = hosts
        self._meters: dict[int, UsageMeter] = {}
        """Of the shards that this host owns and has read."""
        self._own = Space(), Space()
        self._changes = StorageChanges.none()
        self._linked = LinkedBodies(self._changes.blobs)
        self._kept_links: dict[int, Links] = {}
        """Those of the shards that it had, which count until another host has reported them."""
        self._epochs: dict[int, int] = {}
        """Of those shards, and of the ones that it had and that no other host has reported yet."""
        self._sizes: dict[int, int] = {}
        """Of the latter."""
        self._published = b""
        self._others: dict[bytes, HostStorageUsage] = {}
        self._left: dict[int, int] = {}
        """For each shard whose data has left this ledger: an epoch above all that it had here."""
        self._compared: list[tuple[bytes, dict[int, int]]] = []
        self._moved: dict[bytes, list[int]] = {}
        """For each sum, its shards that have been reported at a later epoch."""

    def watch(self, meter: UsageMeter) -> None:
        log = meter.log
        if earlier := self._meters.get(log.shard):
            self.forget(earlier)
        self._meters[log.shard], self._epochs[log.shard] = meter, log.head.epoch
        log.growth = self.growth
        self._keep(log.shard, NOTHING)
        meter.report_to(self._changes, self._linked)

    def forget(self, meter: UsageMeter) -> None:
        if self._meters.get(shard := meter.log.shard) is meter:
            del self._meters[shard]
            self._keep(shard, meter.read())
            meter.report_to(StorageChanges.none())
            self._kept_links[shard] = meter.links.copy()

    def on_moved(self, heads: Mapping[int, Head]) -> None:
        """No host of this ledger will report a shard that has left for another cell."""
        if left := {
            n: it.epoch + 1 for n, it in heads.items() if it.state in ("gone", "importing")
        }:
            self._left |= left
            self._compared = []

    def recount(self) -> None:
        """Its work follows the records since the last one, whatever shards they are in."""
        log, coming = Counter[str](), Counter[str]()
        for meter in self._meters.values():
            if meter.log.written:
                meter.collect()
            if meter.log.busy:
                meter.add_waiting(log, coming)
        self._take_changes()
        self._count_waiting(log, log + coming)
        self._find_moved()
        for shard in self._moved.pop(self._key, ()):
            if shard not in self._meters:
                self._keep(shard, NOTHING)
                del self._epochs[shard]
            self._compared = []
        for key, other in self._others.items():
            held = other.held
            if moved := self._moved[key]:
                gone = sum(other.sizes.get(shard, 0) for shard in moved)
                share = 1 - gone / (sum(other.sizes.values()) or 1)
                held = StoredBytes(*(_scaled(usage, share) for usage in held))
            self._judge_by(key, held)

    def on_read(self, found: Items) -> None:
        """All hosts' sums. They count from the next `recount`."""
        others = {key: _decode(key, value) for key, value in found if key != self._key}
        for key in self._others.keys() - others.keys():
            self._judge_by(key, NOTHING)
        # Another host may have deleted ours, just before it gained a shard.
        self._others, self._published = others, dict(found).get(self._key, b"")

    def changes(self) -> list[Write]:
        """What to store after a `recount`."""
        spent = [key for key, it in self._others.items() if len(self._moved[key]) == len(it.epochs)]
        writes: list[Write] = [*map(Range.key, spent[: TXN_OPS_MAX // 2])]
        usages = map(self._reported, self._own, self.spaces)
        sizes = self._sizes | {n: size for n, it in self._meters.items() if (size := it.size)}
        value = stored.encode(HostStorageUsage(StoredBytes(*usages), self._epochs, sizes))
        if self._epochs and value != self._published:
            writes += [] if self._published else [Range.prefix(OLD_USAGES)]
            writes.append(Put(self._key, value))
        return writes

    def on_stored(self, writes: list[Write]) -> None:
        if isinstance(writes[-1], Put):
            self._published = writes[-1].value

    def _reported(self, own: Space, space: Space) -> BytesByTenant:
        taken = max(space.used_bytes, space.chunks.total + space.log.total)
        least = UNNAMED_SHARE * (space.quota_bytes - taken) / self.hosts / 2
        (chunks, other_chunks), (log, other_log) = (
            _largest(totals, least) for totals in (own.chunks, own.log)
        )
        paused, full = space.verdict.paused[:TENANTS_MAX], space.verdict.full
        return BytesByTenant(chunks, log, paused, full, other_chunks, other_log)

    def _take_changes(self) -> None:
        self._changes.spilled.update(self._changes.log)  # The log is on its way to blobs too.
        for ledger, store in (self._own, self.spaces):
            sums = ledger.chunks, store.chunks, ledger.log, store.log
            for totals, sizes in zip(sums, self._changes, strict=True):
                for tenant, size in sizes.items():
                    totals.add(tenant, size)
        for sizes in self._changes:
            sizes.clear()

    def _count_waiting(self, *waiting: Counter[str]) -> None:
        times = min(self.hosts, UNSEEN_HOSTS_MAX)
        for own, space, sizes in zip(self._own, self.spaces, waiting, strict=True):
            own.update(_WAITING, BytesByTenant({}, sizes))
            judged = {tenant: size * times for tenant, size in sizes.items()}
            space.update(_WAITING, BytesByTenant({}, judged))

    def _keep(self, shard: int, held: StoredBytes) -> None:
        """What a shard held as it left this host."""
        self._judge_by(shard, held)
        self._linked.add(self._kept_links.pop(shard, Counter()), -1)
        for own, usage in zip(self._own, held, strict=True):
            own.update(shard, usage)
        if size := sum(sum(it.chunks.values()) + sum(it.log.values()) for it in held):
            self._sizes[shard] = size
        else:
            self._sizes.pop(shard, None)

    def _judge_by(self, source: int | bytes, held: StoredBytes) -> None:
        for space, usage in zip(self.spaces, held, strict=True):
            space.update(source, usage)

    def _find_moved(self) -> None:
        epochs = [(key, other.epochs) for key, other in self._others.items()]
        epochs.append((self._key, self._epochs.copy()))
        if epochs != self._compared:
            latest = self._left.copy()
            for _, each in epochs:
                latest |= {n: epoch for n, epoch in each.items() if epoch > latest.get(n, -1)}
            self._moved = {
                key: [n for n, epoch in each.items() if epoch < latest[n]] for key, each in epochs
            }
            self._compared = epochs


def _decode(key: bytes, value: bytes) -> HostStorageUsage:
    try:
        return stored.decode(value, HostStorageUsage)
    except (DecodeError, ConfigError, IndexError, ValueError) as error:
        logger.warning("%s cannot be read, so its host must store it again: %r", key, error)
        return HostStorageUsage(NOTHING, {}, {})
