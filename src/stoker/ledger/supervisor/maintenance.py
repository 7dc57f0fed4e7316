"""Keeps etcd's file and memory small, and recovers when the quota is hit."""

import asyncio
import contextlib
import logging
import shutil
from collections.abc import Callable
from pathlib import Path

from stoker.config import LedgerConfig
from stoker.ledger.binary import Version
from stoker.ledger.channel import Channel, EtcdError
from stoker.ledger.etcd import QUOTA_KEY, EtcdLedger
from stoker.ledger.interface import Guard, LedgerUnavailable, Put, Range
from stoker.ledger.snapshot import HOLDS, held_revision
from stoker.ledger.supervisor.member import hard_quota_bytes
from stoker.ledger.supervisor.wal import segments_written
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.protocol import stored

log = logging.getLogger(__name__)

_HOLD_S = 30.0
_GAP_MAX_S = 300.0
_CAUGHT_UP_S = 2.0
_TIMEOUT_S = 5.0
_MAINTENANCE_TIMEOUT_S = 600.0
_PADDING_AT_ONCE = 64
_STUCK_STEPS = 5
"""How long compaction gets to make room, and how far apart members then restart."""


class Padding:
    """Counts the empty entries that keep the log's mean entry under 64 KB.

    etcd holds its last 5,000 entries in memory whatever their size, and only 3.6 lets that be
    changed. Of full batches that is 5 GB; padded, it is 320 MB.
    """

    ENTRIES_A_SEGMENT = 1000

    def __init__(self) -> None:
        self._balance = self.ENTRIES_A_SEGMENT
        self._seen: int | None = None

    def owed(self, index: int, segments: int) -> int:
        limit = self.ENTRIES_A_SEGMENT
        ahead = index - limit * segments
        if self._seen is not None:
            self._balance = max(-2 * limit, min(self._balance + ahead - self._seen, limit))
        self._seen = ahead
        return max(0, -self._balance)


def compaction_due(gap_s: float, used_bytes: int, compacted_bytes: int) -> bool:
    """A pass reads every key and value, so a large ledger waits until it has grown in proportion.
    The gap is from the last pass's start, and `compacted_bytes` is what that pass left."""
    return gap_s >= (30 if used_bytes > compacted_bytes * 9 / 8 else _GAP_MAX_S)


def is_tight(used_bytes: int, quota_bytes: int) -> bool:
    """Such a ledger is compacted without a break."""
    return used_bytes > quota_bytes * 2 // 3


