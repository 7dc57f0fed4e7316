"""Whether a session's last runs of a tool or model were short. The name alone does not tell: one
`shell` serves both `ls` and `pytest`, and one pool both short and long replies."""

from __future__ import annotations

from collections import OrderedDict

from stoker.policy.aware import SHORT_S
from stoker.policy.aware.progress import IDLE_SESSIONS_MAX, remember
from stoker.policy.interface import StepInfo
from stoker.protocol.signals import Record

RUNS = 8
"""A long run is forgotten after so many short ones."""
OPENING_BYTES = 256


class Records:
    """Each table has the short runs that it still takes to count as brief."""

    def __init__(self) -> None:
        self._by_name: OrderedDict[int, int] = OrderedDict()
        self._by_likeness: OrderedDict[int, int] = OrderedDict()

    def of(self, step: StepInfo) -> Record:
        name, likeness = _keys(step)
        if (owed := self._by_likeness.get(likeness)) is not None:
            return Record.LONG if owed == RUNS else Record.MIXED if owed else Record.BRIEF
        if (owed := self._by_name.get(name)) is not None:
            return Record.MIXED if owed else Record.LIKELY_BRIEF
        return Record.NONE

    def ran(self, step: StepInfo, seconds: float) -> None:
        for table, key in zip((self._by_name, self._by_likeness), _keys(step), strict=True):
            owed = RUNS if seconds > SHORT_S else max(table.get(key, 0) - 1, 0)
            remember(table, key, owed, IDLE_SESSIONS_MAX)


def _keys(step: StepInfo) -> tuple[int, int]:
    """Model calls are alike if their options are, and tool calls up to their first space."""
    name = hash((step.agent.turn.session, step.name))
    args = step.args if step.chat else step.args[:OPENING_BYTES].partition(b" ")[0]
    return name, hash((name, args))
