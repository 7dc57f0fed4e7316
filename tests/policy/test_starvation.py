"""Under an endless stream of other work, every waiting call starts."""

from collections import deque
from math import inf
from random import Random

import pytest

from stoker.policy.default.slots import Slots
from stoker.policy.interface import Job
from stoker.protocol.signals import Allowance, Directive, Hint, Instance, Length, PoolPlan
from tests.policy.hosts import Host
from tests.policy.server import Server, chat


def call(session, tenant, length):
    return Job("key", session, "tool", Hint(tenant=tenant, length=length), 0.0, False)


@pytest.mark.parametrize("length", [Length.UNKNOWN, Length.LONG])
@pytest.mark.parametrize("due_s", [5, 1e6])
@pytest.mark.parametrize("count", [1, 8])
def test_short_calls_starve_no_other(length, due_s, count):
    slots, running, other = Slots(count, {}), deque(), call("other", "t", length)
    for n in range(12):
        slots.wait(call(str(n), "t", Length.SHORT), 0)
    for now in range(1, 100):
        slots.review(now)
        if now == 5:
            slots.wait(other, due_s)
        running += iter(lambda: slots.next(now), None)  # noqa: B023
        if other in running:
            return
        slots.release(done := running.popleft(), 1)
        slots.wait(call(done.session, "t", Length.SHORT), now - 1)
    raise AssertionError("it never started")


def test_a_long_call_that_was_let_ahead_starves_no_other():
    slots, running = Slots(8, {}), deque()
    build, other = call("build", "t", Length.LONG), call("other", "t", Length.LONG)
    arrivals = {5: build, 8: other}
    for n in range(12):
        slots.wait(call(str(n), "t", Length.SHORT), 0)
    for now in range(1, 100):
        slots.review(now)
        if now in arrivals:
            slots.wait(arrivals[now], now)
        while job := slots.next(now):
            if job is not build:  # It runs for the whole test.
                running.append(job)
        if other in running:
            break
        slots.release(done := running.popleft(), 1)
        slots.wait(call(done.session, "t", Length.SHORT), now - 1)
    assert now - 8 <= 30


def test_endless_calls_in_half_of_the_slots_starve_no_other_long_call():
    slots, running = Slots(8, {}), deque()
    waiting = {call(f"build {n}", "t", Length.LONG) for n in range(5)}
    for n in range(12):
        slots.wait(call(str(n), "t", Length.SHORT), 0)
    for now in range(1, 600):
        slots.review(now)
        for job in waiting if now == 5 else ():
            slots.wait(job, now)
        while job := slots.next(now):
            running += [] if job in waiting else [job]
            waiting.discard(job)
        slots.release(done := running.popleft(), 1)
        slots.wait(call(done.session, "t", Length.SHORT), now - 1)
    assert not waiting


def test_a_first_call_tries_a_kept_slot_while_endless_calls_hold_all_the_others():
    slots, running, first = Slots(8, {}), deque(), call("new", "t", Length.UNKNOWN)
    for n in range(6):
        slots.take(call(f"server {n}", "t", Length.LONG), 0)
    for n in range(12):
        slots.wait(call(str(n), "t", Length.SHORT), 0)
    for now in range(1, 100):
        slots.review(now)
        if now == 5:
            slots.wait(first, now)
        running += iter(lambda: slots.next(now), None)  # noqa: B023
        if first in running:
            return
        slots.release(done := running.popleft(), 1)
        slots.wait(call(done.session, "t", Length.SHORT), now - 1)
    raise AssertionError("it never started")


@pytest.mark.parametrize("weight", [1, 4])
def test_a_kept_slot_goes_to_the_call_that_it_is_kept_for(weight):
    slots = Slots(8, {"user": weight, "bulk": weight})
    slots.take(first := call("u", "user", Length.UNKNOWN), 0)
    slots.release(first, 0.3)
    for _ in range(8):
        slots.wait(call("b", "bulk", Length.UNKNOWN), 0)
    assert len([*iter(lambda: slots.next(0), None)]) == 7
    slots.review(300)
    slots.wait(second := call("u", "user", Length.UNKNOWN), 3000)
    assert slots.next(300) is second


def test_a_long_prompt_starts_on_an_engine_that_never_seems_to_catch_up():
    server = Server().follow()
    engine = server.scheduler._engine
    engine.owed_s = 1e6
    job = server.ask("long", chat(("text", 100_000)))
    server.wait(100)
    assert job in server.timings


def test_a_host_admits_again_after_a_burst_while_the_fleet_is_mostly_idle():
    host = Host(models=0, sandboxes=8)
    host.teach("tool", 1)
    for _ in range(40):
        host.call(host.agent(), "tool")
    plan, admitted = PoolPlan(allowance=Allowance(128, 40)), []
    for quarter in range(400):
        host.now += 0.25
        host.tick(share=0.25)
        host.dispatcher.on_directive(Directive(pools={"sandbox": plan}), host.now)
        for _ in range(300 if quarter == 40 else 2 * (quarter > 40)):
            host.now += 0.001
            admitted.append(not host.dispatcher.admit("tenant", "root", 10.0, host.now))
            if admitted[-1] and quarter > 40:
                host.finish(step := host.call(host.agent(), "tool"))
                host.end(step.agent)
    assert all(admitted[-40:])


def test_a_new_kind_of_session_is_admitted_while_only_the_sandboxes_are_full():
    host = Host(sandboxes=1)
    for _ in range(40):
        host.call(host.agent(), "tool")
    host.wait(10)
    assert host.knock(root="only asks a model")


