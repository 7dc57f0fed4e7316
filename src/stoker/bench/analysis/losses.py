"""Where the slowest turns lost their time. Only the rig records this."""

from pathlib import Path

import numpy as np

from stoker.bench.analysis.evidence import Array, first_of, row_type
from stoker.bench.analysis.figures import Figures, rounded, slowdowns
from stoker.bench.records import RowLayout
from stoker.bench.runs import Course

CAUSES = (
    "admission", "gate", "controller_queue", "slices", "engine_queue", "host_load", "own_miss",
    "others_prefill", "shared_decoding", "sandboxes", "commits", "unfinished_step",
)  # fmt: skip
(
    ADMISSION, GATE, CONTROLLER_QUEUE, SLICES, ENGINE_QUEUE, HOST_LOAD, OWN_MISS,
    OTHERS_PREFILL, SHARED_DECODING, SANDBOXES, COMMITS, UNFINISHED_STEP,
) = range(len(CAUSES))  # fmt: skip

LOSSES = RowLayout("losses", {"step": "q", **dict.fromkeys(CAUSES, "d"), "at": "d"})
"""The seconds that a turn lost, along the chain of steps that ended last. `step` is its opening
call, and `at` is when it was let in. The time before that is for the reader to add."""


def read_losses(course: Course, turns: Array, records: Path) -> Array:
    """A row for each of `turns`, and a column for each cause."""
    found = (np.fromfile(path, row_type(LOSSES)) for path in records.glob(f"*{LOSSES.suffix}"))
    rows = np.concatenate([np.empty(0, row_type(LOSSES)), *found])
    rows = np.sort(rows[rows["at"] > 0], order="step")
    lost = np.column_stack([first_of(rows, cause, turns["step"], 0.0) for cause in CAUSES])
    let_in_s = first_of(rows, "at", turns["step"], course.ended_at) - course.epoch_at
    lost[:, ADMISSION] = let_in_s - turns["asked_s"]
    return lost


def by_cause(values: Array) -> Figures:
    """To three decimal places, largest first, and without zeros."""
    pairs = zip(CAUSES, values.round(3).tolist(), strict=True)
    return {cause: value for cause, value in sorted(pairs, key=lambda pair: -pair[1]) if value}


def slowest_turns(turns: Array, lost: Array) -> Figures | None:
    """Those at or above `slowdown.p99`. Each counts alike in the shares, however long it is."""
    if not len(turns):
        return None
    slowest = slowdowns(turns) >= np.percentile(slowdowns(turns), 99)
    shares = lost[slowest] / np.maximum(np.abs(lost[slowest]).sum(axis=1, keepdims=True), 1e-9)
    return {
        "count": int(slowest.sum()),
        "floor_s_p50": rounded(np.median(turns["floor_s"][slowest])),
        "lost": by_cause(shares.mean(axis=0)),
    }
