"""How long a call is likely to take, by its name and its session. It never reads arguments: a call
whose name does not tell, as with a shell, can declare its length."""

from collections import OrderedDict
from math import exp, log

from stoker.policy.default import SHORT_S
from stoker.policy.default.estimates import Mean
from stoker.policy.interface import StepInfo
from stoker.protocol.signals import Hint, Length

RUNS = 8
"""A session is judged by the mean of about so many runs, so one slow run does not change it."""
USUAL_RUNS = 2
"""What other sessions took counts as so many of its own runs, in its expected time."""
SESSIONS_MAX, NAMES_MAX = 100_000, 10_000


class Durations:
    def __init__(self) -> None:
        self._usual: OrderedDict[tuple[str, str], Mean] = OrderedDict()
        """Log seconds, by kind of session and name."""
        self._own: OrderedDict[int, tuple[int, float, float]] = OrderedDict()
        """One session's runs, their mean seconds and their mean log seconds."""

    def describe(self, step: StepInfo, kind: str, hint: Hint) -> None:
        runs, mean_s, mean_log = self._own.get(_key(step)) or (0, 0.0, 0.0)
        if step.chat is None and (usual := self._usual.get((kind, step.name))):
            hint.expected_s = exp(
                (runs * mean_log + USUAL_RUNS * usual.value) / (runs + USUAL_RUNS)
            )
        if step.length:
            hint.length = step.length
        elif runs:
            hint.length = Length.SHORT if mean_s <= SHORT_S else Length.LONG
        elif hint.expected_s > SHORT_S:
            hint.length = Length.LONG

    def ran(self, step: StepInfo, kind: str, seconds: float) -> None:
        logged, key = log(seconds + 0.001), _key(step)
        if (usual := self._usual.get((kind, step.name))) is None:
            usual = self._usual[kind, step.name] = Mean(1000)
            if len(self._usual) > NAMES_MAX:
                self._usual.popitem(last=False)
        usual.add(logged)
        runs, mean_s, mean_log = self._own.pop(key, (0, 0.0, 0.0))
        runs = min(runs + 1, RUNS)
        mean_s += (seconds - mean_s) / runs
        self._own[key] = runs, mean_s, mean_log + (logged - mean_log) / runs
        if len(self._own) > SESSIONS_MAX:
            self._own.popitem(last=False)


def _key(step: StepInfo) -> int:
    """Model calls are alike only if their options, such as `max_tokens`, are."""
    options = step.args if step.chat else b""
    return hash((step.agent.turn.session, step.name, step.length, options))
