"""The records of some of a run's sessions, as arrays sorted by step and then by time."""

from collections.abc import Sequence
from dataclasses import dataclass
from dataclasses import field as attribute
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stoker.bench.records import (
    AGENT_SHIFT,
    DELIVERIES,
    ENDS,
    MADE,
    SESSION_SHIFT,
    SHOWN,
    STARTS,
    VIEWED,
    VISITS,
    WORK,
    RowLayout,
    Seen,
)
from stoker.bench.runs import Course

Array = NDArray[Any]

_WRITTEN = 1e-200
"""A row's time is below this until its last byte is written."""


def row_type(layout: RowLayout) -> np.dtype[Any]:
    return np.dtype([(name, f"<{code}") for name, code in layout.fields.items()])


@dataclass(slots=True)
class SessionRecords:
    deliveries: Array
    starts: Array
    ends: Array
    visits: Array
    work: Array
    """In no order. Requests that only warm a cache count as session 0's."""
    skew_s: float = 0.0
    """Times from different processes that are closer than this prove no order."""
    lost_at: Sequence[float] = ()
    """When a machine was lost together with its last records."""
    made: Array = attribute(default_factory=lambda: np.empty(0, row_type(MADE)))
    viewed: Array = attribute(default_factory=lambda: np.empty(0, row_type(VIEWED)))
    shown: Array = attribute(default_factory=lambda: np.empty(0, row_type(SHOWN)))
    """These three are in no order."""

    def __post_init__(self) -> None:
        self.deliveries, self.starts, self.ends, self.visits = (
            rows[np.lexsort((rows["at"], rows["step"]))]
            for rows in (self.deliveries, self.starts, self.ends, self.visits)
        )

    def seen(self, event: Seen) -> Array:
        rows: Array = self.visits[self.visits["event"] == event]
        return rows

    def resolved_at(self, steps: Array) -> Array:
        """When each was first delivered. Infinity: never."""
        return first_of(self.deliveries, "at", steps, np.inf)

    @property
    def finishes(self) -> Array:
        rows: Array = self.ends[self.ends["finished"] == 1]
        return rows


def read_evidence(course: Course, folder: Path, part: int = 0, parts: int = 1) -> SessionRecords:
    """Of the sessions whose number leaves the remainder `part`, from the files under `folder`."""

    def read(layout: RowLayout) -> Array:
        found = [np.empty(0, row_type(layout))]
        for path in sorted(folder.rglob(f"*{layout.suffix}")):
            rows = np.fromfile(path, row_type(layout))
            mine = (rows["step"] >> SESSION_SHIFT) % parts == part
            rows = rows[mine & (rows["at"] > _WRITTEN)]
            if readings := course.clocks.get(path.parent.name):
                shown, ahead_s = zip(*((each.at, each.ahead_s) for each in readings), strict=True)
                for name in layout.fields.keys() & {"at", "started_at"}:
                    rows[name] -= np.interp(rows[name], shown, ahead_s)
            found.append(rows)
        return np.concatenate(found)

    starts = read(STARTS)
    if course.skew_s:
        # Other machines work on after the run, and their last records are copied at different
        # moments. A later start may have been copied without the delivery that came before it.
        starts = starts[starts["at"] <= course.ended_at - course.skew_s]
    return SessionRecords(
        read(DELIVERIES),
        starts,
        read(ENDS),
        read(VISITS),
        read(WORK),
        course.skew_s,
        course.records_lost_at,
        read(MADE),
        read(VIEWED),
        read(SHOWN),
    )


def first_of(rows: Array, field: str, steps: Array, default: float) -> Array:
    """For each of `steps`, that field of its first row."""
    if not len(rows):
        return np.full(len(steps), default)
    index = np.minimum(np.searchsorted(rows["step"], steps), len(rows) - 1)
    return np.where(rows["step"][index] == steps, rows[field][index], default)


def with_agent(rows: Array) -> Array:
    """Each row's value, mixed with its session, turn and agent."""
    mixed: Array = rows["value"] ^ rows["step"] >> AGENT_SHIFT
    return mixed


def count_of(rows: Array, steps: Array) -> Array:
    counts: Array = np.searchsorted(rows["step"], steps, "right") - np.searchsorted(
        rows["step"], steps
    )
    return counts


def repeats(rows: Array, *fields: str) -> Array:
    """The rows that agree in all these fields with one that was recorded earlier."""
    ordered = rows[np.lexsort([rows[field] for field in ("at", *reversed(fields))])]
    same = np.logical_and.reduce([ordered[field][1:] == ordered[field][:-1] for field in fields])
    later: Array = ordered[1:][same]
    return later
