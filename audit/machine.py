"""Runs one machine's nodes, and does its share of the faults to them."""

import asyncio
import contextlib
import re

from audit.processes import Node
from audit.record import follow, note, now
from audit.schedule import FOREVER, Drawing

_SLOW = re.compile(r"(host-\d+) has been shorter of CPU[^/]*/(\d+)")


async def sleep_until(at):
    """By the true clock, on a machine whose own may run fast or slow."""
    while (left_s := at - now()) > 0:  # noqa: ASYNC110
        await asyncio.sleep(min(left_s, 0.5))


def _methods_running(entries, node, for_s=0):
    last = {each["value"]: each for each in entries if each["kind"] in ("tick", "made")}
    ticks = (each for each in last.values() if each["kind"] == "tick" and each.get("object"))
    here = (each for each in ticks if each["instance"] == f"{node.name}-i")
    return [each for each in here if each.get("left_s", 0) >= for_s]


def _holders(calls):
    return [[each["session"], each["fence"]] for each in calls]


class Machine:
    def __init__(self, plan, index, wire, network=None):
        self.plan, self.wire, self.network = plan, wire, network
        prefixes = network.prefixes if network else {}
        self.nodes = {
            place.name: Node(plan, place, prefixes.get(place.name, ()))
            for place in plan.places
            if place.machine == index
        }
        self._mend = asyncio.Event()

    async def keep(self):
        await asyncio.gather(*(node.keep() for node in self.nodes.values()))

    async def harm(self, start, plan=None):
        """A machine that comes back in mid-run skips the faults that it missed."""
        self._mend.clear()
        async with asyncio.TaskGroup() as group:
            for fault in Drawing(plan or self.plan).draw():
                if now() < start + fault.at + 5:
                    await sleep_until(start + fault.at)
                    group.create_task(self._do(fault))
                elif fault.do == "deploy" and fault.names[0] in self.nodes:
                    self.nodes[fault.names[0]].version = "2"

    def mend(self):
        """End the lasting faults."""
        self._mend.set()

    @contextlib.asynccontextmanager
    async def down(self, nodes, gently=False):
        async with contextlib.AsyncExitStack() as stack:
            downs = [node.down("main" if gently else "tree", gently) for node in nodes]
            await asyncio.gather(*map(stack.enter_async_context, downs))
            yield

    async def upgrade(self, nodes, gently=False):
        """None starts until all have stopped."""
        async with self.down(nodes, gently):
            for node in nodes:
                node.source = ""
            if any(node.name in self.plan.names("host") for node in nodes):
                note("upgraded")

    async def _do(self, fault):
        nodes = [self.nodes[name] for name in fault.names if name in self.nodes]
        if fault.do == "cut" and self.network:
            note("fault", do="cut", names=fault.names, seconds=fault.seconds, how=fault.how)
            with self.network.cut(fault.how):
                await self._last(fault)
        elif fault.do != "cut" and nodes:
            names = [node.name for node in nodes]
            note("fault", do=fault.do, names=names, seconds=fault.seconds, how=fault.how)
            if fault.do == "upgrade":
                await self.upgrade(nodes, fault.how == "gently")
            else:
                do = getattr(self, f"_{fault.do}")
                await asyncio.gather(*(do(node, fault) for node in nodes))

    async def _last(self, fault):
        await (self._mend.wait() if fault.seconds == FOREVER else asyncio.sleep(fault.seconds))

    async def _kill(self, node, fault):
        if fault.how in ("children", "blobs"):
            return node.kill_children(scope=fault.how)
        gently = fault.how == "gently"
        async with node.down("main" if gently else fault.how, gently):
            await self._last(fault)

    async def _pause(self, node, fault):
        async with node.paused(fault.how):
            await self._last(fault)

    async def _starve(self, node, fault):
        async with asyncio.TaskGroup() as group:
            tasks = [*map(group.create_task, [node.starve(fault.how), self._watch_weights()])]
            await self._last(fault)
            for task in tasks:
                task.cancel()

    async def _watch_weights(self):
        while True:
            reply = await self.wire.once("GET", "/v1/stats", "operator", limit_s=4)
            for name, part in _SLOW.findall(str(reply.body)):
                note("weight", name=name, part=int(part))
            await asyncio.sleep(2)

    async def _ambush(self, node, fault):
        """Pauses a sandbox while a method runs there. Its workers go on first, so that nothing but
        the lease can have stopped them. Given links, it cuts those for less than a method lasts."""
        deadline, for_s = now() + fault.seconds, fault.seconds if fault.how else 0
        with contextlib.closing(follow()) as news:
            while not (calls := _methods_running(next(news), node, for_s)) and now() < deadline:  # noqa: ASYNC110
                await asyncio.sleep(0.05)
            if fault.how:
                with self.network.cut(fault.how):
                    await self._last(fault)
                    return note("ambush", holders=_holders(calls), cut=True)
            async with node.paused("main"):
                async with node.paused("tree"):
                    await self._last(fault)
                    note("ambush", holders=_holders(_methods_running([*calls, *next(news)], node)))
                await asyncio.sleep(1)

    async def _copy(self, node, fault):
        await node.copy_disk()

    async def _spoil(self, node, fault):
        async with node.down():
            await node.spoil_disk(fault.how)
            await self._last(fault)

    async def _drain(self, node, fault):
        async with self._drained(node, fault.seconds):
            await self._last(fault)

    async def _deploy(self, node, fault):
        async with self._drained(node, fault.seconds), node.down("main", gently=True):
            node.version = "2"

    @contextlib.asynccontextmanager
    async def _drained(self, node, patience_s):
        """Goes on after `patience_s`, as an operator in a hurry would."""
        path, deadline = f"/v1/drains/{node.name}", now() + patience_s
        while now() < deadline:
            reply = await self.wire.once("PUT", path, "operator", limit_s=2)
            if reply.status == 200 and reply.body["remaining"] == 0:
                note("drained", name=node.name)
                break
            await asyncio.sleep(0.2)
        yield
        await self.wire.insist("DELETE", path, "operator")
