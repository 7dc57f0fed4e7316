"""Drains, backups, and how long each single fault holds sessions up."""

import asyncio
import contextlib
import itertools
import re
import time

from audit.runs import beside

PAUSE_S_MAX = 15
"""Twice the longest limit in the docs: this tells a pause from waiting for the fault to heal."""
PROMISED_S = {"host": 3, "sandbox": 7, "ledger": 2, "global": 0.05}
"""By the role of the node that has the fault. The docs give no figure for a model server."""
CLIENT_S = 3
"""For a turn of 0.2 s, and four tries of 0.7 s at a host that does not answer."""
TURN_S = 0.5
"""For the turn alone, where every host answers."""


class Crowd:
    """Sessions that each take one turn after another."""

    def __init__(self, lab):
        self.lab, self.label = lab, f"{lab.name()}/"
        self.events, self.turns, self._began = {}, [], {}

    @contextlib.asynccontextmanager
    async def talking(self, count=12, size=0):
        for number in range(count):
            label = f"{self.label}{number}"
            self.events[await self.lab.open("keeper", label=label, size=size)] = []
        async with beside(self._talk_all()):
            await self.lab.until(lambda: all(self.events.values()))
            yield self

    async def _talk_all(self):
        await asyncio.gather(*map(self._talk, self.events))

    async def _talk(self, id):
        wire, path, events = self.lab.wire, f"/v1/sessions/{id}", self.events[id]
        for turn in itertools.count(1):
            self._began[id] = time.time()
            await wire.insist("PUT", f"{path}/messages/m{turn}", "red", f"say {turn}", limit_s=0.7)
            while len(events) < turn:
                query = f"events?after={len(events)}&wait_s=0.3"
                page = await wire.insist("GET", f"{path}/{query}", "red", limit_s=0.7)
                events += [event["value"] for event in page.body["events"]]
            self.turns.append((self._began[id], time.time()))

    async def goes_on(self):
        """Whether every session takes a few more turns."""
        counts = {id: len(events) for id, events in self.events.items()}
        return await self.lab.until(
            lambda: all(len(self.events[id]) > count + 3 for id, count in counts.items()), 60
        )

    def victim(self, role):
        """A node of that role or name. An instance is one that the sessions are using."""
        lab = self.lab
        if role == "sandbox":
            return self.node_of([e for e in lab.noted(self.label, "begin") if e["object"]][-1])
        if role in ("models", "mock"):
            return self.node_of(lab.noted(self.label, "asked")[-1], role)
        return lab.machine.nodes.get(role) or lab.nodes(role)[0]

    def node_of(self, attempt, model_role="models"):
        if "instance" in attempt:
            return self.lab.machine.nodes[attempt["instance"].removesuffix("-i")]
        servers = [place.address() for place in self.lab.plan.of("mock")]
        return self.lab.nodes(model_role)[servers.index(attempt["server"])]

    def longest_turn_s(self, since):
        turns = [*self.turns, *((began, time.time()) for began in self._began.values())]
        return max(end - max(start, since) for start, end in turns if end > since)


async def drains(lab):
    async with Crowd(lab).talking() as crowd:
        for role in ("sandbox", "models", "host"):
            name = crowd.victim(role).name
            path = f"/v1/drains/{name}"

            async def empty(path=path):
                return (await lab.call("PUT", path, tenant="operator")).body["remaining"] == 0

            lab.expect(f"{name} drains", await lab.until(empty), True)
            since = time.time()
            async with lab.machine.nodes[name].down():
                await asyncio.sleep(6)
            lab.expect("  and is not missed", crowd.longest_turn_s(since) < 4, True)
            await lab.wire.ready()
            await asyncio.sleep(4)
            if role != "host":
                used = {crowd.node_of(e).name for e in lab.noted(crowd.label) if e["t"] > since}
                lab.expect("  nor used once it is back", name in used, False)
            await lab.call("DELETE", path, tenant="operator")
    labels = [entry["value"].partition("#")[0] for entry in lab.noted(crowd.label)]
    lab.expect("no step ran twice", len(labels) - len(set(labels)), 0)


async def interrupted_deploy(lab):
    """The last host still to be upgraded stalls for a few seconds, and comes back on old code."""
    *upgraded, last = lab.nodes("host")
    ids = [await lab.open("echo") for _ in range(20)]
    try:
        for node in [*lab.nodes("sandbox"), *upgraded]:
            async with node.down("main", gently=True):
                node.version = "2"
            await lab.wire.ready()
        async with last.paused():
            await asyncio.sleep(3)
            ids += await asyncio.gather(*(lab.open("echo") for _ in range(30)))
        await asyncio.sleep(10)
        for id in ids:
            await lab.send(id, "bye")
        states = [(await lab.stopped(id))["state"] for id in ids]
        lab.expect("no session parks", states.count("parked"), 0)
    finally:
        for node in lab.nodes("sandbox", "host"):
            node.version = "1"
        await lab.restart("sandbox", "host")


