"""Where a member's synced frames and their pieces are in its files.

A full cell has half a million pieces. So they are kept in arrays, which the garbage collector does
not walk, and which leave together with their file.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import compress, count
from typing import NamedTuple

from msgspec import Struct

from stoker.frames import runs
from stoker.frames.codec import Birth, Label
from stoker.frames.messages import HeldFrames
from stoker.frames.needs import Needs
from stoker.frames.runs import Runs

_integers = partial(array, "q")


class Place(NamedTuple):
    """Of a frame, or of one of its pieces."""

    number: int
    segment: int
    offset: int
    size: int


class _Extent(Struct, gc=False):
    segment: int
    offset: int
    size: int


@dataclass(slots=True)
class _Log:
    birth: Birth
    frames: dict[int, _Extent] = field(default_factory=dict)
    runs: Runs = field(default_factory=list)


@dataclass(slots=True)
class _Contents:
    """What one file has of one log."""

    first: int = runs.ENDLESS
    last: int = 0
    numbers: "array[int]" = field(default_factory=_integers)
    shards: "array[int]" = field(default_factory=_integers)
    """Of each piece."""
    pieces: "array[int]" = field(default_factory=_integers)
    """Three numbers for each: that of its frame, its offset and its size."""

    def overlaps(self, wanted: Runs) -> bool:
        return bool(runs.intersection(wanted, [(self.first, self.last)]))


class Index:
    def __init__(self) -> None:
        self._logs: dict[str, _Log] = {}
        self._contents = defaultdict[int, defaultdict[str, _Contents]](
            lambda: defaultdict(_Contents)
        )

    def has(self, log: str, number: int) -> bool:
        return log in self._logs and number in self._logs[log].frames

    def runs_of(self, log: str) -> Runs:
        return held.runs if (held := self._logs.get(log)) else []

    def holdings(self, needs: Needs) -> dict[str, HeldFrames]:
        return {
            name: HeldFrames(held.birth, needed)
            for name, held in self._logs.items()
            if (needed := runs.intersection(held.runs, needs.of(name, held.birth)))
        }

    def add(self, label: Label, segment: int, offset: int, size: int) -> None:
        if (held := self._logs.get(label.log)) is None:
            held = self._logs[label.log] = _Log(label.birth)
        if (number := label.number) in held.frames:
            return
        held.frames[number] = _Extent(segment, offset, size)
        if held.runs and held.runs[-1][1] == number - 1:
            held.runs[-1] = held.runs[-1][0], number
        else:
            held.runs = runs.union([*held.runs, (number, number)])
        contents, at = self._contents[segment][label.log], offset + size - sum(label.sizes)
        contents.first, contents.last = min(contents.first, number), max(contents.last, number)
        contents.numbers.append(number)
        contents.shards.extend(label.shards)
        for piece_size in label.sizes:
            contents.pieces.extend((number, at, piece_size))
            at += piece_size

    def frames(self, log: str, wanted: Runs) -> Iterator[Place]:
        """Of those that it has, newest first."""
        for number in runs.newest_first(runs.intersection(self.runs_of(log), wanted)):
            frame = self._logs[log].frames[number]
            yield Place(number, frame.segment, frame.offset, frame.size)

    def pieces(self, log: str, wanted: Runs, firsts: Mapping[int, int]) -> list[Place]:
        """Each shard's, from its first frame on, newest first."""
        found = list[Place]()
        for segment, contents in self._segments_with(log, wanted):
            frames, shards, pieces = self._logs[log].frames, contents.shards, contents.pieces
            for at in compress(count(), map(firsts.__contains__, shards)):
                number, offset, size = pieces[3 * at : 3 * at + 3]
                if number < firsts[shards[at]] or not runs.contains(wanted, number):
                    continue
                frame = frames.get(number)  # A damaged one may have been copied again since.
                if frame and frame.segment == segment and offset > frame.offset:
                    found.append(Place(number, segment, offset, size))
        return sorted(found, reverse=True)

    def _segments_with(self, log: str, wanted: Runs) -> Iterator[tuple[int, _Contents]]:
        for segment, logs in self._contents.items() if log in self._logs else ():
            if log in logs and logs[log].overlaps(wanted):
                yield segment, logs[log]

    def has_any(self, segment: int, wanted: Mapping[str, Runs]) -> bool:
        logs = self._contents.get(segment, {}).items()
        return any(contents.overlaps(wanted.get(log, [])) for log, contents in logs)

    def forget_segment(self, segment: int) -> Iterator[None]:
        """It yields after each log, so that appends need not wait for the whole."""
        logs = self._contents[segment]
        while logs:
            log, contents = logs.popitem()
            self.forget(log, contents.numbers, segment)
            yield
        del self._contents[segment]

    def forget(self, log: str, numbers: Iterable[int], segment: int) -> None:
        if held := self._logs.get(log):
            here = {n for n in numbers if (it := held.frames.get(n)) and it.segment == segment}
            for number in here:
                del held.frames[number]
            held.runs = runs.without(held.runs, runs.of_numbers(here))
            if not held.frames:
                del self._logs[log]
