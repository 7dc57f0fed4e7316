"""Limits and pauses of hosts that are still not as promised."""

import asyncio

import pytest

from tests.host.rig import make_app, simulated
from tests.host.test_absent_nodes import restart_all_on
from tests.host.test_ledger_space import (
    PHASES_S,
    QUOTA,
    TENANTS,
    limit_ledger,
    open_together,
    settle,
    used,
)


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("the hosts that were rolled back count as having missed the deploy for another 60 s")
@simulated(hosts=2)
async def test_the_last_host_of_a_rollback_drains_at_once(c):
    old = c.app
    await restart_all_on(c, make_app(c.runs, "2", [old]))
    await asyncio.sleep(70)
    c.app = old
    await c.fault("kill", "host", ["host-0"], 0.3)
    await asyncio.sleep(5)
    await c.user.drain("host-1")
    await asyncio.sleep(20)
    assert not c.hosts["host-1"].shards


@known("each host takes values that the others have yet to see")
def test_a_tenant_with_large_values_stops_below_four_fifths_of_the_quota():
    @simulated(tenants=TENANTS)
    async def fill(c, phase_s):
        await limit_ledger(c)
        await asyncio.sleep(phase_s)
        await c.user.open("mirror", {}, tenant="quiet")
        await open_together(c, "keeper", {"size": 1_000_000}, 24)
        await settle(c)
        assert used(c) < 0.8 * QUOTA

    for phase_s in PHASES_S:
        fill(phase_s=phase_s)
