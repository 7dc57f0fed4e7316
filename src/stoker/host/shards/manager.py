"""The care of one owned shard: recovering it, loading and evicting sessions, and expiry."""

import asyncio
import dataclasses
import logging
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain
from math import inf

from msgspec import DecodeError
from msgspec.structs import replace

from stoker.errors import ConfigError, Unavailable
from stoker.host.budget.budget import NO_MEMORY, WAIT_S_MAX, Room
from stoker.host.budget.holdings import can_rest
from stoker.host.core.backlog import session_of
from stoker.host.core.events import (
    CloseRequested,
    Deleted,
    EvictRequested,
    Loaded,
    ReadFailed,
    ReleaseSandbox,
    Wake,
)
from stoker.host.core.state import SKEW_S, SessionState
from stoker.host.runtime import Runtime
from stoker.host.shards import frames, resting
from stoker.host.shards.compaction import Compactor, commit_background_writes
from stoker.host.shards.contents import rebuilding
from stoker.host.shards.expiry import due_s, has_expired, is_idle
from stoker.host.shards.maintenance import TICK_S, ShardMaintenance
from stoker.host.shards.recovery import RETRY_S, Recovery, Unreadable
from stoker.host.shards.revoking import bindings_under, forget, kept_s, revoking
from stoker.host.shards.shard import Shard
from stoker.host.shards.tombstones import generation_of, names_of
from stoker.host.storage import chunks
from stoker.host.storage.blobs import ShardBlobs
from stoker.host.storage.log import BackgroundWrite, Spill
from stoker.host.storage.merging import read_sources
from stoker.host.storage.reader import SessionReader
from stoker.host.storage.records import ENDINGS, Row, row_key
from stoker.host.storage.slicing import drive
from stoker.host.storage.stored import Stored
from stoker.host.storage.uptime import Uptime
from stoker.host.storage.usage import packed_bytes
from stoker.ledger.interface import Ledger, Range, Write
from stoker.protocol.sharding import id_in

logger = logging.getLogger(__name__)

COMPACT_EVERY_S = 60.0
"""At most. Each wait is drawn at random, so that shards do not compact together."""
PRESSED_COMPACT_S = 2.0
"""The same, while a tenant is held back for lack of space."""
SWEEP_EVERY_S = 600.0
PRESSED_SWEEP_S = 30.0
"""Between sweeps, while garbage may be what holds a tenant back."""
QUIET_SWEEPS_SKIPPED = 15
"""By a shard that has written and freed nothing since its last. Each would ask every member."""
MOVE_BYTES_PER_S = 10_000_000
"""How fast a host moves the chunks of earlier formats to blobs."""
EVICT_AFTER_S = 60.0
SLICE_BYTES = 100_000
"""How much is compacted before the event loop gets a turn."""
SLICE_GAP_S = 0.015
"""Between slices that can wait. Back to back, they would take half of a busy host for a while."""
EVICTION_BYTES = 30_000
"""What an eviction counts for, of a slice."""
SLICE_ROWS = 2000
DELETES_AT_ONCE = 500
DELETES_A_BACKGROUND_WRITE = 8
"""With their tombstone, they must fit in a commit's `SHARD_OPS_MAX` writes."""
CLOSES_MAX = 1000
"""Of idle sessions, in one pass. Each stays in memory until the next."""


def _date_s(shard: Shard, uptime: Uptime) -> float:
    return shard.log.head.uptime_s + uptime.at_most_s()


