"""The words that tell a tenant's long calls of a tool from its short ones, wherever they stand in
the arguments: `cd repo && pytest` opens just as `cd repo && ls` does."""

from __future__ import annotations

from collections import OrderedDict
from dataclasses import dataclass
from itertools import repeat
from math import log

from experiments.old_policy.progress import remember
from stoker.policy.interface import StepInfo

OPENING_BYTES = 256
WORDS_MAX = 65_536
RUNS_MIN, RUNS_MAX = 2, 256
"""A word says nothing before the first number of runs. At the second, its counts are halved."""
TELLING = 3.0
"""A word must move the tool's odds by this factor, and leave them at least this uneven."""
TRUST_MIN, TRUST_SPAN = 0.8, 16
"""Words are heeded while this share of about so many guesses was right. They may be mere noise."""
SAMPLES = 8
"""Once a tool has had this many runs of one length, ever fewer are read, and each counts more."""
_SPACED = bytes(
    c if bytes([c]).isalnum() else ord("x" if c == ord("_") else " ") for c in range(256)
)


@dataclass(slots=True)
class _Runs:
    short: float = 0.0
    long: float = 0.0
    seen: int = 0
    trust: float = 1.0
    """This and the runs that were not read are kept only for a tool as a whole."""
    unread_short: int = 0
    unread_long: int = 0

    def weigh(self, long: bool) -> int:
        """How many runs this one stands for. 0: its words are not read."""
        weight = 1 + (self.unread_long if long else self.unread_short)
        unread = 0 if weight * SAMPLES > (self.long if long else self.short) else weight
        if long:
            self.unread_long = unread
        else:
            self.unread_short = unread
        return weight - unread

    def add(self, long: bool, weight: int) -> None:
        self.seen += 1
        self.short += weight * (not long)
        self.long += weight * long
        if self.short + self.long >= RUNS_MAX:
            self.short, self.long = self.short / 2, self.long / 2


class Words:
    def __init__(self) -> None:
        self._runs: OrderedDict[int, _Runs] = OrderedDict()
        """By the hash of a tenant's tool, or of that and a word."""

    def is_long(self, step: StepInfo) -> bool | None:
        """None if its words do not tell."""
        tool = self._runs.get(_tool_key(step))
        return self._guess(tool, step) if tool and tool.trust >= TRUST_MIN else None

    def ran(self, step: StepInfo, long: bool) -> bool | None:
        """Returns what `is_long` would have said before."""
        tool = self._touch(_tool_key(step))
        heeded, weight = tool.trust >= TRUST_MIN, tool.weigh(long)
        guess = self._guess(tool, step) if heeded or weight else None
        if guess is not None:
            tool.trust += ((guess == long) - tool.trust) / TRUST_SPAN
        if weight:
            tool.add(long, weight)
            for key in _word_keys(step):
                self._touch(key).add(long, weight)
        return guess if heeded else None

    def _guess(self, tool: _Runs, step: StepInfo) -> bool | None:
        """By the word whose runs differ most from all the tool's."""
        if min(tool.short, tool.long) < 1 / RUNS_MAX:
            return None
        usual = tool.long / (tool.short + tool.long)
        guess, strongest = None, log(TELLING)
        for key in _word_keys(step):
            if (word := self._runs.get(key)) and word.seen >= RUNS_MIN:
                odds = (word.long + usual) / (word.short + 1 - usual)
                shift = log(odds * tool.short / tool.long)
                if abs(shift) > strongest:
                    most, rest = (word.long, word.short) if shift > 0 else (word.short, word.long)
                    guess, strongest = shift > 0 if most >= TELLING * rest else None, abs(shift)
        return guess

    def _touch(self, key: int) -> _Runs:
        return remember(self._runs, key, self._runs.get(key) or _Runs(), WORDS_MAX)


def _tool_key(step: StepInfo) -> int:
    return hash((step.agent.turn.tenant, step.name))


def _word_keys(step: StepInfo) -> list[int]:
    words = filter(bytes.isalpha, step.args[:OPENING_BYTES].translate(_SPACED).split())
    return [*map(hash, zip(repeat(_tool_key(step)), dict.fromkeys(words)))]
