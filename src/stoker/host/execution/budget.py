"""Decides which agents may stay on a thread that others share. See journal/agent-workers.md."""

from collections.abc import Callable
from enum import IntEnum
from math import inf
from typing import Protocol

from stoker.limits import MIB
from stoker.workflow.calls import Start

STEP_S = 0.05
"""A step that has run for this long is interrupted."""
WARY_STEP_S = 0.015
"""The same, for as long as recent stalls are remembered."""
FIRST_STALL_S = 0.5
"""In a light worker, each agent's first long step gets this much. It may be filling a cache."""
FREE_STEP_S = 0.002
"""What a run may use for each of its steps, on average."""
DEBT_S_MAX = 0.06
"""A run moves once it has used this much more than that."""
CHEAP_BYTES_MAX = 128 << 10
LARGE_BYTES = 2 * MIB
PARTS_MAX = 50_000
"""Lists, objects and their items in one value. This many take a few milliseconds to decode."""
STALLS_S_MAX = 0.1
STALL_SHARE = 0.02
"""One agent of one tenant may stall the loop for this share of the time, after `STALLS_S_MAX`."""
UNSTOPPABLE_S = 0.25
UNSTOPPABLE_BAN_S = 3600.0
"""A stall of `UNSTOPPABLE_S` was a call that ignores signals. The next one could be far longer."""
AFTER_CRASH_S = 120.0
"""No agent runs on the loop for this long after a crash, so that its cause parks in a worker."""
_EVERY_AGENT = ("", "")


class Place(IntEnum):
    """Where a run is. It only ever moves down this list."""

    LOOP = 0
    LIGHT_WORKER = 1
    """For runs that may be heavy. Their steps are as short as on the loop, so none waits long."""
    HEAVY_WORKER = 2


class Budget(Protocol):
    """What the agents on one thread may use of it."""

    place: Place
    paid_at: dict[tuple[str, str], float]
    """By tenant and agent: when its stalls will be forgotten. If it is empty, any small value may
    be decoded here."""

    def charge(self, tenant: str, agent: str, stall_s: float) -> None: ...

    def place_for(self, tenant: str, agent: str, value: bytes) -> Place:
        """Where the agent may decode this value. That is one call, which nothing interrupts."""


class LightBudget:
    """For a light worker, which passes a run on only for what that run itself does."""

    place = Place.LIGHT_WORKER

    def __init__(self) -> None:
        self.paid_at: dict[tuple[str, str], float] = {}
        self._stalled: set[str] = set()

    def step_s(self, agent: str) -> float:
        return STEP_S if agent in self._stalled else FIRST_STALL_S

    def charge(self, tenant: str, agent: str, stall_s: float) -> None:
        if stall_s >= STEP_S:
            self._stalled.add(agent)

    def place_for(self, tenant: str, agent: str, value: bytes) -> Place:
        return Place.HEAVY_WORKER if _has_many_parts(value) else self.place


class LoopBudget:
    """For the host's loop, which also learns from one run what to expect of others like it."""

    place = Place.LOOP
    _HEAVY_RUNS_MAX = 10_000

    def __init__(self, clock: Callable[[], float]) -> None:
        self.paid_at: dict[tuple[str, str], float] = {}
        self._clock = clock
        self._heavy: dict[tuple[str, str, int], None] = {}
        self._swept_at = 0.0

    def step_s(self) -> float:
        if self.paid_at and (now := self._clock()) > self._swept_at + 1:
            self.paid_at = {key: at for key, at in self.paid_at.items() if at > now}
            self._swept_at = now
        return WARY_STEP_S if self.paid_at else STEP_S

    def charge(self, tenant: str, agent: str, stall_s: float) -> None:
        now = self._clock()
        owed_s = UNSTOPPABLE_BAN_S if stall_s >= UNSTOPPABLE_S else stall_s / STALL_SHARE
        self.paid_at[tenant, agent] = max(self.paid_at.get((tenant, agent), now), now) + owed_s

    def place_for(self, tenant: str, agent: str, value: bytes) -> Place:
        if _has_many_parts(value[:LARGE_BYTES]):
            return Place.HEAVY_WORKER
        paid_at = max(self.paid_at.get(key, -inf) for key in ((tenant, agent), _EVERY_AGENT))
        spent = paid_at - self._clock() > STALLS_S_MAX / STALL_SHARE
        return Place.LIGHT_WORKER if spent or len(value) > LARGE_BYTES else Place.LOOP

    def distrust_all(self) -> None:
        self.paid_at[_EVERY_AGENT] = self._clock() + AFTER_CRASH_S + STALLS_S_MAX / STALL_SHARE

    def remember_heavy(self, start: Start) -> None:
        """So that the run goes straight to a worker when its session wakes or comes back."""
        self._heavy[start.uid, start.agent, start.first_index] = None
        if len(self._heavy) > self._HEAVY_RUNS_MAX:
            del self._heavy[next(iter(self._heavy))]

    def is_heavy(self, start: Start) -> bool:
        return bool(self._heavy) and (start.uid, start.agent, start.first_index) in self._heavy


def _has_many_parts(value: bytes) -> bool:
    return len(value) > CHEAP_BYTES_MAX and sum(map(value.count, b",[{")) > PARTS_MAX
