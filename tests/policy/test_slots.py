"""Short steps and modest tenants get their slots, whatever else waits for one."""

import asyncio

import pytest

from tests.policy.office import in_office


@in_office(slots=4, model_slots=12)
async def test_a_modest_tenants_calls_pass_anothers_backlog(office):
    user, bulk = await office.admitted("user"), await office.admitted("bulk", 4)
    await office.work(user, "model", 1.5, agents=3)
    await office.work(bulk, "model", 3, agents=12)
    await asyncio.sleep(45)
    assert office.p99("user") <= 3


@pytest.mark.parametrize("use", ["shell", "model"])
@in_office(slots=16)
async def test_short_steps_do_not_wait_behind_long_ones_of_the_same_name(office, use):
    askers, builders = await office.admitted("asker", 4), await office.admitted("builder", 8)
    await office.work(askers, use, 0.5)
    await asyncio.sleep(5)
    await office.work(builders, use, 20, agents=4)
    await asyncio.sleep(65)
    assert office.p99("asker") <= 3


@in_office(slots=8)
async def test_a_modest_tenants_turn_passes_a_crowd_that_wakes(office):
    user, crowd = await office.admitted("user"), await office.admitted("crowd", 80)
    await office.work(crowd, "shell", 1, steps=3)
    await office.work(user, "shell", 1, steps=3)
    await asyncio.sleep(40)
    assert office.p99("user") <= 3


@pytest.mark.parametrize("use", ["shell", "model"])
@in_office(slots=12, model_slots=12)
async def test_a_modest_tenant_passes_a_backlog_of_steps_as_short_as_its_own(office, use):
    user, bulk = await office.admitted("user"), await office.admitted("bulk", 4)
    await office.work(user, use, 1, agents=3)
    await office.work(bulk, use, 1.3, agents=15)
    await asyncio.sleep(45)
    assert office.p99("user") <= 3 and office.done("bulk") > 200


@pytest.mark.parametrize("tenant", ["user", "batch"])
@in_office(slots=4)
async def test_a_session_with_one_long_tool_running_gets_a_slot_for_a_second(office, tenant):
    [session], batch = await office.admitted("user"), await office.admitted(tenant, 10)
    await office.work([session], "tests", 4, agents=4, steps=5)
    await asyncio.sleep(25)
    await office.work([session], "served", 8, steps=1)
    await office.work(batch, "tests", 8.5)
    await asyncio.sleep(100)
    assert [end is not None for _, seconds, end in office.steps["user"] if seconds == 8] == [True]


@in_office(slots=16)
async def test_long_steps_take_only_their_share_from_a_stream_of_short_ones(office):
    user, batch = await office.admitted("user"), await office.admitted("batch")
    await office.work(batch, "tests", 5, agents=12, steps=1)
    await asyncio.sleep(10)
    await office.work(user, "shell", 0.5, agents=20)
    await asyncio.sleep(6)
    await office.work(batch, "tests", 90, agents=16, steps=1)
    await asyncio.sleep(100)
    assert office.done("user") >= 100 * 8 / 0.5 and office.done("batch") >= 12 + 7


@pytest.mark.parametrize("use", ["declared", "model"])
@in_office(slots=16)
async def test_sessions_that_mix_short_and_long_steps_do_not_take_the_kept_slots(office, use):
    askers, builders = await office.admitted("team", 4), await office.admitted("team", 8)
    await office.work(askers, use, 0.5)
    await office.work(builders, use, 0.4, steps=1)
    await asyncio.sleep(5)
    await office.work(builders, use, 20, agents=4)
    await asyncio.sleep(65)
    short = [(end or office.now()) - at for at, s, end in office.steps["team"] if s == 0.5]
    assert max(short) <= 1.5 and office.done("team") >= len(short) + 16


async def build_beside_a_stream(office):
    """One tenant's builds take every slot that is not kept for its own short calls."""
    user, (stream, builder) = await office.admitted("user"), await office.admitted("batch", 2)
    await office.work(user, "tests", 3, agents=4, steps=2)
    await asyncio.sleep(20)
    await office.work([stream], "shell", 0.5, agents=24)
    await asyncio.sleep(5)
    await office.work([builder], "script", 600, agents=6, steps=1)
    await asyncio.sleep(15)
    return user


@in_office(slots=8)
async def test_a_tenant_with_no_slot_gets_one_beside_anothers_builds_and_short_calls(office):
    user = await build_beside_a_stream(office)
    await office.work(user, "tests", 3, steps=2)
    await asyncio.sleep(25)
    assert office.done("user") == 10


