"""A host's open log. A round's pieces go to the members in a frame, and then its tip moves.

A round need not wait for the one before it. Only the tips go in order, and one may cover several
frames. So a slow moment of etcd costs the rounds behind it one transaction, and no more.

Whenever that cannot be done, the log is given up, and commits go as keys until another is open.
journal/log-in-frames.md says why this is safe.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Awaitable, Coroutine
from dataclasses import dataclass, field
from itertools import count

from stoker.frames.codec import Birth, Frame, ShardPiece
from stoker.frames.messages import FramesUnavailable
from stoker.ledger.frame_keys import open_put, tip_put
from stoker.ledger.history import FOUNDING_KEY
from stoker.ledger.interface import (
    TXN_OPS_MAX,
    Guard,
    Ledger,
    LedgerUnavailable,
    Range,
    Write,
    read_key,
)

RETRY_S = 0.02
OPEN_GAP_S = 0.5
REST_S = 5.0
"""After a frame has found no majority. Each such frame delays a round by up to a second."""
FAILURES_TO_WARN = 5
"""In a row. A member starts its frame server only when it is first asked."""
WRITES_MAX = TXN_OPS_MAX - 2
"""Beside a tip, in its transaction."""
_WRITTEN_BYTES_MAX = 200_000
"""A tip covers no further frame if their writes would then be larger."""


@dataclass(slots=True)
class _Round:
    """A frame that has been sent, and what must land with its tip."""

    number: int
    guards: list[Guard]
    writes: list[Write]
    is_confirmed: bool = False
    over: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass(slots=True)
class OpenLog:
    name: str
    birth: Birth
    tip: int = 0
    last: int = 0
    """The number of the last frame that was sent."""
    rounds: deque[_Round] = field(default_factory=deque)
    """Those of the frames after the tip."""
    error: Exception | None = None
    """A bug met while the tip was being moved. Nobody knows whether it has."""

    def ready(self) -> list[_Round]:
        """The confirmed frames after the tip, as far as their writes fit in one transaction."""
        ready, count, size = list[_Round](), 0, 0
        for each in self.rounds:
            count, size = count + len(each.writes), size + sum(len(it[1]) for it in each.writes)
            if ready and not (
                each.is_confirmed and count <= WRITES_MAX and size <= _WRITTEN_BYTES_MAX
            ):
                break
            ready.append(each)
        return ready


class FrameWriter:
    def __init__(
        self, ledger: Ledger, incarnation: str, counters: Counter[str], warnings: dict[str, str]
    ) -> None:
        self.log: OpenLog | None = None
        self._ledger = ledger
        self._names = (f"{incarnation}.{number}" for number in count(1))
        self._counters, self._warnings = counters, warnings
        self._failures = 0
        self._wanted = asyncio.Event()
        self._rest_s = 0.0

    def gap_s(self) -> float:
        """The least time between two rounds that a lagging member has asked for."""
        return self._ledger.frames.gap_s(asyncio.get_running_loop().time())

    def want_log(self) -> None:
        self._wanted.set()

    async def keep_open(self) -> None:
        """A log is opened only once there is something to write, and beside the commits."""
        while True:
            await self._wanted.wait()
            await asyncio.sleep(self._rest_s)
            if self.log is None:
                await self._open(next(self._names))
            self._rest_s = 0.0 if self.log else OPEN_GAP_S
            self._wanted.clear()

    async def _open(self, name: str) -> None:
        """It is never sent twice, since a late copy could open a log that has been closed."""
        puts = [open_put(name), tip_put(name, 0)]
        try:
            await self._ledger.frames.require_writable()
            opened = await self._ledger.txn([], puts, [Range.key(FOUNDING_KEY)])
        except FramesUnavailable as error:
            return self._note_failure(error)
        except LedgerUnavailable:
            return
        history = dict(opened.reads[0]).get(FOUNDING_KEY, b"")
        self.log = OpenLog(name, Birth(history, opened.revision))
        self._counters["logs_opened"] += 1

    def commit(
        self, pieces: list[ShardPiece], guards: list[Guard], writes: list[Write]
    ) -> Coroutine[None, None, bool]:
        """Send the log's next frame at once, and then commit it with these writes. False means
        that it cannot land from now on, and that the log has been given up."""
        log = self.log
        assert log is not None
        log.last += 1
        before = log.rounds[-1] if log.rounds else None
        log.rounds.append(sent := _Round(log.last, guards, writes))
        append = self._ledger.frames.append(Frame(log.name, log.birth, sent.number, pieces))
        return self._land(log, sent, before, append)

    async def _land(
        self, log: OpenLog, sent: _Round, before: _Round | None, append: Awaitable[None]
    ) -> bool:
        try:
            await append
            sent.is_confirmed = True
            if before:
                await before.over.wait()
            if log.error and log.tip < sent.number:
                raise log.error
            if log.tip == sent.number - 1:
                await self._advance(log)
        except FramesUnavailable as error:
            if self.log is log:
                self._note_failure(error)
                self._counters["frames_unconfirmed"] += 1
                self._rest_s = REST_S
        finally:
            sent.over.set()
            if log.tip < sent.number and self.log is log:
                self.log = None
        return log.tip >= sent.number

    async def _advance(self, log: OpenLog) -> None:
        ready = log.ready()
        guards = [guard for each in ready for guard in each.guards]
        writes = [write for each in ready for write in each.writes]
        try:
            if not await self._move_tip(log, ready[-1].number, guards, writes):
                self._counters["logs_closed"] += 1
                return
        except Exception as error:
            log.error = error
            raise
        log.tip = ready[-1].number
        for _ in ready:
            log.rounds.popleft()
        self._counters["frames"] += len(ready)
        self._counters["commits"] += 1
        if self._failures:
            self._failures = 0
            self._warnings.pop("frame log", None)

    def _note_failure(self, error: FramesUnavailable) -> None:
        self._failures += 1
        if self._failures >= FAILURES_TO_WARN:
            self._warnings["frame log"] = f"The last commits went to etcd as keys, because {error}."

    async def _move_tip(
        self, log: OpenLog, number: int, guards: list[Guard], writes: list[Write]
    ) -> bool:
        tip = tip_put(log.name, number)
        guards = [Guard(*open_put(log.name)), Guard(*tip_put(log.name, log.tip)), *guards]
        while True:
            try:
                if (await self._ledger.txn(guards, [tip, *writes])).ok:
                    return True
                landed = await read_key(self._ledger, tip.key) == tip.value
            except LedgerUnavailable:
                self._counters["commits_unanswered"] += 1
                await asyncio.sleep(RETRY_S)
            else:
                self._counters["commits_landed_late"] += landed
                return landed
