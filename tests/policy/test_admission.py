"""What the dispatcher answers to new sessions. `test_opening.py` has whole clusters."""

from collections import deque
from heapq import heappop, heappush
from random import Random

import pytest

from stoker.policy.default.admission import MOMENT_S, WAITERS_MAX
from stoker.protocol.signals import Allowance, Directive, PoolPlan
from tests.policy.hosts import Host


def small_fleet():
    host = Host(models=1, sandboxes=1, slots=9)
    host.tick()
    return host


def serve(host, arrivals, until_s):
    """Each session works for 5 s. Returns the order of admission, and the tries that it took."""
    events, order, tries = [(at, n, None) for n, (at, _) in enumerate(arrivals)], [], 0
    while events and host.now < until_s:
        host.wait(0.25)
        while events and events[0][0] <= host.now:
            _, n, step = heappop(events)
            first_s, tenant = arrivals[n]
            if step:
                host.finish(step)
                host.end(step.agent)
            elif retry_s := host.dispatcher.admit(tenant, "root", host.now - first_s, host.now):
                tries += retry_s > MOMENT_S  # The host waits out a moment within one request.
                heappush(events, (host.now + retry_s, n, None))
            else:
                tries += 1
                order.append(n)
                step = host.call(host.agent(host.turn(tenant=tenant)), "tool")
                heappush(events, (host.now + 5, n, step))
        host.limit(13.5, fair_share=4.5)
    return order, tries


def test_tickets_are_served_about_in_order_with_few_tries():
    order, tries = serve(small_fleet(), [(n / 100, "a") for n in range(200)], 300)
    assert len(order) == 200
    assert max(abs(place - n) for place, n in enumerate(order)) < 20
    assert tries < 200 * 16


def test_a_burst_beyond_those_who_may_wait_is_told_to_come_back_soon():
    host = small_fleet()
    answers = [host.dispatcher.admit("tenant", "root", 1.0, host.now) for _ in range(1000)]
    assert answers.count(MOMENT_S) == WAITERS_MAX
    assert max(answers) <= 2


def test_a_fleet_that_has_long_been_full_refuses_within_a_second():
    host = small_fleet()
    for _ in range(20):
        host.call(host.agent(), "tool")
    for _ in range(5):
        host.limit(9)
        host.wait(2)
    assert host.dispatcher.admit("tenant", "root", 0.6, host.now) > MOMENT_S


def test_a_crowd_of_one_tenant_does_not_keep_another_out():
    order, _ = serve(small_fleet(), [*((n / 100, "a") for n in range(200)), (10, "b")], 20)
    assert 200 in order


def test_a_small_tenants_sessions_that_open_together_all_pass_anothers_crowd():
    crowd = [(n / 100, "large") for n in range(500)]
    order, _ = serve(small_fleet(), [*crowd, *[(15, "small")] * 10], 105)
    assert sum(n >= len(crowd) for n in order) == 10


def test_several_crowds_do_not_keep_a_small_tenant_out():
    crowds = [(n / 100, "abc"[n % 3]) for n in range(600)]
    order, _ = serve(small_fleet(), [*crowds, (15, "small")], 30)
    assert len(crowds) in order


@pytest.mark.parametrize("seed", range(12))
def test_every_ticket_is_admitted_under_any_stream_of_newer_sessions(seed):
    """The newer ones use other sets of pools, or belong to tenants that go first."""
    host, rng, running = small_fleet(), Random(seed), deque()
    calls = {"talker": [None], "builder": ["tool"], "coder": [None, "tool"]}
    roots, tenants = rng.choice([["talker", "builder"], ["coder"], [*calls]]), rng.choice([1, 9999])

    def knock(tenant, root, waited_s):
        if retry_s := host.dispatcher.admit(tenant, root, waited_s, host.now):
            return retry_s
        agent = host.agent(host.turn(tenant=tenant, root=root))
        running.append((host.now + 5, [host.call(agent, tool) for tool in calls[root]]))
        return 0

    watched = [(10.0, 10.0)] * 12
    while watched and host.now < 400:
        host.now += 0.25
        demands = host.tick().pools
        plans = {
            pool: PoolPlan(allowance=Allowance(9, each.wanting), cached=True, fair_share=4)
            for pool, each in demands.items()
        }
        host.dispatcher.on_directive(Directive(pools=plans), host.now)
        while running and running[0][0] <= host.now:
            for step in (steps := running.popleft()[1]):
                host.finish(step)
            host.end(steps[0].agent)
        for root in roots * 2:
            knock(f"t{rng.randrange(tenants)}", root, 0.0)
        for due_s, first_s in [watched.pop() for _ in watched[:]]:
            if due_s > host.now:
                watched.append((due_s, first_s))
            elif retry_s := knock("t0", "coder", host.now - first_s):
                watched.append((host.now + retry_s, first_s))
    assert not watched


