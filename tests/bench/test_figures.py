import json

import pytest
from msgspec import structs
from pytest import approx

from stoker.bench.analysis.report import write_report
from stoker.bench.analysis.summary import passed, summarise
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import WHOLE, Seen, step_id
from stoker.bench.runs import UNREAD, Sample, Struck
from tests.bench.tiny import Story


def test_a_turn_with_no_waiting_is_at_its_floor(tmp_path):
    story = Story(tmp_path)
    story.turn(0, 10)
    report = story.report()
    assert report["turns"] == {
        "asked": 1,
        "finished": 1,
        "unfinished": 0,
        "wrong": 0,
        "refusals": 0,
    }
    assert report["floor_s"]["p50"] == report["turn_s"]["max"] == approx(6.2)
    assert report["slowdown"]["p99"] == report["slowdown"]["by_kind"]["small"]["p99"] == approx(1)
    assert report["short_steps"]["count"] == 4
    assert report["short_steps"]["by_step"]["tests"]["count"] == 0
    assert report["short_steps"]["p99"] == report["short_steps"]["p99_warm"] == approx(1)
    assert report["longest_stall_s"] == approx(0, abs=1e-6)
    assert report["turns_per_hour"] == 36
    assert report["steps_per_s"] == 0.06
    assert report["pending_futures"] == 4


def test_a_pause_after_a_long_step_is_also_shown_charged_to_the_next_step(tmp_path):
    story = Story(tmp_path, "kinds.0.agents=1", "kinds.0.steps=3")
    opening = step_id(0, 0)
    story.see(Seen.ASKED, opening, 0)
    story.deliver(opening | WHOLE, 0)
    steps = [opening, *(step_id(0, 0, 1, position) for position in range(3))]
    times = [(0, 1.5, 1.5), (1.5, 1, 2.5), (2.5, 3, 25.5), (25.5, 1, 26.5)]
    for step, (began_s, for_s, delivered_s) in zip(steps, times, strict=True):
        story.run(step, began_s, for_s)
        story.deliver(step, delivered_s)
    short = story.report()["short_steps"]
    assert (short["p99"], short["p99_with_pauses"]) == (approx(1), approx(21, rel=0.05))


@pytest.mark.parametrize("speed", [1, 10])
def test_figures_are_scenario_seconds_but_for_milliseconds(tmp_path, speed):
    story = Story(tmp_path, speed=speed)
    story.turn(0, 10, gap_s=0.5)
    report = story.report()
    assert report["turn_s"]["max"] == approx(8.2)
    assert report["slowdown"]["max"] == approx(8.2 / 6.2, 1e-5)
    assert report["first_step_s"]["p99"] == approx(0.5)
    assert report["short_steps"]["p50"] == approx(1.5)
    assert report["overhead_ms"]["p50"] == approx(500 / speed, 1e-4)
    assert report["longest_stall_s"] == approx(0.5, 1e-4)


def test_refusals_count_in_the_turn_and_not_in_its_steps(tmp_path):
    story = Story(tmp_path)
    story.turn(0, 40, asked_s=9)
    for at_s in (9, 20):
        story.see(Seen.REFUSED, step_id(0, 0), at_s)
    report = story.report()
    assert report["turns"]["refusals"] == 2
    assert report["slowdown"]["max"] == approx(6)
    assert report["first_step_s"]["p99"] == approx(31)
    assert report["short_steps"]["p99"] == approx(1)
    assert report["longest_stall_s"] == approx(0, abs=1e-6)


@pytest.mark.parametrize(("admitted_s", "time_s"), [(-5, 31.5), (37, 4.5), (41, 1.5)])
def test_an_opening_call_is_timed_from_admission_or_else_the_first_try(
    tmp_path, admitted_s, time_s
):
    story = Story(tmp_path)
    story.see(Seen.ADMITTED, step_id(0, 0), admitted_s)
    story.turn(0, 40, asked_s=10)
    assert story.findings().steps["time_s"][0] == approx(time_s)
    assert story.report()["longest_stall_s"] == approx(time_s - 1.5, abs=1e-6)


