"""Open bugs of deploys and upgrades."""

import asyncio

from tests.host.rig import reach_state, simulated
from tests.host.test_changed_code import release, waiting_session
from tests.host.test_shipping import deploy
from tests.known.test_open_agents import open_bug


@open_bug("a session's rest is stored a second after its turn")
@simulated()
async def test_a_deploy_straight_after_a_turn_ends_no_session(c):
    session = await waiting_session(c)
    await deploy(c, release("return"))
    await asyncio.sleep(20)
    assert (await session.status()).state == "parked"


@open_bug("a halt names only its host's code")
@simulated()
async def test_a_rollback_of_sandboxes_alone_lifts_their_refusal(c):
    session = await waiting_session(c)
    sound = c.app.routines["work"]
    c.app.routines["work"] = release("refusal").routines["work"]
    await session.send(1)
    await reach_state(session, "parked")
    c.app.routines["work"] = sound
    await deploy(c, c.app, only=[name for name in c.running if name not in c.hosts])
    await asyncio.sleep(60)
    assert (await session.status()).state != "parked"
