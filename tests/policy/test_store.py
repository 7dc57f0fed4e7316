"""What the servers of a pool with a shared store do with its contexts, and with priced steps."""

import pytest
from msgspec.structs import replace

from stoker.policy.default.models import PASS_ON_S, WHOLE_S
from stoker.policy.default.store import AGE_MIN_S, StorePlan
from stoker.protocol.signals import UNLIMITED, Load, Outlook, PoolPlan
from tests.policy.hosts import Host
from tests.policy.rig import ok
from tests.policy.server import Server, chat, message
from tests.policy.test_prices import WATCHED, play

SHARED = {"priced": True, "shared": True, "price": 100.0, "slowness": 4.0}


def ask(server, name, tokens, reply_tokens=20, age_s=100.0, **outlook):
    outlook = Outlook(100.0, 0.0, 0.5, quoted=UNLIMITED, **outlook)
    prompt = chat((name, tokens), ("task", 10))
    return server.ask(name, prompt, reply_tokens, age_s=age_s, path_s=100.0, outlook=outlook)


def follow(store, seconds, at_s, **load):
    plan = PoolPlan()
    for n in range(seconds):
        store.update(plan, [Load("a", cache_k=1000, **load), Load("b", cache_k=1000)], at_s + n)
    return plan


def test_a_stores_age_of_eviction_follows_the_whole_pools_contexts():
    store = StorePlan(0.0)
    assert follow(store, 300, 0, stored_k=1900).store_age_s == UNLIMITED, "one may have most"
    full = follow(store, 20, 300, stored_k=2100).store_age_s
    assert AGE_MIN_S < full < 300
    assert follow(store, 20, 320, stored_k=1000).store_age_s == pytest.approx(full + 20)


def test_only_the_most_valuable_contexts_are_kept_once_they_would_fill_the_store():
    store = StorePlan(0.0)
    least = follow(store, 30, 0, kept_k=1000).least_worth
    assert follow(store, 30, 30, kept_k=1900).least_worth > 100 * least


@pytest.mark.parametrize(("rank", "refreshes"), [(0.01, 2), (1e-9, 0)])
def test_a_valuable_context_is_refreshed_by_the_stores_age_however_roomy_its_server(
    rank, refreshes
):
    server = Server(host_cache_tokens=1 << 24).follow(**SHARED, store_age_s=100, least_worth=1e-10)
    server.timing(ask(server, "chat", 5000))
    server.advise("chat", rank)
    server.wait(160)
    assert server.warms == refreshes
    assert server.load.stored_k == pytest.approx(5 * bool(refreshes), abs=0.1)


def test_a_lost_context_does_not_keep_its_text():
    server = Server(cache_tokens=20_000, options={"refreshing": 0}).follow()
    for n in range(20):
        server.answer(f"{n}", chat((n, 5000)))
    contexts = server.scheduler._cache._chats.values()
    assert sum(context.transcript is not None for context in contexts) <= 5


def test_one_slice_shows_that_the_store_has_all_of_a_context():
    server = Server().follow(**SHARED)
    server.answer("elsewhere", chat(("chat", 200_000), ("task", 10)))
    server.scheduler = Server().follow(**SHARED).scheduler
    before = server.warms
    server.timing(ask(server, "chat", 200_000, known_k=200.0))
    assert server.warms == before + 1


def test_no_priced_prompt_is_sliced_for_long():
    server = Server().follow(**SHARED)
    outlook = Outlook(100.0, 0.0, 0.5, quoted=UNLIMITED)
    job = server.ask("chat", chat(("cold", 480_000)), new_s=70.0, outlook=outlook)
    assert WHOLE_S < server.timing(job).queued_s < WHOLE_S + 5


def test_a_cheap_step_that_waits_for_a_slot_goes_to_a_peer_that_has_one():
    server = Server(slots=4).follow(**SHARED)
    for n in range(5):
        last = ask(server, f"{n}", 100, reply_tokens=350)
    server.peers = {"dear": Load("dear", 1, price=1e6), "full": Load("full", 4)}
    server.wait(PASS_ON_S + 0.5)
    assert server.offered == [(last, "dear")]


@pytest.mark.parametrize(("age_s", "moves"), [(1000.0, True), (1.0, False)])
def test_a_long_reply_that_has_no_slack_leaves_a_crowded_batch(age_s, moves):
    server = Server(slots=64).follow(**SHARED)
    for n in range(40):
        ask(server, f"{n}", 20_000, reply_tokens=3000, age_s=1.0, stored_k=20.0)
    job = ask(server, "long", 20_000, reply_tokens=3000, age_s=age_s, stored_k=20.0)
    server.peers = {"light": Load("light", 8, decode_s=0.002, price=300.0)}
    server.wait(40)
    assert set(server.offered) == ({(job, "light")} if moves else set())


def test_siblings_go_where_their_prefix_is_being_read():
    host, steps = Host(models=16), []
    host.limit(1000, "model", **SHARED)
    for sibling in range(4):
        for n in range(16):
            host.dispatcher.on_load(Load(f"m{n}", 40, decode_s=0.02, price=3000.0), 0.0)
        prompt = chat(("system", 100), ("tenant", 20_000), (sibling, 100))
        steps.append(host.call(host.agent(), transcript=prompt))
    assert len({step.instance for step in steps}) == 1
    for step in steps:
        host.finish(step)
    assert not host.dispatcher._placement.readers._counts


def test_idle_users_contexts_outlast_ended_chats_even_if_no_size_is_stated(tmp_path, monkeypatch):
    sets = "models.host_cache_shared=true", "models.host_cache_tokens=200_000"
    sets += "models.cache_tokens=100_000", "load.think_s={mean=40}", "load.sessions=50"
    assert play(tmp_path, *sets)["prefill_ratio"] < 1.02  # With no refreshes it is 1.13.
    scheduler = WATCHED.scheduler
    monkeypatch.setattr(
        WATCHED,
        "scheduler",
        lambda it, setting: scheduler(replace(it, host_cache_tokens=0), setting),
    )
    assert play(tmp_path, *sets)["prefill_ratio"] < 1.08


def test_a_store_is_looked_for_among_chats_whose_agents_each_make_one_call():
    host, homes = Host(), set()
    host.limit(1000, "model", probed=True)
    transcript, home = chat(("system", 100), ("first", 4000)), None
    for n in range(10):
        step = host.call(agent := host.agent(), transcript=transcript, home=home)
        timing = {"prompt_tokens": 4100 + 2000 * n, "cached_tokens": 2000 * n}
        host.dispatcher.step_ended(step, ok(1.0, step.instance, **timing), host.now)
        host.end(agent)
        homes.add(home := step.instance)
        transcript.append(message(n, 2000))
    assert len(homes) > 1
