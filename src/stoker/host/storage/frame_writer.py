"""A host's open log. A round's pieces go to the members in a frame, and then its tip moves.

Whenever that cannot be done, the log is given up, and commits go as keys until another is open.
journal/log-in-frames.md says why this is safe.
"""

import asyncio
from collections import Counter
from dataclasses import dataclass
from itertools import count

from stoker.frames.codec import Birth, Frame, ShardPiece
from stoker.frames.messages import FramesUnavailable
from stoker.ledger.frame_keys import open_put, tip_put
from stoker.ledger.history import FOUNDING_KEY
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Range, Write, read_key

RETRY_S = 0.02
OPEN_GAP_S = 0.5
REST_S = 5.0
"""After a frame has found no majority. Each such frame delays a round by up to a second."""
FAILURES_TO_WARN = 5
"""In a row. A member starts its frame server only when it is first asked."""


@dataclass(slots=True)
class OpenLog:
    name: str
    birth: Birth
    tip: int = 0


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

    async def commit(
        self, pieces: list[ShardPiece], guards: list[Guard], writes: list[Write]
    ) -> bool:
        """Commit the log's next frame, with these writes. False means that no copy of the
        transaction can land from now on, and that the log has been given up."""
        log, self.log = self.log, None
        assert log is not None
        try:
            await self._ledger.frames.append(Frame(log.name, log.birth, log.tip + 1, pieces))
        except FramesUnavailable as error:
            self._note_failure(error)
            self._counters["frames_unconfirmed"] += 1
            self._rest_s = REST_S
            return False
        if not await self._move_tip(log, guards, writes):
            self._counters["logs_closed"] += 1
            return False
        log.tip += 1
        self.log = log
        self._counters["frames"] += 1
        if self._failures:
            self._failures = 0
            self._warnings.pop("frame log", None)
        return True

    def _note_failure(self, error: FramesUnavailable) -> None:
        self._failures += 1
        if self._failures >= FAILURES_TO_WARN:
            self._warnings["frame log"] = f"The last commits went to etcd as keys, because {error}."

    async def _move_tip(self, log: OpenLog, guards: list[Guard], writes: list[Write]) -> bool:
        tip = tip_put(log.name, log.tip + 1)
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
