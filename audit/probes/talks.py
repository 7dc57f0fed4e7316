"""Watched conversations, through a deploy in place, nodes that join, killed hosts and a storm."""

import asyncio
import contextlib
import random
import re
import shutil
import ssl
from collections import Counter

import stoker
from audit import sabotage
from audit.plan import Place
from audit.probes.founding import founded
from audit.processes import Node
from audit.record import note
from audit.runs import beside
from audit.talks.checks import CLAIMS, Findings
from audit.talks.users import Talk

USERS, STORM_S, FINISH_S = 6, 50, 180


async def watched_talks(lab):
    await _talks(lab, (), "storm")


async def watched_talks_in_frames(lab):
    """Hosts also fold and evict every few seconds, and take most of the faults."""
    async with lab.configured(frame_log=True):
        await _talks(lab, sabotage.HURRY, "hosts")


async def _talks(lab, edits, profile):
    trust = ssl.create_default_context(cafile=lab.plan.folder / "tls" / "ca.crt")
    hosts, token = [*lab.wire.hosts.values()], lab.plan.tokens["red"]
    async with (
        _long_replies(lab),
        founded(lab, edits, "audit.talks.app:app"),
        stoker.AsyncClient(hosts, token=token, ssl=trust, timeout_s=None) as client,
    ):
        first, talks = len(lab.record()), []
        for id in (f"talk{lab.name()}" for _ in range(USERS)):
            session = await client.open("assistant", {"label": id}, id=id, stream=True)
            talks.append(Talk(lab, session))
        try:
            await _converse(lab, talks, profile)
        finally:
            stuck = [(talk.id, talk.turn) for talk in talks if talk.ended < talk.turn]
            lab.expect("every turn ends", stuck, [])
            findings = Findings(lab.record()[first:])
            print(f"  checked {dict(findings.counts)}", flush=True)
            for name, claim in CLAIMS.items():
                lab.expect(claim, findings.wrong[name][:2], [])


@contextlib.asynccontextmanager
async def _long_replies(lab):
    """The mocks give replies of many words meanwhile."""

    async def swap(old, new):
        for mock in lab.nodes("mock"):
            mock.command[mock.command.index(old)] = new
        await lab.restart("mock")

    await swap("audit.model", "audit.talks.model")
    try:
        yield
    finally:
        await swap("audit.talks.model", "audit.model")


async def _converse(lab, talks, profile):
    # Users meet at the barrier twice: when all are idle, and when every node has been killed.
    done, barrier = asyncio.Event(), asyncio.Barrier(len(talks) + 1)

    async def converse(talk):
        async with talk.watched():
            await talk.take_turn("work")  # Only a turn that follows a restart can be abandoned.
            while not done.is_set():
                await talk.take_turn(random.choices(["work", "stop", "bug"], [6, 2, 1])[0])
                await asyncio.sleep(random.choice([0, 0, 0.5, 3]))
            await barrier.wait()
            await barrier.wait()
            await talk.take_turn("work")
        await talk.read_back()

    async with asyncio.timeout(None) as limit, asyncio.TaskGroup() as group:
        for talk in talks:
            group.create_task(converse(talk))
        await _harm(lab, profile)
        done.set()
        limit.reschedule(asyncio.get_running_loop().time() + FINISH_S)
        await barrier.wait()
        await lab.restart()
        note("phase", name="blackout")
        await barrier.wait()


async def _harm(lab, profile):
    copies = Counter()
    await asyncio.sleep(10)

    note("phase", name="deploy")
    nodes = lab.nodes("sandbox", "models")
    codes = await asyncio.gather(*(node.replace("2") for node in nodes))
    lab.expect("a node that is replaced in place exits", codes, [0] * len(nodes))
    for host in lab.nodes("host"):
        copies += await _copies(lab, host)
        async with host.down("main", gently=True):
            host.version = "2"
        await lab.wire.ready()
        await asyncio.sleep(3)

    note("phase", name="joining")
    nodes = _joiner(lab, "host", 120), _joiner(lab, "sandbox", 121)
    async with beside(nodes[0].keep()), beside(nodes[1].keep()):
        await asyncio.sleep(12)
        await asyncio.gather(*(node.leave() for node in nodes))

    note("phase", name="kills")
    for host in lab.nodes("host"):
        await asyncio.sleep(7)  # Shards that have just moved have no copies.
        copies += await _copies(lab, host)
        async with host.down():
            await asyncio.sleep(3)
        await lab.wire.ready()
    await asyncio.sleep(3)
    for host in lab.nodes("host"):
        copies += await _copies(lab, host)
    print(f"  standbys' copies so far: {dict(copies)}", flush=True)

    note("phase", name="storm")
    async with lab.storm(STORM_S, profile):
        pass


async def _copies(lab, host):
    """A host's counters, which end with its process."""
    reply = await lab.wire.once("GET", "/metrics", "operator", limit_s=5, host=host.name)
    found = re.findall(r"copies_([a-z]+)\S* ([\d.]+)\n", str(reply.body))
    return Counter({name: int(float(count)) for name, count in found})


def _joiner(lab, role, index):
    place = Place(f"joined-{role}", role, 0, lab.plan.ip(index), [7900, 7901, 7902])
    network = lab.machine.network
    node = Node(lab.plan, place, network.prefixes.get(place.name) or network.connect(place))
    node.command += ["--join", role, "--address", place.address(1), "--http", place.address()]
    node.version, node.source = "2", lab.nodes("host")[0].source
    shutil.rmtree(node.disk, ignore_errors=True)
    return node


PROBES = [watched_talks, watched_talks_in_frames]
