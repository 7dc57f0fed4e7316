"""The critical path, and the sentence that says why a turn was slow."""

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import astuple

from stoker.observe.account import account_for
from stoker.protocol.outcomes import OutcomeStatus, Timing
from stoker.protocol.requests import SessionStatus, Span, TimelineReply

T0 = 1_000_000.0


def span(id, start, end, *after, kind="tool", commit_s=0.0, **timing):
    agent, _, index = id.rpartition(".")
    made = Span(agent, int(index), kind, f"a-{kind}", after, T0 + start)
    made.cause = after[-1] if after else None
    if timing:
        made.timing = Timing(**timing)
    if end is not None:
        made.finished_at, made.committed_at, made.status = (
            T0 + end - commit_s,
            T0 + end,
            OutcomeStatus.OK,
        )
    return made


def account(*spans, now=None):
    state = "waiting" if now is None else "working"
    status = SessionStatus("s", "t", "root", "1", state, T0, T0, 1, 0, 0.0)
    return account_for(TimelineReply(status, T0 + (now or 9999), list(spans)))


def critical(turn):
    return [future.id for future in turn.futures if future.critical]


def test_the_path_goes_through_the_agent_that_ended_last_and_its_dependency():
    turn = account(
        span("0.0", 0, 1, kind="model", service_s=1),
        span("0.1", 1, 3, 0, kind="agent"),
        span("0.2", 1, 5, 0, kind="agent"),
        span("0.3", 3, 9, 0, 1, kind="agent"),
        span("0.1.0", 1, 3, service_s=2),
        span("0.2.0", 1, 5, service_s=4),
        span("0.3.0", 3, 9, service_s=5, queued_s=1),
        span("0.4", 9, 10, 2, 3, kind="model", service_s=1),
        span("0.5", 10, None, 4, kind="receive"),
    )
    assert critical(turn) == ["0.0", "0.1", "0.3", "0.1.0", "0.3.0", "0.4"]
    assert (turn.length_s, turn.critical.service_s, turn.critical.waiting_s) == (10, 9, 1)


@pytest.mark.parametrize(
    ("step", "cause"),
    [
        ({"service_s": 2, "gated_s": 8}, "8.0 s held by the concurrency limit"),
        ({"service_s": 2, "queued_s": 8, "instance": "box-7"}, "in queues, the most on box-7"),
        ({"service_s": 2, "attempts": 3}, "8.0 s on 2 failed attempts"),
        ({"service_s": 2}, "8.0 s between its host and the instances"),
        ({"service_s": 10, "recompute_s": 8, "kind": "model"}, "1 prompt that the cache did not"),
        ({"service_s": 10, "recompute_s": 8, "kind": "method"}, "8.0 s restoring state"),
        ({"service_s": 2, "commit_s": 8}, "8.0 s waiting for the ledger"),
        ({"service_s": 9.9}, "its own work, above all 9.9 s in 1 call of a-tool"),
    ],
)
def test_the_sentence_names_the_largest_cause(step, cause):
    assert cause in account(span("0.0", 0, 10, **step)).why


def test_a_slow_commit_is_not_counted_again_as_the_next_steps_wait():
    turn = account(
        span("0.0", 0, 4, service_s=1, commit_s=3),
        span("0.1", 1, 5, 0, kind="agent"),
        span("0.1.0", 1, 5, service_s=1),
    )
    assert (turn.critical.waiting_s, turn.critical.service_s, turn.critical.commit_s) == (0, 2, 3)


def test_an_unfinished_step_is_held_or_under_way():
    assert "30 s held by the concurrency limit" in account(span("0.0", 0, None), now=30).why
    unplaced = account(span("0.0", 0, None, instance=""), now=30)
    assert "30 s waiting for an instance that can serve a-tool" in unplaced.why
    turn = account(span("0.0", 0, None, instance="box-1", gated_s=1), now=30)
    assert (turn.critical.waiting_s, turn.critical.under_way_s) == (1, 29)
    assert "has been with box-1 for 29 s" in turn.why


def test_a_cancelled_step_is_not_said_to_have_waited():
    step = span("0.0", 0, 20)
    step.status = OutcomeStatus.CANCELLED
    assert account(step).critical.waiting_s == 0
    assert "a-tool was cancelled after 20 s" in account(step).why


def test_a_timeouts_timer_is_not_on_the_path():
    timer = span("0.0", 0, None, kind="sleep")
    timer.name = "timeout"
    assert critical(account(timer, span("0.1", 1, None, instance="box-1"), now=5)) == ["0.1"]
    assert critical(account(timer, span("0.1", 1, 2, service_s=1))) == ["0.1"]
    assert critical(account(timer, now=5)) == ["0.0"]


def test_time_that_is_not_on_record_is_not_called_work():
    turn = account(span("0.0", 0, 9, kind="agent"), span("0.1", 9, 9.1, 0, service_s=0.1))
    assert turn.why == "This turn took 9.1 s. There is no record of 9.0 s of it."


def test_a_prompt_that_was_warmed_in_slices_was_recomputed_and_not_queued():
    timing = {"service_s": 1, "queued_s": 9, "warmed_s": 8, "cached_tokens": 90}
    turn = account(span("0.0", 0, 10, kind="model", **timing))
    assert astuple(turn.critical) == (1, 8, 1, 0, 0)
    assert "8.0 s on 1 prompt that the cache did not hold" in turn.why
    assert turn.futures[0].cached_tokens is None


def test_a_long_chain_needs_no_recursion():
    steps = [span(f"0.{n}", n, n + 1, n - 1, service_s=1) for n in range(10_000)]
    assert account(*steps).critical.service_s == 10_000


seconds = st.floats(0, 100)


@settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
@given(seconds, seconds, seconds, seconds, seconds, seconds)
def test_the_parts_add_up_whatever_the_clocks_say(end, commit, service, recompute, gated, queued):
    timing = {"service_s": service, "recompute_s": recompute, "gated_s": gated, "queued_s": queued}
    (future,) = account(span("0.0", 5, end, commit_s=commit, **timing)).futures
    assert min(*astuple(future.split), future.gated_s, future.queued_s) >= 0
    assert sum(astuple(future.split)) == pytest.approx(future.end_s - future.start_s, abs=1e-6)
