"""A crowd of new sessions at a small fleet, simulated: production nodes on a virtual clock.

    python benchmarks/crowds.py [--first SEED] [--count 20] [--jobs 4] "" "slots=8 users=200" ...

Each argument is one case: KEY=VALUE words that change a `Case`. The default is the audit's `crowd`
profile, with its mix of calls and users. A run holds if at most 1% of its short steps are late.
"""

import argparse
import asyncio
import itertools
import logging
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from statistics import median

import msgspec

import stoker
from stoker import sim
from stoker.client.errors import InDoubt
from stoker.config import InstanceConfig
from stoker.errors import Refused
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.protocol.signals import Instance

SLOWDOWN_MAX = 3
FINISH_MAX_S = 300
WEATHER = {"latency_s": 0.002, "commit_s": 0.008}
OVERHEAD_S = 0.01


@dataclass(frozen=True)
class Case:
    users: int = 80
    seconds: float = 60
    """After this, each user ends the session that it has, or is in line for."""
    hosts: int = 3
    sandboxes: int = 3
    slots: int = 3
    think_s: float = 0
    """The mean pause between turns."""
    first_s: float = 0
    """The mean pause between opening a session and its first message."""
    storm_s: float = 0
    """Nodes are killed, paused and cut off for so long. Only later steps are judged."""
    waking: bool = False
    """Users open their sessions one by one, and all send their first message at half time."""
    tidy: bool = False
    """Every user ends its session. Otherwise a third are left open, and all the chats."""
    width: int = 0
    """Each turn is so many calls of 1 s at once, in place of the mix."""
    policy: str = "aware"


@dataclass
class Outcome:
    ratios: list[float] = field(default_factory=list)
    """Each short step's time from call to outcome, over its time in the tool."""
    turns: int = 0
    """Those answered before the users began to leave, and after any storm."""
    finish_s: float = 0.0
    """From then until the last had left."""

    @property
    def late(self):
        return sum(ratio > SLOWDOWN_MAX for ratio in self.ratios)

    @property
    def p99(self):
        return sorted(self.ratios)[int(0.99 * len(self.ratios))] if self.ratios else 0.0


class Model:
    """Its reply takes as long as the prompt's last message says."""

    def __init__(self, config):
        self._instance = Instance(config.name, config.pool, config.slots)

    async def describe(self):
        return self._instance

    async def complete(self, completion):
        seconds = float(msgspec.json.decode(completion.messages[-1])["content"])
        await asyncio.sleep(seconds + OVERHEAD_S)
        return Result(OK, b'{"role":"assistant","content":"0"}', Timing())

    def order(self, orders):
        pass

    async def close(self):
        pass


