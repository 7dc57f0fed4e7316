"""Bugs of the model adapters that are still open."""

import asyncio
from math import inf

import pytest

from stoker.protocol.outcomes import Retry, failed
from tests.control.test_stalls import on_fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hang looks like a very long reply")
def test_a_request_that_always_hangs_fails_within_half_an_hour():
    async def main(fleet):
        asking = asyncio.create_task(fleet.ask(inf))
        ended, _ = await asyncio.wait([asking], timeout=1800)
        asking.cancel()
        await asyncio.wait([asking])
        assert ended

    on_fleet(1, main)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an error may be the request's fault")
def test_a_server_that_fails_every_request_loses_its_work_to_a_sound_one():
    async def main(fleet):
        fleet[0].takes = lambda _: failed("EngineError", "HTTP 500", Retry.COUNTED)
        for _ in range(20):
            answers = await asyncio.gather(*(fleet.ask() for _ in range(6)))
        assert {result for result, _ in answers} == {"ok"}
        assert "m0" in await fleet.warnings(after_s=3)

    on_fleet(2, main)
