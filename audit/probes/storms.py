"""Expiry, backups and new nodes, each among a fresh seed's overlapping faults."""

import asyncio
import contextlib
import itertools
import random
import time

from audit.plan import Place
from audit.probes.operations import Crowd, carries_on, emptied
from audit.processes import Node
from audit.runs import beside

STORM_S = 70
PORTS = [7500, 7501, 7502]
RETENTION_S, IDLE_EXPIRY_S = 2.0, 6.0


class Lodger:
    """Uses one id for session after session, each as soon as the last has been deleted."""

    def __init__(self, lab):
        self.lab, self.id = lab, lab.name()
        self.path = f"/v1/sessions/{self.id}"
        self.endings, self.wrongs, self._generation = [], [], ""

    async def stay(self, storm):
        while not storm.done():
            label = f"{self.id}/{len(self.endings)}"
            active_at = await self._open(label)
            born = (await self._ask("GET")).body.get("created_at")
            state, ended_at = await self._talk(label, active_at)
            self.endings.append(state)
            await self._await_deletion(born, state, ended_at)

    async def _ask(self, method, path="", body=None):
        """A bare read names no generation, so that it would see any life that came back."""
        if self._generation and (method != "GET" or "?" in path):
            path += "?&"["?" in path] + self._generation
        return await self.lab.wire.insist(method, self.path + path, "red", body)

    def _require(self, held, wrong):
        if not held:
            self.wrongs.append(f"{self.id}, life {len(self.endings)}: {wrong}")

    async def _open(self, label):
        if self.endings:
            self._generation = await self.lab.generation(self.path)
        since, body = time.time(), {"agent": "keeper", "args": {"label": label}}
        while (reply := await self._ask("PUT", "", body)).status == 429:  # noqa: ASYNC110
            await asyncio.sleep(0.3)
        self._require(reply.status == 200, f"a deleted id was not free: {reply}")
        return since

    async def _talk(self, label, active_at):
        """Returns how it must end, and the earliest time at which it can have ended."""
        for turn in range(1, random.randint(1, 4)):
            await asyncio.sleep(random.choice([0, 0, IDLE_EXPIRY_S + random.uniform(0, 3)]))
            since = time.time()
            if (await self._ask("PUT", f"/messages/m{turn}", f"{label} {turn}")).status != 200:
                self._require(time.time() > active_at + IDLE_EXPIRY_S, "it was closed early")
                return "closed", active_at + IDLE_EXPIRY_S
            active_at = since
            while (page := await self._ask("GET", f"/events?after={turn - 1}&wait_s=1")).status:
                if page.status != 200 or page.body["events"] or _ended(page.body["status"]):
                    break
            if page.status == 404 and time.time() > since + IDLE_EXPIRY_S + RETENTION_S:
                return "closed", active_at + IDLE_EXPIRY_S
            values = [event["value"] for event in page.body.get("events", ())]
            heard = [(value["message"], len(value["lines"])) for value in values]
            self._require(heard == [(f"{label} {turn}", turn)], f"turn {turn} gave {page}")
        since = time.time()
        if random.random() < 0.6 and (await self._ask("PUT", "/messages/bye", "bye")).status == 200:
            return "done", since
        return None, min(since, active_at + IDLE_EXPIRY_S)

    async def _await_deletion(self, born, state, ended_at):
        while (reply := await self._ask("GET")).status == 200:
            self._require(reply.body["created_at"] == born, f"another life came back: {reply}")
            if state and _ended(reply.body):
                self._require(reply.body["state"] == state, f"it is not {state}: {reply}")
            await asyncio.sleep(random.choice([0.02, 0.3, 2.5]))
        self._require(time.time() > ended_at + RETENTION_S, "it was deleted early")
        for _ in range(random.choice([0, 10])):
            reply = await self._ask("GET", random.choice(["", "/events"]))
            self._require(reply.status == 404, f"it came back: {reply}")
            await asyncio.sleep(0.2)


def _ended(status):
    return status["state"] not in ("working", "waiting")


async def expiry_in_a_storm(lab):
    lodgers = [Lodger(lab) for _ in range(40)]
    async with (
        lab.hurried(),
        lab.configured(retention_s=RETENTION_S, idle_expiry_s=IDLE_EXPIRY_S),
        lab.storm(STORM_S, "hosts") as storm,
    ):
        await asyncio.wait_for(asyncio.gather(*(each.stay(storm) for each in lodgers)), 400)
    claim = f"{sum(len(each.endings) for each in lodgers)} sessions expire, not early, and for good"
    lab.expect(claim, [wrong for each in lodgers for wrong in each.wrongs], [])


