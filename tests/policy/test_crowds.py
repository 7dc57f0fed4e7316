"""What the dispatcher answers when crowds come, or wake, all at once."""

import pytest

from stoker.protocol.signals import Load
from tests.policy.rig import Host


def pass_time(host, seconds, strain=0.0, sessions=0, share=1.0):
    for _ in range(round(4 * seconds)):
        for instance in host.instances:
            host.dispatcher.on_load(Load(instance.name, strain=strain), host.now)
        host.now += 0.25
        host.dispatcher.summary(share, sessions, host.now)


def knock(host, count):
    """How many of so many new sessions are let in."""
    return sum(not host.dispatcher.admit("tenant", "root", 0.0, host.now) for _ in range(count))


def end_turn(host, step):
    host.finish(step, 0.0)
    host.dispatcher.agent_ended(step.agent, True, host.now)
    host.dispatcher.turn_ended(step.agent.turn, True, host.now)


def small_fleet():
    host = Host(models=0, sandboxes=3, slots=3)
    host.tick()
    return host


def test_sessions_that_open_and_wait_soon_take_no_place():
    host, admitted = small_fleet(), []
    for _ in range(24):
        admitted.append(knock(host, 1000))
        for _ in range(admitted[-1]):
            host.dispatcher.turn_ended(host.turn(), False, host.now)
        pass_time(host, 0.5)
    assert sum(admitted[:10]) == 13
    assert sum(admitted[10:13]) > 100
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


def test_a_host_that_gains_shards_has_places_for_their_sessions_at_once():
    host = Host(models=0, sandboxes=100, slots=100)
    for n in range(1000):
        end_turn(host, host.call(host.agent(host.turn(f"woken {n}", idle_s=60)), "tool"))
    pass_time(host, 300, 0.8, sessions=500, share=0.5)
    pass_time(host, 0.25, 0.8, sessions=1000)
    assert 240 <= knock(host, 1000) <= 260


def test_a_host_that_has_only_just_started_does_not_let_in_the_whole_line():
    assert knock(Host(models=0, sandboxes=3, slots=3), 80) == 1


@pytest.mark.parametrize(("go_on", "admits"), [(True, False), (False, True)])
def test_on_a_busy_small_fleet_sessions_that_think_keep_their_places(go_on, admits):
    """Five turns work at a time, and each session comes round again after 4 s, or never."""
    host = small_fleet()
    for second in range(60):
        names = [f"{second % 5 if go_on else second} {n}" for n in range(5)]
        steps = [host.call(host.agent(host.turn(name)), "tool") for name in names]
        pass_time(host, 1, 0.6)
        for step in steps:
            end_turn(host, step)
    assert bool(knock(host, 80)) is admits


def beside_a_crowd(tool):
    """Turns are short here, and `quick` is known to be. The crowd calls `tool`, or a model."""
    host = Host(models=2, sandboxes=3, slots=64)
    host.teach("tests", 20.0)
    host.teach("quick", 0.5)
    host.tick()
    crowd = [host.call(host.agent(), tool) for _ in range(600)]
    assert not crowd[-1].instance
    pass_time(host, 20, 2.0)
    return host, crowd


@pytest.mark.parametrize("tool", [None, "tests"])
def test_a_short_turn_does_not_wait_behind_a_crowd_that_is_not_in_its_way(tool):
    host, _ = beside_a_crowd(tool)
    assert host.call(host.agent(), "quick").instance
    assert not host.call(host.agent(), tool).instance


def test_a_short_turn_that_had_to_wait_goes_as_soon_as_its_own_kind_has_room():
    host, _ = beside_a_crowd(None)
    steps = [host.call(host.agent(), "quick") for _ in range(200)]
    sent = [step for step in steps if step.instance]
    assert 96 <= len(sent) < 192
    assert not host.dispatcher.released(host.now + 1)
    end_turn(host, sent[0])
    assert steps[len(sent)] in host.dispatcher.released(host.now)
