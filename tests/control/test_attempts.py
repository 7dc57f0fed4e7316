"""What a turn's account says of a call that a model server's rate limit held back."""

import asyncio

import pytest

from tests.control.test_stalls import on_fleet


@pytest.mark.parametrize("refused", [0, 1], ids=["another call was refused", "it was refused"])
def test_a_request_that_was_never_sent_is_no_attempt(refused):
    async def main(fleet):
        fleet[0].refuses = ("Overloaded", "slow down", 20)
        for _ in range(2 - refused):
            session = await fleet.client.open("ask", {"text": "0.3"})
            await asyncio.sleep(1)
        fleet[0].refuses = None
        await asyncio.sleep(5)
        assert (await session.timeline()).turn.futures[0].attempts == 1
        assert await session.result() == "ok"
        turn = (await session.timeline()).turn
        assert turn.futures[0].attempts == 1 + refused
        assert 18 < turn.futures[0].unplaced_s < 22
        assert "waiting for an instance that can serve model" in turn.why

    on_fleet(1, main)
