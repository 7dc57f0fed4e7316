"""A simulated cluster of production nodes, and an app that exercises a host."""

import asyncio
import functools
import inspect
import time
from collections import Counter
from random import Random
from zlib import crc32

import msgspec

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.ledger.interface import Range
from stoker.protocol.outcomes import OutcomeStatus, Result, Timing
from stoker.protocol.signals import Instance


class Parrot:
    """A model server that replies with the number of messages and the start of the last."""

    def __init__(self, config):
        self.config = config

    async def describe(self):
        return Instance(self.config.name, self.config.pool, self.config.slots)

    async def complete(self, completion):
        await asyncio.sleep(0.2)
        last = msgspec.json.decode(completion.messages[-1])["content"]
        reply = {"role": "assistant", "content": f"{len(completion.messages)}:{last[:20]}"}
        timing = Timing(prompt_tokens=sum(map(len, completion.messages)) // 4, output_tokens=5)
        return Result(OutcomeStatus.OK, msgspec.json.encode(reply), timing, finish_reason="stop")

    def order(self, orders):
        pass

    async def close(self):
        pass


def make_app(runs, version="1", previous=()):
    """`runs` counts the starts and ends of tool bodies, and holds switches that tests flip."""
    app = stoker.App("rig", version=version, previous=previous)
    model = app.model("model")

    @app.tool
    async def work(label: str, seconds: float = 0.0, size: int = 0) -> str:
        runs[f"began {label}"] += 1
        await asyncio.sleep(seconds)
        runs[f"ended {label}"] += 1
        return noise(label, size) if size else f"{label}@{version}"

    @app.tool(retries=2, timeout=5)
    async def flaky(failures: int, seconds: float = 0.0) -> str:
        runs[stoker.step().key] += 1
        await asyncio.sleep(seconds)
        if runs[stoker.step().key] <= failures:
            raise OSError("flake")
        return "worked"

    @app.stateful
    class Tally:
        def __init__(self) -> None:
            self.total, self.ballast = 0, ""

        async def add(self, n: int, seconds: float = 0.0, size: int = 0) -> int:
            self.total += n
            self.ballast = noise(str(self.total), size)
            await asyncio.sleep(seconds)
            return self.total

    @app.agent
    async def once(label: str = "once", seconds: float = 0.0, size: int = 0) -> str:
        return await work(label, seconds, size)

    @app.agent
    async def retrying(failures: int, seconds: float = 0.0) -> str:
        return await flaky(failures, seconds)

    @app.agent
    async def talker(shed: bool = False, turns: int = 0) -> int:
        chat = model.chat("system")
        while (message := await stoker.receive(str)) != "bye":
            turns += 1
            stoker.emit(chat.ask(work(message)))
            if shed:
                stoker.restart(shed, turns)
        return turns

    @app.agent
    async def mirror() -> None:
        while True:
            stoker.emit(await stoker.receive())

    @app.agent
    async def counter(seconds: float = 0.0, size: int = 0) -> None:
        tally = Tally()
        while True:
            stoker.emit(await tally.add(await stoker.receive(int), seconds, size))

    @app.agent
    async def tidy(depth: int) -> None:
        try:
            await (tidy(depth - 1) if depth else work("long", 600))
        finally:
            await work(f"tidy {depth}")

    @app.agent
    async def sleeper(seconds: float) -> float:
        began = stoker.now()
        await asyncio.sleep(seconds)
        await work("awake")
        return (stoker.now() - began).total_seconds()

    @app.agent
    async def impatient(patience_s: float) -> None:
        while True:
            try:
                stoker.emit(await asyncio.wait_for(stoker.receive(), patience_s))
            except TimeoutError:
                stoker.restart(patience_s)

    @app.agent
    async def fickle() -> list[str]:
        first = await work(f"mood {runs['mood']}")
        return [first, await stoker.receive(str)]

    @app.agent
    async def fan(width: int, seconds: float = 0.0) -> list[str]:
        return await asyncio.gather(*(once(str(n), seconds) for n in range(width)))

    @app.agent
    async def midway(label: str, seconds: float) -> str:
        steps = (f"{label} before", 0), (label, seconds), (f"{label} after", 0)
        return [await work(*step) for step in steps][1]

    @app.agent
    async def staggered(label: str, ends: list[float]) -> list[str]:
        return await asyncio.gather(*(midway(f"{label}.{n}", end) for n, end in enumerate(ends)))

    @app.agent
    async def grind(label: str, steps: int, size: int, rounds: int = 1) -> int:
        """The checksum of many slow steps, of which it forgets all but the last round."""
        total = 0
        for n in range(steps):
            total = crc32((await work(f"{label}/{rounds}/{n}", 5, size)).encode(), total)
        if rounds > 1:
            stoker.restart(label, steps, size, rounds - 1)
        return total

    @app.agent
    async def crew(label: str, lanes: list[list[tuple[int, int]]], size: int) -> list[int]:
        """Lanes run side by side. Each is a series of children, as (steps, rounds)."""

        async def lane(number: int) -> int:
            jobs = enumerate(lanes[number])
            return sum([await grind(f"{label}.{number}.{n}", s, size, r) for n, (s, r) in jobs])

        return await asyncio.gather(*map(lane, range(len(lanes))))

    @app.agent
    async def restless(width: int = 0, again: bool = True) -> None:
        await asyncio.gather(*(restless() for _ in range(width)))
        if again:
            stoker.restart(0, False)
        await asyncio.sleep(3000)

    @app.agent
    async def whirl(as_child: bool = False) -> None:
        if as_child:
            await whirl()
        stoker.restart()

    @app.agent
    async def blocker() -> str:
        await work("before")
        if not runs["fixed"]:
            runs["blocked"] += 1
            time.sleep(600)  # noqa: ASYNC251
        return await work("after")

    @app.agent
    async def hoarder(size: int) -> None:
        while True:
            await work("hoard", 0, size)

    @app.agent
    async def nested() -> None:
        await nested()

    @app.agent
    async def lost() -> str:
        return await app.model("nowhere").ask("hello")

    return app


def noise(seed, size):
    """Text that does not compress away."""
    return Random(seed).randbytes(size // 2).hex()


def simulated(slots=None, **fields):
    """Runs `async def test(c, ...)` in virtual time. `c` is the cluster, with `c.runs`."""

    def decorate(test):
        async def play(arguments):
            runs, seed = Counter(), arguments.get("seed", 0)
            instances = [
                [InstanceConfig(name=f"model-{n}", pool="model"), InstanceConfig(name=f"box-{n}")]
                for n in range(2)
            ]
            for _, box in instances if slots else ():
                box.slots = slots
            config = sim.layout("rig", instances, **{"shards": 4, **fields})
            async with sim.SimCluster(config, make_app(runs), Parrot, seed) as cluster:
                cluster.runs, cluster.user = runs, cluster.client(timeout_s=60)
                async with asyncio.timeout(7200):
                    await test(cluster, **arguments)

        @functools.wraps(test)
        def run(**arguments):
            sim.run(play(arguments))

        parameters = list(inspect.signature(test).parameters.values())[1:]
        run.__signature__ = inspect.Signature(parameters)
        return run

    return decorate


async def reach(check, within_s=60):
    """Wait, in virtual time, for a plain or async check."""
    async with asyncio.timeout(within_s):
        while not (await value if inspect.isawaitable(value := check()) else value):  # noqa: ASYNC110
            await asyncio.sleep(0.05)


async def reach_state(session, state, within_s=60):
    async def there():
        return (await session.status()).state == state

    await reach(there, within_s)


async def crash_hosts(c):
    """Kill every host at once, so that whoever owned a session has to replay it."""
    await c.fault("kill", "host", list(c.hosts), 0.5)


async def turn(session, message):
    await session.send(message)
    return (await session.next_event()).value


def stored(c, prefix=b""):
    """The ledger's keys and values that sessions account for, and without a prefix the blobs."""
    prefixes = [prefix] if prefix else [b"log/", b"row/", b"chunk/", b"binding/", b"revoked/"]
    items = [item for p in prefixes for item in c.ledgers[0].store.scan(Range.prefix(p))]
    return items if prefix else items + [(name.encode(), data) for name, data in blobs(c).items()]


def blobs(c):
    return c.ledgers[0].store.blobs.items


def stored_bytes(c):
    return sum(len(key) + len(value) for key, value in stored(c))
