"""Worked by hand on the tiny scenario, whose blocks have 16 tokens. A first turn prefills:

| step            | prompt | computed before | in whole blocks | so it prefills |
|-----------------|--------|-----------------|-----------------|----------------|
| shared prefixes |        |                 |                 | 496, once      |
| opening call    | 1500   | 500             | 496             | 1004           |
| each agent      | 2000   | 1500            | 1488            | 512            |
| closing call    | 1750   | 1550            | 1536            | 214            |

That is 2,242 tokens besides the prefixes. Each of the four replies has 50 tokens.
"""

import pytest
from click.testing import CliRunner
from pytest import approx

from stoker.bench.analysis.report import write_report
from stoker.bench.analysis.roofline import mean_turn, roofline
from stoker.bench.analysis.summary import summarise
from stoker.bench.harness import run_job
from stoker.bench.planning.scenario import read_scenario
from stoker.bench.records import step_id
from stoker.bench.runs import make_job
from stoker.cli.main import main
from tests.bench.tiny import BATCHED, Story, write_tiny

TURN_TOKENS, PREFIX_TOKENS = 2242, 496


def test_the_prefill_ratio_counts_warming_and_recomputing_in_the_whole_run(tmp_path):
    story = Story(tmp_path, "run.warmup_s=50")
    story.turn(0, 10)
    story.cost(10, 5, 2738, 2.738, step_id(0, 0), loaded=96)
    story.cost(190, 2, 1369, 1.369, loaded=32)
    story.cost(199, 2, 9999, 2)  # It was cut off by the run's end.
    report = story.report()
    assert report["prefill_tokens"] == {"prefilled": 4107, "needed": 2738, "new": 2700}
    assert (report["prefill_ratio"], report["host_loaded_tokens"]) == (1.5, 128)
    assert report["roofline"] == {"resource": None, "share": 0, "turns_per_hour": None}


def test_prefixes_are_needed_once_and_a_later_brief_once_more_for_the_agents(tmp_path):
    story = Story(tmp_path)
    story.turn(0, 0)
    story.turn(1, 0)
    assert story.report()["prefill_tokens"]["needed"] == 2 * TURN_TOKENS + PREFIX_TOKENS
    story.turn(0, 20, turn=1)
    # The planner goes from 1792 to 2800, one agent from 496 and one from 1488 to 2000, and the
    # planner from 2848 to 3050.
    later = 1008 + 1504 + 512 + 202
    assert story.report()["prefill_tokens"]["needed"] == 2 * TURN_TOKENS + PREFIX_TOKENS + later


@pytest.mark.parametrize("speed", [1, 10])
def test_shares_of_lanes_and_slots(tmp_path, speed):
    story = Story(tmp_path, speed=speed)
    story.turn(0, 10)
    story.cost(10, 32, 20_000, 20)
    story.cost(96, 8, 4000, 4)  # Half of it is in the window.
    story.run(step_id(0, 0, 1, 1), 30, 2, holder=1)  # The same step again.
    report = write_report(story.course, story.findings(), tmp_path)
    assert report["resources"] == {
        "prefill": approx({"used": 22 / 200, "needed": 2.738 / 200}, 1e-5),
        "slots": approx({"used": 36 / 1600, "needed": 4.738 / 1600}, 1e-5),
        "sandbox_slots": approx({"used": 8 / 1600, "needed": 6 / 1600}, 1e-5),
    }
    assert report["roofline"]["turns_per_hour"] == approx(2 * 3600 / 2.738, 1e-5)
    summary = summarise(report)
    assert "binds is prefill. The work needed 1% of it, so the roofline is 73 times" in summary
    assert "used 11% of prefill, where its work needed 1%" in summary


def test_batched_steps_are_counted_without_their_fixed_time(tmp_path):
    story = Story(tmp_path, BATCHED)
    story.turn(0, 10)
    chunks = [(0, 1500), (1488, 2000), (1488, 2000), (1536, 1750)]
    prefill_ms = sum((b - a) / 1000 * (100 + 40 * (a + b) / 2000) for a, b in chunks)
    # The prefill gives a reply's first token. The other 49 see 25 more tokens, on average.
    decode_ms = sum(49 * (1 + 2 * (prompt + 25) / 1000) for prompt in (1500, 2000, 2000, 1750))
    resources = story.report()["resources"]
    assert list(resources) == ["steps", "sandbox_slots"]
    assert resources["steps"]["needed"] == approx((prefill_ms + decode_ms) / 1000 / 200, 1e-5)


def test_a_slow_instance_is_a_smaller_part_of_the_fleet(tmp_path):
    story = Story(tmp_path, "models.slow={ share = 0.5, factor = 2 }")
    for instance in (0, 1):
        story.cost(0, 100, 0, 100, instance=instance)
    story.turn(0, 10)
    assert story.report()["resources"]["prefill"] == approx(
        {"used": 1, "needed": 2.738 / 150}, 1e-5
    )


def test_a_roofline_from_distributions(tmp_path):
    scenario = read_scenario(write_tiny(tmp_path), ["load.turns=1"])
    found = roofline(scenario, mean_turn(scenario, 60))
    assert found.limits == approx(
        {"prefill": 2 / 2.242, "slots": 16 / 4.242, "sandbox_slots": 16 / 6}
    )
    assert found.resource == "prefill"
    assert (found.working_turns, found.sessions) == approx((6.2 * 2 / 2.242, 16.2 * 2 / 2.242))


def test_the_roofline_command(tmp_path, monkeypatch):
    monkeypatch.setattr(mean_turn, "__defaults__", (60,))
    command = ["roofline", write_tiny(tmp_path), "--set=load.turns=1", "--set=sandboxes.slots=1"]
    output = CliRunner().invoke(main, command).output
    assert "sandbox_slots: enough for 1,200 turns an hour" in output
    assert "binds is sandbox_slots. If each turn took its floor, 5 sessions" in output


@pytest.mark.parametrize("engine", [[], [BATCHED]], ids=["lane", "batched"])
def test_pooled_uses_what_is_needed_and_the_roofline_foresees_it(tmp_path, engine):
    sets = [*engine, "kinds.0.steps=5", "kinds.0.depends_share=1", "load.think_s={ mean = 20 }"]
    sets += ["run.measure_s=400"]
    job = make_job(write_tiny(tmp_path), sets, policy="pooled", sim=True)
    report = run_job(job, tmp_path / "out", lambda line: None)
    assert report["prefill_ratio"] == approx(1, abs=0.02)
    limits = roofline(job.scenario, mean_turn(job.scenario, 1000)).limits
    for name, share in report["resources"].items():
        assert share["used"] == approx(share["needed"], 0.02)
        assert share["needed"] == approx(report["turns_per_hour"] / 3600 / limits[name], 0.08)
