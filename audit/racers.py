"""Users who race requests of every kind for one session, each tried once, at any host.

Nobody waits for a reply before asking again, so a host that has just lost a shard is asked about
changes that its successor made, and one that cannot commit about changes that it only proposed.
"""

import asyncio
import contextlib
import json
import random
import time

from audit.plan import RACERS_TENANT
from audit.record import note
from audit.wire import BROKEN, Reply, frames

LINGER_S = 0.8
"""How long requests go on after the session was first seen to have ended."""


class Race:
    def __init__(self, wire, number, gap_s):
        self.wire, self.gap_s = wire, gap_s
        self._before = f"race{number:06}"
        self.id = f"{self._before}x"
        self.path = f"/v1/sessions/{self.id}"
        self._messages = []
        self._events, self._opened, self._ended_at = 0, False, None

    async def run(self, until):
        async with asyncio.TaskGroup() as group:
            while time.time() < min(until, (self._ended_at or until) + LINGER_S):
                group.create_task(self._move()(random.choice([*self.wire.hosts])))
                await asyncio.sleep(random.expovariate(1 / self.gap_s))

    async def read_back(self):
        reply = await self.wire.insist("GET", f"{self.path}/events", RACERS_TENANT)
        heard = [event["value"] for event in reply.body.get("events", ())]
        self._note("final", reply, reply.body.get("status"), heard=heard)

    def _move(self):
        moves = {
            self._open: 1 if self._opened else 6,
            self._send: 6 if self._opened else 1,
            self._end: 1.5 * (self._events > 1),
            self._get: 2,
            self._poll: 2,
            self._stream: 0.5,
            self._timeline: 2,
            self._list: 2,
        }
        return random.choices([*moves], [*moves.values()])[0]

    async def _try(self, host, method, path, body=None):
        return await self.wire.once(method, path, RACERS_TENANT, body, limit_s=3, host=host)

    def _note(self, op, reply, shown, **about):
        """`shown` is the session's status in the reply, if it has one."""
        shown = shown if reply.status == 200 else None
        if shown:
            self._opened, self._events = True, max(self._events, shown["events"])
            if shown["state"] not in ("working", "waiting"):
                self._ended_at = self._ended_at or time.time()
            shown = {key: shown[key] for key in ("state", "turns", "events")}
        fields = {"status": reply.status, "host": reply.host, "since": reply.since}
        note("race", session=self.id, op=op, shown=shown, **fields, **about)

    async def _open(self, host):
        reply = await self._try(host, "PUT", self.path, {"agent": "tally"})
        self._note("open", reply, reply.body)

    async def _send(self, host):
        """A new number or text, or a repeat."""
        number = len(self._messages)
        if not number or random.random() < 0.7:
            self._messages.append(random.choice([number, f"text {number}"]))
        else:
            number = random.randrange(number)
        value = self._messages[number]
        reply = await self._try(host, "PUT", f"{self.path}/messages/m{number}", value)
        self._note("send", reply, reply.body, message=value)

    async def _end(self, host):
        op = random.choice(["close", "cancel"])
        reply = await self._try(host, "POST", f"{self.path}/{op}")
        self._note(op, reply, reply.body)

    async def _get(self, host):
        reply = await self._try(host, "GET", f"{self.path}?wait_s={random.choice([0, 0.05, 0.3])}")
        self._note("get", reply, reply.body)

    async def _poll(self, host):
        query = f"after={random.randint(0, self._events)}&wait_s={random.choice([0, 0.05, 0.3])}"
        reply = await self._try(host, "GET", f"{self.path}/events?{query}")
        self._note("events", reply, reply.status == 200 and reply.body["status"])

    async def _stream(self, host):
        since = time.time()
        with contextlib.suppress(*BROKEN):
            async with (
                asyncio.timeout(1),
                self.wire.request("GET", host, f"{self.path}/stream", RACERS_TENANT) as response,
            ):
                async for frame in frames(response):
                    if frame["event"] == "end":
                        shown = json.loads(frame["data"])
                        self._note("stream", Reply(200, shown, host, since), shown)

    async def _timeline(self, host):
        reply = await self._try(host, "GET", f"{self.path}/timeline")
        self._note("timeline", reply, reply.status == 200 and reply.body["status"])

    async def _list(self, host):
        """A page that would begin with this session."""
        only = random.choice(["", "", "&state=waiting"])
        reply = await self._try(host, "GET", f"/v1/sessions?after={self._before}&limit=1{only}")
        if reply.status == 200:
            shown = next((each for each in reply.body["sessions"] if each["id"] == self.id), None)
            if shown or (reply.body["complete"] and not only):
                self._note("list", reply if shown else reply._replace(status=404), shown)
