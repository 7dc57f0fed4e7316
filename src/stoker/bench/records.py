"""What clients, workflow code and stand-ins write down, for the checkers and the figures.

Rows go into memory-mapped files, so a row costs no system call and survives SIGKILL. Each ends
with its wall time, which is written last: a row without one was never finished.
"""

import mmap
import os
import struct
import tempfile
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

FORMAT = 1

SESSION_SHIFT, TURN_SHIFT, AGENT_SHIFT = 41, 27, 15
SESSIONS_MAX = 1 << 63 - SESSION_SHIFT
TURNS_MAX, AGENTS_MAX = 1 << SESSION_SHIFT - TURN_SHIFT, 1 << TURN_SHIFT - AGENT_SHIFT
WHOLE = (1 << AGENT_SHIFT) - 1
"""In place of a step's position: an agent's result, or for the planner the user's request."""
BIRTH = WHOLE - 1
"""Likewise: the start of an incarnation of the agent."""

_CHUNK_ROWS_LEAST, _CHUNK_ROWS_MAX = 1 << 6, 1 << 16
"""A table's files grow, since a process that serves one object writes only a few rows."""


def step_id(session: int, turn: int, agent: int = 0, position: int = 0) -> int:
    return session << SESSION_SHIFT | turn << TURN_SHIFT | agent << AGENT_SHIFT | position


class StepAddress(NamedTuple):
    session: int
    turn: int
    agent: int
    position: int


def place_of(step: int) -> StepAddress:
    turn, agent = (step >> TURN_SHIFT) % TURNS_MAX, (step >> AGENT_SHIFT) % AGENTS_MAX
    return StepAddress(step >> SESSION_SHIFT, turn, agent, step & WHOLE)


def digest(value: str, stamp: int = 0) -> int:
    return xxh3_64_intdigest(value.encode(), stamp) >> 1


class RowLayout(NamedTuple):
    """A kind of row: its fields, each with its `struct` code."""

    name: str
    fields: dict[str, str]

    @property
    def suffix(self) -> str:
        return f".{self.name}{FORMAT}"

    @property
    def row(self) -> struct.Struct:
        return struct.Struct("<" + "".join(self.fields.values()))


DELIVERIES = RowLayout(
    "deliveries", {"step": "q", "value": "q", "incarnation": "q", "waited_s": "f", "at": "d"}
)
"""An agent was given a value. `waited_s`: the step's time held on its host or in local queues."""

STARTS = RowLayout("starts", {"step": "q", "instance": "i", "holder": "i", "at": "d"})
"""A step's body began. `holder` is 0 for a stateless step, and else its fence plus 1."""

ENDS = RowLayout(
    "ends",
    {
        "step": "q",
        "instance": "i",
        "holder": "i",
        "finished": "i",
        "prompt_tokens": "i",
        "cached_tokens": "i",
        "waited_s": "f",
        "service_s": "f",
        "lag_s": "f",
        "started_at": "d",
        "at": "d",
    },
)
"""A step's body finished, or was aborted. `waited_s`: its time at a model server, less service."""
GOES_ON = -1
"""The `holder` of a request that went on with an interrupted reply."""

WORK = RowLayout(
    "work",
    {
        "step": "q",
        "instance": "i",
        "prefilled_tokens": "i",
        "loaded_tokens": "i",
        "busy_s": "f",
        "slot_s": "f",
        "started_at": "d",
        "at": "d",
    },
)
"""What a request that started cost its model server, as in the stand-ins' `Record`. `step` is 0
for one that only warmed a cache. `slot_s` runs from its start to its end."""

VISITS = RowLayout("visits", {"step": "q", "value": "q", "event": "i", "at": "d"})
"""What a client saw. `step` names a turn's opening call."""

MADE = RowLayout("made", {"step": "q", "mark": "q", "at": "d"})
"""A model server made a marked character of a streamed reply. `mark` is the reply's key XOR the
character's offset, and for the first character it is 0."""

VIEWED = RowLayout("viewed", MADE.fields)
"""A viewer got a marked character. `step` names the turn's opening call."""

SHOWN = RowLayout("shown", {"step": "q", "value": "q", "ended": "i", "at": "d"})
"""A digest of all that a viewer has of one reply. `step` is the first of its agent. `ended`: it
has since heard of something that can only come after the reply's commit."""

LAYOUTS = DELIVERIES, STARTS, ENDS, WORK, VISITS, MADE, VIEWED, SHOWN


class Seen(IntEnum):
    ASKED = 1
    REFUSED = 2
    """A value is the milliseconds until the next try. Only a client with no request to open its
    session gives one, since it never sees the moment of its admission."""
    ANSWERED = 3
    REFUSED_ADMITTED = 4
    REPEATED = 5
    """An answer came that had come before."""
    LOST = 6
    """A session or an answer that had been confirmed is gone."""
    REREAD = 7
    """An earlier answer was read again."""
    ADMITTED = 8
    """The request that opens the session was accepted."""
    LET_IN = 9
    """`--cap` let the turn through."""
    FIRST_TEXT = 10
    """The turn's viewer got its first text."""


class RowWriter:
    """One process's rows of one kind. A file is begun whenever a row needs one."""

    def __init__(self, folder: Path, layout: RowLayout) -> None:
        row = layout.row
        self._folder, self._suffix = folder, layout.suffix
        self._pack, self._row_bytes = row.pack_into, row.size
        self._offset = self._chunk_bytes = 0
        self._chunk: mmap.mmap

    def add(self, *row: float) -> None:
        if self._offset == self._chunk_bytes:
            self._open_chunk()
        self._pack(self._chunk, self._offset, *row)
        self._offset += self._row_bytes

    def _open_chunk(self) -> None:
        rows = min(32 * self._chunk_bytes // self._row_bytes, _CHUNK_ROWS_MAX)
        self._chunk_bytes = self._row_bytes * max(rows, _CHUNK_ROWS_LEAST)
        self._folder.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(suffix=self._suffix, dir=self._folder, delete=False) as f:
            f.truncate(self._chunk_bytes)
            self._chunk, self._offset = mmap.mmap(f.fileno(), self._chunk_bytes), 0


class RowAppender(RowWriter):
    """For a framework's agents, which may open no file. It has one, and a row costs a write."""

    def __init__(self, folder: str | Path, layout: RowLayout) -> None:
        Path(folder).mkdir(parents=True, exist_ok=True)
        made, path = tempfile.mkstemp(layout.suffix, dir=folder)
        os.close(made)
        self._file, self._row = os.open(path, os.O_WRONLY | os.O_APPEND), layout.row

    def add(self, *row: float) -> None:
        os.write(self._file, self._row.pack(*row))


class Recorder:
    """Not for use from two threads."""

    def __init__(self, folder: str | Path) -> None:
        self.deliveries = RowWriter(Path(folder), DELIVERIES)
        self.starts = RowWriter(Path(folder), STARTS)
        self.ends = RowWriter(Path(folder), ENDS)
        self.work = RowWriter(Path(folder), WORK)
        self.visits = RowWriter(Path(folder), VISITS)
        self.made = RowWriter(Path(folder), MADE)
        self.viewed = RowWriter(Path(folder), VIEWED)
        self.shown = RowWriter(Path(folder), SHOWN)
