"""Stores the files that a call has saved, before its result is reported. To the sandbox state, that
looks like a slow network."""

import asyncio
from functools import partial
from math import inf

from msgspec.structs import replace

from stoker.blobs.names import body_of, layer_prefix
from stoker.context import NodeContext
from stoker.control.attaching import Copying, Finish, Then
from stoker.ledger.retry import with_retries
from stoker.protocol.outcomes import Holds, KeptFile, Result
from stoker.protocol.steps import Invoke, Run
from stoker.sandbox.save_room import Claim, SaveRoom
from stoker.workspace.attaching import pack_file
from stoker.workspace.directory import Need, under_quota

ROOM_GAP_S, ROOM_GAP_MAX_S = 1.0, 60.0


class Storing(Copying):
    def __init__(self, ctx: NodeContext, room: SaveRoom, finish: Finish) -> None:
        super().__init__(ctx, finish)
        self._ctx, self._room = ctx, room

    def store(self, run: Run, result: Result) -> None:
        self.begin(run, self._store(run, result))

    async def _store(self, run: Run, result: Result) -> Then:
        ctx, kept, blobs = self._ctx, list[KeptFile](), dict[str, bytes]()
        for file in result.files:
            layer = ctx.rng.getrandbits(64)
            prefix = layer_prefix(run.session, run.epoch, layer, run.key)
            named, more = await pack_file(file, run.shard, prefix, layer, ctx.wall())
            kept.append(named)
            blobs |= more
        await self._put(run, blobs)
        holds = result.holds or Holds(0.0)
        holds = replace(holds, files=(*kept,), added=(*holds.added, *map(body_of, blobs)))
        return partial(self._finish, run, replace(result, files=(), holds=holds))

    async def _put(self, run: Run, blobs: dict[str, bytes]) -> None:
        """Like a directory's save, it waits until its tenant has room."""
        assert isinstance(run.work, Invoke)
        ctx, claim, gap_s = self._ctx, Claim(run.work.tenant), ROOM_GAP_S
        admits = under_quota if run.clean_up else partial(self._room.admits, claim)
        need, topic = Need(sum(map(len, blobs.values()))), f"files of {run.key}"
        try:
            while not admits(await with_retries(ctx.ledger.blobs.space, inf), need):
                ctx.warnings[topic] = (
                    f"A call of {run.work.name} in session {run.session.partition('~')[0]} waits, "
                    f"because its files need {need.more:,} bytes of its tenant's share of the blob "
                    "store. Delete sessions, or give the ledger's members more room."
                )
                await asyncio.sleep(gap_s * ctx.rng.uniform(0.5, 1))
                gap_s = min(2 * gap_s, ROOM_GAP_MAX_S)
            await with_retries(partial(ctx.ledger.blobs.put, blobs), inf)
        finally:
            ctx.warnings.pop(topic, None)
            self._room.settle(claim)
