"""What a host's shard managers share. It has their only timer, so an idle shard needs none."""

import asyncio
from collections.abc import Mapping
from functools import partial
from itertools import count
from typing import Protocol

from stoker.context import NodeContext
from stoker.host.shards.shard import Shard
from stoker.host.shards.space import SpaceMonitor
from stoker.host.storage.batching import BatchedBlobs
from stoker.host.storage.blobs import ShardBlobs
from stoker.host.storage.spilling import Spiller
from stoker.host.storage.uptime import Uptime

TICK_S = 1.0
BILLS_A_TICK = 8
"""Besides those that go before a trim or a deletion."""
QUIET_SHARDS_A_TICK = 100
"""Shards with no session in memory have nothing urgent to do, so they take turns."""
BUSY_SHARDS_AT_ONCE = 50
"""The others are spread over the tick, or dozens would compact in one turn of the event loop."""
PASS_GAP_S = 0.005
"""Between two passes, for up to a quarter of the tick. Each holds the loop for 2 or 3 ms."""


class Tended(Protocol):
    shard: Shard
    blobs: ShardBlobs

    def tick(self, now: float, pressed: bool) -> bool:
        """Returns whether it has begun a pass."""


class ShardMaintenance:
    def __init__(self, ctx: NodeContext, space: SpaceMonitor) -> None:
        self.space = space
        self.blobs = BatchedBlobs(ctx.ledger.blobs)
        self.spiller = Spiller(ctx.counters)
        self.uptime = Uptime(ctx.ledger, ctx.wall)
        self.moving = asyncio.Lock()
        """Held by the shard that is moving a session of an earlier format to blobs."""
        self._warnings, self._errors = ctx.warnings, ctx.errors
        self._billed_s = 0.0

    def turn_to_bill(self, now: float) -> float:
        self._billed_s = max(self._billed_s, now - TICK_S) + TICK_S / BILLS_A_TICK
        return self._billed_s

    async def run(self, managers: Mapping[int, Tended]) -> None:
        """`managers` are those of the shards that the host has, now and later."""
        async with asyncio.TaskGroup() as group:
            for part in (self.blobs.put, self.blobs.delete):
                group.create_task(part.run())
            count_uptime = partial(self.uptime.run, lambda: bool(managers))
            group.create_task(self._errors.keep_running("counting uptime", count_uptime))
            group.create_task(self._errors.keep_running("counting space", self.space.run))
            rested_s = 0.0
            for serial in count():
                await asyncio.sleep(TICK_S - rested_s)
                rested_s = await self._tick(list(managers.values()), serial)

    async def _tick(self, managers: list[Tended], serial: int) -> float:
        """Returns how long it has rested."""
        now, busy, rested_s, trouble = asyncio.get_running_loop().time, 0, 0.0, ""
        period, pressed = 1 + len(managers) // QUIET_SHARDS_A_TICK, self.space.quotas.pressed
        for turn, manager in enumerate(managers, serial):
            if (turn % period and not manager.shard.sessions) or not manager.shard.owned:
                continue
            try:
                if manager.tick(now(), pressed) and rested_s < TICK_S / 4:
                    await asyncio.sleep(PASS_GAP_S)
                    rested_s += PASS_GAP_S
            except Exception:
                manager.shard.log.fail(self._errors)
            trouble = manager.blobs.trouble or trouble
            if (busy := busy + bool(manager.shard.sessions)) > BUSY_SHARDS_AT_ONCE:
                await asyncio.sleep(rest_s := TICK_S * 0.75 * BUSY_SHARDS_AT_ONCE / len(managers))
                busy, rested_s = 0, rested_s + rest_s
        self._warnings.pop("blobs", None)
        if trouble:
            self._warnings["blobs"] = (
                f"Blobs cannot be written, so large values wait and the log grows: {trouble}."
            )
        return rested_s
