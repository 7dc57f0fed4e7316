"""The ledger on an etcd cluster."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from functools import partial

from stoker.config import LedgerConfig, LedgerMember, TlsConfig
from stoker.ledger.channel import ABSENT_KEY, Channel, EtcdError
from stoker.ledger.checksums import Damaged, seal, unseal
from stoker.ledger.endpoint_selector import EndpointSelector
from stoker.ledger.history import Read, RollbackDetector
from stoker.ledger.interface import (
    TXN_OPS_MAX,
    Committed,
    Guard,
    Health,
    Items,
    LedgerUnavailable,
    MemberHealth,
    Put,
    Range,
    Write,
    check_txn,
)
from stoker.ledger.member_blobs import MemberBlobs
from stoker.ledger.member_frames import MemberFrames
from stoker.ledger.second_opinion import is_alone_behind
from stoker.ledger.supervisor import reports
from stoker.ledger.vetting import MemberVerifier
from stoker.ledger.wire import etcd_pb2 as pb

_PAGE_BYTES = 4 << 20
_PAGE_KEYS_FIRST = 100
_PAGE_KEYS_MAX = 4096
_READ_ATTEMPTS = 3
_ETCD_OPS_MAX = 128
_CALLS_AT_ONCE = 48
"""The limit on reads, and apart from it on writes. With TLS etcd may refuse 250 at once."""
_SURVEY_GAP_S = 0.5
_ASKING_S = 2.0
_LAGGING_S = 5.0
NO_WRITE = Range.key(ABSENT_KEY)
"""Deleting this changes nothing, but takes a transaction through Raft's log. We use that in place
of etcd's linearizable reads. In 3.4, one that meets an election holds up all of its member's reads
for 6 s, and before 3.4.42, 3.5.28 and 3.6.9 one can be stale after a leader was paused."""
QUOTA_KEY = b"ledger/quota"
"""The quota that the leader runs with. A node's own configuration may be older."""
_STRAYED = "its data differs from the other members'"
_REWOUND = (
    "the ledger has gone back in time or become another cluster's, as after a restore, "
    "so this process must restart"
)


