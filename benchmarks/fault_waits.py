"""When agents waited in a run with faults, from the records that `stoker bench --keep` leaves.

    python benchmarks/fault_waits.py OUT

The report lays a step's whole overhead to each fault whose window the step touches, and a long step
touches several. Here a step has two waits, before its service and after it. Each counts for the
faults whose windows it touches itself. Times are in seconds from the fault's start.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from stoker.bench.analysis import timings
from stoker.bench.analysis.evidence import count_of, first_of, read_evidence
from stoker.bench.analysis.expectations import expect, step_names
from stoker.bench.analysis.findings import overlapping
from stoker.bench.planning.layout import usable_cores
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import Seen
from stoker.bench.runs import Course

FIELDS = "begins_s,ends_s,wait_s,after,name,attempts"


def read_waits(course, records, parts, part):
    """Two rows for each step that was served. Their `wait_s` add up to its overhead."""
    evidence, clock = read_evidence(course, records, part, parts), timings.Clock(course)
    expected = expect(
        WorkPlan(course.job.scenario), np.unique(evidence.seen(Seen.ASKED)["step"]), False
    )
    turns, _ = timings.turn_times(evidence, expected, clock)
    steps = timings.step_times(evidence, expected, clock, turns)
    served = np.isfinite(steps["overhead_s"])
    steps, ids = steps[served], expected.steps[served]
    started_s = clock.at_s(first_of(timings._winners(evidence), "started_at", ids, 0))
    ended_s = np.minimum(started_s + steps["service_s"], steps["resolved_s"])
    late_s = clock.live_s(steps["resolved_s"]) - clock.live_s(ended_s)
    late_s = np.minimum(late_s, steps["overhead_s"])
    before = steps["issued_s"], started_s, steps["overhead_s"] - late_s, np.zeros(len(ids))
    after = ended_s, steps["resolved_s"], late_s, np.ones(len(ids))
    about = steps["name"], count_of(evidence.starts, ids)
    return np.rec.fromarrays(np.hstack([[*before, *about], [*after, *about]]), names=FIELDS)


def show(course, struck, waits):
    window = begins_s, _ = timings.fault_window(course, struck)
    own, names = (
        overlapping(waits, "begins_s", "ends_s", [window]),
        step_names(WorkPlan(course.job.scenario)),
    )
    over = [int((own["wait_s"] > limit_s).sum()) for limit_s in (1, 2, 4, 10)]
    print(f"{struck.do} {struck.target or ''}: over 1, 2, 4, 10 s: {over}")
    for after, side in enumerate(("before", "after")):
        for it in np.sort(own[own["after"] == after], order="wait_s")[-1:]:
            span = f"{it['begins_s'] - begins_s:.1f} to {it['ends_s'] - begins_s:.1f}"
            print(
                f" {it['wait_s']:.2f} {side} {names[int(it['name'])]} x{it['attempts']:.0f}, {span}"
            )
    if struck.target == "ledger":
        back_s = waits["ends_s"][waits["after"] == 1] - (window[1] - timings.AFTER_FAULT_S)
        print(" results in each second from its return:", *np.histogram(back_s, range(13))[0])


if __name__ == "__main__":
    path = max(Path(sys.argv[1]).glob("run-*/course.json"), key=lambda path: path.stat().st_mtime)
    course, parts = msgspec.json.decode(path.read_bytes(), type=Course), usable_cores() | 1
    with ProcessPoolExecutor(parts) as pool:
        read = partial(read_waits, course, path.with_name("records"), parts)
        waits = np.concatenate(list(pool.map(read, range(parts))))
    for struck in course.struck:
        show(course, struck, waits)
