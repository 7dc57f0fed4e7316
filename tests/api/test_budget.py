"""The budget of bytes in flight, without a network."""

import asyncio
from random import Random

import pytest

from stoker import sim
from stoker.api.budget import BUDGET_BYTES, FREE_BYTES, Budget
from stoker.limits import MIB

LARGE = 16 * MIB


def fill(budget, tenant):
    rooms = []
    while (room := budget.room(tenant)).try_reserve(LARGE):
        rooms.append(room)
    return rooms


def test_each_tenant_finds_room_whatever_the_others_hold():
    budget = Budget({})
    held = [len(fill(budget, f"tenant-{n}")) for n in range(10)]
    assert held[0] * LARGE == BUDGET_BYTES // 2 - LARGE
    assert min(held) == 1
    assert budget.used <= BUDGET_BYTES + 10 * LARGE
    assert budget.room("tenant-0").try_reserve(FREE_BYTES)


async def test_a_small_request_passes_large_ones_that_wait():
    budget = Budget({})
    rooms = fill(budget, "one")
    large = asyncio.create_task(budget.room("one").reserve(LARGE))
    await asyncio.sleep(0)
    await budget.room("one").reserve(MIB)
    assert not large.done()
    for room in rooms[:2]:
        room.hold(0)
    await large


@pytest.mark.parametrize("seed", range(5))
def test_a_large_request_is_served_under_any_stream_of_smaller_ones(seed):
    budget, rng = Budget({}), Random(seed)

    async def request(tenant, size):
        await (room := budget.room(tenant)).reserve(size)
        await asyncio.sleep(rng.random())
        room.hold(0)

    async def stream(tenant):
        while True:
            await request(tenant, rng.randint(MIB, LARGE))

    async def main():
        streams = [asyncio.create_task(stream(rng.choice("aab"))) for _ in range(100)]
        await asyncio.sleep(5)
        await asyncio.wait_for(request("a", 4 * LARGE), 200)
        for each in streams:
            each.cancel()

    sim.run(main())


@pytest.mark.parametrize("seed", range(10))
async def test_every_request_is_served_and_nothing_leaks(seed):
    warnings = {}
    budget, rng, peak = Budget(warnings), Random(seed), 0

    async def request():
        nonlocal peak
        room = budget.room(rng.choice("aab"))
        try:
            for _ in range(2):
                await room.reserve(rng.choice([100, MIB, LARGE, 2 * LARGE]))
                peak = max(peak, budget.used)
                await asyncio.sleep(0)
        finally:
            room.hold(0)

    tasks = [asyncio.create_task(request()) for _ in range(300)]
    for task in rng.sample(tasks, 60):
        await asyncio.sleep(0)
        task.cancel()
    await asyncio.wait(tasks)
    assert all(task.cancelled() or task.exception() is None for task in tasks)
    assert BUDGET_BYTES / 3 <= peak <= BUDGET_BYTES
    assert (budget.used, warnings) == (0, {})
