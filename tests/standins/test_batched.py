from math import inf
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pytest import approx

from stoker.standins.batched import BatchedServer
from stoker.standins.core import EngineRequest, RequestPhase
from stoker.standins.lane import LaneServer
from stoker.standins.spec import ModelSpec
from stoker.standins.tiers import HostTier, PooledTier, TierWithDisks
from tests.standins.stepwise import Job, Stepwise

BLOCK = 4
COSTS = {
    "step_ms": 1000,
    "decode_ms_per_k_context": 0,
    "prefill_ms_per_k": 0,
    "prefill_ms_per_k_per_k": 0,
}
"""Every step takes a second."""


def spec(blocks=100, host_blocks=0, **others):
    sizes = {"cache_tokens": blocks * BLOCK, "host_cache_tokens": host_blocks * BLOCK}
    return ModelSpec(engine="batched", block_tokens=BLOCK, **sizes, **COSTS | others)


def names(path):
    """Each letter is a block."""
    return [int.from_bytes(path[: depth + 1].encode()) for depth in range(len(path))]


def request(prompt, reply="", priority=0):
    """The prompt has one token more than its whole blocks, and the reply as many as its own."""
    return EngineRequest(
        names(prompt + reply), len(prompt) * BLOCK + 1, max(1, len(reply) * BLOCK), priority
    )


def serve(model, *requests, at=0.0):
    for each in requests:
        model.submit(each, at)
    model.advance(inf)
    model.cache.check_invariants()
    return requests if len(requests) > 1 else requests[0]


def test_a_step_takes_what_the_formula_says():
    costs = ModelSpec(
        engine="batched",
        step_ms=5,
        decode_ms_per_running=0.1,
        decode_ms_per_k_context=0.02,
        prefill_ms_per_k=10,
        prefill_ms_per_k_per_k=0.5,
        step_tokens=8000,
    )
    alone = serve(BatchedServer(costs), EngineRequest(list(range(19)), 10_000, 3))
    chunks_ms = 8 * (10 + 0.5 * 4) + 2 * (10 + 0.5 * 9)
    decodes_ms = 2 * 0.1 + 0.02 * (10.001 + 10.002)
    assert alone.busy_s == approx((chunks_ms + decodes_ms) / 1000)
    assert alone.ended_s == alone.service_s == approx(alone.busy_s + 4 * 0.005)
    assert costs.alone_s(10_000, 10_000, 3) == approx(alone.ended_s)
    assert costs.work_ms(10_000, 10_000, 3) == approx(1000 * alone.busy_s)


REQUEST_COSTS = {"intake_ms": 100, "intake_ms_per_k": 10_000, "frontend_ms": 200}
REQUEST_COSTS |= {"frontend_ms_per_k": 30_000, "frontend_ids_ms_per_k": 1000}


def test_a_cached_request_still_pays_for_the_front_end_and_its_intake():
    model = BatchedServer(costs := spec(**REQUEST_COSTS))
    cold, warm = (serve(model, request("ab"), at=at) for at in (0, 10))
    assert warm.cached_tokens == 8
    assert cold.ended_s == approx(warm.ended_s - 10) == approx(0.47 + 0.19 + 1)
    assert warm.service_s == approx(warm.ended_s - warm.started_s) == approx(costs.alone_s(9, 1, 1))
    assert warm.busy_s == approx(0.19) == approx(costs.work_ms(9, 1, 1) / 1000)
    ids = request("ab")
    ids.as_ids = True
    assert serve(model, ids, at=20).service_s == approx(0.209 + 0.19 + 1)


def test_others_wait_for_an_intake_but_not_for_the_front_end():
    alone = serve(BatchedServer(spec(**REQUEST_COSTS)), request("a", "b"))
    beside, _ = serve(BatchedServer(spec(**REQUEST_COSTS)), request("a", "b"), request("cd"))
    assert beside.ended_s - alone.ended_s == approx(0.19)
    assert beside.prefills_s - alone.prefills_s == approx(0.19)


def test_a_prefill_is_held_to_a_chunk_only_in_steps_that_it_shares():
    assert serve(BatchedServer(spec(chunk_tokens=4)), request("abcd")).service_s == 1
    _, long = serve(BatchedServer(spec(chunk_tokens=4)), request("x", "yz"), request("abcd"))
    assert long.service_s == 5


def test_chunked_prefills_start_side_by_side_even_if_only_one_of_them_fits():
    model = BatchedServer(spec(6, chunk_tokens=4))
    first, second = serve(model, request("x"), request("abcd"), request("efgh"))[1:]
    assert first.started_s == second.started_s
    assert (first.preemptions, second.preemptions) == (0, 1)


def test_a_slow_server_takes_longer_over_steps_and_loads():
    def ends_s(factor):
        model = BatchedServer(spec(3, 9, host_load_tokens_per_s=1, time_factor=factor))
        serve(model, request("ab"), request("cd"))
        return serve(model, request("ab"), at=100).ended_s - 100

    assert (ends_s(1), ends_s(3)) == (9, 27)


