"""A type's own validator is users' code, and cannot end the host that runs it."""

import asyncio
import sys
from dataclasses import dataclass

import pytest

import stoker
from tests.host.rig import crash_hosts, simulated


@dataclass
class Fussy:
    value: int

    def __post_init__(self):
        if self.value < 0:
            sys.exit("negative")


@simulated()
async def test_a_validator_that_exits_refuses_its_value(c):
    @c.app.agent
    async def fussy(first: Fussy) -> str:
        await asyncio.sleep(5)
        try:
            await stoker.receive(Fussy)
        except stoker.CallFailed as error:
            return error.message
        return "taken"

    await crash_hosts(c)
    with pytest.raises(stoker.BadRequest, match="negative"):
        await c.user.open("fussy", {"first": {"value": -1}})
    session = await c.user.open("fussy", {"first": {"value": 1}})
    await session.send({"value": -1})  # too early to be checked
    assert "negative" in await session.result()
