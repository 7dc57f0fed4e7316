"""A sandbox whose node stalls for a moment keeps its work. A lost one still costs under 7 s."""

import asyncio

import pytest

from tests.host.rig import simulated, turn
from tests.host.test_background_work import holder, leave_memory
from tests.host.test_directories import begin
from tests.host.test_stopping import busy_node, took_s


async def stall(c, name, seconds):
    c.pause(name)
    await asyncio.sleep(seconds)
    c.resume(name)


@pytest.mark.parametrize("seed", range(5))
@simulated()
async def test_a_stall_of_two_seconds_costs_a_method_no_more(c, seed):
    session = await c.user.open("counter", {"seconds": 20})
    call = asyncio.create_task(took_s(turn(session, 1)))
    await asyncio.sleep(15 + seed / 7)
    await stall(c, busy_node(c), 2)
    assert await call < 22 and not c.counters()["revocations"]


@pytest.mark.parametrize("is_in_memory", [True, False])
@simulated(shards=1)
async def test_nor_does_it_end_a_warm_object(c, is_in_memory):
    session, _ = await begin(c)
    await turn(session, "a")
    if not is_in_memory:
        await leave_memory(c)
    stalled = asyncio.create_task(stall(c, holder(c).replace("box", "instances"), 2))
    await asyncio.sleep(1.8)
    assert await turn(session, "b") == ["ab", 0]
    await stalled


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("how", ["kill", "pause"])
@simulated()
async def test_a_lost_holder_is_replaced_in_the_promised_time(c, how, seed):
    session = await c.user.open("counter", {"seconds": 20})
    call = asyncio.create_task(turn(session, 1))
    await asyncio.sleep(15 + seed / 7)
    getattr(c, how)(busy_node(c))
    assert await took_s(call) < 20 + 7 and call.result() == 1
