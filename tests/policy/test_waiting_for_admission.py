"""A request that the policy expects to admit in a moment waits on the host."""

import asyncio

import pytest

from stoker.errors import Refused
from stoker.protocol import requests as rq
from tests.host.rig import simulated

OPENING = rq.Open("s", "default", "mirror", b"{}")


@simulated(hosts=1)
async def test_two_requests_that_wait_for_one_id_open_one_session(c):
    host = c.hosts["host-0"]
    host._rt.policy.admit = lambda tenant, root, waited_s, now: 0.04 * (waited_s < 0.2)
    statuses = await asyncio.gather(host.ask(OPENING), host.ask(OPENING))
    assert [status.id for status in statuses] == ["s", "s"]
    assert sum(shard.state.live for shard in host._rt.shards.values()) == 1
    assert not host._rt.counters["refused"]


@simulated(hosts=1)
async def test_the_wait_is_under_ten_seconds_whatever_the_policy_says(c):
    host = c.hosts["host-0"]
    host._rt.policy.admit = lambda *_: 0.04
    with pytest.raises(Refused):
        async with asyncio.timeout(10):
            await host.ask(OPENING)
