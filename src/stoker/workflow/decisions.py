"""What a step of an agent decides by anything but its journal, so that replays can follow it.

A value's validators may read the real clock, reference counts tell when an async generator has been
dropped, and an older session changes releases at some step. A step that consults any of these
reports a `Decision`, which the host stores ahead of all that the step leads to. So a step up to the
last stored one follows its record, and any later step is free to decide. See
journal/recorded-decisions.md.
"""

from __future__ import annotations

import asyncio
from collections.abc import Iterable

import msgspec
from msgspec import Struct
from xxhash import xxh3_64_intdigest

GeneratorId = tuple[str, int]
"""A function's name, and how many generators of that name the run had begun before this one."""


class Decision(Struct, omit_defaults=True):
    closed: dict[int, list[GeneratorId]] = {}
    """The generators that were found dropped, by the turn of the loop within the step."""
    refused: dict[int, tuple[str, str]] = {}
    """The code and the text of the error for each value that was refused."""
    accepted: dict[int, int] = {}
    """Digests of what validators made of the values that came from outside."""
    undone: bool = False
    """The step's entry is the result of a cancelled method, so its snapshot does not count."""
    states: dict[int, int] = {}
    """For the keys of `accepted`: digests that also cover what JSON leaves out."""
    made: dict[int, bytes] = {}
    """For the keys of `accepted`: the values themselves, if small and changed by being read."""
    upgraded: bool = False
    """No release before `rules.EXACT_RULES` has run this step, or any later one."""


class Decisions:
    """Those of one run."""

    __slots__ = (
        "_counts", "_is_upgraded", "_last", "_stored", "current", "is_fixed", "is_in_use",
        "is_judging",
    )  # fmt: skip

    def __init__(self, stored: Iterable[tuple[int, bytes]] = ()) -> None:
        self._stored = dict(stored)
        self._last = max(self._stored, default=-1)
        self._counts: dict[str, int] = {}
        self._is_upgraded = False
        self.current: Decision | None = None
        self.is_in_use = bool(self._stored)
        """Most runs never decide anything, and their steps need not call this at all."""
        self.is_fixed = False
        """The step has run before, and must follow `current`."""
        self.is_judging = False
        """A value is being read, so the reads of its parts are not judged by themselves."""

    def extend(self, stored: Iterable[tuple[int, bytes]]) -> None:
        """Take those that have been stored since it was made, for steps that have yet to run."""
        self._stored |= (later := dict(stored))
        self._last = max([self._last, *later])
        self.is_in_use |= bool(later)

    def begin_step(self, number: int) -> None:
        self.is_fixed, self.current = number <= self._last, None
        self._counts.clear()
        if self.is_fixed and (data := self._stored.pop(number, None)):
            self.current = msgspec.msgpack.decode(data, type=Decision)

    def consult(self) -> Decision:
        """The step's decision. From now on the step must be stored, even if that stays empty."""
        self.current, self.is_in_use = self.current or Decision(), True
        return self.current

    def is_past_upgrade(self, replaying: bool) -> bool:
        """Whether a run of earlier rules has passed the steps that its own release may have run."""
        if not self._is_upgraded:
            if not (self.is_fixed or replaying):
                self.consult().upgraded = True
            self._is_upgraded = self.current is not None and self.current.upgraded
        return self._is_upgraded

    def key(self, what: str) -> int:
        """Name a value by what it is, and by how many such the step has read."""
        self.is_in_use = True
        count = self._counts[what] = self._counts.get(what, 0) + 1
        return xxh3_64_intdigest(what.encode(errors="replace"), count)

    def end_step(self, number: int) -> tuple[int, bytes] | None:
        """What the host must store for the step that has just run, if anything."""
        decision, self.current = self.current, None
        if self.is_fixed or decision is None:
            return None
        return number, b"" if decision == Decision() else msgspec.msgpack.encode(decision)


def running_decisions() -> Decisions | None:
    return getattr(asyncio._get_running_loop(), "decisions", None)


def add_decision(stored: dict[int, bytes], step: int, data: bytes) -> None:
    """An empty decision only marks how far the run has come, so the next one replaces it."""
    if stored and not stored[last := next(reversed(stored))]:
        del stored[last]
    stored[step] = data
