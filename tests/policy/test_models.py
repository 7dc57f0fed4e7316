"""A model server's scheduler, against the stand-in's core."""

from random import Random

import pytest

from stoker.protocol.signals import Instance, Load
from tests.policy.rig import AWARE, Host, Server, chat, message, setting


def trained(**options):
    server = Server(**options)
    server.train()
    return server


def test_speeds_are_learnt_from_replies():
    load = trained().load
    assert load.prefill_s_per_byte == pytest.approx(1 / 80_000, rel=0.2)
    assert load.pace == pytest.approx(0.012, rel=0.1)


@pytest.mark.parametrize(("slicing", "late"), [(1, False), (0, True)])
def test_a_huge_prompt_in_slices_does_not_delay_a_small_one(slicing, late):
    server = trained(slicing=slicing)
    huge = server.ask("huge", chat(("huge", 100_000)))
    server.wait(0.5)
    assert (server.answer("small", chat(("small", 100))).service_s > 3 * 0.245) is late
    server.wait(7)
    assert server.results[huge].timing.service_s < 6.5


def test_where_cold_short_steps_are_common_each_sends_its_last_part_whole():
    server, cached = trained(), []
    for n in range(60):
        server.answer(f"usual {n}", chat((f"usual {n}", 100)), 100)
    for n in range(8):
        cached.append(server.answer(f"cold {n}", chat((f"cold {n}", 16_000)), 10).cached_tokens)
    assert cached[0] > 12_000 and cached[-1] < 9000


def test_a_cold_job_that_is_late_already_lets_a_newer_one_pass():
    server = trained()
    first = server.ask("first", chat(("first", 60_000)))
    server.wait(2)
    second = server.ask("second", chat(("second", 30_000)))
    server.wait(5)
    assert list(server.results)[-2:] == [second, first]


def test_the_step_that_a_whole_turn_waits_for_passes_a_backlog():
    host = Host()
    root = host.agent()
    steps = [host.call(host.agent(root.turn, root)) for _ in range(3)]
    assert steps[0].notes.priority < steps[1].notes.priority < steps[2].notes.priority == 0
    server = trained()
    for n in range(12):
        server.ask(f"cold {n}", chat((f"cold {n}", 40_000)))
    last = server.ask("last", chat(("last", 60_000)), priority=steps[0].notes.priority)
    server.wait(5)
    assert last in server.results


@pytest.mark.parametrize(("rank", "forgets"), [(0.1, True), (0.001, False)])
def test_misses_of_contexts_that_were_next_to_go_do_not_mean_a_lost_cache(rank, forgets):
    server = trained(cache_tokens=120_000, rewarming=0, slicing=0)
    crowd(server, 0.001)
    chats = {name: chat((name, 8000)) for name in ("one", "two", "three")}
    for name, each in chats.items():
        server.answer(name, each)
        server.advise(name, each, rank)
    server.wait(3)
    server.engine.drop_cache()
    for name, each in chats.items():
        server.answer(name, each)
    assert (server.scheduler._mirror.used < 40_000) is forgets


def test_a_backlog_of_cold_jobs_spreads_to_a_peer_that_comes_back():
    server = trained()
    for n in range(12):
        server.ask(f"cold {n}", chat((f"cold {n}", 40_000)))
    server.peers = {"back": Load("back")}
    server.wait(2)
    assert len(server.offered) >= 5


def test_slicing_stops_if_the_engine_keeps_nothing():
    server = trained()
    job = server.ask("huge", chat(("huge", 100_000)))
    root = server.engine.cache.root
    server.engine.cache.longest_prefix = lambda names, count, known=None: known or root
    server.warms = 0
    server.wait(8)
    assert job in server.results
    assert server.warms <= 5


def test_an_engine_with_no_known_cache_gets_no_extra_requests():
    server = trained(told=False, cache_tokens=120_000)
    server.answer("huge", chat(("huge", 100_000)))
    crowd(server, 0.5)
    assert server.warms == 0


def crowd(server, rank):
    """Pass twice the cache's size through it."""
    for n in range(60):
        other = chat((f"other {n}", 4000))
        server.answer(f"other {n}", other)
        server.advise(f"other {n}", other, rank)


@pytest.mark.parametrize("hints", [True, False])
@pytest.mark.parametrize("lifetime", [1, 0])
def test_a_context_that_is_expected_back_outlives_newer_ones(hints, lifetime):
    options = {"lifetime": lifetime, "refreshing": lifetime, "rewarming": 0, "slicing": 0}
    server = trained(hints=hints, cache_tokens=120_000, **options)
    mine = chat(("mine", 8000))
    server.answer("mine", mine)
    server.advise("mine", mine, 0.1)
    crowd(server, 0.001)
    mine.append(message("more", 100))
    assert server.answer("mine", mine).cached_tokens == (7680 if lifetime else 0)


@pytest.mark.parametrize("rewarming", [1, 0])
def test_a_lost_context_is_warmed_before_it_is_needed(rewarming):
    server = trained(cache_tokens=120_000, rewarming=rewarming, slicing=0)
    mine = chat(("mine", 8000))
    server.answer("mine", mine)
    server.advise("mine", mine, 0.0001)
    crowd(server, 0.001)
    server.advise("mine", mine, 0.1)
    server.wait(3)
    mine.append(message("more", 100))
    timing = server.answer("mine", mine)
    assert timing.cached_tokens == (7680 if rewarming else 0)
    assert timing.recompute_s == pytest.approx(0 if rewarming else 0.4, abs=0.1)


