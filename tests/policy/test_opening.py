"""Whom a simulated cluster admits."""

import asyncio

import pytest

from tests.policy.office import in_office


async def crowd_comes(office, use, typing_s, tenants=1):
    """80 users open sessions, and then take 1 s steps. Returns each admitted one's tenant."""

    async def user(number):
        await asyncio.sleep(2 + number / 80)
        for _ in range(20):
            if session := await office.open(f"tenant {number % tenants}"):
                await asyncio.sleep(typing_s)
                await office.work([session], use, 1)
                return session[1]
            await asyncio.sleep(0.5)

    admitted = [tenant for tenant in await asyncio.gather(*map(user, range(80))) if tenant]
    await asyncio.sleep(20)
    return admitted


@pytest.mark.parametrize(("typing_s", "tenants"), [(1, 1), (3, 1), (4.5, 1), (3, 80)])
@in_office(slots=8)
async def test_a_crowd_that_a_small_fleet_cannot_serve_is_refused(office, typing_s, tenants):
    admitted = await crowd_comes(office, "shell", typing_s, tenants)
    assert len(admitted) >= 8
    assert all(office.p99(tenant) <= 3 for tenant in admitted)


@in_office(slots=16, model_slots=16)
async def test_an_idle_fleet_admits_a_burst_of_sessions_that_stay_silent(office):
    await asyncio.sleep(2)
    assert None not in await asyncio.gather(*(office.open("user") for _ in range(200)))


@pytest.mark.parametrize("use", ["shell", "model"])
@in_office(slots=16, model_slots=16)
async def test_an_idle_fleet_serves_a_burst_of_brief_sessions_with_no_refusal(office, use):
    async def user():
        if session := await office.open("user"):
            await office.work([session], use, 0.25, steps=1)

    await asyncio.sleep(2)
    await asyncio.gather(*(user() for _ in range(150)))
    await asyncio.sleep(2)
    assert office.done("user") == 150 and office.p99("user") <= 3


async def fill_the_sandbox(office):
    await office.work(await office.admitted("user"), "model", 0.5, steps=5)
    await office.work(await office.admitted("batch", 36), "tests", 20, agents=8)
    await asyncio.sleep(25)


@in_office(slots=16)
async def test_a_full_pool_refuses_only_tenants_that_use_it(office):
    await fill_the_sandbox(office)
    assert not await office.open("batch")
    session = await office.open("user")
    office.steps.clear()
    await office.work([session], "model", 0.5, steps=5)
    await asyncio.sleep(4)
    assert office.done("user") == 5


@in_office(slots=16)
async def test_beside_a_full_pool_a_host_admits_only_what_the_spare_one_can_serve(office):
    await fill_the_sandbox(office)
    opened = await asyncio.gather(*(office.open("user") for _ in range(200)))
    assert 8 <= sum(session is not None for session in opened) <= 20


async def crowd_comes_to_the_spare_pool(office, jobs, typing_s):
    """The p99 of its model calls, while so many jobs keep the sandbox busy."""
    await office.work(await office.admitted("tenant 0"), "model", 0.5, steps=2)
    await office.work(await office.admitted("batch", jobs), "tests", 5)
    await asyncio.sleep(28)
    await crowd_comes(office, "model", typing_s)
    return office.p99("tenant 0")


@pytest.mark.parametrize(("jobs", "typing_s"), [(20, 3), (30, 1)])
@in_office(slots=32, model_slots=8)
async def test_a_spare_pool_s_room_is_not_given_out_twice_while_users_type(office, jobs, typing_s):
    assert await crowd_comes_to_the_spare_pool(office, jobs, typing_s) <= 3
    assert office.done("tenant 0") > 150


@pytest.mark.parametrize(("sessions", "use", "agents"), [(1, "shell", 200), (3, "model", 50)])
@in_office(slots=16)
async def test_admission_resumes_as_soon_as_a_wide_job_has_ended(office, sessions, use, agents):
    await office.work(await office.admitted("batch", sessions), use, 0.5, agents, steps=5)
    while office.done("batch") < sessions * agents * 5:  # noqa: ASYNC110
        await asyncio.sleep(0.25)
    await asyncio.sleep(1)
    for _ in range(4):
        session = await office.open("user")
        assert session
        await office.work([session], "shell", 0.5)


async def light_users_come(office, use, seconds):
    """Eight a second open a session and take one step 3 s later. None stands for a refusal."""

    async def user(number):
        await asyncio.sleep(2 + number / 8)
        if session := await office.open("user"):
            await asyncio.sleep(3)
            await office.work([session], use, seconds, steps=1)
        return session

    return await asyncio.gather(*map(user, range(240)))


@in_office(slots=8)
async def test_users_who_type_first_are_admitted_once_their_load_has_proved_light(office):
    assert all((await light_users_come(office, "shell", 0.05))[120:])


@in_office(slots=8)
async def test_light_users_are_admitted_while_another_pool_is_half_busy(office):
    await office.work(await office.admitted("batch", 4), "tests", 20)
    await asyncio.sleep(8)
    assert all((await light_users_come(office, "model", 0.25))[120:])


@in_office(slots=32, model_slots=8)
async def test_a_slow_crowd_for_a_small_pool_is_refused_while_a_larger_one_is_busy(office):
    assert await crowd_comes_to_the_spare_pool(office, 30, 4.5) <= 3
