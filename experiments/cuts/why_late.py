"""Says where steps lost their time around each fault, from the records of a run with `--keep`.

    python experiments/cuts/why_late.py OUT [FAULT [SECONDS]]

With a fault's number, it also shows that fault's course in rows of so many seconds.
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from stoker.bench.analysis.evidence import count_of, first_of, read_evidence
from stoker.bench.analysis.expectations import expect, step_names
from stoker.bench.analysis.timings import Clock, _winners, fault_window, step_times, turn_times
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import Seen
from stoker.bench.runs import Course

PARTS = 3


def table(course, records, part):
    evidence, clock = read_evidence(course, records, part, PARTS), Clock(course)
    asked = np.unique(evidence.seen(Seen.ASKED)["step"])
    expected = expect(WorkPlan(course.job.scenario), asked, False)
    rows = step_times(evidence, expected, clock, turn_times(evidence, expected, clock)[0])
    steps, won = expected.steps, _winners(evidence)
    columns = {name: rows[name] for name in rows.dtype.names} | {
        "step": steps,
        "attempts": count_of(evidence.starts, steps),
        "instance": first_of(won, "instance", steps, -1),
        "started_s": clock.at_s(first_of(won, "started_at", steps, np.inf)),
        "engine_s": first_of(won, "waited_s", steps, 0),
        "queued_s": first_of(evidence.deliveries, "waited_s", steps, 0),
    }
    found = np.rec.fromarrays(list(columns.values()), names=list(columns))
    return found[np.isfinite(found.resolved_s)]


def load(out):
    folder = max(Path(out).glob("run-*"), key=lambda path: path.stat().st_mtime)
    course = msgspec.json.decode((folder / "course.json").read_bytes(), type=Course)
    if not (saved := folder / "steps.npy").exists():
        with ProcessPoolExecutor(PARTS) as pool:
            parts = pool.map(partial(table, course, folder / "records"), range(PARTS))
            np.save(saved, np.concatenate(list(parts)))
    return course, np.load(saved).view(np.recarray)


def is_short(steps):
    return (steps.warm_s > 0) & (steps.warm_s <= 2)


def is_late(steps):
    return is_short(steps) & (steps.time_s > 3 * steps.service_s)


def cause(step, names):
    after_s = min(step.resolved_s - step.started_s - step.service_s, step.overhead_s)
    parts = {
        "engine's queue": step.engine_s,
        "gate, queue or slices": step.queued_s,
        "after its end": after_s,
        "an earlier attempt" if step.attempts > 1 else "before it came": step.overhead_s - after_s,
    }
    cold = "cold " * bool(step.cached_tokens < step.known_tokens - 2000)
    return f"{cold}{names[step['name']]}: {max(parts, key=parts.get)}"


def course_of(steps, begins_s, ends_s, row_s):
    print("second resolved/s late% of tools, models; misses%; waits of models, tools p50 p99")
    for at_s in np.arange(begins_s - 2 * row_s, ends_s, row_s):
        issued = steps[(steps.issued_s >= at_s) & (steps.issued_s < at_s + row_s)]
        resolved = ((steps.resolved_s >= at_s) & (steps.resolved_s < at_s + row_s)).sum()
        models, tools = issued[issued["name"] == 0], issued[issued["name"] > 0]
        late = [
            100 * is_late(each).sum() / max(is_short(each).sum(), 1) for each in (tools, models)
        ]
        missed = 100 - 100 * models.cached_tokens.sum() / max(models.known_tokens.sum(), 1)
        waits = [
            np.percentile([0, *(each.time_s - each.service_s)], [50, 99]).round(2)
            for each in (models, tools)
        ]
        print(f"{at_s - begins_s:6.1f} {resolved / row_s:7.0f}", end=" ")
        print(f"{late[0]:5.1f} {late[1]:5.1f} {missed:5.1f}", *waits)


def main(out, chosen=None, row_s=2):
    np.set_printoptions(suppress=True)
    course, steps = load(out)
    names = step_names(WorkPlan(course.job.scenario))
    for number, struck in enumerate(course.struck):
        if chosen not in (None, str(number)):
            continue
        begins_s, ends_s = fault_window(course, struck)
        issued = steps[(steps.issued_s >= begins_s) & (steps.issued_s < ends_s)]
        short, late = issued[is_short(issued)], issued[is_late(issued)]
        print(
            f"{number}: {struck.do} {struck.target or ''} at {begins_s:.0f} s: p99 "
            f"{np.percentile(short.time_s / short.service_s, 99):.2f}, "
            f"{len(late) / len(short):.2%} of {len(short)} short steps late"
        )
        for why, count in Counter(cause(step, names) for step in late).most_common(7):
            print(f"    {count / len(short):6.2%} {why}")
        during = steps[(steps.resolved_s >= begins_s) & (steps.issued_s < ends_s)]
        since_s = np.maximum(during.issued_s, begins_s)
        waited_s, worst = during.resolved_s - since_s - during.service_s, {}
        for index in np.argsort(-waited_s)[:3000]:
            worst.setdefault(cause(during[index], names), round(float(waited_s[index]), 1))
        print("    longest waits since the fault:", dict(list(worst.items())[:5]))
        if chosen:
            course_of(steps, begins_s, ends_s + 20, float(row_s))


if __name__ == "__main__":
    main(*sys.argv[1:])