def test_a_cap_counts_in_a_later_turns_opening_call_and_is_not_overhead(tmp_path):
    story = Story(tmp_path)
    story.turn(0, 0)
    story.see(Seen.LET_IN, step_id(0, 1), 49.75)
    story.turn(0, 50, turn=1, asked_s=20)
    assert story.findings().steps["time_s"].max() == approx(31.5)
    assert story.report()["overhead_ms"]["max"] == approx(250)
    assert story.report()["short_steps"]["p99"] > 3


def test_each_kind_has_figures_of_its_own(tmp_path):
    story = Story(tmp_path)
    kinds = story.course.job.scenario.kinds
    kinds.append(structs.replace(kinds[0], name="other"))
    plan = WorkPlan(story.course.job.scenario)
    sessions = {plan.session(number)[0].kind: number for number in range(20)}
    story.turn(sessions["small"], 10)
    story.turn(sessions["other"], 10, gap_s=0.7)
    story.see(Seen.ASKED, step_id(sessions["other"], 1), 150)
    report = write_report(story.course, story.findings(), tmp_path)
    for kind, time_s, ratio in (("small", 6.2, 1), ("other", 9, 1.7)):
        assert report["slowdown"]["by_kind"][kind]["p999"] == approx(time_s / 6.2, 1e-5)
        assert report["short_steps"]["by_kind"][kind]["p50"] == approx(ratio)
        assert report["by_kind"][kind]["turn_s"]["max"] == approx(time_s)
        assert report["by_kind"][kind]["turns"]["asked"] == 1
        assert report["by_kind"][kind]["turns_per_hour"] == 36
    assert "kind other" in summarise(report)


@pytest.mark.parametrize("warmup_s", [0, 150])
def test_a_fault_has_the_steps_issued_until_30_s_after_it(tmp_path, warmup_s):
    story = Story(tmp_path, f"run.warmup_s={warmup_s}")
    story.course.struck = [Struck("kill", story.wall(20), story.wall(25))]
    story.turn(0, 18)  # Only its closing call is short and issued after 20 s.
    story.turn(1, 54)  # Only its opening call is issued before 55 s.
    (fault,) = story.report()["faults"]
    assert (fault["at_s"], fault["for_s"], fault["short_steps"]["count"]) == (20, 5, 2)
    assert story.report()["turns"]["asked"] == (0 if warmup_s else 2)


def test_a_faults_stall_is_that_of_running_turns_and_admission_is_apart(tmp_path):
    story = Story(tmp_path)
    story.course.struck = [Struck("kill", story.wall(20), story.wall(25))]
    story.turn(0, 15, gap_s=2)
    story.turn(1, 22, gap_s=3)
    story.see(Seen.ADMITTED, step_id(2, 0), 0)
    story.turn(2, 50, asked_s=10)
    (fault,) = story.report()["faults"]
    assert fault["longest_stall_s"] == approx(2)
    assert fault["later_stall_s"] == approx(3)
    assert fault["admission_wait_s"]["max"] == approx(40)


def test_an_agents_wait_counts_for_a_fault_that_began_during_its_step(tmp_path):
    story = Story(tmp_path)
    story.course.struck = [Struck("kill", story.wall(20), story.wall(21))]
    story.turn(0, 10, gap_s=45)
    (fault,) = story.report()["faults"]
    assert fault["overhead_ms"]["max"] is None and fault["agent_wait_s"]["max"] == approx(45)


def test_the_longest_wait_leaves_out_the_work_that_a_fault_destroyed(tmp_path):
    story, opening = Story(tmp_path), step_id(0, 0)
    story.course.struck = [Struck("kill", story.wall(40), story.wall(41))]
    story.see(Seen.ASKED, opening, 10)
    story.deliver(opening | WHOLE, 10)
    story.start(opening, 10)
    story.run(opening, 42, 35, instance=1)
    story.deliver(opening, 77)
    (fault,) = story.report()["faults"]
    assert (fault["agent_wait_s"]["max"], fault["longest_wait_s"]) == approx((32, 2))


