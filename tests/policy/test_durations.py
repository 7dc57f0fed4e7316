"""What a host expects of a call, and how a call declares it."""

import pytest

import stoker
from stoker.errors import ConfigError
from stoker.policy.default.durations import Durations
from stoker.policy.interface import AgentInfo, StepInfo, TurnInfo
from stoker.protocol.signals import Hint, Length

UNKNOWN, SHORT, LONG = Length


def call(session, length=UNKNOWN):
    turn = TurnInfo(session, "tenant", "root", 0.0, True, 0.0)
    return StepInfo(AgentInfo(turn, None, "root"), "sandbox", "shell", 0.0, length=length)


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
    durations, hint = Durations(), Hint()
    for session, runs in ("other", others), ("own", own):
        for seconds in runs:
            durations.ran(call(session), "kind", seconds)
    durations.describe(call("own", declared), "kind", hint)
    assert hint.length is length


def test_any_other_duration_is_refused():
    with pytest.raises(ConfigError, match='"short", "long" or None'):
        stoker.App("app").model("pool", duration=5)
