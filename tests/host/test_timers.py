"""Whatever an agent gives as a time, its host can store it."""

import asyncio

import numpy as np
import pytest

import stoker
from tests.host.rig import crash_hosts, simulated


@pytest.mark.parametrize("huge", [False, True])
@simulated()
async def test_a_timer_may_be_any_kind_of_number(c, huge):
    @c.app.agent
    async def napper() -> str:
        if huge:
            async with asyncio.timeout_at(10**30):
                return await stoker.receive(str)
        for seconds in (0.5, 300):
            await asyncio.sleep(np.float64(seconds))
        return await stoker.receive(str)

    await crash_hosts(c)
    session = await c.user.open("napper", {})
    await asyncio.sleep(400)
    await crash_hosts(c)
    await session.send("awake")
    assert await session.result() == "awake"
