"""The whole of `peak`, reached quickly, and then the same with its hosts short of CPU.

    python benchmarks/starved_hosts.py --cores 2 [--set KEY=VALUE]

A burst of arrivals brings the full rate of steps within a minute and a half. Once the measured
window has ended, the hosts and their agents' workers are confined to a few cores. It needs Linux,
and about 14 cores.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

ROLES = {
    "bin/etcd": "etcd",
    "blob_process": "blobs",
    "execution.forker_main": "agents",
    "worker.forker_main": "tools",
    "toml host-": "hosts",
    "toml instances-": "nodes",
}
EVENTS = ("steps", "commits", "short_steps_late", "resent", "takeovers", "commits_unanswered")


def processes(bench: subprocess.Popen) -> dict[psutil.Process, str]:
    found = {}
    for process in psutil.Process(bench.pid).children(recursive=True):
        with suppress(psutil.Error):
            command = " ".join(process.cmdline())
            found.update((process, role) for mark, role in ROLES.items() if mark in command)
    return found


def reading(bench: subprocess.Popen, out: Path) -> Counter:
    counts = Counter[str]()
    config = tomllib.loads(next(out.glob("run-*/cluster.toml")).read_text())
    for node in (node for node in config["nodes"] if node["role"] == "host"):
        with urllib.request.urlopen(f"http://{node['http']}/metrics") as reply:
            for line in reply.read().decode().splitlines():
                name, _, value = line.rpartition(" ")
                if name.startswith("stoker_events_total"):
                    counts[name.split('"')[1]] += float(value)
                elif name == "stoker_loop_pause_recent_seconds":
                    counts["pause_s"] = max(counts["pause_s"], float(value))
    for process, role in processes(bench).items():
        counts[role] += sum(process.cpu_times()[:2])
    counts["at_s"] = time.monotonic()
    return counts


def watch(label: str, seconds: float, bench: subprocess.Popen, out: Path) -> None:
    before = reading(bench, out)
    time.sleep(seconds)
    after = reading(bench, out)
    rates = {
        name: (after[name] - before[name]) / (after["at_s"] - before["at_s"]) for name in after
    }
    events = (f"{name} {rates[name]:.0f}" for name in EVENTS if rates.get(name))
    cores = (f"{role} {rates.get(role, 0):.2f}" for role in ROLES.values())
    print(f"{label}: a second:", *events, "| cores:", *cores, f"| pause {after['pause_s']:.3f} s")


def main(args: argparse.Namespace, out: Path) -> None:
    sets = [
        f"run.warmup_s={args.warmup_s}",
        f"run.measure_s={args.measure_s}",
        f"run.drain_s={args.starve_s and args.starve_s + 16}",
        "load.bursts=[{at_s=0,for_s=45,factor=4}]",
        *args.set,
    ]
    command = [sys.executable, "-m", "stoker", "bench", "peak", "--seed", str(args.seed)]
    command += ["--out", str(out), *(word for it in sets for word in ("--set", it))]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, **pipes) as bench:
        next(line for line in bench.stdout if "measuring" in line)
        watch("free", args.measure_s - 7, bench, out)
        if args.starve_s:
            next(line for line in bench.stdout if "measuring" not in line)
            time.sleep(2)  # so that the window's last steps end
            cores = sorted(os.sched_getaffinity(0))[: 2 * args.cores : 2]
            for process, role in processes(bench).items():
                if role in ("hosts", "agents"):
                    process.cpu_affinity(cores)
            with suppress(OSError, psutil.Error):  # Its hosts may not answer before the run ends.
                watch("starved", args.starve_s, bench, out)
        bench.communicate()
    report = json.loads((out / "report.json").read_text())
    for name in ("valid", "invalid", "repeated_runs", "steps_per_s", "overhead_ms"):
        print(name, report[name], end="; ")
    print(f"short steps {report['short_steps']['p99']:.2f}; {report['cost']['memory_mb']} MB;")
    print(f"{report['steps_per_cpu_s']:.0f} steps a CPU-second")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"cores": 2, "warmup-s": 80, "measure-s": 25, "starve-s": 14, "seed": 4402}
    for option, default in defaults.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--set", action="append", default=[])
    with tempfile.TemporaryDirectory() as folder:
        main(parser.parse_args(), Path(folder))
