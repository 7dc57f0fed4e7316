"""Short runs of the main scenarios, in a few lines of figures that compare across versions.

    VERSION/.venv/bin/python benchmarks/versions.py [SCENARIO...] [--time] [BENCH OPTIONS]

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

QUICK = [
    "run.warmup_s=70",
    "run.measure_s=30",
    "run.drain_s=0",
    "load.bursts=[{at_s=0,for_s=45,factor=4}]",
]
"""A burst at the start brings the load to its steady level, which would take five minutes."""
SETTINGS = {
    "no-op": ["run.warmup_s=4", "run.measure_s=10"],
    "peak": QUICK,
    "production": QUICK,
    "production-mixed": QUICK,
}
FIGURES = (
    *("invalid", "steps_per_s", "steps_per_cpu_s", "turns", "short_steps", "overhead_ms"),
    *("longest_stall_s", "live_text", "token_lag_ms", "first_token_s", "cost"),
)
TIME = "slowdown", "turn_s", "floor_s", "prefill_ratio", "resources", "loop_pause_under_load_ms"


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
        known = ((key, it) for key, it in value.items() if it not in (None, {}))
        shown = (f"{key}={brief(it)}" for key, it in known if key not in ("by_kind", "by_step"))
        return f"({' '.join(shown)})"
    return f"{value:.4g}" if isinstance(value, float) else str(value)[:200]


def show(report, with_time):
    print(*(f"{key} {brief(report[key])}" for key in FIGURES if key in report), sep="; ")
    print("violations", sum(report["violations"].values()), "in", brief(report["time"]["machine"]))
    if with_time:
        print(*(f"{key} {brief(report[key])}" for key in (*TIME, "time")), sep="; ")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenarios", nargs="*", default=["no-op", "peak"])
    parser.add_argument("--time", action="store_true", help="also say where the time goes")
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
                show(json.loads((out / "report.json").read_text()), options.time)
            else:
                print(*(line[:160] for line in log.read_text().splitlines()[-6:]), sep="\n")


if __name__ == "__main__":
    main()
