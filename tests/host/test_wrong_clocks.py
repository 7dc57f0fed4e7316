"""No single clock deletes or closes anything, or rings a timer, and skew is reported."""

import asyncio
from collections import defaultdict
from copy import copy
from dataclasses import replace
from math import nan

import pytest

from stoker.host.cluster.clocks import ClockReading, ClusterClock
from stoker.host.core.state import AgentTree, SessionState, ShardState
from stoker.host.shards.expiry import is_idle
from stoker.host.storage.history import History
from stoker.host.storage.records import Opened, Posted, Row
from stoker.ledger.clocks import CLOCKS, clock_put
from stoker.ledger.interface import Put
from tests.host.rig import crash_hosts, make_app, reach, reach_state, simulated, stored, turn

DAY = 86_400
LIMITS = {"retention_s": 1000, "idle_expiry_s": 2000}


async def wind_clocks(c, members=3, **by_s):
    """Restart the hosts on clocks that the test can set, by the names of hosts and members."""
    offsets = defaultdict(float, {name.replace("_", "-"): s for name, s in by_s.items()})
    build = c._build
    c._build = lambda ctx: build(replace(ctx, wall=lambda: c.wall() + offsets[ctx.node.name]))

    async def tell_time():
        while True:
            for name in (f"ledger-{n}" for n in range(members)):
                c.ledgers[0].store.apply([], [clock_put(name, c.wall() + offsets[name])])
            await asyncio.sleep(1)

    c.telling_time = asyncio.create_task(tell_time())
    await crash_hosts(c)
    return offsets


def warnings(c):
    return " ".join(text for host in c.hosts.values() for text in host.stats().warnings)


async def states(c):
    """From a listing, which brings no session into memory."""
    return {status.id: status.state for status in await c.user.list()}


@pytest.mark.parametrize("wrong_by_s", [-400 * DAY, 400 * DAY])
@pytest.mark.parametrize("when", ["written", "judged", "jumps"])
@simulated(hosts=1, shards=1, **LIMITS)
async def test_a_lone_hosts_clock_neither_hastens_nor_stops_expiry(c, when, wrong_by_s):
    offsets = await wind_clocks(c, members=0, host_0=wrong_by_s * (when == "written"))
    assert await (await c.user.open("once", {}, id="ended")).result()
    await turn(await c.user.open("mirror", {}, id="idle"), 1)
    await asyncio.sleep(200)
    offsets["host-0"] = wrong_by_s * (when != "written")
    if when == "jumps":
        await asyncio.sleep(200)
        assert "The clock of host-0 has jumped" in warnings(c)
        offsets["host-0"] = 0
    else:
        await crash_hosts(c)
        await asyncio.sleep(200)
    await asyncio.sleep(590)
    assert await states(c) == {"ended": "done", "idle": "waiting"}
    await asyncio.sleep(1000)
    assert await states(c) == {"idle": "waiting"}
    await asyncio.sleep(300)
    assert await states(c) == {"idle": "closed"}


@simulated(shards=1, **LIMITS)
async def test_downtime_ages_nothing_and_takeovers_keep_the_age(c):
    assert await (await c.user.open("once", {}, id="ended")).result()
    await asyncio.sleep(100)
    await c.fault("kill", "host", list(c.hosts), 3000)
    for _ in range(4):
        await asyncio.sleep(200)
        await crash_hosts(c)
    assert await states(c) == {"ended": "done"}
    await reach(lambda: not stored(c), within_s=600)


@simulated(shards=1, retention_s=50, idle_expiry_s=100)
async def test_sleepers_and_parked_sessions_are_not_idle(c):
    await c.user.open("sleeper", {"seconds": 1500}, id="asleep")
    parked = await c.user.open("sleeper", {"seconds": 300}, id="parked")
    await asyncio.sleep(200)
    first, c.app = c.app, make_app(c.runs, version="2")
    await crash_hosts(c)
    await asyncio.sleep(1000)
    assert await states(c) == {"asleep": "waiting", "parked": "parked"}
    c.app = first
    await crash_hosts(c)
    await parked.resume()
    assert await parked.result() > 1200


def test_a_session_with_an_unread_message_or_anything_newer_than_its_row_is_not_idle():
    row = Row("t", "agent", "1", "waiting", 0, 0, 1, 0, 0, None, 1, ((1, 1),), 0)

    def loaded(*records, **fields):
        history = History.begin(Opened("s~1", "t", "agent", b"{}", "1", 1, 0.0))
        for record in records:
            history.apply(record)
        return replace(SessionState("s", "s~1", "t", ShardState(0, 1), history, row, 0.0), **fields)

    message = Posted("m", b"1")
    assert is_idle(loaded(), row)
    assert not is_idle(loaded(message), row)
    for fields in (
        {"unsettled": 1},
        {"uncompacted": [message]},
        {"row": copy(row)},
        {"tree": AgentTree()},
    ):
        assert not is_idle(loaded(**fields), row)


@simulated(shards=1, retention_s=50, idle_expiry_s=100)
async def test_a_session_that_is_used_now_and_then_is_never_closed(c):
    session = await c.user.open("mirror", {})
    for n in range(7):
        await asyncio.sleep(80 + 3 * n)
        assert await turn(session, n) == n


