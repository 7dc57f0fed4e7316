from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.host.cluster.fitness import outreached
from stoker.host.shards.placement import inheritance, needs, next_givers

HOSTS = list("abcdef")


def plan(owners, hosts, me):
    """The shards that a host takes and gives, as `Ownership` does with no sessions."""
    lacks = needs(Counter(owners), hosts)
    orphans = [n for n, owner in enumerate(owners) if owner not in hosts]
    mine = [n for n, owner in enumerate(owners) if owner == me]
    gives = (count := lacks.get(me, -len(mine))) < 0 and not (orphans and me in lacks)
    return inheritance(orphans, lacks, me), mine[count:] if gives else []


def settle(owners, hosts):
    for _ in range(4 * len(owners) + 4):
        moved = False
        for host in hosts:
            take, give = plan(owners, hosts, host)
            moved = moved or take or give
            for shard in give:
                assert owners[shard] == host
                owners[shard] = ""
            for shard in take:
                assert owners[shard] not in hosts, "a live host's shard is never taken"
                owners[shard] = host
        if not moved:
            return owners
    raise AssertionError("shards never stop moving")


@settings(max_examples=500, deadline=None, derandomize=True)
@given(
    st.lists(st.sampled_from([*HOSTS, "", "dead"]), min_size=1, max_size=64),
    st.dictionaries(st.sampled_from(HOSTS), st.booleans(), min_size=1),
)
def test_hosts_that_act_in_turn_settle_on_an_even_spread(owners, fit):
    counts = Counter(settle(owners, fit))
    eligible = [host for host in fit if fit[host]] or list(fit)
    assert set(counts) <= set(eligible)
    assert max(counts.values()) - min(counts[host] for host in eligible) <= 1


@settings(max_examples=30, deadline=None, derandomize=True)
@given(st.permutations("abcde"), st.integers(1, 300))
def test_every_survivor_has_its_own_part_of_a_dead_hosts_shards_in_any_order(order, count):
    owners = [HOSTS[n % 6] for n in range(count)]
    hosts = dict.fromkeys("abcde", True)
    parts = {host: plan(owners, hosts, host)[0] for host in hosts}
    assert max(map(len, parts.values())) - min(map(len, parts.values())) <= 2
    for host in order:
        assert plan(owners, hosts, host)[0] == parts[host]
        for shard in parts[host]:
            owners[shard] = host
    assert "f" not in owners and settle(owners[:], hosts) == owners


WEIGHTS = st.dictionaries(st.sampled_from(HOSTS), st.sampled_from([1, 2, 4, 8, 16]), min_size=2)


@settings(max_examples=500, deadline=None, derandomize=True)
@given(st.lists(st.sampled_from([*HOSTS, "", "dead"]), min_size=1, max_size=64), WEIGHTS)
def test_hosts_settle_within_one_shard_of_their_weights(owners, weights):
    counts = Counter(settle(owners, weights))
    assert set(counts) <= set(weights)
    least = len(owners) >= len(weights)
    for host, weight in weights.items():
        share = least + (len(owners) - least * len(weights)) * weight / sum(weights.values())
        assert counts[host] >= least and abs(counts[host] - share) <= 1


@settings(max_examples=500, deadline=None, derandomize=True)
@given(WEIGHTS, st.integers(1, 300))
def test_hosts_of_any_weights_take_all_of_a_dead_hosts_shards_in_one_turn_each(weights, count):
    owners = settle([""] * count, weights)
    dead, _ = weights.popitem()
    for host in weights:
        for shard in plan(owners, weights, host)[0]:
            owners[shard] = host
    assert dead not in owners


def test_a_host_yields_only_to_one_that_reaches_clearly_more():
    whole = {"coder": 40, "sandbox": 25}
    assert outreached({"coder": 40}, whole)
    assert outreached({"coder": 40, "sandbox": 5}, whole)
    assert not outreached({"coder": 38, "sandbox": 24}, whole)
    assert not outreached({"coder": 40}, {"coder": 40})
    assert not outreached({"coder": 40}, {"sandbox": 25})


def test_a_few_of_every_pool_are_better_than_many_of_some():
    assert outreached({"sandbox": 3}, {"coder": 2, "sandbox": 1})
    assert not outreached({"coder": 2, "sandbox": 1}, {"sandbox": 3})


def test_the_fullest_hosts_of_a_large_cell_give_together_while_another_lacks_many():
    def givers(counts):
        named = {f"{n:02}": count for n, count in enumerate(counts)}
        return next_givers(needs(named, dict.fromkeys(named, 1)))

    assert givers([0] * 4 + [34] * 30 + [40] * 2 + [45] * 4) == ["36", "37", "38", "39"]
    assert givers([22] + [32] * 29 + [33] * 10) == ["30"]
    assert givers([0, 1000, 1400, 1600]) == ["02"]
    assert givers([32] * 40) == []
