"""What a host tells the controllers about steps and chats."""

import pytest

from tests.policy.rig import Host, chat


def begin(host, system="system"):
    agent = host.agent()
    host.finish(host.call(agent, transcript=chat((system, 100), ("task", 10))), 1.0)
    return agent


def test_a_long_tool_ranks_its_agents_chat_and_a_short_one_sends_nothing():
    host = Host()
    host.teach("docs", 0.3)
    host.teach("tests", 20.0)
    agent = begin(host)
    host.finish(host.call(agent, "docs"), 0.3)
    assert not host.dispatcher.advice(host.now)
    host.call(agent, "tests")
    [advising] = host.dispatcher.advice(host.now)
    assert advising.chat == "chat"
    assert advising.advice.ranks[0] == (0, pytest.approx(1 / 20, rel=0.3))


def test_one_name_may_be_short_in_one_family_and_long_in_another():
    host, seconds, expected = Host(), {"quick": 0.2, "slow": 30.0}, {}
    for _ in range(20):
        for system, run_s in seconds.items():
            step = host.call(begin(host, system), "run")
            expected[system] = host.send(step).expected_s
            host.finish(step, run_s)
    assert expected == pytest.approx(seconds, rel=0.05)


def test_an_agent_that_has_waited_has_less_slack():
    host, slack = Host(), []
    host.teach("tests", 20.0)
    for waited_s in (0.0, 25.0):
        agent = host.agent()
        step = host.call(agent, "tests")
        host.now += waited_s
        host.finish(step, 20.0)
        slack.append(host.send(host.call(agent, "tests")).priority)
    assert slack[0] > 0
    assert slack[0] - slack[1] == pytest.approx(25, abs=2)


def test_times_scale_with_the_speed():
    hints = []
    for speed in (1, 10):
        host = Host(speed=speed)
        host.teach("tests", 20.0 / speed)
        hints.append(host.send(host.call(host.agent(), "tests")))
    assert hints[0].expected_s == pytest.approx(hints[1].expected_s)
    assert hints[0].priority == pytest.approx(hints[1].priority)
