"""What a host expects of a call, and how a call declares it."""

import pytest

import stoker
from stoker.errors import ConfigError
from stoker.policy.default.durations import Durations
from stoker.policy.interface import AgentInfo, StepInfo, TurnInfo
from stoker.protocol.signals import Length

UNKNOWN, SHORT, LONG = Length


def call(session, length=UNKNOWN, args=""):
    turn = TurnInfo(session, "tenant", "root", 0.0, True, 0.0)
    return StepInfo(
        AgentInfo(turn, None, "root"), "sandbox", "shell", 0.0, args=args.encode(), length=length
    )


@pytest.mark.parametrize(
    ("others", "own", "declared", "length"),
    [
        ([], [], UNKNOWN, UNKNOWN),
        ([0.5] * 9, [], UNKNOWN, UNKNOWN),
        ([20], [], UNKNOWN, LONG),
        ([20] * 9, [0.5] * 7 + [5], UNKNOWN, SHORT),
        ([0.5] * 9, [0.5, 20], UNKNOWN, LONG),
        ([20], [20], SHORT, SHORT),
        ([0.5], [0.5], LONG, LONG),
    ],
)
def test_a_declaration_outranks_a_session_s_runs_and_those_others(others, own, declared, length):
    durations = Durations()
    for session, runs in ("other", others), ("own", own):
        for seconds in runs:
            durations.ran(call(session), "kind", seconds)
    assert durations.describe(call("own", declared), "kind")[0] is length


@pytest.mark.parametrize(
    ("runs", "command", "length"),
    [
        ({"ls": 0.1}, "ls", SHORT),
        ({"ls": 0.1}, "make", UNKNOWN),
        ({"ls": 0.1, "make": 60}, "ls", SHORT),
        ({"make": 60} | {f"cat {n}": 0.1 for n in range(30)}, "make", LONG),
        ({"make": 60} | {f"cat {n}": 0.1 for n in range(30)}, "cat more", SHORT),
    ],
)
def test_a_call_is_like_its_own_last_run_and_a_new_one_like_other_new_ones(runs, command, length):
    durations = Durations()
    for ran, seconds in [*runs.items()] * 5:
        durations.ran(call("own", args=ran), "kind", seconds)
    assert durations.describe(call("own", args=command), "kind")[0] is length


def test_any_other_duration_is_refused():
    with pytest.raises(ConfigError, match='"short", "long" or None'):
        stoker.App("app").model("pool", duration=5)
