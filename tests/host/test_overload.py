"""A host that is short of CPU refuses new sessions and holds new turns, for as long as it is."""

import asyncio
from collections import Counter
from math import inf
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

import stoker
from stoker.errors import Refused
from stoker.host.core.line import Line
from stoker.host.core.state import AgentTree
from stoker.host.execution.local import LocalExecutor
from stoker.host.serving.overload import RETRIES_PER_S, SESSIONS_MIN, ConcurrencyLimit, Work
from stoker.protocol import requests as rq
from tests.host.rig import crash_hosts, simulated, turn


def limit_after(lates_s, sessions, steps_per_s=1000, under_way=0):
    limit, now = ConcurrencyLimit(dict.fromkeys(range(sessions), SimpleNamespace(tenant="a"))), 0
    for late_s in lates_s:
        now += 0.1 + late_s
        limit.on_tick(late_s, False, now, Work(0, under_way, int(steps_per_s * now)))
    return limit


@pytest.mark.parametrize(
    ("lates_s", "sessions", "tenant", "refused"),
    [
        ([0.15] * 20, 1000, "a", True),
        ([0.15] * 20, 1000, "modest", False),
        ([0.15] * 20, SESSIONS_MIN - 1, "a", False),
        ([0.15] * 20 + [0] * 20, 1000, "a", False),
        ([0] * 13 + [5.0], 1000, "a", False),
        ([0.01] * 20, 1000, "a", False),
    ],
)
def test_only_a_lasting_lag_keeps_out_a_tenant_that_has_a_crowd(lates_s, sessions, tenant, refused):
    assert (limit_after(lates_s, sessions).admit(tenant, 100) > 0) == refused


def test_an_old_ticket_takes_turns_with_newer_sessions():
    limit = limit_after([0.15] * 20, 1000)
    assert limit.admit("a", 100, age_s=60) and not limit.admit("modest", 100)
    assert not limit.admit("a", 101, age_s=61) and limit.admit("a", 101, age_s=61)


def test_those_refused_come_back_at_a_bounded_rate():
    limit = limit_after([0.15] * 20, 1000)
    assert [limit.admit("a", 100) for _ in range(10 * RETRIES_PER_S)][-1] == pytest.approx(11)


def test_wide_turns_are_limited_to_fewer_than_new_sessions_are():
    limit = limit_after([0.15] * 20, 200, under_way=8000)
    assert limit.limit == 190 and not limit.admit("a", 100)


def test_turns_that_only_wait_are_not_blamed_for_a_lag():
    assert limit_after([0.15] * 20, 1000, steps_per_s=5).limit == inf


@pytest.fixture
def small_limits(monkeypatch):
    monkeypatch.setattr("stoker.host.serving.overload.SESSIONS_MIN", 4)
    return monkeypatch


async def fall_behind(c, patch):
    """Returns sessions that were admitted before that, and wait. Five others work for 100 s."""

    @c.app.tool
    async def labour(seconds: float) -> None:
        await asyncio.sleep(seconds)

    @c.app.agent
    async def worker() -> None:
        while seconds := await stoker.receive(float):
            await labour(seconds)
            stoker.emit(seconds)

    await crash_hosts(c)
    sessions = [await c.user.open("worker") for _ in range(8)]
    for number in range(5):
        await c.user.open("once", {"label": f"s{number}", "seconds": 100})
    patch.setattr(LocalExecutor, "is_behind", lambda _: True)
    await asyncio.sleep(3)
    return sessions


@simulated(hosts=1, policy="blind")
async def test_admitted_sessions_go_on_while_new_ones_are_refused(c, small_limits):
    idle = await c.user.open("mirror")
    with small_limits.context() as patch:
        await fall_behind(c, patch)
        (host,) = c.hosts.values()
        with pytest.raises(Refused, match="short of CPU"):
            await host.ask(rq.Open("new", "default", "mirror", b"{}"))
        assert await turn(idle, 7) == 7
    await asyncio.sleep(3)
    await host.ask(rq.Open("new", "default", "mirror", b"{}"))


@pytest.mark.parametrize("loses_host", [False, True])
@simulated(hosts=1, policy="blind")
async def test_turns_wait_in_line_and_go_on_in_order(c, small_limits, loses_host):
    sessions, ended = await fall_behind(c, small_limits), []

    async def take(session):
        ended.append((await turn(session, 10.0), session))

    async with asyncio.TaskGroup() as group:
        for session in sessions:
            group.create_task(take(session))
            await asyncio.sleep(0.1)
        await asyncio.sleep(6.5)
        (host,) = c.hosts.values()
        assert not ended and host.stats().gauge.turns_in_line == 5
        assert any("5 of its turns wait" in text for text in host.stats().warnings)
        if loses_host:
            await crash_hosts(c)
    assert loses_host or ended == [(10.0, each) for each in sessions]
    assert len(ended) == 8 and not any(host._rt.state.turns_in_line for host in c.hosts.values())
    if not loses_host:
        assert max(it.gated_s for it in (await sessions[-1].timeline()).turn.futures) > 14


@simulated(hosts=1, policy="blind")
async def test_a_turn_in_line_can_be_cancelled_or_closed(c, small_limits):
    one, other, *_ = await fall_behind(c, small_limits)
    for session in one, other:
        await session.send(10.0)
    await one.cancel()
    await other.close()
    await asyncio.sleep(2)
    assert [(await each.status()).state for each in (one, other)] == ["cancelled", "closed"]
    assert c.counters()["turns_held_by_host"] == 2
    assert not any(host._rt.state.turns_in_line for host in c.hosts.values())


def test_a_crowd_in_line_keeps_no_other_tenant_waiting():
    state = SimpleNamespace(working={}, turns_in_line=0, counters=Counter(), stirred={}, now=1.0)
    (line := Line(state)).limit(10)

    def begin(tenant):
        session = Mock(tenant=tenant, tree=AgentTree(), clean_up_limit=0, is_gateway=False)
        state.working[session] = session
        line.on_began(session)
        return session

    crowd, few = [begin("crowd") for _ in range(50)], [begin("few") for _ in range(4)]
    assert [each.tree.in_line for each in few] == [False, False, False, True]
    for session in crowd[:5]:
        line.on_ended(state.working.pop(session))
    assert not few[-1].tree.in_line and state.turns_in_line == 39
