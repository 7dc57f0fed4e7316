"""The care of one owned shard: recovering it, loading and evicting sessions, and expiry."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from functools import partial

from stoker.errors import Unavailable
from stoker.host.core.events import Close, Deleted, Evict, Loaded, ReleaseSandbox, Wake
from stoker.host.core.state import SKEW_S, Session
from stoker.host.runtime import Runtime
from stoker.host.shards.recovery import RETRY_S, Recovery
from stoker.host.shards.shard import ENDINGS, Shard
from stoker.host.storage import chunks
from stoker.host.storage.folding import Folder, commit_chores
from stoker.host.storage.log import Chore
from stoker.host.storage.records import Row, row_key
from stoker.ledger.interface import Ledger, Range

logger = logging.getLogger(__name__)

FOLD_EVERY_S = 40.0
EVICT_AFTER_S = 60.0
SLICE_BYTES = 100_000
"""How much is folded before the event loop gets a turn."""
SLICE_GAP_S = 0.015
"""Between slices that can wait. Back to back, they would take half of a busy host for a while."""
EVICTION_BYTES = 30_000
"""What an eviction counts for, of a slice."""


class Steward:
    def __init__(
        self,
        runtime: Runtime,
        shard: Shard,
        ledger: Ledger,
        spawn: Callable[[Coroutine[None, None, None]], object],
        await_claims: Callable[[Shard], Coroutine[None, None, None]],
        turns: asyncio.Lock,
    ) -> None:
        self.shard = shard
        self._rt = runtime
        self._ledger = ledger
        self._spawn = spawn
        self._await_claims = await_claims
        self._recovery = Recovery(runtime, shard, ledger, turns)
        self._sliced_bytes = 0
        self._folder = Folder(shard)

    async def run(self) -> None:
        """Cancelled when the shard is abandoned."""
        await self._recover()
        while True:
            due_s = self._rt.now() + FOLD_EVERY_S * self._rt.rng.uniform(0.5, 1.5)
            while self._rt.now() < due_s and not self._folder.overdue:  # noqa: ASYNC110
                await asyncio.sleep(1)
            await self._evict()  # or an ended session that is read now and then would never expire
            await self._expire()
            self._rt.counters["folds"] += await self._folder.fold(self._breathe)
            await self._evict()

    async def load(self, id: str) -> Session | None:
        """The session, read from the ledger if need be. None if there is none.
        It must not be in the backlog."""
        shard = self.shard
        while (row := shard.rows.get(id)) is not None:
            (found,) = await self._ledger.read([chunks.chunks_of(shard.number, id)])
            if shard.rows.get(id) is row:
                history = chunks.unpack(shard.number, id, row, found)
                self._rt.handle(Loaded(shard.state, id, history))
        if (session := shard.sessions.get(id)) is not None:
            session.touched_s = self._rt.now()
        return session

    async def _recover(self) -> None:
        began_s = self._rt.now()
        async with asyncio.TaskGroup() as group:
            claims = group.create_task(self._await_claims(self.shard))
            await self._recovery.read(self._folder)
            for id, row in self.shard.rows.items():
                self._set_alarm(id, row)
            if not (count := len(self.shard.backlog.sessions)):
                claims.cancel()
                return
        read_s = self._rt.now()
        await self._recovery.replay()
        logger.info(
            "read shard %d in %.1f s, and replayed %d sessions in %.1f s",
            self.shard.number, read_s - began_s, count, self._rt.now() - read_s,
        )  # fmt: skip

    async def _breathe(self, size: int) -> None:
        self._sliced_bytes += size
        if self._sliced_bytes > SLICE_BYTES:
            self._sliced_bytes = 0
            await asyncio.sleep(0 if self._folder.overdue else SLICE_GAP_S)

    # Leaving memory, and coming back

    async def _evict(self) -> None:
        shard, now = self.shard, self._rt.now()
        for session in list(shard.sessions.values()):
            if session.state == "working" or session.unsettled:
                continue
            if session.keeps_time(self._rt.now(), self._rt.wall()):
                continue
            if not session.finishing and now - session.touched_s < EVICT_AFTER_S:
                continue
            if not session.unbound:
                self._rt.handle(ReleaseSandbox(session))
            elif self._folder.is_folded(session):
                self._rt.handle(Evict(session))
                self._set_alarm(session.id, shard.rows[session.id])
                await self._breathe(EVICTION_BYTES)

    def _set_alarm(self, id: str, row: Row) -> None:
        if (earlier := self.shard.alarms.pop(id, None)) is not None:
            earlier.cancel()
        if row.wake_at:
            wall = self._rt.wall()
            delay_s = 0 if row.updated_at > wall + SKEW_S else max(row.wake_at - wall, 0)
            self.shard.alarms[id] = self._rt.clock.call_later(delay_s, partial(self._ring, id))

    def _ring(self, id: str) -> None:
        del self.shard.alarms[id]
        self._spawn(self._with_session(id, lambda session: self._rt.handle(Wake(session))))

    async def _with_session(self, id: str, action: Callable[[Session], None]) -> None:
        while self.shard.owned:
            try:
                if (session := await self.load(id)) is not None:
                    action(session)
                return
            except Unavailable:
                await asyncio.sleep(RETRY_S)

    async def _expire(self) -> None:
        """A session is deleted once the log has none of its records, which would bring it back."""
        shard, config, wall = self.shard, self._rt.config, self._rt.wall()

        def close_if_idle(session: Session) -> None:
            still = session.waking or session.state in ("waiting", "parked")
            if still and session.history.updated_at < idle_before:
                self._rt.handle(Close(session))

        deletes: list[Chore] = []
        idle_before, ended_before = wall - config.idle_expiry_s, wall - config.retention_s
        horizon, trimmed = max(idle_before, ended_before), self._folder.trimmed
        for id, row in [item for item in shard.rows.items() if item[1].updated_at < horizon]:
            if row.state in ENDINGS and row.updated_at < ended_before and row.through <= trimmed:
                keys = [chunks.chunks_of(shard.number, id), Range.key(row_key(shard.number, id))]
                deletes.append(
                    Chore([*keys], 0, partial(self._rt.handle, Deleted(shard.state, id)))
                )
            elif row.state not in ENDINGS and not row.wake_at and row.updated_at < idle_before:
                self._spawn(self._with_session(id, close_if_idle))
        if deletes:
            await commit_chores(shard.log, deletes)
