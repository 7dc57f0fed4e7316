"""One run each of `no-op` and `peak`, in a few lines of figures that every release can give.

    VERSION/.venv/bin/python benchmarks/versions.py [no-op] [peak] [--seed=N] [BENCH OPTIONS]

It plays the Stoker that is installed beside the interpreter. To compare versions, give each an
environment, and run them in turn. A run that passes --limit-gb or --limit-s is ended.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

SETTINGS = {
    "no-op": ["run.warmup_s=4", "run.measure_s=10"],
    "peak": ["run.warmup_s=170", "run.measure_s=40", "run.drain_s=0", "load.bursts=[]"],
}
FIGURES = "steps_per_s", "steps_per_cpu_s", "longest_stall_s", "overhead_ms", "turns", "invalid"


def play(command, log, limit_s, limit_gb):
    """Says how the run ended, and the most memory that it took from the machine."""
    began, free, most_gb, ending = time.monotonic(), psutil.virtual_memory().available, 0.0, ""
    bench, children = psutil.Popen(command, stdout=log, stderr=subprocess.STDOUT), set()
    while bench.poll() is None and not ending:
        with suppress(psutil.NoSuchProcess):
            children.update(bench.children())
        time.sleep(1)
        most_gb = max(most_gb, (free - psutil.virtual_memory().available) / 1e9)
        if most_gb > limit_gb or time.monotonic() - began > limit_s:
            ending = "ENDED at its limit"
    said = f"{ending or f'exit {bench.returncode}'} after {time.monotonic() - began:.0f} s"
    end([bench, *children])
    return f"{said}, the machine gave {most_gb:.1f} GB"


def end(parents):
    everyone = set(parents)
    for parent in parents:
        with suppress(psutil.NoSuchProcess):
            everyone.update(parent.children(recursive=True))
    for process in everyone:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    psutil.wait_procs(everyone, timeout=5)


def brief(value):
    if isinstance(value, dict):
        return " ".join(f"{key}={brief(each)}" for key, each in value.items() if key[:3] != "by_")
    return f"{value:.4g}" if isinstance(value, float) else str(value)[:160]


def show(report):
    print(*(f"{key}: {brief(report.get(key))}" for key in FIGURES), sep="; ")
    print("short steps:", brief(report["short_steps"]), "; cost:", brief(report["cost"]))
    print("violations:", sum(report["violations"].values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenarios", nargs="*", default=list(SETTINGS))
    parser.add_argument("--limit-s", type=float, default=280)
    parser.add_argument("--limit-gb", type=float, default=64)
    options, others = parser.parse_known_args()
    for name in options.scenarios:
        with tempfile.TemporaryDirectory() as folder:
            out, log = Path(folder, "out"), Path(folder, "log")
            command = [sys.executable, "-u", "-m", "stoker", "bench", name, f"--out={out}"]
            command += [*(f"--set={each}" for each in SETTINGS[name]), *others]
            with log.open("w") as file:
                print(f"{name}:", play(command, file, options.limit_s, options.limit_gb))
            if (out / "report.json").exists():
                show(json.loads((out / "report.json").read_text()))
            else:
                print(*(line[:160] for line in log.read_text().splitlines()[-6:]), sep="\n")


if __name__ == "__main__":
    main()
