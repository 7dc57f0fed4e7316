"""When agents waited in a run with faults, from the records that `stoker bench --keep` leaves.

    python benchmarks/fault_waits.py OUT

The report lays a step's whole overhead to each fault whose window the step touches, and a long step
touches several. Here the overhead has three parts: the wait before the first attempt, the time that
is lost by redoing the step, and the wait after its service. A wait counts for each window that it
touches itself, and redoing for the one in which the last attempt starts. Times are in seconds from
the fault's start.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from stoker.bench.analysis import timings
from stoker.bench.analysis.evidence import first_of, read_evidence
from stoker.bench.analysis.expectations import expect, step_names
from stoker.bench.analysis.findings import overlapping
from stoker.bench.planning.layout import usable_cores
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import Seen
from stoker.bench.runs import Course

FIELDS = "begins_s,ends_s,wait_s,part,name"
PARTS = "before", "redoing", "after"
LIMITS_S = 2, 4, 10


def read_waits(course, records, shares, share):
    """A row for each part of each step that was served. They add up to the step's overhead."""
    evidence, clock = read_evidence(course, records, share, shares), timings.Clock(course)
    asked = np.unique(evidence.seen(Seen.ASKED)["step"])
    expected = expect(WorkPlan(course.job.scenario), asked, False)
    turns, _ = timings.turn_times(evidence, expected, clock)
    steps = timings.step_times(evidence, expected, clock, turns)
    served = np.isfinite(steps["overhead_s"])
    steps, ids = steps[served], expected.steps[served]
    tried_s = clock.at_s(first_of(evidence.starts, "at", ids, 0))
    started_s = clock.at_s(first_of(timings._winners(evidence), "started_at", ids, 0))
    resolved_s, overhead_s = steps["resolved_s"], steps["overhead_s"]
    ended_s = np.minimum(started_s + steps["service_s"], resolved_s)
    after_s = np.minimum(clock.live_s(resolved_s) - clock.live_s(ended_s), overhead_s)
    redoing_s = np.clip(clock.live_s(started_s) - clock.live_s(tried_s), 0, overhead_s - after_s)
    parts = [
        (steps["issued_s"], tried_s, overhead_s - redoing_s - after_s),
        (started_s, started_s, redoing_s),
        (ended_s, resolved_s, after_s),
    ]
    rows = [[*part, np.full(len(ids), n), steps["name"]] for n, part in enumerate(parts)]
    return np.rec.fromarrays(np.hstack(rows), names=FIELDS)


def show(course, struck, waits):
    window = begins_s, ends_s = timings.fault_window(course, struck)
    own = overlapping(waits, "begins_s", "ends_s", [window])
    names = step_names(WorkPlan(course.job.scenario))
    print(struck.do, struck.target or "", *((own["wait_s"] > s).sum() for s in LIMITS_S), end="")
    for n, part in enumerate(PARTS):
        if (it := np.sort(own[own["part"] == n], order="wait_s")[-1])["wait_s"] > 0.01:
            span = f"{it['begins_s'] - begins_s:.1f} to {it['ends_s'] - begins_s:.1f}"
            print(f"; {it['wait_s']:.2f} {part} {names[int(it['name'])]} ({span})", end="")
    print()
    if struck.target == "ledger":
        back_s = (
            waits["ends_s"][waits["part"] == PARTS.index("after")] - ends_s + timings.AFTER_FAULT_S
        )
        counts, _ = np.histogram(back_s, range(11))
        print(f" served {back_s[back_s > 0].min(initial=np.inf):.1f} s after its restart:", *counts)


if __name__ == "__main__":
    path = max(Path(sys.argv[1]).glob("run-*/course.json"), key=lambda path: path.stat().st_mtime)
    course, parts = msgspec.json.decode(path.read_bytes(), type=Course), usable_cores() | 1
    with ProcessPoolExecutor(parts) as pool:
        read = partial(read_waits, course, path.with_name("records"), parts)
        waits = np.concatenate(list(pool.map(read, range(parts))))
    print(f"fault, waits over {LIMITS_S} s; the longest of each part")
    for struck in course.struck:
        show(course, struck, waits)
