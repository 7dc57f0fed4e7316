"""CPU and a step's overhead under five ways of batching, within one run of the benchmark.

    python experiments/wakeups/alternate.py OUT      (while `stoker bench --out OUT` is steady)

`modes.patch`, on commit 345ccb0, changes the way every 2 s of the wall clock, so that a machine's
drift falls on all alike. 0: none. 1: a worker holds all long results until 3 ms before the beat.
2: every node holds its results too. 3: as 2, with 2 ms. 4: as 2, and calls wait for the batch.
"""

import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil

from stoker.bench.analysis.evidence import first_of, row_type
from stoker.bench.records import DELIVERIES, ENDS

MODES, MODE_S, ROUNDS = 5, 2, 10


def roles(out):
    found = {}
    for process in psutil.process_iter(["cmdline"]):
        words = process.info["cmdline"] or []
        if any(f"{out}/" in word for word in words):
            if any("forker_main" in word for word in words):
                found[process.pid] = "workers"
            elif words[-1].startswith("host-"):
                found[process.pid] = "hosts"
            elif words[-1].startswith("instances-"):
                found[process.pid] = words[-1]
    return found


def cpu_s(role_of):
    total = Counter()
    for pid, role in role_of.items():
        total[role] += int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
    return total


def read(out, layout):
    files = out.rglob(f"*{layout.suffix}")
    rows = np.concatenate([np.fromfile(path, row_type(layout)) for path in files])
    rows = rows[rows["at"] > 1]
    return rows[np.lexsort((rows["at"], rows["step"]))]


def spread(seconds):
    return f"{np.nanmean(seconds) * 1e3:.1f}/{np.nanpercentile(seconds, 99) * 1e3:.1f}"


def main(out):
    role_of, used = roles(out), [Counter() for _ in range(MODES)]
    time.sleep(-time.time() % (MODES * MODE_S))
    began_at, before = time.time(), cpu_s(role_of)
    for turn in range(MODES * ROUNDS):
        time.sleep(began_at + MODE_S * (turn + 1) - time.time())
        after = cpu_s(role_of)
        used[turn % MODES] += after - before
        before = after
    ended_at = time.time()
    time.sleep(1)
    deliveries, ends = read(out, DELIVERIES), read(out, ENDS)
    ends = ends[(ends["prompt_tokens"] == 0) & (ends["at"] > began_at) & (ends["at"] < ended_at)]
    steps, started_at = ends["step"], ends["started_at"]
    issued_at = first_of(deliveries, "at", steps - 1, np.nan)
    start_s = started_at - issued_at - first_of(deliveries, "waited_s", steps, 0)
    finish_s = first_of(deliveries, "at", steps, np.nan) - started_at - ends["service_s"]
    for mode, seconds in enumerate(used):
        cores = {role: round(s / (MODE_S * ROUNDS), 3) for role, s in seconds.items()}
        starts = start_s[(started_at // MODE_S % MODES == mode) & (started_at > began_at)]
        finishes = finish_s[ends["at"] // MODE_S % MODES == mode]
        print(mode, cores, f"tools, mean/p99 ms: start {spread(starts)} finish {spread(finishes)}")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
