"""Short steps that are still late, though the fleet has room for them."""

import asyncio

import pytest

from benchmarks import crowds
from stoker import sim
from stoker.bench.harness import run_job
from stoker.bench.runs import make_job
from tests.policy.hosts import Host
from tests.policy.office import in_office
from tests.policy.test_lanes import production
from tests.policy.test_overload import stalled_crowd
from tests.policy.test_pauses import in_full_sandboxes
from tests.policy.test_slots import fan_out_beside_users

LONG_CONTEXTS = """
name = "long-contexts"
seed = 1
run = { warmup_s = 40, measure_s = 30, drain_s = 200 }
sandboxes = { instances = 1, slots = 200 }
cluster = { hosts = 1 }

[[kinds]]
name = "coding"
share = 1
system_tokens = 1000
brief_tokens = 500
task_tokens = 20_000
agents = 2
steps = 40
loop = ["model", "tests"]
output_tokens = 100
tools.tests = { seconds = 3, result_tokens = 100 }
"""
TOO_MANY_CONTEXTS = """
[load]
sessions = 12
turns = 1
think_s = 5

[models]
instances = 1
slots = 64
block_tokens = 256
cache_tokens = 250_000
engine = "batched"
step_ms = 5.5
decode_ms_per_running = 0.095
decode_ms_per_k_context = 0.0114
prefill_ms_per_k = 9.3
prefill_ms_per_k_per_k = 0.59
"""
A_FIFTH_LOST = """
[load]
sessions = 40
turns = 1
think_s = 5

[models]
instances = 5
slots = 64
block_tokens = 256
cache_tokens = 1_000_000
prefill_tokens_per_s = 20_000
decode_ms_per_token = 10

[[faults]]
at_s = 50
do = "drop-cache"
target = "model"
count = 0.2
"""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("the turns that the door admits can be too many for 4 slots")
def test_short_steps_stay_prompt_when_a_crowd_comes_to_four_slots():
    case = crowds.Case(sandboxes=1, slots=4, hosts=1, users=30)

    async def p99(seed):
        return (await crowds.Crowd(case, seed).play()).p99

    assert all(sim.run(p99(seed)) <= 3 for seed in range(1000, 1020))


def short_steps(folder, scenario):
    (path := folder / "scenario.toml").write_text(LONG_CONTEXTS + scenario)
    job = make_job(str(path), [], sim=True)
    return run_job(job, folder / "out", lambda line: None, False)["short_steps"]


@known("more contexts are let work at once than the caches hold")
def test_working_contexts_do_not_push_each_other_out_of_the_cache(tmp_path):
    assert short_steps(tmp_path, TOO_MANY_CONTEXTS)["p99_warm"] <= 3


@known("lanes that are never idle make over 1% of short steps late, however short their queues")
@pytest.mark.timeout(900)
def test_short_steps_stay_prompt_when_working_contexts_far_outgrow_the_caches(tmp_path):
    assert production(tmp_path, 50_000)["short_steps"]["p99"] <= 3


@known("steps wait while the lost contexts are made again")
def test_short_steps_stay_prompt_when_a_fifth_of_the_servers_lose_their_caches(tmp_path):
    assert short_steps(tmp_path, A_FIFTH_LOST)["p99"] <= 3


@known("a tenant that asks for more than its half of the slots gets only that half")
@in_office(slots=16)
async def test_long_steps_take_only_a_share_from_a_stream_of_short_ones(office):
    user, batch = await office.admitted("user"), await office.admitted("batch")
    await office.work(batch, "tests", 5, agents=12, steps=1)
    await asyncio.sleep(10)
    await office.work(user, "shell", 0.5, agents=20)
    await asyncio.sleep(6)
    await office.work(batch, "tests", 90, agents=16, steps=1)
    await asyncio.sleep(100)
    assert office.p99("user") <= 3 and office.done("batch") >= 12 + 4


@known("computing every waiting turn's context in that time would take all of the servers' time")
def test_no_turn_of_a_crowd_with_long_contexts_stands_still_for_six_minutes():
    assert len(stalled_crowd(50_000, 360)[1]) == 300


@known("they ask for twice what the fleet has, and most can be held only at short steps")
@pytest.mark.timeout(900)
def test_short_steps_stay_prompt_when_a_crowd_that_was_admitted_idle_wakes(tmp_path):
    sets = ["load.sessions=96000", "run.warmup_s=300", "run.measure_s=300", "run.drain_s=50"]
    job = make_job("gpu-prefixes", sets, rig=True, scale=0.0025)
    assert run_job(job, tmp_path / "out", lambda line: None, False)["short_steps"]["p99"] <= 3


@known("strain spares a tenant only if one other has most of the pool")
def test_a_tenant_within_its_share_is_not_refused_for_the_late_steps_of_several_others():
    host = Host(sandboxes=0)
    for n in range(90):
        host.call(host.agent(host.turn(tenant=f"batch {n % 3}")))
    host.limit(100, "model", cached=True, strain=1.0, fair_share=30)
    host.tick()
    assert host.knock(tenant="small")


@known("the slots that it would need are kept for others, who may call at any moment")
@in_office(slots=32)
async def test_a_fan_out_of_three_times_the_slots_is_prompt(office, monkeypatch):
    await fan_out_beside_users(office, monkeypatch, 96, users=8, more_turns=0)
    assert office.ratios("batch")[-1] <= 3.01


@known("a later fan-out takes the slots that the first one left to the others")
@in_office(slots=32)
async def test_a_session_that_fans_out_again_leaves_others_prompt(office, monkeypatch):
    *users, batch = await office.admitted("user", 9)
    await office.work([batch], "tests", 1.9, steps=1)
    for calls in (120, 200, 120):
        monkeypatch.setattr("tests.policy.office.FAN", calls)
        for turn in range(16):
            if turn == 8:
                await office.work([batch], "fan", 1.9, steps=1)
            await office.work(users, "shell", 0.3, steps=1)
            await asyncio.sleep(1.1)
    assert office.ratios("user", 0.3)[-1] <= 3


@known("a sandbox's queue cannot tell them apart, and `sandbox_pauses` is off")
def test_a_tools_short_calls_stay_prompt_among_its_long_ones_in_full_sandboxes(tmp_path):
    assert in_full_sandboxes(tmp_path)["short_steps"]["p99"] <= 3
