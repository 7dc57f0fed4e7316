"""What an agent of the audited app does in a turn: a few moves, drawn by its own name."""

import asyncio
import contextlib
import re
import time

import stoker
from audit.kin import Family
from audit.plan import UPGRADES
from audit.steps import LEFTOVERS
from audit.witness import Talk

CANCEL = ("Cancelled",)
SYSTEM = "You answer with one word. " * 40
LARGE = 1_500_000
FERTILITY = {"families": 20, "marathon": 1, "upgrade": 1, "staged": 1, "rolling": 1}
"""By profile, the weight of the move that starts a deep or wide family."""
CLINGING = dict.fromkeys(["sandboxes", "holders", "leftovers", "outages"], (0.15, 9))
CLINGING["ambushes"] = 0.3, 14
"""By profile, the share of methods that are long, and their seconds."""
BORROWED_CALLS = 4
THOUGHT_S = 0.07
"""More than a host lets an agent compute on its loop."""
SWARM = 400
"""More than the pool has slots, and than a host sends on beyond them."""


class Moves:
    def __init__(self, me, parts, talk=None):
        self.me, self.dice, self.parts = me, me.dice, parts
        system = [{"role": "system", "content": SYSTEM}]
        self.talk = talk or Talk(me, parts.model.chat(system=SYSTEM), system)
        self.depth = me.name.count("/")
        self._boxes = {}
        self._profile = re.match("[a-z]*", me.name)[0]
        """A session is named after its run's profile."""
        self._bulky = self._profile == "bulk"
        self._long_share, self._long_s = CLINGING.get(self._profile, (0, 0))
        self._fertility = FERTILITY.get(self._profile, 0)
        self.modern = self._profile not in UPGRADES
        """An earlier release promised nothing of leftovers, globals or unawaited failures."""
        self._untidy = 0.4 if self._profile == "leftovers" else 0.02 * self.modern

    async def turn(self):
        moves = {
            self.diamond: 4,
            self.failure: 2,
            self.race: 2,
            self.deadline: 2,
            self.state: 15 if self._long_s else 5,
            self.lend: (3 + 20 * (self._profile == "lending")) * bool(self.parts.borrowers),
            self.chat: 5,
            self.family: 2 if self.depth < 3 else 0,
            Family(self).begin: self._fertility if self.depth == 1 else 0,
            self.workshop: min(self._fertility, 4),
            self.chance: 1,
            self.heavy: 3 if self._bulky else 0.15,
            self.think: 5 if self._profile == "thinkers" else 0.1,
            self.swarm: 0.5 * (self._profile == "swarms" and self.depth == 1),
            self.litter: 5 * self._untidy,
        }
        outcomes = []
        for move in self.dice.choices([*moves], [*moves.values()], k=self.dice.randint(1, 3)):
            outcomes += await move()
        return outcomes

    def seconds(self):
        return self.dice.choices([0, 0.05, 0.3, 1.0, 7.0], [30, 30, 20, 8, 1])[0]

    def tool(self, after=(), may=(), seconds=None, size=0, fail=0.0, leave="", **options):
        label, parts, more = self.me.label(), self.parts, [leave] if leave else []
        tools = [parts.work, parts.shared_work, parts.grind]
        tool = self.dice.choices(tools, [13, 6, not leave])[0]
        seconds = self.seconds() if seconds is None else seconds
        tool = tool.options(**options) if options else tool
        call = tool(label, list(after), seconds, size, fail, *more)
        return self.me.watch(label, call, after, may)

    async def diamond(self):
        top = self.tool()
        sides = [self.tool([top]) for _ in range(self.dice.randint(1, 4))]
        return await self.me.settle([top, *sides, self.tool(sides)])

    async def failure(self):
        may = ("ValueError",)
        first = self.tool(may=may, fail=0.5, retries=self.dice.randint(0, 2))
        return await self.me.settle([first, self.tool([first], may)])

    async def race(self):
        runners = [self.tool(may=CANCEL, seconds=0.1) for _ in range(3)]
        follower = self.tool(runners[:1], CANCEL)
        await asyncio.wait(runners, return_when=asyncio.FIRST_COMPLETED)
        for runner in runners:
            runner.cancel()
        return await self.me.settle([*runners, follower])

    async def deadline(self):
        timed = self.tool(may=("Timeout",), seconds=0.2, timeout=0.2)
        waited = self.tool(may=CANCEL, seconds=0.1)
        await self._within(0.13, waited)
        return await self.me.settle([timed, waited])

    async def state(self):
        parts, dice = self.parts, self.dice
        kind = dice.choice(parts.classes + parts.outward_classes * self.modern)
        if kind not in self._boxes:
            self._boxes[kind] = kind(), []
        box, earlier = self._boxes[kind]
        calls, inputs, doomed = [], [self.tool(seconds=0)], None
        for _ in range(dice.randint(1, 4)):
            label, fail, timed = self.me.label(), dice.random() < 0.2, dice.random() < 0.1
            write = box.write.options(timeout=0.3) if timed else box.write
            is_long = self._long_s and dice.random() < self._long_share
            seconds = self._long_s if is_long else self.seconds()
            leave = dice.choice(LEFTOVERS) if dice.random() < self._untidy else ""
            call = write(label, inputs, seconds, fail, leave)
            may = ["ValueError"] * fail + ["Timeout"] * timed
            may += ["BadRequest"] * (bool(leave) and kind in parts.plain_classes)
            if doomed is None and dice.random() < 0.2:
                doomed, may = call, [*may, *CANCEL]
            calls.append(self.me.watch(label, call, inputs, may, earlier=[*earlier]))
            earlier.append(label)
        if doomed is not None:
            await self._within(0.2, doomed)
        return await self.me.settle([*inputs, *calls])

    async def lend(self):
        """A child writes to its parent's object, and the parent then sees what is left."""
        kind = self.dice.choice([*self.parts.borrowers])
        box, name, label = kind(), self.me.label(), self.me.label()
        child = self.me.watch(name, self.parts.borrowers[kind](name, box))
        outcomes = await self.me.settle([child])
        earlier = [f"{name}/{number + 1}" for number in range(BORROWED_CALLS)]
        call = self.me.watch(label, box.write(label, [], 0, False, ""), earlier=earlier)
        return [*outcomes, *await self.me.settle([call])]

    async def borrow(self, box):
        """Each call is cancelled at about the time that it ends."""
        earlier = []
        for _ in range(BORROWED_CALLS):
            call = box.write(label := self.me.label(), [], 0.05, False, "")
            self.me.watch(label, call, may=CANCEL, earlier=[*earlier])
            await self._within(self.dice.uniform(0.05, 0.15), call)
            earlier.append(label)

    async def chat(self):
        talk, dice = self.talk, self.dice
        talk.ask([self.tool(size=dice.choice([0, 2000]))], seconds=self.seconds())
        if dice.random() < 0.3:
            talk.ask(may=("Timeout",), seconds=0.2, timeout=0.2, retries=0)
        doomed = talk.ask(may=CANCEL, seconds=0.1) if dice.random() < 0.3 else None
        talk.ask()
        if doomed is not None:
            await self._within(dice.uniform(0.1, 0.5), doomed)
        outcomes = await talk.settle()
        if dice.random() < 0.1:
            talk.truncate(dice.randint(1, len(talk.messages)))
        return outcomes

    async def family(self):
        given, children = self.tool(), []
        for _ in range(self.dice.randint(1, 3)):
            label = self.me.label()
            child = self.parts.helper(label, given, self.talk.chat, self.talk.messages)
            children.append(self.me.watch(label, child, [given], CANCEL))
        if self.dice.random() < 0.25:
            await self._within(0.5, children[0])
        return await self.me.settle(children)

    async def workshop(self):
        """Tasks that share a queue and a lock. Which label a call gets hangs on their order."""
        queue, lock, calls, done = asyncio.Queue(2), asyncio.Semaphore(2), [], []

        async def make():
            for _ in range(3):
                calls.append(call := self.tool(may=CANCEL, seconds=self.dice.choice([0, 0.05])))
                awaited = asyncio.shield(call) if self.dice.random() < 0.5 else call
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(awaited, self.dice.choice([0.005, 0.06, 5]))
                    await queue.put(call)

        async def use():
            while True:
                made = await queue.get()
                async with lock:
                    calls.append(call := self.tool([made], seconds=0))
                    await call
                queue.task_done()

        users = [asyncio.create_task(use()) for _ in range(3)]
        await asyncio.gather(make(), make(), make())
        await queue.join()
        for user in users:
            user.cancel()
        for each in asyncio.as_completed([self.tool(seconds=0) for _ in range(4)]):
            done.append(await each)
        return [*await self.me.settle(calls), self.me.own("_".join(value[-4:] for value in done))]

    async def chance(self):
        before, seconds = stoker.now(), self.dice.choice([0.1, 1.0])
        await asyncio.sleep(seconds)
        early = (stoker.now() - before).total_seconds() < seconds - 1e-3
        nonce = f"{stoker.uuid().hex[:8]}_{stoker.now():%M%S%f}"
        return [self.me.own("!EarlyTimer" if early else nonce)]

    async def heavy(self):
        big = self.tool(size=LARGE)
        if self.dice.random() < 0.3:
            self.me.emit(bulk=big)
        return await self.me.settle([big, self.tool([big])])

    async def think(self):
        """Computes while calls of each kind run, so that the agent moves to a worker with them."""
        moves = self.dice.sample([self.state, self.chat, self.race, self.deadline], 2)
        tasks = [asyncio.create_task(move()) for move in moves]
        await asyncio.wait([self.tool(seconds=0)])
        end = time.thread_time() + THOUGHT_S
        while time.thread_time() < end:
            pass
        return [value for values in await asyncio.gather(*tasks) for value in values]

    async def swarm(self):
        """Some are cancelled before the host has sent them anywhere."""
        calls = [self.tool(may=CANCEL, seconds=0.05) for _ in range(SWARM)]
        await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        for call in self.dice.sample(calls, SWARM // 3):
            call.cancel()
        return await self.me.settle(calls)

    async def litter(self):
        """Each attempt leaves something running, and times out or fails."""
        how, may = self.dice.choice(LEFTOVERS), ("Timeout", "ValueError")
        seconds = self.dice.choice([0.1, 5])
        call = self.tool([], may, seconds, fail=1.0, leave=how, timeout=0.5, retries=1)
        return await self.me.settle([call])

    async def _within(self, seconds, future):
        with contextlib.suppress(TimeoutError, stoker.CallFailed):
            async with asyncio.timeout(seconds):
                await future
