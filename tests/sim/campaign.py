"""Run many seeds, or explain one.

python -m tests.sim.campaign --first 0 --count 10000 --jobs 8
python -m tests.sim.campaign --first 417 --count 1
"""

import logging
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import click

from tests.sim.trial import run_trial


def outcome(seed):
    verdict = run_trial(seed)
    verdict.counters["faults"] = len(verdict.faults)
    verdict.counters["futures_checked"] = len(verdict.evidence.resolved_at)
    return verdict.violations, verdict.counters


@click.command()
@click.option("--first", default=0)
@click.option("--count", default=1000)
@click.option("--jobs", default=2)
def main(first, count, jobs):
    logging.disable(logging.WARNING)
    if count == 1:
        verdict = run_trial(first)
        print(*verdict.faults, *map(": ".join, verdict.violations.items()), sep="\n")
        sys.exit(bool(verdict.violations))
    failures, counters, seeds = Counter(), Counter(), range(first, first + count)
    with ProcessPoolExecutor(jobs) as pool:
        for seed, (violations, counted) in zip(seeds, pool.map(outcome, seeds), strict=True):
            counters += counted
            failures.update(violations.keys())
            for kind, example in violations.items():
                print(f"seed {seed}: {kind}: {example[-400:]}", flush=True)
    print(f"reached: {dict(sorted(counters.items()))}")
    print(f"{count} seeds; failures: {dict(failures)}")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
