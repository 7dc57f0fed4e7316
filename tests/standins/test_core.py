import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.standins.core import EngineRequest, RequestPhase
from stoker.standins.lane import LaneServer
from stoker.standins.spec import ModelSpec

BLOCK = 10


def server(blocks=100, **spec):
    times = {"prefill_tokens_per_s": 10, "decode_ms_per_token": 1000}
    return LaneServer(ModelSpec(cache_tokens=blocks * BLOCK, block_tokens=BLOCK, **times | spec))


def request(path, reply=0, **rest):
    """Each letter of `path` is a block."""
    names = [int.from_bytes(path[: n + 1].encode()) for n in range(len(path))]
    return EngineRequest(names, len(path) * BLOCK - reply, reply, **rest)


def serve(model, path, **rest):
    """Run a request alone, and return how many blocks were cached."""
    asked = request(path, **rest)
    model.submit(asked, 0)
    model.advance(1e9)
    model.cache.check_invariants()
    return asked.cached_tokens // BLOCK


def cached(model, path):
    return model.cache.longest_prefix(request(path).names, len(path)).end


def test_prefills_take_turns_and_decodes_overlap():
    model, first, second = server(), request("abc", 10), request("xyz", 10)
    model.submit(first, 0)
    model.submit(second, 0)
    assert model.cache.in_use == 3, "a waiting request holds no blocks"
    model.advance(100)
    assert [(r.started_s, r.ended_s) for r in (first, second)] == [(0, 12), (2, 14)]


def test_the_queue_goes_by_priority_then_arrival():
    model = server(slots=1)
    asked = [request(path, 5, priority=p) for path, p in zip("abcd", (9, 5, 1, 5), strict=True)]
    for each in asked:
        model.submit(each, 0)
    model.advance(100)
    assert sorted(range(4), key=lambda n: asked[n].started_s) == [0, 2, 1, 3]


def test_a_request_waits_for_blocks_that_running_ones_hold():
    model, first, second = server(blocks=4), request("abc", 10), request("xy", 10)
    model.submit(first, 0)
    model.submit(second, 0)
    model.advance(100)
    assert second.started_s == first.ended_s
    assert not model.fits(request("abcde"))


def test_batches_and_slow_servers_stretch_time():
    model = server(decode_ms_per_running=500, time_factor=2)
    first, second = request("ab", 10), request("xy", 10)
    model.submit(first, 0)
    model.submit(second, 0)
    model.advance(100)
    assert (first.ended_s, second.ended_s - second.started_s) == (22, 32)


def test_a_reply_is_cached_but_a_partial_block_is_not():
    model = server()
    model.submit(EngineRequest(request("ab").names, 15, 10), 0)
    assert model.cache.in_use == 3
    model.advance(100)
    assert (serve(model, "abc"), model.cache.in_use) == (2, 0)


@pytest.mark.parametrize(("hints", "left"), [(True, [3, 1, 3]), (False, [1, 3, 3])])
def test_the_lowest_rank_loses_its_tail_first(hints, left):
    model = server(blocks=9, retention_hints=hints)
    for path, rank in (("abc", 5), ("def", 1), ("ghi", 3)):
        serve(model, path, context=path)
        model.rank(path, rank)
    serve(model, "xy")
    assert [cached(model, path) for path in ("abc", "def", "ghi")] == left


def test_a_shared_prefix_lives_as_long_as_its_best_context():
    model = server(blocks=6)
    for path in ("ssa", "ssb", "tt"):
        serve(model, path, context=path)
    model.rank("tt", 1)
    model.release("ssb")
    serve(model, "xy")
    assert [cached(model, path) for path in ("ssa", "ssb", "tt")] == [3, 2, 1]


def test_a_rank_outlasts_requests_and_never_passes_the_cap():
    model = server(blocks=4)
    model.rank("low", 0)
    serve(model, "ab", context="kept")
    serve(model, "cd", context="low")
    serve(model, "xy")
    assert (cached(model, "ab"), cached(model, "cd")) == (2, 0)
    serve(model, "pqrs")
    assert cached(model, "ab") == 0


def test_an_aborted_prefill_frees_the_lane_and_caches_nothing():
    model, first, second = server(), request("abcdef"), request("abc")
    model.submit(first, 0)
    model.submit(second, 0)
    model.abort(first, 1)
    assert (second.started_s, second.cached_tokens) == (1, 0)


def test_dropping_the_cache_spares_running_requests():
    model = server()
    serve(model, "abc")
    model.submit(request("abx", 10), 0)
    model.drop_cache()
    assert cached(model, "abc") == 2


PATHS = st.text("ab", min_size=1, max_size=6)


@settings(max_examples=200, deadline=None)
@given(st.lists(PATHS, max_size=40), st.booleans())
def test_without_ranks_it_is_a_plain_lru(paths, named):
    model, recent = server(blocks=8), []
    for number, path in enumerate(paths):
        prefixes = [path[:n] for n in range(len(path), 0, -1)]
        hits = sum(prefix in recent for prefix in prefixes)
        assert serve(model, path, context=str(number) if named else None) <= hits
        recent = ([held for held in recent if held not in prefixes] + prefixes)[-8:]
        if len(model.cache._contexts) == 16:
            return  # The bound on contexts may evict early from here on.
        assert model.cache.size == len(recent)
        assert all(cached(model, held) == len(held) for held in recent)


ACTIONS = st.tuples(st.sampled_from("sssardx"), PATHS, st.sampled_from([None, "p", "q", "r"]))


@settings(max_examples=200, deadline=None)
@given(st.lists(ACTIONS, max_size=40))
def test_blocks_are_conserved_whatever_happens(actions):
    model, asked = server(blocks=8, slots=3), []
    for now, (verb, path, context) in enumerate(actions):
        if verb == "s":
            asked.append(request(path, 7, context=context))
            model.submit(asked[-1], now)
        elif verb == "a" and asked:
            model.abort(asked[-(len(path) % len(asked))], now)
        elif verb == "r":
            model.rank(context or "p", len(path))
        elif verb == "x":
            model.release(context or "p")
        else:
            model.drop_cache()
        model.cache.check_invariants()
    model.advance(1e9)
    model.drop_cache()
    assert all(each.phase in (RequestPhase.FINISHED, RequestPhase.ABORTED) for each in asked)
    assert (model.running, model.waiting, model.cache.in_use, model.cache.size) == (0, 0, 0, 0)


def test_tokens_are_counted_as_they_are_decoded():
    model, first, second = server(), request("abc", 10), request("xyz", 10)
    model.submit(first, 0)
    model.submit(second, 0)
    model.advance(7)
    assert model.generated_tokens(7) == 5 + 3
    model.abort(second, 7)
    model.advance(100)
    assert model.generated_tokens(100) == 10 + 3
