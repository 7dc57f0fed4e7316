"""Bugs of the model adapters that are still open."""

import asyncio
from math import inf

import pytest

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
