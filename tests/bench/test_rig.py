"""The rig treats a policy as the simulator does, and gives the same figures."""

import json
from collections import Counter

import msgspec
import pytest
from click.testing import CliRunner
from pytest import approx

from stoker.bench.analysis.summary import passed, summarise
from stoker.bench.curves.rows import read_rows
from stoker.bench.harness import run_job
from stoker.bench.runs import make_job
from stoker.cli.bench import sweep
from stoker.errors import ConfigError
from stoker.policy.base import BasePlanner, BaseScheduler, Parts
from stoker.policy.baselines import StickyDispatcher
from stoker.policy.interface import Cut, Warm
from stoker.protocol.signals import Directive
from tests.bench.tiny import BATCHED, write_tiny

COSTS = [BATCHED, "models.intake_ms=20", "models.frontend_ms=50", "models.frontend_ms_per_k=30"]
ALONE = ["load.sessions=1", "kinds.0.agents=1", "kinds.0.brief_tokens=0", "models.block_tokens=1"]
BUSY = ["load.sessions=12", "load.think_s={mean=30}", "run.measure_s=300", "kinds.0.steps=4"]
BUSY += ["kinds.0.depends_share=0.5", "load.tenants=3"]

told = Counter()


@pytest.fixture
def play(tmp_path):
    def play(*sets, policy="sticky", mode="rig", **options):
        """The report, with the lines of `turns.jsonl` as `lines`."""
        told.clear()
        policy = f"{__name__}:{policy}" if policy.isupper() else policy
        job = make_job(write_tiny(tmp_path), sets, policy=policy, **{mode: True}, **options)
        report = run_job(job, tmp_path, lambda line: None)
        assert passed(report)
        lines = msgspec.json.Decoder().decode_lines((tmp_path / "turns.jsonl").read_bytes())
        return report | {"lines": lines}

    return play


def test_the_kv_router_weighs_prefill_against_load(play):
    def prefill_ratio(scale):
        weight = f"cluster.policy_options.prefill_load_scale={scale}"
        return play(*COSTS, *BUSY, "models.instances=4", weight, policy="kv-router")[
            "prefill_ratio"
        ]

    assert prefill_ratio(100) < 0.8 * prefill_ratio(0)
    with pytest.raises(ConfigError, match="add --rig"):
        play(policy="kv-router", mode="sim")
    with pytest.raises(ConfigError, match="overlap"):
        play("cluster.policy_options.overlap=1", policy="kv-router")


def chief_loss(report):
    return next(iter(report["slowest_turns"]["lost"]))


@pytest.mark.parametrize(
    ("policy", "sets", "cap"),
    [("sticky", COSTS, None), ("sticky", COSTS, 3), ("pooled", COSTS, None), ("aware", [], None)],
)
def test_its_figures_are_the_simulators(play, policy, sets, cap):
    def main_figures(report):
        used = [share["used"] for share in report["resources"].values()]
        return report["slowdown"]["p50"], report["turns_per_hour"], report["prefill_ratio"], *used

    rig, sim = (play(*sets, *BUSY, policy=policy, cap=cap, mode=mode) for mode in ("rig", "sim"))
    assert main_figures(rig) == approx(main_figures(sim), rel=0.1)
    assert rig.keys() - sim.keys() == {"slowest_turns"} and sim.keys() <= rig.keys()


class Listening(StickyDispatcher):
    def turn_began(self, turn, now):
        told[
            "turn", turn.tenant, turn.root, turn.first, round(turn.idle_s, -1), not turn.sandbox
        ] += 1

    def agent_ended(self, agent, finished, now):
        told["agent", agent.name, agent.steps_done, agent.parent and agent.parent.name] += finished

    def chat_ended(self, chat, home, now):
        told["chat"] += 1

    def step_ready(self, step, now):
        sizes = step.transcript and tuple(round(size, -3) for size in step.transcript.sizes)
        told["step", step.pool, step.stateful, step.agent.steps_done, not step.home, sizes] += 1
        return True


LISTENING = Parts(Listening)


def test_a_dispatcher_is_told_what_a_real_host_tells_it(play):
    def heard(mode):
        play("load.sessions=1", "run.measure_s=70", policy="LISTENING", mode=mode)
        return +told

    assert heard("rig") == heard("sim") and told["chat"] > 2