@pytest.mark.parametrize(("again_s", "repeated"), [(199, 1), (201, 0)])
def test_a_step_that_starts_again_after_the_run_has_ended_is_no_repeat(tmp_path, again_s, repeated):
    story = Story(tmp_path, ended_s=200)
    story.turn(0, 10)
    story.start(step_id(0, 0), again_s, instance=1)
    assert story.report()["repeated_runs"] == repeated


def test_a_longer_stall_elsewhere_does_not_hide_a_faults(tmp_path):
    story, opening = Story(tmp_path), step_id(0, 0)
    story.course.struck = [
        Struck("kill", story.wall(at_s), story.wall(at_s + 1)) for at_s in (1, 50)
    ]
    story.see(Seen.ASKED, opening, 0)
    story.deliver(opening | WHOLE, 0)
    story.run(opening, 0, 1, finished=0)
    story.run(opening, 5, 45, finished=0)
    assert [fault["longest_stall_s"] for fault in story.report()["faults"]] == approx([4, 150])


def test_every_turn_that_touches_the_window_is_measured(tmp_path):
    story = Story(tmp_path, "run.warmup_s=20")
    for session, at_s in enumerate([1, 17, 118, 121]):
        story.turn(session, at_s)
    report = story.report()
    assert report["turns"]["asked"] == 2
    assert report["turns_per_hour"] == 36
    assert report["short_steps"]["count"] == 1 + 3


def test_a_parked_turn_counts_with_the_time_that_it_reached(tmp_path):
    story = Story(tmp_path, "run.warmup_s=20")
    story.see(Seen.ASKED, step_id(0, 0), 14)
    story.see(Seen.ASKED, step_id(1, 0), 50)
    story.deliver(step_id(1, 0, 0, WHOLE), 50)
    report = story.report()
    assert report["turns"]["unfinished"] == 2
    assert report["slowdown"]["max"] == approx(30)
    assert (
        report["short_steps"] | {"count": 1, "p99": 100, "p99_warm": 100} == report["short_steps"]
    )
    assert report["longest_stall_s"] == approx(150)


def test_service_is_the_winning_attempts_and_waits_are_not_overhead(tmp_path):
    story, opening = Story(tmp_path), step_id(0, 0)
    story.see(Seen.ASKED, opening, 0)
    story.deliver(opening | WHOLE, 0)
    story.run(opening, 0, 0.2, finished=0)
    story.run(opening, 2, 3.0, waited_s=1.0)
    story.run(opening, 4, 9.0, instance=1)
    story.deliver(opening, 6, waited_s=0.5)
    story.course.ended_at = story.wall(6)
    report = story.report()
    steps = story.findings().steps
    assert (steps["time_s"][0], steps["service_s"][0]) == (6, 3)
    assert report["overhead_ms"]["max"] == 1500
    assert report["overhead_ms"]["p99_with_waits"] == 3000
    assert report["longest_stall_s"] == approx(1.8)
    assert report["repeated_runs"] == 1


def test_an_agents_first_step_is_issued_when_its_dependency_resolves(tmp_path):
    story, opening = Story(tmp_path, "kinds.0.depends_share=1"), step_id(0, 0)
    story.see(Seen.ASKED, opening, 0)
    story.deliver(opening | WHOLE, 0)
    story.deliver(opening, 2)
    story.deliver(step_id(0, 0, 1, WHOLE), 30)
    assert story.findings().steps["issued_s"].tolist() == [0, 2, 30]


def test_the_hit_rate_is_over_what_the_chat_had_seen(tmp_path):
    story = Story(tmp_path)
    story.turn(0, 0, cached=775)
    assert story.report()["cache_hit_rate"] == 775 / (300 + 200 + 1000 + 50)


@pytest.mark.parametrize(
    ("victims", "stall_s"), [(["ledger-0-0"], 20), (["ledger-0-0", "ledger-0-2"], 5)]
)
def test_only_time_without_a_majority_is_left_out(tmp_path, victims, stall_s):
    story, opening = Story(tmp_path, ended_s=31.5), step_id(0, 0)
    story.course.struck = [Struck("kill", story.wall(12), story.wall(27), "ledger", victims)]
    story.see(Seen.ASKED, opening, 10)
    story.deliver(opening | WHOLE, 10)
    story.run(opening, 30, 1.5)
    story.deliver(opening, 31.5)
    report = story.report()
    assert report["longest_stall_s"] == approx(stall_s)
    assert report["faults"][0]["admission_wait_s"]["max"] == approx(20)
    assert report["overhead_ms"]["max"] == approx(stall_s * 1000)
    assert report["turn_s"]["max"] == approx(21.5)


