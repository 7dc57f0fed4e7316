"""Open bugs of timeouts."""

import asyncio

import pytest

from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import ring


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a fixed deadline")
def test_a_timeout_stands_still_in_a_park_though_a_helper_added_its_delay():
    def after(delay):
        return asyncio.get_running_loop().time() + delay

    async def main():
        async with asyncio.timeout(5) as limit:
            limit.reschedule(after(50))
            await echo()

    ring(driver := Driver(main, parks=((110, 190),)))
    assert not driver.cancels
