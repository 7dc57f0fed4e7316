"""Open bugs of the default policy, by which sessions are refused or kept waiting without need."""

from collections import deque

import pytest

from stoker.policy.default.slots import Slots
from stoker.protocol.signals import Length
from tests.policy.hosts import Host
from tests.policy.test_starvation import call


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a root agent counts as a user of every pool that any of its sessions has called")
def test_an_agent_that_used_a_pool_only_once_is_admitted_while_that_is_full():
    host = Host(sandboxes=1)
    for tool in ["tool", *[None] * 30]:
        host.teach(tool, 1, 1, "asker")
    for _ in range(40):
        host.call(host.agent(), "tool")
    host.wait(10)
    assert host.knock(root="asker")


@known("long calls pass short ones only up to half of their tenant's share")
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
