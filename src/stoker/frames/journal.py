"""One member's frames, of all logs, in files that are only added to and are dropped whole.

Frames that arrive during one sync share the next. The index is in memory, and lists a frame only
once it is synced. Only the files are used off the event loop.

Appends block the loop instead. Requests then gather in their sockets for the next sync, and no
commit waits for two threads to hand each other the interpreter.
"""

import asyncio
import errno
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Protocol, TypeVar

from msgspec import Struct

from stoker.frames import codec, runs
from stoker.frames.codec import Birth, Frame
from stoker.frames.messages import HeldFrames
from stoker.frames.needs import Needs
from stoker.frames.runs import Runs
from stoker.frames.segments import Segments
from stoker.limits import MIB

log = logging.getLogger(__name__)

T = TypeVar("T")

SEGMENT_BYTES = 32 * MIB
SEGMENT_S = 10.0
"""A file is added to for at most this long, so that a quiet cell's deleted sessions leave too."""
UNSYNCED_BYTES_MAX = 64 * MIB
FREE_BYTES_MIN = 512 * MIB
"""With less, frames are refused. Hosts then write keys, for which etcd has the rest."""


class Offload(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


async def on_the_loop(work: Callable[[], T]) -> T:
    return work()


class Place(Struct, gc=False):
    """Where a frame is, and which shards have a piece in it."""

    segment: int
    offset: int
    size: int
    shards: tuple[int, ...]


@dataclass(slots=True)
class _Log:
    birth: Birth
    places: dict[int, Place] = field(default_factory=dict)
    runs: Runs = field(default_factory=list)


@dataclass(slots=True)
class _Segment:
    begun_s: float = -inf
    size: int = 0
    numbers: defaultdict[str, list[int]] = field(default_factory=lambda: defaultdict(list))
    """Of its frames, by log."""


class Journal:
    def __init__(self, files: Segments, offload: Offload, write: Offload) -> None:
        self.loaded = asyncio.Event()
        """It has read the files of its earlier runs. It takes new frames meanwhile."""
        self.has_room = True
        self._files = files
        self._offload, self._run_write = offload, write
        self._loop = asyncio.get_running_loop()
        self._logs: dict[str, _Log] = {}
        self._segments: dict[int, _Segment] = {}
        self._earlier = files.numbers()
        self._newest = max(self._earlier, default=0)
        self._dropped: list[int] = []
        self._is_writing = False
        self._queued: list[tuple[Frame, bytes]] = []
        self._queued_bytes = 0
        self._waiters: list[Callable[[str], None]] = []
        self._wanted = asyncio.Event()

    @property
    def used_bytes(self) -> int:
        return sum(segment.size for segment in self._segments.values())

    def has(self, frame: Frame) -> bool:
        return frame.log in self._logs and frame.number in self._logs[frame.log].places

    def runs_of(self, log: str) -> Runs:
        return held.runs if (held := self._logs.get(log)) else []

    def holdings(self, needs: Needs) -> dict[str, HeldFrames]:
        return {
            name: HeldFrames(held.birth, needed)
            for name, held in self._logs.items()
            if (needed := runs.intersection(held.runs, needs.of(name, held.birth)))
        }

    def places(self, log: str, wanted: Runs) -> Iterable[tuple[int, Place]]:
        """Of those that it has, newest first."""
        for number in runs.newest_first(runs.intersection(self.runs_of(log), wanted)):
            yield number, self._logs[log].places[number]

    # Writing

    def append(self, frames: Sequence[tuple[Frame, bytes]], done: Callable[[str], None]) -> None:
        """`done` gets an empty string once all are synced, or else the reason why not."""
        if not self.has_room:
            done(f"its disk has under {FREE_BYTES_MIN // MIB} MiB free")
        elif self._queued_bytes > UNSYNCED_BYTES_MAX:
            done("its disk is too slow")
        else:
            self._queued += frames
            self._queued_bytes += sum(len(data) for _, data in frames)
            self._waiters.append(done)
            self._wanted.set()

    async def keep_writing(self) -> None:
        while True:
            await self._wanted.wait()
            self._wanted.clear()
            group, waiters = self._queued, self._waiters
            self._queued, self._waiters, self._queued_bytes = [], [], 0
            self._is_writing, trouble = True, ""
            try:
                await self._write(group)
            except OSError as error:
                trouble = error.strerror or repr(error)
            self._is_writing = False
            for done in waiters:
                done(trouble)

    async def _write(self, group: list[tuple[Frame, bytes]]) -> None:
        segment, now = self._segments.get(self._newest), self._loop.time()
        if segment is None or segment.size >= SEGMENT_BYTES or now > segment.begun_s + SEGMENT_S:
            self._newest += 1
            segment = self._segments[self._newest] = _Segment(now)
        number = self._newest
        try:
            await self._run_write(partial(self._add, number, b"".join(data for _, data in group)))
        except OSError:
            segment.begun_s = -inf  # Nobody knows what its end now holds.
            raise
        for frame, data in group:
            self._index(frame, number, segment.size, len(data))
            segment.size += len(data)

    def _add(self, number: int, data: bytes) -> None:
        self._files.append(number, data)
        self._files.sync(number)

    def _index(self, frame: Frame, segment: int, offset: int, size: int) -> None:
        if (held := self._logs.get(frame.log)) is None:
            held = self._logs[frame.log] = _Log(frame.birth)
        if (number := frame.number) in held.places:
            return
        held.places[number] = Place(segment, offset, size, tuple(it.shard for it in frame.pieces))
        self._segments[segment].numbers[frame.log].append(number)
        if held.runs and held.runs[-1][1] == number - 1:
            held.runs[-1] = held.runs[-1][0], number
        else:
            held.runs = runs.union([*held.runs, (number, number)])

    # Reading

    async def load(self) -> None:
        for number in self._earlier:
            try:
                data = await self._offload(partial(self._read_synced, number))
            except OSError as error:
                log.warning("cannot read segment %d of the frames: %s", number, error.strerror)
                continue
            self._segments[number] = _Segment(size=len(data))
            for offset, size, frame in codec.frames_in(data):
                self._index(frame, number, offset, size)
        self.loaded.set()

    def _read_synced(self, number: int) -> bytes:
        """A server that was killed may have left its last frames only in memory."""
        self._files.sync(number)
        return self._files.read(number)

    async def read(self, log: str, places: dict[int, Place]) -> dict[int, tuple[Frame, bytes]]:
        """Those that are whole. It forgets the rest, which are then copied from other members."""
        found = {}
        for number, data in (await self._offload(partial(self._read_places, places))).items():
            frame = codec.decode(data)
            if frame and (frame.log, frame.number) == (log, number):
                found[number] = frame, data
        for number in places.keys() - found.keys():
            self._forget(log, [number], places[number].segment)
        return found

    def _read_places(self, places: dict[int, Place]) -> dict[int, bytes]:
        by_segment, found = defaultdict[int, list[int]](list), dict[int, bytes]()
        for number, place in places.items():
            by_segment[place.segment].append(number)
        for segment, numbers in by_segment.items():
            parts = [(places[number].offset, places[number].size) for number in numbers]
            try:
                found.update(zip(numbers, self._files.read_parts(segment, parts), strict=True))
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.EIO):
                    raise
        return found

    # Dropping

    async def drop_unneeded(self, needs: Needs) -> None:
        """Raises `OSError`, and the next call then tries those files again."""
        needed = {name: held.runs for name, held in self.holdings(needs).items()}
        for number in [n for n in self._segments if not self._is_needed(n, needed)]:
            self._forget_segment(number)
            self._dropped.append(number)
        while self._dropped:
            await self._offload(partial(self._files.remove, self._dropped[-1]))
            self._dropped.pop()

    def _is_needed(self, number: int, needed: dict[str, Runs]) -> bool:
        segment = self._segments[number]
        is_fresh = self._loop.time() <= segment.begun_s + SEGMENT_S
        if number == self._newest and (self._is_writing or is_fresh):
            return True
        return any(
            runs.intersection(needed.get(name, []), [(min(numbers), max(numbers))])
            for name, numbers in segment.numbers.items()
        )

    async def take_stock(self) -> None:
        """Notice files that have gone, and whether the disk has room. Raises `OSError`."""
        known = [number for number, segment in self._segments.items() if segment.size]
        gone = set(known).difference(await self._offload(self._files.numbers))
        for number in sorted(gone):
            self._segments[number].begun_s = -inf
            if number != self._newest or not self._is_writing:
                self._forget_segment(number)
        self.has_room = await self._offload(self._files.free_bytes) >= FREE_BYTES_MIN

    def _forget_segment(self, number: int) -> None:
        for name, numbers in self._segments.pop(number).numbers.items():
            self._forget(name, numbers, number)

    def _forget(self, log: str, numbers: list[int], segment: int) -> None:
        if held := self._logs.get(log):
            here = [n for n in numbers if (it := held.places.get(n)) and it.segment == segment]
            for number in here:
                held.places.pop(number, None)
            held.runs = runs.without(held.runs, runs.of_numbers(here))
            if not held.places:
                del self._logs[log]