def make_app(timed, width):
    """`timed` is told of each short tool that waits for no other call."""
    app = stoker.App("crowds")
    model = app.model("model")

    @app.tool
    async def work(seconds: float, after: list[None]) -> None:
        await asyncio.sleep(seconds + OVERHEAD_S)

    @app.stateful
    class Notes:
        async def write(self, seconds: float, after: None) -> None:
            await asyncio.sleep(seconds + OVERHEAD_S)

    class Moves:
        def __init__(self, depth):
            self.dice, self.depth = stoker.random(), depth
            self.chat, self.notes = model.chat(system="Be brief."), None

        def seconds(self):
            return self.dice.choices([0, 0.05, 0.25, 1.0, 7.0], [30, 30, 20, 8, 1])[0]

        def tool(self, *after, seconds=None):
            seconds = self.seconds() if seconds is None else seconds
            future = work(seconds, list(after))
            if not after and 0.25 <= seconds <= 2:
                timed(future, seconds + OVERHEAD_S)
            return future

        async def turn(self):
            moves = {self.diamond: 4, self.chain: 2, self.race: 4, self.state: 5, self.talk: 5}
            moves |= {self.family: 2 * (self.depth < 3), self.nap: 1}
            for move in self.dice.choices([*moves], [*moves.values()], k=self.dice.randint(1, 3)):
                await move()

        async def diamond(self):
            top = self.tool()
            await self.tool(*(self.tool(top) for _ in range(self.dice.randint(1, 4))))

        async def chain(self):
            await self.tool(self.tool())

        async def race(self):
            await asyncio.gather(*(self.tool(seconds=0.1) for _ in range(3)))

        async def state(self):
            self.notes, first = self.notes or Notes(), self.tool(seconds=0)
            calls = range(self.dice.randint(1, 4))
            await asyncio.gather(*(self.notes.write(self.seconds(), first) for _ in calls))

        async def talk(self):
            await self.tool()
            await self.chat.ask(str(self.seconds()))
            await self.chat.ask(str(self.dice.choice([0, 0.2])))

        async def family(self):
            await self.tool()
            await asyncio.gather(*(helper(self.depth + 1) for _ in range(self.dice.randint(1, 3))))

        async def fan_out(self):
            await asyncio.gather(*(self.tool(seconds=1.0) for _ in range(width)))

        async def nap(self):
            await asyncio.sleep(self.dice.choice([0.1, 1.0]))

    @app.agent
    async def helper(depth: int) -> None:
        moves = Moves(depth)
        await moves.turn()
        await moves.tool()

    @app.agent
    async def desk() -> None:
        moves = Moves(1)
        while await stoker.receive(str) != "bye":
            await (moves.fan_out() if width else moves.turn())
            await moves.tool()
            stoker.emit("done")
        await moves.tool(seconds=0)

    @app.agent
    async def chatter() -> None:
        chat = model.chat(system="Be brief.")
        while True:
            await chat.ask(await stoker.receive(str))
            stoker.emit("done")

    @app.agent
    async def idler() -> None:
        await stoker.receive(str)

    return app


