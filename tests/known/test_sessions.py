"""Bugs of sessions and of the gateway that are still open."""

import asyncio

import pytest

from stoker.gateway import agent, intake
from stoker.protocol import requests as rq
from tests.gateway import test_busy_sessions as gateway
from tests.host.rig import simulated


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a late copy that a proxy keeps open has the bytes of a new request")
@simulated(hosts=1)
async def test_a_late_plain_request_does_not_reopen_a_deleted_id(c):
    opening = rq.Open("s", "default", "once", b"{}")
    await c.hosts["host-0"].ask(opening)
    await c.user.session("s").result()
    await c.user.session("s").delete()
    await asyncio.gather(c.hosts["host-0"].ask(opening), return_exceptions=True)
    await asyncio.sleep(5)
    assert c.runs["began once"] == 1


@known("an agent cannot shed its history while one of its calls is under way")
def test_a_nearly_full_gateway_session_answers_beside_a_call_that_does_not_end(monkeypatch):
    monkeypatch.setattr(agent, "HISTORY_CALLS", 3)
    monkeypatch.setattr(intake, "STORED_BYTES_MAX", 1)

    async def scenario(c):
        await gateway.hang(c)
        for _ in range(20):
            assert await c.ask(gateway.say("short"), patience_s=60)

    gateway.run(scenario)
