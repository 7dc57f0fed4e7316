"""Whether a session's last runs of a tool or model were short. The name alone does not tell: one
`shell` serves both `ls` and `pytest`, and one pool both short and long replies."""

from __future__ import annotations

from collections import OrderedDict

from experiments.old_policy import SHORT_S
from experiments.old_policy.progress import IDLE_SESSIONS_MAX, PATIENT_TURN_STEPS, remember
from experiments.old_policy.signals import Record
from experiments.old_policy.words import OPENING_BYTES, Words
from stoker.policy.interface import StepInfo

RUNS = 8
"""A long run is forgotten after so many short ones."""


class Records:
    """Each table has the short runs that it still takes to count as brief."""

    def __init__(self) -> None:
        self._by_name: OrderedDict[int, int] = OrderedDict()
        self._by_likeness: OrderedDict[int, int] = OrderedDict()
        self._words = Words()
        self._belied: OrderedDict[int, bool] = OrderedDict()
        """Whether the session's last call that looked long by its words was short."""
        self._short_turns: OrderedDict[str, bool] = OrderedDict()

    def turn_ended(self, session: str, steps: int) -> None:
        remember(self._short_turns, session, steps < PATIENT_TURN_STEPS, IDLE_SESSIONS_MAX)

    def is_light(self, step: StepInfo) -> bool:
        """Its session's last turn took few steps, and steps like this one were short."""
        short_turn = self._short_turns.get(step.agent.turn.session, False)
        return short_turn and self.of(step) >= Record.LIKELY_BRIEF

    def of(self, step: StepInfo) -> Record:
        name, likeness = _keys(step)
        if not step.chat and (long := self._words.is_long(step)) is not None:
            return Record.LONG if long and not self._belied.get(name) else Record.BRIEF
        if (owed := self._by_likeness.get(likeness)) is not None:
            return Record.LONG if owed == RUNS else Record.MIXED if owed else Record.BRIEF
        if (owed := self._by_name.get(name)) is not None:
            return Record.MIXED if owed else Record.LIKELY_BRIEF
        return Record.NONE

    def ran(self, step: StepInfo, seconds: float) -> None:
        long = seconds > SHORT_S
        looked_long = not step.chat and self._words.ran(step, long)
        if looked_long:
            remember(self._belied, _keys(step)[0], not long, IDLE_SESSIONS_MAX)
            return  # It says nothing of the session's other calls.
        for table, key in zip((self._by_name, self._by_likeness), _keys(step), strict=True):
            owed = RUNS if long else max(table.get(key, 0) - 1, 0)
            remember(table, key, owed, IDLE_SESSIONS_MAX)


def _keys(step: StepInfo) -> tuple[int, int]:
    """Model calls are alike if their options are, and tool calls up to their first space."""
    name = hash((step.agent.turn.session, step.name))
    args = step.args if step.chat else step.args[:OPENING_BYTES].partition(b" ")[0]
    return name, hash((name, args))
