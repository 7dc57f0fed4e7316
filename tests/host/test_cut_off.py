"""What clients see of a host that is cut off, and of shards that are changing hands."""

import asyncio

import pytest

from stoker.errors import Conflict, Unavailable
from stoker.host.cluster.heartbeat import CONFIRMED_S
from stoker.protocol import requests as rq
from stoker.sim.ledger import LEDGER
from tests.host.rig import simulated, turn

SESSIONS = 24


async def open_some(c):
    return [await c.user.open("mirror", {}, id=f"s{n}") for n in range(SESSIONS)]


@simulated()
async def test_a_host_without_the_ledger_ends_its_polls(c):
    sessions, host = await open_some(c), c.hosts["host-0"]
    polls = [asyncio.ensure_future(host.ask(rq.ReadEvents(s.id, None, 0, 60))) for s in sessions]
    await asyncio.sleep(1)
    with c.network.cut(["host-0"], [LEDGER]):
        _, waiting = await asyncio.wait(polls, timeout=CONFIRMED_S + 0.5)
        ended = [poll for poll in polls if poll not in waiting]
        for poll in waiting:
            poll.cancel()
    assert len(ended) >= SESSIONS // 6, "those of its own shards"
    for poll in ended:
        with pytest.raises(Unavailable):
            poll.result()


@simulated()
async def test_a_list_is_whole_or_says_that_it_is_not(c):
    await open_some(c)
    c.kill("host-1")
    await asyncio.sleep(3)
    c.start("host-1")
    completeness = set()
    for _ in range(1500):
        page = await c.hosts["host-0"].ask(rq.ListSessions())
        completeness.add(page.complete)
        assert len(page.sessions) == SESSIONS or not page.complete
        await asyncio.sleep(0.002)
    assert completeness == {True, False}


@simulated()
async def test_sessions_leave_a_host_that_reaches_no_sandbox(c):
    sandboxes = [node.name for node in c.config.nodes if node.role == "instances"]
    sessions = [await c.user.open("counter", {}, id=f"s{n}") for n in range(SESSIONS)]
    with c.network.cut(["host-0"], sandboxes), c.network.cut(sandboxes, ["host-0"]):
        async with asyncio.timeout(10):
            await asyncio.gather(*(turn(session, 1) for session in sessions))


@simulated()
async def test_a_send_is_not_refused_for_an_end_that_never_commits(c):
    sessions, host = await open_some(c), c.hosts["host-0"]
    with c.network.cut(["host-0"], [LEDGER]):
        closes = [asyncio.ensure_future(host.ask(rq.Close(s.id, None))) for s in sessions]
        await asyncio.sleep(0.1)
        sends = (host.ask(rq.Send(s.id, None, "m", b"1")) for s in sessions)
        answers = await asyncio.gather(*sends, return_exceptions=True)
        await asyncio.gather(*closes, return_exceptions=True)
    states = [(await session.status()).state for session in sessions]
    assert set(states) == {"closed", "waiting"}
    for answer, state in zip(answers, states, strict=True):
        assert isinstance(answer, Conflict if state == "closed" else Unavailable)


@simulated(hosts=3)
async def test_a_request_forwarded_to_a_paused_host_waits_only_for_the_takeover(c):
    sessions, host = await open_some(c), c.hosts["host-0"]
    await asyncio.sleep(5)
    with c.faulty("pause", "host", ["host-1"]):
        async with asyncio.timeout(2):
            await asyncio.gather(*(host.ask(rq.Send(s.id, None, "m", b"1")) for s in sessions))
    assert c.counters()["requests_rerouted"]


@simulated()
async def test_a_host_that_is_cut_off_holds_a_message_for_at_most_3_s(c):
    sessions = [await c.user.open("mirror") for _ in range(8)]
    clock, rest = asyncio.get_running_loop().time, [LEDGER, *(set(c.running) - {"host-0"})]
    with c.network.cut(["host-0"], rest), c.network.cut(rest, ["host-0"]):
        began_s = clock()
        sends = (c.hosts["host-0"].ask(rq.Send(each.id, None, "m", b"1")) for each in sessions)
        await asyncio.gather(*sends, return_exceptions=True)
    assert clock() - began_s < 3.5


@simulated()
async def test_a_sandbox_without_the_ledger_holds_a_method_for_at_most_7_s(c):
    sessions = [await c.user.open("counter") for _ in range(8)]
    clock = asyncio.get_running_loop().time
    with c.network.cut(["instances-0"], [LEDGER]):
        began_s = clock()
        await asyncio.gather(*(turn(session, 1) for session in sessions))
    assert clock() - began_s < 7.5


@simulated()
async def test_sandboxes_that_reach_no_ledger_run_tools_once_but_no_methods(c):
    counter = await c.user.open("counter")
    assert await turn(counter, 1) == 1
    with c.network.cut(["instances-0", "instances-1"], [LEDGER]):
        await asyncio.sleep(10)
        method = asyncio.ensure_future(turn(counter, 1))
        session = await c.user.open("fan", {"width": 2, "seconds": 20})
        await asyncio.sleep(22)
        assert (await session.status()).state == "done"
        assert c.runs["began 0"] == c.runs["began 1"] == 1 and not method.done()
    assert await method == 2


@simulated()
async def test_methods_that_wait_for_a_lease_take_no_slots_from_tools(c):
    slots = sum(each.slots for each in c.config.instances if each.pool == "sandbox")
    counters = [await c.user.open("counter") for _ in range(3 * slots)]
    await asyncio.gather(*(turn(each, 1) for each in counters))
    with c.network.cut(["instances-0", "instances-1"], [LEDGER]):
        await asyncio.sleep(3.9)  # The leases have lapsed, and the hosts still send methods.
        methods = asyncio.gather(*(turn(each, 1) for each in counters))
        await asyncio.sleep(5)
        session = await c.user.open("fan", {"width": 8, "seconds": 1})
        await asyncio.sleep(5)
        assert (await session.status()).state == "done"
    assert set(await methods) == {2}
