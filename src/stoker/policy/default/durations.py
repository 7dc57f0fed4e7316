"""How long a call is likely to take: as long as when its session last made the very same call, and
otherwise as its session's other new calls of that name. Arguments are compared, and never read."""

from collections import OrderedDict
from math import exp, log

from stoker.policy.default import SHORT_S
from stoker.policy.default.estimates import Mean
from stoker.policy.default.tables import remember
from stoker.policy.interface import StepInfo
from stoker.protocol.signals import Length

RUNS = 8
"""A session is judged by the mean of about so many runs, so one slow run does not change it."""
USUAL_RUNS = 1
"""What other sessions took counts as so many of its own runs, in its expected time."""
PROOF_RUNS, PROOF_USUAL = 3, 20
"""A new call passes for short only after so many new ones in its session, or in its kind."""
SESSIONS_MAX, NAMES_MAX = 100_000, 10_000


class Durations:
    def __init__(self) -> None:
        self._usual: OrderedDict[tuple[str, str], Mean] = OrderedDict()
        """Log seconds, by kind of session and name."""
        self._own: OrderedDict[int, tuple[int, float, float]] = OrderedDict()
        """One session's runs, their mean seconds and their mean log seconds."""
        self._repeats: OrderedDict[int, float] = OrderedDict()
        """The mean seconds of the last few runs with the same arguments."""

    def describe(self, step: StepInfo, kind: str) -> tuple[Length, float]:
        """Its length, and for a tool its typical seconds."""
        runs, mean_s, mean_log = self._own.get(key := _key(step)) or (0, 0.0, 0.0)
        expected_s, proven = 0.0, runs > 0
        if step.chat is None and (usual := self._usual.get((kind, step.name))):
            expected_s = exp((runs * mean_log + USUAL_RUNS * usual.value) / (runs + USUAL_RUNS))
            proven = runs >= (1 if usual.count >= PROOF_USUAL else PROOF_RUNS)
            if step.args and (last_s := self._repeats.get(hash((key, step.args)))) is not None:
                expected_s, mean_s, proven = last_s, last_s, True
        if (mean_s if runs else expected_s) > SHORT_S:
            return step.length or Length.LONG, expected_s
        return step.length or (Length.SHORT if proven else Length.UNKNOWN), expected_s

    def ran(self, step: StepInfo, kind: str, seconds: float) -> None:
        logged, key = log(seconds + 0.001), _key(step)
        if step.chat is None and step.args:
            last_s = self._repeats.get(call := hash((key, step.args)))
            mean_s = seconds if last_s is None else (seconds + last_s) / 2
            remember(self._repeats, call, mean_s, SESSIONS_MAX)
            if last_s is not None:
                return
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
