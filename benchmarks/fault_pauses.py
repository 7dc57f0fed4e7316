"""How long sessions pause under each fault, on real processes and under load.

    python benchmarks/fault_pauses.py OUT [--seeds 1 2 3] [--only "kill host" ...] [BENCH OPTIONS]

A pause is the longest time that any working session had no step in service, from the fault until
well after it is undone. A stateful session's pause includes the scenario's 1 s restore.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

SCENARIO = Path(__file__).with_name("failover.toml")
TARGETS_S = {
    "kill host": 2,
    "kill ledger-leader": 2,
    "pause host": 3,
    "isolate host": 3,
    "mute host": 3,
    "pause ledger-leader": 3,
    "isolate ledger-leader": 3,
    "mute ledger-leader": 3,
    "kill sandbox": 7,
    "pause sandbox": 7,
    "isolate sandbox": 7,
    "mute sandbox": 7,
    "kill model": None,
    "pause model": None,
    "isolate model": None,
    "kill global": None,
    "wipe ledger-follower": None,
    "rollback ledger-follower": None,
}


def measure(fault: str, seed: int, out: Path, options: list[str]) -> str:
    do, target = fault.split()
    out = out / f"{do}-{target}-{seed}"
    faults = f'faults=[{{at_s = 9, do = "{do}", target = "{target}", for_s = 10}}]'
    command = [sys.executable, "-m", "stoker", "bench", SCENARIO, f"--seed={seed}", f"--out={out}"]
    done = subprocess.run([*command, f"--set={faults}", *options], capture_output=True)
    if not (out / "report.json").exists():
        return f"crashed: {done.stderr.decode()[-2000:]}"
    report = json.loads((out / "report.json").read_text())
    broken = done.returncode or report["turns"]["unfinished"]
    return f"{report['longest_stall_s']:.2f}" + (" (failed)" if broken else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--only", nargs="+", default=list(TARGETS_S), metavar="'DO TARGET'")
    options, for_bench = parser.parse_known_args()
    print("| fault | target, s | longest pause on each seed, s |\n|---|---|---|")
    for fault in options.only:
        pauses = [measure(fault, seed, options.out, for_bench) for seed in options.seeds]
        print(f"| {fault} | {TARGETS_S.get(fault) or ''} | {', '.join(pauses)} |", flush=True)


if __name__ == "__main__":
    main()
