"""Sending away the shards of this host that the plan puts in other cells, quiet ones first.

Their blobs are copied in batches while they still serve. They then leave in rounds, each with no
more working sessions than the other cell replays in about a second.
"""

import asyncio
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from weakref import WeakKeyDictionary

from stoker.blobs.sharing import distinct_bytes
from stoker.context import NodeContext
from stoker.errors import Unavailable
from stoker.host.core import unsaved
from stoker.host.core.events import ReleaseSandbox
from stoker.host.moving.intents import Intents
from stoker.host.moving.plan import CellPlan
from stoker.host.moving.stale import drop_stale_shards, read_holdings
from stoker.host.moving.target import TROUBLES, TargetCell, Unfit
from stoker.host.moving.transfer import SHARDS_MAX, ShardTransfer
from stoker.host.moving.turns import turn
from stoker.host.runtime import Runtime
from stoker.host.shards.manager import ShardManager
from stoker.host.shards.owned import OwnedShards
from stoker.host.shards.recovery import Unreadable
from stoker.host.shards.revoking import bindings_under, forget, kept_s, revoking
from stoker.host.shards.shard import Shard
from stoker.host.storage.log import BackgroundWrite
from stoker.host.storage.records import ENDINGS
from stoker.ledger.checksums import Damaged
from stoker.ledger.interface import Ledger, Put, Range
from stoker.ledger.retry import with_retries
from stoker.limits import MIB
from stoker.protocol import stored
from stoker.protocol.bindings import Binding, binding_key
from stoker.protocol.sharding import shard_of

LOOK_S, POLL_S = 1.0, 0.01
BATCH_BYTES = 64 * MIB
COPY_BYTES_PER_S = 50 * MIB
"""By all of a cell's hosts together. The disks that they use also hold the ledgers."""
ROUND_BYTES_AN_HEIR, HEIRS_MAX = 4 * MIB, 3
SESSION_BYTES = MIB // 4
"""What a working session counts for in a round, beside its size."""
COMPACT_WAIT_S = 10.0
UNBIND_WAIT_S = 1.0
"""A shard whose sandboxes take longer to let go stays for a later round."""

OpenLedger = Callable[[int], AbstractAsyncContextManager[Ledger]]


def _replay_bytes(shard: Shard) -> int:
    return sum(SESSION_BYTES + it.history.size for it in shard.sessions.values() if it.turn)


def _blob_bytes(shard: Shard) -> int:
    rows = [*filter(None, map(shard.row_of, (*shard.rows, *shard.sessions)))]
    files = distinct_bytes(name for row in rows for name in row.files)
    return files + sum(row.blob_bytes for row in rows)


def _versions(shard: Shard) -> set[str]:
    """Return the versions of the app that a shard's sessions still need."""
    stored = {row.version for row in shard.rows.values() if row.state not in ENDINGS}
    return stored | {s.history.opened.version for s in shard.sessions.values() if not s.finishing}


def _unnoticed_damage(shard: Shard, keys: list[bytes]) -> bytes:
    """One of its keys that was damaged only after this host had read it, if there is any."""
    for key in () if shard.damage else keys:
        _, number, id, *_ = key.decode(errors="replace").split("/")
        if int(number) == shard.number and id not in shard.unreadable:
            return key
    return b""


def _is_unbound(shard: Shard) -> bool:
    return all(session.unbound for session in shard.sessions.values()) and not _kept_warm(shard)


def _kept_warm(shard: Shard) -> list[str]:
    return [id for id, row in shard.rows.items() if row.binding and id not in shard.unreadable]


def _first(shards: Iterable[Shard], size: Callable[[Shard], int], room: int) -> Iterator[Shard]:
    """Yield the shards with the least to replay until the room is used, and at least one."""
    for count, shard in enumerate(sorted(shards, key=lambda it: (_replay_bytes(it), it.number))):
        if ((room := room - size(shard)) < 0 and count) or count == SHARDS_MAX:
            return
        yield shard


