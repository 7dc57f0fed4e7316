"""A model server's controller: what it learns, how it paces, and what it keeps cached."""

from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import astuple

from stoker.policy.default.fit import EngineWork, Fit
from stoker.protocol.costs import Costs
from stoker.protocol.signals import Directive, Load, PoolPlan
from tests.policy.server import Server, chat, message


def took_s(timing):
    return timing.queued_s + timing.service_s


@pytest.mark.parametrize(("engine", "stalls"), [("batched", True), ("lane", False)])
def test_costs_are_learnt_from_replies(engine, stalls):
    server, rng = Server(engine, time_factor=2), Random(0)
    for n in range(300):
        server.ask(f"{n}", chat((n, rng.choice([300, 3000, 30_000]))), rng.choice([5, 60, 400]))
        server.wait(rng.expovariate(0.3))
    costs, spec = server.load.costs, server.engine.spec
    for tokens, new, reply in (30_000, 30_000, 5), (3000, 100, 400):
        learnt_s = costs.alone(tokens / 1000, new / 1000, reply)
        assert learnt_s == pytest.approx(2 * spec.alone_s(tokens, new, reply), rel=0.15)
    assert costs.stall > 0.6 if stalls else costs.stall < 0.2


@given(st.lists(st.tuples(st.floats(0, 1e3), st.integers(1, 10**5), st.floats(1e-6, 1e4))))
def test_no_replies_however_odd_make_a_cost_or_a_speed_negative(replies):
    fit = Fit()
    for k, tokens, seconds in replies * 5:
        own = EngineWork(tokens, tokens, tokens * k, k, k * k / 2, 1, k, k)
        fit.learn(own, EngineWork(prefilled_k=k), seconds)
    assert all(0 < value < 1e3 for value in astuple(fit.costs)) and fit.pace.value > 0


@pytest.mark.parametrize("engine", ["batched", "lane"])
@pytest.mark.parametrize("slicing", [0, 1])
def test_a_huge_prompt_in_slices_does_not_hold_up_a_young_turn(engine, slicing):
    server = Server(engine, {"slicing": slicing}).follow()
    huge = server.ask("huge", chat(("text", 150_000)), new_s=8)
    server.wait(1)
    assert (took_s(server.answer("small", chat(("hello", 50)), floor_s=0)) < 1) == slicing
    assert took_s(server.timing(huge)) < 11


@pytest.mark.parametrize("engine", ["batched", "lane"])
def test_an_engine_that_proves_fast_is_soon_sent_huge_prompts_whole(engine):
    server, slices = Server(engine, time_factor=0.001, cache_tokens=1 << 22), []
    for name in "abc":
        server.answer(name, chat((name, 500_000)), new_s=70)
        slices.append(server.warms - sum(slices))
    assert slices[0] <= 2 and slices[1:] == [0, 0]


def test_slices_that_were_quick_because_they_were_cached_prove_nothing():
    server = Server().follow()
    server.answer("first", chat(("common", 100_000)), new_s=4)
    server.answer("fork", chat(("common", 100_000), ("more", 50)))
    server.ask("huge", chat(("text", 150_000)), new_s=8)
    server.wait(1)
    assert took_s(server.answer("small", chat(("hello", 50)), floor_s=0)) < 1


@pytest.mark.parametrize("yielding", [0, 1])
def test_slices_yield_to_a_young_turn_that_would_fall_behind(yielding):
    server = Server(options={"yielding": yielding}).follow()
    server.ask("huge", chat(("text", 200_000)), new_s=14)
    server.wait(1)
    timing = server.answer("small", chat(("hello", 50)), 200, floor_s=0)
    assert (took_s(timing) < 5 * server.engine.spec.alone_s(50, 50, 200)) == yielding


@pytest.mark.parametrize(("tokens", "new_s", "most_s"), [(600, 0, 1.5), (60_000, 3, 120)])
def test_no_step_yields_for_ever(tokens, new_s, most_s):
    server, late = Server().follow(), {"floor_s": 0, "age_s": 100}
    server.ask("first", chat(("hello", 50)), 400, **late)
    job = server.ask("old", chat(("text", tokens)), new_s=new_s)
    while server.now < most_s:
        server.ask(f"{server.now}", chat(("hello", 50)), 400, **late)
        server.wait(0.5)
    assert server.timings[job].queued_s > 0.3


