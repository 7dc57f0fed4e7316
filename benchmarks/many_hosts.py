"""What the number of processes costs: one load of `production` on few of them, and on many.

The larger layout has as much text on each link as the whole size has with 48 hosts and 36 model
nodes. It needs about 120 cores times `--scale`.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from math import ceil, sqrt
from pathlib import Path

HOSTS, MODEL_NODES = 48, 36


def play(options, hosts, model_nodes):
    settings = {
        "run.warmup_s": 65,
        "run.measure_s": 25,
        "run.drain_s": 0,
        "load.bursts": "[{at_s=0,for_s=45,factor=4}]",
        "cluster.hosts": hosts,
        "cluster.model_nodes": model_nodes,
        "cluster.standins": ceil(40 * options.scale),
        "cluster.generators": ceil(33 * options.scale),
    }
    with tempfile.TemporaryDirectory() as out:
        command = [sys.executable, "-m", "stoker", "bench", "production", "--out", out]
        command += [f"--scale={options.scale}", f"--seed={options.seed}"]
        command += [f"--set={name}={value}" for name, value in settings.items()]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        report = json.loads(Path(out, "report.json").read_text())
    roles, tokens = report["cost"]["by_role"], report["live_text"]["tokens_per_s"]
    print(
        f"{hosts:2} hosts, {model_nodes:2} model nodes: {report['cost']['cores']:5.2f} cores"
        f" (hosts {roles['host']['cores']:.2f}, model nodes {roles['models']['cores']:.2f})"
        f" for {tokens:,.0f} tokens/s, lag p99 {report['token_lag_ms']['p99']:.0f} ms",
        *report["invalid"],
        sep="; ",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.15)
    parser.add_argument("--seed", type=int, default=8311)
    options = parser.parse_args()
    for share in (options.scale, sqrt(options.scale)):  # The load on a process, or on a link.
        play(options, max(int(HOSTS * share), 2), max(round(MODEL_NODES * share), 1))


if __name__ == "__main__":
    main()
