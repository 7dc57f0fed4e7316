"""The live text of a call, as each node on its way to a viewer keeps it.

A reader knows its place by a position: how many characters it has, and their checksum. So any
node that has the text can tell whether the reader has a start of it, whichever node sent that and
however it was cut into pieces. See journal/live-text.md.
"""

from bisect import bisect_right
from functools import reduce
from itertools import groupby
from typing import Any
from zlib import crc32

from stoker.protocol.deltas import (
    Delta,
    Reasoning,
    ToolDelta,
    deltas_of,
    part_of,
    text_in,
    with_text,
)

Position = tuple[int, int]
"""An offset in characters, and the checksum of all that comes before it."""
START: Position = 0, 0

TICK_S = 0.01
"""Controllers read streams at the multiples of this on the wall clock, and owners push a little
later. So a session's calls share one write to each viewer. Clocks that disagree cost a tick."""
ENDED_S = 90.0
"""The text of a call that has committed is kept this long, for a viewer who was reconnecting. One
whose last push was lost learns of that only when its poll ends, and an outage may come on top."""
TEXT_CHARS_MAX = 1_000_000
"""Past this, the older half of a call's text is forgotten."""
_PIECES_MAX = 1024
_REASONING_MASK, _TOOL_MASK = 0x5BD1E995, 0x9E3779B9


def after(position: Position, delta: Delta) -> Position:
    """Each kind has its own mask, so the same words as reasoning have another checksum."""
    offset, digest = position
    if isinstance(delta, str):
        return offset + len(delta), crc32(delta.encode(), digest)
    if type(delta) is ToolDelta:
        text = delta.name + delta.arguments
        data, mask = (delta.id + text).encode(), _TOOL_MASK
    else:
        assert type(delta) is Reasoning
        data, mask = (text := delta.text).encode(), _REASONING_MASK
    return offset + len(text), crc32(data, digest ^ mask) ^ mask


def joined(deltas: list[Delta]) -> list[Delta]:
    """Join the neighbours that are of one part."""
    if len(deltas) < 2:
        return deltas
    runs = (list(run) for _, run in groupby(deltas, part_of))
    return [with_text(run[0], "".join(map(text_in, run))) for run in runs]


def _split(delta: Delta, count: int) -> tuple[Delta, Delta] | None:
    """None: that would cut a tool's name."""
    text = text_in(delta)
    if (count := count - (len(delta) - len(text))) < 0:
        return None
    rest = ToolDelta(delta.index, "", "", "") if isinstance(delta, ToolDelta) else delta
    return with_text(delta, text[:count]), with_text(rest, text[count:])


class LiveText:
    __slots__ = ("_chars_max", "_indexed", "_pieces", "_room", "before", "end", "last", "start")
    start: Position
    """Not `START`, once the oldest text has been forgotten."""
    end: Position
    last: Delta
    before: Position | None
    """Where `last` begins. Nearly every reader lacks just that piece. None: it is not known."""

    def __init__(self, start: Position = START, chars_max: int = TEXT_CHARS_MAX) -> None:
        self._chars_max = chars_max
        self._become(start, [])

    @property
    def _positions(self) -> list[Position]:
        """Of each piece's start, and of the end. Most texts never need them."""
        positions = self._indexed
        for delta in self._pieces[len(positions) - 1 :]:
            positions.append(after(positions[-1], delta))
        return positions

    def append(self, delta: Delta) -> None:
        if (end := after(before := self.end, delta))[0] == before[0]:
            return
        self.before, self.last, self.end = before, delta, end
        self._pieces.append(delta)
        self._room -= 1
        if end[0] > self._chars_max and end[0] - self.start[0] > self._chars_max:
            self._forget_before(end[0] - self._chars_max // 2)
        elif self._room < 0:
            self._become(self.start, joined(self._pieces))

    def read(self, position: Position) -> tuple[Position, list[Delta]]:
        """What follows `position`, and where that begins. If the reader has no start of this text,
        or one that has been forgotten, that is all of it."""
        if position == self.before:
            return position, [self.last]
        if (rest := self._rest(position)) is None:
            position, rest = self.start, self._pieces[:]
        return position, joined(rest)

    def merge(self, position: Position, delta: Delta) -> bool:
        """Take a piece of a newer copy. False: it does not join on to this text."""
        if position == self.end:
            self.append(delta)
        elif self._rest(position) is None:
            return False
        elif self._rest(after(position, delta)) is None:  # Otherwise it is here already.
            self._become(self.start, [*self._cut(position[0])[0], delta])
        return True

    def complete(self, message: dict[str, Any]) -> None:
        """Make it say what the committed reply does. If it is a start of that, it only grows."""
        if reduce(after, whole := deltas_of(message), START) == self.end:
            return
        rest = _missing(self._pieces, whole) if self.start == START else None
        if rest is not None:
            for delta in rest:
                self.append(delta)
        else:
            self._become(START, whole)

    def parts(self) -> list[Delta]:
        """All that it has of the reasoning, the text and each tool call, in one piece each."""
        return _by_part(self._pieces)

    def _rest(self, position: Position) -> list[Delta] | None:
        positions = self._positions
        at = bisect_right(positions, position) - 1
        if at >= 0 and positions[at] == position:
            return self._pieces[at:]
        if not positions[0][0] < position[0] < self.end[0]:
            return None
        before, rest = self._cut(position[0])
        return rest if after(positions[len(before) - 1], before[-1]) == position else None

    def _cut(self, offset: int) -> tuple[list[Delta], list[Delta]]:
        """The pieces before and after an offset. A tool's name stays whole, before it."""
        pieces, at = self._pieces, bisect_right(self._positions, (offset + 1, -1)) - 1
        if not (count := offset - self._positions[at][0]):
            return pieces[:at], pieces[at:]
        if (halves := _split(pieces[at], count)) is None:
            return pieces[: at + 1], pieces[at + 1 :]
        return [*pieces[:at], halves[0]], [halves[1], *pieces[at + 1 :]]

    def _forget_before(self, offset: int) -> None:
        before, rest = self._cut(offset)
        self._become(after(self._positions[len(before) - 1], before[-1]), rest)

    def _become(self, start: Position, pieces: list[Delta]) -> None:
        self.start, self.before, self._pieces, self._indexed = start, None, pieces, [start]
        self.end, self._room = self._positions[-1] if pieces else start, _PIECES_MAX


def _by_part(deltas: list[Delta]) -> list[Delta]:
    parts: dict[object, list[Delta]] = {}
    for delta in deltas:
        parts.setdefault(part_of(delta), []).append(delta)
    return [joined(run)[0] for run in parts.values()]


def _missing(shown: list[Delta], whole: list[Delta]) -> list[Delta] | None:
    """What must be added to each part. None: some part began otherwise."""
    begun, rest = {part_of(delta): delta for delta in _by_part(shown)}, list[Delta]()
    for delta in whole:
        if (first := begun.pop(part_of(delta), None)) is None:
            rest.append(delta)
        elif (halves := _split(delta, len(first))) and after(START, halves[0]) == after(
            START, first
        ):
            rest.append(halves[1])
        else:
            return None
    return None if begun else rest
