"""Whatever others ask for, an admitted session goes on."""

import asyncio

import pytest

from tests.policy.office import in_office


async def fill_sandboxes(office, seconds):
    await office.work(await office.admitted("batch", 3), "tests", seconds, agents=50)
    await asyncio.sleep(25)


@pytest.mark.parametrize("seconds", [4, 600])
@in_office(slots=16)
async def test_turns_begin_beside_another_tenants_batch_jobs(office, seconds):
    users = await office.admitted("user", 4)
    await office.work(users, "model", 0.2, agents=6, steps=20)
    await asyncio.sleep(20)
    await office.work(users[:1], "tests", 1, steps=1)
    await asyncio.sleep(5)
    await fill_sandboxes(office, seconds)
    office.steps.clear()
    await office.work(users, "model", 0.2, steps=1)
    await asyncio.sleep(2)
    assert office.done("user") == 4


@in_office(slots=16)
async def test_a_full_pool_holds_no_agents_that_use_only_an_idle_one(office):
    users = await office.admitted("user")
    await office.work(users, "model", 0.5, steps=200)
    await asyncio.sleep(110)
    await fill_sandboxes(office, 4)
    await office.work(users, "model", 0.5, agents=6, steps=10)
    await asyncio.sleep(6)
    assert office.done("user") == 260


@pytest.mark.parametrize(("use", "seconds", "agents"), [("shell", 0.5, 24), ("tests", 3, 40)])
@in_office(slots=8)
async def test_a_long_tool_gets_a_slot_beside_a_busy_session(office, use, seconds, agents):
    users = await office.admitted("user")
    await office.work(users, "tests", 3, steps=10)
    await asyncio.sleep(35)
    await office.work(await office.admitted("batch"), use, seconds, agents)
    await asyncio.sleep(60)
    await office.work(users, "tests", 3, steps=1)
    await asyncio.sleep(12)
    assert office.done("user") == 11


@in_office(slots=16)
async def test_every_session_of_a_crowd_with_endless_turns_of_long_steps_goes_on(office):
    crowd = [(await office.admitted(f"tenant {n}"))[0] for n in range(60)]
    await office.work(crowd, "tests", 4)
    await asyncio.sleep(100)
    assert all(office.done(tenant) for _, tenant in crowd)


async def light_turns_beside_jobs(office, use, tenant):
    users = await office.admitted("user", 2)
    batch = [(await office.admitted(tenant.format(n)))[0] for n in range(30)]
    await office.work(users, use, 0.5, steps=2)
    await asyncio.sleep(5)
    await office.work(batch, use, 4, agents=4)
    await asyncio.sleep(25)
    await office.work(users, use, 0.5, steps=2)
    await asyncio.sleep(3)


@pytest.mark.parametrize(("use", "tenant"), [("shell", "batch {}"), ("model", "user")])
@in_office(slots=16)
async def test_a_light_turn_passes_the_jobs_of_its_own_tenant_or_of_many(office, use, tenant):
    await light_turns_beside_jobs(office, use, tenant)
    assert office.ratios("user", 0.5) == pytest.approx([1] * 8, abs=1.5)
    await asyncio.sleep(2)
    assert sum(s == 0.5 and end is not None for _, s, end in office.steps["user"]) == 8
