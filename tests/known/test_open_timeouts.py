"""Open bugs of timeouts."""

import asyncio

import pytest

from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import ring


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a fixed deadline")
def test_a_timeout_that_was_moved_by_a_delay_stands_still_in_a_park():
    async def main():
        async with asyncio.timeout(5) as limit:
            limit.reschedule(asyncio.get_running_loop().time() + 50)
            await echo()

    ring(driver := Driver(main, parks=((110, 190),)))
    assert not driver.cancels
