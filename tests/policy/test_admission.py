"""The gate, the door and the governor, through a host's dispatcher."""

from random import Random

import pytest

from stoker.protocol.signals import Directive, Instance, Load, Summary
from tests.policy.rig import AWARE, Host, chat, setting


def limit(host, budget, strain=1.0):
    """The fleet is this host alone, and may run so many agents."""
    mine = host.tick()
    directive = Directive(budget, running_agents=mine.running_agents, repairing=mine.repairing)
    directive.strain = strain
    host.dispatcher.on_directive(directive, host.now)
    return host.tick()


def full_host(**options):
    """Runs 150 agents on a budget of 100."""
    host = Host(**options)
    host.teach("tests", 20.0)
    steps = [host.call(host.agent()) for _ in range(150)]
    limit(host, 100)
    return host, steps


def test_over_the_budget_a_new_turn_waits_until_enough_agents_end():
    host, steps = full_host()
    waiting = host.call(host.agent())
    assert waiting.instance is None
    assert host.tick().gated_agents == 1
    for step in steps[:40]:
        host.finish(step, 0.0)
    assert not host.dispatcher.released(host.now)
    for step in steps[40:51]:
        host.finish(step, 0.0)
    assert host.dispatcher.released(host.now) == [waiting]


def test_a_turn_under_way_always_keeps_one_agent_running():
    host, steps = full_host()
    root = steps[0].agent
    host.finish(steps[0], 0.0)
    first, second, third = (host.call(host.agent(root.turn, root)) for _ in range(3))
    assert first.instance and not second.instance and not third.instance
    host.finish(first, 0.0)
    assert host.dispatcher.released(host.now) == [second]


def test_a_short_turn_passes_where_a_long_one_waits():
    host, small = Host(), chat(("questions", 100), ("why", 5))
    for _ in range(10):
        agent = host.agent()
        host.finish(host.call(agent, transcript=small), 1.0)
        host.dispatcher.agent_ended(agent, True, host.now)
        host.dispatcher.turn_ended(agent.turn, True, host.now)
    for _ in range(110):
        host.call(host.agent())
    limit(host, 100)
    assert host.call(host.agent()).instance is None
    assert host.call(host.agent(), transcript=small).instance


def test_a_running_agent_is_held_only_before_a_long_tool():
    host, steps = full_host()
    agent = steps[0].agent
    limit(host, None)
    sibling = host.call(host.agent(agent.turn, agent))
    limit(host, 100)
    host.finish(steps[0], 0.0)
    for tool in (None, "unknown"):
        step = host.call(agent, tool)
        assert step.instance and sibling.instance
        host.finish(step, 0.0)
    assert host.call(agent, "tests").instance is None


@pytest.mark.parametrize(("witnesses", "held"), [(1, True), (2, False)])
def test_after_a_loss_of_servers_all_hosts_hold_turns_or_none_does(witnesses, held):
    """The others missed the loss: they were cut off, or have only just started."""
    hosts = [full_host()[0] for _ in range(3)]
    for host in hosts[:witnesses]:
        host.dispatcher.instance_down("m0", host.now)
    summaries = [host.dispatcher.summary(1 / 3, 0, host.now) for host in hosts]
    directive = AWARE.planner(setting()).plan(summaries, [], None, 0.0)
    directive.running_agents_max = 300
    for host in hosts:
        host.dispatcher.on_directive(directive, host.now)
        host.dispatcher.summary(1 / 3, 0, host.now)
    assert [host.call(host.agent()).instance is None for host in hosts] == [held] * 3


def test_a_host_that_held_a_turn_for_a_moment_still_takes_the_fleet_to_be_coping():
    host, _ = full_host()
    limit(host, 140)
    assert host.call(host.agent()).instance is None
    limit(host, 140)
    host.dispatcher.instance_down("m0", host.now)
    assert host.tick().repairing


@pytest.mark.parametrize("overloaded", [False, True])
def test_the_loss_of_servers_holds_no_turn_for_a_while_unless_turns_were_held_before(overloaded):
    host, _ = full_host()
    if overloaded:
        host.call(host.agent())
        limit(host, 100)
    host.dispatcher.instance_down("m0", host.now)
    limit(host, 100)
    assert (host.call(host.agent()).instance is None) is overloaded
    host.now += 100
    limit(host, 100)
    assert host.call(host.agent()).instance is None


def test_a_cancelled_step_leaves_the_gate():
    host, _ = full_host()
    host.dispatcher.step_ended(host.call(host.agent()), None, host.now)
    summary = limit(host, None)
    assert (summary.running_agents, summary.gated_agents) == (150, 0)
    assert not host.dispatcher.released(host.now)


@pytest.mark.parametrize("door", [1, 0])
def test_the_door_shuts_in_overload_and_opens_after_it(door):
    host, steps = full_host(door=door)
    assert (host.dispatcher.admit("tenant", "root", 0.0, host.now) > 0) == door
    for step in steps:
        host.finish(step, 0.5)
        host.dispatcher.turn_ended(step.agent.turn, True, host.now)
    host.tick()
    assert host.dispatcher.admit("tenant", "root", 0.0, host.now) == 0


