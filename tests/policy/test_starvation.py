"""Under an endless stream of other work, every waiting call starts."""

from collections import deque

import pytest

from stoker.policy.default.slots import Slots
from stoker.policy.interface import Job
from stoker.protocol.signals import Allowance, Directive, Hint, Length, PoolPlan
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
