"""One tenant fills the ledger, while another keeps working."""

import asyncio
import contextlib
import itertools
import json
import os
import time

from audit.probes.operations import PAUSE_S_MAX, Crowd, carries_on, emptied

MIB = 1 << 20
QUOTA = 256 * MIB
GREEDY = "blue"
SENDS_MAX = 400


def _noise(size):
    return os.urandom(size // 2).hex()


class Glutton:
    """Stores messages, their echoes as events, and tools' results, all at once."""

    def __init__(self, lab):
        self.lab, self.taken, self.refusal = lab, {}, ""
        self.ids = []

    async def call(self, method, path, body=None):
        return await self.lab.call(method, f"/v1/sessions/{path}", body, GREEDY)

    async def open(self, agent, **args):
        self.ids.append(id := self.lab.name())
        while (await self.call("PUT", id, {"agent": agent, "args": args})).status == 429:  # noqa: ASYNC110
            await asyncio.sleep(0.5)
        return id

    async def prepare(self):
        self.taken = {await self.open("echo"): [] for _ in range(6)}
        self._jobbers = [await self.open("jobber", label="") for _ in range(6)]

    async def fill(self):
        """Whether it was told why it may store no more."""
        for id in self._jobbers:
            job = {"do": "toil", "size": 2 * MIB, "width": 4, "times": 25}
            await self.call("PUT", f"{id}/messages/m", job)
        await asyncio.gather(*map(self._feed, self.taken))
        return bool(self.refusal)

    async def _feed(self, id):
        for number in range(SENDS_MAX // len(self.taken)):
            path, text = f"/v1/sessions/{id}/messages/m{number}", _noise(MIB)
            while not self.refusal:
                reply = await self.lab.wire.once("PUT", path, GREEDY, text, limit_s=10)
                if reply.status == 200:
                    self.taken[id].append(text)
                    break
                if "'s space" in str(reply.body):
                    self.refusal = reply.body["error"]["message"]
                await asyncio.sleep(0.2)

    async def echoes(self, id):
        values = []
        while len(values) < len(self.taken[id]):
            page = await self.call("GET", f"{id}/events?after={len(values)}&wait_s=5")
            values += [event["value"] for event in page.body["events"]]
        return values[: len(self.taken[id])] == self.taken[id]

    async def is_refused(self):
        reply = await self.call("PUT", self.lab.name(), {"agent": "echo"})
        return reply.status == 429 and "'s space" in reply.body["error"]["message"]

    async def is_admitted(self):
        return (await self.call("PUT", self.lab.name(), {"agent": "echo"})).status == 200


@contextlib.asynccontextmanager
async def _small_ledger(lab):
    (ledger,) = lab.setting("ledgers")
    async with emptied(lab):
        pass
    async with lab.configured(
        ledgers=[{**ledger, "quota_bytes": QUOTA, "blob_quota_bytes": QUOTA}]
    ):
        yield


async def _beside_a_glutton(lab, faults):
    async with _small_ledger(lab):
        glutton = Glutton(lab)
        await glutton.prepare()
        async with Crowd(lab).talking(6) as crowd:
            since = time.time()
            async with faults:
                lab.expect("the tenant is paused, and told why", await glutton.fill(), True)
            lab.expect("  it opens no session", await lab.until(glutton.is_refused, 30), True)
            going = await crowd.goes_on()
            lab.expect(f"another goes on, after {crowd.longest_turn_s(since):.1f} s", going, True)
            await lab.restart()
            lab.expect("  also after a blackout", await crowd.goes_on(), True)
            opened = await asyncio.wait_for(lab.run("nest", depth=2), 60)
            lab.expect("  and opens a session", opened, 2)
            spare = [id for id in glutton.ids if id not in glutton.taken]
            for method, path in [("POST", "{}/close"), ("DELETE", "{}")]:
                calls = asyncio.gather(*(glutton.call(method, path.format(id)) for id in spare))
                statuses = {reply.status for reply in await asyncio.wait_for(calls, 60)}
                lab.expect(f"the paused tenant can {method} {path}", statuses, {200})
            lab.expect("  it is admitted again", await lab.until(glutton.is_admitted, 120), True)
            echoes = await asyncio.wait_for(asyncio.gather(*map(glutton.echoes, glutton.taken)), 90)
            count = len([*itertools.chain(*glutton.taken.values())])
            lab.expect(f"  and has all its {count} messages", all(echoes), True)
        whole = [await carries_on(lab, crowd, id, known) for id, known in crowd.events.items()]
        lab.expect("the other has lost nothing", all(whole), True)


async def full_tenant(lab):
    await _beside_a_glutton(lab, contextlib.nullcontext())


async def full_tenant_in_a_storm(lab):
    await _beside_a_glutton(lab, lab.storm(30, "hosts"))


async def other_ways_to_fill(
    lab, ways=("events", "small events", "children", "snapshots", "restarts")
):
    """None is a message or a tool's result. Restarts and snapshots leave only garbage."""
    for how in ways:
        async with _small_ledger(lab), Crowd(lab).talking(6) as crowd:
            glutton, since = Glutton(lab), time.time()
            if how == "openings":
                body = json.dumps({"agent": "echo", "args": {"first": _noise(4 * MIB)}}).encode()
                await asyncio.gather(*(glutton.call("PUT", lab.name(), body) for _ in range(100)))
            else:
                await asyncio.gather(*(glutton.open("squander", how=how) for _ in range(8)))
            warnings = set()
            for _ in range(25):
                overview = await lab.wire.once("GET", "/v1/overview", "operator", limit_s=1)
                warnings |= {*overview.body["warnings"]} if overview.status == 200 else set()
                await asyncio.sleep(1)
            stops = [
                each for each in warnings if "all sessions are paused" in each or "majority" in each
            ]
            lab.expect(f"{how}: nothing stops every tenant", stops, [])
            going, longest_s = await crowd.goes_on(), crowd.longest_turn_s(since)
            claim = f"  another tenant's longest turn is {longest_s:.1f} s"
            lab.expect(claim, [going, longest_s < PAUSE_S_MAX], [True, True])

            async def admitted():
                path = f"/v1/sessions/{lab.name()}"
                return (await lab.call("PUT", path, {"agent": "echo"})).status == 200

            lab.expect("  it opens a session", await lab.until(admitted, 15), True)


async def large_openings(lab):
    """More than the whole quota arrives at once, as the arguments of new sessions."""
    await other_ways_to_fill(lab, ["openings"])


PROBES = [full_tenant, full_tenant_in_a_storm, other_ways_to_fill, large_openings]