class Maintenance:
    """Each member shrinks its own file. The leader's supervisor does what is done only once."""

    def __init__(self, config: LedgerConfig, ledger: EtcdLedger, own: Channel, data: Path) -> None:
        self._quota_bytes = config.quota_bytes
        self._roomy_bytes = hard_quota_bytes(config, data) * 19 // 20
        self._ledger = ledger
        self._own = own
        self._data = data
        self._padding = Padding()
        self._leading = self._tight = self._full = False
        self._holds_seen: dict[int, float] = {}
        """When each was first seen as it is now, by the revision that wrote it."""
        self._stuck_steps = 0
        self._used_bytes = self._compacted_bytes = self._compacted_revision = 0

    async def step(self, status: pb.StatusResponse) -> None:
        """Call it about once a second. Raises `LedgerUnavailable`."""
        full = any("NOSPACE" in error for error in status.errors)
        leading = status.leader == status.header.member_id
        self._full, self._leading = full, leading
        self._used_bytes = status.db_size_in_use
        # While the file is being copied to a member, what a pass frees still counts as in use.
        self._compacted_bytes = min(self._compacted_bytes, self._used_bytes)
        self._tight = full or is_tight(status.db_size_in_use, self._quota_bytes)
        defragments = Version.parse(status.version).defragments_safely
        least_size = status.db_size_in_use if defragments else status.db_size
        # The alarm comes and goes once some members have more room than others.
        stuck = (full or self._stuck_steps) and least_size >= self._roomy_bytes
        self._stuck_steps = self._stuck_steps + 1 if stuck else 0
        # Freed pages are reused, so this is worth its pause only when writes have stopped anyway.
        sparse = full and least_size < self._roomy_bytes <= status.db_size
        if sparse and self._has_room_to_defragment():
            log.warning("the ledger is full: defragmenting", extra={"bytes": status.db_size})
            await self._own.call(
                "Maintenance/Defragment", pb.Empty(), pb.Ack, _MAINTENANCE_TIMEOUT_S
            )
        if full:
            await self._disarm(status.header.member_id)
        owed = self._padding.owed(status.raft_index, segments_written(self._data))
        for _ in range(0, owed if leading else 0, _PADDING_AT_ONCE):
            await self._pad()
        if leading and await self._own.look_up(QUOTA_KEY, 0) != self._quota_bytes:
            await self._ledger.txn([], [Put(QUOTA_KEY, stored.encode(self._quota_bytes))])

    def _has_room_to_defragment(self) -> bool:
        """It writes a second file."""
        needed = self._used_bytes * 5 // 4
        if not (fits := shutil.disk_usage(self._data).free > needed):
            log.error("the ledger is full, and shrinking its file needs %d bytes free", needed)
        return fits

    async def needs_restart(self, position: int, has_proof: bool) -> bool:
        """Whether this member's file is full and cannot shrink, so that nothing can even be deleted
        until it starts again with a higher limit. `position` is its place among the members. With
        proof of its stop, it does not need all the others in order to start again."""
        if self._stuck_steps < _STUCK_STEPS * (position + 1):
            return False
        has_space = shutil.disk_usage(self._data).free > self._used_bytes // 2
        statuses = await self._ledger.statuses()
        all_vote = all(status and not status.is_learner for status in statuses)
        return has_space and (has_proof or all_vote)

    async def _pad(self) -> None:
        calls = (self._own.commit_nothing(_TIMEOUT_S) for _ in range(_PADDING_AT_ONCE))
        await asyncio.gather(*calls)

    async def keep_compacting(self, has_frames: Callable[[], bool] = lambda: False) -> None:
        """Passes never overlap, since etcd would queue them without bound. Beside frames they are
        short, so they wait for no member, and one that falls far behind copies the ledger."""
        clock = asyncio.get_running_loop().time
        compacted_at = clock()
        while True:
            await asyncio.sleep(1)
            due = compaction_due(clock() - compacted_at, self._used_bytes, self._compacted_bytes)
            has_room = self._used_bytes < self._quota_bytes / 2
            if self._leading and due and has_room and clock() - compacted_at < _GAP_MAX_S:
                due = has_frames() or not await self._has_laggard()
            if self._leading and (self._tight or due):
                compacted_at = clock()
                with contextlib.suppress(LedgerUnavailable):
                    await self._compact(compacted_at)

    async def _has_laggard(self) -> bool:
        """Whether a member that answers has yet to finish the last pass, or to apply what came
        after it. A member that is short of CPU would otherwise fall further behind with each."""
        again = pb.CompactionRequest(revision=self._compacted_revision, physical=True)

        async def lags(channel: Channel) -> bool:
            try:  # It is refused as a repeat, but only after the member's earlier passes.
                await channel.call("KV/Compact", again, pb.Ack, _CAUGHT_UP_S)
            except EtcdError as error:
                is_late = error.timed_out or "too many requests" in str(error)
                return is_late and await channel.status(_TIMEOUT_S) is not None
            return False

        others = [each for each in self._ledger.channels if each is not self._own]
        return bool(self._compacted_revision) and any(await asyncio.gather(*map(lags, others)))

    async def _compact(self, now: float) -> None:
        request = pb.RangeRequest(key=HOLDS, range_end=Range.prefix(HOLDS).end)
        reply = await self._own.call("KV/Range", request, pb.RangeResponse, _TIMEOUT_S)
        seen, revision = self._holds_seen, reply.header.revision
        self._holds_seen = {it.mod_revision: seen.get(it.mod_revision, now) for it in reply.kvs}
        for hold in reply.kvs:
            if now - self._holds_seen[hold.mod_revision] >= _HOLD_S:
                with contextlib.suppress(LedgerUnavailable):  # A full 3.4 refuses even this.
                    await self._ledger.txn([Guard(hold.key, hold.value)], [Range.key(hold.key)])
            elif not self._full:
                revision = min(revision, held_revision(hold.key, hold.value))
        if reply.kvs and not revision:
            return
        self._compacted_revision = revision
        compaction = pb.CompactionRequest(revision=revision, physical=True)
        await self._own.call("KV/Compact", compaction, pb.Ack, _MAINTENANCE_TIMEOUT_S)
        if status := await self._own.status():
            self._compacted_bytes = status.db_size_in_use

    async def _disarm(self, me: int) -> None:
        """Each member has a limit of its own, raises an alarm in its own name, and lifts it. The
        leader also lifts those of members that are away, or under the least limit there can be."""
        sizes = {s.header.member_id: s.db_size for s in await self._ledger.statuses() if s}
        alarms = (await self._alarms(pb.AlarmRequest())).alarms
        raisers = {alarm.member_id for alarm in alarms if alarm.type == pb.Alarm.NOSPACE}
        cleared = {m for m in raisers if self._leading and sizes.get(m, 0) < self._quota_bytes}
        if me in raisers and sizes.get(me, self._roomy_bytes) < self._roomy_bytes:
            cleared.add(me)
        for member in cleared:
            action = pb.AlarmRequest.DEACTIVATE
            await self._alarms(
                pb.AlarmRequest(action=action, member_id=member, type=pb.Alarm.NOSPACE)
            )
        if cleared and cleared == raisers:
            log.warning("the ledger has room again")
        elif raisers and self._leading:
            log.error(
                "the ledger is full. Its members will restart with more room, if they have the "
                "disk space. Then delete sessions, or raise quota_bytes"
            )
            await self._recount()

    async def _recount(self) -> None:
        """A member counts its free pages only when it writes to its file. Of the writes that a
        full ledger still takes, an alarm in no member's name is one that changes nothing."""
        for action in (pb.AlarmRequest.ACTIVATE, pb.AlarmRequest.DEACTIVATE):
            await self._alarms(pb.AlarmRequest(action=action, member_id=1, type=pb.Alarm.NOSPACE))

    async def _alarms(self, request: pb.AlarmRequest) -> pb.AlarmResponse:
        return await self._own.call("Maintenance/Alarm", request, pb.AlarmResponse, _TIMEOUT_S)