def test_a_store_loads_from_its_disks_what_its_memory_has_evicted():
    store, costs = TierWithDisks(3, 3), spec(host_load_tokens_per_s=4, store_disk_tokens_per_s=1)
    for prompt in "ab", "cd":
        serve(BatchedServer(costs, store), request(prompt))
    assert store.peek(names("abx"), 1, 3) == 1
    first, again = (serve(BatchedServer(costs, store), request("ab")) for _ in range(2))
    assert (first.cached_tokens, first.ended_s) == (8, 1 + 4 + 1), "one block of each, and a step"
    assert again.ended_s == 2 + 1
    serve(BatchedServer(costs, store), request("efghij"))
    assert serve(BatchedServer(costs, store), request("ab")).cached_tokens == 0


def test_decoders_go_first_and_wait_for_the_whole_step():
    model = BatchedServer(spec(step_tokens=5, prefill_ms_per_k=1e6))
    decoder, long = request("", "x"), request("abc")
    model.submit(decoder, 0)
    serve(model, long, at=0.5)
    assert long.started_s == 2, "it waits for the step that is under way"
    assert decoder.ended_s == 2 + 3 * (1 + 4), "each step has one token of it and 4 of the other"
    assert long.ended_s == decoder.ended_s + 2


def test_priority_orders_the_queue_but_does_not_pass_a_prefill_that_has_begun():
    model = BatchedServer(spec(step_tokens=4))
    begun, late, urgent = serve(model, request("ab"), request("c"), request("d", priority=-1))
    assert begun.ended_s < urgent.ended_s < late.ended_s


@pytest.mark.parametrize("priority", [0, -1])
def test_the_last_in_queue_order_is_preempted_and_recomputes(priority):
    model = BatchedServer(spec(blocks=5))
    first, second = serve(model, request("a", "bcd"), request("w", "xyz", priority))
    winner, victim = (second, first) if priority else (first, second)
    assert (winner.preemptions, winner.prefilled_tokens) == (0, 5)
    assert victim.preemptions == model.preemptions == 1
    assert victim.prefilled_tokens > 5 and victim.ended_s > winner.ended_s
    assert victim.service_s <= winner.service_s == 12, "recomputing is not service"
    assert [phase for phase, each in model.changes if each is victim] == [
        RequestPhase.PREFILLING,
        RequestPhase.DECODING,
        RequestPhase.FINISHED,
    ]


def test_host_hits_load_one_at_a_time_while_steps_go_on():
    model = BatchedServer(spec(12, 99, host_load_tokens_per_s=1, slots=3))
    serve(model, request("ab"), request("cd"))
    serve(model, request("0123456789."), at=10)
    runner, one, two, last = request("", "xy"), request("ab"), request("cd"), request("z")
    serve(model, one, two, runner, last, at=100)
    assert [(each.cached_tokens, each.loaded_tokens) for each in (one, two)] == [(8, 8)] * 2
    assert (runner.ended_s, one.ended_s, two.ended_s) == (108, 109, 117)
    assert one.service_s == two.service_s == 9, "the wait for the other's load is not service"
    assert last.started_s == 108, "those that load hold their slots"


def test_no_request_starts_in_the_room_that_one_which_loads_will_need():
    model = BatchedServer(spec(6, 99, host_load_tokens_per_s=1))
    serve(model, request("a"))
    serve(model, request("12345"), at=10)
    loading, other = serve(model, request("abcd"), request("x"), at=100)
    assert loading.loaded_tokens and other.started_s == loading.ended_s


def test_an_aborted_load_makes_way_for_the_next():
    model = BatchedServer(spec(9, 99, host_load_tokens_per_s=1))
    serve(model, request("abcd"), request("x"))
    serve(model, request("12345678"), at=10)
    long, short = request("abcd"), request("x")
    model.submit(long, 100)
    model.submit(short, 100)
    model.abort(long, 102)
    model.advance(inf)
    assert (long.phase, long.loaded_tokens, model.cache.in_use) == (RequestPhase.ABORTED, 0, 0)
    assert short.ended_s == 102 + 4 + 1


def test_the_host_tier_drops_tails_first():
    model = BatchedServer(spec(5, 6))
    for at, path in enumerate(["abcd", "wxyz"]):
        serve(model, request(path), at=10 * at)
    assert serve(model, request("abcd"), at=50).cached_tokens == 2 * BLOCK


@pytest.mark.parametrize(("shared", "cached"), [(None, 0), (HostTier(9), 8), (PooledTier(), 8)])
def test_dropping_the_cache_clears_only_the_servers_own_tier(shared, cached):
    model = BatchedServer(spec(host_blocks=9), shared)
    serve(model, request("ab"))
    model.drop_cache()
    assert serve(model, request("ab"), at=10).cached_tokens == cached
    assert serve(BatchedServer(spec(host_blocks=9), shared), request("ab")).cached_tokens == cached


