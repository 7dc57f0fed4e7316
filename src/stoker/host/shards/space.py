"""Watching the ledgers' space, and holding back the tenants that use too much of it.

Each shard's owner stores what its tenants hold, and every host adds all shards up. Both happen
whenever a shard has grown by a small share of the quota, and not only by the clock. So the speed
of a writer does not decide how far it gets past its limit.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from math import inf

from stoker.context import NodeContext
from stoker.host.storage.log import BackgroundWrite
from stoker.host.storage.quotas import LedgerUsage, Quotas
from stoker.host.storage.records import USAGES, usage_key
from stoker.host.storage.usage import Usage, UsageMeter
from stoker.ledger.interface import Health, LedgerUnavailable, Put, Range, ledger_of
from stoker.limits import MIB
from stoker.protocol import stored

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
    def __init__(self, ctx: NodeContext, on_paused: Callable[[dict[str, str]], None]) -> None:
        self.quotas = Quotas(ctx.cluster.tenants)
        self._ctx = ctx
        self._on_paused = on_paused
        self._meters: dict[int, UsageMeter] = {}
        """Of the shards that this host owns and has read."""
        self._stored: dict[int, Usage] = {}
        self._healths: list[Health | None] = [None] * len(ctx.ledgers)
        self._storing: dict[UsageMeter, bool] = {}
        """The shards whose usage is on its way to the ledger, and whether it has changed since."""
        self._stale: list[asyncio.Event] = []
        self._grown: dict[UsageMeter, None] = {}
        self._have_read: set[Callable[[], Awaitable[None]]] = set()
        self._informed_s = inf

    def is_informed(self) -> bool:
        """Until then it knows of no pause, and the sessions that it took would store all that
        their last owner held back."""
        all_read = len(self._have_read) == 2 * len(self._healths)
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
            self._stored[meter.log.shard] = meter.read()
        meter.log.on_growth = lambda: None
        self._storing.pop(meter, None)
        self._grown.pop(meter, None)

    def store(self, meter: UsageMeter) -> None:
        """Let the other hosts know what a shard holds now."""
        busy = self._storing[meter] = meter in self._storing
        if not busy:
            value = stored.encode(meter.read())
            put = Put(usage_key(meter.log.shard), value)
            meter.log.add_background_write(
                BackgroundWrite([put], len(value), partial(self._on_stored, meter))
            )

    def review_growth(self) -> None:
        """Judge a value before the next is taken, since many can come in one turn of the loop."""
        if self._grown:
            self._review()

    def _on_stored(self, meter: UsageMeter) -> None:
        if self._storing.pop(meter, False):
            self.store(meter)

    def _on_growth(self, meter: UsageMeter) -> None:
        """The core may be in the middle of an event, so the rest waits for a turn of the loop."""
        health, ctx = ledger_of(self._healths, meter.log.shard), self._ctx
        share = UNSEEN_SHARE * len(ctx.ledgers) / ctx.cluster.shards
        meter.log.bytes_until_notice = share * health.quota_bytes if health else NOTICE_BYTES_FIRST
        if not self._grown:
            asyncio.get_running_loop().call_soon(self._after_growth)
        self._grown[meter] = None

    def _after_growth(self) -> None:
        grown, self._grown = self._grown, {}
        for meter in grown:
            self.store(meter)
        if grown:
            for stale in self._stale:
                stale.set()
            self._review()

    async def _repeat(self, read: Callable[[], Awaitable[None]]) -> None:
        self._stale.append(stale := asyncio.Event())
        while True:
            stale.clear()
            with suppress(LedgerUnavailable):
                await read()
                self._have_read.add(read)
                self._review()
            await asyncio.sleep(GAP_S)
            with suppress(TimeoutError):
                async with asyncio.timeout(PRESSED_S if self.quotas.pressed else CALM_S):
                    await stale.wait()

    async def _read_usage(self, position: int) -> None:
        (found,) = await self._ctx.ledgers[position].read([Range.prefix(USAGES)])
        for key, value in found:
            self._stored[int(key[len(USAGES) :])] = stored.decode(value, Usage)

    async def _read_health(self, position: int) -> None:
        health = await self._ctx.ledgers[position].health()
        if health.quota_bytes and any(member.up and member.current for member in health.members):
            self._healths[position] = health

    def _review(self) -> None:
        quotas, count, was_paused = self.quotas, len(self._healths), self.quotas.paused
        hosts = sum(node.role == "host" for node in self._ctx.cluster.nodes)
        times = min(hosts, UNSEEN_HOSTS_MAX)
        shards = self._stored | {n: meter.read(times) for n, meter in self._meters.items()}
        quotas.review(
            LedgerUsage(
                health.quota_bytes,
                max(member.used_bytes for member in health.members if member.current),
                [usage for number, usage in shards.items() if number % count == position],
            )
            for position, health in enumerate(self._healths)
            if health is not None
        )
        self._ctx.warnings.pop("ledger space", None)
        if warning := quotas.warning:
            self._ctx.warnings["ledger space"] = warning
        if quotas.paused != was_paused:
            self._ctx.counters["tenants_paused"] += len(quotas.paused.keys() - was_paused.keys())
            self._on_paused(quotas.paused)
