"""Prices: what a step is worth, where it goes, and how a shared store is found."""

import pytest

from stoker.bench.harness import run_job
from stoker.bench.kit import MODEL_POOL
from stoker.bench.runs import make_job
from stoker.policy.default.policy import TwoLevelPolicy
from stoker.policy.default.prices import Quote, need_of, price_of
from stoker.policy.default.store import StoreWatch
from stoker.protocol.outcomes import Timing
from stoker.protocol.signals import Hint, Instance, Load, Outlook, PoolPlan
from tests.bench.tiny import BATCHED, write_tiny

PLAN = PoolPlan(goal=3.0, slowness=5.0, price=100.0, priced=True, shared=True)
SERVER = Instance("server", "model", 64, 1_000_000, 512)


def hint(path_s=100.0, age_s=200.0, floor_s=100.0, width=1, weight=1.0):
    outlook = Outlook(floor_s, 0.0, 0.5, weight)
    return Hint(age_s=age_s, path_s=path_s, width=width, outlook=outlook)


def price(tokens=0.0, waited_s=0.0, **fields):
    return price_of(hint(**fields), PLAN, 20.0, tokens, waited_s)


def test_a_step_is_dearer_the_less_slack_its_turn_has():
    assert price(age_s=100) < price(age_s=300) < price(age_s=380)
    assert price(age_s=1e4) == price(age_s=1e9), "one late turn cannot buy the whole fleet"


def test_an_agent_is_cheap_while_a_sibling_has_a_longer_path():
    assert price(age_s=380, floor_s=300) < price(age_s=380) / 10
    assert price(width=9) == pytest.approx(price() / 3)


def test_a_brief_turn_and_a_heavy_tenant_are_dear():
    assert price(path_s=1, floor_s=1, age_s=2) > 10 * price()
    assert price(weight=4) == pytest.approx(4 * price())


def test_a_slow_reply_grows_dearer_as_it_runs():
    assert price(tokens=10_000, waited_s=600) > 5 * price()


def choose(step, plan=PLAN, **loads):
    need = need_of(step, plan, 20.0, 0.0)
    quotes = {name: Quote(SERVER, Load(name, **load), plan) for name, load in loads.items()}
    return min(quotes, key=lambda name: quotes[name].cost(need, 0.0, 0.0))


LIGHT = {"running": 10, "decode_s": 0.003, "price": 500.0}
CROWDED = {"running": 60, "decode_s": 0.018, "price": 200.0}


def test_dear_steps_gather_on_a_light_server_and_cheap_ones_keep_away():
    assert choose(hint(age_s=1000), light=LIGHT, crowded=CROWDED) == "light"
    assert choose(hint(age_s=100), light=LIGHT, crowded=CROWDED) == "crowded"


@pytest.mark.parametrize("full", [{"queued": 30}, {"memory_fill": 1.4}, {"backlog_s": 10.0}])
def test_a_cheap_step_does_not_wait_for_slots_memory_or_prefill(full):
    assert choose(hint(age_s=100), light=LIGHT, crowded=CROWDED | full) == "light"


def test_a_probe_needs_text_that_only_one_server_has_had():
    watch = StoreWatch()

    def answered(chat, cached_tokens, moved=False):
        watch.answered(chat, Timing(prompt_tokens=9000, cached_tokens=cached_tokens), moved, 512, 0)

    answered("old", 8704)
    answered("a", 7000)
    answered("b", 7000)
    assert not watch.probes("unseen", 0.1, 10, 1.0)
    assert not watch.probes("old", 0.1, 10, 1.0)
    assert not watch.probes("a", 30.0, 10, 1.0), "a miss would take too long"
    assert watch.probes("a", 0.5, 10, 1.0)
    assert not watch.probes("b", 0.5, 10, 40.0), "misses may take a thousandth of the time"
    answered("a", 7000, moved=True)
    assert (watch.moves, watch.found) == (1, 0), "any server may have a common prefix"
    answered("b", 8704, moved=True)
    assert watch.found == 1


class Watched(TwoLevelPolicy):
    def planner(self, setting):
        planner, self.plans = super().planner(setting), []
        plan = planner.plan

        def watched(*args):
            directive = plan(*args)
            self.plans += filter(None, [directive.pools.get(MODEL_POOL)])
            return directive

        planner.plan = watched
        return planner


WATCHED = Watched()
QUICK = (
    "models.prefill_ms_per_k=10 models.prefill_ms_per_k_per_k=1 models.decode_ms_per_k_context=0.3"
)
BUSY = [
    BATCHED, *QUICK.split(), "models.instances=4", "models.slots=12", "sandboxes.slots=100",
    "models.host_cache_tokens=2_000_000", "load.sessions=40", "load.turns=50",
    "load.think_s={mean=20}", "kinds.0.steps={min=4,max=10}", "kinds.0.output_tokens={mean=100}",
    "kinds.0.tools.tests.seconds={median=4,sigma=0.5}", "kinds.0.tools.tests.session_sigma=1.2",
    "run={warmup_s=300,measure_s=300,drain_s=100}",
]  # fmt: skip


def play(folder, *sets):
    job = make_job(write_tiny(folder), [*BUSY, *sets], policy=f"{__name__}:WATCHED", rig=True)
    return run_job(job, folder, lambda line: None)


def test_a_shared_store_is_found_and_prices_then_shorten_the_slowest_turns(tmp_path):
    shared = "models.host_cache_shared=true"
    without = play(tmp_path, shared, "cluster.policy_options.prices=0")
    priced = play(tmp_path, shared, "cluster.policy_options.prices=1")
    assert all(plan.shared for plan in WATCHED.plans[1200:])
    assert priced["slowdown"]["p99"] < 0.9 * without["slowdown"]["p99"]
    assert priced["turns_per_hour"] > 0.95 * without["turns_per_hour"]


def test_tiers_that_are_not_shared_are_not_taken_for_a_store(tmp_path):
    play(tmp_path, "cluster.policy_options.prices=1")
    assert any(plan.probed for plan in WATCHED.plans)
    assert not any(plan.shared for plan in WATCHED.plans)


@pytest.mark.parametrize(("sessions", "priced"), [(40, True), (200, False)])
def test_a_pool_with_no_store_has_prices_unless_a_crowd_waits(tmp_path, sessions, priced):
    play(tmp_path, f"load.sessions={sessions}")
    plans = WATCHED.plans[1600:]
    assert sum(plan.priced == priced for plan in plans) > 0.9 * len(plans)
