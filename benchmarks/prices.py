"""Plays the runs of docs/policy-benchmarks.md, side by side, and prints a line for each.

    python benchmarks/prices.py --trace FILE --seed 1 --seed 2 gpu-peak gpu-peak,peer gpu-peak,sim

A run is a scenario, or the seed of a drawn one, and any of these words after commas:

    sim, real     the whole simulator, or real processes at three times real speed, and not the rig
    peer, sticky  the `kv-router` with the options that suited it best, or `sticky`
    apart, disks  no shared store, or one with disks behind it
    twice         twice the sessions, which open idle
    cap=F         in a drawn scenario, at most F times the roofline's working turns work at once
    kind=NAME     the slowdowns and short steps of that kind of session alone
    KEY=VALUE     a policy option, `scale`, `seed`, or with a dot in KEY any key of the scenario
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from math import ceil
from pathlib import Path

from stoker.bench.draws.drawing import draw

SCENARIOS = Path(__file__).parent.parent / "scenarios"
PEER_ON_THE_TRACE = [
    "prefill_load_scale=10", "host_cache_hit_weight=0.95", "decode_active_request_weight=16",
    "models.chunk_tokens=512",
]  # fmt: skip
MODES = {"sim": ["--sim"], "real": ["--speed", "3"]}


def value_in(run: str, key: str) -> str:
    return run.partition(f",{key}=")[2].partition(",")[0]


def arguments(run: str, seed: int, trace: str) -> list[str]:
    name, *words = run.split(",")
    flags, sets = next((MODES[word] for word in words if word in MODES), ["--rig"]), []
    if name.isdecimal():
        flags = [*flags, "--draw", name]
    else:
        flags = [name, *flags, "--seed", value_in(run, "seed") or str(seed)]
        scenario = tomllib.loads((SCENARIOS / f"{name}.toml").read_text())
        sets += ["scale=0.04", "run.drain_s=600"]
        if "trace" in scenario["load"]:
            sets += [f"load.trace={trace}", *PEER_ON_THE_TRACE * ("peer" in words)]
        if (tier := scenario["models"].get("host_cache_tokens")) and "apart" not in words:
            sets += ["models.host_cache_shared=true"]
            sets += [f"models.store_disk_tokens={3 * tier}"] * ("disks" in words)
        sets += [f"load.sessions={2 * scenario['load']['sessions']}"] * ("twice" in words)
    flags += ["--policy", "kv-router"] * ("peer" in words)
    flags += ["--policy", "sticky"] * ("sticky" in words)
    values = dict(each.split("=", 1) for each in sets + words if "=" in each)
    if cap := value_in(run, "cap"):
        flags += ["--cap", str(ceil(float(cap) * draw(int(name)).roofline.working_turns))]
    for key, value in values.items():
        if key in ("cap", "kind", "seed"):
            continue
        prefix = "" if "." in key else "cluster.policy_options."
        flags += ["--scale", value] if key == "scale" else ["--set", f"{prefix}{key}={value}"]
    return flags


def play(run: str, seed: int, trace: str, ends_s: float) -> str:
    limit_s = max(ends_s - time.monotonic(), 0.1)
    with tempfile.TemporaryDirectory() as out:
        command = [Path(sys.executable).parent / "stoker", "bench", "--out", out]
        try:
            done = subprocess.run(
                command + arguments(run, seed, trace), capture_output=True, timeout=limit_s
            )
            report = json.loads(Path(out, "report.json").read_text())
        except subprocess.TimeoutExpired:
            return "out of time"
        except FileNotFoundError:
            return done.stderr.decode()[-100:].strip()
    slowdown, short = report["slowdown"], report["short_steps"]
    if kind := value_in(run, "kind"):
        slowdown, short = slowdown["by_kind"][kind], short["by_kind"][kind]
    figures = slowdown["p99"], slowdown["p50"], short["p99"], short.get("p99_with_pauses")
    counts = report["longest_stall_s"], report["turns_per_hour"]
    faults = report["invalid"] + [name for name, count in report["violations"].items() if count]
    lanes = report["resources"].get("prefill", {}).get("used")
    cells = [f"{each or 0:.4g}" for each in figures[:2]]
    cells += [f"{each or 0:.3g}" for each in (*figures[2:], report["steps_per_s"], lanes)]
    return " ".join([*cells, *(f"{each:.0f}" for each in counts), *faults])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--seed", type=int, action="append")
    parser.add_argument("--trace", default="traces/public.jsonl")
    parser.add_argument("--limit", type=float, default=86_400, help="seconds for all the runs")
    asked = parser.parse_args()
    jobs = [(run, seed) for run in asked.runs for seed in asked.seed or [1]]
    trace = str(Path(asked.trace).resolve())
    ends_s = time.monotonic() + asked.limit
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        lines = list(pool.map(lambda job: play(*job, trace, ends_s), jobs))
    print("slowdown p99, p50, short steps, with pauses, steps/s, lanes, longest stall, turns/h")
    for n, run in enumerate(asked.runs):
        count = len(asked.seed or [1])
        print(f"{run}:", " | ".join(lines[n * count : (n + 1) * count]))


if __name__ == "__main__":
    main()
