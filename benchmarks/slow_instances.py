"""How soon work leaves an instance that has become five times slower, and how soon it returns.

    python benchmarks/slow_instances.py model --scenario peak --scale 0.03 --seeds 1 2 3

It is simulated, in the rig. A victim's share is its starts over the mean of the other instances',
in the ten seconds that follow each moment. It is avoided once that is under a third, and trusted
again once it is over two thirds. "Slow steps" are all that it started while it was slow.
"""

import argparse
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from stoker.bench.analysis.evidence import read_evidence
from stoker.bench.harness import run_job
from stoker.bench.kit import instance_index
from stoker.bench.runs import Course, make_job

WINDOW_S = 10


def play(args: argparse.Namespace, seed: int, out: Path) -> str:
    began_s, ended_s = args.at_s, args.at_s + args.for_s
    fault = f'{{at_s={began_s}, do="slow", target="{args.target}", for_s={args.for_s}}}'
    run = [f"warmup_s={began_s}", f"measure_s={args.for_s + args.after_s}", "drain_s=0"]
    sets = [f"faults=[{fault}]", "load.bursts=[]", *(f"run.{each}" for each in run), *args.set]
    job = make_job(args.scenario, sets, args.scale, seed=seed, rig=True)
    report = run_job(job, out, lambda _: None, keep=True)
    (folder,) = out.glob("run-*")
    course = msgspec.json.decode((folder / "course.json").read_bytes(), type=Course)
    ends = read_evidence(course, folder / "records").ends
    ends = ends[(ends["prompt_tokens"] > 0) == (args.target == "model")]
    on_victim = ends["instance"] == instance_index(course.struck[0].victims[0])
    started_s, others = ends["started_at"] - course.epoch_at, len(set(ends["instance"])) - 1

    def share(at_s: float) -> float:
        near = (started_s >= at_s) & (started_s < at_s + WINDOW_S)
        return (near & on_victim).sum() * others / max((near & ~on_victim).sum(), 1)

    avoided = next((s for s in range(args.for_s - WINDOW_S) if share(began_s + s) < 1 / 3), None)
    trusted = next((s for s in range(args.after_s - 30) if share(ended_s + s) > 2 / 3), None)
    slow_steps = np.sum(on_victim & (started_s >= began_s) & (started_s < ended_s))
    return (
        f"avoided after {avoided} s, trusted after {trusted} s, {slow_steps} slow steps; "
        f"slowdown p99 {report['slowdown']['p99']:.2f}, "
        f"short steps over their warm time {report['short_steps']['p99_warm']:.2f}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", choices=("model", "sandbox"))
    parser.add_argument("--scenario", default="peak")
    parser.add_argument("--scale", type=float, default=0.03)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--set", action="append", default=[])
    for name, default in {"at-s": 400, "for-s": 120, "after-s": 240}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    for number in arguments.seeds:
        with tempfile.TemporaryDirectory() as scratch:
            print(f"seed {number}: {play(arguments, number, Path(scratch))}", flush=True)
