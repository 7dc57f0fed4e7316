"""Finds out whether a running member's data is what the log made of it.

Raft checks its log, and nothing checks the file that the log is applied to. So members compare
their revisions, and then a hash of all their data. Where they differ, the values' checksums show
who is wrong, or failing that the majority does.
"""

import asyncio
from collections.abc import Mapping, Sequence
from enum import Enum, auto

from stoker.ledger.channel import Channel
from stoker.ledger.checksums import Damaged, unseal
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.wire import etcd_pb2 as pb

_TIMEOUT_S = 10.0
_CATCH_UP_S = 0.2
_SLOWEST_BYTES_PER_S = 20e6
_PAGE_BYTES = 16 << 20
_PAGE_KEYS_MAX = 1024

Group = list[Channel]
"""Members that hold the same data."""


class DataVerdict(Enum):
    SOUND = auto()
    WRONG = auto()
    DISPUTED = auto()
    """Members differ, and nothing shows which is right."""


async def examine(ledger: EtcdLedger, own: Channel) -> tuple[DataVerdict, bool]:
    """Also says whether any member differs. Raises `LedgerUnavailable` if it cannot tell yet."""
    listing = await own.call("Cluster/MemberList", pb.Empty(), pb.MemberListResponse, _TIMEOUT_S)
    majority = sum(not member.is_learner for member in listing.members) // 2 + 1
    if majority == 1:
        return DataVerdict.SOUND, False
    statuses = zip(ledger.channels, await ledger.statuses(), strict=True)
    voters = {channel: status for channel, status in statuses if status and not status.is_learner}
    size = max((status.db_size for status in voters.values()), default=0)
    timeout_s = _TIMEOUT_S + size / _SLOWEST_BYTES_PER_S
    # A member applies nothing while it hashes, so the leader is asked last.
    peers = [channel for channel in voters if channel is not own]
    peers.sort(key=lambda each: voters[each].leader == voters[each].header.member_id)
    for asked in (peers[: majority - 1], peers):
        try:
            groups, complete = await _compare(own, asked, timeout_s)
        except LedgerUnavailable:
            if await _skips_entries(own, {each: voters[each] for each in peers}, majority):
                return DataVerdict.WRONG, True
            raise
        if len(groups[0]) >= majority and len(groups) == 1:
            return DataVerdict.SOUND, False
    if len(groups) == 1:
        raise LedgerUnavailable("too few members answer to compare data with")
    damaged = await asyncio.gather(*(_fails_checksums(group[0]) for group in groups))
    verdict = judge([len(group) for group in groups], damaged, majority)
    if verdict is DataVerdict.DISPUTED and not complete:
        raise LedgerUnavailable("the members could not hash the same revisions")
    return verdict, True


def judge(sizes: Sequence[int], damaged: Sequence[bool], majority: int) -> DataVerdict:
    """Judge the first of several groups that differ. Damage may have spread to a majority."""
    right = [n for n, bad in enumerate(damaged) if not bad or all(damaged)]
    if 0 not in right:
        return DataVerdict.WRONG
    if len(right) == 1 or sizes[0] >= majority:
        return DataVerdict.SOUND
    return DataVerdict.WRONG if any(sizes[n] >= majority for n in right) else DataVerdict.DISPUTED


async def _skips_entries(
    own: Channel, earlier: Mapping[Channel, pb.StatusResponse], majority: int
) -> bool:
    """Whether a member has passed the entries that took a majority to a revision, and is not at it.

    One whose file claims to have applied entries already does that, and answers no commit. A status
    is not read at one moment, so each number comes from a later one than the last.
    """
    if len(earlier) < majority:
        return False
    reached = sorted(status.header.revision for status in earlier.values())[-majority]
    if (status := await own.status()) is None or status.header.revision >= reached:
        return False
    later = [each for each in await asyncio.gather(*(it.status() for it in earlier)) if each]
    if len(later) < len(earlier):
        return False
    await asyncio.sleep(_CATCH_UP_S)
    passed, status = await own.status(), await own.status()
    if passed is None or status is None:
        return False
    index = max(each.raft_index for each in later)
    return passed.raft_applied_index >= index and status.header.revision < reached


async def _compare(
    own: Channel, peers: Sequence[Channel], timeout_s: float
) -> tuple[list[Group], bool]:
    """The members that are in touch with a majority, with `own` at the head of the first group.
    Also says whether all of them could be compared. The rest are left out."""
    before = await _revisions([own, *peers])
    after = await _revisions(list(before))
    if own not in after:
        raise LedgerUnavailable("it is not in touch with a majority")
    abreast: list[Group] = []
    for channel in after:
        for group in abreast:
            if all(before[it] <= after[channel] and before[channel] <= after[it] for it in group):
                group.append(channel)
                break
        else:
            abreast.append([channel])
    hashed = (_by_hash(group, max(before[it] for it in group), timeout_s) for group in abreast)
    found = [group for groups in await asyncio.gather(*hashed) for group in groups]
    return found, sum(map(len, found)) == len(after)


async def _revisions(channels: Sequence[Channel]) -> dict[Channel, int]:
    calls = (channel.commit_nothing() for channel in channels)
    headers = zip(channels, await asyncio.gather(*calls, return_exceptions=True), strict=True)
    return {channel: each.revision for channel, each in headers if isinstance(each, pb.Header)}


async def _by_hash(members: Group, revision: int, timeout_s: float) -> list[Group]:
    """Of the members that can hash the same revisions as the first.

    A full ledger stands still at its compacted revision, which can be named only as 0.
    """
    best = {0: members[:1]}
    for at in (revision, 0):
        if sum(map(len, best.values())) == len(members):
            break
        request = pb.HashRequest(revision=at)
        calls = (
            it.call("Maintenance/HashKV", request, pb.HashResponse, timeout_s) for it in members
        )
        replies = await asyncio.gather(*calls, return_exceptions=True)
        if not isinstance(first := replies[0], pb.HashResponse):
            continue
        span = first.compact_revision, at or first.header.revision
        groups: dict[int, Group] = {}
        for channel, it in zip(members, replies, strict=True):
            if isinstance(it, pb.HashResponse) and span == (
                it.compact_revision,
                at or it.header.revision,
            ):
                groups.setdefault(it.hash, []).append(channel)
        best = max(best, groups, key=lambda each: sum(map(len, each.values())))
    return list(best.values())


async def _fails_checksums(channel: Channel) -> bool:
    request = pb.RangeRequest(key=b"\0", range_end=b"\0", limit=16, serializable=True)
    while True:
        page = await channel.call("KV/Range", request, pb.RangeResponse, 6 * _TIMEOUT_S)
        try:
            size = sum(len(unseal(kv.key, kv.value)) for kv in page.kvs)
        except Damaged:
            return True
        if not page.more:
            return False
        request.key = page.kvs[-1].key + b"\0"
        fitting = _PAGE_BYTES * len(page.kvs) // (size + 1)
        request.limit = max(1, min(fitting, 2 * request.limit, _PAGE_KEYS_MAX))