def test_a_turn_alone_takes_its_floor_and_its_commits(play):
    report = play(*COSTS, *ALONE, "run.warmup_s=30", policy="pooled")
    for line in report["lines"]:
        assert line["lost_s"]["commits"] == approx(0.06)
        assert line["done_s"] - line["asked_s"] == approx(line["floor_s"] + 0.06, abs=0.002)


def test_one_seed_gives_one_result_and_no_answer_is_called_right(play):
    first, again, other = (play(*COSTS, *BUSY, seed=seed) for seed in (1, 1, 2))
    assert first["lines"] == again["lines"] != other["lines"]
    assert (first["mode"], first["turns"]["wrong"], first["violations"]) == ("rig", None, {})
    assert "checks no answer" in summarise(first) and "were right" not in summarise(first)


class Refusing(StickyDispatcher):
    def admit(self, tenant, root, waited_s, now):
        return 0 if waited_s > 20 else 7


class Gating(StickyDispatcher):
    """Holds every step until a directive says that all four hosts have been heard for a while."""

    def __init__(self, setting):
        super().__init__(setting)
        self.held, self.open = [], False

    def on_directive(self, directive, now):
        self.open = directive.extra["hosts"] == 4 and now > self.setting.options["until_s"]

    def step_ready(self, step, now):
        told[self.setting.node] += 1
        self.held.append(step)
        return False

    def released(self, now):
        going, self.held = (self.held, []) if self.open else ([], self.held)
        return going


class Counting(BasePlanner):
    def plan(self, summaries, instances, last, now):
        return Directive(extra={"hosts": len(summaries)})


class Rebinding(StickyDispatcher):
    """Moves a session to the other sandbox as often as it can."""

    moving = ()

    def place(self, step, now):
        told["bound"] += step.stateful
        return f"sandbox-{told['bound'] % 2}" if step.stateful else super().place(step, now)

    def step_ended(self, step, result, now):
        self.moving = [step.agent.turn]

    def rebinds(self, now):
        moving, self.moving = self.moving, ()
        return moving


class Slicing(BaseScheduler):
    """Warms each step's prompt as far as 100 tokens of its last message."""

    def __init__(self, instance, setting):
        super().__init__(instance, setting)
        self.waiting, self.due = {}, []

    def enqueue(self, job, now):
        if job.chat is None:
            return super().enqueue(job, now)
        self.waiting[job.chat] = job
        self.due.append(Warm(job.chat, job.transcript, 0, Cut(600, 2400)))

    def orders(self, now):
        due, self.due = self.due, []
        return due

    def warmed(self, order, result, now):
        super().enqueue(self.waiting.pop(order.chat), now)

    def finished(self, job, result, now):
        super().finished(job, result, now)
        told[result.timing.prompt_tokens, result.timing.cached_tokens] += 1


class Piling(StickyDispatcher):
    def place(self, step, now):
        return "model-0" if step.chat else "sandbox-0"

    def step_ended(self, step, result, now):
        told[step.instance] += 1


class Passing(BaseScheduler):
    """The first model server offers every step to the second."""

    def next_job(self, now):
        return None if self.instance.name == "model-0" else super().next_job(now)

    def offers(self, peers, now):
        passes = self.instance.name == "model-0" and self.queue
        return [(self.queue.pop(), "model-1")] if passes else []


REFUSING, REBINDING = Parts(Refusing), Parts(Rebinding)
GATING = Parts(Gating, planner_class=Counting)
SLICING, PASSING = Parts(StickyDispatcher, Slicing), Parts(Piling, Passing)
CROWD = [BATCHED, "load.sessions=8", "kinds.0.brief_tokens=10", "kinds.0.task_tokens=10"]
CROWD += ["run.warmup_s=60", "sandboxes.slots=99"]
EVICTED = [BATCHED, "load.sessions=1", "kinds.0.brief_tokens=0", "kinds.0.agents=0"]
DROPPED = 'faults=[{at_s=35, do="drop-cache", target="model", count=2}]'


