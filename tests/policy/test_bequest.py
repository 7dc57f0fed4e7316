"""A node's new process learns from the old one what each server has cached."""

import pytest

from tests.policy.server import Server, chat

SYSTEM = "system", 4000


def turn(name, more=0):
    return chat(SYSTEM, (name, 100_000), *(("reply", 20), ("more", 50)) * more)


@pytest.mark.parametrize("inherits", [True, False])
def test_a_cached_chat_is_not_sliced_again(inherits):
    old, new = Server().follow(), Server().follow()
    for name in "ab":
        old.answer(name, turn(name), new_s=4)
    running = old.ask("c", turn("c"), 2000, new_s=4)
    while running not in old.running.values():
        old.wait(0.1)
    new.now, new.engine, knowledge = old.now, old.engine, old.scheduler.bequeath(old.now)
    old.timing(running)
    new.scheduler.inherit(knowledge if inherits else b"another policy's", new.now)
    new.scheduler.check_invariants()
    assert new.scheduler._cache._used_k == pytest.approx(inherits * 304, abs=1)
    new.now = old.now
    for name in "abc":
        new.answer(name, turn(name, more=1))
    assert bool(new.warms) != inherits
