"""One member's blob server: it answers requests, copies what it lacks, and checks what it has.

It needs no admission after an empty or old disk, since a missing copy is never taken for an answer.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Protocol, TypeVar

from stoker.blobs.calls import BATCH_BLOBS, ask, batches, bytes_moved, member_timeout
from stoker.blobs.copying import Copier
from stoker.blobs.groups import GroupCommit
from stoker.blobs.index import BUCKETS
from stoker.blobs.interface import KEEP_S, BlobsUnavailable, MemberState
from stoker.blobs.messages import (
    BlobAnswer,
    BlobServerLink,
    CompareBlobs,
    Delete,
    DescribeBlobs,
    Get,
    Link,
    List,
    Peek,
    Pin,
    PutBlob,
    Relay,
    Request,
    WhichDeleted,
    unwrapped,
)
from stoker.blobs.names import BLOB_BYTES_MAX
from stoker.blobs.store import NO_ROOM, Store

log = logging.getLogger(__name__)

T = TypeVar("T")

COMPARE_EVERY_S = 10.0
_COMPARING_SHARE = 0.02
"""The most of its time for comparing. Listings are long while it holds what others deleted."""
_RETRY_S = 0.5
_ARRIVAL_S = 0.5
"""What another member has only just been sent is probably on its way here too."""
_ASKING_S, _NAMES_A_CALL = 1.0, 20_000
_ERASE_EVERY_S = 5.0
_REMEMBER_S = 1200.0
"""Long enough for a shard's owner to repeat a deletion that some member missed."""
SCRUB_EVERY_S = 86_400.0
_SCRUB_BYTES_PER_S = 8e6
_SCRUB_BLOBS_PER_S = 200
_SLOW_WRITE_S, _SLOW_BYTES_PER_S = 0.05, 50e6
"""While live writes take longer than this, copies to another member rest as long as they read."""
_RECENT_S = _REST_S_MAX = 1.0
_OVERDUE_S, _BACKLOG_BYTES_MAX = 5.0, 128 << 20
"""It takes no write while one has waited this long, and this much waits with it."""


