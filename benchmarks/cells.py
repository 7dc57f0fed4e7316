"""What each process costs as cells are added, with the same load on every cell.

python benchmarks/cells.py run --sim --cells 1,2,4,10,32,100 > sim.jsonl
python benchmarks/cells.py run --cells 1,4,16 > real.jsonl
python benchmarks/cells.py plot sim.jsonl real.jsonl cells.png

A light cell has two hosts, a global controller, a sandbox node, a ledger of one member, and 20
sessions that each take a turn a second. Every answer is checked. Requests go to the session's
`owner`, as the Python client sends them, or to `any` host, as a load balancer does. A figure is the
mean over a role's processes. A real process's messages are its `write` calls.
"""

import asyncio
import json
import signal
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import AsyncExitStack, suppress
from functools import partial
from random import Random
from statistics import fmean

import click
import psutil

import stoker

SESSIONS_A_CELL, SHARDS = 20, 4096
SAMPLE_S = 0.004
FIGURES = {
    "cpu_ms": "CPU, ms a second",
    "memory_mb": "Memory, MB",
    "connections": "Connections",
    "messages": "Messages a second",
}
TURNS = Counter()

app = stoker.App("cells")


@app.tool(shared=True)
async def double(n: int) -> int:
    return 2 * n


@app.agent
async def doubler() -> None:
    while True:
        stoker.emit(await double(await stoker.receive(int)))


async def under_load(cells, client_for, measure, warm_s):
    async def user(id):
        rng = Random(id)
        await asyncio.sleep(rng.random())
        await client_for(id, rng).open("doubler", id=id)
        for n in range(1, 10**9):
            session = client_for(id, rng).session(id)
            session.cursor = n - 1
            await session.send(n)
            assert (await session.next_event(int)).value == 2 * n
            TURNS[id] += 1
            await asyncio.sleep(rng.uniform(0.5, 1.5))

    async with asyncio.TaskGroup() as group:
        users = [group.create_task(user(f"s{n}")) for n in range(SESSIONS_A_CELL * cells)]
        await asyncio.sleep(warm_s)
        found = await measure()
        for task in users:
            task.cancel()
    return found


async def simulated(cells, route, seconds):
    from stoker import sim
    from stoker.config import InstanceConfig
    from stoker.protocol.sharding import shard_of

    def client_for(id, rng):
        owners = (name for name, host in hosts.items() if shard_of(id, SHARDS) in host.shards)
        return clients[next(owners) if route == "owner" else rng.choice(list(clients))]

    async def measure():
        sent, peers, samples, send = Counter(), defaultdict(set), Counter(), c.network.send

        def note(name, peer):
            sent[name] += 1
            peers[name].add(peer)

        c.network.send = lambda source, to, it: note(source.name, to) or send(source, to, it)
        for ledger in c.ledgers:
            ledger.call = lambda name, *a, call=ledger.call: note(name, call) or call(name, *a)
        signal.signal(signal.SIGPROF, lambda *_: samples.update([sim.current_node()]))
        signal.setitimer(signal.ITIMER_PROF, SAMPLE_S, SAMPLE_S)
        turns = TURNS.total()
        await asyncio.sleep(seconds)
        signal.setitimer(signal.ITIMER_PROF, 0)
        return {
            name: {
                "cpu_ms": samples[up.process.name] * SAMPLE_S * 1000 / seconds,
                "connections": len(peers[name]),
                "messages": sent[name] / seconds,
            }
            for name, up in c.running.items()
        }, TURNS.total() - turns

    config = sim.layout("cells", [[InstanceConfig(name="box")]], cells=cells, shards=SHARDS)
    async with sim.SimCluster(config, app, None) as c:
        hosts = c.hosts
        clients = dict(zip(hosts, (stoker.AsyncClient([it]) for it in c.sessions()), strict=True))
        return await under_load(cells, client_for, measure, warm_s=20)