@pytest.mark.parametrize("wrong_by_s", [-2 * DAY, 2 * DAY])
@pytest.mark.parametrize("how", ["joins", "jumps"])
@simulated()
async def test_an_outvoted_host_keeps_the_clusters_time(c, how, wrong_by_s):
    offsets = await wind_clocks(c)
    sleepers = [await c.user.open("sleeper", {"seconds": 600}) for _ in range(12)]
    await asyncio.sleep(200)
    offsets["host-1"] = wrong_by_s
    if how == "joins":
        await c.fault("kill", "host", ["host-1"], 3)
    await asyncio.sleep(20)
    way = "ahead of" if wrong_by_s > 0 else "behind"
    assert f"The clock of host-1 is 48.0 h {way} that of host-0, ledger-0," in warnings(c)
    c.kill("host-0")
    await asyncio.sleep(20)
    session = await c.user.open("mirror", {})
    await session.send(1)
    assert abs((await session.next_event()).at - c.wall()) < 2
    await asyncio.sleep(340)
    assert not c.runs["began awake"]
    for sleeper in sleepers:
        await reach_state(sleeper, "done", within_s=600)
        assert 598 < await sleeper.result() < 603
    offsets["host-1"] = 0
    await reach(lambda: "clock" not in warnings(c), within_s=700)


@simulated(hosts=1)
async def test_a_lone_host_and_a_member_with_wrong_clocks_are_reported(c):
    await wind_clocks(c, host_0=-3600, ledger_2=30)
    await asyncio.sleep(10)
    assert "The clock of host-0 is 60.0 min behind that of ledger-0, ledger-1" in warnings(c)
    assert "The clock of ledger-2 is 30 s ahead of" in warnings(c)


@pytest.mark.parametrize("hosts", [["host-0"], ["host-0", "host-1"]])
@pytest.mark.parametrize("wrong_by_s", [-2 * DAY, 2 * DAY])
@simulated()
async def test_hosts_that_start_on_other_time_than_the_members_ring_timers_on_time(
    c, hosts, wrong_by_s
):
    offsets = await wind_clocks(c)
    sleeper = await c.user.open("sleeper", {"seconds": 600})
    await asyncio.sleep(200)
    for name in list(c.hosts):
        c.kill(name)
    for name in hosts:
        offsets[name] = wrong_by_s
        c.start(name)
    session = await c.user.open("mirror", {})
    await session.send(1)
    assert abs((await session.next_event()).at - c.wall()) < 2
    await reach_state(sleeper, "done", within_s=410)
    assert 598 < await sleeper.result() < 603


def test_old_or_slow_readings_are_not_taken_for_skew():
    clock = ClusterClock("a", now=0, wall=1000)
    dead = {name: ClockReading(5, is_host=False) for name in "xyz"}
    for now in (0, 0.2, 0.4):
        clock.observe(dead, now, now, 1000 + now)
    late = {name: ClockReading(1001, is_host=False) for name in "xyz"}
    clock.observe(late, 0.6, 30, 1030)
    assert not clock.warning and clock.time(30, 1030) == 1030


def test_a_jump_does_not_show_before_it_is_put_to_the_vote():
    assert ClusterClock("a", now=0, wall=1000).time(0.1, 1000 + DAY) == 1000.1


@simulated(hosts=3, shards=6)
async def test_a_host_that_returns_to_a_tied_vote_takes_the_time_that_the_others_use(c):
    await wind_clocks(c, ledger_0=-3600, ledger_1=-3600, ledger_2=-3600)
    await asyncio.sleep(10)
    c.kill("host-2")
    await asyncio.sleep(20)
    for _ in range(12):
        await c.user.open("sleeper", {"seconds": 600})
    c.start("host-2")
    await asyncio.sleep(100)
    assert not c.runs["began awake"]


@pytest.mark.parametrize("wrong_by_s", [3600, -3600])
@simulated(hosts=3, shards=6)
async def test_one_machines_host_and_member_do_not_set_the_time_by_starting_first(c, wrong_by_s):
    await wind_clocks(c, host_0=wrong_by_s, ledger_0=wrong_by_s)
    await asyncio.sleep(10)
    session = await c.user.open("sleeper", {"seconds": 100})
    for name in list(c.hosts):
        c.kill(name)
    await asyncio.sleep(5)
    c.start("host-0")
    await asyncio.sleep(90)
    assert not c.runs["began awake"]
    await asyncio.sleep(10)
    assert 100 <= await asyncio.wait_for(session.result(), 5) < 103


@pytest.mark.parametrize("value", [b"\x05\xcb", b"\x01\xc1", b"", clock_put("x", nan).value])
@simulated()
async def test_a_damaged_reading_of_a_members_clock_is_passed_over(c, value):
    await wind_clocks(c)
    for each in clock_put("gone", c.wall()).value, value:
        c.ledgers[0].store.apply([], [Put(CLOCKS + b"gone", each)])
        await asyncio.sleep(3)
    assert await (await c.user.open("sleeper", {"seconds": 5})).result() < 6
    assert "nan" not in warnings(c)
