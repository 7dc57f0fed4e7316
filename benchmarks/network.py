"""The endpoint between two network namespaces: its rate, its heartbeats, and its healing.

    python benchmarks/network.py [--plain]

`--plain` never replaces a silent connection, which shows what TCP's own retries would take.
"""

import asyncio
import subprocess
import sys
import time
from math import inf

import uvloop

from stoker.bench.faults import enter_own_namespaces
from stoker.bench.faults.network import NamespaceNetwork
from stoker.bench.planning.scenario import Fault
from stoker.limits import MIB
from stoker.net import tcp
from stoker.protocol.requests import Told

CUTS_S = (2, 7.5, 15)
RATE, BULK, BEAT = range(3)


async def echo(address, _):
    endpoint = tcp.TcpEndpoint(address)
    await endpoint.listen(endpoint.send)
    await asyncio.to_thread(sys.stdin.read)


async def probe(address, peer):
    """Measures, and then prints the time of the first heartbeat after each silence."""
    endpoint, counts, delays = tcp.TcpEndpoint(address), [0, 0], []
    going, heard_at = None, inf

    def receive(_, message):
        nonlocal heard_at
        if message.id == BEAT:
            now = time.time()
            delays.append(now - float(message.reply))
            if now - heard_at > 1:
                print(now, flush=True)
            heard_at = now
        elif message.id == going:
            counts[going] += 1
            endpoint.send(peer, message)

    async def beat():
        while True:
            endpoint.send(peer, Told(BEAT, b"%f" % time.time()))
            await asyncio.sleep(0.01)

    await endpoint.listen(receive)
    beating = asyncio.create_task(beat())
    await asyncio.sleep(1)
    for going, at_once, size in ((RATE, 500, 1000), (BULK, 6, 16 * MIB)):
        for _ in range(at_once):
            endpoint.send(peer, Told(going, bytes(size)))
        delays.clear()
        cpu_s = time.process_time()
        await asyncio.sleep(3)
        cpu_us = (time.process_time() - cpu_s) / counts[going] * 1e6
        print(
            f"{size:,} bytes: {counts[going] / 3:,.0f} round trips/s, {cpu_us:,.1f} us of CPU to "
            f"send and receive one, slowest heartbeat {max(delays) * 1000:.0f} ms",
            flush=True,
        )
    going = None
    await asyncio.to_thread(sys.stdin.read)
    beating.cancel()


def conduct():
    network = NamespaceNetwork(["echo", "probe"])
    network.open()
    addresses = [f"{ip}:7000" for ip in network.addresses.values()]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}

    def start(name, addresses):
        command = [sys.executable, __file__, name, *addresses, *sys.argv[1:]]
        return subprocess.Popen([*network.prefix(name), *command], **pipes)

    with start("echo", addresses), start("probe", addresses[::-1]) as prober:
        print(prober.stdout.readline() + prober.stdout.readline(), end="")
        for cut_s in CUTS_S:
            time.sleep(1)
            with network.dropping([("echo", "probe"), ("probe", "echo")]):
                time.sleep(cut_s)
            healed_at = time.time()
            took_s = float(prober.stdout.readline()) - healed_at
            print(f"after a cut of {cut_s:g} s: heard again in {took_s:.2f} s")
    network.close()


if __name__ == "__main__":
    if "--plain" in sys.argv:
        tcp.STALE_S = inf
    if role := {"echo": echo, "probe": probe}.get(sys.argv[1] if sys.argv[1:] else ""):
        uvloop.run(role(*sys.argv[2:4]))
    else:
        enter_own_namespaces([Fault(at_s=0, do="split")])
        conduct()