async def deleting_in_a_storm(lab):
    """A repeat of a `DELETE` can land late, so no id is used again until the blackout."""
    ids, returned = [], []

    async def is_gone(id):
        return (await lab.wire.insist("GET", f"/v1/sessions/{id}/events", "red")).status == 404

    async def use(storm):
        while not storm.done():
            id = lab.name()
            path, body = f"/v1/sessions/{id}", {"agent": "keeper", "args": {"label": f"{id}/old"}}
            # One try, since a late copy would rightly open the session again.
            if (await lab.wire.once("PUT", path, "red", body, limit_s=5)).status != 200:
                await asyncio.sleep(0.2)
                continue
            await lab.wire.insist("PUT", f"{path}/messages/m1", "red", "old")
            await asyncio.sleep(random.choice([0, 0.1, 0.5, 4]))
            reply = await lab.wire.insist("DELETE", path, "red")
            if reply.status == 428:  # A try that got no answer has left a tombstone, and no more.
                reply = await lab.call("DELETE", path)
            assert reply.status in (200, 404), reply
            ids.append(id)
            returned.extend([id] * (not await is_gone(id)))

    async with lab.hurried():
        async with lab.storm(STORM_S / 2, "hosts") as storm:
            await asyncio.wait_for(asyncio.gather(*(use(storm) for _ in range(16))), 300)
        await lab.restart()
        returned += [id for id in ids if not await is_gone(id)]
        lab.expect(f"{len(ids)} deleted sessions stay deleted", returned, [])
        lives = set()
        for id in random.sample(ids, min(len(ids), 30)):
            await lab.open("keeper", id, label=f"{id}/new")
            await lab.send(id, "new", "m1")
            lives |= {(each["message"], len(each["lines"])) for each in await lab.events(id, 1)}
        lab.expect("  and their ids start afresh", lives, {("new", 1)})


async def backups_in_a_storm(lab):
    """A backup may fail. One that succeeds has all that was seen before it began."""
    taken, debris = {}, []
    async with lab.hurried(), Crowd(lab).talking(6, 20_000) as crowd, lab.storm(STORM_S) as storm:
        for number in itertools.takewhile(lambda _: not storm.done(), itertools.count()):
            file = lab.plan.folder / f"storm{number}.backup"
            before = {id: list(events) for id, events in crowd.events.items()}
            if (await lab.command("backup", lab.plan.config, file))[0] == 0:
                taken[file] = before
            else:
                debris += lab.plan.folder.glob(f"{file.name}*")
            await asyncio.sleep(2)
    lab.expect(f"{len(taken)} backups; those that failed leave no file", debris, [])
    for file in random.sample([*taken], min(len(taken), 3)):
        async with emptied(lab):
            lab.expect(file.name, (await lab.command("restore", lab.plan.config, file))[0], 0)
        whole = await asyncio.gather(
            *(carries_on(lab, crowd, *each) for each in taken[file].items())
        )
        lab.expect("  every session keeps its events, and carries on", whole, [True] * len(whole))


async def growing_in_a_storm(lab):
    """New machines join on a renewed certificate, and then carry all the load."""
    plan, old = lab.plan, lab.nodes("host", "sandbox", "models")
    nodes, hosts = lab.setting("nodes"), dict(lab.wire.hosts)
    newcomers = [
        Place(
            f"{role}-{lab.name()}", role, 0, plan.ip(len(lab.machine.network.prefixes) + n), PORTS
        )
        for n, role in enumerate(("host", "sandbox", "models"))
    ]
    before = plan.config.read_text()
    async with Crowd(lab).talking(6) as crowd, contextlib.AsyncExitStack() as stack:
        stack.callback(plan.config.write_text, before)
        stack.callback(setattr, lab.wire, "hosts", hosts)
        async with lab.storm(STORM_S / 2) as storm:
            await asyncio.sleep(random.uniform(3, STORM_S / 4))
            lab.rewrite(nodes=[*nodes, *map(plan.node, newcomers)])
            lab.expect("a new certificate", (await lab.command("certs", plan.config))[0], 0)
            for place in newcomers:
                node = Node(plan, place, lab.machine.network.connect(place))
                await stack.enter_async_context(beside(node.keep()))
            await storm
        lab.wire.hosts = {newcomers[0].name: f"https://{newcomers[0].address()}"}
        async with lab.machine.down(old):
            lab.expect("they serve alone", await crowd.goes_on(), True)
    await lab.wire.ready()
    whole = [await carries_on(lab, crowd, id, known) for id, known in crowd.events.items()]
    lab.expect("and hand every session back", whole, [True] * len(whole))


PROBES = [expiry_in_a_storm, deleting_in_a_storm, backups_in_a_storm, growing_in_a_storm]
