"""A host whose port is closed is replaced at once. One that stutters or is walled off is not."""

import asyncio

import pytest

from stoker.sim.network import SimEndpoint
from tests.host.rig import reach, simulated
from tests.host.test_stopping import took_s


@pytest.mark.parametrize("seed", range(5))
@simulated()
async def test_a_killed_hosts_shards_are_taken_in_half_a_second(c, seed):
    await asyncio.sleep(seed / 23)
    c.kill("host-0")
    assert await took_s(reach(lambda: len(c.hosts["host-1"].shards) == 4)) < 0.5


@simulated()
async def test_a_host_that_stutters_keeps_its_shards(c):
    for _ in range(20):
        c.pause("host-0")
        await asyncio.sleep(0.6)
        c.resume("host-0")
        await asyncio.sleep(0.3)
    assert not c.counters()["takeovers"]


@simulated()
async def test_so_does_one_that_goes_on_beating_behind_a_port_that_refuses(c, monkeypatch):
    """As when a firewall rejects connections, or a link has yet to be dialled again."""
    monkeypatch.setattr(SimEndpoint, "refused", lambda *_: True)
    await asyncio.sleep(2)
    await test_a_host_that_stutters_keeps_its_shards.__wrapped__(c)