async def real(cells, route, seconds):
    from stoker.cluster.configuration.layout import plan
    from stoker.cluster.machine.local import LocalCluster
    from stoker.config import ClusterConfig, InstanceConfig, split_address

    def work(process):
        cpu_s, writes = sum(process.cpu_times()[:2]), process.io_counters().write_count
        return Counter(cpu_ms=cpu_s * 1000 / seconds, messages=writes / seconds)

    def holdings(process):
        """Clients' connections are left out."""
        peers = [it for it in process.net_connections() if it.raddr and it.laddr.port not in ports]
        return {"memory_mb": process.memory_full_info().uss / 1e6, "connections": len(peers)}

    def read(figures, names):
        found = {}
        for pid in names:
            with suppress(psutil.Error):
                found[pid] = figures(psutil.Process(pid))
        return found

    def measure():
        """In a thread, since reading many processes would hold the users up."""
        names = {pid: name for name in cluster.children for pid in cluster.pids(name)}
        before, turns, rows = read(work, names), TURNS.total(), defaultdict(Counter)
        time.sleep(seconds)
        turns = TURNS.total() - turns
        for pid, done in read(work, before).items():
            rows[names[pid]].update(done - before[pid])
        for pid, held in read(holdings, names).items():
            rows[names[pid]].update(held)
        return rows, turns

    async with AsyncExitStack() as stack:
        data = stack.enter_context(tempfile.TemporaryDirectory())
        base = ClusterConfig(app=__file__, data=data, shards=SHARDS)
        boxes = [[InstanceConfig(name=f"box-{cell}")] for cell in range(cells)]
        config = plan(base, boxes, hosts=2 * cells, globals=cells, ledgers=cells, members=1)
        for node in config.nodes:
            node.workers = len(node.instances)
        ports = {split_address(node.http)[1] for node in config.nodes}
        cluster = await stack.enter_async_context(LocalCluster(config))
        warm_s = 50 if route == "owner" else 10  # The links of the client's first guesses close.
        lists = [cluster.urls] if route == "owner" else cluster.urls
        clients = [await stack.enter_async_context(stoker.AsyncClient(urls)) for urls in lists]
        return await under_load(
            cells, lambda _, rng: rng.choice(clients), partial(asyncio.to_thread, measure), warm_s
        )


@click.group()
def main():
    pass


@main.command()
@click.option("--cells", "sizes", default="1,2,4")
@click.option("--sim", "in_sim", is_flag=True)
@click.option("--seconds", default=20.0)
def run(sizes, in_sim, seconds):
    from stoker import sim
    from stoker.bench.kit import collecting_seldom

    for cells in map(int, sizes.split(",")):
        for route in ("owner", "any"):
            with collecting_seldom():
                runner, play = (sim.run, simulated) if in_sim else (asyncio.run, real)
                found, turns = runner(play(cells, route, seconds))
            for role in dict.fromkeys(name.partition("-")[0] for name in found):
                rows = [row for name, row in found.items() if name.startswith(role)]
                means = {key: round(fmean(row[key] for row in rows), 1) for key in rows[0]}
                label = {"sim": in_sim, "cells": cells, "route": route, "role": role}
                print(json.dumps(label | means | {"turns": turns}), flush=True)


@main.command()
@click.argument("results", type=click.File(), nargs=-1)
@click.argument("image")
def plot(results, image):
    from matplotlib.figure import Figure

    lines = defaultdict(list)
    for row in (json.loads(line) for file in results for line in file):
        lines[row["sim"], row["role"], row["route"]].append(row)
    colours = {"host": "C0", "instances": "C1", "global": "C2", "ledger": "C3"}
    figure = Figure((13, 6.5), layout="constrained")
    for in_sim, panels in zip((True, False), figure.subplots(2, len(FIGURES)), strict=True):
        for (key, title), axes in zip(FIGURES.items(), panels, strict=True):
            for (of_sim, role, route), rows in lines.items():
                if of_sim == in_sim and key in rows[0]:
                    points = [row["cells"] for row in rows], [row[key] for row in rows]
                    style, label = "o-" if route == "owner" else "x--", f"{role}; asking {route}"
                    axes.plot(*points, style, color=colours[role], label=label)
            place = "simulated" if in_sim else "real"
            axes.set(title=f"{title} ({place})", xlabel="cells", xscale="log", ylim=0)
            axes.xaxis.set_major_formatter("{x:g}")
            axes.set_visible(bool(axes.lines))
    figure.legend(*axes.get_legend_handles_labels(), loc="center", bbox_to_anchor=(0.39, 0.76))
    figure.savefig(image, dpi=90)


if __name__ == "__main__":
    main()
