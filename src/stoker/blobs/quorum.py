"""Blobs on the disks of a ledger's members, as a client sees them.

A write goes to every member, and counts once a majority has synced it. A read needs one whole copy.

A forced start or a restore can take the ledger back to a time when it named a blob that has since
been deleted. So a member deletes a blob only once *its own copy of the ledger* holds the commit
that freed it. Whichever member's log the ledger goes back to, that member has deleted nothing that
the log names. A server ends with its member's etcd, and refuses what was meant for an earlier one.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial

from stoker.blobs.calls import ask, batches, bytes_moved, in_batches, is_large, member_timeout
from stoker.blobs.detour import Route, routes_to
from stoker.blobs.interface import (
    BlobMissing,
    BlobsFull,
    BlobSpace,
    BlobsUnavailable,
    Check,
    MemberState,
    Names,
    Spans,
)
from stoker.blobs.messages import (
    BlobAnswer,
    BlobServerLink,
    Delete,
    DescribeBlobs,
    Get,
    Link,
    List,
    Peek,
    Pin,
    PutBlob,
)
from stoker.blobs.missed import DELETES_AT_ONCE, MissedDeletions
from stoker.blobs.names import shard_of_prefix
from stoker.errors import Unavailable

LAG_BYTES_MAX = 64 << 20
"""The most that may go on to a slow member after a majority has answered. It copies the rest."""
_CALL_BYTES = 64 << 10
"""What a call counts for beside its blobs."""
_READS_AT_ONCE = {False: 64, True: 8}
"""By `is_large`: enough to keep one member's connections busy."""
_LINK_BATCHES = 16
"""A request to link moves no bytes, so it may cover this many batches."""
_HEDGE_S = 0.05
_HEDGE_BYTES_PER_S = 50e6
_GRACE_S = 0.25
"""How long a survey waits for the rest, once a majority has answered."""

Settle = Callable[[str, bool], Awaitable[object]]
"""Returns once the named member's ledger holds every commit that this process has seen, and raises
`Unavailable` otherwise. The flag asks it to wait for a member that is catching up."""
_Call = Callable[[Route], Awaitable[BlobAnswer]]
_Attempt = asyncio.Task[BlobAnswer | Unavailable]


