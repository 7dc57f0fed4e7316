"""Run many seeds, or explain one.

python -m tests.sim.campaign --first 0 --count 10000 --jobs 8
python -m tests.sim.campaign --first 417 --count 1
"""

import logging
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import click

from tests.sim.framed import run_framed_moving_trial, run_framed_trial
from tests.sim.moving import run_moving_trial
from tests.sim.trial import run_trial


def outcome(seed, run=run_trial):
    verdict = run(seed)
    verdict.counters["faults"] = len(verdict.faults)
    verdict.counters["futures_checked"] = len(verdict.evidence.resolved_at)
    return verdict.violations, verdict.counters


@click.command()
@click.option("--first", default=0)
@click.option("--count", default=1000)
@click.option("--jobs", default=2)
@click.option("--moves", is_flag=True, help="While shards move between cells.")
@click.option("--frames", is_flag=True, help="With the log in frames.")
def main(first, count, jobs, moves, frames):
    run = run_moving_trial if moves else run_trial
    if frames:
        run = run_framed_moving_trial if moves else run_framed_trial
    logging.disable(logging.WARNING)
    if count == 1:
        verdict = run(first)
        print(*verdict.faults, *map(": ".join, verdict.violations.items()), sep="\n")
        sys.exit(bool(verdict.violations))
    failures, counters, seeds = Counter(), Counter(), range(first, first + count)
    with ProcessPoolExecutor(jobs) as pool:
        outcomes = pool.map(outcome, seeds, [run] * count)
        for seed, (violations, counted) in zip(seeds, outcomes, strict=True):
            counters += counted
            failures.update(violations.keys())
            for kind, example in violations.items():
                print(f"seed {seed}: {kind}: {example[-400:]}", flush=True)
    print(f"reached: {dict(sorted(counters.items()))}")
    print(f"{count} seeds; failures: {dict(failures)}")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