class Offload(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


class BlobServer:
    def __init__(
        self,
        store: Store,
        peers: Sequence[BlobServerLink],
        incarnation: str,
        offload: Offload = asyncio.to_thread,
        quota_bytes: int = 0,
    ) -> None:
        """It reports no more room than `quota_bytes`, unless that is 0."""
        self._store = store
        self._quota_bytes = quota_bytes
        self._peers = peers
        self._incarnation = incarnation
        self._offload = offload
        self._clock = asyncio.get_running_loop().time
        self._pinned_until = 0.0
        self._compare_soon = asyncio.Event()
        self._scrub_soon = asyncio.Event()
        self._scrubs_asked = self._scrubs_answered = 0
        self._rounds = self._copied = 0
        self._lacking: set[str] = set()
        self._unheard = [peer.name for peer in peers]
        self._copied_after: dict[str, int] = {}
        """By member: the store's `damage_found` as the last whole copy from it began."""
        self._listing_s = 0.0
        self._groups = GroupCommit(self._write)
        self._copier = Copier(store.lacking, self._link_copies, self._write_copies)
        self._deleting = asyncio.Lock()
        """Deletions only change memory, so a second thread would only take time from writes."""
        self._slow_until = 0.0
        self._puts: dict[object, float] = {}
        """When each write that is under way came, oldest first."""
        self._put_bytes = 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for job in (self._keep_catching_up, self._keep_scrubbing, self._keep_erasing):
                tasks.create_task(job())

    async def answer(self, request: Request) -> BlobAnswer:
        try:
            return await self._answer(request)
        except ValueError as error:
            return BlobAnswer(error=str(error))
        except OSError as error:
            if isinstance(error, FileNotFoundError):  # A folder has been removed.
                self._scrub_soon.set()
            return BlobAnswer(error=error.strerror or repr(error), full=error.errno in NO_ROOM)

    async def _answer(self, request: Request) -> BlobAnswer:
        store, offload = self._store, self._offload
        match request:
            case PutBlob():
                await self._put(request)
            case Get():
                if bytes_moved(request) > BLOB_BYTES_MAX:
                    raise ValueError(f"a read is limited to {BLOB_BYTES_MAX} bytes")
                found = await self._read(request.names, request.background)
                errors = {n: why for n in request.names if (why := store.read_errors.get(n))}
                return BlobAnswer(blobs=found, read_errors=errors)
            case Peek():
                return BlobAnswer(
                    parts=await offload(partial(store.peek, request.name, request.spans))
                )
            case Link():
                return BlobAnswer(names=await offload(partial(store.link, request.names)))
            case List():
                return BlobAnswer(
                    names=await offload(partial(store.starting_with, request.prefixes))
                )
            case Delete():
                if request.incarnation != self._incarnation:
                    raise ValueError("it has restarted since the deletion was prepared")
                async with self._deleting:
                    now = self._clock()
                    await offload(partial(store.delete, request.names, now, request.writes))
            case Pin():
                self._pinned_until = self._clock() + KEEP_S
            case DescribeBlobs():
                if request.hurry:
                    self._compare_soon.set()
                if request.scrub:
                    self._scrubs_asked += 1
                    self._scrub_soon.set()
                return BlobAnswer(state=await offload(self._state))
            case CompareBlobs():
                compare = partial(store.differences, request.digests, request.start)
                page, next_bucket = await offload(compare)
                return BlobAnswer([*page], next_bucket, generations=[*page.values()])
            case WhichDeleted():
                return BlobAnswer(names=await offload(partial(store.deleted_among, request.names)))
            case Relay():
                return await self._relay(request)
        return BlobAnswer()

    async def _put(self, request: PutBlob) -> None:
        """Senders give up on a slow member and send more, so only the member can bound its queue.
        It copies what it has refused from the others."""
        now, size = self._clock(), bytes_moved(request)
        is_overdue = now - next(iter(self._puts.values()), now) > _OVERDUE_S
        if is_overdue and self._put_bytes > _BACKLOG_BYTES_MAX:
            raise ValueError("its disk is too slow")
        self._puts[key := object()] = now
        self._put_bytes += size
        try:
            await self._groups.write(request.blobs, request.use_reserve)
        finally:
            del self._puts[key]
            self._put_bytes -= size
        if self._clock() > now + _SLOW_WRITE_S + size / _SLOW_BYTES_PER_S:
            self._slow_until = self._clock() + _RECENT_S

    async def _relay(self, relay: Relay) -> BlobAnswer:
        if (peer := next((it for it in self._peers if it.name == relay.to), None)) is None:
            raise ValueError("the member that was to pass this on does not know it")
        try:
            return await peer.call(unwrapped(relay))
        except BlobsUnavailable as error:
            return BlobAnswer(error=str(error))

    def _state(self) -> MemberState:
        used_bytes, room_bytes = self._store.space()
        damage = self._store.damage_found
        uncopied = [it.name for it in self._peers if self._copied_after.get(it.name) != damage]
        return MemberState(
            self._incarnation,
            len(self._store),
            used_bytes,
            min(room_bytes, self._quota_bytes or room_bytes),
            rounds=self._rounds,
            lacking=len(self._lacking),
            unheard=self._unheard,
            copied=self._copied,
            damaged=damage,
            writes=self._store.writes,
            scrubbing=self._scrubs_answered < self._scrubs_asked,
            # With this member they would make a majority, which may have confirmed a blob alone.
            awaited=uncopied if 2 * len(uncopied) >= len(self._peers) else [],
        )

    async def _write(self, blobs: Mapping[str, bytes], use_reserve: bool) -> None:
        await self._offload(partial(self._store.write, blobs, use_reserve))

    async def _link_copies(self, names: list[str]) -> None:
        absent = await self._offload(partial(self._store.link, names, is_copy=True))
        self._lacking.difference_update({*names} - {*absent})

    async def _write_copies(self, blobs: dict[str, bytes]) -> None:
        await self._offload(partial(self._store.write, blobs, is_copy=True))
        self._copied += len(blobs)
        self._lacking.difference_update(blobs)

    async def _read(self, names: list[str], background: bool) -> dict[str, bytes]:
        """Damage seldom comes alone, so it has everything checked."""
        before, began = self._store.damage_found, self._clock()
        found = await self._offload(partial(self._store.read, names, background))
        if self._store.damage_found > before:
            self._compare_soon.set()
            self._scrub_soon.set()
        if background and began < self._slow_until:
            await asyncio.sleep(min(self._clock() - began, _REST_S_MAX))
        return found

    async def _keep_catching_up(self) -> None:
        gap_s = _RETRY_S  # Members start at about the same time, so the first rounds may miss some.
        while True:
            self._compare_soon.clear()
            await self._catch_up()
            settled = not (self._unheard or self._lacking)
            gap_s = COMPARE_EVERY_S if settled else min(2 * gap_s, COMPARE_EVERY_S)
            await asyncio.sleep(_RETRY_S)
            await _wait(
                self._compare_soon, max(gap_s - _RETRY_S, self._listing_s / _COMPARING_SHARE)
            )

    async def _catch_up(self) -> None:
        """One round: copy whatever any other member has, and this one has not deleted."""
        left, self._listing_s = list[str](), 0.0
        async with asyncio.TaskGroup() as tasks:
            heard = {it.name: tasks.create_task(self._copy_from(it, left)) for it in self._peers}
        self._lacking = set(await self._offload(partial(self._take_stock, left)))
        self._unheard = [name for name, task in heard.items() if not task.result()]
        self._rounds += 1

    async def _copy_from(self, peer: BlobServerLink, left: list[str]) -> bool:
        """Adds what only the peer had to `left`, and returns whether it answered throughout."""
        wanted: list[str] = []
        damage = self._store.damage_found
        try:
            if wanted := await self._compare(peer):
                left += wanted
                await asyncio.sleep(_ARRIVAL_S)
                wanted = await self._offload(partial(self._store.lacking, wanted))
                if len(wanted) > BATCH_BLOBS:
                    wanted = await self._without_deleted(wanted, peer)
                self._lacking.update(wanted)
                await self._copier.copy(peer, wanted)
            self._copied_after[peer.name] = damage
        except BlobsUnavailable:
            return False
        except OSError as error:
            log.warning("cannot copy blobs from %s: %s", peer.name, error.strerror)
        return True

    async def _without_deleted(self, wanted: list[str], holder: BlobServerLink) -> list[str]:
        """A restart forgets what was deleted, so two members that have restarted would otherwise
        copy each other's garbage. A member that does not answer at once is not waited for."""
        for peer in (each for each in self._peers if each is not holder):
            with suppress(BlobsUnavailable, TimeoutError):
                for start in range(0, len(wanted), _NAMES_A_CALL):
                    async with member_timeout(_ASKING_S):
                        answer = await ask(
                            peer, WhichDeleted(wanted[start : start + _NAMES_A_CALL])
                        )
                    await self._offload(partial(self._store.pass_over, answer.names, self._clock()))
        return await self._offload(partial(self._store.lacking, wanted))

    def _take_stock(self, wanted: list[str]) -> list[str]:
        """Look for files that have gone or can be read again, and return what it still lacks."""
        self._store.forget_checks()
        with suppress(OSError):  # It is short of memory or descriptors, and the next round tries.
            self._store.check_folders()
            self._store.retry_reads()
        return self._store.lacking(wanted)

    async def _compare(self, peer: BlobServerLink) -> list[str]:
        """List what the peer has and this member lacks, newest first."""
        wanted, bucket, began = list[tuple[int, str]](), 0, self._clock()
        while bucket < BUCKETS:
            answer = await ask(peer, CompareBlobs(self._store.digests(), bucket))
            bucket = answer.next_bucket
            if answer.names:
                generations = dict(zip(answer.names, answer.generations, strict=False))
                lacking = await self._offload(partial(self._store.lacking, answer.names))
                wanted += ((generations.get(name, 0), name) for name in lacking)
            if bucket < BUCKETS:
                self._listing_s = max(self._listing_s, self._clock() - began)
        return [name for _, name in sorted(wanted, reverse=True)]

    async def _keep_scrubbing(self) -> None:
        """At the start too, since the disk may have been through anything."""
        while True:
            self._scrub_soon.clear()
            await self._scrub()
            await _wait(self._scrub_soon, SCRUB_EVERY_S)

    async def _scrub(self) -> None:
        asked = self._scrubs_asked
        for batch in batches(await self._offload(self._store.names_to_scrub)):
            while (answer := await self.answer(Get(batch, background=True))).error:  # noqa: ASYNC110
                await asyncio.sleep(_RETRY_S)  # It is short of memory or descriptors.
            if self._scrubs_asked > asked:  # The next one starts from the first file.
                return
            if self._scrubs_answered == asked:  # Nobody waits for it.
                sizes = list(map(len, answer.blobs.values()))
                await asyncio.sleep(
                    sum(sizes) / _SCRUB_BYTES_PER_S + len(sizes) / _SCRUB_BLOBS_PER_S
                )
        self._scrubs_answered = asked

    async def _keep_erasing(self) -> None:
        while True:
            await asyncio.sleep(_ERASE_EVERY_S)
            if (now := self._clock()) >= self._pinned_until:
                await self._offload(partial(self._store.erase, now - KEEP_S))
                await self._offload(partial(self._store.forget_erased, now - _REMEMBER_S))


async def _wait(event: asyncio.Event, timeout_s: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
