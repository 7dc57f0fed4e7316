"""Open bugs that an ordinary edit of an app shows."""

import asyncio

from tests.host.rig import simulated, turn
from tests.host.test_changed_code import chatting
from tests.host.test_shipping import deploy
from tests.known.test_open_agents import open_bug


@open_bug("new braces in a stored chat's prompt are taken for a field that has no value")
@simulated()
async def test_a_prompt_with_no_fields_can_be_reworded_to_hold_braces(c):
    await deploy(c, chatting("Help."))
    await turn(session := await c.user.open("main"), 0)
    await asyncio.sleep(2)
    await deploy(c, chatting(words := "Link to orders as /orders/{id}."))
    await session.send(1)
    await asyncio.sleep(20)
    assert (await session.status()).error is None
    assert (await session.next_event()).value == words