class EtcdLedger:
    """Talks to one member at a time, the leader if it can, since that saves a hop.

    It uses a member only once that member's supervisor has checked its data. The supervisors, which
    do the checking, pass `unchecked`, and carry on whatever a member shows.
    """

    def __init__(
        self, config: LedgerConfig, tls: TlsConfig | None = None, *, unchecked: bool = False
    ) -> None:
        self._config = config
        self._tls = tls
        self._unchecked = unchecked
        self._history = RollbackDetector()
        self._quota_bytes = config.quota_bytes
        self._vetting = MemberVerifier(config, counts_members=not unchecked)
        self.channels = [
            Channel(
                member.client,
                tls,
                self._vetting,
                None if unchecked else partial(self._objection, member),
            )
            for member in config.members
        ]
        self.blobs = MemberBlobs(config, tls, self._settle)
        self.frames = MemberFrames(config, tls)
        self._alert: asyncio.Task[None] | None = None
        self._endpoint_selector = EndpointSelector(len(self.channels))
        self._survey: asyncio.Task[None] | None = None
        self._surveyed_at = -_SURVEY_GAP_S
        self._reading = asyncio.Semaphore(_CALLS_AT_ONCE)
        self._writing = asyncio.Semaphore(_CALLS_AT_ONCE)
        self._leader: tuple[int, int] | None = None
        """The term and the member that the last survey found."""
        self._cluster_id = 0
        self.revision = 0
        """The highest that any answer has shown."""
        self._rewound = asyncio.Event()
        self._inquiry: asyncio.Task[None] | None = None
        """Into a member that shows less than was confirmed. All calls wait for its outcome."""

    @property
    def channel(self) -> Channel:
        """The member in use."""
        return self.channels[self._endpoint_selector.member]

    def insist_on(self, identity: bytes, on_verdict: Callable[[str, str], None]) -> None:
        """From now on use only the members that hold this cluster. `on_verdict` gets the address
        of each member that is vetted, and why it is refused or an empty string."""
        self._vetting.identity, self._vetting.on_verdict = identity, on_verdict
        for channel in self.channels:
            channel.vet_again()

    async def _settle(self, name: str, patient: bool) -> None:
        """Return once this member holds every commit that this process has seen. A connection to
        an etcd with another history is refused, as for any call."""
        position, seen = [each.name for each in self._config.members].index(name), self.revision
        channel = self.channels[position]
        header = await (_reaching(channel, seen) if patient else channel.commit_nothing(_ASKING_S))
        await self._refuse_if_rewound()
        if header.revision < seen:
            raise EtcdError(self.channels[position].address, _STRAYED)

    async def _objection(self, member: LedgerMember, read: Read) -> str:
        if not await reports.is_checked(member, self._tls, _ASKING_S):
            return f"its supervisor at {member.supervisor} has not vouched for its data"
        if await self._history.is_contradicted(read):
            await self._doubt(member)
            return _REWOUND if self._rewound.is_set() else _STRAYED
        return ""

    async def _doubt(self, suspect: LedgerMember) -> None:
        """The ledger counts as rewound, unless another member shows that only this one is wrong."""

        async def inquire() -> None:
            if await is_alone_behind(
                suspect, self._config, self._tls, self._history, self._cluster_id, self.revision
            ):
                self._ask_to_check()
            else:
                self._rewound.set()

        if not self._rewound.is_set() and (not self._inquiry or self._inquiry.done()):
            self._inquiry = asyncio.create_task(inquire())
        await self._await_inquiry()

    async def _await_inquiry(self) -> None:
        while self._inquiry and not self._inquiry.done():
            await asyncio.shield(self._inquiry)

    def _ask_to_check(self) -> None:
        if not self._alert or self._alert.done():
            self._alert = asyncio.create_task(reports.ask_to_check(self._config, self._tls))

    def pass_over(self, cause: str = _STRAYED) -> EtcdError:
        """Move on from the member in use, whose data is wrong. Returns the error to raise."""
        address = self.channel.address
        self._endpoint_selector.failed(self._endpoint_selector.member, timed_out=False)
        self._ask_to_check()
        return EtcdError(address, cause)

    async def txn(
        self, guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range] = ()
    ) -> Committed:
        size = check_txn(guards, writes, reads)
        expected = [Guard(key, None if it is None else seal(key, it)) for key, it in guards]
        while True:
            async with self._writing:
                reply = await self._send(_transaction(expected, writes, reads), size)
            if reply.succeeded or (held := self._as_held(guards, expected, reply)) == expected:
                break
            expected = held
        answers = reply.responses[-len(reads) :] if reads else ()
        found = [self._items(it.range, only_reads=not (guards or writes)) for it in answers]
        return Committed(reply.succeeded, reply.header.revision, found)

    def _as_held(
        self, guards: Sequence[Guard], sent: list[Guard], refusal: pb.TxnResponse
    ) -> list[Guard]:
        """The guards in the form that the ledger holds their values in. One of an earlier format
        has no checksum, and a guard that failed only for that reason is worth sending again."""
        held = {
            key: (value, kv.value)
            for answer in refusal.responses
            for kv, (key, value) in zip(answer.range.kvs, self._items(answer.range), strict=True)
        }
        return [
            Guard(key, held[key][1]) if key in held and held[key][0] == value else before
            for (key, value), before in zip(guards, sent, strict=True)
        ]

    def _items(self, page: pb.RangeResponse, only_reads: bool = False) -> Items:
        """A caller that `only_reads` gets `Damaged`, and may then read past that value."""
        try:
            return [(kv.key, unseal(kv.key, kv.value)) for kv in page.kvs]
        except Damaged as error:
            failure = self.pass_over(str(error))
            raise error if only_reads else failure from None

    def _page_items(
        self, page: pb.RangeResponse, member: int, damaged: dict[bytes, set[int]], past: bool
    ) -> Items:
        """`damaged` has the members at which each key has failed its checksum in this read. Only
        once that is all of them is there no sound copy to wait for."""
        items: Items = []
        for kv in page.kvs:
            try:
                items.append((kv.key, unseal(kv.key, kv.value)))
            except Damaged as error:
                damaged.setdefault(kv.key, set()).add(member)
                if len(damaged[kv.key]) < len(self.channels):
                    raise self.pass_over(str(error)) from None
                if not past:
                    raise
                items.append(error.item)
        return items

    async def read(self, ranges: Sequence[Range]) -> list[Items]:
        found: list[Items] = [[] for _ in ranges]
        async for index, items in self.pages(ranges):
            found[index] += items
        return found

    async def pages(
        self,
        ranges: Sequence[Range],
        revision: int = 0,
        attempts: int = _READ_ATTEMPTS,
        anchor: Put | None = None,
        past_damage: bool = False,
    ) -> AsyncIterator[tuple[int, Items]]:
        """Pieces of the ranges, each with its range's index. Revision 0 is always the newest.

        An empty transaction learns the ledger's revision, and then any member that has reached it
        can answer alone. etcd limits a page by keys, not bytes, so the limit follows the sizes seen
        so far. An `anchor` is the write that made the revision, and only a member that agrees is
        read from. `past_damage` is as in `read_past_damage`.
        """
        unread, damaged = deque(enumerate(ranges)), dict[bytes, set[int]]()
        page_keys, failures, current = _PAGE_KEYS_FIRST, 0, revision > 0
        while unread:
            batch = [unread.popleft() for _ in range(min(len(unread), TXN_OPS_MAX, page_keys))]
            try:
                if not current:
                    async with self._reading:
                        await self._exchange(_transaction([], [], []), 0)
                    current = True
                spans = [span for _, span in batch] + ([Range.key(anchor.key)] if anchor else [])
                member, pages = await self._page(spans, page_keys // len(batch), revision)
                if anchor and not shows(pages.pop(), anchor, revision):
                    raise self.pass_over()
                found = [self._page_items(page, member, damaged, past_damage) for page in pages]
            except EtcdError as error:
                failures += 1
                if failures >= (max(attempts, len(self.channels)) if damaged else attempts):
                    raise
                if current and error.timed_out:  # The values may be huge.
                    page_keys = max(1, page_keys // 16)
                unread.extendleft(batch)
                continue
            keys = size = failures = 0
            for (index, span), page, items in zip(batch, pages, found, strict=True):
                keys += len(items)
                size += sum(len(value) for _, value in items)
                if page.more:
                    unread.append((index, Range(items[-1][0] + b"\0", span.end)))
                if items:
                    yield index, items
            fitting = _PAGE_BYTES * (keys + 1) // (size + 1)
            page_keys = max(1, min(fitting, 4 * page_keys, _PAGE_KEYS_MAX))

    async def _page(
        self, spans: list[Range], limit: int, revision: int
    ) -> tuple[int, list[pb.RangeResponse]]:
        """Also returns the id of the member that has answered."""
        request = pb.TxnRequest()
        for span in spans:
            target = request.success.add().range
            target.key, target.range_end = span.start, _end(span)
            target.limit, target.revision, target.serializable = limit, revision, True
        wide = any(_end(span) for span in spans)
        async with self._reading:
            reply = await self._send(request, _PAGE_BYTES // 4 if wide else 0)
        return reply.header.member_id, [answer.range for answer in reply.responses]

    async def _send(self, request: pb.TxnRequest, size: int) -> pb.TxnResponse:
        reply = await self._exchange(request, size)
        if len(self.channels) == 1:
            # Before 3.4.21 and 3.5.5, a lone member answers while it is still syncing. It takes up
            # the next entry only once that is done.
            await self._exchange(_transaction([], [], []), 0)
        return reply

    async def _exchange(self, request: pb.TxnRequest, size: int) -> pb.TxnResponse:
        await self._refuse_if_rewound()
        if not (self.revision or self._unchecked) and len(self.channels) > 1:
            await self._learn_floor()
        endpoint_selector, clock = self._endpoint_selector, asyncio.get_running_loop().time
        member, started, floor = (
            endpoint_selector.member,
            clock(),
            0 if self._unchecked else self.revision,
        )
        try:
            reply = await self.channels[member].call(
                "KV/Txn", request, pb.TxnResponse, endpoint_selector.deadline_s(size)
            )
        except EtcdError as error:
            endpoint_selector.failed(member, error.timed_out)
            if self._vetting.replaced:
                self._rewound.set()
            elif error.timed_out and self._leader and len(self.channels) > 1:
                self._survey_soon(self._leader[0])
            raise
        endpoint_selector.answered(clock() - started)
        header = reply.header
        self._cluster_id = self._cluster_id or header.cluster_id
        logged = not request.success[0].range.serializable
        if header.revision < floor and not logged:
            endpoint_selector.failed(member, timed_out=False)
            raise EtcdError(self.channels[member].address, "it has fallen behind")
        if floor and header.cluster_id != self._cluster_id:
            self._rewound.set()
        elif header.revision < floor:
            endpoint_selector.failed(member, timed_out=False)
            await self._doubt(self._config.members[member])
        await self._refuse_if_rewound()
        if header.revision < floor:
            raise EtcdError(self.channels[member].address, _STRAYED)
        self.revision = max(self.revision, header.revision)
        if logged and not self._unchecked:
            self._history.note(header)
        if (header.raft_term, member) != self._leader or not self._history.marked:
            self._survey_soon(header.raft_term)
        return reply

    def _survey_soon(self, term: int) -> None:
        rested = asyncio.get_running_loop().time() - self._surveyed_at >= _SURVEY_GAP_S
        if rested and (not self._survey or self._survey.done()):
            self._survey = asyncio.create_task(self._follow_leader(term))

    async def _learn_floor(self) -> None:
        """A new client has seen nothing by which to notice a member that has skipped writes. So it
        starts from a revision that two members have reached, or from the higher of only two."""
        said = sorted(it.header.revision for it in await self.statuses(_SURVEY_GAP_S) if it)
        self.revision = max([self.revision, *(said[:-1] if len(said) > 2 else said)])

    async def _refuse_if_rewound(self) -> None:
        await self._await_inquiry()
        if self._rewound.is_set():
            raise LedgerUnavailable(_REWOUND)

    async def fail_if_rewound(self) -> None:
        """Raise if the ledger ever shows less than it has confirmed. All calls fail after that."""
        await self._rewound.wait()
        raise LedgerUnavailable(_REWOUND)

    async def _follow_leader(self, term: int) -> None:
        statuses, before, leads_still = await self.statuses(_SURVEY_GAP_S), self._leader, False
        for member, status in enumerate(statuses):
            if status and status.leader == status.header.member_id and status.raft_term >= term:
                term = status.raft_term
                self._endpoint_selector.member, self._leader = member, (term, member)
                leads_still = self._leader == before
        silent = [member for member, status in enumerate(statuses) if status is None]
        self._endpoint_selector.surveyed(silent, leads_still)
        if not self._history.marked:
            call = partial(self.channel.call, "KV/Range", reply=pb.RangeResponse)
            with suppress(EtcdError):
                await self._history.learn_mark(partial(call, timeout_s=_SURVEY_GAP_S))
        self._surveyed_at = asyncio.get_running_loop().time()

    async def statuses(self, timeout_s: float = 1.0) -> list[pb.StatusResponse | None]:
        """Each member's view, in the order of the configuration."""
        return await asyncio.gather(*(channel.status(timeout_s) for channel in self.channels))

    async def health(self) -> Health:
        statuses = await self.statuses()
        term = max((status.raft_term for status in statuses if status), default=0)
        members = [
            MemberHealth(
                member.name,
                up=True,
                leader=status.leader == status.header.member_id and status.raft_term == term,
                learner=status.is_learner,
                used_bytes=status.db_size_in_use,
                current=bool(status.leader) and status.raft_term == term,
            )
            if status
            else MemberHealth(member.name, up=False, leader=False, learner=False, used_bytes=0)
            for member, status in zip(self._config.members, statuses, strict=True)
        ]
        for member, channel in zip(members, self.channels, strict=True):
            if member.leader:
                with suppress(EtcdError):
                    self._quota_bytes = await channel.look_up(QUOTA_KEY, self._quota_bytes)
        return Health(members, self._quota_bytes)

    async def close(self) -> None:
        await self.blobs.close()
        await self.frames.close()
        await self._await_inquiry()
        for task in filter(None, (self._survey, self._alert)):
            # It is brief, and uvloop logs an error if it is cancelled as a TLS handshake ends.
            await asyncio.wait([task])
        for channel in self.channels:
            await channel.close()


async def _reaching(channel: Channel, revision: int) -> pb.Header:
    """Wait for a member that may be too far behind to commit, for as long as it advances."""
    request, last = pb.RangeRequest(key=ABSENT_KEY, serializable=True), 0
    while True:
        header = (await channel.call("KV/Range", request, pb.RangeResponse, _LAGGING_S)).header
        if not last < header.revision < revision:
            return header
        last = header.revision
        await asyncio.sleep(_LAGGING_S)


def shows(found: pb.RangeResponse, write: Put, revision: int) -> bool:
    """Whether a member made this write at this revision."""
    return [(kv.value, kv.mod_revision) for kv in found.kvs] == [(seal(*write), revision)]


def _end(span: Range) -> bytes:
    """etcd looks one key up faster when the range has no end."""
    return b"" if span.end == span.start + b"\0" else span.end


def _transaction(
    guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range]
) -> pb.TxnRequest:
    request = pb.TxnRequest()
    compare, then, otherwise = request.compare.add, request.success.add, request.failure.add
    for key, value in guards:
        if value is None:
            compare(key=key, version=0)
        else:
            compare(key=key, target=pb.Compare.VALUE, value=value)
    for write in writes or [NO_WRITE]:
        if isinstance(write, Put):
            put = then().put
            put.key, put.value = write.key, seal(*write)
        else:
            delete = then().delete
            delete.key, delete.range_end = write.start, _end(write)
    for key in [key for key, value in guards if value is not None][: _ETCD_OPS_MAX - len(reads)]:
        otherwise().range.key = key
    for span in reads:
        for target in (then().range, otherwise().range):
            target.key, target.range_end = span.start, _end(span)
    return request
