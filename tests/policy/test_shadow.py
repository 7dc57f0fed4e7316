"""The picture of a cache stays sound, however an engine's counts differ from the estimates."""

import gc
from random import Random

import pytest

from stoker.policy.default.shadow import CHATS_MAX, Context, ShadowCache
from stoker.protocol.costs import PRIOR
from stoker.protocol.signals import Instance
from tests.policy.server import chat, message


def ask(cache, name, transcript, guess_k, counted_k):
    context = cache.find(name, transcript)
    cache.pin(context)
    cache.fill(context, transcript, guess_k, guess_k, 0)
    transcript.append(message("reply", 1))
    cache.answered(context, transcript, counted_k, 0.001, 0)
    cache.unpin(context, 0)


@pytest.mark.parametrize("seed", range(12))
def test_no_size_is_negative_whatever_the_engine_counts(seed):
    rng = Random(seed)
    cache = ShadowCache(Instance("m", "model", 8, rng.choice([0, 9000, 1 << 20]), 16), seed % 2)
    ratios = rng.sample([0.001, 0.3, 0.87, 1.0, 4.0], 2)
    for n in range(300):
        transcript = chat((rng.randrange(3), 2000), (n, rng.choice([1, 10, 100])))
        k = transcript.sizes[-1] / 4000
        ask(cache, str(n), transcript, k, k * rng.choice(ratios))
        if rng.random() < 0.3:
            cache.release(str(rng.randrange(n + 1)))
        cache.review(PRIOR, 0)
        assert cache.working_k >= 0
        cache.check_invariants()


@pytest.mark.parametrize(("idle_s", "forgotten"), [(9, False), (1, True)])
def test_misses_at_the_edge_of_eviction_are_not_taken_for_an_emptied_cache(idle_s, forgotten):
    cache = ShadowCache(Instance("m", "model", 64, 1 << 20, 512), ranked=False)
    chats = {name: chat((name, 20_000)) for name in "abc"}
    for name, transcript in chats.items():
        ask(cache, name, transcript, 20, 20)
    cache.evict_age_s = 10
    for name in "ab":
        cache.check(cache.find(name, chats[name]), 20, 10, 0, idle_s)
    assert (cache.find("c", chats["c"]).held_k == 0) == forgotten


@pytest.mark.parametrize(("salts", "held_k"), [(("", ""), 12), (("a", "a"), 12), (("a", "b"), 22)])
def test_a_system_prompt_takes_room_once_for_each_salt(salts, held_k):
    cache = ShadowCache(Instance("m", "model", 64, 1 << 20, 512), ranked=False)
    for name, salt in zip("xy", salts, strict=True):
        transcript = chat(("system", 10_000), (name, 1000))
        cache.find(name, transcript, salt)
        ask(cache, name, transcript, 11, 11)
    cache.review(PRIOR, 0)
    assert round(cache.working_k) == held_k


def test_ended_chats_that_shared_a_prompt_are_forgotten():
    cache = ShadowCache(Instance("m", "model", 64), ranked=False)
    for n in range(3 * CHATS_MAX):
        ask(cache, str(n), chat(("system", 2000), (n, 10)), 2.01, 1.75)
        cache.release(str(n))
    assert sum(type(each) is Context for each in gc.get_objects()) < 2 * CHATS_MAX