@pytest.mark.parametrize(
    ("cause", "policy", "sets"),
    [
        ("admission", "REFUSING", []),
        ("gate", "GATING", ["cluster.hosts=4", "cluster.policy_options.until_s=60"]),
        ("controller_queue", "sticky", [*CROWD, "models.slots=1"]),
        ("engine_queue", "sticky", ["kinds.0.task_tokens=5000"]),
        ("own_miss", "sticky", [*EVICTED, "run.warmup_s=30", DROPPED]),
        (
            "others_prefill",
            "pooled",
            [
                *CROWD,
                "kinds.0.task_tokens=1000",
                "models.chunk_tokens=200",
                "models.decode_ms_per_k_context=0",
            ],
        ),
        ("shared_decoding", "pooled", [*CROWD, "models.decode_ms_per_running=20"]),
        ("sandboxes", "sticky", [*CROWD, "sandboxes.slots=1"]),
        (
            "sandboxes",
            "REBINDING",
            [*ALONE, "run.warmup_s=30", "sandboxes.restore_s=9", "kinds.0.steps=4"],
        ),
        ("slices", "SLICING", [*COSTS, *ALONE, "run.warmup_s=30"]),
    ],
)
def test_lost_time_is_put_down_to_its_cause_and_adds_up(play, cause, policy, sets):
    report = play(*sets, policy=policy)
    assert chief_loss(report) == cause
    for line in report["lines"]:
        lost_s = line["done_s"] - line["asked_s"] - line["floor_s"]
        assert sum(line["lost_s"].values()) == approx(lost_s, abs=0.01)


def test_turns_that_never_end_are_counted_where_they_stand(play):
    sets = "cluster.hosts=4", "cluster.policy_options.until_s=1e9", "load.sessions=30"
    report = play(*sets, policy="GATING", cap=25)
    causes = Counter(next(iter(line["lost_s"])) for line in report["lines"])
    assert report["turns"]["unfinished"] == 30 and causes == {"gate": 25, "admission": 5}
    assert sorted(told) == [f"host-{n}" for n in range(4)]


def test_a_slice_warms_just_its_part_of_the_prompt(play):
    play(BATCHED, *ALONE, policy="SLICING")
    assert {cached for prompt, cached in told if prompt == 1000} == {600}


def test_a_step_that_is_offered_to_a_peer_runs_there(play):
    report = play(policy="PASSING")
    assert told.keys() == {"model-1", "sandbox-0"} and report["events"]["moves"] >= told["model-1"]


def test_a_trace_with_a_reset_and_a_host_tier_costs_what_it_costs_in_the_simulator(play, tmp_path):
    def model(new_tokens, reset=False):
        return {"kind": "model", "new_tokens": new_tokens, "output_tokens": 20, "reset": reset}

    main = [model(3000), {"kind": "tool", "seconds": 9}, model(500), model(2000, True), model(100)]
    agents = [{"steps": main}, {"after_step": 1, "steps": [model(3500)]}]
    (tmp_path / "t.jsonl").write_text(json.dumps({"turns": [{"think_s": 9, "agents": agents}] * 2}))
    sets = [*COSTS, "load.trace=t.jsonl", "models.instances=1", "load.sessions=1"]
    sets += ["models.cache_tokens=6400", "models.host_cache_tokens=99_000", "run.measure_s=60"]
    rig, sim = (play(*sets, mode=mode) for mode in ("rig", "sim"))
    assert rig["prefill_tokens"] == sim["prefill_tokens"]
    assert rig["host_loaded_tokens"] == sim["host_loaded_tokens"] > 0
    assert any("host_load" in line["lost_s"] for line in rig["lines"])


@pytest.mark.parametrize(
    ("sets", "options", "message"),
    [
        (
            ['faults=[{at_s=1, do="kill", target="host"}]'],
            {},
            "only faults are `drop-cache` and `slow`",
        ),
        ([], {"peer": "smg"}, "no --speed or --peer"),
        ([], {"speed": 2}, "no --speed or --peer"),
    ],
)
def test_what_it_cannot_play_is_refused(play, sets, options, message):
    with pytest.raises(ConfigError, match=message):
        play(*sets, **options)


def test_a_sweep_sets_a_policy_against_peers_with_their_own_caps_and_chunks(tmp_path):
    runs = ["--run=aware", "--run=sticky@3 models.chunk_tokens=256"]
    options = [f"--set={BATCHED}", "--sessions=4", f"--out={tmp_path}", "--rig"]
    ran = CliRunner().invoke(sweep, [write_tiny(tmp_path), *runs, *options])
    assert ran.exit_code == 0 and "on sticky, cap 3 models.chunk_tokens=256" in ran.output
    assert [row.point.mode for row in read_rows([tmp_path / "results.jsonl"])] == ["rig"] * 2
