"""Which steps a host holds while a pool is at its limit, and when it lets them go."""

from random import Random

import pytest

from stoker.protocol.signals import Allowance
from tests.policy.hosts import Host


def full_host(limit=10, weighs=None, **plan):
    """`job` takes long steps, `marathon` longer ones, and `root` and `chatty` short ones."""
    host = Host(weighs=weighs)
    host.teach("tool", 3.0, 40, "job")
    host.teach("tool", 1.0, 1000, "chatty")
    host.teach("tool", 10.0, 100, "marathon")
    host.teach("tool", 1.0, 3)
    running = [host.call(host.agent(), "tool") for _ in range(10)]
    host.limit(limit, **plan)
    return host, running


def begin(host, root="job", tool="tool", **fields):
    return host.call(host.agent(host.turn(root=root, **fields)), tool)


def end(host, step):
    host.finish(step)
    host.end(step.agent)
    return host.release()


SWAMPED = {"limit": 6, "cache_fill": 1.0, "fair_share": 5.0}


@pytest.mark.parametrize(
    ("plan", "turn", "held"),
    [
        ({}, {}, True),
        ({"limit": 11}, {}, False),
        ({}, {"root": "root"}, False),
        ({}, {"root": "chatty"}, True),
        ({}, {"recovered": True}, False),
        ({}, {"tool": None}, False),
        ({"limit": 6}, {"root": "root"}, False),
        (SWAMPED, {"root": "root"}, True),
        (SWAMPED, {"root": "root", "tenant": "modest"}, False),
        ({"floods": {"tenant": Allowance(6, 10)}}, {}, True),
        ({"floods": {"tenant": Allowance(6, 10)}}, {"tenant": "modest"}, False),
    ],
)
def test_whether_a_new_turn_is_held(plan, turn, held):
    host, _ = full_host(**plan)
    assert (begin(host, **turn).instance is None) is held


@pytest.mark.parametrize(("weight", "order"), [(1, [1, 0]), (100, [0, 1])])
def test_turns_go_as_others_end_by_their_weighted_slowdown(weight, order):
    host, running = full_host(weighs={"paying": weight})
    held = [begin(host, "marathon", tenant="paying"), begin(host)]
    assert not host.release()
    assert [end(host, step) for step in running[:2]] == [[held[n]] for n in order]


@pytest.mark.parametrize(("cached", "every_s"), [(False, 1), (True, 10)])
def test_held_turns_go_whole_even_if_no_other_ever_ends(cached, every_s):
    host, _ = full_host(cached=cached, pressure=1.5)
    turns = [[step := begin(host), host.call(step.agent, "tool")] for _ in range(3)]
    for steps in turns:
        host.now += 0.9 * every_s
        assert not host.release()
        host.now += 0.2 * every_s
        assert host.release() == steps


def test_no_turn_waits_over_a_minute_while_the_servers_cope():
    host, _ = full_host(cached=True)
    held = {begin(host) for _ in range(20)}
    assert not any(step.instance for step in held)
    for _ in range(60):
        host.now += 1
        held.difference_update(host.release())
    assert not held


def starving(turns=1):
    """Wide turns are held, and the pool stays over its limit, as when other turns pass them."""
    host, _ = full_host(cached=True, pressure=1.5)
    return host, [[step := begin(host), host.call(step.agent, "tool")] for _ in range(turns)]


def pass_time(host, seconds, limit):
    """Others keep the line moving, so that only a stall lets a turn go."""
    host.now += seconds
    host.limit(limit, cached=True, pressure=1.5)
    host.dispatcher._limiter.pools["sandbox"].common.moved_s = host.now
    return host.release()


def test_a_turn_with_no_step_for_five_minutes_cuts_in_with_one_agent():
    host, (steps,) = starving()
    assert not pass_time(host, 290, 9.5)
    assert pass_time(host, 10, 9.5) == steps[:1]
    assert not pass_time(host, 10, 9.5)


def test_a_turn_that_has_cut_in_goes_back_in_line_at_a_long_step():
    host, _ = full_host()
    step = begin(host)
    for _ in range(5):
        assert pass_time(host, 301, 9.5) == [step]
        host.finish(step, 3.0)
        step = host.call(step.agent, "tool")
        assert step.instance is None


