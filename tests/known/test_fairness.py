"""Short steps that are still late, though the fleet has room for them."""

import asyncio

import pytest

from tests.policy.office import in_office


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a model server's queue gives no tenant a share")
@in_office(slots=4, model_slots=12)
async def test_a_modest_tenants_calls_pass_anothers_backlog(office):
    user, bulk = await office.admitted("user"), await office.admitted("bulk", 4)
    await office.work(user, "model", 1.5, agents=3)
    await office.work(bulk, "model", 3, agents=12)
    await asyncio.sleep(45)
    assert office.p99("user") <= 3


@known("a session that has not yet spoken takes no place at the door")
@in_office(slots=8)
async def test_a_crowd_that_a_small_fleet_cannot_serve_is_refused(office):
    async def user(number):
        await asyncio.sleep(2 + number / 80)
        for _ in range(20):
            if session := await office.open("crowd"):
                await asyncio.sleep(3)
                return await office.work([session], "shell", 1)
            await asyncio.sleep(0.5)

    await asyncio.gather(*map(user, range(80)))
    await asyncio.sleep(20)
    assert office.p99("crowd") <= 3


@known("a step is judged by its tool or pool alone, and long ones may take every slot")
@pytest.mark.parametrize("use", ["shell", "model"])
@in_office(slots=16)
async def test_short_steps_do_not_wait_behind_long_ones_of_the_same_name(office, use):
    askers, builders = await office.admitted("asker", 4), await office.admitted("builder", 8)
    await office.work(askers, use, 0.5)
    await asyncio.sleep(5)
    await office.work(builders, use, 20, agents=4)
    await asyncio.sleep(65)
    assert office.p99("asker") <= 3


@known("turns that wake together wait in one line, whoever's they are")
@in_office(slots=8)
async def test_a_modest_tenants_turn_passes_a_crowd_that_wakes(office):
    user, crowd = await office.admitted("user"), await office.admitted("crowd", 80)
    await office.work(crowd, "shell", 1, steps=3)
    await office.work(user, "shell", 1, steps=3)
    await asyncio.sleep(40)
    assert office.p99("user") <= 3


@known("the door has one rate for all pools and tenants")
@in_office(slots=16)
async def test_a_full_pool_does_not_shut_the_door_on_a_tenant_that_uses_another(office):
    await office.work(await office.admitted("user"), "model", 0.5, steps=5)
    await office.work(await office.admitted("batch", 3), "tests", 4, agents=50)
    await asyncio.sleep(25)
    for _ in range(30):
        if session := await office.open("user"):
            break
        await asyncio.sleep(1)
    assert session
