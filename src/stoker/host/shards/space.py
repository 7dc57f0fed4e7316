"""Watching the space of the ledger and its blob store, and holding back tenants that use too much.

Each host stores what its shards' tenants hold, and adds up what all hosts have stored. Both happen
whenever its shards have grown by a small share of a quota, and not only by the clock. So the speed
of a writer does not decide how far it gets past its limit.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from math import inf

from stoker.blobs.interface import HEADROOM
from stoker.context import NodeContext
from stoker.errors import Unavailable
from stoker.host.storage.accounts import Accounts
from stoker.host.storage.quotas import Quotas
from stoker.host.storage.records import HOLDINGS
from stoker.host.storage.usage import UsageMeter
from stoker.ledger.interface import LedgerUnavailable, Range
from stoker.limits import MIB
from stoker.protocol.steps import BlobShares

CALM_S, PRESSED_S, GAP_S = 5.0, 1.0, 0.1
"""Between readings: at most while no tenant is held back, at most while one is, and at least."""
FIRST_READINGS_S = 3.0
"""How long a host that starts waits for them."""
UNSEEN_SHARE = 1 / 32
"""Of a quota: what all hosts' shards together may grow by before that is stored and judged."""
GARBAGE_SHARE = 1 / 20
"""Of the blobs' quota: more than this is worth an early sweep."""
NOTICE_BYTES_FIRST = MIB
"""The same for one host, until a quota is known."""


class SpaceMonitor:
    def __init__(
        self, ctx: NodeContext, on_paused: Callable[[dict[str, str], frozenset[str]], None]
    ) -> None:
        self.quotas = Quotas(ctx.tenants)
        self._ctx = ctx
        self._on_paused = on_paused
        self._accounts = Accounts(ctx.incarnation, 1)
        self.count_hosts(sum(node.role == "host" for node in ctx.cluster.nodes))
        self.on_moved = self._accounts.on_moved
        self._accounts.growth.on_spent = self._on_growth
        self._readers = {self._read_usage: 0.0, self._read_health: GAP_S, self._read_blobs: GAP_S}
        """The hosts' sums are read with no gap, in which each host could fill a whole share."""
        self._stale: list[asyncio.Event] = []
        self._unjudged = False
        self._have_read: set[Callable[[], Awaitable[None]]] = set()
        self._informed_s = inf

    def count_hosts(self, count: int) -> None:
        """So many hosts share what may be stored before the others know of it."""
        self._accounts.hosts = count or 1

    def is_informed(self) -> bool:
        """Until then it knows of no pause, and the sessions that it took would store all that
        their last owner held back."""
        all_read = len(self._have_read) == len(self._readers)
        return all_read or asyncio.get_running_loop().time() > self._informed_s

    async def run(self) -> None:
        self._informed_s = min(
            self._informed_s, asyncio.get_running_loop().time() + FIRST_READINGS_S
        )
        self._stale.clear()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._publish())
            for read, gap_s in self._readers.items():
                group.create_task(self._repeat(read, gap_s))

    @property
    def pressed_by_garbage(self) -> bool:
        """The blob store has much that no tenant is charged for, and someone is held back. That
        may be a save, of which hosts know nothing."""
        blobs = self._accounts.blobs
        uncharged = blobs.used_bytes - blobs.chunks.total - blobs.log.total
        if self.quotas.pressed:
            return uncharged > GARBAGE_SHARE * blobs.quota_bytes
        return uncharged > blobs.quota_bytes - blobs.used_bytes > 0

    def blob_shares(self) -> BlobShares | None:
        blobs = self._accounts.blobs
        return self.quotas.shares_of(blobs) if blobs.quota_bytes else None

    def watch(self, meter: UsageMeter) -> None:
        self._accounts.watch(meter)
        self._on_growth()

    def forget(self, meter: UsageMeter) -> None:
        self._accounts.forget(meter)

    def refresh(self) -> None:
        """Let the other hosts know soon what this one holds and whom it has paused."""
        for stale in self._stale:
            stale.set()

    def review_growth(self) -> None:
        """Judge a value before the next is taken, since many can come in one turn of the loop."""
        if self._unjudged:
            self._unjudged = False
            self._accounts.recount()
            self._review()

    def _allowance(self) -> float:
        spaces = self._accounts.spaces
        quota = min((each.quota_bytes for each in spaces if each.quota_bytes), default=0)
        return UNSEEN_SHARE * quota / self._accounts.hosts or NOTICE_BYTES_FIRST

    def _on_growth(self) -> None:
        """The core may be in the middle of an event, so the rest waits for a turn of the loop."""
        self._accounts.growth.bytes_left = self._allowance()
        if not self._unjudged:
            asyncio.get_running_loop().call_soon(self.review_growth)
        self._unjudged = True
        self.refresh()

    async def _until_due(self, stale: asyncio.Event) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(PRESSED_S if self.quotas.pressed else CALM_S):
                await stale.wait()
        stale.clear()

    async def _publish(self) -> None:
        accounts = self._accounts
        self._stale.append(stale := asyncio.Event())
        while True:
            await self._until_due(stale)
            accounts.recount()
            if writes := accounts.changes():
                with suppress(LedgerUnavailable):
                    await self._ctx.ledger.txn([], writes)
                    accounts.on_stored(writes)

    async def _repeat(self, read: Callable[[], Awaitable[None]], gap_s: float) -> None:
        accounts = self._accounts
        self._stale.append(stale := asyncio.Event())
        while True:
            with suppress(Unavailable):
                await read()
                self._have_read.add(read)
                growth = accounts.growth
                growth.bytes_left = min(growth.bytes_left, self._allowance())
                accounts.recount()
                self._review()
            await asyncio.sleep(gap_s)
            await self._until_due(stale)

    async def _read_usage(self) -> None:
        (found,) = await self._ctx.ledger.read([Range.prefix(HOLDINGS)])
        self._accounts.on_read(found)

    async def _read_health(self) -> None:
        health = await self._ctx.ledger.health()
        if health.quota_bytes and any(member.up and member.current for member in health.members):
            ledger = self._accounts.ledger
            ledger.quota_bytes = health.quota_bytes
            ledger.used_bytes = max(each.used_bytes for each in health.members if each.current)

    async def _read_blobs(self) -> None:
        space = await self._ctx.ledger.blobs.space()
        blobs = self._accounts.blobs
        blobs.used_bytes, blobs.quota_bytes = space.used_bytes, int(space.quota_bytes / HEADROOM)

    def _review(self) -> None:
        quotas = self.quotas
        was_paused, was_overdrawn = quotas.paused, quotas.overdrawn
        quotas.review(it for it in self._accounts.spaces if it.quota_bytes)
        self._ctx.warnings.pop("ledger space", None)
        if warning := quotas.warning:
            self._ctx.warnings["ledger space"] = warning
        if (quotas.paused, quotas.overdrawn) != (was_paused, was_overdrawn):
            self._ctx.counters["tenants_paused"] += len(quotas.paused.keys() - was_paused.keys())
            self.refresh()
            self._on_paused(quotas.paused, quotas.overdrawn)
