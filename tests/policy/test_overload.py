"""Overload is met by refusing new sessions, and stalled turns do not stop the fleet."""

import pytest

from stoker.policy.default.strain import Strain
from stoker.protocol.signals import Allowance, Demand, Directive, PoolPlan
from tests.policy.hosts import Host
from tests.policy.rig import chat


def test_a_host_counts_the_late_short_steps_of_a_pools_users():
    host = Host()
    for seconds, gated_s in [(1, 0), (1, 1.5), (1, 3), (0.001, 0.01), (100, 1000)]:
        step = host.call(host.agent(), "tool")
        host.finish(step, seconds, gated_s)
    demand = host.tick().pools["sandbox"]
    assert demand.missed_per_s / demand.short_per_s == pytest.approx(1 / 4)


def test_strain_follows_the_share_of_late_steps_and_ends_soon_after_them():
    strain, now = Strain(), 0

    def after(seconds, late):
        nonlocal now
        for _ in range(seconds):
            value = strain.update(Demand(short_per_s=100, missed_per_s=100 * late), now := now + 1)
        return value

    assert after(3600, 0.007) == after(10, 1) == 0
    assert after(300, 0.02) == after(3600, 1) == 1
    assert after(601, 0) == 0


@pytest.mark.parametrize(
    ("strain", "held", "admitted"), [(0, 70, True), (0, 90, False), (1, 20, True), (1, 30, False)]
)
def test_held_turns_keep_out_even_the_oldest_ticket(strain, held, admitted):
    host = Host(sandboxes=0)
    host.teach(None, 100, 100)
    for _ in range(60):
        host.call(host.agent())
    host.limit(40, "model", cached=True)
    assert not any(host.call(host.agent()).instance for _ in range(held))
    host.limit(100, "model", cached=True, strain=strain)
    host.tick()
    assert (not host.dispatcher.admit("tenant", "root", 1e4, host.now)) == admitted


def test_strain_keeps_nobody_from_a_fleet_that_has_room():
    host = Host(models=0)
    for _ in range(40):
        host.call(host.agent(), "tool")
    plan = PoolPlan(allowance=Allowance(128, 40), strain=1.0)
    for _ in range(2):
        host.tick(share=1 / 8)
        host.dispatcher.on_directive(Directive(pools={"sandbox": plan}), host.now)
    assert host.knock()


def keep_full(host, seconds):
    for _ in range(seconds):
        host.now += 1
        host.limit(4, "model", cached=True, cache_fill=1.0, instances=4)
        host.release()


def stalled_crowd(tokens, seconds, count=300, host=None):
    """Ten agents never end, and so many turns wait. Returns those that were let go."""
    host, prompt = host or Host(sandboxes=0), chat(("text", tokens))
    for _ in range(10):
        host.call(host.agent())
    keep_full(host, 1)
    steps = [host.call(host.agent(), transcript=prompt) for _ in range(count)]
    assert not any(step.instance for step in steps)
    keep_full(host, seconds)
    return host, [step for step in steps if step.instance]


def test_stalled_turns_cut_in_only_as_fast_as_their_contexts_can_be_computed():
    assert len(stalled_crowd(100, 350)[1]) == 300
    assert 50 < len(stalled_crowd(50_000, 350)[1]) < 150


def test_a_turn_that_cut_in_beyond_the_limit_starts_no_further_agents():
    host, (*_, step) = stalled_crowd(100, 350)
    host.finish(step, 1)
    children = [host.agent(step.agent.turn, step.agent) for _ in range(8)]
    assert not any(host.call(child, home="m0").instance for child in children)


def test_its_further_agents_wait_at_a_step_that_is_sure_to_be_long_if_there_is_one():
    host = Host()
    for _ in range(20):
        teacher = host.agent()
        host.finish(host.call(teacher, transcript=chat(("text", 100))), 1)
        host.finish(host.call(teacher, "tests"), 20)
        host.end(teacher)
    host.wait(5)
    _, (*_, step) = stalled_crowd(100, 350, host=host)
    host.finish(step, 1)
    children = [host.agent(step.agent.turn, step.agent) for _ in range(8)]
    for child in children:
        first = host.call(child, home="m0")
        assert first.instance
        host.finish(first, 1)
    assert not any(host.call(child, "tests").instance for child in children)


def test_no_new_turn_passes_a_line_that_is_behind():
    host, _ = stalled_crowd(50_000, 400)
    assert not host.call(host.agent(), home="m0").instance


def passes_a_line_that_is_behind(stalled_s, home):
    """Whether a new turn begins at once, in a pool that is a fifth over its limit."""
    host, _ = stalled_crowd(50_000, stalled_s)
    running = host.tick().pools["model"].running
    host.limit(running / 1.2, "model", cached=True, cache_fill=1.0, instances=4)
    return bool(host.call(host.agent(), home=home).instance)


def test_a_warm_chats_short_step_passes_a_line_that_is_behind_but_not_for_ever():
    assert passes_a_line_that_is_behind(400, "m0")
    assert not passes_a_line_that_is_behind(400, None)
    assert not passes_a_line_that_is_behind(1210, "m0")


@pytest.mark.parametrize(("tenant", "admitted"), [("batch", 0), ("small", 1)])
def test_one_tenants_late_steps_do_not_keep_a_modest_one_out(tenant, admitted):
    host = Host(sandboxes=0)
    for _ in range(90):
        host.call(host.agent(host.turn(tenant="batch")))
    host.limit(100, "model", cached=True, strain=1.0, fair_share=100)
    host.tick()
    assert host.knock(tenant=tenant) == admitted


@pytest.mark.parametrize(("tool", "admitted"), [(None, False), ("tool", True)])
def test_a_lasting_line_of_tickets_leaves_slack_on_model_servers_only(tool, admitted):
    host, pool = Host(models=not tool, sandboxes=bool(tool)), "sandbox" if tool else "model"
    for _ in range(88):
        host.call(host.agent(), tool)
    host.limit(1, pool)
    assert host.dispatcher.admit("tenant", "root", 700.0, host.now)
    for _ in range(2):
        host.limit(153 if tool else 100, pool, cached=not tool)
    assert (not host.dispatcher.admit("tenant", "root", 800.0, host.now)) == admitted


def test_one_prompt_that_seems_huge_does_not_stop_later_turns_from_cutting_in():
    """An image's bytes are taken for text."""
    host, _ = stalled_crowd(5_000_000, 330, count=40)
    for step in list(host.dispatcher._limiter.held):
        host.dispatcher.step_ended(step, None, host.now)
    steps = [host.call(host.agent()) for _ in range(300)]
    keep_full(host, 350)
    assert all(step.instance for step in steps)
