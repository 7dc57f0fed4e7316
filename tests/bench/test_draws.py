import json
from functools import cache
from hashlib import sha256

import msgspec
import pytest
from click.testing import CliRunner
from msgspec import structs

from stoker.bench.analysis.roofline import mean_turn, roofline
from stoker.bench.curves.rows import read_rows
from stoker.bench.draws import drawing
from stoker.bench.draws.dice import Dice
from stoker.bench.planning.layout import lay_out
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import Scenario, read_scenario
from stoker.bench.runs import make_job
from stoker.cli.main import main
from tests.bench.tiny import write_tiny

SEEDS = [*range(8), 35, 2**63 - 1]
"""The first attempt of 35 is over the budget."""
draw = cache(drawing.draw)


def digest(value):
    return sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]


def shapes(count):
    """Scenarios before they are sized, which takes no sampling."""
    return (drawing.shape(Dice(f"test {n}"), n) for n in range(count))


def test_the_draws_are_frozen():
    """Results are compared across releases. If this fails, undo the change and keep the digests."""
    assert digest(list(shapes(500))) == "61817a917be16115"
    assert digest([draw(seed).document for seed in SEEDS]) == "4aba9a638096f761"


def test_every_shape_is_valid_and_its_longest_chat_fits_a_server():
    for document in shapes(1000):
        scenario = msgspec.convert(document, Scenario)
        scenario.load.turns = scenario.load.turns.max
        for kind in scenario.kinds:
            for key in ("brief_tokens", "task_tokens", "output_tokens", "agents", "steps"):
                setattr(kind, key, getattr(kind, key).max)
            for tool in kind.tools.values():
                tool.result_tokens = tool.result_tokens.max
            kind.depends_share = 1
            turns = list(WorkPlan(structs.replace(scenario, kinds=[kind])).session(0)[1])
            last = (step for agent in turns[-1].agents for step in agent.steps)
            longest = max(step.prompt_tokens + step.tokens for step in last)
            assert longest <= scenario.models.cache_tokens, document["name"]


def test_the_shapes_have_every_feature_with_it_and_without():
    documents = list(shapes(200))
    kinds = [kind for document in documents for kind in document["kinds"]]
    models = [document["models"] for document in documents]
    tools = [tool for kind in kinds for tool in kind["tools"].values()]
    features = {
        "lane": [each["engine"] == "lane" for each in models],
        "tail": [isinstance(tool["seconds"], list) for tool in tools],
        "stateful": [tool.get("stateful") for tool in tools],
        "skew": [document["load"]["tenant_zipf"] for document in documents],
    }
    for key in ("host_cache_tokens", "host_cache_shared", "slow"):
        features[key] = [each.get(key) for each in models]
    for key in ("depends_share", "tenant_tokens", "own_tenant"):
        features[key] = [kind.get(key) for kind in kinds]
    for name, values in features.items():
        assert 0.05 < sum(map(bool, values)) / len(values) < 0.9, name


@pytest.mark.parametrize("seed", SEEDS)
def test_a_draw_is_a_file_within_the_budget_at_the_load_that_it_names(tmp_path, seed):
    drawn = draw(seed)
    job = make_job(str(drawn.write(tmp_path)), sim=True)
    scenario = job.scenario
    lay_out(job, WorkPlan(scenario), 1)
    assert scenario == msgspec.convert(drawn.document, Scenario)
    assert scenario.models.instances >= drawing.SERVERS_LEAST
    assert 0.5 <= drawn.load <= 2
    limit = roofline(scenario, mean_turn(scenario, 150_000))
    assert scenario.load.sessions / limit.sessions == pytest.approx(drawn.load, 0.1)
    assert drawing.steps_at_most(drawn.document["run"], limit) <= 1.1 * drawing.STEPS_MAX
    assert scenario.run.measure_s * limit.turns_per_s >= 0.9 * drawing.WINDOW_TURNS
    for burst in scenario.load.bursts:
        assert scenario.run.warmup_s < burst.at_s < scenario.run.window_end_s - burst.for_s


def test_bench_writes_the_drawn_file_and_plays_it(tmp_path):
    command = ["bench", "--draw=13", f"--out={tmp_path}"]
    assert CliRunner().invoke(main, [*command, "--dry-run"]).exit_code == 0
    assert [path.name for path in tmp_path.iterdir()] == ["draw-13.toml"]
    assert read_scenario(tmp_path / "draw-13.toml").name == "draw-13"
    brief = ["--set=run={ warmup_s = 0, measure_s = 30, drain_s = 60 }", "--scale=0.1", "--sim"]
    done = CliRunner().invoke(main, [*command, *brief])
    assert done.exit_code == 0, done.output
    assert json.loads((tmp_path / "report.json").read_text())["name"] == "draw-13"


@pytest.mark.parametrize(
    "options", [[], ["smoke", "--draw=1"], ["smoke", "--dry-run"], ["--draw=-1"]]
)
def test_bench_needs_a_scenario_or_a_draw(tmp_path, options):
    assert CliRunner().invoke(main, ["bench", *options, f"--out={tmp_path}"]).exit_code == 2
    assert not any(tmp_path.iterdir())


def test_many_draws_are_played_under_each_policy_and_tabulated(tmp_path, monkeypatch):
    scenario = read_scenario(write_tiny(tmp_path), ["run.measure_s=20", "load.turns=1"])
    limit = roofline(scenario, mean_turn(scenario, 60))

    def tiny(seed):
        document = msgspec.to_builtins(structs.replace(scenario, name=f"draw-{seed}", seed=seed))
        document["models"]["engine"] = "lane"
        return drawing.Draw(seed, document, limit, 0.3)

    monkeypatch.setattr(drawing, "draw", tiny)
    options = ["--run=aware", "--run=sticky@0.3x", "--jobs=2", f"--out={tmp_path}"]
    done = CliRunner().invoke(main, ["draws", "4-5", *options])
    assert done.exit_code == 0, done.output
    points = [row.point for row in read_rows([tmp_path / "results.jsonl"])]
    assert {(point.scenario, point.seed, point.policy, point.cap) for point in points} == {
        (f"draw-{seed}", seed, *run) for seed in (4, 5) for run in (("aware", None), ("sticky", 2))
    }
    table = (tmp_path / "table.md").read_text()
    assert "draw-5, lane, load 0.3 of prefill" in table
    assert table.count("on sticky, cap 0.3x") == 2
    assert table in done.output
