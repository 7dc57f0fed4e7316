"""Open bugs of the default policy, by which sessions are refused or kept waiting without need."""

import pytest

from stoker.policy.default.slots import Slots
from stoker.protocol.signals import Instance, Length
from tests.policy.hosts import Host
from tests.policy.test_starvation import call


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a root agent that the host has not seen is taken to use every pool")
def test_a_new_kind_of_session_is_admitted_while_only_the_sandboxes_are_full():
    host = Host(sandboxes=1)
    for _ in range(40):
        host.call(host.agent(), "tool")
    host.wait(10)
    assert host.knock(root="only asks a model")


@known("an idle pool of one slot has no room, and then the turns of all pools are counted")
def test_a_user_of_an_idle_model_with_one_slot_is_admitted():
    host = Host(models=0)
    host.dispatcher.instance_up(Instance("m", "model", 1), 0.0)
    host.teach(None, 1, root="asker")
    for _ in range(4):
        host.call(host.agent(), "tool")
    host.wait(60)
    assert host.knock(root="asker")


@known("each new turn is booked at the mean width of all tenants' turns")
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


@known("a tenant's setback depends on its weight alone, and its session's on no weight")
def test_only_the_ratio_of_weights_divides_the_slots():
    def share(weight):
        slots = Slots(16, {"a": weight, "b": weight})
        for n in range(16):
            slots.wait(call("one", "a", Length.SHORT), 0)
            slots.wait(call(str(n), "b", Length.SHORT), 0)
        return sum(job.session == "one" for job in iter(lambda: slots.next(0), None))

    assert share(100) == share(1)


@known("turns that have stalled go only under 1.1 times the limit, and otherwise trickle")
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
