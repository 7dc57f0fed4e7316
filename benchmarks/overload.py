"""Hosts that are offered more work than they have CPU for, on real processes.

    python benchmarks/overload.py OUT [--sessions 300 900 2700] [--seed N]

Two hosts and their agents' workers share one core, and all else runs on the others. A session has
8 agents of 10 tool calls, which take 3 s on average, so 300 sessions ask for 600 steps a second.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil

SETTINGS = [
    "cluster.hosts=2", "cluster.sandbox_nodes=2", "sandboxes.instances=40", "load.ramp_s=30",
    "kinds.0.steps=10", "kinds.0.tools.echo.seconds={ min = 1, max = 5 }",
    "run.warmup_s=50", "run.measure_s=40", "run.drain_s=0",
]  # fmt: skip


def confine_hosts(bench):
    core = max(os.sched_getaffinity(0))
    while bench.poll() is None:
        with suppress(psutil.NoSuchProcess):
            for node in bench.children():
                if "".join(node.cmdline()[-1:]).startswith("host-"):
                    for process in (node, *node.children(recursive=True)):
                        process.cpu_affinity([core])
        time.sleep(2)


def play(out, sessions, seed):
    command = [sys.executable, "-m", "stoker", "bench", "no-op", f"--out={out}", f"--seed={seed}"]
    command += (f"--set={each}" for each in (*SETTINGS, f"load.sessions={sessions}"))
    confine_hosts(psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    report = json.loads((out / "report.json").read_text())
    events, overhead = report["events"], report["overhead_ms"]
    print(
        f"{sessions} sessions: {report['steps_per_s']:.0f} steps a second, overhead "
        f"{overhead['p50']:.0f} ms (p99 {overhead['p99']:.0f}), {events.get('refused', 0)} "
        f"refusals, {events.get('takeovers', 0)} shards taken over, {report['repeated_runs']} "
        f"steps repeated, {report['turns']['wrong']} wrong answers",
        *report["invalid"],
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--sessions", type=int, nargs="+", default=[300, 900, 2700])
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for count in options.sessions:
        play(options.out / str(count), count, options.seed)
