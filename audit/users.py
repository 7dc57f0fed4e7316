"""The load: users who open sessions, talk, meddle and leave, until the faults are over."""

import asyncio
import itertools
import random
import time

from audit.chats import Chat
from audit.plan import TENANTS
from audit.racers import Race
from audit.record import note
from audit.sessions import LIVE, Session

IDLE_S = 110
TURNS_MAX = {"marathon": 200, "closes": 1}
FINISH_S = 90
"""How long after the last fault began every user must be done."""


class Users:
    def __init__(self, plan, wire):
        self.plan, self.wire = plan, wire
        self.sessions, self.chats, self.races = [], [], []
        self._numbers = itertools.count()
        self._until = 0.0
        self._idle = []

    async def work(self, start):
        self._until = start + self.plan.seconds
        first = await self._gather_idle(start) if self.plan.profile == "waking" else []
        users = [self._talk(each) for each in first or [None] * self.plan.users]
        users += [self._chat() for _ in range(max(self.plan.users // 6, 1))]
        racers, gap_s = (12, 0.03) if self.plan.profile == "deposed" else (3, 0.06)
        users += [self._race(gap_s) for _ in range(racers)]
        await _all("work", [*users, self._list()], self._until + FINISH_S - time.time())

    async def read_back(self):
        """Wake the sessions that were left waiting, end them, and read everything again."""
        slots = asyncio.Semaphore(24)

        async def finish(each):
            async with slots:
                if isinstance(each, Session) and each.state in LIVE:
                    await each.send()
                    await each.catch_up()
                    await each.end("bye")
                await each.read_back()

        everyone = [*self.sessions, *self.chats, *self.races]
        await _all("read back", [*map(finish, everyone)], 2 * FINISH_S)

    async def _gather_idle(self, start):
        """Admitted in the first third of the run, and idle until its middle."""
        sessions, seconds = [], self.plan.seconds
        while len(sessions) < self.plan.users and time.time() < start + seconds / 2:
            sessions.append(await self._next_session())
            await asyncio.sleep(seconds / 3 / self.plan.users)
        await asyncio.sleep(start + seconds / 2 - time.time())
        return sessions

    async def _talk(self, first):
        while time.time() < self._until:
            session, first = first or await self._next_session(), None
            for _ in range(random.randint(1, TURNS_MAX.get(self.plan.profile, 12))):
                for _ in range(random.choice([1, 1, 1, 3])):
                    await session.send()
                await asyncio.gather(session.catch_up(), session.meddle())
                await session.meddle()
                if time.time() > self._until or session.state not in LIVE:
                    break
            closes = ["close"] * (12 if self.plan.profile == "closes" else 1)
            how = random.choice(["bye", "bye", "cancel", *closes, "", ""])
            if how and session.state in LIVE:
                await session.end(how)
                await session.meddle()
            elif session.state in LIVE:
                self._idle.append((time.time(), session))

    async def _next_session(self):
        """A new one, or one that has been idle for long enough to have left memory."""
        if self._idle and self._idle[0][0] < time.time() - IDLE_S and random.random() < 0.7:
            return self._idle.pop(0)[1]
        session = Session(self.wire, f"{self.plan.profile}{next(self._numbers)}")
        self.sessions.append(session)
        await session.open()
        return session

    async def _chat(self):
        while time.time() < self._until:
            chat = Chat(self.wire, f"c{next(self._numbers)}")
            self.chats.append(chat)
            for _ in range(random.randint(1, 8)):
                if time.time() < self._until:
                    await chat.turn()

    async def _race(self, gap_s):
        while time.time() < self._until:
            self.races.append(Race(self.wire, next(self._numbers), gap_s))
            await self.races[-1].run(self._until)

    async def _list(self):
        while time.time() < self._until:
            tenant = random.choice(TENANTS)
            reply = await self.wire.insist("GET", "/v1/sessions?limit=5000", tenant)
            listed = {each["id"]: each["tenant"] for each in reply.body["sessions"]}
            complete = reply.body["complete"] and len(listed) < 5000
            note("list", tenant=tenant, listed=listed, complete=complete, since=reply.since)
            await asyncio.sleep(1)


async def _all(phase, coroutines, limit_s):
    tasks = [asyncio.create_task(each) for each in coroutines]
    done, stuck = await asyncio.wait(tasks, timeout=limit_s)
    for task in stuck:
        task.cancel()
    errors = [repr(task.exception()) for task in done if task.exception()]
    note("phase", name=phase, stuck=len(stuck), errors=errors)