class Exporter:
    def __init__(
        self,
        ctx: NodeContext,
        runtime: Runtime,
        owned: OwnedShards,
        open_ledger: OpenLedger,
        versions: Collection[str],
    ) -> None:
        """`versions` are the app's. Every host has Stoker's own agents."""
        self._app_versions = versions
        self.hosts = sum(node.role == "host" for node in ctx.cluster.nodes) or 1
        """So many share the rate at which their cell copies."""
        self._ctx = ctx
        self._rt = runtime
        self._owned = owned
        self._open_ledger = open_ledger
        self._intents = Intents(ctx.ledger)
        self._revoked = WeakKeyDictionary[Shard, set[Binding]]()
        self._unbinding: list[Shard] = []
        """The shards that this pass asked to give up their sandboxes. They take no new ones until a
        pass leaves them out, or a slow method would be started and stopped for ever."""

    async def run(self, plan: Callable[[], CellPlan | None]) -> None:
        moved = False
        while True:
            await asyncio.sleep(POLL_S if moved else LOOK_S)
            before, troubles = self._ctx.counters["shards_sealed"], []
            earlier, self._unbinding = self._unbinding, []
            for cell, shards in self._misplaced(plan()).items():
                try:
                    async with self._open_ledger(cell) as ledger:
                        await self._send_batch(shards, ledger, cell)
                except Unavailable as error:
                    troubles.append(f"Shards cannot move to cell {cell}: {error}.")
            for shard in earlier:
                shard.state.leaving = shard in self._unbinding
            moved = self._ctx.counters["shards_sealed"] > before
            with suppress(Unavailable):
                await self._intents.withdraw(plan())
                await self._report(" ".join(troubles))

    async def _report(self, trouble: str) -> None:
        """Warn, and say so in the ledger, which is all that the waiting command reads."""
        ctx = self._ctx
        if trouble != ctx.warnings.get("moving", ""):
            value = stored.encode((ctx.incarnation, trouble))
            await ctx.ledger.txn([], [Put(TROUBLES + ctx.node.name.encode(), value)])
            ctx.warnings["moving"] = trouble
        if not trouble:
            ctx.warnings.pop("moving", None)

    def _misplaced(self, plan: CellPlan | None) -> dict[int, list[Shard]]:
        found: dict[int, list[Shard]] = {}
        for number, shard in self._rt.shards.items() if plan else ():
            assert plan is not None
            if plan.cells[number] != self._ctx.node.cell and (shard.damage or not shard.recovering):
                found.setdefault(plan.cells[number], []).append(shard)
        return found

    async def _send_batch(self, shards: list[Shard], ledger: Ledger, cell: int) -> None:
        ctx, target = self._ctx, TargetCell(ledger)
        await target.look()
        target.require_time(self._rt.wall())
        batch = list(_first(await self._movable(shards, target), _blob_bytes, BATCH_BYTES))
        await target.require_room(sum(map(_blob_bytes, batch)))
        transfer = ShardTransfer(ctx.ledger, ctx.node.cell, ledger, cell)
        batch = await self._prepare(batch, transfer)
        if not batch:  # The other cell may have them already.
            await drop_stale_shards(ctx.ledger, await read_holdings(ledger), cell)
        unreadable = list(transfer.unreadable.values())
        room = ROUND_BYTES_AN_HEIR * min(len(target.hosts), HEIRS_MAX)
        while leaving := list(_first(batch, _replay_bytes, room)):
            batch = [shard for shard in batch if shard not in leaving]
            async with turn(ledger, ctx.incarnation):
                await target.await_calm()
                leaving = await self._prepare(leaving, transfer)
                sealed = await self._seal(leaving, target, cell)
                await with_retries(partial(transfer.finish, sealed))
        if unreadable:
            raise Unfit(min(unreadable))

    async def _movable(self, shards: list[Shard], target: TargetCell) -> list[Shard]:
        """Pick the shards whose sessions would run in the other cell as here. Raises if none."""
        target.require_pools({*self._rt.fleet.slots, *self._rt.fleet.added_here})
        causes = {shard: await self._obstacle(shard, target) for shard in shards}
        if causes and all(causes.values()):
            raise Unfit(causes[shards[0]])
        return [shard for shard in shards if not causes[shard]]

    async def _obstacle(self, shard: Shard, target: TargetCell) -> str:
        for id in list(shard.unreadable):
            (held,) = await self._ctx.ledger.read([Range.prefix(binding_key(f"{id}~"))])
            # The prefix also covers other tenants' sessions of the same id.
            if any(key.rpartition(b"~")[0] == binding_key(id) for key, _ in held):
                return f"session {id} cannot be read, and so cannot give its sandbox up"
        if shard.damage:
            return await self._revoke_all(shard)
        return self._lacking(shard, target) or self._saving(shard)

    async def _revoke_all(self, shard: Shard) -> str:
        """A damaged shard moves as it is, once the ledger shows that it holds no sandbox."""
        count, held = self._ctx.cluster.shards, await bindings_under(self._ctx.ledger, "")
        held = [it for it in held if shard_of(it.session, count) == shard.number]
        revoked = self._revoked.setdefault(shard, set())

        def on_revoked(binding: Binding) -> None:
            self._rt.clock.call_later(kept_s(binding), forget, shard.log, binding)

        for it in held:
            if it not in revoked:
                revoked.add(it)
                write = BackgroundWrite(revoking(it), 0, partial(on_revoked, it))
                shard.log.add_background_write(write)
        return f"the damaged shard {shard.number} is giving its sandboxes up" if held else ""

    def _saving(self, shard: Shard) -> str:
        """A retry may be long, and the shard's other sessions need their sandboxes meanwhile."""
        now = self._rt.now()
        for id, session in shard.sessions.items():
            if not session.unbound and unsaved.holds_its_sandbox(session, now, is_wanted=True):
                return f"session {id} has yet to save an object whose call failed"
        return ""

    def _lacking(self, shard: Shard, target: TargetCell) -> str:
        lacking = target.lacks(self._app_versions)
        for version in sorted(_versions(shard).intersection(lacking)) if lacking else ():
            return f"sessions need version {version} of the app, which a host there lacks"
        return ""

    async def _prepare(self, shards: list[Shard], transfer: ShardTransfer) -> list[Shard]:
        """Empty their logs into blobs, and copy those. Returns the shards that may be sealed."""
        compacted = [manager.compact_soon() for manager in self._managers(shards)]
        await self._until(lambda: all(done() for done in compacted), COMPACT_WAIT_S)
        epochs = {shard.number: shard.epoch for shard in shards if shard.owned}
        expected = await transfer.prepare(epochs, COPY_BYTES_PER_S / self.hosts)
        for shard in shards:
            if key := _unnoticed_damage(shard, transfer.damaged):
                why = "This host may have a sound copy, so the shard stays until that is written"
                transfer.unreadable[shard.number] = f"{Damaged(key)}. {why} or the host restarts"
        movable = {*expected} - transfer.unreadable.keys()
        return [shard for shard in shards if shard.owned and shard.number in movable]

    async def _seal(self, shards: list[Shard], target: TargetCell, cell: int) -> list[int]:
        """A sandbox reads only its own cell's revocations, so no binding may outlast the seal."""
        for manager in self._managers(shards):
            for id in _kept_warm(manager.shard):
                with suppress(Unreadable):
                    await manager.load(id)
        shards = await self._intents.declare(await self._movable(shards, target), cell)
        self._unbinding += shards
        for shard in shards:
            shard.state.leaving = True
            for session in list(shard.sessions.values()):
                self._rt.handle(ReleaseSandbox(session))
        await self._until(lambda: all(map(_is_unbound, shards)), UNBIND_WAIT_S)
        sealed = [s for s in shards if s.owned and _is_unbound(s) and not self._lacking(s, target)]
        for shard in sealed:
            self._owned.seal(shard.number, cell)
        await self._until(lambda: all(shard.log.gone for shard in sealed), COMPACT_WAIT_S)
        return [shard.number for shard in sealed]

    def _managers(self, shards: list[Shard]) -> list[ShardManager]:
        return [self._owned.managers[shard.number] for shard in shards if shard.owned]

    async def _until(self, done: Callable[[], bool], wait_s: float) -> None:
        until_s = self._rt.now() + wait_s
        while not done() and self._rt.now() < until_s:  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)
