"""Whatever others ask for, an admitted session goes on."""

import asyncio

import pytest

from stoker.protocol.signals import Load
from tests.policy.office import in_office
from tests.policy.rig import Host
from tests.policy.test_admission import full_host, limit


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


def turn_of(host, tenant, root="root", tool=None):
    return host.call(host.agent(host.turn(tenant=tenant, root=root)), tool)


def test_a_tenant_is_held_only_beyond_its_share_and_goes_on_as_soon_as_it_is_within_it():
    host, _ = full_host()
    for _ in range(10):
        assert turn_of(host, "small").instance
    steps = []
    for _ in range(60):
        steps.append(turn_of(host, "large"))
        limit(host, 100)
    assert sum(step.instance is not None for step in steps) == 45
    assert not host.dispatcher.released(host.now)
    host.finish(steps[0], 0.0)
    assert host.dispatcher.released(host.now) == [steps[45]]


def test_held_turns_and_agents_go_in_order_even_if_no_room_ever_comes():
    host, steps = full_host()
    root = steps[0].agent
    turns = [host.call(host.agent()) for _ in range(3)]
    children = [host.call(host.agent(root.turn, root)) for _ in range(3)]
    for expected in zip(turns, children, strict=True):
        host.now += 9
        assert not host.dispatcher.released(host.now)
        host.now += 1
        assert host.dispatcher.released(host.now) == list(expected)


@pytest.mark.parametrize(("cache_fill", "held"), [(0.1, False), (1.0, True)])
def test_beyond_its_share_a_tenant_is_held_only_in_work_that_reaches_a_busy_pool(cache_fill, held):
    host = Host()
    for _ in range(150):
        turn_of(host, "tenant", "builder", "tests")
    for instance in host.instances:
        load = Load(instance.name, strain=2.0)
        if instance.pool == "model":
            load = Load(instance.name, cache_fill=cache_fill)
        host.dispatcher.on_load(load, host.now)
    limit(host, 100)
    assert turn_of(host, "tenant", "builder").instance is None
    assert (turn_of(host, "tenant", "talker").instance is None) is held


def test_one_agents_long_turns_do_not_make_anothers_count_as_long():
    host = Host()
    for root, steps in [("job", 2000), ("chat", 1)]:
        agent = host.agent(host.turn(root=root))
        for _ in range(steps):
            host.finish(host.call(agent, "tool"), 0.1)
        host.dispatcher.agent_ended(agent, True, host.now)
        host.dispatcher.turn_ended(agent.turn, True, host.now)
    assert turn_of(host, "tenant", "job", "tool").agent.turn.notes.long
    assert not turn_of(host, "tenant", "chat", "tool").agent.turn.notes.long


def fan_out(host, agents):
    """The first steps of a new turn's children."""
    root = host.agent()
    host.finish(host.call(root), 0.0)
    return [host.call(child) for child in [host.agent(root.turn, root) for _ in range(agents)]]


def test_a_wide_turn_gets_only_the_room_that_is_left_and_is_no_reason_to_hold_others():
    host = Host()
    for _ in range(6):
        fan_out(host, 10)
    limit(host, 100)
    wide = fan_out(host, 200)
    assert 40 <= sum(step.instance is not None for step in wide) <= 46
    limit(host, 100)
    assert all(step.instance for _ in range(3) for step in fan_out(host, 10))
    assert not host.dispatcher.released(host.now)


@pytest.mark.parametrize(("steps", "held"), [(20, False), (80, True)])
def test_a_turn_of_some_dozens_of_steps_waits_at_its_start_before_a_pool_is_full(steps, held):
    host = Host()
    host.teach("tests", 20.0, steps)
    root = host.agent()
    host.call(root, "tests")
    for _ in range(10):
        host.call(host.agent(root.turn, root), "tests")
    for _ in range(105):
        host.call(host.agent(), "tests")
    limit(host, 100, strain=0.8)
    assert (host.call(host.agent(), "tests").instance is None) is held
    assert all(host.call(host.agent(root.turn, root), "tests").instance for _ in range(15))
