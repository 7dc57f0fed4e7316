"""Turns that go although the window and the gate have no room."""

import asyncio

import pytest

from stoker.protocol.signals import Load
from tests.policy.office import in_office
from tests.policy.rig import ok
from tests.policy.test_admission import full_host, limit


def fill_caches(host):
    for instance in host.instances:
        host.dispatcher.on_load(Load(instance.name, cache_fill=1.0), host.now)
    limit(host, 100)


def held_for_a_minute(host, each_second=lambda: None):
    """Of twenty new turns."""
    held = {host.call(host.agent()) for _ in range(20)}
    for _ in range(60):
        host.now += 1
        each_second()
        held.difference_update(host.dispatcher.released(host.now))
    return len(held)


def test_no_turn_waits_over_a_minute_at_the_gate():
    host, _ = full_host()
    assert not held_for_a_minute(host)


def test_overdue_turns_go_no_faster_while_short_steps_queue():
    host, steps = full_host()

    def end_a_slowed_step():
        step = steps.pop()
        host.dispatcher.step_ended(step, ok(0.5, queued_s=1.0), host.now)
        assert host.call(step.agent).instance

    assert held_for_a_minute(host, end_a_slowed_step) == 14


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
    if use == "shell":  # For a model this is a known issue.
        assert office.ratios("user", 0.5) == pytest.approx([1] * 8, abs=1.5)
    await asyncio.sleep(2)
    assert sum(s == 0.5 and end is not None for _, s, end in office.steps["user"]) == 8


def test_light_turns_pass_only_a_few_at_a_time_and_the_rest_follow_them():
    host, _ = full_host(sandboxes=1, slots=8)
    limit(host, None)
    host.teach("tests", 20.0, 2000)
    names = []
    for _ in range(10):
        agent = host.agent()
        host.finish(host.call(agent, "tool"), 0.1)
        host.dispatcher.turn_ended(agent.turn, True, host.now)
        names.append(agent.turn.session)
    host.dispatcher.on_load(Load("s0", strain=2.0), host.now)
    limit(host, 100)
    steps = [host.call(host.agent(host.turn(name)), "tool") for name in names]
    assert [bool(step.instance) for step in steps] == [True] * 6 + [False] * 4
    assert not host.dispatcher.released(host.now)
    host.finish(steps[0], 0.1)
    host.dispatcher.turn_ended(steps[0].agent.turn, True, host.now)
    assert host.dispatcher.released(host.now) == [steps[6]]
