"""Sharing the loop's time, on a clock that only the handlers move."""

import asyncio
from collections import Counter
from itertools import pairwise

import pytest

from stoker.timeshare import SLICE_MAX_S, SLICE_S, TimeShare, TimeSlice


class Loop:
    """Counts the loop's turns, and the time that is used in each."""

    def __init__(self):
        self.now, self.turn, self.used = 0.0, 0, Counter()
        self.share = TimeShare(lambda: self.now)
        self._handle = asyncio.get_running_loop().call_soon(self._count)

    def _count(self):
        self.turn += 1
        self._handle = asyncio.get_running_loop().call_soon(self._count)

    def use(self, seconds):
        self.now += seconds
        self.used[self.turn] += seconds

    def start(self, tenant, stretch_s, stretches):
        async def handler():
            for _ in range(stretches):
                self.use(stretch_s)
                await asyncio.sleep(0)
            return self.now

        return asyncio.ensure_future(self.share.run(tenant, handler()))


@pytest.fixture
async def loop():
    loop = Loop()
    yield loop
    loop._handle.cancel()


@pytest.mark.parametrize("stretch_s", [1e-5, 1e-4, 3e-3])
async def test_a_flood_makes_no_turn_long_and_holds_up_no_other_tenant(loop, stretch_s):
    flood = [loop.start("noisy", stretch_s, 3) for _ in range(2000)]
    began = loop.turn
    await loop.start("victim", 1e-4, 20)
    assert loop.turn - began < 60
    await asyncio.gather(*flood)
    assert max(loop.used.values()) < 3 * SLICE_S + stretch_s


async def test_tenants_get_equal_time_however_many_requests_they_have(loop):
    many = [loop.start("many", 1e-4, 100) for _ in range(400)]
    few = await asyncio.gather(*(loop.start("few", 1e-3, 50) for _ in range(4)))
    assert max(few) == pytest.approx(2 * 4 * 50 * 1e-3, rel=0.1)
    await asyncio.gather(*many)


async def test_newcomers_do_not_starve_those_who_queue(loop):
    waiting = asyncio.gather(*(loop.start("one", 1e-3, 1) for _ in range(20)))
    newcomers = []
    while not waiting.done():
        newcomers.append(loop.start("one", 1e-3, 1))
        await asyncio.sleep(0)
        assert len(newcomers) < 500
    await asyncio.gather(*newcomers)


async def test_requests_keep_a_share_of_a_loop_that_is_busy_with_other_work(loop):
    requests = asyncio.gather(*(loop.start("one", 1e-4, 1) for _ in range(2000)))
    while not requests.done():
        loop.now += SLICE_MAX_S
        await asyncio.sleep(0)
    assert loop.now < 10 * 2000 * 1e-4


async def test_results_errors_and_cancellations_reach_a_handler_that_queues(loop):
    seen = []

    async def handler(future):
        loop.use(1.0)
        try:
            return await future
        except BaseException as error:
            seen.append(type(error))
            raise

    futures = [asyncio.Future() for _ in range(3)]
    tasks = [asyncio.ensure_future(loop.share.run("one", handler(each))) for each in futures]
    while loop.now < 3:  # noqa: ASYNC110
        await asyncio.sleep(0)
    futures[0].set_result(7)
    futures[1].set_exception(KeyError())
    tasks[2].cancel()
    result, error, _ = await asyncio.gather(*tasks, return_exceptions=True)
    assert (result, type(error), tasks[2].cancelled()) == (7, KeyError, True)
    assert set(seen) == {KeyError, asyncio.CancelledError}


async def test_thousands_are_woken_a_few_at_a_time(loop):
    woken, turns = Counter(), [TimeSlice() for _ in range(5000)]
    for turn in turns:
        turn.add_done_callback(lambda _: woken.update([loop.turn]))
    loop.share.wake("one", turns)
    await asyncio.gather(*turns)
    assert max(woken.values()) < 50


async def test_a_crowd_of_long_stretches_leaves_the_loop_free_between_them(loop):
    crowd = [loop.start("noisy", 4e-3, 5) for _ in range(50)]
    await crowd[0]
    turns = sorted(loop.used)[2:]
    assert min(later - earlier for earlier, later in pairwise(turns)) > 100
    await asyncio.gather(*crowd)
