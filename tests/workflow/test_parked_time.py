"""Only the time that a session has spent parked is left out, and only of a relative timeout."""

import asyncio
from contextlib import suppress

import pytest

from stoker.host.storage.history import History
from stoker.host.storage.records import Stood
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import ring


@pytest.mark.parametrize("is_fixed", [False, True])
def test_a_fixed_deadline_is_not_put_off(is_fixed):
    async def main():
        with suppress(TimeoutError):
            async with asyncio.timeout(0):  # It sets no timer.
                await asyncio.Event().wait()
        async with asyncio.timeout_at(150) if is_fixed else asyncio.timeout(50):
            await echo()

    ring(driver := Driver(main, parks=((110, 190),)))
    assert bool(driver.cancels) is is_fixed


@pytest.mark.parametrize(("again", "parks"), [(21, [(10, 50)]), (40, [(10, 20), (40, 50)])])
def test_the_time_between_two_parks_counts(again, parks):
    history = History(None, 0.0, 0.0, 0)
    for at, is_parked in (10, True), (20, False), (again, True), (50, False):
        history.apply(Stood(at, is_parked))
    assert history.parks == parks
