"""Moves the lead away from a member that should not have it."""

import asyncio
import logging
import re
from collections.abc import Mapping
from math import inf

from stoker.config import LedgerConfig, LedgerMember, TlsConfig
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.raft_membership import RaftMembership
from stoker.ledger.wire import etcd_pb2 as pb

log = logging.getLogger(__name__)

SLOW_S = 0.05
_SLOW_STEPS = 3
_TRANSFER_S = 0.6
"""Raft gives a transfer up after an election timeout, and etcd does not say so."""
_TIMES_FASTER = 4
BEHIND_ENTRIES, BEHIND_S = 250, 0.5
"""A leader is behind if it lacks both so many entries and so long a stretch of the log. Members'
counts are not read at one moment, and whoever leads a full cell is a little behind the others."""
_APPLIED = re.compile(rb"^etcd_server_proposals_applied_total (\S+)$", re.MULTILINE)
_SYNCS = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_(sum|count) (\S+)$", re.MULTILINE)


def faster_disks(name: str, sync_s: Mapping[str, float]) -> list[str]:
    """The members that sync much faster than this one, fastest first, if they are a majority of
    those that answer. Otherwise every commit waits for a slow disk, whoever leads."""
    own_s = sync_s.get(name, 0.0)
    faster = sorted(
        (m for m in sync_s if _TIMES_FASTER * sync_s[m] < own_s), key=sync_s.__getitem__
    )
    return faster if own_s > SLOW_S and 2 * len(faster) > len(sync_s) else []


def further_ahead(name: str, applied: Mapping[str, float], entries_per_s: float = 0.0) -> list[str]:
    """The members that have applied far more of the log than this one, the furthest first."""
    far = max(BEHIND_ENTRIES, BEHIND_S * entries_per_s)
    ahead = (m for m in applied if applied[m] - applied.get(name, applied[m]) > far)
    return sorted(ahead, key=applied.__getitem__, reverse=True)


class Leadership:
    """A leader with a slow disk, a flaky link or a backlog of entries to apply sends enough
    heartbeats in time to put elections off, and makes every commit late."""

    def __init__(
        self, ledger: LedgerConfig, name: str, tls: TlsConfig | None, membership: RaftMembership
    ) -> None:
        self._ledger = ledger
        self._name = name
        self._tls = tls
        self._membership = membership
        self._totals: dict[str, tuple[float, float]] = {}
        self._applied: dict[str, float] = {}
        """From the metrics, since a member that is busy with its file is slow to give a status."""
        self._applied_s = -inf
        self._slow_steps = 0

    async def step(self, leading: bool, commit_s: float) -> None:
        """Call it about once a second, with how long a commit took. Raises `LedgerUnavailable`."""
        if not leading or commit_s < SLOW_S:
            self._totals, self._slow_steps = {}, 0
            return
        before, before_s = self._applied, self._applied_s
        faster = faster_disks(self._name, await self._sync_times())
        self._applied_s = asyncio.get_running_loop().time()
        grown = max((n - before.get(name, n) for name, n in self._applied.items()), default=0)
        ahead = further_ahead(
            self._name, self._applied, grown / (self._applied_s - before_s or inf)
        )
        self._slow_steps = self._slow_steps + 1 if faster or ahead else 0
        if self._slow_steps >= _SLOW_STEPS:
            why = "its disk is slow" if faster else "it is behind in applying the log"
            await self.hand_over(faster or ahead, why)

    async def leave_flaky_link(self) -> None:
        """It goes by one report, since each call over such a link may well fail."""
        for name, it in (await reports.gather(self._ledger, self._tls)).items():
            if it and it.log and it.steady and not (it.unfit or it.unchecked):
                why = "its connections keep breaking"
                return await self._move(name, it.log.member_id, why, _TRANSFER_S)

    async def hand_over(self, candidates: list[str], why: str) -> None:
        """To the first of these that votes and whose data is checked, if this member leads."""
        own = await self._membership.own.status()
        if own is None or own.leader != own.header.member_id:
            return
        members = {member.name: member for member in self._ledger.members}
        statuses = dict(zip(members, await self._membership.ledger.statuses(), strict=True))
        for name in candidates:
            votes = (status := statuses[name]) and not status.is_learner
            if status and votes and await reports.is_checked(members[name], self._tls, 2.0):
                return await self._move(name, status.header.member_id, why, 5.0)

    async def _move(self, name: str, member_id: int, why: str, timeout_s: float) -> None:
        log.warning("handing the lead to %s: %s", name, why)
        request = pb.MemberRequest(id=member_id)
        await self._membership.own.call("Maintenance/MoveLeader", request, pb.Ack, timeout_s)

    async def _sync_times(self) -> dict[str, float]:
        """Each member's mean since the last call."""
        before, self._totals, self._applied = self._totals, {}, {}
        await asyncio.gather(*map(self._read_totals, self._ledger.members))
        return {
            name: (seconds - before[name][0]) / (count - before[name][1])
            for name, (seconds, count) in self._totals.items()
            if name in before and count > before[name][1]
        }

    async def _read_totals(self, member: LedgerMember) -> None:
        try:
            metrics = await reports.fetch(member.client, "/metrics", self._tls)
        except reports.NO_ANSWER:
            return
        if applied := _APPLIED.search(metrics):
            self._applied[member.name] = float(applied[1])
        if len(found := dict(_SYNCS.findall(metrics))) == 2:
            self._totals[member.name] = float(found[b"sum"]), float(found[b"count"])
