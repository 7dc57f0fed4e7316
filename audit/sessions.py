"""One user's conversation with one session, with every reply noted."""

import asyncio
import contextlib
import json
import random
import time

from audit.plan import TENANTS, UPGRADES
from audit.record import note, unpadded
from audit.wire import BROKEN, frames

LIVE = ("working", "waiting")
UPGRADE_PARKS = ("when Stoker was upgraded", "The release that began this session held such calls")
"""The two reasons for which an upgrade parks a sound session, and its operator is to resume it."""


def awaits_resume(status):
    """Which of those reasons it is parked for, if any."""
    reason = status["error"]["message"] if status["state"] == "parked" else ""
    return next((words for words in UPGRADE_PARKS if words in reason), "")


class Session:
    def __init__(self, wire, id):
        self.wire, self.id = wire, id
        self.tenant = random.choice(TENANTS)
        self.path = f"/v1/sessions/{id}"
        self.sent = []
        self.cursor = self.heard = self.rival = 0
        self.state = "working"

    async def ask(self, op, method, path="", body=None, tenant=None, **about):
        tenant = self.tenant if tenant is None else tenant
        reply = await self.wire.insist(method, self.path + path, tenant, body)
        seen = reply.body
        if reply.status == 200 and op == "events":
            self._read(seen["events"], about["after"])
            seen = seen["status"]
        fields = {"status": reply.status, "body": seen, "host": reply.host, "since": reply.since}
        note("reply", session=self.id, op=op, **fields, **about)
        if reply.status == 200 and op != "trespass" and seen["events"] <= self.cursor:
            await self._learn(seen)
        return reply

    async def _learn(self, status):
        if self.wire.plan.profile in UPGRADES and awaits_resume(status):
            await self.wire.insist("POST", f"{self.path}/resume", self.tenant, None)
            note("resumed", session=self.id, reason=awaits_resume(status))
        else:
            self.state = status["state"]

    def _read(self, events, after):
        for expected, event in enumerate(events, after + 1):
            if "bulk" in event["value"]:
                event["value"]["bulk"] = unpadded(event["value"]["bulk"])
            note("event", session=self.id, expected=expected, **event)
            self.cursor = max(self.cursor, event["seq"])
            self.heard = max(self.heard, event["value"].get("heard", 0))

    async def open(self):
        """Sometimes two callers race for the id with different arguments."""
        rivals = range(2 if random.random() < 0.15 else 1)
        statuses = await asyncio.gather(*map(self._open_as, rivals))
        self.rival = statuses.index(200) if 200 in statuses else 0

    async def _open_as(self, rival):
        body = {"agent": "desk", "args": {"session": self.id, "rival": rival}}
        while (reply := await self.ask("open", "PUT", "", body, rival=rival)).status == 429:
            body["ticket"] = reply.body["error"]["ticket"]
            await asyncio.sleep(min(reply.body["error"]["retry_after_s"], 2))
        return reply.status

    async def send(self, word="say"):
        """Sometimes through two hosts at once."""
        self.sent.append(f"{word} {len(self.sent) + 1}")
        note("sending", session=self.id, text=self.sent[-1])
        copies = 2 if random.random() < 0.15 else 1
        await asyncio.gather(*(self.put(len(self.sent)) for _ in range(copies)))

    async def put(self, number, text=None):
        path = f"/messages/m{number}?stream={random.randint(0, 1)}"
        op = "impostor" if text else "send"
        await self.ask(op, "PUT", path, text or self.sent[number - 1], number=number)

    async def catch_up(self):
        while self.heard < len(self.sent) and self.state in LIVE:
            await random.choice([self.page, self.stream])(self.cursor)

    async def page(self, after, wait_s=1):
        await self.ask("events", "GET", f"/events?after={after}&wait_s={wait_s}", after=after)

    async def stream(self, after):
        after, host, since = random.randint(max(after - 2, 0), after), self.wire.pick(), time.time()
        path, headers = f"{self.path}/stream?tokens=1", {"Last-Event-ID": str(after)}
        with contextlib.suppress(*BROKEN):
            async with (
                asyncio.timeout(random.uniform(0.5, 3)),
                self.wire.request("GET", host, path, self.tenant, headers=headers) as response,
            ):
                if response.status == 404:
                    return await self.page(after)
                async for frame in frames(response):
                    data = json.loads(frame["data"])
                    if frame["event"] == "message":
                        self._read([data], after)
                        after = data["seq"]
                    elif frame["event"] == "tokens":
                        note("tokens", session=self.id, **data)
                    elif frame["event"] == "end":
                        fields = {"status": 200, "body": data, "host": host, "since": since}
                        note("reply", session=self.id, op="end", last=after, **fields)
                        await self._learn(data)
                    if self.heard >= len(self.sent):
                        return
        await asyncio.sleep(0.05)

    async def meddle(self):
        """Things that must change nothing, and reads that must not go back in time."""
        other = next(tenant for tenant in TENANTS if tenant != self.tenant)
        match random.randrange(8):
            case 0:
                await self.put(random.randint(1, len(self.sent)), "impostor")
            case 1:
                await self._open_as(random.choice([self.rival, 7]))
            case 2:
                deletes = self.wire.plan.profile not in UPGRADES  # They lack the route at first.
                method, path, body = random.choice(_TRESPASSES + [("DELETE", "", None)] * deletes)
                await self.ask("trespass", method, path, body, tenant=other)
            case 3:
                await self.page(random.randint(0, self.cursor), random.choice([0, 0.1]))
            case 4 | 5:
                await self.ask("get", "GET", f"?wait_s={random.choice([0, 0.1])}")

    async def end(self, how):
        if how == "bye":
            await self.send("bye")
        else:
            await self.send()
            await asyncio.sleep(random.random())
            note("ending", session=self.id, how=how)
            if how == "close" and random.random() < 0.7:
                await self._close_once()
            await self.ask(how, "POST", f"/{how}")
        while self.state in LIVE:
            await random.choice([self.page, self.stream])(self.cursor)

    async def _close_once(self):
        """Whether or not it lands, the session must either end or answer its last message."""
        reply = await self.wire.once("POST", f"{self.path}/close", self.tenant)
        note("closing", session=self.id, status=reply.status)
        await self.catch_up()

    async def read_back(self):
        """Everything once more, from the first event."""
        after, reply = 0, await self.ask("final", "GET")
        while reply.status == 200 and after < reply.body["events"]:
            page = await self.ask("events", "GET", f"/events?after={after}", after=after)
            if page.status != 200 or not page.body["events"]:
                break
            after = page.body["events"][-1]["seq"]
        note("read_back", session=self.id, events=after)


_TRESPASSES = [
    ("GET", "", None),
    ("GET", "/events", None),
    ("GET", "/stream", None),
    ("GET", "/timeline", None),
    ("PUT", "/messages/m1", "trespass"),
    ("PUT", "/messages/other", "trespass"),
    ("POST", "/cancel", None),
    ("POST", "/close", None),
    ("POST", "/resume", None),
]