@pytest.mark.parametrize(
    ("hit", "stall_s"), [({"models": [0]}, 9), ({"models": [1]}, 8.5), ({"sandboxes": [0]}, 8.5)]
)
def test_an_attempt_with_no_end_is_in_service_until_its_instance_is_hit(tmp_path, hit, stall_s):
    story, opening = Story(tmp_path, ended_s=10), step_id(0, 0)
    story.course.struck = [Struck("kill", story.wall(1), story.wall(2), **hit)]
    story.see(Seen.ASKED, opening, 0)
    story.deliver(opening | WHOLE, 0)
    story.start(opening, 0)
    assert story.report()["longest_stall_s"] == approx(stall_s)


def test_cost_leaves_out_the_harness(tmp_path):
    story = Story(tmp_path)
    story.turn(0, 10)
    story.course.samples = [
        Sample(
            story.wall(at_s), {"host": at_s / 50, "ledger": at_s / 100, "load": at_s}, {"host": 9}
        )
        for at_s in (0, 200)
    ]
    report = story.report()
    assert report["steps_per_cpu_s"] == 6 / 3
    assert (report["cost"]["cores"], report["cost"]["memory_mb"]) == (0.03, 9)


def test_a_run_with_no_turns_has_null_figures(tmp_path):
    story = Story(tmp_path)
    report = write_report(story.course, story.findings(), tmp_path)
    assert report["slowdown"]["p99"] is None
    assert "finished 0" in summarise(report)


def test_turns_jsonl_has_a_line_for_each_measured_turn(tmp_path):
    story = Story(tmp_path)
    story.turn(0, 10)
    story.see(Seen.ASKED, step_id(0, 1), 90)
    assert passed(write_report(story.course, story.findings(), tmp_path))
    done, waiting = map(json.loads, (tmp_path / "turns.jsonl").read_text().splitlines())
    answer = f"{story.answer(0, 0):016x}"
    assert done == {
        "session": 0,
        "turn": 0,
        "kind": "small",
        "tenant": 0,
        "refusals": 0,
        "asked_s": 10,
        "done_s": approx(16.2),
        "floor_s": approx(6.2),
        "answer": answer,
        "expected": answer,
    }
    assert (waiting["turn"], waiting["done_s"], waiting["answer"]) == (1, None, None)


def test_a_generator_that_fell_behind_makes_the_run_invalid(tmp_path):
    story = Story(tmp_path, speed=10)
    story.course.generator_lag_s = 0.2
    report = write_report(story.course, story.findings(), tmp_path)
    assert not passed(report)
    assert "INVALID RUN: the load generator fell behind" in summarise(report)


@pytest.mark.parametrize(
    ("victims", "stall_s"), [(["ledger-0-0"], 19), (["ledger-0-0", "ledger-0-2"], 4)]
)
def test_a_faults_stall_leaves_out_only_time_without_a_majority(tmp_path, victims, stall_s):
    story, opening = Story(tmp_path, ended_s=31.5), step_id(0, 0)
    story.course.struck = [Struck("kill", story.wall(12), story.wall(27), "ledger", victims)]
    story.see(Seen.ASKED, opening, 10)
    story.deliver(opening | WHOLE, 10)
    story.run(opening, 10, 1, finished=0)
    story.run(opening, 30, 1.5)
    story.deliver(opening, 31.5)
    assert story.report()["faults"][0]["longest_stall_s"] == approx(stall_s)


def test_a_run_whose_final_reading_timed_out_is_invalid(tmp_path):
    story = Story(tmp_path)
    story.course.errors = ["session 1: lost", UNREAD, UNREAD]
    report = write_report(story.course, story.findings(), tmp_path)
    assert not passed(report)
    assert report["invalid"] == [UNREAD]
