"""A host that is short of CPU refuses new sessions, and only for as long as it is."""

import asyncio
from types import SimpleNamespace

import pytest

from stoker.errors import Refused
from stoker.host.execution.local import LocalExecutor
from stoker.host.serving.overload import RETRIES_PER_S, SESSIONS_MIN, ConcurrencyLimit
from stoker.protocol import requests as rq
from tests.host.rig import simulated, turn


def limit_after(lates_s, sessions):
    limit, now = ConcurrencyLimit(dict.fromkeys(range(sessions), SimpleNamespace(tenant="a"))), 0
    for late_s in lates_s:
        limit.on_tick(late_s, False, now := now + 0.1 + late_s)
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


@simulated(hosts=1, policy="blind")
async def test_admitted_sessions_go_on_while_new_ones_are_refused(c, monkeypatch):
    monkeypatch.setattr("stoker.host.serving.overload.SESSIONS_MIN", 4)
    (host,), idle = c.hosts.values(), await c.user.open("mirror")
    for number in range(5):
        await c.user.open("once", {"label": f"s{number}", "seconds": 100})
    with monkeypatch.context() as patch:
        patch.setattr(LocalExecutor, "is_behind", lambda _: True)
        await asyncio.sleep(3)
        with pytest.raises(Refused, match="short of CPU"):
            await host.ask(rq.Open("new", "default", "mirror", b"{}"))
        assert await turn(idle, 7) == 7
    await asyncio.sleep(3)
    await host.ask(rq.Open("new", "default", "mirror", b"{}"))