class ShardManager:
    def __init__(
        self,
        runtime: Runtime,
        shard: Shard,
        ledger: Ledger,
        spawn: Callable[[Coroutine[None, None, None]], object],
        maintenance: ShardMaintenance,
    ) -> None:
        self.shard = shard
        shard.reader = SessionReader(ledger, shard.number)
        self._rt = runtime
        self._ledger = ledger
        self._spawn = spawn
        self._sliced_bytes = 0
        self._maintenance = maintenance
        self._space = maintenance.space
        self._uptime = maintenance.uptime
        serial = runtime.rng.getrandbits(24)
        self.blobs = ShardBlobs(maintenance.blobs, shard.number, shard.epoch, serial)
        self._date_s = partial(_date_s, shard, self._uptime)
        self._compactor = Compactor(shard, self.blobs, self._date_s)
        self.recovery = Recovery(shard, ledger, self._compactor)
        self._tended_s = self._unframed_s = runtime.now()
        self._due_s, self._sweep_s = self._after(COMPACT_EVERY_S), self._after(SWEEP_EVERY_S)
        self._sweeps_to_skip = 0
        self._hurried_s = -inf
        self._bill_s: float | None = None
        self._expires_s = -inf
        """The uptime before which no row is due to be closed or deleted."""
        self._rewrites_s = -inf
        """The same for a rewrite at rest."""
        self._moved = False
        """No row is left whose chunks belong in blobs."""
        shard.log.on_large = self._spill
        self._loading: dict[str, tuple[Room, asyncio.Future[Exception | None]]] = {}
        """The second gives why the session could not be read, or None."""
        self._doomed: dict[str, str] = {}
        """The uids of the sessions that are to be deleted now, by id."""
        self._barred: dict[tuple[str, str], list[str]] = {}
        """Names for a tombstone, of ids that have no session, by the first and a generation."""
        self._poked = asyncio.Event()

    async def run(self) -> None:
        """Cancelled when the shard is abandoned."""
        try:
            await self._recover()
            if self.shard.sessions or self.shard.rows or self.shard.tombstones.count:
                self._sweep_s = self._due_s  # Its last owner may have left blobs behind.
            while True:
                await self._poked.wait()
                self._poked.clear()
                await self._on_poked()
        except* Unreadable as errors:
            await self._stand_still(errors.exceptions[0])
        finally:
            for room, _ in self._loading.values():
                room.cancel()
            self._space.forget(self._compactor.usage)
            self.shard.log.on_large = lambda spill: None

    def tick(self, now: float, pressed: bool) -> bool:
        """It wakes the shard's task only if that has something to do, and returns whether so."""
        if self._bill_s is None and self.shard.state.unbilled:
            self._bill_s = self._maintenance.turn_to_bill(now)
        if self._bill_s is not None and now >= self._bill_s:
            self._bill_s = None
            self._compactor.bill()
        if now > self._hurried_s + PRESSED_SWEEP_S and self._space.pressed_by_garbage:
            self._hurried_s, self._sweep_s, self._sweeps_to_skip = now, now, 0
        if self._sweeps_to_skip and now >= self._sweep_s:
            self._sweeps_to_skip -= 1
            self._sweep_s = self._after(SWEEP_EVERY_S)
        if self._must_make_room(now):
            self._due_s = now
        if self._doomed or self._compactor.overdue:
            self._poked.set()
        elif now >= self._due_s or (pressed and now > self._tended_s + PRESSED_COMPACT_S):
            if self._has_work():
                self._poked.set()
            elif now >= self._due_s:
                self._due_s = self._after(COMPACT_EVERY_S)
        return self._poked.is_set()

    def compact_soon(self) -> Callable[[], bool]:
        """Returns a test of whether the log has lost all that it has now."""
        logged = self.shard.log.logged
        if self._compactor.has_log:
            self._due_s = self._rt.now()
            self._poked.set()
        return lambda: self._compactor.trimmed >= logged or not self.shard.owned

    async def _stand_still(self, error: Exception) -> None:
        """Keep the shard and change nothing in its log. Any other host would fare no better."""
        logger.error("%s", error, exc_info=error)
        topic, self.shard.damage = f"shard {self.shard.number}", str(error)
        self._rt.warnings[topic] = f"The ledger is damaged: {error}."
        self.shard.interrupt_polls()
        try:
            log = self.shard.log
            while True:
                await asyncio.sleep(COMPACT_EVERY_S)
                with self._putting_off(), suppress(DecodeError, ConfigError):
                    log.sources = log.sources or await read_sources(self._ledger, log.shard)
                    await self._free_old_frames()
        finally:
            del self._rt.warnings[topic]

    async def load(self, id: str) -> SessionState | None:
        """The session, read from the ledger if need be. None if there is none.
        It must not be in the backlog. One that could not be read before is tried again."""
        shard = self.shard
        while shard.owned and (row := shard.rows.get(id)) is not None:
            if id not in self._loading:
                self._loading[id] = self._rt.budget.reserve(row.stored_bytes), asyncio.Future()
                self._spawn(self._read_session(id, row, *self._loading[id]))
            room, loading = self._loading[id]
            if not (room.done() or (await asyncio.wait([room], timeout=WAIT_S_MAX))[0]):
                raise Unavailable(NO_MEMORY)
            if failure := await asyncio.shield(loading):
                raise failure
        if (session := shard.sessions.get(id)) is not None:
            session.touched_s = self._rt.now()
        return session

    def wake_soon(self, id: str) -> None:
        """A message is on its way, and will meet any failure itself."""

        async def wake() -> None:
            with suppress(Unavailable, Unreadable):
                session = await self.load(id)
                if session is not None and session.opened and self.shard.owned:
                    self._rt.handle(Wake(session))

        if id in self.shard.rows:
            self._spawn(wake())

    def delete(self, session: SessionState) -> None:
        """Delete an ended session soon, without waiting for it to expire."""
        shard, id = self.shard, session.id
        is_here = id in shard.sessions or id in shard.rows
        if is_here and generation_of(shard.uid_of(id)) == generation_of(session.uid):
            self._doomed[id] = session.uid
            self._poked.set()

    def delete_unreadable(self, id: str) -> None:
        """Delete it as it is, since it cannot be closed. It is not loaded from now on."""
        self._doomed[id] = self.shard.uid_of(id)
        self._poked.set()

    def bar(self, names: list[str], generation: str) -> None:
        """Give an id a tombstone soon, unless it gets one that is later than this generation.
        A pass takes only a few, so ask until it has one."""
        if len(self._barred) < DELETES_A_BACKGROUND_WRITE:
            self._barred[names[0], generation] = names
        self._poked.set()

    def is_deleting(self, id: str, uid: str) -> bool:
        return self._doomed.get(id) == uid

    def may_be_deleting(self, session: SessionState) -> bool:
        """If so, it must get no more records. A session that has expired may be loaded while its
        deletion is on the way, but one that is in memory is never picked for that."""
        row = None if session.uncompacted or session.keeping else session.row
        expired = row is not None and has_expired(row, self._uptime_s(), self._rt.config)
        return expired or session.id in self._doomed

    def _spill(self, spill: Spill) -> None:
        session, write = self.shard.sessions[spill.session], self._maintenance.spiller.write
        self._spawn(write(self.shard.log, self.blobs, spill, session.uid, session.tenant))

    async def _read_session(
        self, id: str, row: Row, room: Room, outcome: asyncio.Future[Exception | None]
    ) -> None:
        """One task for all who ask, and it goes on if they give up: a large session takes long."""
        shard = self.shard
        failure: Exception | None = Unavailable("the session is leaving this host")
        try:
            await room
            found = dataclasses.replace(shard.unreadable.get(id) or Stored(row))
            await shard.reader.fetch(id, found)
            if shard.rows.get(id) is row:
                await self._unpack(id, row, found)
            failure = None
        except (Unavailable, Unreadable) as error:  # It is raised in each task that waits.
            failure = error.with_traceback(None)
        finally:
            del self._loading[id]
            self._rt.budget.release(room)
            outcome.set_result(failure)

    async def _unpack(self, id: str, row: Row, found: Stored) -> None:
        shard = self.shard
        try:
            work = rebuilding(shard.number, id, found)
            history = await drive(work, partial(self._breathe, gap_s=0))
        except Exception as error:
            if not await self.recovery.still_owns():
                raise Unavailable(f"session {id} has been compacted by a newer owner") from None
            if shard.rows.get(id) is row:
                self._rt.handle(ReadFailed(shard.state, id, error))
                raise Unreadable(shard.unreadable[id].failure) from None
        else:
            if id in self._doomed and id in shard.unreadable:
                raise Unreadable(shard.unreadable[id].failure)
            if shard.owned and shard.rows.get(id) is row:
                row.generation = generation_of(history.opened.uid)
                self._rt.handle(Loaded(shard.state, id, history))

    async def _recover(self) -> None:
        await self.recovery.read.wait()
        if self.shard.damage:
            raise Unreadable(self.shard.damage)
        self._space.watch(self._compactor.usage)
        rows = self.shard.rows.copy()  # One that is read meanwhile needs its alarm too.
        for id, session in self.shard.sessions.items():  # So does one that was, and has not woken.
            if session.row and not (session.tree or session.uncompacted):
                rows[id] = session.row
        async for id, row in self._rows(
            rows, lambda row: bool(row.wake_at or row.binding), gap_s=0
        ):
            self._set_alarm(id, row)
        await self._await_replay()
        self.review_warm_soon()

    async def _await_replay(self) -> None:
        """Of all but the sessions that cannot be fetched now, which must hold up no other."""
        while not self.shard.backlog.is_stuck:
            with suppress(TimeoutError):
                async with asyncio.timeout(TICK_S):
                    await self.recovery.replayed.wait()
                    return

    # Passes

    def _after(self, most_s: float) -> float:
        return self._rt.now() + most_s * self._rt.rng.uniform(0.5, 1)

    def _uptime_s(self) -> float:
        return self.shard.log.head.uptime_s + self._uptime.at_least_s

    def _has_work(self) -> bool:
        if self.shard.sessions or self._compactor.has_log or self.blobs.freed or self.shard.warm:
            return True
        if self.shard.tombstones.is_untidy(self._rt.now()):
            return True
        rows_due = not self._moved or self._uptime_s() > min(self._expires_s, self._rewrites_s)
        return (rows_due and bool(self.shard.rows)) or self._rt.now() >= self._sweep_s

    def _is_due(self) -> bool:
        return self._rt.now() >= self._due_s or self._compactor.overdue

    def _is_pressed(self) -> bool:
        """A tenant is held back, and a compaction would free some of what counts against it."""
        if not (refused := self._space.quotas.refused):
            return False
        return bool(self.blobs.freed or refused.keys() & self._compactor.usage.read().ledger.log)

    async def _on_poked(self) -> None:
        await self._delete_doomed()
        await self._write_bars()
        if self._is_due():
            self._due_s = self._after(COMPACT_EVERY_S)
            await self._tend(compact=True)
        elif self._space.quotas.pressed and self._rt.now() > self._tended_s + PRESSED_COMPACT_S:
            await self._tend(compact=self._is_pressed())

    async def _tend(self, compact: bool) -> None:
        """What the blob store or the ledger cannot do now is left for the next pass."""
        await self._uptime.known.wait()
        self._sweeps_to_skip, quiet = 0, not self.shard.sessions
        if not self._rt.budget.is_awaited:  # It would wait for the room that this pass makes.
            await self._review_warm()
        await self._evict()
        if compact:
            with self._putting_off():
                wrote = await self._compactor.compact(self._breathe, self._space.quotas.refused)
                self._rt.counters["folds"] += wrote
                self._unframed_s = self._rt.now()
            await self._compactor.confirm([])
            with self._putting_off():
                await self._free_old_frames()
            await self._evict()  # or an ended session that is read now and then would never expire
        await self._expire()
        await self._tidy_tombstones()
        quiet = quiet and not self.blobs.freed
        with self._putting_off():
            await self._compactor.collect()
            if self._rt.now() >= self._sweep_s:
                self._sweep_s = self._after(SWEEP_EVERY_S)
                swept = await self._compactor.sweep(self._breathe)
                self._rt.counters["blobs_swept"] += swept
                self._sweeps_to_skip = QUIET_SWEEPS_SKIPPED * (quiet and not swept)
            self._moved = self._moved or await self._move_chunks()
            await self._rewrite_resting()
            await self._compactor.collect()
        self._tended_s = self._rt.now()

    async def _free_old_frames(self) -> None:
        log = self.shard.log
        if (
            self._rt.now() > self._unframed_s + frames.FRAMED_S_MAX
            and log.sources
            and log.sources.spans
        ):
            writes = await frames.copies_as_keys(self._ledger.frames, log.shard, log.sources)
            await commit_background_writes(log, writes)
            self._unframed_s = self._rt.now()
            self._rt.counters["logs_copied_to_keys"] += 1

    @contextmanager
    def _putting_off(self) -> Iterator[None]:
        try:
            yield
        except Unavailable:
            self._rt.counters["upkeep_put_off"] += 1

    async def _move_chunks(self) -> bool:
        """Returns whether it is done. It gives way to the shard's other work."""
        shard = self.shard
        async for id, row in self._rows(shard.rows, chunks.belongs_in_blobs):
            async with self._maintenance.moving:
                if self._doomed or self._barred or self._is_due():
                    return False
                if id not in shard.unreadable:
                    (found,) = await self._ledger.read([chunks.chunks_of(shard.number, id)])
                    moved = await self._compactor.move(id, row, found)
                    self._rt.counters["sessions_moved_to_blobs"] += moved
                    await asyncio.sleep(min(packed_bytes(row) / MOVE_BYTES_PER_S, 0.1))
        rows = (session.row for session in shard.sessions.values())
        return not any(map(chunks.belongs_in_blobs, filter(None, rows)))

    async def _rewrite_resting(self) -> None:
        """It gives way to the shard's other work, and goes on in the next pass."""
        shard, compactor, uptime_s, next_s = self.shard, self._compactor, self._uptime_s(), inf
        if uptime_s <= self._rewrites_s:
            return

        def is_due(row: Row) -> bool:
            nonlocal next_s
            if (at_s := resting.rewrite_due_s(row)) > uptime_s:
                next_s = min(next_s, at_s)
            return at_s <= uptime_s

        turn = self._maintenance.moving
        async for id, row in self._rows(shard.rows, is_due):
            if turn.locked() or self._doomed or self._barred or self._is_due():
                return
            async with turn:
                is_pressed = row.tenant in self._space.quotas.refused
                if is_pressed or not await resting.rewrite(
                    shard, compactor, id, row, self._breathe
                ):
                    next_s = min(next_s, uptime_s + resting.RETRY_S)
                    continue
                self._rt.counters["sessions_rewritten_at_rest"] += 1
                await asyncio.sleep(min(row.blob_bytes / MOVE_BYTES_PER_S, 1.0))
        self._rewrites_s = next_s

    async def _breathe(self, size: int, gap_s: float = SLICE_GAP_S) -> None:
        self._sliced_bytes += size
        if self._sliced_bytes > SLICE_BYTES:
            self._sliced_bytes = 0
            hurry = self._compactor.overdue or self._doomed or self._space.quotas.paused
            await asyncio.sleep(0 if hurry else gap_s)

    async def _rows(
        self, rows: dict[str, Row], wanted: Callable[[Row], bool], gap_s: float = SLICE_GAP_S
    ) -> AsyncIterator[tuple[str, Row]]:
        """Those that are still in `rows` at the moment when each is given."""
        ids = list(rows)
        for start in range(0, len(ids), SLICE_ROWS):
            if start:
                await self._breathe(SLICE_BYTES + 1, gap_s)
            for id in ids[start : start + SLICE_ROWS]:
                if (row := rows.get(id)) is not None and wanted(row):
                    yield id, row

    # Leaving memory, and coming back

    def _may_leave(self, session: SessionState, now: float) -> bool:
        if not can_rest(session) or session.keeps_time(self._rt.now(), self._rt.wall()):
            return False
        rested_s = now - min(session.touched_s, session.gives_way_s)
        return session.finishing or rested_s >= self._rt.budget.rest_s(EVICT_AFTER_S)

    def _must_make_room(self, now: float) -> bool:
        """The host is short of memory, and a pass would free some."""
        if not self.shard.sessions:
            return False
        rest_s = self._rt.budget.rest_s(EVICT_AFTER_S)
        if rest_s >= EVICT_AFTER_S or now < self._tended_s + max(rest_s, PRESSED_COMPACT_S):
            return False
        return any(self._may_leave(each, now) for each in self.shard.sessions.values())

    async def _evict(self) -> None:
        shard, now = self.shard, self._rt.now()
        for session in list(shard.sessions.values()):
            if not self._may_leave(session, now):
                continue
            if not (session.unbound or session.stays_bound(self._rt.wall())):
                self._rt.handle(ReleaseSandbox(session))
            elif self._compactor.is_compacted(session):
                self._rt.handle(EvictRequested(session))
                self._set_alarm(session.id, row := shard.rows[session.id])
                self._expires_s = min(self._expires_s, due_s(row, self._rt.config))
                self._rewrites_s = min(self._rewrites_s, resting.rewrite_due_s(row))
                await self._breathe(EVICTION_BYTES)

    def review_warm_soon(self) -> None:
        """Something drains, and a sandbox that does must not wait for the next pass."""
        if self.shard.warm:
            self._spawn(self._review_warm())

    async def _review_warm(self) -> None:
        """Load each whose time is up, or whose sandbox is going or gone, to end its binding."""
        for id in list(self.shard.warm):
            if (row := self.shard.rows.get(id)) is None or (binding := row.binding) is None:
                self.shard.warm.pop(id, None)
                continue
            server = self._rt.fleet.servers.get(binding.instance)
            serves = server and server.node.member.incarnation == binding.incarnation
            is_over = self._rt.wall() >= row.warm_until
            if is_over or not (server and serves) or server.lost or server.draining:
                with suppress(Unavailable, Unreadable):
                    if (session := await self.load(id)) and is_over and self.shard.owned:
                        self._rt.handle(ReleaseSandbox(session))

    def _cancel_alarm(self, id: str) -> None:
        if (alarm := self.shard.alarms.pop(id, None)) is not None:
            alarm.cancel()

    def _set_alarm(self, id: str, row: Row) -> None:
        self._cancel_alarm(id)
        if row.binding is not None:
            self.shard.warm[id] = None
        if row.wake_at:
            wall = self._rt.wall()
            delay_s = 0 if row.updated_at > wall + SKEW_S else max(row.wake_at - wall, 0)
            self.shard.alarms[id] = self._rt.clock.call_later(delay_s, partial(self._ring, id))

    def retry_parked(self) -> None:
        """The sandboxes' code has changed, which may lift some halts."""

        async def retry() -> None:
            parked = [id for id, each in self.shard.sessions.items() if each.state == "parked"]
            for id in parked + [id for id, row in self.shard.rows.items() if row.state == "parked"]:
                if id not in self.shard.unreadable:
                    await self._wake(id)

        self._spawn(retry())

    def _ring(self, id: str) -> None:
        del self.shard.alarms[id]
        self._spawn(self._wake(id))

    async def _wake(self, id: str) -> None:
        while self.shard.owned:
            try:
                session = await self.load(id)
                # One that is still being opened has taken the id since the alarm rang.
                if session is not None and session.opened and self.shard.owned:
                    self._rt.handle(Wake(session))
                return
            except Unavailable:
                await asyncio.sleep(RETRY_S)
            except Unreadable:
                await asyncio.sleep(COMPACT_EVERY_S)

    # Closing and deleting

    async def _expire(self) -> None:
        """A session is deleted once the log has none of its records, which would bring it back."""
        config, uptime_s = self._rt.config, self._uptime_s()
        if uptime_s <= self._expires_s:
            return
        deletes: list[tuple[str, Row | None]] = []
        closes, self._expires_s = 0, inf

        def is_due(row: Row) -> bool:
            self._expires_s = min(self._expires_s, at_s := due_s(row, config))
            return uptime_s > at_s

        async for id, row in self._rows(self.shard.rows, is_due):
            if id in self.shard.unreadable:
                continue
            if row.state in ENDINGS:
                deletes += [(id, row)] if self._compactor.has_left_log(id, row) else []
            elif closes < CLOSES_MAX and not self._rt.budget.is_awaited:
                closes += 1
                await self._close_if_idle(id, row)
            if len(deletes) == DELETES_AT_ONCE:
                await self._delete(deletes, purge=False)
                deletes = []
        if deletes:
            await self._delete(deletes, purge=False)

    async def _close_if_idle(self, id: str, row: Row) -> None:
        with suppress(Unavailable, Unreadable):
            session = await self.load(id)
            if session is not None and is_idle(session, row):
                self._rt.handle(CloseRequested(session))
            elif session is not None and session.row is row:
                session.row = replace(row, since_s=self._date_s())  # or each pass would load it

    async def _delete_doomed(self) -> None:
        """A session that still has a sandbox waits until it has given that up."""
        deletes: list[tuple[str, Row | None]] = []
        for id in list(self._doomed) if self.shard.owned else ():
            if id in self.shard.unreadable:
                with self._putting_off():
                    await self._delete_unreadable(id)
        for id in self._doomed if self.shard.owned else ():
            if id in self.shard.unreadable:
                continue
            if (session := self.shard.sessions.get(id)) is None:
                deletes.append((id, self.shard.rows[id]))
            elif session.unbound and not session.keeping:
                deletes.append((id, session.row))
        if deletes:
            await self._delete(deletes, purge=True)
            with self._putting_off():
                await self._compactor.collect(can_wait=False)
            if self._space.quotas.pressed:
                self._space.refresh()

    async def _delete_unreadable(self, id: str) -> None:
        """It cannot give its sandbox up, so the same commit revokes that. No later session has its
        uid, so nothing need wait until the revocation has been seen."""
        shard, held = self.shard, await bindings_under(self._ledger, f"{id}~")
        # That prefix also covers other tenants' sessions of the same id.
        bindings = [it for it in held if session_of(it.session) == id]
        if not shard.owned:
            return
        self._compactor.bill()
        row = shard.unreadable[id].row
        # If its tenant is unknown, the tombstone must bar a late opening by any.
        names = [] if shard.rows[id].agent else [id_in(id)]
        deletion = self._deletion(shard.tombstones.count + 1, {id: row}, purge=True, barred=names)
        deletion.writes.extend(chain(*map(revoking, bindings)))
        await commit_background_writes(shard.log, [deletion])
        for binding in bindings:
            self._rt.clock.call_later(kept_s(binding), forget, shard.log, binding)

    async def _tidy_tombstones(self) -> None:
        if (tombstones := self.shard.tombstones).is_untidy(now := self._rt.now()):
            writes = [
                BackgroundWrite(each, sum(len(value) for _, value in each))
                for each in tombstones.tidy(now)
            ]
            await commit_background_writes(self.shard.log, writes)

    async def _write_bars(self) -> None:
        tombstones, barred, self._barred = self.shard.tombstones, self._barred, {}
        names = [
            name for key, each in barred.items() if tombstones.is_unused(*key) for name in each
        ]
        if names:
            write = self._deletion(tombstones.count + 1, {}, purge=False, barred=names)
            await commit_background_writes(self.shard.log, [write])

    async def _delete(self, sessions: list[tuple[str, Row | None]], purge: bool) -> None:
        self._compactor.bill()
        starts = enumerate(
            range(0, len(sessions), DELETES_A_BACKGROUND_WRITE), self.shard.tombstones.count + 1
        )
        background_writes = [
            self._deletion(n, dict(sessions[at : at + DELETES_A_BACKGROUND_WRITE]), purge)
            for n, at in starts
        ]
        await commit_background_writes(self.shard.log, background_writes)

    def _deletion(
        self, number: int, rows: dict[str, Row | None], purge: bool, barred: Sequence[str] = ()
    ) -> BackgroundWrite:
        shard = self.shard
        names = [name for id in rows for name in names_of(id_in(id), shard.tenant_of(id) or "")]
        names += *map(shard.uid_of, rows), *barred
        tombstone, put = shard.tombstones.prepare(number, names)

        def on_deleted() -> None:
            if not shard.owned:
                return
            shard.tombstones.on_committed(tombstone, self._rt.now())
            for id, row in rows.items():
                self._cancel_alarm(id)
                self._compactor.forget(id, row)
                self._doomed.pop(id, None)
                self._rt.handle(Deleted(shard.state, id))
                if purge:
                    shard.log.purge(id)
                shard.notify(id)

        writes: list[Write] = [put, *shard.tombstones.make_room(number, self._rt.now())]
        for id in rows:
            writes += chunks.chunks_of(shard.number, id), Range.key(row_key(shard.number, id))
        return BackgroundWrite(writes, len(put.value), on_deleted)
