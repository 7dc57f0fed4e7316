"""Runs `no-op.toml` on Stoker and the same work on three Restate nodes, alternately.

    npm install @restatedev/restate-server && pip install restate-sdk granian
    python benchmarks/restate/compare.py --server PATH/TO/restate-server --sessions 256

Both get whatever cores this command has, so confine it with `taskset`. CPU counts each side's
servers, workflow processes and storage, and not the load generator. Prints a JSON line a run.
"""

import argparse
import asyncio
import itertools
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
import uvloop
from service import AGENTS, STEPS, expected

from stoker.bench.staging.usage import Meter
from stoker.cluster.configuration.layout import free_port
from stoker.cluster.machine.processes import ChildProcess

HERE = Path(__file__).resolve().parent
WARMUP_S, MEASURE_S, START_S = 5.0, 20.0, 120.0

NODE = """
node-name = "n{index}"
force-node-id = {index}
auto-provision = {first}
base-dir = "{folder}"
default-replication = 2
default-num-partitions = {partitions}
default-journal-retention = "0s"
disable-telemetry = true
disable-prometheus = true
log-filter = "warn"
listen-mode = "tcp"
bind-ip = "127.0.0.1"
advertised-host = "127.0.0.1"
bind-port = {fabric}
[metadata-client]
addresses = {peers}
[admin]
bind-port = {admin}
[ingress]
bind-port = {ingress}
"""


async def post(http: aiohttp.ClientSession, url: str, body: Any) -> Any:
    async with http.post(url, json=body, raise_for_status=True) as response:
        return await response.json()


async def post_until_served(http: aiohttp.ClientSession, url: str, body: Any) -> None:
    async with asyncio.timeout(START_S):
        while True:
            try:
                await post(http, url, body)
                return
            except aiohttp.ClientError:
                await asyncio.sleep(0.5)


async def run_restate(options: argparse.Namespace, folder: Path) -> dict[str, Any]:
    ports = [{key: free_port() for key in ("fabric", "admin", "ingress")} for _ in range(3)]
    peers = json.dumps([f"http://127.0.0.1:{each['fabric']}" for each in ports])
    service_port, children = free_port(), {}
    try:
        for index, own in enumerate(ports, 1):
            path, first = folder / f"n{index}.toml", json.dumps(index == 1)
            shared = {"folder": folder, "peers": peers, "partitions": options.partitions}
            path.write_text(NODE.format(index=index, first=first, **shared, **own))
            children[ChildProcess([options.server, "-c", str(path)], path.with_suffix(".log"))] = (
                "server"
            )
        granian = [sys.executable, "-m", "granian", "--interface=asginl", "--http=2"]
        granian += [f"--port={service_port}", f"--workers={options.workers}", "--backlog=4096"]
        granian += ["--loop=uvloop", f"--working-dir={HERE}", "service:app"]
        children[ChildProcess(granian, folder / "service.log")] = "service"
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
            admin = f"http://127.0.0.1:{ports[0]['admin']}/deployments"
            await post_until_served(http, admin, {"uri": f"http://127.0.0.1:{service_port}"})
            urls = [f"http://127.0.0.1:{each['ingress']}/NoOp/turn" for each in ports]
            for url in urls * 8:
                await post_until_served(http, url, "ready?")
            meter = Meter(lambda: {child.pid: role for child, role in children.items()})
            return await load_restate(http, urls, options.sessions, meter)
    finally:
        for child in children:
            child.kill()


async def load_restate(
    http: aiohttp.ClientSession, urls: list[str], sessions: int, meter: Meter
) -> dict[str, Any]:
    begins = time.time() + WARMUP_S
    ends, numbers, replies = begins + MEASURE_S, itertools.count(), {}
    measuring = sessions

    async def user(seat: int) -> None:
        """Keeps up the load until every turn of the window has ended."""
        nonlocal measuring
        await asyncio.sleep(seat / sessions)
        counted = True
        while measuring:
            request = f"turn {next(numbers)}"
            replies[request] = await post(http, urls[seat % len(urls)], request)
            if counted and time.time() > ends:
                counted, measuring = False, measuring - 1

    metering = asyncio.create_task(meter.run())
    await asyncio.gather(*map(user, range(sessions)))
    await asyncio.sleep(1)
    metering.cancel()
    marks = np.array([reply["marks"] for reply in replies.values()]).reshape(-1, STEPS + 1)
    inside = (marks[:, 1:] >= begins) & (marks[:, 1:] < ends)
    steps = int(inside.sum()) * (1 + 2 / (AGENTS * STEPS))  # With the planner's two.
    times = [sample.at for sample in meter.samples]
    cpu_s = {
        role: np.diff(np.interp([begins, ends], times, [s.cpu_s[role] for s in meter.samples]))[0]
        for role in meter.samples[-1].cpu_s
    }
    p50, p99 = np.percentile(np.diff(marks)[inside] * 1000, [50, 99])
    return {
        "steps_per_s": round(steps / MEASURE_S),
        "steps_per_cpu_s": round(steps / sum(cpu_s.values())),
        "step_ms": {"p50": round(p50, 2), "p99": round(p99, 2)},
        "cores": {role: round(seconds / MEASURE_S, 2) for role, seconds in cpu_s.items()},
        "wrong": sum(reply["answer"] != expected(request) for request, reply in replies.items()),
    }


def run_stoker(options: argparse.Namespace, folder: Path) -> dict[str, Any]:
    sets = [f"--set={each}" for each in (f"load.sessions={options.sessions}", *options.set)]
    command = [sys.executable, "-m", "stoker", "bench", "no-op", *sets, f"--out={folder}"]
    subprocess.run(command, check=True, stdout=sys.stderr)
    report = json.loads((folder / "report.json").read_text())
    return {
        "steps_per_s": round(report["steps_per_s"]),
        "steps_per_cpu_s": round(report["steps_per_cpu_s"]),
        "step_ms": {key: round(report["overhead_ms"][key], 2) for key in ("p50", "p99")}
        | {"p99_with_waits": round(report["overhead_ms"]["p99_with_waits"], 2)},
        "cores": {role: round(of["cores"], 2) for role, of in report["cost"]["by_role"].items()},
        "wrong": report["turns"]["wrong"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--server", default=shutil.which("restate-server"))
    parser.add_argument("--sessions", type=int, default=256)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, default=4, help="Restate's service processes")
    parser.add_argument("--partitions", type=int, default=3, help="Restate's partitions")
    parser.add_argument("--set", action="append", default=[], help="for `stoker bench`")
    parser.add_argument("--only", choices=["stoker", "restate"])
    options = parser.parse_args()
    if not options.server and options.only != "stoker":
        parser.error("restate-server is not on PATH: give --server")
    for system in (
        [options.only] * options.repeats
        if options.only
        else ["restate", "stoker"] * options.repeats
    ):
        with tempfile.TemporaryDirectory() as folder:
            if system == "restate":
                result = uvloop.run(run_restate(options, Path(folder)))
                result["settings"] = {"workers": options.workers, "partitions": options.partitions}
            else:
                result = run_stoker(options, Path(folder)) | {"settings": options.set}
        print(json.dumps({"system": system, "sessions": options.sessions, **result}), flush=True)


if __name__ == "__main__":
    main()