@in_office(slots=8)
async def test_long_calls_that_borrow_kept_slots_leave_half_of_them_to_short_ones(office):
    others = [(await office.admitted(f"other {n}"))[0] for n in range(3)]
    await build_beside_a_stream(office)
    await office.work(others, "tests", 600, steps=1)
    await asyncio.sleep(60)
    done = office.done("batch")
    await asyncio.sleep(10)
    assert office.done("batch") >= done + 15


@in_office(slots=4)
async def test_long_calls_that_need_every_slot_get_them_in_the_end(office):
    user, batch = await office.admitted("user"), await office.admitted("batch", 2)
    await office.work(user, "shell", 0.1, steps=1)
    await asyncio.sleep(5)
    await office.work(batch[:1], "tests", 9000, agents=3)
    await asyncio.sleep(1)
    await office.work(batch[1:], "tests", 5, agents=3, steps=2)
    for _ in range(7):
        await office.work(user, "shell", 0.1, steps=1)
        await asyncio.sleep(10)
    assert office.done("batch") == 6


@pytest.mark.parametrize(
    ("use", "seconds", "sessions"), [("model", 0.5, 2), ("script", 0.5, 2), ("tests", 3, 1)]
)
@in_office(slots=8, model_slots=8)
async def test_the_last_slot_does_not_stand_idle_with_no_backlog(office, use, seconds, sessions):
    early, batch = await office.admitted("early"), await office.admitted("batch")
    users, pool = await office.admitted("user", sessions), "model" if use == "model" else "shell"
    await office.work(early, pool, 0.5, steps=2)
    await asyncio.sleep(120)
    await office.work(batch, pool, 600, agents=7)
    await asyncio.sleep(5)
    await office.work(users, use, seconds, steps=3)
    await asyncio.sleep(10)
    assert office.done("user") == 3 * sessions and office.p99("user") <= 3


@in_office(slots=8)
async def test_a_fan_out_that_just_fits_gets_every_slot(office):
    session = await office.admitted("user")
    await office.work(session, "shell", 0.1, steps=1)
    await asyncio.sleep(60)
    await office.work(session, "tests", 20, agents=8, steps=1)
    await asyncio.sleep(22)
    assert office.done("user") == 9


async def ask_beside_a_chatty_session(office, long_calls, agents=1):
    """How many short calls end within 5 s, of three by each of a new session's agents."""
    chatty, batch, user = [await office.admitted(name) for name in ("chatty", "batch", "user")]
    await office.work(batch, "model", 600, agents=long_calls)
    await office.work(chatty, "model", 0.5)
    await asyncio.sleep(20)
    await office.work(user, "model", 0.2, agents, steps=3)
    await asyncio.sleep(5)
    return office.done("user")


@pytest.mark.parametrize(("long_calls", "agents"), [(6, 1), (7, 1), (6, 3)])
@in_office(slots=8, model_slots=8)
async def test_first_calls_get_a_kept_slot(office, long_calls, agents):
    assert await ask_beside_a_chatty_session(office, long_calls, agents) == 3 * agents


@pytest.mark.parametrize(("use", "other"), [("shell", "tests"), ("shell",) * 2, ("model",) * 2])
@in_office(slots=8, model_slots=8)
async def test_a_user_who_comes_now_and_then_finds_a_slot_beside_long_calls(office, use, other):
    user, batch = await office.admitted("user"), await office.admitted("batch")
    await office.work(user, use, 0.5, steps=1)
    await asyncio.sleep(120)
    await office.work(batch, other, 600, agents=12)
    await asyncio.sleep(30)
    await office.work(user, use, 0.5, steps=2)
    await asyncio.sleep(3)
    assert office.done("user") == 3


@in_office(slots=8, model_slots=8)
async def test_kept_slots_are_there_when_short_steps_come_back(office):
    users, batch = await office.admitted("user", 4), await office.admitted("batch")
    await office.work(users, "model", 0.5, steps=20)
    await asyncio.sleep(12)
    await office.work(batch, "model", 600, agents=7)
    await asyncio.sleep(5)
    await office.work(users, "model", 0.5)
    await asyncio.sleep(20)
    assert office.p99("user") <= 3


@in_office(slots=8)
async def test_declared_short_commands_stay_prompt_beside_long_ones_of_the_same_tool(office):
    for n, session in enumerate(await office.admitted("team", 12)):
        await office.work([session], "declared", [0.5] * 6 + [20 + 1.7 * n])
    await asyncio.sleep(90)
    office.steps.clear()
    await asyncio.sleep(100)
    ratios = office.ratios("team", 0.5)
    assert len(ratios) > 80 and ratios[-1] <= 3


