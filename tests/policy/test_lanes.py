"""Servers whose prefill has a lane of its own, when their caches cannot hold every context."""

import pytest

from stoker.bench.harness import run_job
from stoker.bench.runs import make_job
from stoker.policy.default.fit import Engine
from stoker.policy.default.moves import better_peer
from stoker.policy.default.pacing import IN_ORDER_S, PASSING_TRIES, Pacer
from stoker.protocol.costs import Costs
from stoker.protocol.signals import Directive, Load, PoolPlan
from tests.policy.hosts import Host
from tests.policy.rig import chat as host_chat
from tests.policy.rig import ok
from tests.policy.server import Server, chat

LANE = Costs(0.012, 1e-6, 1e-7, prefill_s_per_k=0.05, prefill_s_per_k2=1e-6, stall=0.05)


def bench(folder, name, sets, seed):
    job = make_job(name, sets, scale=0.01, seed=seed, rig=True)
    return run_job(job, folder, lambda line: None, False)


def production(folder, sessions):
    """Its servers are as far from their controllers as they can be on busy machines."""
    times = ["run.warmup_s=450", "run.measure_s=450", "run.drain_s=0", "load.bursts=[]"]
    sets = [*times, f"load.sessions={sessions}", "cluster.engine_trip_ms=100"]
    return bench(folder, "production", sets, 7003)


@pytest.mark.timeout(900)
def test_a_fleet_with_full_caches_and_distant_servers_holds_and_refuses_nobody(tmp_path):
    report = production(tmp_path, 42_000)
    assert report["prefill_ratio"] > 1.3, "many contexts are computed again"
    assert report["turns"]["refusals"] == 0 and report["longest_stall_s"] < 30
    assert report["slowdown"]["p99"] < 1.1


@pytest.mark.timeout(900)
def test_short_steps_stay_prompt_on_launch_day(tmp_path):
    assert bench(tmp_path, "launch-day", ["run.drain_s=600"], 902)["short_steps"]["p99"] <= 3


def test_several_slices_wait_in_a_lane_and_a_warm_step_passes_them():
    server = Server("lane", retention_hints=False)
    server.scheduler.on_directive(Directive(pools={"model": PoolPlan(LANE)}), 0.0)
    cold = server.ask("cold", chat(("history", 60_000)))
    assert server.warms == 3
    assert server.answer("brief", chat(("hello", 100)), 5).service_s < 0.25
    assert server.timing(cold).queued_s < 3.0, "the lane was never idle"
    server.scheduler.check_invariants()


@pytest.mark.parametrize(("kept_s", "peer"), [(0.1, "idle"), (0.6, None)])
def test_a_lost_context_goes_to_an_idle_lane_unless_much_of_it_is_left(kept_s, peer):
    mine, idle = Load("mine", backlog_s=1.0), Load("idle")
    assert better_peer(mine, [idle], PoolPlan(LANE, paced=False), 64, kept_s) == peer


def test_only_agents_that_have_likely_lost_their_contexts_pause_for_full_lanes():
    host = Host()

    def lanes(fill):
        host.limit(1000, "model", costs=LANE, cached=True, lane_fill=fill)

    def waiting(seconds):
        agent = host.agent()
        host.finish(model := host.call(agent, transcript=host_chat(("task", 20_000))))
        return agent, model, host.call(agent, "tests"), ok(seconds)

    lanes(0.1)
    for seconds, warmed_s in [(60, 1.0), (10, 0.0)] * 5:
        agent, model, tool, _ = waiting(seconds)
        host.finish(tool, seconds)
        step = host.call(agent, transcript=model.transcript, home=model.instance)
        result = ok(1.0, prompt_tokens=20_000, cached_tokens=19_000)
        result.timing.warmed_s = warmed_s
        host.dispatcher.step_ended(step, result, host.now)

    def pauses(seconds, fill):
        _, _, tool, result = waiting(seconds)
        host.now += seconds
        lanes(fill)
        return host.dispatcher.holds_result(tool, result, host.now) and tool

    assert not pauses(60, 0.5)
    assert not pauses(10, 1.2)
    tool = pauses(60, 1.2)
    assert tool
    assert not host.dispatcher.released(host.now)
    lanes(0.5)
    assert host.dispatcher.released(host.now) == [tool]


@pytest.mark.parametrize(("passed", "window"), [(True, 3), (False, 1)])
def test_an_engine_that_ignores_priorities_gets_one_slice_at_a_time(passed, window):
    (engine := Engine()).fit.follow(LANE)
    pacer = Pacer(engine, 1000, yields=False)
    for _ in range(PASSING_TRIES):
        pacer.refreshed(passed, 0.0)
    assert (pacer.window(1.0), pacer.window(IN_ORDER_S + 1)) == (window, 3)


@pytest.mark.timeout(900)
def test_users_short_steps_stay_prompt_beside_wide_batch_jobs(tmp_path):
    times = ["run.warmup_s=200", "run.measure_s=200", "run.drain_s=150"]
    job = make_job("noisy-tenant", times, sim=True, scale=0.003)
    report = run_job(job, tmp_path / "out", lambda line: None, False)
    assert report["short_steps"]["by_kind"]["coding"]["p99"] <= 3


@pytest.mark.timeout(900)
def test_a_flooding_tenant_does_not_keep_the_lanes_full(tmp_path):
    times = ["run.warmup_s=600", "run.measure_s=600", "run.drain_s=0"]
    report = bench(tmp_path, "noisy-tenant", times, 9102)
    assert report["resources"]["prefill"]["used"] < 0.8
    assert report["short_steps"]["by_kind"]["coding"]["p99"] <= 3
