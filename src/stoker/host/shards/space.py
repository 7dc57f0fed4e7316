"""Watching the ledgers' space, and holding back the tenants that use too much of it.

Each shard's owner stores what its tenants hold, and every host keeps running totals of them all.
Both are brought up to date whenever a shard has grown by a small share of the quota, and not only
by the clock. So the speed of a writer does not decide how far it gets past its limit.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from math import inf

from msgspec import DecodeError

from stoker.context import NodeContext
from stoker.errors import ConfigError
from stoker.host.storage.log import BackgroundWrite
from stoker.host.storage.quotas import LedgerUsage, Quotas
from stoker.host.storage.records import USAGES, usage_key
from stoker.host.storage.usage import Usage, UsageMeter
from stoker.ledger.interface import LedgerUnavailable, Put, Range, ledger_of
from stoker.limits import MIB
from stoker.protocol import stored

logger = logging.getLogger(__name__)

CALM_S, PRESSED_S, GAP_S = 5.0, 1.0, 0.1
"""Between readings: at most while no tenant is held back, at most while one is, and at least."""
FIRST_READINGS_S = 3.0
"""How long a host that starts waits for them. One ledger that is down must not stop the others."""
UNSEEN_SHARE = 1 / 32
"""Of a quota: what all its shards together may grow by before that is stored and judged."""
NOTICE_BYTES_FIRST = MIB
"""The same for one shard, until the quota is known."""
UNSEEN_HOSTS_MAX = 4
"""A tenant's large results can reach every host in the same moment. So each host counts the records
that it has yet to commit as if the others had as many, up to this many times."""


class SpaceMonitor:
    def __init__(
        self, ctx: NodeContext, on_paused: Callable[[dict[str, str], frozenset[str]], None]
    ) -> None:
        self.quotas = Quotas(ctx.cluster.tenants)
        self._ctx = ctx
        self._on_paused = on_paused
        self._meters: dict[int, UsageMeter] = {}
        """Of the shards that this host owns and has read."""
        self._stored: dict[int, bytes] = {}
        """The usage of the other shards, as it was last read."""
        self._ledgers = [LedgerUsage() for _ in ctx.ledgers]
        hosts = sum(node.role == "host" for node in ctx.cluster.nodes)
        self._waiting_times = min(hosts, UNSEEN_HOSTS_MAX)
        self._storing: dict[UsageMeter, bool] = {}
        """The shards whose usage is on its way to the ledger, and whether it has changed since."""
        self._stale: list[asyncio.Event] = []
        self._grown: dict[UsageMeter, None] = {}
        """The shards whose growth has yet to be stored."""
        self._unjudged: dict[UsageMeter, None] = {}
        self._have_read: set[Callable[[], Awaitable[None]]] = set()
        self._informed_s = inf

    def is_informed(self) -> bool:
        """Until then it knows of no pause, and the sessions that it took would store all that
        their last owner held back."""
        all_read = len(self._have_read) == 2 * len(self._ledgers)
        return all_read or asyncio.get_running_loop().time() > self._informed_s

    async def run(self) -> None:
        self._informed_s = asyncio.get_running_loop().time() + FIRST_READINGS_S
        async with asyncio.TaskGroup() as group:
            for position in range(len(self._ctx.ledgers)):
                for read in (self._read_usage, self._read_health):
                    group.create_task(self._repeat(partial(read, position)))

    def watch(self, meter: UsageMeter) -> None:
        self._meters[meter.log.shard] = meter
        meter.log.on_growth = partial(self._on_growth, meter)
        self._on_growth(meter)

    def forget(self, meter: UsageMeter) -> None:
        if self._meters.get(meter.log.shard) is meter:
            del self._meters[meter.log.shard]
            self._stored.pop(meter.log.shard, None)
            self._count(meter.log.shard, meter.read())
        meter.log.on_growth = lambda: None
        self._storing.pop(meter, None)
        self._grown.pop(meter, None)
        self._unjudged.pop(meter, None)

    def store(self, meter: UsageMeter) -> None:
        """Let the other hosts know what a shard holds now, and whom this host has paused."""
        busy = self._storing[meter] = meter in self._storing
        if not busy:
            usage, verdict = meter.read(), ledger_of(self._ledgers, meter.log.shard).verdict
            usage.paused, usage.full = verdict.paused, verdict.full
            value = stored.encode(usage)
            put = Put(usage_key(meter.log.shard), value)
            meter.log.add_background_write(
                BackgroundWrite([put], len(value), partial(self._on_stored, meter))
            )

    def review_growth(self) -> None:
        """Judge a value before the next is taken, since many can come in one turn of the loop."""
        if self._unjudged:
            unjudged, self._unjudged = self._unjudged, {}
            self._recount(unjudged)
            self._review()

    def _count(self, shard: int, usage: Usage) -> None:
        ledger_of(self._ledgers, shard).update(shard, usage)

    def _recount(self, meters: Iterable[UsageMeter]) -> None:
        for meter in meters:
            self._count(meter.log.shard, meter.read(self._waiting_times))

    def _on_stored(self, meter: UsageMeter) -> None:
        if meter in self._storing:  # Records that counted several times have committed with it.
            self._recount([meter])
        if self._storing.pop(meter, False):
            self.store(meter)

    def _on_growth(self, meter: UsageMeter) -> None:
        """The core may be in the middle of an event, so the rest waits for a turn of the loop."""
        quota, ctx = ledger_of(self._ledgers, meter.log.shard).quota_bytes, self._ctx
        share = UNSEEN_SHARE * len(ctx.ledgers) / ctx.cluster.shards
        meter.log.bytes_until_notice = share * quota or NOTICE_BYTES_FIRST
        if not self._grown:
            asyncio.get_running_loop().call_soon(self._after_growth)
        self._grown[meter] = self._unjudged[meter] = None

    def _after_growth(self) -> None:
        grown, self._grown = self._grown, {}
        for meter in grown:
            self.store(meter)
        if grown:
            for stale in self._stale:
                stale.set()
        self.review_growth()

    async def _repeat(self, read: Callable[[], Awaitable[None]]) -> None:
        self._stale.append(stale := asyncio.Event())
        while True:
            stale.clear()
            with suppress(LedgerUnavailable):
                await read()
                self._have_read.add(read)
                self._recount(self._meters.values())
                self._review()
            await asyncio.sleep(GAP_S)
            with suppress(TimeoutError):
                async with asyncio.timeout(PRESSED_S if self.quotas.pressed else CALM_S):
                    await stale.wait()

    async def _read_usage(self, position: int) -> None:
        (found,) = await self._ctx.ledgers[position].read([Range.prefix(USAGES)])
        for key, value in found:
            shard = int(key[len(USAGES) :])
            if shard not in self._meters and value != self._stored.get(shard):
                self._stored[shard] = value
                try:
                    usage = stored.decode(value, Usage)
                except (DecodeError, ConfigError, IndexError, ValueError) as error:
                    # The shard's owner works it out from the shard, and stores it again.
                    logger.warning("the usage of shard %d cannot be read: %r", shard, error)
                else:
                    self._count(shard, usage)

    async def _read_health(self, position: int) -> None:
        health = await self._ctx.ledgers[position].health()
        if health.quota_bytes and any(member.up and member.current for member in health.members):
            ledger = self._ledgers[position]
            ledger.quota_bytes = health.quota_bytes
            ledger.used_bytes = max(each.used_bytes for each in health.members if each.current)

    def _review(self) -> None:
        quotas = self.quotas
        was_paused, was_overdrawn = quotas.paused, quotas.overdrawn
        quotas.review(ledger for ledger in self._ledgers if ledger.quota_bytes)
        self._ctx.warnings.pop("ledger space", None)
        if warning := quotas.warning:
            self._ctx.warnings["ledger space"] = warning
        if (quotas.paused, quotas.overdrawn) != (was_paused, was_overdrawn):
            self._ctx.counters["tenants_paused"] += len(quotas.paused.keys() - was_paused.keys())
            for meter in self._meters.values():
                self.store(meter)
            self._on_paused(quotas.paused, quotas.overdrawn)