@pytest.mark.parametrize(("use", "other"), [("shell", "tests"), ("model", "model")])
@in_office(slots=16)
async def test_a_modest_tenant_s_new_session_finds_a_slot_beside_a_flood(office, use, other):
    (old, new), flood = await office.admitted("user", 2), await office.admitted("batch", 20)
    await office.work([old], use, 0.5, agents=2)
    await asyncio.sleep(5)
    await office.work(flood, other, 600, agents=2)
    await asyncio.sleep(10)
    await office.work([new], use, 0.7, steps=1)
    await asyncio.sleep(5)
    assert office.ratios("user", 0.7)[0] <= 3


@in_office(slots=16)
async def test_undeclared_long_calls_that_follow_short_ones_leave_the_kept_slots(office):
    askers, builders = await office.admitted("team", 4), await office.admitted("team", 8)
    await office.work(askers, "shell", 0.5)
    await office.work(builders, "shell", 0.4, steps=1)
    await asyncio.sleep(5)
    await office.work(builders, "shell", 20, agents=4)
    await asyncio.sleep(65)
    assert office.ratios("team", 0.5)[-1] <= 3


@in_office(slots=8)
async def test_undeclared_short_commands_stay_prompt_beside_long_ones_of_the_same_tool(office):
    for n, session in enumerate(await office.admitted("team", 12)):
        await office.work([session], "shell", [0.5] * 6 + [20 + 1.7 * n])
    await asyncio.sleep(90)
    office.steps.clear()
    await asyncio.sleep(100)
    ratios = office.ratios("team", 0.5)
    assert len(ratios) > 80 and ratios[-1] <= 3


@in_office(slots=8, model_slots=8)
async def test_a_rare_short_call_finds_a_slot_beside_many_sessions_of_one_long_call(office):
    user, batch = await office.admitted("user"), await office.admitted("batch", 8)
    await office.work(user, "model", 0.5, steps=1)
    await asyncio.sleep(120)
    await office.work(batch, "model", 600)
    await asyncio.sleep(30)
    await office.work(user, "model", 0.5, steps=1)
    await asyncio.sleep(3)
    assert office.done("user") == 2


@pytest.mark.parametrize(("tenant", "fans"), [("batch", 1), ("batch", 2), ("user", 1)])
@in_office(slots=32)
async def test_fan_outs_of_short_calls_leave_the_slots_that_others_need(office, tenant, fans):
    users, batch = await office.admitted("user", 4), await office.admitted(tenant, fans)
    await office.work(batch, "tests", 1.9, steps=1)
    for turn in range(25):
        if turn == 15:
            await office.work(batch, "fan", 1.9, steps=1)
        await office.work(users, "shell", 0.3, steps=1)
        await asyncio.sleep(1.1)
    assert office.ratios("user", 0.3)[-1] <= 3


@in_office(slots=32)
async def test_a_crowd_of_short_calls_leaves_the_slots_that_another_tenant_needs(office):
    users, batch = await office.admitted("user", 4), await office.admitted("batch", 40)
    for turn in range(25):
        if turn == 15:
            await office.work(batch, "declared", 1.9)
        await office.work(users, "shell", 0.3, steps=1)
        await asyncio.sleep(1.1)
    assert office.ratios("user")[-1] <= 3


async def fan_out_beside_users(office, monkeypatch, calls, users, more_turns):
    """The users have taken 15 short turns when it begins, and then take so many more."""
    monkeypatch.setattr("tests.policy.office.FAN", calls)
    others, batch = await office.admitted("user", users), await office.admitted("batch")
    await office.work(batch, "tests", 1.9, steps=1)
    for turn in range(35):
        if turn == 15:
            await office.work(batch, "fan", 1.9, steps=1)
        if turn < 15 + more_turns:
            await office.work(others, "shell", 0.3, steps=1)
        await asyncio.sleep(1.1)


@pytest.mark.parametrize(
    ("calls", "users", "more_turns"), [(96, 0, 0), (80, 8, 0), (84, 8, 10), (90, 4, 10)]
)
@in_office(slots=32)
async def test_a_fan_out_of_under_three_times_the_slots_is_prompt(
    office, monkeypatch, calls, users, more_turns
):
    await fan_out_beside_users(office, monkeypatch, calls, users, more_turns)
    assert office.ratios("batch")[-1] <= 3.01  # Three rounds of calls, and their commits.
    assert all(ratio <= 3 for ratio in office.ratios("user"))
