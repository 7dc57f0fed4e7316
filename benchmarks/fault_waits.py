"""When agents waited in a run with faults, from the records that `stoker bench --keep` leaves.

    python benchmarks/fault_waits.py OUT

The report lays a step's whole overhead to each fault whose window the step touches, and a long step
touches several. Here the overhead has three parts: the wait before the first attempt, the time that
is lost by redoing the step, and the wait after its service. A wait counts for each window that it
touches itself, and redoing for the one in which the last attempt starts. Times are in seconds from
the fault's start. With several kinds of session, each has a line of its own, since a gateway's
clients have no session to take over. The last line is of the times that no fault touched.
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
from stoker.bench.records import SESSION_SHIFT, Seen
from stoker.bench.runs import Course

FIELDS = "begins_s,ends_s,wait_s,part,name,kind,session"
PARTS = "before", "redoing", "after"
LIMITS_S = 0.3, 1, 4, 10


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
    whose = steps["name"], steps["kind"], ids >> SESSION_SHIFT
    rows = [[*part, np.full(len(ids), n), *whose] for n, part in enumerate(parts)]
    return np.rec.fromarrays(np.hstack(rows), names=FIELDS)


def show_longest(course, title, waits, begins_s):
    names = step_names(WorkPlan(course.job.scenario))
    print(title, *((waits["wait_s"] > s).sum() for s in LIMITS_S), end="")
    for n, part in enumerate(PARTS):
        for it in np.sort(waits[waits["part"] == n], order="wait_s")[-1:]:
            if it["wait_s"] > 0.01:
                span = f"{it['begins_s'] - begins_s:.1f} to {it['ends_s'] - begins_s:.1f}"
                print(f"; {it['wait_s']:.2f} {part} {names[int(it['name'])]} ({span})", end="")
    print()


def show_kinds(course, title, waits, begins_s):
    show_longest(course, title, waits, begins_s)
    for number, kind in enumerate(kinds := course.job.scenario.kinds):
        if len(kinds) > 1:
            show_longest(course, f"  {kind.name}", waits[waits["kind"] == number], begins_s)


def show_calm(course, waits):
    windows = [timings.fault_window(course, struck) for struck in course.struck]
    calm = waits[waits["begins_s"] > course.job.scenario.run.warmup_s / 2]
    for begins_s, ends_s in windows:
        calm = calm[(calm["ends_s"] < begins_s) | (calm["begins_s"] > ends_s)]
    show_longest(course, "no fault", calm, 0)


def show(course, struck, waits):
    window = begins_s, ends_s = timings.fault_window(course, struck)
    own = overlapping(waits, "begins_s", "ends_s", [window])
    show_kinds(course, f"{struck.do} {struck.target or ''}", own, begins_s)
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
    show_calm(course, waits)
