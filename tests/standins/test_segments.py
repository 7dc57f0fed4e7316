"""Caches that work in segments hold the very blocks that they would one block at a time."""

from math import inf
from random import Random

from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.standins.blocks import BlockCache
from stoker.standins.tiers import HostTier
from tests.standins import blockwise

SEEDS = st.integers(0, 1 << 32)


def forking_contexts(rng, count, longest):
    """Each continues a part of an earlier one. A block's state is its name."""
    contexts = [[]]
    for _ in range(count):
        names = rng.choice(contexts)[: rng.randint(0, longest - 1)]
        contexts.append(names + [rng.getrandbits(63) for _ in range(longest - len(names))])
    return contexts[1:]


@settings(max_examples=300, derandomize=True, deadline=None)
@given(SEEDS, st.integers(0, 40))
def test_the_host_tier_is_an_lru_of_blocks(seed, capacity):
    rng, tier, plain = Random(seed), HostTier(capacity), blockwise.HostTier(capacity)
    contexts = forking_contexts(rng, 8, 12)
    for _ in range(300):
        names, (start, stop) = rng.choice(contexts), sorted(rng.sample(range(13), 2))
        verb, start = rng.choice("rwwt"), rng.choice([0, start])
        if verb == "r":
            found = plain.read(names[:stop], start)
            assert list(tier.read(names, start, stop)) == (names[: start + found] if found else [])
        elif verb == "w":
            tier.write(names, names, start, stop)
            plain.write(names[start:stop])
        else:
            tier.touch(names, stop)
            plain.touch(names[:stop])
        assert tier.size == len(plain.blocks)


@settings(max_examples=300, derandomize=True, deadline=None)
@given(SEEDS, st.integers(10, 40), st.sampled_from([[None], ["p", "q", "r", "s", "t"]]))
def test_the_tree_keeps_what_its_best_contexts_cover(seed, capacity, keys):
    rng, cache, plain = Random(seed), BlockCache(capacity), blockwise.BlockCache(capacity)
    contexts, running = forking_contexts(rng, 8, 10), []
    for _ in range(150):
        verb, key = rng.choice("sseffr"), rng.choice(keys)
        if verb == "s":
            names, count = rng.choice(contexts), rng.randint(0, 10)
            tip, path = cache.longest_prefix(names, count), plain.longest_prefix(names, count)
            assert list(tip.states[: tip.end]) == list(path)
            more = rng.randint(0, 10 - tip.end)
            started = plain.acquire(path, more, key)
            assert cache.acquire(tip, more, key) == started
            running += [(names, key, tip, path, more)] * started
        elif verb == "r" and key:
            rank = rng.choice([-inf, 1, 2, 3])
            cache.rank(key, rank)
            plain.rank(key, rank)
        elif running:
            names, key, tip, path, more = running.pop(rng.randrange(len(running)))
            if verb == "e" and more:
                end = tip.end + (taken := rng.randint(1, more))
                tip = cache.extend(tip, names, names, end)
                path = plain.extend(path, names[len(path) : end])
                running.append((names, key, tip, path, more - taken))
            else:
                cache.finish(tip, more, key, tip)
                plain.finish(path, more, key, path)
        cache.check_invariants()
        assert (cache.size, cache.pinned) == (len(plain.blocks), len(plain.pinned))
