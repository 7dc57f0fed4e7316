"""A session that has run on a host whose clock is an hour ahead goes on under right clocks."""

import asyncio

import pytest

from tests.host.rig import crash_hosts, reach, simulated, turn


def set_clocks_ahead(c):
    for host in c.hosts.values():
        host._rt.wall = lambda: c.wall() + 3600


@pytest.mark.parametrize(("seconds", "crash_after_s"), [(5, 1), (600, 1), (600, 200)])
@simulated()
async def test_a_sleep_lasts_at_most_its_length_after_a_takeover(c, seconds, crash_after_s):
    set_clocks_ahead(c)
    session = await c.user.open("sleeper", {"seconds": seconds})
    await asyncio.sleep(crash_after_s)
    await crash_hosts(c)
    await reach(lambda: c.runs["began awake"], within_s=seconds + 5)
    assert seconds <= await session.result() < seconds + 5


@simulated()
async def test_later_timeouts_are_neither_early_nor_late(c):
    set_clocks_ahead(c)
    session = await c.user.open("impatient", {"patience_s": 20})
    assert await turn(session, 0) == 0
    await crash_hosts(c)
    for n in range(1, 8):
        await asyncio.sleep(10)
        assert await turn(session, n) == n
    (held,) = (
        s for h in c.hosts.values() for x in h._rt.shards.values() for s in x.sessions.values()
    )
    await asyncio.sleep(18)
    assert not held.history.restarts
    await reach(lambda: held.history.restarts, within_s=4)


@pytest.mark.parametrize(("seconds", "gap_s"), [(20, 10), (600, 100)])
@simulated()
async def test_a_sleep_that_is_dated_in_the_future_outlives_takeovers(c, seconds, gap_s):
    set_clocks_ahead(c)
    began_s = asyncio.get_running_loop().time()
    await c.user.open("sleeper", {"seconds": seconds})

    async def crash_again_and_again():
        while True:
            await asyncio.sleep(gap_s)
            await crash_hosts(c)

    crashing = asyncio.create_task(crash_again_and_again())
    await reach(lambda: c.runs["began awake"], within_s=2.5 * seconds)
    crashing.cancel()
    await asyncio.wait([crashing])
    assert asyncio.get_running_loop().time() - began_s >= seconds