class Crowd:
    def __init__(self, case, seed):
        self.case, self.rng, self.outcome = case, Random(seed), Outcome()
        self.now = asyncio.get_running_loop().time
        self.ids = itertools.count()
        boxes = [[InstanceConfig(name=f"box-{n}", slots=case.slots)] for n in range(case.sandboxes)]
        slots = -(-case.sandboxes * case.slots // 3)
        models = [[InstanceConfig(name=f"model-{n}", pool="model", slots=slots)] for n in (0, 1)]
        config = sim.layout("crowds", boxes + models, case.hosts, 2, shards=64, policy=case.policy)
        app = make_app(self.timed, case.width)
        self.cluster = sim.SimCluster(config, app, Model, seed, weather=sim.Weather(**WEATHER))
        self.client = self.cluster.client(timeout_s=None)

    def timed(self, future, service_s):
        def done(_):
            if not future.cancelled():
                self.outcome.ratios.append((self.now() - since) / service_s)

        since = self.now()
        if since >= self.calm_s and not stoker.info().replaying:
            future.add_done_callback(done)

    async def play(self):
        case = self.case
        async with self.cluster:
            self.calm_s = self.now() + case.storm_s
            self.until_s = self.calm_s + case.seconds
            users = [self.talk(n) for n in range(case.users)]
            users += [self.chat() for _ in range(case.users // 6)]
            users += [self.pester() for _ in range(3)]
            tasks = [*map(asyncio.create_task, [*users, self.storm()])]
            done, _ = await asyncio.wait(tasks, timeout=self.until_s + FINISH_MAX_S - self.now())
            for task in done:
                task.result()
            self.outcome.finish_s = self.now() - self.until_s
        return self.outcome

    async def open(self, agent, patience_s):
        id, tenant, ticket = f"s{next(self.ids)}", self.rng.choice(("red", "blue")), ""
        while True:
            try:
                return await self.client.open(
                    agent, id=id, tenant=tenant, wait=False, ticket=ticket
                )
            except (Refused, InDoubt) as error:
                refusal = error.__cause__ if isinstance(error, InDoubt) else error
                ticket = refusal.ticket
                await asyncio.sleep(min(refusal.retry_after_s, patience_s))

    async def pause(self, mean_s):
        await asyncio.sleep(self.rng.uniform(0.5, 1.5) * (mean_s + 0.05))

    async def ask(self, session, *messages):
        for message in messages:
            await session.send(message)
        for _ in messages:
            await session.next_event()
            self.outcome.turns += self.calm_s <= self.now() < self.until_s

    async def talk(self, number):
        case, rng = self.case, self.rng
        if case.waking:
            await asyncio.sleep(number * case.seconds / 3 / case.users)
        while self.now() < self.until_s:
            session = await self.open("desk", 2)
            await self.pause(case.first_s)
            if case.waking:
                await asyncio.sleep(self.until_s - case.seconds / 2 - self.now())
            for _ in range(rng.randint(1, 12)):
                await self.ask(session, *["say"] * rng.choice([1, 1, 1, 3]))
                if self.now() > self.until_s:
                    break
                await self.pause(case.think_s)
            if how := rng.choice(["bye", "bye", "say", "say", *["bye" * case.tidy] * 2]):
                await session.send(how)
                if how == "say":
                    await asyncio.sleep(rng.random())
                await (session.result() if how == "bye" else session.close())

    async def chat(self):
        """As behind the gateway: model calls alone, and no last message."""
        while self.now() < self.until_s:
            session = await self.open("chatter", 0.3)
            for _ in range(self.rng.randint(1, 8)):
                await self.ask(session, str(self.rng.choice([0, 0.1, 0.4, 0.5, 2])))
                if self.now() > self.until_s:
                    break
                await self.pause(self.case.think_s)
            if self.case.tidy:
                await session.close()

    async def pester(self):
        """It keeps no ticket, and the sessions that it opens take no step."""
        while self.now() < self.until_s:
            with suppress(Refused, InDoubt):
                session = await self.client.open("idler", tenant="green", wait=False)
                await asyncio.sleep(1)
                await session.close()
            await self.pause(0.1)

    async def storm(self):
        rng, names = self.rng, [node.name for node in self.cluster.config.nodes]
        async with asyncio.TaskGroup() as faults:
            while (left_s := self.calm_s - self.now()) > 0:
                do, for_s = (
                    rng.choice(("kill", "pause", "isolate")),
                    min(rng.uniform(1, 10), left_s),
                )
                faults.create_task(self.cluster.fault(do, "node", [rng.choice(names)], for_s))
                await asyncio.sleep(rng.expovariate(1 / 2.5))


def play(case, seed):
    async def main():
        return await Crowd(case, seed).play()

    logging.disable()
    return sim.run(main())


def describe(outcomes):
    held = sum(outcome.p99 <= SLOWDOWN_MAX for outcome in outcomes)
    steps = sum(len(each.ratios) for each in outcomes)
    late = sum(each.late for each in outcomes) / max(steps, 1)
    p99s, finishes = [each.p99 for each in outcomes], [each.finish_s for each in outcomes]
    turns = [each.turns for each in outcomes]
    return (
        f"{held} of {len(outcomes)} | {late:.2%} | {median(p99s):.1f}, {max(p99s):.1f}"
        f" | {median(turns):.0f}, {min(turns)} | {median(finishes):.0f}, {max(finishes):.0f}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=[""])
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.count)
    print("| case | held | late | p99: median, worst | turns | last user done, s |")
    print("|---|---|---|---|---|---|")
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = {}
        for text in options.cases:
            case = msgspec.convert(dict(w.split("=") for w in text.split()), Case, strict=False)
            runs[text] = [pool.submit(play, case, seed) for seed in seeds]
        for text, futures in runs.items():
            print(f"| {text} | {describe([each.result() for each in futures])} |", flush=True)


if __name__ == "__main__":
    main()
