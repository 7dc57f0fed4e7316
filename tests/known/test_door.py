"""Sessions that the door keeps out, though the fleet could serve them."""

import asyncio

import pytest

from tests.host.rig import simulated
from tests.host.test_cut_off import LEDGER, turn


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="calls with no lease count as load")
@simulated()
async def test_methods_that_wait_for_a_lease_do_not_shut_the_door_to_tools(c):
    slots = sum(each.slots for each in c.config.instances if each.pool == "sandbox")
    counters = [await c.user.open("counter") for _ in range(3 * slots)]
    await asyncio.gather(*(turn(each, 1) for each in counters))
    with c.network.cut(["instances-0", "instances-1"], [LEDGER]):
        await asyncio.sleep(3.9)
        await asyncio.gather(*(each.send(1) for each in counters))
        await asyncio.sleep(5)
        await asyncio.wait_for(c.user.open("fan", {"width": 8, "seconds": 1}), 30)