def test_a_user_of_an_idle_model_with_one_slot_is_admitted():
    host = Host(models=0)
    host.dispatcher.instance_up(Instance("m", "model", 1), 0.0)
    host.teach(None, 1, root="asker")
    for _ in range(4):
        host.call(host.agent(), "tool")
    host.wait(60)
    assert host.knock(root="asker")


def test_one_wide_job_that_has_ended_keeps_no_small_session_out():
    host = Host()
    root = host.agent(host.turn(tenant="bulk"))
    for step in [host.call(host.agent(root.turn, root), "tool") for _ in range(3000)]:
        host.finish(step, 0.001)
        host.end(step.agent)
    host.end(root)
    host.wait(60)
    for _ in range(8):
        host.call(host.agent(), "tool")
    host.wait(1)
    assert host.knock()


def test_only_the_ratio_of_weights_divides_the_slots():
    def share(weight):
        slots = Slots(16, {"a": weight, "b": weight})
        for n in range(16):
            slots.wait(call("one", "a", Length.SHORT), 0)
            slots.wait(call(str(n), "b", Length.SHORT), 0)
        return sum(job.session == "one" for job in iter(lambda: slots.next(0), None))

    assert share(100) == share(1)


def test_no_held_turn_stands_still_for_six_minutes():
    host = Host(models=0)
    host.teach("tool", 100)
    for _ in range(20):
        host.call(host.agent(), "tool")
    host.limit(8)
    steps = [host.call(host.agent(), "tool") for _ in range(1000)]
    for _ in range(360):
        host.now += 1
        host.limit(8)
        host.release()
    assert all(step.instance for step in steps)


@pytest.mark.parametrize("scale", [0.01, 1, 100])
def test_a_tenant_with_one_wide_session_gets_its_share(scale):
    slots = Slots(16, {"a": 3 * scale, "b": scale})
    for n in range(16):
        slots.wait(call(str(n), "b", Length.SHORT), 0)
        slots.wait(call("one", "a", Length.SHORT), 0)
    assert sum(job.session == "one" for job in iter(lambda: slots.next(0), None)) == 12


@pytest.mark.parametrize("seed", range(10))
def test_every_call_gets_a_slot_under_any_stream_while_an_endless_call_runs(seed):
    for trial in range(20 * seed, 20 * seed + 20):
        assert not starved(Random(trial)), trial


def starved(rng):
    """The calls that never start, of three that are due last. The first of them never ends."""
    count, tenants = rng.choice([4, 8, 16]), "abc"[: rng.randint(1, 3)]
    slots = Slots(count, {tenant: rng.choice([1, 1, 4, 100]) for tenant in tenants})
    lengths, sessions = rng.sample(list(Length), rng.randint(1, 3)), rng.choice([1, 12, 10**6])
    width, ends, waiting, stream = rng.choice([count - 1, count, 3 * count]), {}, set(), set()

    def draw(lengths):
        tenant = rng.choice(tenants)
        return call(f"{tenant}{rng.randrange(sessions)}", tenant, rng.choice(lengths))

    watched = {now: draw(list(Length)) for now in (5, 8, 9)}
    for now in range(200):
        slots.review(now)
        if now in watched:
            waiting.add(watched[now])
            slots.wait(watched[now], 1e6)
        for done in [job for job, (end_s, _) in ends.items() if end_s <= now] or [None]:
            if done:
                slots.release(done, ends.pop(done)[1])
                stream.discard(done)
            while len(stream) < width:
                stream.add(job := draw(lengths))
                slots.wait(job, now - 100)
            while job := slots.next(now):
                seconds = 1 if job.hint.length is Length.SHORT else rng.randint(1, 8)
                ends[job] = inf if job is watched[5] else now + seconds, seconds
                waiting.discard(job)
        if now > 9 and not waiting:
            break
    return waiting


@pytest.mark.parametrize("seed", range(5))
def test_every_held_step_goes_under_any_stream_of_newer_turns(seed):
    """The turn's first 32 agents never end, and the line never stands still."""
    host, rng = Host(), Random(seed)
    host.teach("tool", 3.0, 40, "job")
    host.teach("tool", 100.0, 100, "marathon")
    for _ in range(10):
        host.call(host.agent(), "tool")
    host.limit(8)
    root = host.agent(host.turn(root="marathon"))
    steps = [host.call(host.agent(root.turn, root), "tool") for _ in range(33)]
    for _ in range(360):
        host.now += 1
        host.limit(rng.randint(1, 8))
        host.release()
        for _ in range(rng.randint(1, 3)):
            host.call(host.agent(host.turn(root="job", tenant=rng.choice("ab"))), "tool")
    assert all(step.instance for step in steps)


@pytest.mark.parametrize("engine", ["batched", "lane"])
@pytest.mark.parametrize("tokens", [100, 30_000])
def test_a_long_prompt_is_served_under_any_stream_of_smaller_ones(engine, tokens):
    server, others = Server(engine).follow(paced=True), []
    job = None
    for n in range(400):
        others = [other for other in others if other not in server.timings]
        for name in (f"{n} {k}" for k in range(len(others), 20)):
            others.append(server.ask(name, chat((name, tokens)), floor_s=0.0))
        job = job or server.ask("long", chat(("text", 100_000)))
        server.wait(1)
        if job in server.timings:
            break
    assert job in server.timings


def test_cold_prompts_start_within_six_minutes_under_any_stream_of_young_turns():
    server, young = Server().follow(paced=True), None
    jobs = [server.ask(str(n), chat((n, 100_000)), new_s=9.0) for n in range(8)]
    while server.now < 360 and not all(job in server.timings for job in jobs):
        if young is None or young in server.timings:
            young = server.ask("again", chat(("again", 50)), 2000, floor_s=0.0, age_s=1000.0)
        server.wait(0.05)
    assert all(job in server.timings for job in jobs)