def test_predicted_and_observed_hits_part_when_the_engine_forgets():
    server, mine = Server(slicing=0), chat(("mine", 8000))
    for _ in range(10):
        server.answer("mine", mine)
        server.engine.drop_cache()
    assert server.load.hit_rate_predicted > 0.8
    assert server.load.hit_rate_observed == 0


def test_when_the_engine_loses_its_cache_the_contexts_still_away_are_warmed_again():
    server, chats = trained(), {f"chat {n}": chat((n, 8000)) for n in range(6)}
    for name, each in chats.items():
        server.answer(name, each)
        server.advise(name, each, 0.05)
    server.wait(1)
    server.engine.drop_cache()
    hits = []
    for name, each in chats.items():
        each.append(message("more", 100))
        hits.append(server.answer(name, each).recompute_s == 0)
        server.wait(3)
    assert hits == [False, False, True, True, True, True]


def test_steps_sent_before_a_lost_cache_was_noticed_count_as_cold_and_let_warm_ones_pass():
    server, chats = trained(slots=64), {f"chat {n}": chat((n, 16_000)) for n in range(12)}
    for name, each in chats.items():
        server.answer(name, each)
        server.advise(name, each, 0.05)
    server.wait(1)
    server.engine.drop_cache()
    for name, each in chats.items():
        each.append(message("more", 100))
        server.ask(name, each)
    server.wait(2.5)
    assert server.load.backlog_s > 6
    assert server.answer("small", chat(("small", 100))).service_s < 1.5


def test_a_full_server_offers_a_cold_job_to_an_idle_peer_and_keeps_it_if_declined():
    server = trained(slots=2)
    server.peers = {"idle": Load("idle"), "busy": Load("busy", running=2, queued=5)}
    for n in range(4):
        job = server.ask(f"chat {n}", chat((n, 500)), 200)
    assert server.offered == [(job, "idle")]
    server.replies[job] = 10
    server.scheduler.enqueue(job, server.now)
    server.wait(5)
    assert job in server.results


@pytest.mark.parametrize("seed", range(24))
def test_any_order_of_events_keeps_the_books_and_ends_every_job(seed):
    rng = Random(seed)
    server = Server(seed % 2 == 0, 100_000, rng.choice([1, 3, 16]), told=seed % 3 > 0)
    chats = {}
    for step in range(400):
        name, draw = f"chat {rng.randrange(12)}", rng.random()
        if name not in chats or chats[name].sizes[-1] > 120_000:
            chats[name] = chat(("system", 1500), (rng.randrange(3), 1200), (step, 300))
        if draw < 0.45:
            keep = len(chats[name]) if rng.random() < 0.8 else rng.randint(0, len(chats[name]))
            chats[name] = chats[name].prefix(keep)
            chats[name].append(message(step, rng.choice([10, 600, 12_000])))
            server.ask(name, chats[name], rng.choice([2, 30, 300]))
        elif draw < 0.6:
            server.advise(name, chats[name], rng.choice([None, 1e-4, 0.02, 0.5]))
        elif draw < 0.68 and server.replies:
            server.cancel(rng.choice(list(server.replies)))
        elif draw < 0.7:
            server.engine.drop_cache()
            server.peers = rng.choice([{}, {"peer": Load("peer")}])
        else:
            server.wait(rng.choice([0.01, 0.3, 4]))
    server.wait(400)
    assert not server.replies
    for name in chats:
        server.advise(name, None)
    server.wait(5)
    assert (server.load.running, server.load.queued) == (0, 0)
    assert server.load.contexts == pytest.approx(0, abs=1e-6)
    assert server.load.backlog_s == pytest.approx(0, abs=1e-6)


@pytest.mark.parametrize("tiered", [True, False])
def test_evicted_contexts_are_warmed_again_only_if_the_engine_has_really_lost_them(tiered):
    """Its cache holds five of the twelve. With a second tier, it still has them all."""
    server = Server(hints=False, cache_tokens=1 << 22 if tiered else 100_000)
    server.scheduler = AWARE.scheduler(Instance("m", "model", 16, 100_000, 512), setting())
    server.train()
    chats = {f"chat {n}": chat((f"brief {n}", 20_000)) for n in range(12)}
    for _ in range(3):
        warms = server.warms
        for name, transcript in chats.items():
            transcript.append(message("more", 20))
            server.answer(name, transcript)
    assert (server.warms == warms) is tiered


@pytest.mark.parametrize("told", [True, False])
def test_the_load_shows_the_cache_that_running_requests_hold_with_a_shared_prefix_once(told):
    server = Server(cache_tokens=100_000, told=told)
    for n in range(4):
        server.ask(f"chat {n}", chat(("system", 20_000), (n, 10_000)), reply_tokens=10_000)
    server.wait(30)
    assert server.load.cache_in_use == pytest.approx(0.6 * told, abs=0.03)
