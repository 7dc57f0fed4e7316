"""Open bugs of an agent's loop."""

import asyncio

import pytest

import stoker
from tests.host.rig import crash_hosts, simulated


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an agent may still handle a failure that it holds, and no status names one",
)
@simulated(hosts=1)
async def test_a_failure_that_is_held_for_ever_comes_to_light(c):
    @c.app.tool
    async def archive(text: str) -> None:
        raise OSError("the archive is down")

    @c.app.agent
    async def clerk() -> None:
        saves = []
        while True:
            saves.append(archive(await stoker.receive(str)))

    await crash_hosts(c)
    session = await c.user.open("clerk", {})
    await session.send("a note")
    await asyncio.sleep(5)
    assert "archive is down" in repr(await session.status())
