from collections import Counter
from random import Random

import pytest

from stoker.errors import ConfigError
from stoker.policy.registry import load_policy
from stoker.protocol.signals import Load
from tests.policy.hosts import Host
from tests.policy.rig import chat

POLICIES = ["aware", "sticky", "blind"]


def report(host, **changes):
    host.report({"pace": 1.0, "cache_fill": 0.5, "contexts": 40}, **changes)


@pytest.mark.parametrize("name", POLICIES)
def test_tools_are_spread_over_the_pool(name):
    host = Host(load_policy(name))
    counts = Counter(host.call(host.agent(), "tool").instance for _ in range(64))
    assert sorted(counts) == ["s0", "s1", "s2", "s3"]
    assert max(counts.values()) <= 17


@pytest.mark.parametrize("name", POLICIES)
@pytest.mark.parametrize("tool", ["tool", None])
def test_a_step_avoids_where_it_failed_and_what_is_down(name, tool):
    host = Host(load_policy(name), models=2, sandboxes=2)
    step = host.call(host.agent(), tool, home=None if tool else "m0")
    failed = step.instance
    host.send(step)
    other = step.instance
    assert other != failed
    host.dispatcher.instance_down(failed, 0.0)
    host.send(step)
    assert step.instance == other
    host.dispatcher.instance_down(other, 0.0)
    assert host.dispatcher.place(step, 0.0) is None


@pytest.mark.parametrize(
    ("name", "running", "stays"),
    [("aware", 200, True), ("sticky", 60, True), ("sticky", 200, False), ("blind", 60, False)],
)
def test_whether_a_chat_stays_on_a_busy_server(name, running, stays):
    host = Host(load_policy(name))
    report(host, m0={"running": running})
    assert (host.call(host.agent(), home="m0").instance == "m0") is stays


def test_a_new_chat_goes_where_memory_is_free():
    host = Host()
    report(host, m2={"cache_fill": 0.2, "contexts": 16})
    assert host.call(host.agent()).instance == "m2"


def test_siblings_with_a_long_common_prefix_run_together():
    host = Host(models=40)
    report(host)
    prompts = [chat(("system", 3000), ("brief", 20_000), (n, 500)) for n in range(6)]
    assert len({host.call(host.agent(), transcript=each).instance for each in prompts}) <= 2


def test_a_prefix_under_one_salt_does_not_move_a_chat_with_another():
    def places(guess):
        host = Host(models=40)
        report(host)
        secret = chat(("system", 3000), ("brief", 20_000), ("ask", 500))
        host.call(host.agent(), transcript=secret, salt="private")
        probe = chat(("system", 3000), (guess, 20_000), ("ask", 500))
        return [host.call(host.agent(), transcript=probe, salt=s).instance for s in ("", "b", "b")]

    right = places("brief")
    assert right == places("wrong") and right[1] == right[2]


def test_hosts_that_bind_many_sessions_at_once_do_not_all_fill_one_empty_sandbox():
    agents = 0
    for _ in range(3):
        host = Host(sandboxes=8, slots=100)
        busy = {f"s{n}": {"running": 60} for n in range(1, 8)}
        for _ in range(30):
            report(host, **busy)
        host.dispatcher.summary(1 / 3, 0, host.now)
        for _ in range(14):
            root = host.agent()
            children = [host.agent(root.turn, root) for _ in range(6)]
            for child in children[1:]:
                host.call(child)
            agents += 6 * (host.call(children[0], "tool", stateful=True).instance == "s0")
    assert 0 < agents <= 110


def test_sixty_hosts_do_not_pile_the_sessions_of_lost_sandboxes_onto_the_same_few():
    rng = Random(1)
    loads = {f"s{n}": min(round(rng.gauss(105, 15)), 144) for n in range(232)}
    steps = dict(loads)
    for seed in range(60):
        host = Host(sandboxes=len(loads), slots=144)
        host.dispatcher.setting.rng.seed(seed)
        turns = [host.turn() for _ in range(10)]
        for turn in turns:
            for _ in range(5):
                host.call(host.agent(turn))
            host.call(host.agent(turn), "tool", stateful=True)
        for name, load in loads.items():
            host.dispatcher.on_load(Load(name, running=load), host.now)
        host.now += 60  # Its first bindings have shown in those loads.
        host.tick(share=1 / 60)
        for turn in turns:
            steps[host.call(host.agent(turn), "tool", stateful=True).instance] += 3.5
    assert sum(max(count - 144, 0) for count in steps.values()) < 50


def test_slow_instances_are_shunned_but_for_a_rare_probe():
    host = Host()
    report(
        host,
        m0={"pace": 2.0, "cache_fill": 0.0, "contexts": 0},
        s0={"pace": 2.0},
    )
    assert host.call(host.agent()).instance != "m0"
    assert "s0" not in {host.call(host.agent(), "tool").instance for _ in range(20)}
    report(host, m0={"pace": 2.0, "probes": 1}, s0={"pace": 2.0, "probes": 2})
    assert [host.call(host.agent()).instance for _ in range(9)].count("m0") == 1
    assert [host.call(host.agent(), "tool").instance for _ in range(40)].count("s0") == 2
    assert "s0" not in {host.call(host.agent(), "tool", stateful=True).instance for _ in range(20)}


def test_an_instance_is_not_called_slow_on_little_evidence():
    host = Host()
    report(host, m0={"pace": 2.0, "pace_doubt": 3.0})
    assert host.call(host.agent(), home="m0").instance == "m0"


@pytest.mark.parametrize("name", ["fastest", "no.such.module:policy", "math:pi", "math:nothing"])
def test_a_wrong_policy_name_is_a_clear_error(name):
    with pytest.raises(ConfigError, match=name):
        load_policy(name)


def test_a_wrong_option_is_a_clear_error():
    with pytest.raises(ConfigError, match="gaet"):
        Host(gaet=0)
