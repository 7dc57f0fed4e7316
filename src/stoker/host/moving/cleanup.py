"""What moves leave behind in a cell: sealed shards whose host has failed, imports that nobody wants
any more, blobs, and the steps that its instances still hold. Any host may see to these."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import count, islice

from stoker.context import NodeContext
from stoker.errors import Unavailable
from stoker.frames.messages import FramesUnavailable
from stoker.host.cluster.peers import Peers
from stoker.host.moving.exporter import OpenLedger
from stoker.host.moving.plan import CellPlan
from stoker.host.moving.transfer import SHARDS_MAX, ShardTransfer, clear, find_heads, sweep
from stoker.host.runtime import Runtime
from stoker.host.shards import frames
from stoker.host.shards.heads import decode_head
from stoker.host.storage.records import Head, HeadState
from stoker.protocol.steps import Departed

LOOK_S = 0.25
FINISH_AFTER_S = 1.0
"""For the first host by name, twice that for the second, and so on."""
ABANDON_AFTER_S = 600.0
REPEAT_LOOKS = 20
"""So often it goes over some of the shards that left long ago, for a node or disk that was away."""


class Cleanup:
    def __init__(
        self, ctx: NodeContext, runtime: Runtime, peers: Peers, open_ledger: OpenLedger
    ) -> None:
        self._ctx = ctx
        self._rt = runtime
        self._peers = peers
        self._open_ledger = open_ledger
        self._under_way: dict[int, tuple[Head, float]] = {}
        """The sealed and importing heads, and when each was first seen."""
        self._left: dict[int, int] = {}
        """The last epoch here of each shard that is not open, in the order of their next visits."""
        self._unswept: dict[int, None] = {}
        self._unframed: dict[int, Head] = {}
        """The sealed heads whose shards have no frames left."""
        self._needed = asyncio.Event()

    def on_moved(self, heads: dict[int, Head]) -> None:
        departed = {}
        for shard, head in heads.items():
            self._under_way.pop(shard, None)
            known = self._left.pop(shard, None)
            if head.state == "open":
                continue
            self._needed.set()
            self._left[shard] = head.epoch
            if head.epoch and head.epoch != known:
                departed[shard] = head.epoch
            if head.state == "gone":
                self._unswept[shard] = None
            else:
                self._under_way[shard] = head, self._rt.now()
        if departed and self._ctx.note_departures:
            self._ctx.note_departures({shard: heads[shard].moves for shard in departed})
        if departed and not self._rank():
            self._tell_nodes(departed)

    async def run(self, plan: Callable[[], CellPlan | None]) -> None:
        await self._needed.wait()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._keep_sweeping(plan))
            finishing: dict[int, asyncio.Task[None]] = {}
            while True:
                await asyncio.sleep(LOOK_S)
                sealed = self._older("sealed", FINISH_AFTER_S * (1 + self._rank()))
                if not sealed:
                    self._ctx.warnings.pop("sealed", None)
                for cell in sorted({head.cell or 0 for head in sealed.values()}):
                    if cell not in finishing or finishing[cell].done():
                        shards = [n for n, head in sealed.items() if head.cell == cell]
                        finishing[cell] = group.create_task(self._finish(shards[:SHARDS_MAX], cell))

    def _rank(self) -> int:
        return sum(name < self._ctx.incarnation for name in self._peers.hosts)

    def _older(self, state: HeadState, age_s: float) -> dict[int, Head]:
        since_s, seen = self._rt.now() - age_s, self._under_way.items()
        return {n: head for n, (head, at_s) in seen if head.state == state and at_s < since_s}

    async def _finish(self, shards: list[int], cell: int) -> None:
        try:
            async with self._open_ledger(cell) as ledger:
                await ShardTransfer(self._ctx.ledger, self._ctx.node.cell, ledger, cell).finish(
                    shards
                )
            self._ctx.counters["moves_finished_late"] += 1
        except Unavailable as error:
            self._ctx.warnings["sealed"] = f"Sessions wait on their way to cell {cell}: {error}."

    async def _keep_sweeping(self, plan: Callable[[], CellPlan | None]) -> None:
        for look in count():
            await asyncio.sleep(LOOK_S)
            if self._rank():
                self._unswept.clear()
                continue
            if not look % REPEAT_LOOKS:
                again = {shard: self._left.pop(shard) for shard in list(self._left)[:SHARDS_MAX]}
                self._left |= again
                self._unswept |= dict.fromkeys(again)
                self._tell_nodes(again)
            with suppress(Unavailable):
                await self._abandon(plan())
                await self._free_frames()
                if shards := list(islice(self._unswept, SHARDS_MAX)):
                    for shard in shards:
                        del self._unswept[shard]
                    await sweep(self._ctx.ledger, shards)

    async def _free_frames(self) -> None:
        """Of one shard that has long waited for the other cell."""
        old = self._older("sealed", frames.FRAMED_S_MAX)
        self._unframed = {n: head for n, head in self._unframed.items() if old.get(n) == head}
        if waiting := [shard for shard in old if shard not in self._unframed]:
            shard, ledger = self._rt.rng.choice(waiting), self._ctx.ledger
            if decode_head(value := (await find_heads(ledger, [shard]))[shard]) == old[shard]:
                with suppress(FramesUnavailable):
                    copied = await frames.copy_sealed_to_keys(ledger, shard, value)
                    self._ctx.counters["logs_copied_to_keys"] += copied
                    self._unframed[shard] = old[shard]

    async def _abandon(self, plan: CellPlan | None) -> None:
        """It is safe even after the seal, since an import can begin again."""
        old = self._older("importing", ABANDON_AFTER_S).items()
        here = self._ctx.node.cell
        heads = {n: head for n, head in old if plan and plan.cells[n] != here}
        found = await find_heads(self._ctx.ledger, heads)
        unwanted = {n: value for n, value in found.items() if decode_head(value) == heads[n]}
        await clear(self._ctx.ledger, unwanted)
        self._ctx.counters["imports_abandoned"] += len(unwanted)

    def _tell_nodes(self, epochs: dict[int, int]) -> None:
        for address in self._rt.fleet.nodes if epochs else ():
            self._rt.send(address, Departed(epochs))
