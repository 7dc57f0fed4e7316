import pytest

from stoker.bench.records import WHOLE, Seen, step_id
from tests.bench.tiny import Story

OPENING, CLOSING = step_id(0, 0, 0, 0), step_id(0, 0, 0, 1)
MODEL, TOOL = step_id(0, 0, 1, 0), step_id(0, 0, 1, 1)


@pytest.fixture
def story(tmp_path):
    """Session 0's agents call the model from 11.5 s and the tool from 12.5 s to 15.5 s."""
    story = Story(tmp_path)
    story.turn(0, 10)
    story.turn(1, 11)
    assert story.broken() == {}
    return story


def test_replay_repeats_deliveries_by_design(story):
    story.deliver(MODEL, 30, incarnation=99)
    story.deliver(TOOL, 30.001, incarnation=99)
    assert story.broken() == {}


def test_one_incarnation_given_a_value_twice(story):
    story.deliver(TOOL, 30)
    assert story.broken() == {"double_delivery": 1}


def test_a_client_given_an_answer_twice(story):
    story.see(Seen.REPEATED, OPENING, 30)
    assert story.broken() == {"double_delivery": 1}


def test_two_incarnations_see_different_values(story):
    story.deliver(TOOL, 30, value=8, incarnation=99)
    assert story.broken() == {"two_values": 1}


@pytest.mark.parametrize(("change", "broken"), [(0, {}), (1, {"two_values": 1})])
def test_an_answer_is_read_again(story, change, broken):
    story.see(Seen.REREAD, OPENING, 30, story.answer(0, 0) + change)
    assert story.broken() == broken


def test_a_delivered_value_that_had_to_be_made_again(story):
    story.deliver(MODEL, 30, incarnation=99)
    story.run(TOOL, 30.1, 3, holder=1)
    story.deliver(TOOL, 33.2, incarnation=99)
    assert story.broken() == {"lost_value": 1}


def test_a_stale_run_that_nobody_waited_for_loses_nothing(story):
    story.run(TOOL, 20, 3, holder=1)
    story.deliver(MODEL, 30, incarnation=99)
    story.deliver(TOOL, 30.001, incarnation=99)
    assert story.broken() == {}
    assert story.report()["repeated_runs"] == 1


def test_a_client_finds_its_session_gone(story):
    story.see(Seen.LOST, OPENING, 30)
    assert story.broken() == {"lost_value": 1}


@pytest.mark.parametrize(("step", "at_s"), [(OPENING, 9), (MODEL, 11), (TOOL, 12), (CLOSING, 15)])
def test_a_start_before_a_dependency_is_resolved(story, step, at_s):
    story.start(step, at_s)
    assert story.broken() == {"early_start": 1}


def test_a_start_before_a_sibling_has_returned(tmp_path):
    story = Story(tmp_path, "kinds.0.depends_share=1")
    story.see(Seen.ASKED, OPENING, 0)
    story.deliver(OPENING | WHOLE, 0)
    story.deliver(OPENING, 2)
    story.start(step_id(0, 0, 2, 0), 3)
    assert story.broken() == {"early_start": 1}


def test_clock_skew_is_allowed_for_and_no_more(story):
    story.course.skew_s = 0.05
    story.start(TOOL, 12.47)
    assert story.broken() == {}
    story.start(TOOL, 12.4)
    assert story.broken() == {"early_start": 1}


def test_a_lost_machine_excuses_only_the_starts_just_after(story):
    story.deliveries = [row for row in story.deliveries if row[0] != MODEL]
    for lost_s, broken in ((12, {}), (14, {"early_start": 1})):
        story.course.records_lost_at = [story.wall(lost_s)]
        assert story.broken() == broken


def test_an_effect_after_a_later_holders_first_start(story):
    story.start(TOOL, 14, instance=1, holder=2)
    assert story.broken() == {"two_holders": 2}


def test_a_stale_holders_first_start_comes_late(story):
    story.start(TOOL, 20, instance=0, holder=3)
    story.start(TOOL, 21, instance=1, holder=2)
    assert story.broken() == {"two_holders": 1}


def test_two_sandboxes_under_one_fence(story):
    story.start(TOOL, 20, instance=1, holder=1)
    story.start(TOOL, 21, instance=0, holder=1)
    assert story.broken() == {"two_holders": 1}


def test_a_session_may_move_away_and_back(story):
    story.run(TOOL, 20, 1, instance=1, holder=2, finished=0)
    story.run(TOOL, 22, 1, instance=0, holder=3, finished=0)
    assert story.broken() == {}


def test_a_wrong_answer_counts_even_outside_the_window(story):
    story.see(Seen.ASKED, step_id(0, 1), 150)
    story.see(Seen.ANSWERED, step_id(0, 1), 160, story.answer(0, 0))
    assert story.broken() == {"wrong_answer": 1}
    assert story.report()["turns"]["wrong"] == 0


def test_an_admitted_session_is_refused(story):
    story.see(Seen.REFUSED_ADMITTED, step_id(0, 1), 30)
    assert story.broken() == {"refused_admitted": 1}
