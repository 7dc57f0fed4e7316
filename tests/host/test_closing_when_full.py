"""Closing a session drops its journal, which must not tempt a full ledger into copying the rest."""

import asyncio

import stoker
from tests.host.rig import noise, simulated
from tests.host.test_ledger_space import QUOTA, TENANTS, limit_ledger, settle


@simulated(tenants=TENANTS)
async def test_closing_a_session_that_has_filled_its_share_takes_no_more_room(c):
    peak = await limit_ledger(c)

    @c.app.tool
    async def fetch(number: int) -> str:
        return noise(number, 100_000)

    @c.app.agent
    async def relay() -> None:
        for number in range(10_000):
            await stoker.emit(fetch(number))

    session = await c.user.open("relay", tenant="noisy")
    await settle(c)
    before = peak[0]
    await session.close()
    await asyncio.sleep(100)
    assert before > QUOTA / 2 and peak[0] < before + QUOTA / 20
