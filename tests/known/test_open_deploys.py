"""Open bugs of deploys and upgrades."""

import asyncio

import stoker
from tests.host.rig import simulated
from tests.host.test_shipping import deploy
from tests.known.test_open_agents import open_bug


@open_bug("the step after an awaited event leaves no trace for a second")
@simulated()
async def test_a_deploy_that_kills_a_host_straight_after_an_awaited_event_ends_no_session(c):
    def release(code):
        async def main() -> None:
            await stoker.emit("hello")
            if code == "waits":
                await stoker.receive()

        (app := stoker.App("rig")).agent(main)
        app.code = code
        return app

    await deploy(c, release("waits"))
    await (session := await c.user.open("main")).next_event()
    await deploy(c, release("returns"))
    await asyncio.sleep(20)
    assert (await session.status()).state == "parked"