def test_turns_of_one_age_do_not_yield_to_each_other():
    server = Server(slots=256).follow()
    jobs = [server.ask(f"{n}", chat((n, 500)), floor_s=0.01) for n in range(150)]
    assert not any(server.timing(job).queued_s for job in jobs)


def test_priorities_starve_nobody_in_an_engine_that_is_out_of_memory():
    server = Server(cache_tokens=50_000, options={"slicing": 0}).follow()
    for n in range(400):
        while len(server.replies) < 12:
            server.ask(f"{n} {len(server.replies)}", chat(((n, len(server.replies)), 9000)), 200, 0)
        if n == 0:
            job = server.ask("old", chat(("old", 9000)))
        server.wait(0.1)
    assert job in server.timings


@pytest.mark.parametrize(("stall", "ordered"), [(0.0, True), (1.0, False)])
def test_a_small_prefill_gets_priority_only_where_prefills_queue_apart(stall, ordered):
    server = Server("lane")
    plan = PoolPlan(Costs(0.0055, prefill_s_per_k=0.05, stall=stall))
    server.scheduler.on_directive(Directive(pools={"model": plan}), 0.0)
    large, small = (server.ask(name, chat((name, n))) for name, n in [("a", 3000), ("b", 50)])
    assert (small.engine_priority < large.engine_priority) is ordered


def test_nobody_yields_to_a_young_turn_whose_tokens_come_in_time():
    server = Server().follow()
    server.ask("young", chat(("hello", 50)), 2000, floor_s=0)
    server.wait(3)
    assert not server.answer("old", chat(("text", 3000))).queued_s


def test_slicing_stops_if_the_engine_keeps_nothing():
    server = Server().follow()
    submit = server.engine.submit
    server.engine.submit = lambda *args: (server.engine.drop_cache(), submit(*args))
    server.answer("huge", chat(("text", 200_000)), new_s=14)
    assert server.warms == 2


def test_a_fork_of_a_long_chat_is_soon_seen_to_be_cached():
    server, transcript = Server().follow(), chat(*((n, 5000) for n in range(40)))
    server.answer("trunk", transcript.prefix(40), new_s=14)
    cold, server.warms = server.warms, 0
    server.answer("fork", transcript, new_s=14)
    assert server.warms <= 4 < 15 < cold


def test_an_engine_with_no_known_cache_gets_no_extra_requests():
    server = Server(stated=0).follow()
    for n in range(12):
        server.answer(f"{n}", chat((n, 100_000)), new_s=4)
    assert server.warms == 0


@pytest.mark.parametrize("engine", ["batched", "lane"])
@pytest.mark.parametrize("kept", [0, 1])
def test_a_context_that_is_expected_back_outlives_newer_ones(engine, kept):
    server = Server(engine, {"lifetime": kept, "refreshing": kept}, cache_tokens=400_000)
    server.answer("back", transcript := chat(("task", 20_000)))
    server.advise("back", 0.1)
    for n in range(120):
        server.answer(f"{n}", chat((n, 8000)))
        server.advise(f"{n}", 1e-4)
    transcript.append(message("more", 10))
    assert (took_s(server.answer("back", transcript, 2)) < 0.1) == kept


@pytest.mark.parametrize("reply", ["reworded", "dropped"])
def test_a_reply_that_comes_back_changed_does_not_mean_a_lost_cache(reply):
    server, chats = Server().follow(), {f"{n}": chat((n, 30_000)) for n in range(4)}
    for name, transcript in chats.items():
        server.answer(name, transcript.prefix(1), 6000, new_s=3)
    warms = server.warms
    for name, transcript in reversed(chats.items()):
        transcript.append(message(reply, 1000 if reply == "reworded" else 10))
        server.answer(name, transcript)
    assert server.warms == warms and server.load.cache_k == (1 << 20) / 1000


def test_two_misses_and_no_hit_show_that_the_other_contexts_are_lost_too():
    server, chats = Server().follow(), {f"{n}": chat((n, 80_000)) for n in range(5)}
    for name, transcript in chats.items():
        server.answer(name, transcript)
    server.engine.drop_cache()
    waits = [server.answer(name, chats[name]).queued_s > 0 for name in "43201"]
    assert waits == [False, False, True, True, True]