def test_a_handful_of_sessions_is_never_held_or_refused():
    host = Host(models=1, sandboxes=1, slots=1)
    for _ in range(6):
        for instance in host.instances:
            host.dispatcher.on_load(Load(instance.name, 99, 99, strain=9.0), host.now)
        host.now += 5
        host.tick()
        assert host.dispatcher.admit("tenant", "root", 0.0, host.now) == 0
        assert host.call(host.agent()).instance


@pytest.mark.parametrize(("strain", "held"), [(0.3, False), (1.5, True)])
def test_with_no_global_controller_a_host_follows_the_loads_itself(strain, held):
    host, _ = full_host()
    for instance in host.instances:
        host.dispatcher.on_load(Load(instance.name, strain=strain), host.now)
    host.now += 10
    host.tick()
    assert (host.call(host.agent()).instance is None) is held


def settle(capacity, late_share=lambda strain: 0.0, share=1.0):
    """Endless demand, on a fleet whose strain rises steeply and shows late. Returns the strains."""
    planner, server = AWARE.planner(setting()), Instance("m", "model", 64)
    running, strain, strains = 100.0, 0.0, []
    for second in range(3000):
        strain += ((running / capacity) ** 4 - strain) / 25
        summary = Summary("host", round(running * share), 1, share=share, short_per_s=1000 * share)
        load = Load("m", strain=strain, late_per_s=1000 * late_share(strain))
        budget = planner.plan([summary], [(server, load)], None, second).running_agents_max
        running = max(running * 0.995, min(running + capacity / 200, budget or 1e9))
        strains.append(strain)
    return strains[-500:]


@pytest.mark.parametrize(("capacity", "share"), [(500, 1.0), (50_000, 1.0), (5000, 0.5)])
def test_the_budget_settles_just_below_what_the_fleet_bears(capacity, share):
    assert all(0.87 < strain < 0.97 for strain in settle(capacity, share=share))


def test_late_short_steps_lower_the_load_until_they_are_rare():
    strains = settle(5000, lambda strain: 0.008 * (strain / 0.7) ** 4)
    assert all(0.65 < strain < 0.75 for strain in strains)


def pressure_after_a_while(load, long_share):
    planner, server = AWARE.planner(setting()), Instance("m", "model", 64)
    summary = Summary("host", 1000, share=1.0, short_per_s=1000, long_share=long_share)
    return [planner.plan([summary], [(server, load)], None, now) for now in range(2000)][
        -1
    ].pressure


@pytest.mark.parametrize(("overdue", "shed"), [(1, False), (20, True)])
def test_short_turns_are_shed_only_for_steps_that_break_the_promise(overdue, shed):
    load = Load("m", strain=0.7, late_per_s=20, overdue_per_s=overdue)
    assert (pressure_after_a_while(load, 0.0) > 1) is shed


@pytest.mark.parametrize(("late", "shed"), [(1, False), (20, True)])
def test_late_steps_on_an_idle_lane_limit_the_contexts_instead(late, shed):
    load = Load("m", strain=0.2, cache_fill=1.0, late_per_s=late)
    assert (pressure_after_a_while(load, 1.0) > 1) is shed


@pytest.mark.parametrize(("in_use", "shed"), [(0.3, False), (0.7, True)])
def test_running_requests_leave_room_in_the_caches_before_any_step_is_late(in_use, shed):
    load = Load("m", strain=0.5, cache_fill=1.0, cache_in_use=in_use)
    assert (pressure_after_a_while(load, 0.0) > 1) is shed


@pytest.mark.parametrize("seed", range(10))
def test_under_any_budgets_every_step_is_let_go_and_the_counts_return_to_zero(seed):
    host, rng = Host(), Random(seed)
    host.teach("tests", 20.0)
    agents, steps = [], []
    for _ in range(1500):
        draw = rng.random()
        if draw < 0.25 or not agents:
            parent = rng.choice(agents) if agents and draw < 0.2 else None
            agents.append(host.agent(parent and parent.turn, parent))
            steps.append(host.call(agents[-1], rng.choice([None, "tests"])))
        elif draw < 0.55:
            steps.append(host.call(rng.choice(agents), rng.choice([None, "docs", "tests"])))
        elif draw < 0.9 and steps:
            step = steps.pop(rng.randrange(len(steps)))
            if step.instance:
                host.finish(step, rng.random())
            else:
                host.dispatcher.step_ended(step, None, host.now)
        else:
            limit(host, rng.choice([1, 1, 100, None]))
        for step in host.dispatcher.released(host.now):
            assert step.instance is None
            host.send(step)
    while steps:
        step = next(step for step in steps if step.instance)
        steps.remove(step)
        host.finish(step, 0.0)
        for step in host.dispatcher.released(host.now):
            host.send(step)
    summary = host.tick()
    assert (summary.running_agents, summary.gated_agents) == (0, 0)
    assert not any(member.outstanding for member in host.dispatcher.fleet.members.values())