def test_those_who_give_up_do_not_keep_others_from_an_idle_fleet():
    host = small_fleet()
    for _ in range(1000):
        host.dispatcher.admit("tenant", "root", 100.0, host.now)
    host.wait(9)
    assert host.knock(3) == 3


@pytest.mark.parametrize("tries", [1, 3])
def test_a_line_of_clients_that_give_up_ends_soon_after_an_outage(tries):
    """Five sessions a second work for 1 s each, on 16 slots that stand still for the first 40 s."""
    host, running, refused_s = Host(models=0, sandboxes=1), deque(), 0.0
    knocks = [(n / 5, n / 5, tries) for n in range(5 * 200)]
    while knocks:
        host.now += 0.05
        host.limit(24)
        while host.now > 40 and running and running[0][0] <= host.now:
            host.finish(step := running.popleft()[1])
            host.end(step.agent)
        while knocks and knocks[0][0] <= host.now:
            _, first_s, left = heappop(knocks)
            retry_s = host.dispatcher.admit("tenant", "root", host.now - first_s, host.now)
            if not retry_s:
                running.append((host.now + 1, host.call(host.agent(), "tool")))
            elif left := left - (retry_s > MOMENT_S):
                heappush(knocks, (host.now + retry_s, first_s, left))
            else:
                refused_s = host.now
    assert 30 < refused_s < 60


def test_the_last_place_is_kept_for_an_older_ticket_though_others_have_given_up():
    """The last ticket is sent away for 10 s, and the others give up at once."""

    def admitted(tickets):
        host = Host(models=0, sandboxes=1)
        steps = [host.call(host.agent(), "tool") for _ in range(40)]
        host.wait(10)
        host.limit(24)
        for n in range(tickets):
            host.dispatcher.admit("tenant", "root", 19 if n == tickets - 1 else 20, host.now)
        host.wait(6)
        host.limit(24)
        host.knock()
        for step in steps:
            host.finish(step)
            host.end(step.agent)
        host.limit(24)
        return sum(not host.dispatcher.admit("tenant", "root", 0.6, host.now) for _ in range(20))

    assert admitted(20) == admitted(0) - 1


def test_sessions_that_open_and_stay_silent_soon_take_no_place():
    host, admitted = small_fleet(), []
    for _ in range(20):
        admitted.append(0)
        while admitted[-1] < 1000 and host.knock():
            host.dispatcher.turn_ended(host.turn(), False, host.now)
            admitted[-1] += 1
        host.wait(1)
    assert 9 <= sum(admitted[:5]) <= 18
    assert sum(admitted) > 1000


def test_sessions_that_begin_by_sleeping_take_no_place_until_one_works():
    host = small_fleet()
    for _ in range(48):
        host.knock(5)
        host.wait(0.25)
    assert host.knock(100) == 100
    host.call(host.agent(), "tool")
    assert host.knock() == 0


def test_methods_with_no_sandbox_keep_out_only_their_own_kind_until_one_is_back():
    host = small_fleet()
    host.dispatcher.instance_down("s0", host.now)
    methods = [host.call(host.agent(), "add", stateful=True) for _ in range(27)]
    host.wait(5)
    assert host.knock() == 0
    assert 0 < host.knock(50, root="other") <= 9
    host.dispatcher.instance_up(host.instances[-1], host.now)
    for method in methods:
        host.send(method)
    host.teach("tool", 0.0, 1, "other")
    host.wait(6)
    assert host.knock(root="other") == 0


def test_a_host_that_knows_no_instance_yet_does_not_let_in_the_whole_line():
    assert 0 < Host(models=0, sandboxes=0).knock(80) < 9


@pytest.mark.parametrize(("root", "admitted"), [("builder", 0), ("unseen", 1), ("talker", 1)])
def test_a_full_pool_refuses_only_the_sessions_that_may_use_it(root, admitted):
    host = small_fleet()
    host.call(host.agent(host.turn(root="talker")))
    for _ in range(12):
        host.call(host.agent(host.turn(root="builder")), "tool")
    host.limit(9)
    assert host.knock(root=root, tenant="newcomer") == admitted


@pytest.mark.parametrize("models", [0, 1])
def test_an_unseen_agent_gets_one_session_to_show_its_pools_if_any_has_room(models):
    host = Host(models=models, sandboxes=1)
    for _ in range(40):
        host.call(host.agent(), "tool")
    host.wait(10)
    assert host.knock(50, root="unseen") == models
    host.call(host.agent(host.turn(root="unseen")), "tool")
    host.wait(10)
    assert not host.knock(50, root="unseen")
