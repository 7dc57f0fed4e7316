"""What a supervisor asks of the running cluster.

A ledger of five needs three votes whether it has five voters or four, and only two if it has three.
So a voter is removed only from a full count. Counting and then removing would be a race, so the
seat is first moved to `VACATED`. etcd lets only one seat have an address, and no other is removed.

A request to remove a learner may arrive late, and etcd would then remove the voter that it has
become. So those who would promote and remove a learner first race to commit its *fate*.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Iterable

from google.protobuf.message import Message

from stoker.config import LedgerConfig, LedgerMember, TlsConfig
from stoker.errors import ConfigError
from stoker.ledger.binary import Version
from stoker.ledger.channel import Channel, EtcdError
from stoker.ledger.checksums import decode
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.frame_keys import any_log_exists
from stoker.ledger.history import FOUNDING_KEY
from stoker.ledger.interface import Guard, LedgerUnavailable, Put, Range, Write
from stoker.ledger.snapshot import OWN_PREFIX
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.admission import RESCUE, Barrier, Seat
from stoker.ledger.supervisor.member import url
from stoker.ledger.vetting import VACATED
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.protocol import stored

_TIMEOUT_S = 5.0
_ABSENCE_S = 5.0
"""How long a learner's etcd may be stopped before another member takes its turn."""
_NO_MAJORITY = "no majority of the ledger answers"
_PROMOTED, _EVICTED = "promoted", "evicted"


