from stoker.blobs.interface import MemberState
from stoker.config import InstanceConfig, NodeConfig
from stoker.observe.overview import WINDOW_S, Window, summarise
from stoker.protocol.signals import Load
from tests.observe.figures import healthy, ledger


def overview(*samples, health=None, nodes=()):
    window = Window()
    for second, stats in enumerate(samples):
        window.add(stats, second)
    return summarise(samples[-1], [health or ledger()], window, nodes)


def test_a_healthy_cluster_has_no_warning():
    seen = overview(healthy(steps=5), healthy(steps=25))
    assert seen.warnings == []
    assert (seen.steps_per_s, seen.pools[0].running, seen.pools[0].slots) == (20, 8, 16)


def test_each_trouble_of_a_members_blobs_is_named():
    sound = MemberState("", 5, 100, 10**9, 1, 0, [], 0, 0)
    troubled = MemberState("", 5, 7 * 10**6, 10**7, 1, 1200, [], 0, 2)
    blobs = {"l-0": sound, "l-1": None, "l-2": troubled}
    (window := Window()).add(healthy(), 0)
    seen = summarise(healthy(), [ledger()], window, (), blobs)
    assert [each.blobs and each.blobs.held for each in seen.ledgers[0].members] == [5, None, 5]
    phrases = "do not answer: l-1", "1,200 blobs to copy", "2 of its blobs damaged", "only 3 MB"
    assert all(phrase in said for phrase, said in zip(phrases, seen.warnings, strict=True))


def test_a_restarted_host_does_not_make_a_rate_negative():
    assert overview(healthy(steps=1000), healthy(steps=1010), healthy(steps=4)).steps_per_s == 7


def test_old_trouble_leaves_the_window():
    start, late = healthy(), healthy(short_steps=1000, short_steps_late=50)
    (warning,) = overview(start, late).warnings
    assert warning.startswith("5.0% of short steps")
    assert overview(start, *[late] * int(WINDOW_S + 1)).warnings == []


def test_predicted_and_observed_hits_that_part_are_a_warning():
    stats = healthy()
    for instance in stats.instances[:2]:
        instance.load = Load("", hit_rate_predicted=0.9, hit_rate_observed=0.0)
    (warning,) = overview(stats).warnings
    assert "coder: the policy predicts 90% cache hits and the engines report 0%" in warning


def test_a_slow_instance_stands_out_from_its_pool():
    stats = healthy(models=4)
    for instance, pace in zip(stats.instances, [0.5, 0.5, 1.5, 0.0], strict=False):
        instance.load = Load("", pace=pace)
    assert [each.slowness for each in overview(stats).pools[0].instances] == [1, 1, 3, None]


def test_the_ledgers_troubles_are_told_apart():
    def warnings(**state):
        return " ".join(overview(healthy(), health=ledger(**state)).warnings)

    assert "l-2" in warnings(up=2)
    assert "majority" not in warnings(up=2)
    assert "majority" in warnings(up=1)
    assert "70% of its quota" in warnings(used_bytes=70)


def test_what_is_missing_is_named():
    stats = healthy()
    stats.hosts[0].shards, stats.global_controller, stats.instances[3].state = 3, None, "lost"
    never_up = InstanceConfig(name="big-0", pool="big")
    nodes = [NodeConfig(name=f"host-{n}", role="host", address="") for n in range(2)]
    nodes.append(NodeConfig(name="node", role="instances", address="", instances=[never_up]))
    silent, shards, controller, absent, lost = overview(stats, nodes=nodes).warnings
    assert absent == "Instances of big that are not serving: big-0."
    assert silent == "Hosts that do not answer: host-1."
    assert "1 of 4 shards" in shards
    assert "global controller" in controller
    assert "s-1" in lost


def test_the_first_look_shows_the_failures_before_it():
    stats = healthy()
    stats.hosts[0].sessions = {"done": 400, "failed": 30}
    stats.hosts[0].recent = {"sessions_failed": 30}
    assert "30 of the 30 sessions" in " ".join(overview(stats).warnings)
