"""One member's frames, of all logs, in files that are only added to and are dropped whole.

Frames that arrive during one sync share the next. The index is in memory, and lists a frame only
once it is synced. Only the files are used off the event loop.

Appends block the loop instead. Requests then gather in their sockets for the next sync, and no
commit waits for two threads to hand each other the interpreter.
"""

import asyncio
import errno
import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from math import inf
from operator import attrgetter
from typing import Protocol, TypeVar

from stoker.frames import codec
from stoker.frames.codec import Label, ShardPiece
from stoker.frames.index import Index, Place
from stoker.frames.needs import Needs
from stoker.frames.runs import ENDLESS, Runs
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


@dataclass(slots=True)
class _Segment:
    begun_s: float = -inf
    size: int = 0


class Journal:
    def __init__(self, files: Segments, offload: Offload, write: Offload) -> None:
        self.loaded = asyncio.Event()
        """It has read the files of its earlier runs. It takes new frames meanwhile."""
        self.has_room = True
        self.index = Index()
        self.syncs, self.sync_s = 0, 0.0
        self._files = files
        self._offload, self._run_write = offload, write
        self._loop = asyncio.get_running_loop()
        self._segments: dict[int, _Segment] = {}
        self._earlier = files.numbers()
        self._newest = max(self._earlier, default=0)
        self._highest: dict[str, int] = {}
        """By log, while it loads: the last frame that it has found."""
        self._dropped: list[int] = []
        self._is_writing = False
        self._queued: list[tuple[Label, bytes]] = []
        self._queued_bytes = 0
        self._waiters: list[Callable[[str], None]] = []
        self._wanted = asyncio.Event()

    @property
    def used_bytes(self) -> int:
        return sum(segment.size for segment in self._segments.values())

    # Writing

    def append(self, frames: Sequence[tuple[Label, bytes]], done: Callable[[str], None]) -> None:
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

    async def _write(self, group: list[tuple[Label, bytes]]) -> None:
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
        self.syncs, self.sync_s = self.syncs + 1, self.sync_s + self._loop.time() - now
        for label, data in group:
            self.index.add(label, number, segment.size, len(data))
            segment.size += len(data)

    def _add(self, number: int, data: bytes) -> None:
        self._files.append(number, data)
        self._files.sync(number)

    # Reading

    async def load(self, give_way: Callable[[], Awaitable[None]] | None = None) -> None:
        """Newest first, since after a long absence nobody needs the older files."""
        for number in reversed(self._earlier):
            try:
                data = await self._offload(partial(self._read_synced, number))
            except OSError as error:
                log.warning("cannot read segment %d of the frames: %s", number, error.strerror)
                continue
            self._segments[number] = _Segment(size=len(data))
            for offset, size, label in codec.frames_in(data):
                self.index.add(label, number, offset, size)
                self._highest[label.log] = max(self._highest.get(label.log, 0), label.number)
            if give_way:
                await give_way()
        self._highest.clear()
        self.loaded.set()

    def unread(self, log: str) -> Runs:
        """The frames that are likely to be in the files that it has yet to load."""
        if not (self._highest or self.loaded.is_set()):
            return [(1, ENDLESS)]
        return [(1, self._highest[log])] if log in self._highest else []

    def _read_synced(self, number: int) -> bytes:
        """A server that was killed may have left its last frames only in memory."""
        self._files.sync(number)
        return self._files.read(number)

    async def read_frames(self, log: str, places: list[Place]) -> dict[Place, bytes]:
        def checked(data: bytes, log: str, number: int) -> bytes | None:
            label = codec.label_of(data)
            return data if label and (label.log, label.number) == (log, number) else None

        return await self._read(log, places, checked)

    async def read_pieces(self, log: str, places: list[Place]) -> dict[Place, ShardPiece]:
        return await self._read(log, places, codec.decode_piece)

    async def _read(
        self, log: str, places: list[Place], decode: Callable[[bytes, str, int], T | None]
    ) -> dict[Place, T]:
        """Those that are whole. It forgets the others' frames, and so copies them again."""
        read = await self._offload(partial(self._read_places, places)) if places else {}
        found = dict[Place, T]()
        for place in places:
            if whole := decode(read.get(place, b""), log, place.number):
                found[place] = whole
            else:
                self.index.forget(log, [place.number], place.segment)
        return found

    def _read_places(self, places: list[Place]) -> dict[Place, bytes]:
        found, segment_of = dict[Place, bytes](), attrgetter("segment")
        for segment, group in groupby(sorted(places, key=segment_of), segment_of):
            its = list(group)
            parts = [(place.offset, place.size) for place in its]
            try:
                found.update(zip(its, self._files.read_parts(segment, parts), strict=True))
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.EIO):
                    raise
        return found

    # Dropping

    async def drop_unneeded(self, needs: Needs) -> None:
        """Raises `OSError`, and the next call then tries those files again."""
        needed = {name: held.runs for name, held in self.index.holdings(needs).items()}
        for number in [n for n in self._segments if not self._is_needed(n, needed)]:
            await self._forget_segment(number)
            self._dropped.append(number)
        while self._dropped:
            await self._offload(partial(self._files.remove, self._dropped[-1]))
            self._dropped.pop()

    def _is_needed(self, number: int, needed: dict[str, Runs]) -> bool:
        segment = self._segments[number]
        is_fresh = self._loop.time() <= segment.begun_s + SEGMENT_S
        if number == self._newest and (self._is_writing or is_fresh):
            return True
        return self.index.has_any(number, needed)

    async def take_stock(self) -> None:
        """Notice files that have gone, and whether the disk has room. Raises `OSError`."""
        known = [number for number, segment in self._segments.items() if segment.size]
        gone = set(known).difference(await self._offload(self._files.numbers))
        for number in sorted(gone):
            self._segments[number].begun_s = -inf
            if number != self._newest or not self._is_writing:
                await self._forget_segment(number)
        self.has_room = await self._offload(self._files.free_bytes) >= FREE_BYTES_MIN

    async def _forget_segment(self, number: int) -> None:
        del self._segments[number]
        for _ in self.index.forget_segment(number):
            await asyncio.sleep(0)
