"""What each kind of fault costs users, one after another in one run on real processes.

    python benchmarks/fault_table.py OUT [--faults kill drain] [--scenario peak] [BENCH OPTIONS]

The whole of `peak` needs about 16 cores and 20 GB. A fault's window ends 30 s after it is undone.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

FAULTS = {
    "kill": ('do="kill", target="host"', 10),
    "pause": ('do="pause", target="host"', 10),
    "isolate": ('do="isolate", target="host"', 10),
    "drain": ('do="drain", target="host"', 20),
    "leader": ('do="kill", target="ledger-leader"', 5),
    "split": ('do="split", count=0.2', 40),
    "ledger": ('do="kill", target="ledger", count=3', 15),
}
GAP_S = 33


def settings(names, warmup_s, gap_s):
    faults, at_s = [], warmup_s
    for keys, for_s in map(FAULTS.get, names):
        faults.append(f"{{at_s={at_s}, for_s={for_s}, {keys}}}")
        at_s += for_s + gap_s
    run = [f"run.warmup_s={warmup_s}", f"run.measure_s={at_s - warmup_s}", "run.drain_s=0"]
    return [f"--set={each}" for each in (*run, "load.bursts=[]", f"faults=[{', '.join(faults)}]")]


def show(names, report):
    print("fault    short steps p99  agent's wait p99, max, with queues  stall")
    for name, fault in zip(names, report["faults"], strict=False):
        waits = fault["agent_wait_s"].values()
        figures = fault["short_steps"]["p99"], *waits, fault["longest_stall_s"]
        print(f"{name:8}", *(f"{each or 0:9.2f}" for each in figures))
    events = {key: report["events"].get(key, 0) for key in ("takeovers", "refused")}
    print(report["turns"], events, "slowdown p99", report["slowdown"]["p99"])
    print({key: report[key] for key in ("steps_per_s", "steps_per_cpu_s", "repeated_runs")})
    print("overhead", report["overhead_ms"], "violations", sum(report["violations"].values()))
    print(*(line[:150] for line in (*report["invalid"], *report["errors"][:2])), sep="\n")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("out", type=Path)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--scenario", default="peak")
    parser.add_argument("--warmup-s", type=float, default=300)
    parser.add_argument("--gap-s", type=float, default=GAP_S, help="from an undoing to the next")
    options, others = parser.parse_known_args()
    command = [sys.executable, "-m", "stoker", "bench", options.scenario, f"--out={options.out}"]
    command += settings(options.faults, options.warmup_s, options.gap_s)
    subprocess.run([*command, *others], stdout=sys.stderr)
    show(options.faults, json.loads((options.out / "report.json").read_text()))
