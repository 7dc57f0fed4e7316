import json
from collections import Counter

import pytest
from pytest import approx

from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import read_scenario
from stoker.bench.records import step_id
from stoker.bench.workload.reference import Reference
from stoker.errors import ConfigError
from tests.bench.tiny import write_tiny


@pytest.fixture
def plan(tmp_path):
    return lambda *sets: WorkPlan(read_scenario(write_tiny(tmp_path), sets))


def turns_of(plan, number=0):
    return list(plan.session(number)[1])


def test_work_depends_on_the_seed_and_on_nothing_that_is_run():
    def work(*sets, seed=1):
        return turns_of(WorkPlan(read_scenario("peak", sets, seed=seed)), 5)

    assert work() == work("models.instances=3", "load.sessions=9") != work(seed=2)


def test_prompts_and_floor(plan):
    first, second = turns_of(plan())
    sizes = [(s.prompt_tokens, s.new_tokens, s.known_tokens) for s in first.agents[0].steps]
    assert sizes == [(1500, 1000, 0), (1750, 200, 1550)]
    assert first.agents[1].steps[0].prompt_tokens == 2000
    assert second.agents[0].steps[0].prompt_tokens == 1800 + 1000
    assert first.floor_s == second.floor_s == approx(6.2)


def test_a_dependency_lengthens_the_critical_path_and_the_task(plan):
    turn = turns_of(plan("kinds.0.depends_share=1"))[0]
    assert [agent.depends_on for agent in turn.agents] == [None, None, 1]
    assert turn.floor_s == approx(6.2 + 4 + 0.1)


def test_a_sessions_factor_holds_for_all_its_turns(plan):
    varied = plan("kinds.0.tools.tests.session_sigma=1")
    times = [{a.steps[1].warm_s for t in turns_of(varied, n) for a in t.agents[1:]} for n in (0, 1)]
    assert [len(each) for each in times] == [1, 1]
    assert times[0] != times[1]


def test_tenants_follow_zipf(plan):
    skewed = plan("load.tenants=3", "load.tenant_zipf=1")
    counts = Counter(skewed.session(n)[0].tenant for n in range(5500))
    assert [counts[n] for n in range(3)] == approx([3000, 1500, 1000], 0.08)


def test_only_starting_sessions_think_first_and_not_with_a_ramp(plan):
    assert [plan().session(n)[0].first_think_s for n in (3, 4)] == [10, None]
    ramped = plan("load.ramp_s=8")
    assert (ramped.session(3)[0].first_think_s, ramped.arrives_s(3)) == (None, 6)


def test_think_time_passes_faster_in_a_burst(plan):
    bursty = plan("load.bursts=[{ at_s = 10, for_s = 5, factor = 3 }]")
    cases = (0, 4), (8, 5), (8, 20), (12, 3), (20, 4)
    assert [bursty.think_until(*case) for case in cases] == [4, 11, 18, 13, 24]


def test_slow_instances(plan):
    slow = plan("models.instances=10", "models.slow={ share = 0.3, factor = 2 }")
    assert sorted(slow.model_factors()) == [1] * 7 + [2] * 3
    assert slow.sandbox_factors() == [1, 1]


class Watched(Reference):
    """Notes each prompt's size, and can spoil one step's value."""

    def __init__(self, session, sizes, spoil=None):
        super().__init__(session, 4)
        self.sizes, self.spoil = sizes, spoil

    def child(self):
        return Watched(self.session, self.sizes, self.spoil)

    async def ask(self, step, messages, reset):
        reply = await super().ask(step, messages, reset)
        self.sizes[step] = self._chat.tokens - len(reply) // 4
        return reply.upper() if step == self.spoil else reply

    async def use(self, tool, stateful, order):
        result = await super().use(tool, stateful, order)
        return result.upper() if order.step == self.spoil else result


def steps_of(turn):
    return {
        step_id(turn.session, turn.index, index, position): step
        for index, agent in enumerate(turn.agents)
        for position, step in enumerate(agent.steps)
    }


def test_the_text_has_the_planned_sizes():
    session, turns = WorkPlan(read_scenario("smoke")).session(2)
    sizes, turn = {}, next(turns)
    Watched(session, sizes).answer(turn)
    planned = {n: step.prompt_tokens for n, step in steps_of(turn).items() if step.name == "model"}
    assert sizes == approx(planned, abs=8)


def test_the_answer_depends_on_every_step(plan):
    session, turns = plan("kinds.0.steps=4").session(0)
    turn = next(turns)
    right = Reference(session, 4).answer(turn)
    assert all(Watched(session, {}, step).answer(turn) != right for step in steps_of(turn))


def model(new, reset=False):
    return {"kind": "model", "new_tokens": new, "output_tokens": 100, "reset": reset}


def agent(*steps, after=None):
    return {"parent": None if after is None else 0, "after_step": after, "steps": steps}


TOOL = {"kind": "tool", "seconds": 2}
RECORDED = [
    {"think_s": 0, "agents": [agent(model(1000), TOOL, model(500)), agent(model(3000), after=0)]},
    {"think_s": 9000, "agents": [agent(model(10), TOOL, model(2000, reset=True))]},
]


@pytest.fixture
def traced(plan, tmp_path):
    (tmp_path / "t.jsonl").write_text(json.dumps({"id": "a", "turns": RECORDED}) + "\n")
    return lambda *sets: plan("load.trace=t.jsonl", "load.sessions=200", *sets)


def test_a_trace_is_replayed_whole_by_a_later_session(traced):
    first, second = turns_of(traced(), 200)
    assert first.floor_s == approx(2 + 4 + 2 + 1.5)
    assert [step.prompt_tokens for step in second.agents[0].steps] == [1710, 0, 2000]
    assert first.think_s == second.think_s == 3600
    assert (
        turns_of(traced("load.trace_token_scale=0.5"), 200)[0].agents[0].steps[0].new_tokens == 500
    )


def test_a_starting_trace_session_joins_midway_with_a_cold_context(traced):
    plan = traced()
    midway = [n for n in range(200) if plan.session(n)[0].turns == 1]
    assert len(midway) == approx(100, abs=25)
    (turn,) = turns_of(plan, midway[0])
    assert turn.agents[0].steps[0].new_tokens == 1710
    assert 0 < plan.session(midway[0])[0].first_think_s < 3600


def test_a_broken_trace_is_named(plan, tmp_path):
    (tmp_path / "t.jsonl").write_text('\n{"turns": []}')
    with pytest.raises(ConfigError, match=r"load\.trace.*line 2: .*turns"):
        plan("load.trace=t.jsonl")
