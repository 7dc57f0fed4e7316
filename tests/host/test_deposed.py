"""What clients see of a host that has lost its shards unawares, or cannot reach other hosts."""

import asyncio

import pytest

from stoker.errors import Refused, StokerError, Unavailable
from stoker.protocol import requests as rq
from stoker.protocol.sharding import shard_of
from stoker.sim.ledger import LEDGER
from tests.host.rig import reach, simulated, turn

OTHERS = ["host-1", "host-2"]


def shards_of(c, name):
    return set(c.hosts[name]._rt.shards)


def id_on(c, name):
    ids = (f"s{n}" for n in range(100))
    return next(id for id in ids if shard_of(id, c.config.shards) in shards_of(c, name))


async def taken_over(c, id):
    shard = shard_of(id, c.config.shards)
    await reach(lambda: any(shard in shards_of(c, name) for name in OTHERS), 1.7)


async def outcome(host, request):
    try:
        return await host.ask(request)
    except StokerError as error:
        return error


@pytest.mark.parametrize(
    "question",
    [
        lambda id: rq.ReadTimeline(id, None),
        lambda id: rq.Describe(id, None),
        lambda id: rq.Send(id, None, "m", b'"not a number"'),
        lambda id: rq.Open(id, None, "mirror", b"{}"),
    ],
)
@simulated(hosts=3, shards=6)
async def test_a_deposed_host_neither_answers_nor_refuses(c, question):
    id = id_on(c, "host-0")
    await c.user.open("counter", {}, id=id, tenant="other")
    with c.network.cut(["host-0"], [LEDGER]):
        await taken_over(c, id)
        await c.hosts["host-1"].ask(rq.Close(id, None))
        assert isinstance(await outcome(c.hosts["host-0"], question(id)), Unavailable)


@simulated(hosts=3, shards=6)
async def test_a_deposed_host_does_not_give_the_result_of_a_deleted_session(c):
    id, heir = id_on(c, "host-0"), c.hosts["host-1"]
    await (await c.user.open("once", {"label": "old"}, id=id)).result()
    with c.network.cut(["host-0"], [LEDGER]):
        await taken_over(c, id)
        await heir.ask(rq.Close(id, None, delete=True))
        new = (await heir.ask(rq.ReadGeneration(id, "default", opening=True))).generation
        await heir.ask(rq.Open(id, "default", "once", b'{"label":"new"}', generation=new))
        assert isinstance(await outcome(c.hosts["host-0"], rq.Describe(id, None)), Unavailable)


@simulated(hosts=3, shards=6)
async def test_a_deposed_host_shows_no_events_along_with_its_tokens(c):
    id, deposed = id_on(c, "host-0"), c.hosts["host-0"]
    await turn(await c.user.open("talker", id=id, stream=True), "old")
    reading = rq.ReadEvents(id, None, 0, 0, "0")
    assert (await deposed.ask(reading)).live.pieces
    with c.network.cut(["host-0"], [LEDGER]):
        await taken_over(c, id)
        await c.hosts["host-1"].ask(rq.Close(id, None, delete=True))
        assert isinstance(await outcome(deposed, reading), Unavailable)


@simulated(hosts=3, shards=6)
async def test_a_deposed_host_does_not_turn_an_admitted_session_away(c):
    id, deposed = id_on(c, "host-0"), c.hosts["host-0"]
    deposed._rt.policy.admit = lambda *_: 1.0
    opening = rq.Open(id, "default", "mirror", b"{}")
    assert isinstance(await outcome(deposed, opening), Refused)
    with c.network.cut(["host-0"], [LEDGER]):
        await taken_over(c, id)
        await c.hosts["host-1"].ask(opening)
        assert isinstance(await outcome(deposed, opening), Unavailable)


@simulated(hosts=3, shards=6)
async def test_a_deposed_host_does_not_list_its_old_sessions(c):
    id = id_on(c, "host-0")
    await c.user.open("mirror", {}, id=id)
    with c.network.cut(["host-0"], [LEDGER]):
        await taken_over(c, id)
        await c.hosts["host-1"].ask(rq.Close(id, None))
        assert not (await c.hosts["host-0"].ask(rq.ListSessions(state="waiting"))).sessions


@simulated(hosts=3, shards=6)
async def test_a_wake_without_a_commit_does_not_make_a_poll_fresh(c):
    id, deposed = id_on(c, "host-0"), c.hosts["host-0"]
    await c.user.open("mirror", {}, id=id)
    with c.network.cut(["host-0"], [LEDGER]):
        await taken_over(c, id)
        await c.hosts["host-1"].ask(rq.Close(id, None))
        poll = asyncio.ensure_future(outcome(deposed, rq.Describe(id, None, 0.1)))
        await asyncio.sleep(0.01)
        deposed._rt.shards[shard_of(id, c.config.shards)].notify(id)
        assert isinstance(await poll, Unavailable)


@simulated(hosts=3, shards=6)
async def test_a_poll_keeps_its_deadline_across_a_takeover(c):
    id, clock = id_on(c, "host-0"), asyncio.get_running_loop().time
    await c.user.open("mirror", {}, id=id)
    began_s = clock()
    poll = asyncio.ensure_future(c.hosts["host-1"].ask(rq.Describe(id, None, 20)))
    await asyncio.sleep(10)
    c.kill("host-0")
    await poll
    assert clock() - began_s < 21


@simulated(hosts=3, shards=6)
async def test_sessions_leave_a_host_that_no_other_reaches_and_come_back(c):
    id = id_on(c, "host-0")
    await c.user.open("mirror", {}, id=id)
    send = rq.Send(id, None, "m", b"1")
    with c.network.cut(["host-0"], OTHERS):
        async with asyncio.timeout(3):
            while isinstance(await outcome(c.hosts["host-1"], send), Unavailable):  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        async with asyncio.timeout(0.5):
            assert isinstance(await outcome(c.hosts["host-0"], send), Unavailable)
        assert not c.hosts["host-0"].ready
    await reach(lambda: shards_of(c, "host-0") and c.hosts["host-0"].ready, 5)


@simulated(hosts=3, shards=6)
async def test_the_only_host_that_reaches_instances_keeps_its_shards(c):
    session = await c.user.open("counter", {}, id=id_on(c, "host-0"))
    instances = [node.name for node in c.config.nodes if node.role == "instances"]
    with c.network.cut(["host-0", *instances], OTHERS):
        await asyncio.sleep(10)
        assert len(shards_of(c, "host-0")) == c.config.shards
        assert await turn(session, 1) == 1


@simulated(hosts=3, shards=6)
async def test_hosts_that_are_all_cut_from_each_other_keep_their_shards(c):
    before = {name: shards_of(c, name) for name in c.hosts}
    with c.network.cut(["host-0"], OTHERS), c.network.cut(["host-1"], ["host-2"]):
        await asyncio.sleep(10)
        assert {name: shards_of(c, name) for name in c.hosts} == before
