"""Frames on the disks of a ledger's members, as a client sees them.

An append goes to every member, and counts once a majority has synced it. A read needs each frame
from any one member, since a frame's name has only ever had one content.
"""

import asyncio
from collections.abc import Awaitable, Mapping, Sequence
from contextlib import suppress
from math import inf
from operator import attrgetter
from typing import NamedTuple

from stoker.blobs.calls import member_timeout
from stoker.frames import codec, runs
from stoker.frames.codec import Frame, ShardPiece
from stoker.frames.messages import (
    AppendFrame,
    DescribeFrames,
    FrameAnswer,
    FrameRequest,
    FrameServerLink,
    FramesUnavailable,
    HeldFrames,
    JournalState,
    ListFrames,
    PinFrames,
    ReadPieces,
)
from stoker.frames.runs import Runs

APPEND_S = 1.0
CONFIRM_S = 2.0
"""Later confirmations do not count, even if this process was the slow one. By then a member that
confirmed at once may have lost its disk, and have copied from the others too early to get it."""
_READ_S = 5.0
_GAP_LASTS_S = 5.0
_HEDGE_S = 0.1
"""A read asks the next member too, if it has had no answer for this long."""


class PiecesRead(NamedTuple):
    pieces: list[tuple[int, ShardPiece]]
    """Each with the number of its frame."""
    missing: Runs
    """The frames that no member has given. They may hold pieces of any of the shards."""


def _sent(member: FrameServerLink, request: FrameRequest) -> asyncio.Future[FrameAnswer]:
    answer: asyncio.Future[FrameAnswer] = asyncio.get_running_loop().create_future()
    member.send(request, answer.set_result)
    return answer


async def ask(
    member: FrameServerLink, request: FrameRequest, timeout_s: float = _READ_S
) -> FrameAnswer:
    """Raises `FramesUnavailable`."""
    try:
        async with member_timeout(timeout_s):
            answer = await asyncio.shield(_sent(member, request))
    except TimeoutError:
        raise FramesUnavailable(f"{member.name} did not answer in time") from None
    if answer.error:
        raise FramesUnavailable(f"{member.name}: {answer.error}")
    return answer


class Frames:
    """With no members, as beside SQLite, it is never writable. Reads start with the first."""

    def __init__(self, members: Sequence[FrameServerLink] = ()) -> None:
        self._members = list(members)
        self._majority = len(members) // 2 + 1
        self._gap_s = self._gap_until_s = 0.0

    @property
    def has_members(self) -> bool:
        return bool(self._members)

    def gap_s(self, now_s: float) -> float:
        """How long a member that lags has asked this host to leave between two tips."""
        return self._gap_s if now_s < self._gap_until_s else 0.0

    def append(self, frame: Frame) -> Awaitable[None]:
        """Send it at once. The wait ends once a majority has synced it, or raises
        `FramesUnavailable`."""
        return self._from_majority(AppendFrame(codec.encode(frame)), CONFIRM_S)

    async def pin(self) -> None:
        """Keep the frames that are needed now for `PIN_S`. A backup repeats this while it reads."""
        await self._from_majority(PinFrames())

    async def require_writable(self) -> None:
        """Raise `FramesUnavailable` unless a majority answers and has room."""
        await self._from_majority(DescribeFrames())

    async def state_of(self, name: str) -> JournalState:
        """Raises `FramesUnavailable`, as does the next."""
        state = (await ask(self._member(name), DescribeFrames(), CONFIRM_S)).state
        assert state is not None
        return state

    async def states(self) -> dict[str, JournalState | None]:
        """By member. It is None for one that does not answer at once."""

        async def state(member: FrameServerLink) -> JournalState | None:
            with suppress(FramesUnavailable):
                return (await ask(member, DescribeFrames(), APPEND_S)).state
            return None

        members = sorted(self._members, key=attrgetter("name"))
        found = await asyncio.gather(*map(state, members))
        return {member.name: its for member, its in zip(members, found, strict=True)}

    async def held_by(self, name: str) -> dict[str, HeldFrames]:
        return (await ask(self._member(name), ListFrames())).logs

    def _member(self, name: str) -> FrameServerLink:
        return next(each for each in self._members if each.name == name)

    def _from_majority(self, request: FrameRequest, within_s: float = inf) -> Awaitable[None]:
        """The other members' answers are not waited for. They fill their own gaps."""
        loop = asyncio.get_running_loop()
        decided: asyncio.Future[None] = loop.create_future()
        errors, confirmed, deadline = list[str](), 0, loop.time() + within_s

        def on_answer(answer: FrameAnswer) -> None:
            nonlocal confirmed
            if answer.gap_s:
                self._gap_s, self._gap_until_s = answer.gap_s, loop.time() + _GAP_LASTS_S
            if answer.error or (answer.state and not answer.state.has_room):
                errors.append(answer.error or "it has no room")
            elif loop.time() > deadline:
                errors.append("its answer came too late")
            else:
                confirmed += 1
            is_hopeless = len(self._members) - len(errors) < self._majority
            if (confirmed >= self._majority or is_hopeless) and not decided.done():
                decided.set_result(None)

        async def outcome() -> None:
            if self._members:
                with suppress(TimeoutError):
                    async with member_timeout(APPEND_S):
                        await decided
            if confirmed < self._majority:
                cause = "; ".join(errors) or "too few answered in time"
                raise FramesUnavailable(f"no majority of the frame servers confirmed: {cause}")

        for member in self._members:
            member.send(request, on_answer)
        return outcome()

    async def read(self, log: str, wanted: Runs, firsts: Mapping[int, int]) -> PiecesRead:
        """The pieces in these frames of a log, of each shard in `firsts` from that frame on."""
        pieces: list[tuple[int, ShardPiece]] = []
        while wanted and (answer := await self._read_some(ReadPieces(log, wanted, {**firsts}))):
            pieces += answer.pieces
            wanted = runs.without(wanted, answer.runs)
        return PiecesRead(pieces, wanted)

    async def _read_some(self, request: ReadPieces) -> FrameAnswer | None:
        """The first answer that covers any of the frames. Its member is asked first next time."""
        unasked = self._members[::-1]
        asked: dict[asyncio.Future[FrameAnswer], FrameServerLink] = {}
        while unasked or asked:
            if unasked:
                member = unasked.pop()
                asked[_sent(member, request)] = member
            with suppress(TimeoutError):
                async with member_timeout(_HEDGE_S if unasked else _READ_S):
                    await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)
            if not (answered := [sent for sent in asked if sent.done()]) and not unasked:
                break
            for sent in answered:
                member = asked.pop(sent)
                if (answer := sent.result()).runs:
                    self._members.remove(member)
                    self._members.insert(0, member)
                    return answer
        return None
