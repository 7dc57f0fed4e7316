"""Overlapping faults drawn from a seed, on real processes. The tests play one seed; this, many.

python -m tests.faults.storm OUT --first 100 --count 40 --jobs 4
"""

import argparse
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from tests.faults.playing import EVERY, fault, play

TARGETS = ("host", "host", "sandbox", "sandbox", "model", "global", "ledger-leader", "ledger")


def draw(seed):
    """At most one disk is lost: a second, before the first is caught up, is a lost majority."""
    rng = Random(seed)

    def when():
        return round(rng.uniform(1, 22), 2)

    def length():
        return round(rng.choice([0.1, 1, 1.5, 3.3, 4.5, 7]) * rng.uniform(0.8, 1.2), 2)

    faults = [
        fault(when(), "split", for_s=length(), count=0.3),
        fault(when(), rng.choice(["wipe", "rollback"]), rng.choice(TARGETS[-2:]), length()),
    ]
    for _ in range(12):
        do, count = (
            rng.choice(["kill", "pause", "isolate", "mute"]),
            rng.choice([1, 1, 1, 2, EVERY]),
        )
        faults.append(fault(when(), do, rng.choice(TARGETS), length(), count))
    return sorted(faults, key=lambda each: each["at_s"])


def judge(out, seed):
    try:
        report = play(out / str(seed), *draw(seed), seed=seed)
    except AssertionError as error:
        print(f"seed {seed} FAILED, see {out / str(seed)}: {error}", flush=True)
        return False
    shutil.rmtree(out / str(seed))
    turns, stall_s = report["turns"]["finished"], report["longest_stall_s"]
    print(f"seed {seed}: {turns} turns, longest stall {stall_s:.1f} s", flush=True)
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    for name in ("--first", "--count", "--jobs"):
        parser.add_argument(name, type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.count)
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = sum(pool.map(lambda seed: judge(options.out, seed), seeds))
    print(f"{passed} of {len(seeds)} seeds passed")
    raise SystemExit(passed < len(seeds))


if __name__ == "__main__":
    main()
