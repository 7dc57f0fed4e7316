"""How long agents wait when a host is killed or goes silent, and through a rolling deploy.

    python benchmarks/lost_hosts.py OUT [--sessions 480] [--hosts 4] [--faults kill pause deploy]

It plays `production-mixed`, with users who think for only 15 s. So nearly every session of 2 MB is
at work, and the run need not first build the four in five that would be at rest. The default takes
five minutes and about 12 cores. Other options go to `stoker bench`.

`deploy` replaces the nodes of instances in place, and `restart` stops them first. In `tenth`, that
share of the hosts, model servers and sandboxes goes silent.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

FAULTS = {
    "kill": (['do="kill", target="host"'], 3),
    "pause": (['do="pause", target="host"'], 3),
    "drain": (['do="drain", target="host"'], 10),
    "deploy": (['do="deploy", in_place=true'], 10),
    "restart": (['do="deploy"'], 10),
    "tenth": ([f'do="pause", target="{it}", count=0.1' for it in ("host", "model", "sandbox")], 30),
}
"""What strikes at once, and for how long. A deploy lasts until every node is ready again."""
WARMUP_S, GAP_S = 50, 33
SESSIONS_A_SERVER = 8
"""Their histories take about a minute to make. `production-mixed` has 400 servers."""


def settings(options):
    scale, faults, at_s = options.sessions / SESSIONS_A_SERVER / 400, [], WARMUP_S + 5
    for together, for_s in map(FAULTS.get, options.faults):
        faults += (f"{{at_s={at_s}, for_s={for_s}, {keys}}}" for keys in together)
        at_s += for_s + GAP_S
    keys = {
        "run.warmup_s": WARMUP_S,
        "run.measure_s": max(at_s - WARMUP_S + options.more_s, 30),
        "run.drain_s": 0,
        "load.sessions": round(options.sessions / scale),
        "load.think_s": "{mean=15}",
        "load.bursts": "[]",
        "cluster.hosts": options.hosts,
        "faults": f"[{', '.join(faults)}]",
    }
    return [f"--scale={scale}", *(f"--set={key}={value}" for key, value in keys.items())]


def show(names, report):
    each_fault = [name for name in names for _ in FAULTS[name][0]]
    for name, fault in dict(zip(each_fault, report["faults"], strict=False)).items():
        short, recovered_s = fault["short_steps"]["p99"], fault["recovered_s"]
        print(f"{name}: short steps {short}, back after {recovered_s} s, {fault['agent_wait_s']}")
    events = report["events"].items()
    print({key: count for key, count in events if key.startswith(("copies", "entries", "takeov"))})
    print({key: report[key] for key in ("steps_per_s", "repeated_runs", "overhead_ms")})
    print("hosts", report["cost"]["by_role"]["host"], "of", report["cost"]["cores"], "cores")
    print("violations", {kind: count for kind, count in report["violations"].items() if count})
    print(*(line[:150] for line in (*report["invalid"], *report["errors"][:2])), sep="\n")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("out", type=Path)
    parser.add_argument("--sessions", type=int, default=480)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=["kill", "pause", "deploy"])
    parser.add_argument("--more-s", type=int, default=0, help="for a deploy that takes long")
    options, others = parser.parse_known_args()
    command = [sys.executable, "-m", "stoker", "bench", "production-mixed", f"--out={options.out}"]
    subprocess.run([*command, "--keep", *settings(options), *others], stdout=sys.stderr)
    subprocess.run([sys.executable, Path(__file__).with_name("fault_waits.py"), options.out])
    show(options.faults, json.loads((options.out / "report.json").read_text()))
