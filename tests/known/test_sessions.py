"""Bugs of sessions and of the gateway that are still open."""

import asyncio

import pytest

from stoker.errors import Gone, Refused
from stoker.gateway import agent, intake
from stoker.host.serving.door import Door
from stoker.host.shards import tombstones
from stoker.protocol import requests as rq
from stoker.protocol.sharding import shard_of
from tests.gateway import test_busy_sessions as gateway
from tests.host.rig import crash_hosts, simulated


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


@known("only the memory of a shard's owner keeps the generations of those in line from expiring")
@simulated()
async def test_an_open_waits_in_line_through_a_takeover_and_many_deletions(c, monkeypatch):
    def refuse_once(*_):
        monkeypatch.setattr(Door, "admit", lambda *_: 0.0)
        raise Refused("full", 60)

    monkeypatch.setattr(tombstones, "TOMBSTONES_MAX", 2)
    monkeypatch.setattr(Door, "admit", refuse_once)
    opening = asyncio.create_task(c.user.open("once", id="s"))
    await asyncio.sleep(1)
    await crash_hosts(c)
    shards = c.config.shards
    other = next(id for id in map(str, range(99)) if shard_of(id, shards) == shard_of("s", shards))
    for _ in range(4):
        await (await c.user.open("once", id=other)).delete()
    (outcome,) = await asyncio.gather(opening, return_exceptions=True)
    assert not isinstance(outcome, Gone)
