"""What a tool call costs between a local controller and its workers, on both sides together.

python benchmarks/tool_calls.py [ROUTINE...]
"""

import asyncio
import sys
import time
from itertools import count

import psutil
import uvloop

import stoker
from stoker.config import ClusterConfig, InstanceConfig, NodeConfig
from stoker.context import NodeContext
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.protocol import stored
from stoker.protocol.bindings import Binding, binding_key
from stoker.protocol.outcomes import OutcomeStatus
from stoker.protocol.signals import Hint
from stoker.protocol.steps import Invoke, Run, Target
from stoker.sandbox.node import open_sandboxes

app = stoker.App("costs")
SECONDS = 3.0


async def echo(text: str, sleep_s: float) -> str:
    if sleep_s:
        await asyncio.sleep(sleep_s)
    return text


app.tool(echo)
app.tool(name="shared_echo", shared=True)(echo)


@app.tool
def sync_echo(text: str, sleep_s: float) -> str:
    return text


class _Echoing:
    async def echo(self, text: str, sleep_s: float) -> str:
        return text


@app.stateful
class Box(_Echoing):
    pass


@app.stateful(shared=True)
class SharedBox(_Echoing):
    pass


class Driver:
    """Keeps a fixed number of calls outstanding."""

    def __init__(self, boxes):
        self.boxes, self.numbers = boxes, count()
        self.going, self.outstanding, self.done = False, 0, 0

    def start(self, name, args, object_id, version=""):
        number = next(self.numbers)
        target = Target(object_id, 1, number, b"{}", version) if object_id else None
        self.outstanding += 1
        invoke = Invoke(name, args, "1", target)
        self.boxes.start(Run("box", str(number), 0, 1, 1, "s", invoke, None, Hint()))

    def finished(self, run, result):
        assert result.status is OutcomeStatus.OK, result.value
        self.outstanding -= 1
        self.done += 1
        if self.going:
            work = run.work
            self.start(
                work.name, work.args, work.target and work.target.object, result.state_version
            )

    async def measure(self, name, at_once, size, sleep_s=0.0):
        if sys.argv[1:] and name not in sys.argv:
            return
        args = b'{"text":"%s","sleep_s":%f}' % (b"x" * size, sleep_s)
        self.going = True
        for number in range(at_once):
            self.start(name, args, f"{name}.{at_once}.{number}" if "." in name else "")
        await asyncio.sleep(1 + sleep_s)
        done, cpu, began = self.done, cpu_s(), time.perf_counter()
        await asyncio.sleep(SECONDS + 2 * sleep_s)
        calls, took = self.done - done, time.perf_counter() - began
        node_us, workers_us = ((b - a) / calls * 1e6 for a, b in zip(cpu, cpu_s(), strict=True))
        print(
            f"{name:14}{at_once:>8,}{size:>11,}{sleep_s:>7g}{calls / took:>10,.0f}"
            f"{node_us:>10.1f}{workers_us:>12.1f}"
        )
        self.going = False
        while self.outstanding:  # noqa: ASYNC110
            await asyncio.sleep(0.05)


def cpu_s():
    """Of the node, and of all below it, living or dead."""
    return time.process_time(), sum(map(cpu_s_of, psutil.Process().children(True)))


def cpu_s_of(process):
    try:
        return sum(process.cpu_times()[:4])
    except psutil.NoSuchProcess:
        return 0.0


async def main():
    ledger = MemoryLedger()
    await ledger.txn([], [Put(binding_key("s"), stored.encode(Binding("s", "box", "me", 1)))])
    instances = [InstanceConfig(name="box", slots=36_000)]
    node = NodeConfig(name="node", role="instances", address="", instances=instances, workers=2)
    boxes = open_sandboxes(NodeContext(ClusterConfig(app=__file__), node, "me", None, ledger, None))
    driver = Driver(boxes)
    running = asyncio.create_task(boxes.run(driver))
    print("routine        at once      bytes  sleep   calls/s   node us  workers us")
    await driver.measure("shared_echo", 1, 1000)
    await driver.measure("shared_echo", 2048, 1000)
    await driver.measure("SharedBox.echo", 2048, 1000)
    await driver.measure("shared_echo", 36_000, 1000, sleep_s=1.2)
    await driver.measure("shared_echo", 1, 8_000_000)
    for name in ("sync_echo", "echo", "Box.echo"):
        await driver.measure(name, 1, 1000)
        await driver.measure(name, 8, 1000)
    await driver.measure("echo", 500, 1000, sleep_s=1.2)
    running.cancel()
    await asyncio.wait([running])


if __name__ == "__main__":
    uvloop.run(main())
