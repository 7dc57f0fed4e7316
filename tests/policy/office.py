"""A simulated cluster under the default policy, and tenants whose steps on it are timed."""

import asyncio
import functools
import inspect
from collections import defaultdict
from itertools import count, cycle, islice

import msgspec

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.errors import Refused
from stoker.protocol import requests as rq
from tests.host.rig import Parrot

TOKENS_A_S = 100
FAN = 500


class Sleeper(Parrot):
    """It takes as long as `max_tokens` allows."""

    async def complete(self, completion):
        await asyncio.sleep(
            msgspec.json.decode(completion.options)["max_tokens"] / TOKENS_A_S - 0.2
        )
        return await super().complete(completion)


class Office:
    def __init__(self):
        self.now = asyncio.get_running_loop().time
        self.steps = defaultdict(list)
        """For each tenant: when a step was called, its service time, and when it returned."""
        self._ids = count()

    def make_app(self):
        app = stoker.App("office")
        model = app.model("llm")

        @app.tool
        async def shell(seconds: float) -> None:
            await asyncio.sleep(seconds)

        @app.tool
        async def tests(seconds: float) -> None:
            await asyncio.sleep(seconds)

        @app.tool
        async def bash(command: str) -> None:
            await asyncio.sleep(float(command.split()[1]))

        def declared(seconds):
            return shell.options(duration="long" if seconds > 2 else "short")(seconds)

        async def generate(seconds):
            await model.ask("go on", max_tokens=round(seconds * TOKENS_A_S))

        async def beside_a_server(seconds):
            server = tests(600)
            await asyncio.sleep(30)
            await tests(seconds)
            server.cancel()

        uses = {"shell": shell, "tests": tests, "model": generate, "served": beside_a_server}
        uses["script"] = lambda seconds: bash(f"sleep {seconds}")
        uses["declared"] = declared
        uses["fan"] = lambda seconds: asyncio.gather(*(tests(seconds) for _ in range(FAN)))

        @app.agent
        async def lane(tenant: str, use: str, times: list[float], steps: int) -> None:
            for seconds in islice(cycle(times), steps):
                self.steps[tenant].append(step := [self.now(), seconds, None])
                await uses[use](seconds)
                step[2] = self.now()

        @app.agent
        async def team(tenant: str) -> None:
            while True:
                agents, *work = await stoker.receive(tuple[int, str, list[float], int])
                await asyncio.gather(*(lane(tenant, *work) for _ in range(agents)))
                if not agents:
                    await uses[work[0]](*work[1])

        return app

    async def ask(self, request):
        return await self.cluster.hosts["host-0"].ask(request)

    async def open(self, tenant):
        """None if it is refused."""
        session = f"s{next(self._ids)}", tenant
        try:
            await self.ask(rq.Open(*session, "team", msgspec.json.encode({"tenant": tenant})))
        except Refused:
            return None
        return session

    async def admitted(self, tenant, sessions=1):
        """Sessions that came one by one, while the cluster was idle."""
        opened = []
        for _ in range(sessions):
            await asyncio.sleep(1)
            opened.append(await self.open(tenant))
        if None in opened:
            raise RuntimeError("an idle cluster refused a session")
        return opened

    async def work(self, sessions, use, seconds, agents=1, steps=10_000):
        """Each begins a turn, in which so many agents take one step after another. A list of
        `seconds` is gone through again and again."""
        times = seconds if isinstance(seconds, list) else [seconds]
        value = msgspec.json.encode([agents, use, times, steps])
        for session in sessions:
            await self.ask(rq.Send(*session, f"m{next(self._ids)}", value))

    def done(self, tenant):
        return sum(ended is not None for *_, ended in self.steps[tenant])

    def ratios(self, tenant, seconds=None):
        """Its steps' times over their service times, in order. Unfinished ones count until now."""
        steps = (step for step in self.steps[tenant] if seconds in (None, step[1]))
        return sorted(((end or self.now()) - at) / s for at, s, end in steps)

    def p99(self, tenant):
        ratios = self.ratios(tenant)
        return ratios[int(0.99 * len(ratios))]


def in_office(slots, model_slots=16, sandboxes=1):
    """Runs `async def test(office, ...)` on one host."""

    async def play(test, arguments):
        office = Office()
        nodes = [[InstanceConfig(name=f"box-{n}", slots=slots)] for n in range(sandboxes)]
        nodes.append([InstanceConfig(name="llm-0", pool="llm", slots=model_slots)])
        config = sim.layout("office", nodes, hosts=1, shards=2)
        async with sim.SimCluster(config, office.make_app(), Sleeper) as office.cluster:
            await test(office, **arguments)

    def decorate(test):
        @functools.wraps(test)
        def run(**arguments):
            sim.run(play(test, arguments))

        parameters = list(inspect.signature(test).parameters.values())
        run.__signature__ = inspect.Signature(parameters[1:])
        return run

    return decorate
