"""Stalls, refusals and late steps of the default policy, at and beyond a fleet's usual load."""

import asyncio

import stoker
from stoker import sim
from stoker.bench.harness import run_job
from stoker.bench.runs import make_job
from stoker.config import InstanceConfig
from stoker.policy.default.policy import TwoLevelPolicy
from tests.bench.tiny import TINY, write_tiny
from tests.host.rig import Parrot
from tests.known.test_fairness import known
from tests.policy.hosts import Host
from tests.policy.server import Server, chat, message
from tests.policy.test_admission import small_fleet
from tests.policy.test_models import took_s
from tests.policy.test_prices import BUSY


def play(folder, scenario, *sets, **options):
    job = make_job(scenario, list(sets), **options)
    return run_job(job, folder / "out", lambda line: None, False)


def two_kinds(folder, *sets, **options):
    """The busy little fleet of the tests of prices, whose kinds are `first` and `second`."""
    head, mark, rest = TINY.partition("[[kinds]]")
    kinds = (mark + rest.replace("small", name) for name in ("first", "second"))
    text = head + "".join(kinds).replace("share = 1", "share = 0.5")
    (path := folder / "two.toml").write_text(text)
    second = [each.replace("kinds.0", "kinds.1") for each in BUSY if each.startswith("kinds.0")]
    return play(folder, str(path), *BUSY, *second, *sets, rig=True, **options)


@known("with no store, agents cannot pause once the caches are nearly full, so turns are held")
def test_no_turn_stands_still_for_a_minute_at_the_usual_load_with_no_store(tmp_path):
    sets = "models.host_cache_tokens=0", "run={warmup_s=400,measure_s=300,drain_s=20}"
    report = play(tmp_path, "gpu-prefixes", *sets, rig=True, scale=0.005)
    assert report["longest_stall_s"] <= 60


@known("its slices are no service, and then it waits for the whole of another's prefill")
def test_a_long_cold_chat_does_not_stand_still_for_a_minute_with_a_store(tmp_path):
    cold = "kinds.1.agents=1", "kinds.1.task_tokens=450_000", "kinds.1.share=0.05"
    fleet = "models.host_cache_shared=true", "models.cache_tokens=3_000_000"
    load = "kinds.0.share=0.95", "load.turns=4", "models.decode_ms_per_k_context=0.01"
    times = "run={warmup_s=200,measure_s=100,drain_s=20}"
    report = two_kinds(tmp_path, *cold, *fleet, *load, times, "models.block_tokens=512")
    assert report["longest_stall_s"] <= 60


class Weighted(TwoLevelPolicy):
    """A scenario cannot give its tenants weights."""

    def dispatcher(self, setting):
        return super().dispatcher(self._weigh(setting))

    def planner(self, setting):
        return super().planner(self._weigh(setting))

    def scheduler(self, instance, setting):
        return super().scheduler(instance, self._weigh(setting))

    def _weigh(self, setting):
        setting.weights.update({"tenant-1": 3})
        return setting


WEIGHTED = Weighted()


@known("its steps are cheap, so they are the ones that queue on full servers")
def test_a_tenant_beyond_its_share_has_prompt_short_steps_where_steps_have_prices(tmp_path):
    tenants = "kinds.0.own_tenant=true", "kinds.1.own_tenant=true", "load.sessions=160"
    fleet = (
        "models.host_cache_shared=true",
        "models.decode_ms_per_k_context=0.03",
        "models.slots=24",
    )
    times = "run={warmup_s=150,measure_s=100,drain_s=20}"
    report = two_kinds(tmp_path, *tenants, *fleet, times, policy=f"{__name__}:WEIGHTED")
    assert report["short_steps"]["by_kind"]["second"]["p99"] <= 3


@known("under strain, admission shuts at 85% of the limit")
def test_the_oldest_ticket_is_admitted_while_a_strained_pool_has_room():
    host = Host(sandboxes=0)
    for _ in range(90):
        host.call(host.agent())
    host.limit(100, "model", cached=True, strain=1.0)
    host.tick()
    assert not host.dispatcher.admit("tenant", "root", 600.0, host.now)


