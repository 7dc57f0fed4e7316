"""What a host tells the controllers about steps and chats."""

import pytest

from tests.policy.hosts import Host


def advice(host):
    return [each.advice for each in host.dispatcher.advice(host.now)]


def test_a_chat_s_server_is_told_what_it_waits_for_unless_that_is_brief():
    host = Host()
    for _ in range(20):
        agent = host.agent()
        for tool, seconds in [(None, 1), ("docs", 0.3), (None, 1), ("tests", 20), (None, 1)]:
            host.finish(host.call(agent, tool), seconds)
        host.end(agent)
        host.wait(5)
        told = advice(host)
    tests, user = told
    assert tests.working and not user.working
    assert tests.wait_s == pytest.approx(20, rel=0.2)
    assert tests.ranks[0] == (0, pytest.approx(1 / 20, rel=0.3))


@pytest.mark.parametrize("speed", [1, 10])
def test_a_step_carries_the_floor_of_what_it_depends_on_and_of_its_turn(speed):
    host = Host(speed=speed)
    root = host.agent()
    host.finish(host.call(root, "plan"), 2 / speed)
    quick, slow = host.agent(root.turn, root), host.agent(root.turn, root)
    host.finish(host.call(slow, "tests"), 30 / speed)
    host.finish(host.call(quick, "docs"), 1 / speed)
    hint = host.send(step := host.call(quick, "docs"))
    assert (hint.path_s, hint.floor_s, hint.age_s) == pytest.approx((3, 32, 33))
    host.finish(step)
    host.end(slow)
    host.end(quick)
    assert host.send(host.call(root, "plan")).path_s == pytest.approx(32)


def test_a_request_to_the_gateway_is_as_old_as_the_replies_before_it():
    host = Host()
    fresh, late = (host.send(host.call(host.agent(host.turn(made_tokens=n)))) for n in (0, 5000))
    assert fresh.floor_s < 1 < 20 < late.floor_s
