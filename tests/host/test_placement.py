from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.host.placement import plan

HOSTS = list("abcdef")


@settings(deadline=None, derandomize=True)
@given(
    st.lists(st.sampled_from([*HOSTS, "", "dead"]), min_size=1, max_size=64),
    st.dictionaries(st.sampled_from(HOSTS), st.booleans(), min_size=1),
)
def test_hosts_that_act_in_turn_settle_on_an_even_spread(owners, fit):
    for _ in range(4 * len(owners)):
        for host in fit:
            moves = plan(owners, fit, host)
            for shard in [s for s, owner in enumerate(owners) if owner == host][: moves.surplus]:
                owners[shard] = ""
            for shard in moves.take:
                assert owners[shard] not in fit, "a live host's shard is never taken"
                owners[shard] = host
    eligible = [host for host in fit if fit[host]] or list(fit)
    counts = Counter(owners)
    assert set(counts) <= set(eligible)
    assert max(counts.values()) - min(counts[host] for host in eligible) <= 1
    assert all(plan(owners, fit, host) == ([], 0) for host in fit)


def test_a_dead_hosts_shards_are_spread_over_the_survivors():
    owners = [*"abcd"] * 6
    fit = dict.fromkeys("abc", True)
    taken = [plan(owners, fit, host).take for host in fit]
    assert [len(shards) for shards in taken] == [2, 2, 2]
    assert sorted(sum(taken, [])) == [3, 7, 11, 15, 19, 23]  # noqa: RUF017
