"""Crowds that come, or wake, all at once."""

import pytest

from stoker.protocol.signals import Load
from tests.policy.rig import Host


def pass_time(host, seconds, strain=0.0, sessions=0):
    for _ in range(round(4 * seconds)):
        for instance in host.instances:
            host.dispatcher.on_load(Load(instance.name, strain=strain), host.now)
        host.now += 0.25
        host.dispatcher.summary(1.0, sessions, host.now)


def knock(host, count):
    """How many of so many new sessions are let in."""
    return sum(not host.dispatcher.admit("tenant", 0.0, host.now) for _ in range(count))


def end_turn(host, step):
    host.finish(step, 0.0)
    host.dispatcher.agent_ended(step.agent, True, host.now)
    host.dispatcher.turn_ended(step.agent.turn, True, host.now)


def small_fleet():
    host = Host(models=0, sandboxes=3, slots=3)
    host.tick()
    return host


@pytest.mark.parametrize(("strain", "least", "most"), [(0.1, 80, 80), (2.0, 6, 9)])
def test_a_crowd_at_a_cold_small_fleet_gets_in_only_as_fast_as_it_proves_light(strain, least, most):
    host, admitted = small_fleet(), 0
    for second in range(30):
        for _ in range(knock(host, 80 - admitted)):
            admitted += bool(host.call(host.agent(), "tool").instance)
        assert second or admitted == 6
        pass_time(host, 1, strain)
    assert least <= admitted <= most


def test_sessions_that_open_and_wait_soon_take_no_place():
    host, admitted = small_fleet(), 0
    for _ in range(3):
        admitted += knock(host, 1000)
        pass_time(host, 0.5)
    assert admitted > 100
    assert knock(host, 1000) == 1000


def test_a_session_that_answers_and_goes_on_at_once_keeps_its_place():
    host = small_fleet()
    steps = [host.call(host.agent(), "tool") for _ in range(6)]
    for _ in range(40):
        sessions = [step.agent.turn.session for step in steps]
        for step in steps:
            end_turn(host, step)
        steps = [host.call(host.agent(host.turn(session)), "tool") for session in sessions]
    for step in steps:
        end_turn(host, step)
    assert knock(host, 80) == 0
    host.now += 2
    assert knock(host, 80) == 6


@pytest.mark.parametrize(("slots", "crowd"), [(3, 80), (300, 8000)])
def test_of_a_crowd_that_wakes_the_rest_start_in_order_as_turns_end(slots, crowd):
    host = Host(models=0, sandboxes=3, slots=slots)
    host.tick()
    steps = [host.call(host.agent(), "tool") for _ in range(crowd)]
    working = [step for step in steps if step.instance]
    assert 3 * slots <= len(working) <= 4 * slots
    assert knock(host, 1) == 0
    for waiting in steps[len(working) :]:
        end_turn(host, working.pop(0))
        assert host.dispatcher.released(host.now) == [waiting]
        host.send(waiting)
        working.append(waiting)
    assert host.tick().gated_agents == 0


def test_a_held_turn_starts_whole_even_if_no_other_ever_ends():
    host = small_fleet()
    for _ in range(12):
        assert host.call(host.agent(), "tool").instance
    agent = host.agent()
    steps = [host.call(agent, "tool") for _ in range(3)]
    assert not any(step.instance for step in steps)
    host.dispatcher.step_ended(steps.pop(0), None, host.now)
    assert not host.dispatcher.released(host.now)
    host.now += 10
    assert host.dispatcher.released(host.now) == steps


@pytest.mark.parametrize(("strain", "least", "most"), [(0.8, 240, 260), (1.1, 0, 0)])
def test_the_door_allows_for_idle_sessions_waking_however_quiet_the_moment(strain, least, most):
    host = Host(models=0, sandboxes=100, slots=100)
    for n in range(1000):
        end_turn(host, host.call(host.agent(host.turn(f"woken {n}")), "tool"))
    pass_time(host, 300, strain, sessions=1000)
    pass_time(host, 0.25, 0.0, sessions=1000)
    assert least <= knock(host, 1000) <= most
