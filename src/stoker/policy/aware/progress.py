"""What a host knows of its turns and agents, and how much delay each agent can bear."""

from __future__ import annotations

from collections import OrderedDict
from dataclasses import dataclass, field
from typing import TypeVar

from stoker.policy.aware.estimates import Histogram, Mean
from stoker.policy.aware.waits import Habit, Waits
from stoker.policy.interface import StepInfo

Key = TypeVar("Key")
Value = TypeVar("Value")

NAMES_MAX = 256
FAMILIES_MAX = 64
OPENINGS_MAX = 4096
FAMILY_SESSIONS_MIN = 4
PRIOR_STEPS = 12


def remember(table: OrderedDict[Key, Value], key: Key, value: Value, limit: int) -> Value:
    """Store a value as the newest, and forget the oldest beyond the limit."""
    table[key] = value
    table.move_to_end(key)
    if len(table) > limit:
        table.popitem(last=False)
    return value


class Role:
    """The agents of one name."""

    def __init__(self) -> None:
        self.step_s = Mean(2000)
        self._steps = Histogram()
        self._longest: dict[int, float] = {}

    def ended(self, steps: int) -> None:
        self._steps.add(steps)
        if self._steps.total < 64 or self._steps.total % 64 < 1:
            self._longest.clear()

    def longest_steps(self, agents: int, share: float) -> float:
        """The steps that the longest of so many agents exceeds in all but `share` of turns."""
        agents = min(agents, 32)
        if agents not in self._longest:
            self._longest[agents] = self._steps.quantile(share ** (1 / agents))
        return self._longest[agents]


class Family:
    """Sessions whose first chat opens with the same message. Their steps tend to be alike."""

    def __init__(self) -> None:
        self.person = Waits()
        self.children = Waits()
        self.turns = Waits()
        self._tools: OrderedDict[str, Waits] = OrderedDict()
        self._roles: OrderedDict[str, Role] = OrderedDict()

    def tool(self, name: str) -> Waits:
        return self._tools.get(name) or remember(self._tools, name, Waits(), NAMES_MAX)

    def role(self, name: str) -> Role:
        return self._roles.get(name) or remember(self._roles, name, Role(), NAMES_MAX)


class Families:
    def __init__(self) -> None:
        self.general = Family()
        self._families: OrderedDict[int, Family] = OrderedDict()
        self._sessions: OrderedDict[int, int] = OrderedDict()

    def of_new_session(self, step: StepInfo) -> Family:
        if not step.transcript:
            return self.general
        opening = step.transcript.digests[1]
        family = self._families.get(opening)
        if family is None:
            seen = self._sessions.get(opening, 0) + 1
            if remember(self._sessions, opening, seen, OPENINGS_MAX) < FAMILY_SESSIONS_MIN:
                return self.general
        return remember(self._families, opening, family or Family(), FAMILIES_MAX)


@dataclass(slots=True, eq=False)
class SessionNotes:
    family: Family
    habits: dict[str, Habit] = field(default_factory=dict)
    turns: Habit = field(default_factory=Habit)
    step_s: float = 0.0
    """The mean time of a step in its last turn."""


@dataclass(slots=True, eq=False)
class TurnNotes:
    began_s: float
    session: SessionNotes | None
    agents: int = 0
    """Begun so far."""
    live: int = 0
    running: int = 0
    coming: float = 0.0
    steps: int = 0
    service_s: float = 0.0
    held: dict[StepInfo, None] = field(default_factory=dict)
    chat: str | None = None
    home: str = ""
    """The root agent's last chat, and where it is."""
    delay_s: float = 0.0
    """The root agent's."""


@dataclass(slots=True, eq=False)
class AgentNotes:
    turn: TurnNotes
    delay_s: float
    """Time lost to waiting and recomputing since the turn began."""
    role: Role | None = None
    active: int = 0
    """Steps that are outstanding and not held."""
    chat: str | None = None
    home: str = ""
    children_since_s: float | None = None
    long_tools: int = 0


def floor_s(agent: AgentNotes, now: float, share: float) -> float:
    """A low estimate of the time that the agent's whole turn would take with no waiting."""
    turn, role = agent.turn, agent.role
    assert role and turn.session
    if not turn.steps:
        turns = turn.session.family.turns
        return turns.typical_s * turns.factor(turn.session.turns) * 0.6
    prior_s = turn.session.step_s or role.step_s.value
    step_s = (turn.service_s + PRIOR_STEPS * prior_s) / (turn.steps + PRIOR_STEPS)
    longest_s = step_s * role.longest_steps(max(turn.agents - 1, 1), share)
    return max(longest_s, now - turn.began_s - agent.delay_s)
