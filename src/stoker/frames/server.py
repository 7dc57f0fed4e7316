"""One member's frame server. It keeps what it is sent, and decides nothing."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress

from stoker.errors import Unavailable
from stoker.frames import codec, runs
from stoker.frames.journal import Journal, Offload, Place, on_the_loop
from stoker.frames.messages import (
    PIN_S,
    AppendFrame,
    CopyFrames,
    DescribeFrames,
    FrameAnswer,
    FrameRequest,
    FrameServerLink,
    JournalState,
    ListFrames,
    PinFrames,
    ReadPieces,
)
from stoker.frames.needs import EVERYTHING, MemberLedger, Needs
from stoker.frames.repair import Repair
from stoker.frames.segments import Segments
from stoker.limits import MIB

log = logging.getLogger(__name__)

LOOK_EVERY_S = 3.0
"""How often it reads from its etcd which frames are needed."""
IDLE_LOG_S = 600.0
"""An open log that no shard names is forgotten after this long, since its host may be dead."""
_ANSWER_BYTES = 2 * MIB
_ANSWER_FRAMES = 4000
"""Together they keep a read from holding appends up for over a few milliseconds."""
_FIRST_LOOK_S = 0.2
_DONE = FrameAnswer()
_UNSURE = FrameAnswer("its copy of the ledger does not show the history that the log is of")


class FrameServer:
    def __init__(
        self,
        files: Segments,
        peers: Sequence[FrameServerLink],
        ledger: MemberLedger,
        offload: Offload = asyncio.to_thread,
        write: Offload = on_the_loop,
    ) -> None:
        self.journal = Journal(files, offload, write)
        self._ledger = ledger
        self._needs = EVERYTHING
        self._repair = Repair(self.journal, peers, lambda: self._needs)
        self._clock = asyncio.get_running_loop().time
        self._pinned_until = 0.0
        self._unnamed: dict[tuple[str, int], float] = {}
        """Since when each log that no shard names has had its tip."""
        self._tasks: dict[asyncio.Task[None], None] = {}

    async def run(self) -> None:
        journal = self.journal
        async with asyncio.TaskGroup() as tasks:
            for job in (journal.keep_writing, journal.load, self._repair.run, self._keep_trimming):
                tasks.create_task(job())

    def handle(self, request: FrameRequest, reply: Callable[[FrameAnswer], None]) -> None:
        if type(request) is AppendFrame:  # Every commit sends one, so it is spared a task.
            return self._append(request.frame, reply)

        async def answer() -> None:
            try:
                reply(await self._answer(request))
            except OSError as error:
                reply(FrameAnswer(error.strerror or repr(error)))

        self._tasks[task := asyncio.create_task(answer())] = None
        task.add_done_callback(self._tasks.pop)

    def _append(self, data: bytes, reply: Callable[[FrameAnswer], None]) -> None:
        """A frame of another history is stored but not confirmed, since it may be dropped."""
        if (frame := codec.decode(data)) is None:
            return reply(FrameAnswer("a frame was damaged on its way"))
        done = _DONE if frame.birth.history == self._needs.history else _UNSURE
        if self.journal.has(frame):  # A slow member may have copied it from a peer meanwhile.
            return reply(done)
        self.journal.append([(frame, data)], lambda why: reply(FrameAnswer(why) if why else done))

    async def _answer(self, request: FrameRequest) -> FrameAnswer:
        journal, repair = self.journal, self._repair
        match request:
            case ReadPieces():
                return await self._read_pieces(request)
            case CopyFrames():
                while places := self._select(request, lambda place: True)[1]:
                    if found := await journal.read(request.log, places):
                        return FrameAnswer(frames=[data for _, data in reversed(found.values())])
            case ListFrames():
                if not journal.loaded.is_set():
                    return FrameAnswer("it is still reading its disk")
                return FrameAnswer(logs=journal.holdings(self._needs))
            case PinFrames():
                self._pinned_until = self._clock() + PIN_S
            case DescribeFrames():
                progress = repair.copied, repair.lacking, repair.awaited
                state = JournalState(journal.used_bytes, journal.has_room, *progress)
                return FrameAnswer(state=state)
        return _DONE

    async def _read_pieces(self, request: ReadPieces) -> FrameAnswer:
        shards = set(request.shards)
        covered, places = self._select(request, lambda place: not shards.isdisjoint(place.shards))
        found = await self.journal.read(request.log, places)
        pieces = [
            (number, piece)
            for number, (frame, _) in found.items()
            for piece in frame.pieces
            if piece.shard in shards
        ]
        unreadable = runs.of_numbers(places.keys() - found.keys())
        return FrameAnswer(runs=runs.without(covered, unreadable), pieces=pieces)

    def _select(
        self, request: ReadPieces | CopyFrames, must_read: Callable[[Place], bool]
    ) -> tuple[runs.Runs, dict[int, Place]]:
        """The frames that one answer covers, and those of them that must be read."""
        wanted, places, size, oldest = runs.union(request.runs), dict[int, Place](), 0, 0
        for seen, (oldest, place) in enumerate(self.journal.places(request.log, wanted), 1):
            if must_read(place):
                places[oldest] = place
                size += place.size
            if size >= _ANSWER_BYTES or seen == _ANSWER_FRAMES:
                break
        held = runs.intersection(self.journal.runs_of(request.log), wanted)
        return runs.intersection(held, [(oldest, runs.ENDLESS)]), places

    async def _keep_trimming(self) -> None:
        """It drops by the snapshot before the last. A lone etcd may show what it has not synced."""
        while True:
            earlier = self._needs
            with suppress(Unavailable):
                self._needs = await self._ledger.needs()
            history = self._needs.history
            try:
                is_pinned = self._clock() < self._pinned_until
                if self.journal.loaded.is_set() and earlier.history == history and not is_pinned:
                    await self.journal.drop_unneeded(earlier)
                await self.journal.take_stock()
            except OSError as error:
                log.warning("cannot tidy the frames: %s", error.strerror)
            with suppress(Unavailable):
                await self._forget_logs(self._needs)
            await asyncio.sleep(_FIRST_LOOK_S if history is None else LOOK_EVERY_S)

    async def _forget_logs(self, needs: Needs) -> None:
        now = self._clock()
        unnamed = [tip for tip in needs.tips.items() if tip[0] not in needs.named]
        self._unnamed = {tip: self._unnamed.get(tip, now) for tip in unnamed}
        for (name, _), since in self._unnamed.items():
            if now - since > (IDLE_LOG_S if name in needs.open_logs else LOOK_EVERY_S):
                await self._ledger.forget(name, needs)
