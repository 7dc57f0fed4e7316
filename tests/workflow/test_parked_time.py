"""Only the time that a session has spent parked is left out, and only of a relative timeout."""

import asyncio
from contextlib import suppress

import anyio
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


@pytest.mark.parametrize(
    ("scope", "is_fixed"),
    [
        (lambda: anyio.CancelScope(deadline=150), True),
        (lambda: anyio.fail_after(50), False),
        (lambda: anyio.move_on_after(50), False),
    ],
)
def test_anyios_deadline_is_put_off_only_if_it_was_given_as_a_delay(scope, is_fixed):
    async def main():
        with scope():
            await echo()

    ring(driver := Driver(main, parks=((110, 190),)))
    assert bool(driver.cancels) is is_fixed


def test_an_agents_own_timer_is_not_put_off_whatever_its_name():
    async def main():
        def _on_timeout():
            call.cancel()

        asyncio.get_running_loop().call_at(150, _on_timeout)
        await (call := echo())

    ring(driver := Driver(main, parks=((110, 190),)))
    assert driver.cancels


@pytest.mark.parametrize("wait", [asyncio.wait_for, lambda it, s: asyncio.wait([it], timeout=s)])
def test_a_wait_with_a_limit_is_put_off(wait):
    async def main():
        await wait(echo(), 50)
        raise ValueError("the wait is over")

    ring(driver := Driver(main, parks=((110, 190),)))
    assert not driver.cancels


@pytest.mark.parametrize(("again", "parks"), [(21, [(10, 50)]), (40, [(10, 20), (40, 50)])])
def test_the_time_between_two_parks_counts(again, parks):
    history = History(None, 0.0, 0.0, 0)
    for at, is_parked in (10, True), (20, False), (again, True), (50, False):
        history.apply(Stood(at, is_parked))
    assert history.parks == parks


@pytest.mark.parametrize("how", ["a delay", "a delay in two lines", "a time", "a time to come"])
def test_a_timeout_that_was_moved_is_put_off_only_if_it_was_moved_by_a_delay(how):
    async def main():
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(5) as limit:
            if how == "a delay":
                limit.reschedule(loop.time() + 50)
            elif how == "a delay in two lines":
                deadline = loop.time() + 50
                limit.reschedule(deadline)
            elif how == "a time" or loop.time() < 150:
                limit.reschedule(150)
            await echo()

    ring(driver := Driver(main, parks=((110, 190),)))
    assert bool(driver.cancels) is how.startswith("a time")


MOVES = {
    "delays = 50, 60; limit.reschedule(loop.time() + delays[0])": True,
    "limit.reschedule(when=loop.time() + 50)": True,
    "loop.time() + 50; limit.reschedule(when=closes)": False,
    "limit.reschedule(50 + loop.time())": True,
    "now = loop.time(); limit.reschedule(now + closes / 3)": True,
    "limit.reschedule(min(loop.time() + 60, closes))": False,
    "left = closes - loop.time(); left += 1; limit.reschedule(closes)": False,
    "later = loop.time() + 60; limit.reschedule(closes)": False,
    "later = loop.time() + 60; later = closes; limit.reschedule(later)": False,
    "loop.time(); limit.reschedule(closes + 1)": False,
    "limit.reschedule(closes if loop.time() + 60 > closes else loop.time())": False,
}


@pytest.mark.parametrize("move", MOVES)
def test_only_the_very_sum_of_the_clock_and_something_is_a_delay(move):
    exec(f"def move(loop, limit, closes): {move}", made := {})

    async def main():
        async with asyncio.timeout(5) as limit:
            made["move"](asyncio.get_running_loop(), limit, 150)
            await echo()

    ring(driver := Driver(main, parks=((110, 190),)))
    assert bool(driver.cancels) is not MOVES[move]