@pytest.mark.parametrize("kind", [LaneServer, BatchedServer])
def test_pooled_servers_prefill_no_block_twice_and_load_nothing(kind):
    pool, requests = PooledTier(), [request("abcdefgh") for _ in range(3)]
    servers = [kind(spec(step_tokens=8), pool) for _ in requests]
    for now in range(20):
        for model, each in zip(servers, requests, strict=True):
            model.advance(now) if now else model.submit(each, now)
    assert all(each.phase is RequestPhase.FINISHED and not each.loaded_tokens for each in requests)
    assert sum(each.prefilled_tokens for each in requests) == 8 * BLOCK + len(requests)


def test_pooled_requests_still_need_blocks():
    first, second = serve(BatchedServer(spec(5), PooledTier()), request("abc"), request("xyz"))
    assert second.started_s == first.ended_s


def test_a_long_reply_is_a_few_events():
    model, wakes = BatchedServer(ModelSpec(engine="batched")), 0
    model.submit(EngineRequest(list(range(20)), 100, 10_200), 0)
    while model.wake_s is not None:
        model.advance(model.wake_s)
        wakes += 1
    assert (wakes, model.generated_tokens(inf)) == (22, 10_200)


def drawn_jobs(rng, blocks, count):
    jobs, now = [], 0.0
    for number in range(count):
        now += rng.expovariate(rng.choice([0.05, 1, 10]))
        total = rng.randint(2, blocks * BLOCK)
        prompt, path = rng.randint(1, total - 1), rng.choice("ab") * rng.randint(0, blocks)
        path = (path + rng.choice("cd") * blocks)[: total // BLOCK]
        leaves_s = now + rng.expovariate(0.1) if rng.random() < 0.2 else inf
        priority = rng.choice([0, 0, 1])
        jobs.append(Job(number, names(path), prompt, total - prompt, priority, now, leaves_s))
    return jobs


@settings(max_examples=600, derandomize=True, deadline=None)
@given(
    st.integers(0, 1 << 32),
    st.integers(2, 12),
    st.sampled_from([0, 3, 20]),
    st.integers(1, 6),
    st.integers(1, 24),
)
def test_runs_of_steps_agree_with_single_steps(seed, blocks, host_blocks, slots, step_tokens):
    rng = Random(seed)
    costs = {key: rng.uniform(0, 1000) for key in ("step_ms", "decode_ms_per_running")}
    costs |= {key: rng.uniform(0, 1e5) for key in ("decode_ms_per_k_context", "prefill_ms_per_k")}
    costs |= {"prefill_ms_per_k_per_k": rng.uniform(0, 1e6)}
    costs |= {"host_load_tokens_per_s": rng.uniform(1, 20)}
    for key in ("intake_ms", "frontend_ms"):
        costs |= rng.choice([{}, {key: rng.uniform(0, 1000), f"{key}_per_k": rng.uniform(0, 1e5)}])
    costs |= {"chunk_tokens": rng.choice([0, rng.randint(1, 12)])}
    chosen = spec(blocks, host_blocks, slots=slots, step_tokens=step_tokens, **costs)
    jobs, model = drawn_jobs(rng, blocks, 25), BatchedServer(chosen)
    Stepwise(chosen).play(jobs)

    requests = {job: EngineRequest(job.names, job.prompt, job.reply, job.order[0]) for job in jobs}
    calls = [(job.arrives_s, model.submit, job) for job in jobs]
    calls += [(job.leaves_s, model.abort, job) for job in jobs if job.leaves_s < inf]
    for at, call, job in sorted(calls, key=lambda call: call[0]):
        call(requests[job], at)
        model.cache.check_invariants()
        assert model.running <= slots
    model.advance(inf)

    assert (model.running, model.waiting, model.cache.in_use) == (0, 0, 0)
    for job, got in requests.items():
        assert (got.phase is RequestPhase.FINISHED) == (job.ended_s is not None)
        assert (got.cached_tokens, got.preemptions) == (job.cached or 0, job.preemptions)
        assert (got.prefilled_tokens, got.loaded_tokens) == (job.prefilled, job.loaded)
        if job.ended_s is not None:
            expected = job.ended_s, job.service_s, job.busy_s
            assert (got.ended_s, got.service_s, got.busy_s) == approx(expected)


@pytest.mark.parametrize(("other", "saved_blocks"), [("abc", 3), ("abx", 2), ("xyz", 0)])
def test_a_block_may_cost_its_further_readers_less(other, saved_blocks):
    def took_s(reread_share):
        model = BatchedServer(spec(decode_ms_per_k_context=1e6, reread_share=reread_share))
        first, _ = serve(model, request("abc", "d"), request(other, "e"))
        assert not (model._reread_blocks or model._readers)
        return first.ended_s

    steps_together = 2
    assert took_s(1.0) - took_s(0.25) == approx(steps_together * 0.75 * saved_blocks * BLOCK)
