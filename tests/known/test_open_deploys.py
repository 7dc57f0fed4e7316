"""Open bugs of deploys and upgrades."""

import asyncio

from tests.host.rig import simulated
from tests.host.test_changed_code import release, waiting_session
from tests.host.test_shipping import deploy
from tests.known.test_open_agents import open_bug


@open_bug("a host that is killed just after a turn has not stored that the session rests")
@simulated()
async def test_a_deploy_that_kills_a_host_straight_after_a_turn_ends_no_session(c):
    session = await waiting_session(c)
    await deploy(c, release("return"))
    await asyncio.sleep(20)
    assert (await session.status()).state == "parked"