async def single_faults(lab):
    """Each lasts 20 s. The times include a turn of 0.2 s, and clients that try hosts at random."""
    plan, network = lab.plan, lab.machine.network
    everyone = [place.name for place in plan.places]

    @contextlib.asynccontextmanager
    async def cut(sources, targets, back=True):
        links = [(a, b) for a in sources for b in targets if a != b]
        with network.cut({*links, *((b, a) for a, b in links if back)}):
            yield

    faults = {}
    for role in ("host", "sandbox", "models", "mock", *plan.names("ledger")):
        faults[role, "is killed"] = lambda node: node.down()
        faults[role, "is paused"] = lambda node: node.paused()
        faults[role, "is not heard"] = lambda node: cut([node.name], everyone, back=False)
    faults["global", "and its standby are killed"] = lambda _: lab.machine.down(lab.nodes("global"))
    faults["sandbox", "has its workers paused"] = lambda node: node.paused(
        "children", {entry["pid"] for entry in lab.noted("", "begin")}.__contains__
    )
    faults["sandbox", "has all below it paused"] = lambda node: node.paused("children")
    for role, lost in [
        ("host", "ledger"), ("host", "sandbox"), ("host", "models"), ("host", "host"),
        ("sandbox", "ledger"), ("sandbox", "host"), ("models", "ledger"),
        *((member, "ledger") for member in plan.names("ledger")),
    ]:  # fmt: skip
        faults[role, f"loses every {lost}"] = lambda n, lost=lost: cut([n.name], plan.names(lost))
    for (role, what), fault in faults.items():
        async with Crowd(lab).talking() as crowd:
            node, since = crowd.victim(role), time.time()
            async with fault(node):
                await asyncio.sleep(20)
                longest_s = crowd.longest_turn_s(since)
            kind = "ledger" if role in plan.names("ledger") else role
            own_s = CLIENT_S if kind == "host" else TURN_S
            limit_s = PROMISED_S[kind] + own_s if kind in PROMISED_S else PAUSE_S_MAX
            lab.expect(f"{node.name} {what}: {longest_s:.1f} s", longest_s < limit_s, True)
        await lab.wire.ready()
        await lab.members_running()


async def long_outage(lab):
    """Long enough for TCP and every retry loop to have backed off."""
    names = [place.name for place in lab.plan.places]
    async with Crowd(lab).talking() as crowd:
        with lab.machine.network.cut(itertools.permutations(names, 2)):
            await asyncio.sleep(70)
        healed = time.time()
        await asyncio.sleep(20)
        longest_s = crowd.longest_turn_s(healed)
        lab.expect(f"all resume by themselves: {longest_s:.1f} s", longest_s < PAUSE_S_MAX, True)


async def backup_and_restore(lab):
    """With `--older`, that release writes the data and the backup, and this one restores it."""
    plan, file, nodes = lab.plan, lab.plan.folder / "ledger.backup", [*lab.machine.nodes.values()]
    if plan.older:
        async with lab.machine.down(nodes):
            for node in nodes:
                node.source = plan.older
                await node.spoil_disk("empty")
        await lab.wire.ready()
    async with Crowd(lab).talking() as crowd:
        await asyncio.sleep(45)
        async with lab.nodes("host")[0].down():
            before = {id: list(events) for id, events in crowd.events.items()}
            code, _ = await lab.command("backup", plan.config, file, source=plan.older)
            lab.expect("a backup under load", code, 0)
            await asyncio.sleep(3)
    later = await lab.open("echo")
    code, _ = await lab.command("restore", plan.config, file)
    lab.expect("a restore over a live ledger is refused", code, 1)
    lab.expect("  and harms nothing", await lab.send(later, "hello"), 200)
    async with emptied(lab, enable=False):
        whole = file.read_bytes()
        file.write_bytes(whole[: len(whole) * 2 // 3])
        lab.expect("a torn backup", (await lab.command("restore", plan.config, file))[0], 1)
        file.write_bytes(whole)
        code, said = await lab.command("restore", plan.config, file)
        lab.expect("a restore", code, 0)
    lab.expect("its tokens are disabled", await lab.send(later, "hello"), 401)
    prefix = ["env", "STOKER_TOKEN=" + re.findall(r"stk_[\w-]+", said)[0]]
    code, _ = await lab.command("tenant", "enable", "--all", "--config", plan.config, prefix=prefix)
    lab.expect("  until the operator enables them", code, 0)
    lab.expect("later sessions are forgotten", await lab.send(later, "hello"), 404)
    for id, known in before.items():
        claim = f"{id} keeps {len(known)} events, and carries on"
        lab.expect(claim, await carries_on(lab, crowd, id, known), True)


@contextlib.asynccontextmanager
async def emptied(lab, *, enable=True):
    """Only the members run, on empty disks. From then on every node runs this release.

    The hosts lose their notes of revoked tokens, so after a restore an operator must enable them.
    """
    lab.last_output = ""
    async with lab.machine.down(lab.nodes("host", "global", "sandbox", "models")):
        async with lab.machine.down(lab.nodes("ledger")):
            for node in lab.machine.nodes.values():
                node.source = ""
                await node.spoil_disk("empty")
        await lab.members_running()
        yield
    for token in re.findall(r"stk_[\w-]+", lab.last_output)[:1] if enable else ():
        await lab.wire.ready()
        reply = await lab.call("POST", "/v1/tokens/enable", tenant=token)
        assert reply.status == 200, reply


async def carries_on(lab, crowd, id, known):
    """Whether it has the `known` events, and after all its messages are repeated, one for each."""
    turns = len(crowd.events[id]) + 1
    for turn in range(1, turns + 1):
        await lab.send(id, f"say {turn}", f"m{turn}")
    events = await lab.events(id, turns)
    whole = [(f"say {n}", events[-1]["lines"][:n]) for n in range(1, turns + 1)]
    heard = [(event["message"], event["lines"]) for event in events]
    return events[: len(known)] == known and heard == whole


PROBES = [drains, interrupted_deploy, single_faults, long_outage, backup_and_restore]