def test_steps_that_were_sent_to_an_emptied_cache_count_in_its_backlog():
    server, chats = Server("lane").follow(), {f"{n}": chat((n, 40_000)) for n in range(12)}
    for name, transcript in chats.items():
        server.answer(name, transcript)
    server.engine.drop_cache()
    jobs = [server.ask(*each) for each in chats.items()]
    server.timing(jobs[1])
    server.wait(0.3)
    assert server.load.backlog_s > 3


def test_a_cache_that_is_larger_than_it_says_is_found_out():
    server, chats = Server(stated=100_000), {f"{n}": chat((n, 20_000)) for n in range(12)}
    for _ in range(12):
        for name, transcript in chats.items():
            server.answer(name, transcript)
    assert server.load.cache_k > 220


@pytest.mark.parametrize(
    ("trouble", "tokens", "moves"),
    [("", 600, 0), ("full", 600, 1), ("slow", 600, 1), ("slow", 100_000, 0), ("lost", 100_000, 1)],
)
def test_a_badly_placed_step_is_offered_to_a_peer_and_kept_if_declined(trouble, tokens, moves):
    server = Server(slots=2, cache_tokens=250_000, options={"refreshing": 0})
    server.answer("chat", transcript := chat(("task", tokens)))
    server.answer("other", chat(("other", 245_000 if trouble == "lost" else 10)))
    for n in range(1 + (trouble == "full")):
        server.ask(f"{n}", chat(("other", 245_000 if trouble == "lost" else 10)), 3000)
    server.follow(slow={"m": 3.0} if trouble == "slow" else {})
    server.peers = {"peer": Load("peer")}
    server.wait(1)
    job = server.ask("chat", transcript)
    assert server.offered == [(job, "peer")] * moves
    if moves:
        server.replies[job] = 5
        server.scheduler.enqueue(job, server.now)
        server.poll()
    server.peers = {}
    assert server.timing(job) and len(server.offered) == moves


def test_a_backlog_of_cold_jobs_spreads_to_a_peer_that_comes_back():
    server = Server().follow()
    for n in range(12):
        server.ask(f"{n}", chat((n, 60_000)))
    server.peers = {"peer": Load("peer")}
    server.wait(3)
    assert len(server.offered) >= 4


@pytest.mark.parametrize("seed", range(24))
def test_any_order_of_events_keeps_the_books_and_ends_every_job(seed):
    rng, chats = Random(seed), {}
    sizes = {"cache_tokens": 100_000, "slots": rng.choice([1, 3, 16])}
    server = Server(["lane", "batched"][seed % 2], told=seed % 3 > 0, **sizes).follow()
    for step in range(400):
        name, draw = f"chat {rng.randrange(12)}", rng.random()
        if name not in chats or chats[name].sizes[-1] > 120_000:
            chats[name] = chat(("system", 1500), (rng.randrange(3), 1200), (step, 300))
        if draw < 0.45:
            keep = len(chats[name]) if rng.random() < 0.8 else rng.randint(0, len(chats[name]))
            chats[name] = chats[name].prefix(keep)
            chats[name].append(message(step, rng.choice([10, 600, 25_000])))
            server.ask(name, chats[name], rng.choice([2, 30, 300]), rng.choice([0, 5, 100]))
        elif draw < 0.6:
            server.advise(name, rng.choice([None, 1e-4, 0.02, 0.5]))
        elif draw < 0.68 and server.replies:
            server.cancel(rng.choice(list(server.replies)))
        elif draw < 0.7:
            server.engine.drop_cache()
            server.peers = rng.choice([{}, {"peer": Load("peer")}])
        else:
            server.wait(rng.choice([0.01, 0.3, 4]))
        server.scheduler.check_invariants()
    server.wait(400)
    assert not server.replies
    for name in chats:
        server.advise(name, None)
    server.wait(5)
    load = server.load
    assert (load.running, load.queued, load.contexts, server.running) == (0, 0, 0, {})
    assert (load.backlog_s, load.decode_s) == pytest.approx((0, 0), abs=1e-6)