@known("sessions that have taken no step soon count for nothing, though all may wake together")
def test_a_small_fleet_admits_no_crowd_that_begins_by_sleeping():
    host = small_fleet()
    for _ in range(48):
        host.knock(5)
        host.wait(0.25)
    assert host.knock(100) < 100


@known("a slice waits up to 10 s for a lull in its engine's prefills")
def test_a_chat_that_has_changed_server_is_not_kept_waiting_by_smaller_prompts():
    server = Server(slots=64).follow()
    for n in range(100):
        server.ask(f"{n}", chat((n, 12_000)), 1)
        server.wait(0.1)
        if n == 20:
            warms = server.warms
            server.ask("moved", chat(("moved", 100_000)))
    assert server.warms > warms


@known("only the last attempt counts as service, and it is one of three")
def test_a_short_call_that_raises_twice_is_prompt():
    app, attempts = stoker.App("retried"), []

    @app.tool(retries=2)
    async def flaky() -> None:
        await asyncio.sleep(0.5)
        attempts.append(None)
        if len(attempts) < 3:
            raise OSError("not yet")

    @app.agent
    async def caller() -> None:
        await flaky()

    async def seconds():
        config = sim.layout("retried", [[InstanceConfig(name="box")]], hosts=1, shards=2)
        async with sim.SimCluster(config, app, Parrot) as cluster:
            now = asyncio.get_running_loop().time
            session = await cluster.client(timeout_s=None).open("caller", {})
            began_s = now()
            await session.result()
            return now() - began_s

    assert sim.run(seconds()) <= 3 * 0.5


@known("most steps meet one of the pauses that follow a fault")
def test_short_steps_stay_prompt_when_faults_overlap_on_a_small_fleet(tmp_path):
    faults = ",".join(
        f'{{at_s={20 + 4 * n},do="pause",target="{target}",for_s=20}}'
        for n, target in enumerate(["sandbox", "model", "host", "sandbox"])
    )
    load = "load={sessions=8,turns=50,think_s=2}", "models.prefill_tokens_per_s=20_000"
    times = "run={warmup_s=15,measure_s=25,drain_s=40}"
    sets = *load, times, "kinds.0.tools.tests.seconds=1", "cluster.hosts=2", f"faults=[{faults}]"
    assert play(tmp_path, write_tiny(tmp_path), *sets, sim=True)["short_steps"]["p99"] <= 3


@known("it inherits no chat's text, without which it cannot refresh a context")
def test_a_context_that_is_expected_back_outlives_newer_ones_after_its_node_is_replaced():
    old, new = Server(cache_tokens=400_000), Server(cache_tokens=400_000)
    old.answer("back", transcript := chat(("task", 20_000)))
    old.advise("back", 0.1)
    new.now, new.engine = old.now, old.engine
    new.scheduler.inherit(old.scheduler.bequeath(old.now), new.now)
    for n in range(120):
        new.answer(f"{n}", chat((n, 8000)))
        new.advise(f"{n}", 1e-4)
    transcript.append(message("more", 10))
    assert took_s(new.answer("back", transcript, 2)) < 0.1


@known("short steps may not be held, so the wait falls on new sessions, however brief their turns")
def test_an_overloaded_pool_has_nearly_the_slowdown_of_sticky_routing(tmp_path):
    brief = "kinds.1.agents=1", "kinds.1.steps=1", "kinds.1.output_tokens=20"
    load = "load.sessions=250", "load.turns=2", "models.block_tokens=512"
    sets = *brief, *load, "run={warmup_s=100,measure_s=100,drain_s=100}"
    aware, sticky = (
        two_kinds(tmp_path, *sets, policy=name)["slowdown"]["p99"] for name in ("aware", "sticky")
    )
    assert aware <= 1.15 * sticky