class RaftMembership:
    """One member's seat in the cluster. Every call may raise `LedgerUnavailable`."""

    def __init__(self, config: LedgerConfig, member: LedgerMember, tls: TlsConfig | None) -> None:
        self.ledger = EtcdLedger(config, tls, unchecked=True)
        self.own = self.ledger.channels[config.members.index(member)]
        self._config = config
        self._tls = tls
        self._name = member.name
        self._peer_url = url(member.peer, tls)
        self._vacated_url = url(VACATED, tls)
        self._names = {url(each.peer, tls): each.name for each in config.members}
        self._record_key = OWN_PREFIX + b"position/" + member.name.encode()
        self._recorded: bytes | None = None
        self._absent_since: dict[int, float] = {}

    async def aclose(self) -> None:
        await self.ledger.close()

    async def record(self, index: int, *beside: Put) -> None:
        """The mark only ever rises, however late a write arrives. `beside` share its commit."""
        key, recorded, self._recorded = self._record_key, self._recorded, None
        while recorded is None or decode(key, recorded, int) < index:
            put = Put(key, stored.encode(index))
            done = await self.ledger.txn([Guard(key, recorded)], [put, *beside], [Range.key(key)])
            recorded = dict(done.reads[0]).get(key)
        self._recorded = recorded

    async def founding(self) -> str:
        """What sets this ledger apart from any other. The first to ask draws it."""
        (found,) = await self.ledger.read([Range.key(FOUNDING_KEY)])  # A full one takes no put.
        if found:
            return decode(*found[0], str)
        draw = Put(FOUNDING_KEY, stored.encode(secrets.token_hex(16)))
        done = await self.ledger.txn([Guard(FOUNDING_KEY, None)], [draw], [Range.key(draw.key)])
        return decode(*done.reads[0][0], str)

    async def announce_rescue(self, stamped: str) -> str:
        """Give the ledger the mark of this disk's start alone, which members that join then stamp.
        Returns what `founding` will. Other members may still run the old ledger, and are not asked.
        """
        founding = await self.own.look_up(FOUNDING_KEY, "", _TIMEOUT_S)
        root, _, marks = stamped.partition(RESCUE)
        if not founding.endswith(RESCUE + marks):  # A disk whose stamp was lost has no root.
            founding = stamped if root else (founding or secrets.token_hex(16)) + stamped
            put = pb.PutRequest(key=FOUNDING_KEY, value=stored.encode(founding))
            request = pb.TxnRequest(success=[pb.RequestOp(put=put)])
            await self.own.call("KV/Txn", request, pb.TxnResponse, _TIMEOUT_S)
        return founding

    async def barrier(self) -> Barrier:
        """Commit an entry. Call it only while this member is stopped.

        The entry writes nothing, so a full ledger takes it too.
        """
        try:
            await self.ledger.txn([], [])  # Gives up sooner than the rest, if there is no majority.
        except EtcdError as error:
            if "space exceeded" not in str(error):  # Over its quota, 3.4 takes only bare deletes.
                raise
        for channel in dict.fromkeys([self.ledger.channel, *self.ledger.channels]):
            with contextlib.suppress(LedgerUnavailable):
                return await self._barrier_at(channel)
        raise LedgerUnavailable(_NO_MAJORITY)

    async def second_opinions(self) -> list[Barrier]:
        """A barrier as each member sees it. The first that was asked may have a damaged file."""
        asked = await asyncio.gather(
            *map(self._barrier_at, self.ledger.channels), return_exceptions=True
        )
        return [each for each in asked if isinstance(each, Barrier)]

    async def partners_word(self, name: str) -> Barrier | None:
        """What stands for a barrier, if that member and this stopped one are the only voters.

        A third voter is a learner first, and the partner knows that to be committed before it
        confirms the promotion. So a partner that has applied all it knows of would list it.
        """
        position = [member.name for member in self._config.members].index(name)
        channel = self.ledger.channels[position]
        status = await channel.status()
        if not status or status.is_learner or status.raft_applied_index < status.raft_index:
            return None
        listing = await _listed_members(channel)
        if not len(listing.members) == len(_voters(listing)) == 2:
            return None
        # A disk that forgot nothing has every entry that was committed.
        barrier = await self._as_seen_by(channel, listing, status.raft_index)
        checked = await reports.is_checked(self._config.members[position], self._tls, _TIMEOUT_S)
        return barrier if checked else None

    async def _barrier_at(self, channel: Channel) -> Barrier:
        listing = await _current_members(channel)
        recorded = await channel.look_up(self._record_key, 0, _TIMEOUT_S)
        return await self._as_seen_by(channel, listing, recorded)

    async def _as_seen_by(
        self, channel: Channel, listing: pb.MemberListResponse, recorded: int
    ) -> Barrier:
        founding = await channel.look_up(FOUNDING_KEY, "", _TIMEOUT_S)
        mine = _at(self._peer_url, listing)
        seat = Seat(mine.id, mine.is_learner, bool(mine.client_urls)) if mine else None
        unseated = frozenset(name for at, name in self._names.items() if not _at(at, listing))
        return Barrier(listing.header.cluster_id, seat, recorded, founding, unseated)

    async def check_joinable(self, version: Version) -> None:
        """Raise unless this member could copy the ledger now, and should."""
        statuses = await self.ledger.statuses()
        if not any(statuses):
            raise LedgerUnavailable(_NO_MAJORITY)
        # Once this member has left, the cluster moves up to the oldest version of the rest.
        others = [Version.parse(each.version) for each in statuses if each]
        if version.series < (oldest := min(others, default=version)).series:
            raise LedgerUnavailable(f"the others run etcd {oldest}, which {version} cannot join")
        for member, status in zip(self._config.members, statuses, strict=True):
            leads = status and status.leader == status.header.member_id
            if leads and not await reports.is_checked(member, self._tls, _TIMEOUT_S):
                raise LedgerUnavailable(f"it would copy {member.name}, whose data is not checked")

    async def peers(self) -> dict[str, str]:
        """The names and URLs that a member with no disk starts with."""
        _, listing = await self._members()
        return self._by_name(listing.members)

    async def reseat(self) -> dict[str, str]:
        """Swap this member's seat for a new learner's. Returns what `peers` does.

        Each change is chosen from a new listing, so it can be broken off and begun again anywhere.
        """
        while True:
            channel, listing = await self._members()
            for each in self._strangers(listing):
                raise LedgerUnavailable(
                    f"the cluster has a member at {each.peer_urls[0]}, and this configuration does "
                    "not. Update the file, or if it is right, run `stoker ledger replace`"
                )
            if heir := await channel.look_up(_heir_key(self._peer_url), "", _TIMEOUT_S):
                raise LedgerUnavailable(
                    f"the member at {heir} has replaced it. Stop it, or to take this address into "
                    "use again, run `stoker ledger replace`"
                )
            mine = _at(self._peer_url, listing)
            if learner := next((each for each in listing.members if each.is_learner), None):
                if learner is not mine:  # etcd admits one learner at a time.
                    await self._check_absent(learner)
                await self._evict(channel, learner.id)
            elif await self._remove_vacated(channel, listing):
                continue
            elif mine:
                await self._move(channel, mine, self._vacated_url)
            else:
                request = pb.MemberAddRequest(peer_urls=[self._peer_url], is_learner=True)
                await self._change(channel, "Add", request)
                return await self.peers()

    async def replaced_peers(self) -> list[str]:
        """The peer addresses that `evict_strangers` would remove. Raises if it would refuse."""
        replaced = await self._replaced((await self._members())[1])
        return [each.peer_urls[0].partition("://")[2] for each in replaced]

    async def _replaced(self, listing: pb.MemberListResponse) -> list[pb.Member]:
        strangers = self._strangers(listing)
        if len(strangers) > (0 if _at(self._peer_url, listing) else 1):
            found = ", ".join(f"{each.name} at {each.peer_urls[0]}" for each in strangers)
            raise ConfigError(
                f"the file leaves out {found}. Change one member at a time, and name the new one"
            )
        for each in strangers:
            if not each.is_learner:
                await self.check_spare(each.id)
        return strangers

    async def evict_strangers(self) -> list[str]:
        """Remove the member that this one replaces, and return its URL if there was one."""
        channel, listing = await self._members()
        strangers = await self._replaced(listing)
        await self._write_unless_full([], Range.key(_heir_key(self._peer_url)))
        for each in strangers:
            heir = Put(_heir_key(each.peer_urls[0]), stored.encode(self._peer_url))
            await self._write_unless_full([], heir)
            if each.is_learner:
                await self._evict(channel, each.id)
                continue
            await self._remove_vacated(channel, listing)
            await self._move(channel, each, self._vacated_url)
            with contextlib.suppress(LedgerUnavailable):  # The new member does it otherwise.
                await self._remove_vacated(*await self._members())
        return [each.peer_urls[0] for each in strangers]

    async def promote(self, member_id: int) -> None:
        """Raises until the learner has caught up, with the blobs, the frames and the log."""
        blobs = await self.ledger.blobs.hurry(self._name)
        channel, listing = await self._members()
        seated = {name for at, name in self._names.items() if _at(at, listing)}
        if not blobs.caught_up_with(seated):
            raise LedgerUnavailable("it has yet to copy the blobs")
        has_frames = await any_log_exists(self.ledger)
        if has_frames and seated & {*(await self.ledger.frames.state_of(self._name)).awaited}:
            raise LedgerUnavailable("it has yet to copy the frames")
        if await self._propose_fate(member_id, _PROMOTED) == _EVICTED:
            await self._evict(channel, member_id)  # Its etcd then exits, and it joins anew.
            raise LedgerUnavailable("another member has taken its turn")
        await self._remove_vacated(channel, listing)
        await self._change(channel, "Promote", pb.MemberRequest(id=member_id))

    async def _propose_fate(self, learner_id: int, fate: str) -> str:
        """Returns the fate that was proposed first. It is empty if a full ledger took none."""
        key = _fate_key(learner_id)
        await self._write_unless_full([Guard(key, None)], Put(key, stored.encode(fate)))
        channel, _ = await self._members()
        return await channel.look_up(key, "", _TIMEOUT_S)

    async def _evict(self, channel: Channel, learner_id: int) -> None:
        """Only the member itself, or its heir, may call this for one that was to be promoted."""
        await self._write_unless_full([], Put(_fate_key(learner_id), stored.encode(_EVICTED)))
        if learner_id in _voters((await self._members())[1]):
            raise LedgerUnavailable("the learner has just been promoted")
        await self._change(channel, "Remove", pb.MemberRequest(id=learner_id))

    async def _write_unless_full(self, guards: list[Guard], write: Write) -> None:
        """A full ledger gets room only once all its members vote, so it cannot hold them up."""
        try:
            await self.ledger.txn(guards, [write])
        except LedgerUnavailable as error:
            if not error.full:
                raise

    async def claim_address(self) -> int:
        """Returns the number of voters. A disk that is forced to start alone keeps the peer address
        that it had, which is wrong if it has moved."""
        listing = await _listed_members(self.own)
        if len(listing.members) == 1 and not _at(self._peer_url, listing):
            await self._move(self.own, listing.members[0], self._peer_url)
        return len(_voters(listing))

    async def is_complete(self) -> bool:
        """Whether the voters are exactly the members of the file."""
        voters = _voters((await self._members())[1]).values()
        return {each.peer_urls[0] for each in voters} == self._names.keys()

    async def check_spare(self, member_id: int) -> None:
        """Raise unless the other voters that are in touch make a majority without this one."""
        _, listing = await self._members()
        calls = (channel.commit_nothing() for channel in self.ledger.channels)
        answers = await asyncio.gather(*calls, return_exceptions=True)
        up = {each.member_id for each in answers if isinstance(each, pb.Header)} - {member_id}
        voters = _voters(listing)
        if len(up & voters.keys()) <= len(voters) // 2:
            away = [m.name for m in voters.values() if m.id not in up and m.id != member_id]
            needed = voters[member_id].peer_urls[0] if member_id in voters else "that address"
            raise LedgerUnavailable(
                f"the ledger has no majority without the member at {needed}. "
                + (f"Start {', '.join(away)} first" if away else "It is the only voter")
            )

    async def _remove_vacated(self, channel: Channel, listing: pb.MemberListResponse) -> bool:
        seat = _at(self._vacated_url, listing)
        if seat is None or len(_voters(listing)) < len(self._names):
            return False
        await self._change(channel, "Remove", pb.MemberRequest(id=seat.id))
        return True

    async def _check_absent(self, learner: pb.Member) -> None:
        name = self._names[learner.peer_urls[0]]
        report = (await reports.gather(self._config, self._tls))[name]
        now = asyncio.get_running_loop().time()
        since = now if report and report.running else self._absent_since.get(learner.id, now)
        self._absent_since = {learner.id: since}
        if now - since < _ABSENCE_S:
            raise LedgerUnavailable(f"{name} copies the ledger first")
        if await self._propose_fate(learner.id, _EVICTED) != _EVICTED:
            raise LedgerUnavailable(f"{name} may be about to vote. Start it, or replace it")

    def _strangers(self, listing: pb.MemberListResponse) -> list[pb.Member]:
        known = {*self._names, self._vacated_url}
        return [each for each in listing.members if known.isdisjoint(each.peer_urls)]

    async def _move(self, channel: Channel, seat: pb.Member, peer_url: str) -> None:
        request = pb.MemberUpdateRequest(id=seat.id, peer_urls=[peer_url])
        await self._change(channel, "Update", request)

    async def _change(self, channel: Channel, verb: str, request: Message) -> None:
        await channel.call(f"Cluster/Member{verb}", request, pb.Ack, _TIMEOUT_S)

    async def _members(self) -> tuple[Channel, pb.MemberListResponse]:
        for channel in dict.fromkeys([self.ledger.channel, *self.ledger.channels]):
            with contextlib.suppress(EtcdError):
                return channel, await _current_members(channel)
        raise LedgerUnavailable(_NO_MAJORITY)

    def _by_name(self, members: Iterable[pb.Member]) -> dict[str, str]:
        """A member has no name until it has run, and any will do but for this one's."""
        return {
            self._name if self._peer_url in each.peer_urls else f"{each.id:x}": each.peer_urls[0]
            for each in members
        }


async def _current_members(channel: Channel) -> pb.MemberListResponse:
    """A list is one member's own view, so the member first proves that it is current."""
    await channel.commit_nothing()
    return await _listed_members(channel)


async def _listed_members(channel: Channel) -> pb.MemberListResponse:
    return await channel.call("Cluster/MemberList", pb.Empty(), pb.MemberListResponse, 2.0)


def _fate_key(learner_id: int) -> bytes:
    return OWN_PREFIX + b"fate/%x" % learner_id


def _heir_key(peer_url: str) -> bytes:
    """Holds the URL of the member that replaced the one at this URL."""
    return OWN_PREFIX + b"heir/" + peer_url.encode()


def _at(peer_url: str, listing: pb.MemberListResponse) -> pb.Member | None:
    return next((each for each in listing.members if peer_url in each.peer_urls), None)


def _voters(listing: pb.MemberListResponse) -> dict[int, pb.Member]:
    return {each.id: each for each in listing.members if not each.is_learner}
