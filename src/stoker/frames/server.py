"""One member's frame server. It keeps what it is sent, and decides nothing."""

import asyncio
import logging
from collections.abc import Iterable, Sequence
from contextlib import suppress

from stoker.errors import Unavailable
from stoker.frames import codec, runs
from stoker.frames.index import Place
from stoker.frames.journal import Journal, Offload, on_the_loop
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
    Reply,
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
LAG_ENTRIES = range(2_000, 50_000)
"""While its etcd has so many entries to apply, it asks for fewer tips. A member that is further
behind has been away, or is too slow for that to help."""
_LAG_EVERY_S = 1.0
LAGGING_TIPS_PER_S = 500
"""What all hosts together are then asked to keep to. A tenth of a core applies about 1,000."""
GAP_S_MAX = 0.1
_ANSWER_BYTES = 2 * MIB
_ANSWER_PLACES = 1000
"""Together they keep a read from holding appends up for over a few milliseconds."""
_FIRST_LOOK_S = 0.2
_DONE = FrameAnswer()
_UNSURE = FrameAnswer("its copy of the ledger does not show the history that the log is of")


def _for_one_answer(places: Iterable[Place]) -> list[Place]:
    """The first of them. It never parts the pieces of one frame."""
    taken, size = list[Place](), 0
    for place in places:
        is_full = size >= _ANSWER_BYTES or len(taken) >= _ANSWER_PLACES
        if is_full and place.number != taken[-1].number:
            break
        taken.append(place)
        size += place.size
    return taken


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
        self._appended = self._entries_behind = 0
        self._confirmation = _DONE
        self._unnamed: dict[tuple[str, int], float] = {}
        """Since when each log that no shard names has had its tip."""
        self._tasks: dict[asyncio.Task[None], None] = {}

    async def run(self) -> None:
        journal = self.journal
        async with asyncio.TaskGroup() as tasks:
            for job in (journal.keep_writing, self._repair.run, self._keep_trimming):
                tasks.create_task(job())
            tasks.create_task(self._keep_watching_lag())

    def handle(self, request: FrameRequest, reply: Reply) -> None:
        if type(request) is AppendFrame:  # Every commit sends one, so it is spared a task.
            return self._append(request.frame, reply)

        async def answer() -> None:
            try:
                reply(await self._answer(request))
            except OSError as error:
                reply(FrameAnswer(error.strerror or repr(error)))

        self._tasks[task := asyncio.create_task(answer())] = None
        task.add_done_callback(self._tasks.pop)

    def _append(self, data: bytes, reply: Reply) -> None:
        """A frame of another history is stored but not confirmed, since it may be dropped."""
        if (label := codec.label_of(data)) is None:
            return reply(FrameAnswer("a frame was damaged on its way"))
        done = self._confirmation if label.birth.history == self._needs.history else _UNSURE
        if self.journal.index.has(label.log, label.number):  # It may have copied it meanwhile.
            return reply(done)
        self._appended += 1
        self.journal.append([(label, data)], lambda why: reply(FrameAnswer(why) if why else done))

    async def _answer(self, request: FrameRequest) -> FrameAnswer:
        journal, repair = self.journal, self._repair
        match request:
            case ReadPieces():
                return await self._read_pieces(request)
            case CopyFrames():
                wanted = runs.union(request.runs)
                while places := _for_one_answer(journal.index.frames(request.log, wanted)):
                    if found := await journal.read_frames(request.log, places):
                        return FrameAnswer(frames=[*reversed(found.values())])
            case ListFrames():
                if not journal.loaded.is_set():
                    return FrameAnswer("it is still reading its disk")
                return FrameAnswer(logs=journal.index.holdings(self._needs))
            case PinFrames():
                self._pinned_until = self._clock() + PIN_S
            case DescribeFrames():
                state = JournalState(
                    journal.used_bytes, journal.has_room, repair.copied, repair.lacking,
                    repair.awaited, self._appended, journal.syncs, journal.sync_s,
                    self._entries_behind, bool(self._confirmation.gap_s),
                )  # fmt: skip
                return FrameAnswer(state=state)
        return _DONE

    async def _read_pieces(self, request: ReadPieces) -> FrameAnswer:
        index, name = self.journal.index, request.log
        covered = runs.intersection(index.runs_of(name), runs.union(request.runs))
        places = _for_one_answer(every := index.pieces(name, covered, request.shards))
        if len(places) < len(every):
            covered = runs.intersection(covered, [(places[-1].number, runs.ENDLESS)])
        found = await self.journal.read_pieces(name, places)
        unreadable = {place.number for place in places if place not in found}
        pieces = [(at.number, piece) for at, piece in found.items() if at.number not in unreadable]
        return FrameAnswer(runs=runs.without(covered, runs.of_numbers(unreadable)), pieces=pieces)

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

    async def _keep_watching_lag(self) -> None:
        """Apart from trimming, one round of which can take a starved member a minute."""
        while True:
            await asyncio.sleep(_LAG_EVERY_S)
            hosts = len(self._needs.open_logs)
            self._entries_behind = await self._ledger.entries_behind() if hosts else 0
            gap_s = hosts / LAGGING_TIPS_PER_S if self._entries_behind in LAG_ENTRIES else 0.0
            self._confirmation = FrameAnswer(gap_s=min(gap_s, GAP_S_MAX))

    async def _forget_logs(self, needs: Needs) -> None:
        now = self._clock()
        unnamed = [tip for tip in needs.tips.items() if tip[0] not in needs.named]
        self._unnamed = {tip: self._unnamed.get(tip, now) for tip in unnamed}
        for (name, _), since in self._unnamed.items():
            if now - since > (IDLE_LOG_S if name in needs.open_logs else LOOK_EVERY_S):
                await self._ledger.forget(name, needs)
