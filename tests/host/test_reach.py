"""A host that has heard nothing new must not look better placed than those that have."""

import asyncio

import pytest
from msgspec.structs import replace

from stoker.host.core.fleet import FleetHealth
from stoker.limits import SILENCE_S
from tests.host.rig import simulated

INSTANCES = ["instances-0", "instances-1"]
SHARDS = 12


async def shards_given_after(c, fault):
    """Every instance dies while host-0 is away, and the others see that. Then it comes back."""
    await asyncio.sleep(5)
    with fault:
        await asyncio.sleep(3)
        for name in INSTANCES:
            c.kill(name)
        await asyncio.sleep(10 * SILENCE_S)
        before = c.counters()["shards_given"]
    await asyncio.sleep(20)
    assert [host.stats().shards for host in c.hosts.values()] == [SHARDS // 3] * 3
    return c.counters()["shards_given"] - before


@pytest.mark.parametrize("do", ["kill", "pause", "isolate"])
@simulated(hosts=3, shards=SHARDS)
async def test_a_host_that_returns_takes_only_its_share_though_it_missed_a_loss(c, do):
    assert await shards_given_after(c, c.faulty(do, "host", ["host-0"])) == SHARDS // 3


def alter_reports(monkeypatch, refusing, unheard=lambda fleet, name: False):
    on_report = FleetHealth.on_report

    def altered(fleet, address, report, now):
        heard = (load for load in report.loads if not unheard(fleet, load.instance))
        loads = [replace(load, refusing=load.instance in refusing) for load in heard]
        on_report(fleet, address, replace(report, loads=loads), now)

    monkeypatch.setattr(FleetHealth, "on_report", altered)


@simulated(hosts=2, shards=SHARDS)
async def test_a_rate_limit_that_comes_and_goes_moves_no_shard(c, monkeypatch):
    """Each move would start the sessions' long methods again."""
    missed = c.hosts["host-0"]._rt.fleet, "model-1"
    alter_reports(monkeypatch, refusing := set(), lambda *link: link == missed)
    await asyncio.sleep(10)
    before = c.counters()["shards_given"]
    for _ in range(10):
        refusing ^= {"model-0"}
        await asyncio.sleep(6)
    assert c.counters()["shards_given"] == before


@simulated(hosts=2, shards=SHARDS)
async def test_a_host_whose_only_server_refuses_yields_until_it_hears_another(c, monkeypatch):
    host = c.hosts["host-0"]
    missed = [(host._rt.fleet, "model-1")]
    alter_reports(monkeypatch, refusing := {"model-0"}, lambda *link: link in missed)
    await asyncio.sleep(30)
    for _ in range(4):
        assert not host.stats().shards
        refusing ^= {"model-0"}
        await asyncio.sleep(20)
    missed.clear()
    await asyncio.sleep(30)
    assert host.stats().shards == SHARDS // 2
