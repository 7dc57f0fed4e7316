"""Three hosts on a core each, some of which share theirs with busy loops.

    python benchmarks/slow_hosts.py --starved 1 [--loops 6] [--set KEY=VALUE]

The loops start `--lead-s` before the measured window, and run for `--starve-s`. The rest of the
cluster runs on the other cores that this process may use. It needs Linux, and six cores.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

HOSTS, RAMP_S, EVERY_S = 3, 25, 5
SHARDS, GIVEN, TAKEN = "stoker_shards", '"shards_given"', '"takeovers"'


def pin(bench: subprocess.Popen, cores: list[int]) -> None:
    for process in psutil.Process(bench.pid).children(recursive=True):
        with suppress(psutil.Error, ProcessLookupError):
            if found := re.search(r"toml host-(\d+)", " ".join(process.cmdline())):
                for each in (process, *process.children(recursive=True)):
                    for thread in each.threads():
                        os.sched_setaffinity(thread.id, [cores[int(found[1]) % HOSTS]])


def reading(out: Path) -> tuple[list[int], int]:
    """Each host's shards, and how many have moved."""
    shards, moves = [], 0
    config = tomllib.loads(next(out.glob("run-*/cluster.toml")).read_text())
    for node in (node for node in config["nodes"] if node["role"] == "host"):
        with urllib.request.urlopen(f"http://{node['http']}/metrics") as reply:
            for line in reply.read().decode().splitlines():
                name, _, value = line.rpartition(" ")
                if name == SHARDS:
                    shards.append(int(float(value)))
                elif name.startswith("stoker_events_total") and (GIVEN in name or TAKEN in name):
                    moves += int(float(value))
    return shards, moves


def starve(loops: ExitStack, cores: list[int]) -> None:
    for core in cores:
        command = ["taskset", "-c", str(core), sys.executable, "-c", "while True: pass"]
        loop = loops.enter_context(subprocess.Popen(command, start_new_session=True))
        loops.callback(loop.kill)


def main(args: argparse.Namespace, out: Path) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[HOSTS:])
    sets = [
        f"cluster.hosts={HOSTS}",
        f"cluster.shards={26 * HOSTS}",
        f"load.ramp_s={RAMP_S - 5}",
        f"run.warmup_s={RAMP_S + args.lead_s}",
        f"run.measure_s={args.measure_s}",
        "run.drain_s=3",
        *args.set,
    ]
    command = [sys.executable, "-m", "stoker", "bench", "all-busy", "--seed", str(args.seed)]
    command += ["--scale", str(args.scale), "--out", str(out)]
    command += [word for it in sets for word in ("--set", it)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, **pipes) as bench, ExitStack() as loops:
        next(line for line in bench.stdout if "warming" in line)
        pin(bench, cores)
        time.sleep(RAMP_S)
        _, before = reading(out)
        starve(loops, cores[: args.starved] * args.loops)
        began_s = time.monotonic()
        while (at_s := time.monotonic() - began_s) < args.lead_s + args.measure_s:
            if at_s > args.starve_s:
                loops.close()
            with suppress(OSError):
                shards, moves = reading(out)
                print(f"{at_s:3.0f} s: shards {shards}, moves {moves - before}", flush=True)
            time.sleep(EVERY_S)
        loops.close()
        bench.communicate()
    report = json.loads((out / "report.json").read_text())
    names = ("valid", "invalid", "repeated_runs", "steps_per_s", "overhead_ms")
    figures = {name: report[name] for name in names}
    figures["short_steps_p99"] = report["short_steps"]["p99"]
    print(json.dumps(figures | {"violations": sum(report["violations"].values())}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "starved": 1,
        "loops": 6,
        "lead-s": 40,
        "measure-s": 30,
        "starve-s": 9999,
        "seed": 1,
    }
    for option, default in defaults.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--scale", type=float, default=0.025)
    parser.add_argument("--set", action="append", default=[])
    with tempfile.TemporaryDirectory() as folder:
        main(parser.parse_args(), Path(folder))