def test_stalled_turns_take_a_pool_over_a_tenth_past_its_limit_only_once_overdue():
    host, _ = starving(20)
    assert len(pass_time(host, 301, 10)) == 1
    assert not pass_time(host, 10, 10)
    overdue = pass_time(host, 10, 10)
    assert len(overdue) == len({step.agent.turn for step in overdue}) == 19
    assert not pass_time(host, 100, 10)


@pytest.mark.parametrize("has_long_steps", [True, False])
def test_in_a_thrashing_pool_a_running_agent_waits_at_a_long_step_if_it_has_any(has_long_steps):
    host = Host()
    agent = host.agent()
    for _ in range(20):
        host.finish(host.call(agent, "look"), 0.5)
        host.finish(host.call(agent, "build"), 4 if has_long_steps else 0.5)
    host.wait(5)
    for _ in range(10):
        host.call(host.agent(), "look")
    host.limit(6, cache_fill=2.0, pressure=2.0, fair_share=5.0)
    step = host.call(agent, "look")
    assert bool(step.instance) is has_long_steps
    if has_long_steps:
        host.finish(step)
        assert not host.call(agent, "build").instance


def test_no_session_is_admitted_past_a_stalled_turn_however_long_it_has_waited():
    host, _ = starving(20)
    pass_time(host, 301, 10)
    assert host.dispatcher.admit("tenant", "job", 5000.0, host.now)


def test_a_turn_that_may_end_in_seconds_is_held_only_far_past_the_limit():
    for limit, held in (9, False), (7, True):
        host = Host()
        host.teach("tool", 3.0, 2, "brief")
        for _ in range(10):
            host.call(host.agent(), "tool")
        host.limit(limit)
        assert (begin(host, "brief").instance is None) is held


def test_an_endless_turn_waits_at_under_one_step_in_a_hundred():
    host, _ = full_host(cached=True)
    agent, holds = host.agent(host.turn(root="chatty")), 0
    for _ in range(1000):
        if (step := host.call(agent, "tool")).instance is None:
            holds += 1
            host.now += 1.1
            host.release()
        host.finish(step, 1.0)
    assert 3 < holds < 10


def test_a_turn_under_way_is_held_only_in_its_agents_beyond_32():
    host, _ = full_host()
    root = host.agent()
    steps = [host.call(host.agent(root.turn, root), "tool") for _ in range(40)]
    assert [bool(step.instance) for step in steps] == [True] * 32 + [False] * 8
    host.limit(42)
    assert end(host, steps[0]) == [steps[32]]


@pytest.mark.parametrize("seed", range(5))
def test_under_any_limits_every_step_is_let_go_and_the_counts_return_to_zero(seed):
    (host, steps), rng = full_host(), Random(seed)
    agents = [step.agent for step in steps]
    for _ in range(1500):
        draw = rng.random()
        if draw < 0.25:
            parent = rng.choice(agents) if draw < 0.2 else None
            turn = parent.turn if parent else host.turn(root="job", tenant=rng.choice("ab"))
            agents.append(host.agent(turn, parent))
            steps.append(host.call(agents[-1], rng.choice([None, "tool"])))
        elif draw < 0.55:
            steps.append(host.call(rng.choice(agents), rng.choice([None, "tool"])))
        elif draw < 0.9 and steps:
            step = steps.pop(rng.randrange(len(steps)))
            if step.instance:
                host.finish(step, rng.random())
            else:
                host.dispatcher.step_ended(step, None, host.now)
        else:
            floods = rng.choice([{}, {"a": Allowance(5, 500)}])
            host.limit(rng.choice([1, 1, 100]), rng.choice(["model", "sandbox"]), floods=floods)
        host.release()
    while steps:
        for step in [step for step in steps if step.instance]:
            steps.remove(step)
            host.finish(step)
        host.now += 100
        host.release()
    for agent in reversed(agents):
        host.end(agent)
    summary = host.tick()
    assert (summary.running_agents, summary.gated_agents) == (0, 0)
    assert not any(pool.wanting or pool.running or pool.tenants for pool in summary.pools.values())
    assert not any(member.outstanding for member in host.dispatcher.fleet.members.values())
