"""All that the report needs of a run's sessions, gathered a part at a time."""

from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial, reduce
from math import ceil
from multiprocessing import get_context
from operator import add
from pathlib import Path

import numpy as np

from stoker.bench.analysis.checkers import CHECKERS, repeated_runs
from stoker.bench.analysis.evidence import Array, SessionRecords, read_evidence
from stoker.bench.analysis.expectations import expect
from stoker.bench.analysis.timings import Clock, fault_window, step_times, token_lags, turn_times
from stoker.bench.analysis.utilisation import Utilisation, utilisation
from stoker.bench.planning.layout import usable_cores
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import AGENT_SHIFT, SESSION_SHIFT, TURN_SHIFT, WHOLE, Seen
from stoker.bench.runs import Course

_PART_BYTES = 64 << 20
_MOMENTS = 1000


@dataclass(slots=True)
class RunFindings:
    turns: Array
    """Those that were outstanding in the window, or in a fault's."""
    steps: Array
    """Likewise."""
    stalls: Array
    """Those in a fault's window."""
    utilisation: Utilisation
    pending: Array
    """The number of pending futures, at evenly spaced moments of the window."""
    violations: dict[str, Array]
    repeated_runs: int
    standin_lags_s: Array
    """How late each reply was, but for those that fell due during a `pause` fault."""
    token_lags: Array
    opened_at: Array
    made_old_at: Array
    """When each starting session was opened before the run, and when each had its history."""


def overlapping(
    rows: Array, begins: str, ends: str, windows: Iterable[tuple[float, float]]
) -> Array:
    """The rows whose time from one field to the other touches any of the windows."""
    touches = np.zeros(len(rows), bool)
    for begins_s, ends_s in windows:
        touches |= (rows[begins] < ends_s) & (rows[ends] >= begins_s)
    found: Array = rows[touches]
    return found


def find(course: Course, records: Path) -> RunFindings:
    cores = usable_cores()
    size = sum(path.stat().st_blocks * 512 for path in records.rglob("*"))
    parts = ceil(size / _PART_BYTES)
    if parts <= 1:
        return examine(course, read_evidence(course, records))
    parts = min(parts, 3 * cores) | 1  # Seats come in round numbers; an odd stride mixes them.
    examine_part = partial(_examine_part, course, records, parts)
    if cores == 1:
        found = list(map(examine_part, range(parts)))
    else:
        with ProcessPoolExecutor(min(parts, cores), get_context("spawn")) as pool:
            found = list(pool.map(examine_part, range(parts)))
    return merge(found)


def merge(found: Sequence[RunFindings]) -> RunFindings:
    return RunFindings(
        np.sort(np.concatenate([part.turns for part in found]), order="step"),
        np.concatenate([part.steps for part in found]),
        np.concatenate([part.stalls for part in found]),
        reduce(add, (part.utilisation for part in found)),
        np.sum([part.pending for part in found], axis=0),
        {
            name: np.concatenate([part.violations[name] for part in found])
            for name in found[0].violations
        },
        sum(part.repeated_runs for part in found),
        np.concatenate([part.standin_lags_s for part in found]),
        np.concatenate([part.token_lags for part in found]),
        np.concatenate([part.opened_at for part in found]),
        np.concatenate([part.made_old_at for part in found]),
    )


def _examine_part(course: Course, records: Path, parts: int, part: int) -> RunFindings:
    return examine(course, read_evidence(course, records, part, parts))


def examine(course: Course, evidence: SessionRecords) -> RunFindings:
    run, clock, plan = course.job.scenario.run, Clock(course), WorkPlan(course.job.scenario)
    checked = not course.job.rig
    expected = expect(plan, np.unique(evidence.seen(Seen.ASKED)["step"]), checked)
    turns, stalls = turn_times(evidence, expected, clock)
    steps = step_times(evidence, expected, clock, turns)

    firsts = (expected.steps & WHOLE == 0) & (expected.steps % (1 << TURN_SHIFT) >> AGENT_SHIFT > 0)
    returned_s = clock.at_s(evidence.resolved_at(expected.steps[firsts] | WHOLE))
    issued_s = np.concatenate([steps["issued_s"], steps["issued_s"][firsts]])
    resolved_s = np.maximum(issued_s, np.concatenate([steps["resolved_s"], returned_s]))
    moments = np.linspace(run.warmup_s, run.window_end_s, _MOMENTS)
    issued, resolved = (np.searchsorted(np.sort(at), moments) for at in (issued_s, resolved_s))

    models = evidence.finishes[evidence.finishes["prompt_tokens"] > 0]
    for pause in (struck for struck in course.struck if struck.do == "pause"):
        models = models[(models["at"] < pause.began_at) | (models["at"] > pause.ended_at)]
    faults = [fault_window(course, struck) for struck in course.struck]
    opened_at, answered_at = (
        rows["at"][rows["step"] >> SESSION_SHIFT < plan.stored().start]
        for rows in map(evidence.seen, (Seen.ADMITTED, Seen.ANSWERED))
    )
    windows = [(run.warmup_s, run.window_end_s), *faults]
    return RunFindings(
        overlapping(turns, "asked_s", "done_s", windows),
        overlapping(steps, "issued_s", "resolved_s", windows),
        overlapping(stalls, "begins_s", "ends_s", faults),
        utilisation(evidence, expected, clock, plan),
        issued - resolved,
        {name: checker(evidence, expected) for name, checker in CHECKERS.items() if checked},
        repeated_runs(evidence, course.ended_at),
        models["lag_s"],
        token_lags(evidence, expected, clock),
        opened_at[opened_at < course.epoch_at],
        answered_at[answered_at < course.epoch_at],
    )