class QuorumBlobs:
    """Reads start with the first of `members`."""

    def __init__(self, members: Sequence[BlobServerLink], settle: Settle) -> None:
        self._members = routes_to(members)
        self._majority = len(members) // 2 + 1
        self._settle = settle
        self._missed = {
            each.name: MissedDeletions(partial(self._delete_at, each, patient=True))
            for each in self._members
        }
        self._attempts: dict[_Attempt, None] = {}
        self._lag_bytes: Counter[str] = Counter()
        self._reads = {large: asyncio.Semaphore(count) for large, count in _READS_AT_ONCE.items()}

    async def put(self, blobs: Mapping[str, bytes], use_reserve: bool = False) -> None:
        async def write(names: Names) -> None:
            request = PutBlob(use_reserve, blobs={name: blobs[name] for name in names})
            await self._from_majority(partial(ask, request=request), bytes_moved(request))

        await in_batches(batches([*blobs]), write)

    async def link(self, names: Sequence[str]) -> None:
        """If too few members have a body, they are sent it, which makes a copy on those only."""

        async def link_at(some: Names, member: Route) -> BlobAnswer:
            if (answer := await ask(member, Link(some))).names:
                raise BlobsUnavailable(f"{member.name} lacks the body of {answer.names[0]}")
            return answer

        async def link(some: Names) -> None:
            try:
                await self._from_majority(partial(link_at, some))
            except BlobsUnavailable:
                for batch in batches(some):
                    await self.put(dict(zip(batch, await self.get(batch), strict=True)))

        await in_batches(batches(names, _LINK_BATCHES), link)

    async def get(self, names: Sequence[str]) -> list[bytes]:
        found: dict[str, bytes] = {}
        await in_batches(batches(dict.fromkeys(names)), partial(self._read, found))
        return [found[name] for name in names]

    async def peek(self, name: str, spans: Spans) -> Sequence[bytes]:
        size = sum(end - start for start, end in spans)
        with suppress(TimeoutError, Unavailable):
            async with member_timeout(_HEDGE_S + size / _HEDGE_BYTES_PER_S):
                return (await ask(self._members[0], Peek(name, [*spans]))).parts
        return []

    async def _read(self, found: dict[str, bytes], wanted: Names) -> None:
        """The next member is asked as soon as one fails, lacks a blob or is late. Reads queue
        before they choose a member, so that none looks late for the length of the queue."""
        asked: dict[_Attempt, Route] = {}
        failures = []

        async def next_answer_completes() -> bool:
            nonlocal wanted
            await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)
            for attempt in [each for each in asked if each.done()]:
                member, outcome = asked.pop(attempt), attempt.result()
                if isinstance(outcome, Unavailable):
                    failures.append(str(outcome))
                    continue
                found.update(outcome.blobs)
                causes = sorted(set(outcome.read_errors.values()))
                failures.extend(f"{member.name}: {cause}" for cause in causes)
                if not (wanted := [name for name in wanted if name not in found]):
                    self._members.remove(member)
                    self._members.insert(0, member)
                    return True
            return False

        try:
            async with self._reads[is_large(Get(wanted))]:
                unasked = self._members[::-1]
                while unasked:
                    request, member = Get(wanted), unasked.pop()
                    asked[self._attempt(partial(ask, request=request), member)] = member
                    wait_s = _HEDGE_S + bytes_moved(request) / _HEDGE_BYTES_PER_S
                    with suppress(TimeoutError):
                        async with member_timeout(wait_s):
                            if await next_answer_completes():
                                return
            while asked:
                if await next_answer_completes():
                    return
        finally:
            for attempt in asked:
                attempt.cancel()
        if failures:
            raise BlobsUnavailable(f"cannot read the blob {wanted[0]}: {'; '.join(failures)}")
        raise BlobMissing(f"no member of the ledger has a whole copy of the blob {wanted[0]}")

    async def delete(self, names: Sequence[str], check: Check | None = None) -> None:
        async def delete_at(some: Names, member: BlobServerLink) -> BlobAnswer:
            try:
                return await self._delete_at(member, some, check)
            except Unavailable:
                if check is None:
                    self._missed[member.name].add(some)
                raise

        for start in range(0, len(names), DELETES_AT_ONCE):
            await self._from_majority(partial(delete_at, [*names[start : start + DELETES_AT_ONCE]]))

    async def _delete_at(
        self,
        member: BlobServerLink,
        names: Names,
        check: Check | None = None,
        patient: bool = False,
    ) -> BlobAnswer:
        state = (await ask(member, DescribeBlobs())).state
        assert state is not None
        (missed := self._missed[member.name]).on_heard(state.incarnation)
        await self._settle(member.name, patient)
        request = Delete(names, state.incarnation)
        if check is not None:
            await check()
            request.writes = state.writes
        answer = await ask(member, request)
        if check is None:
            missed.on_deleted(names)
        return answer

    async def pin(self) -> None:
        await self._from_majority(partial(ask, request=Pin()))

    async def space(self) -> BlobSpace:
        answers = await self._from_majority(partial(ask, request=DescribeBlobs()), grace_s=_GRACE_S)
        states = [answer.state for answer in answers if answer.state]
        rooms = sorted((state.quota_bytes - state.used_bytes for state in states), reverse=True)
        used_bytes = sorted(state.used_bytes for state in states)[len(states) // 2]
        return BlobSpace(used_bytes, used_bytes + max(0, rooms[self._majority - 1]))

    async def members(self, hurry: bool = False) -> dict[str, MemberState | None]:
        return await self._states(DescribeBlobs(hurry))

    async def _states(self, request: DescribeBlobs) -> dict[str, MemberState | None]:
        """Never relayed, since during a replacement a member may know another by the name."""
        attempts = self._attempt_all(lambda member: ask(member.direct, request))
        await asyncio.wait(attempts, timeout=4 * _GRACE_S)
        states: dict[str, MemberState | None] = dict.fromkeys(sorted(attempts.values()))
        for attempt, name in attempts.items():
            for answer in _answers([attempt]):
                states[name] = answer.state
        return states

    async def hurry(self, name: str) -> MemberState:
        """Have one member compare its blobs with the others' soon, and return its present state."""
        member = next(each for each in self._members if each.name == name)
        state = (await ask(member.direct, DescribeBlobs(hurry=True))).state
        assert state is not None
        return state

    async def await_copies(self, leaving: str = "") -> None:
        """Return once a majority has copied all that the members have now. A member that is about
        to be replaced is no longer in this list, but the others still copy from it. If it runs,
        `leaving` names it, and the others must not be waiting for what it holds."""
        states = await self._scrub_and_compare()
        up = {name: state for name, state in states.items() if state}
        if waiting := [name for name, state in up.items() if leaving in state.awaited]:
            raise BlobsUnavailable(
                f"the old {leaving} may have the only copy of some blobs, and "
                f"{', '.join(waiting)} cannot reach its blob server. Restart them with its old "
                "addresses in their file. To give up what it holds, stop it"
            )
        whole = [n for n, it in up.items() if not it.lacking and up.keys().isdisjoint(it.unheard)]
        if len(whole) < self._majority:
            raise BlobsUnavailable(
                f"{', '.join(name for name in states if name not in whole)} cannot copy the blobs, "
                "which would leave some on no majority. See `stoker ledger members`"
            )

    async def _scrub_and_compare(self) -> dict[str, MemberState | None]:
        """Wait until each member that answers has read all its files, since a rotten one is no
        copy, and has then copied what it could."""
        asked: set[str] = set()  # Both are by incarnation, since a restart forgets the damage.
        scrubbed_at: dict[str, int] = {}
        scrub = True
        while True:
            states = await self._states(DescribeBlobs(hurry=True, scrub=scrub))
            up = {state.incarnation: state for state in states.values() if state}
            asked.update(up if scrub else ())
            scrub = not asked.issuperset(up)
            for server, state in up.items():
                if server in asked and not state.scrubbing:
                    scrubbed_at.setdefault(server, state.rounds)
            # The first round after that may have begun too early.
            if all(it.rounds >= scrubbed_at.get(key, it.rounds) + 2 for key, it in up.items()):
                return states
            await asyncio.sleep(_GRACE_S)

    async def _from_majority(
        self, call: _Call, size: int = 0, grace_s: float = 0.0
    ) -> Sequence[BlobAnswer]:
        attempts = self._attempt_all(call)
        try:
            while (answered := len(_answers(attempts))) < self._majority:
                pending = [each for each in attempts if not each.done()]
                if answered + len(pending) < self._majority:
                    raise _no_majority(attempts)
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if grace_s:
                await asyncio.wait(attempts, timeout=grace_s)
            return _answers(attempts)
        finally:
            for attempt, name in attempts.items():
                if not attempt.done():
                    self._let_lag(attempt, name, size + _CALL_BYTES)

    def _let_lag(self, attempt: _Attempt, member: str, size: int) -> None:
        if self._lag_bytes[member] >= LAG_BYTES_MAX:
            attempt.cancel()
        else:
            self._lag_bytes[member] += size
            attempt.add_done_callback(lambda _: self._lag_bytes.subtract({member: size}))

    def _attempt_all(self, call: _Call) -> dict[_Attempt, str]:
        return {self._attempt(call, member): member.name for member in self._members}

    def _attempt(self, call: _Call, member: Route) -> _Attempt:
        async def outcome() -> BlobAnswer | Unavailable:
            try:
                return await call(member)
            except Unavailable as error:
                kind = BlobsFull if isinstance(error, BlobsFull) else BlobsUnavailable
                return kind(str(error))  # Its traceback would keep the blobs in memory.

        self._attempts[attempt := asyncio.create_task(outcome())] = None
        attempt.add_done_callback(self._attempts.pop)
        return attempt

    async def close(self) -> None:
        """Third copies get a moment to arrive."""
        if self._attempts:
            await asyncio.wait(self._attempts, timeout=_GRACE_S)
        tasks = [*self._attempts, *(each.probe for each in self._members if each.probe)]
        tasks += (each.task for each in self._missed.values() if each.task)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def list(self, prefixes: Sequence[str]) -> Names:
        for prefix in prefixes:
            shard_of_prefix(prefix)
        call = partial(ask, request=List([*prefixes]))
        answers = await self._from_majority(call, grace_s=_GRACE_S)
        return sorted({name for answer in answers for name in answer.names})


def _answers(attempts: Iterable[_Attempt]) -> list[BlobAnswer]:
    outcomes = (each.result() for each in attempts if each.done())
    return [each for each in outcomes if isinstance(each, BlobAnswer)]


def _no_majority(attempts: Iterable[_Attempt]) -> BlobsUnavailable:
    outcomes = (each.result() for each in attempts if each.done())
    errors = [each for each in outcomes if isinstance(each, Unavailable)]
    kind = BlobsFull if any(isinstance(each, BlobsFull) for each in errors) else BlobsUnavailable
    return kind(f"no majority of the blob store confirmed: {'; '.join(map(str, errors))}")
