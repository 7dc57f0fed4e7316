"""What a host knows of its sessions, turns and agents, and how much delay each agent can bear."""

from __future__ import annotations

from collections import OrderedDict
from dataclasses import dataclass, field
from typing import TypeVar

from experiments.old_policy.estimates import Histogram, Mean
from experiments.old_policy.waits import Habit, Waits
from stoker.policy.interface import StepInfo
from stoker.protocol.transcript import Transcript

Key = TypeVar("Key")
Value = TypeVar("Value")

NAMES_MAX = 256
FAMILIES_MAX = 64
IDLE_SESSIONS_MAX = 65_536
FAMILY_SESSIONS_MIN, FAMILY_WINDOW = 4, 100
"""An opening makes a family once so many of so many new sessions have it. Rarer ones learn
with others of their root agent."""
ALLOWANCE = 0.15
"""The delay that a turn bears at no harm, over its floor."""
OPTIMISM = 0.2
"""The share of turns whose floor is below its estimate."""
PRIOR_STEPS = 12
LONG_TURN_STEPS = 100
"""All such turns may wait at their start, and still only one step in a hundred is late."""
PATIENT_TURN_STEPS = 60
"""Such turns wait at their start too, but the door does not let a line of them stand."""
WIDE_TURN_AGENTS = 32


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

    def longest_steps(self, agents: int) -> float:
        """A low estimate of the steps that the longest of so many agents takes."""
        agents = min(agents, 32)
        if agents not in self._longest:
            self._longest[agents] = self._steps.quantile(OPTIMISM ** (1 / agents))
        return self._longest[agents]


class Family:
    """Sessions whose first chat opens with the same message. Their steps tend to be alike, even
    where another family uses the same names for other things."""

    def __init__(self) -> None:
        self.person = Waits()
        self.children = Waits()
        self.turns = Waits()
        self.turn_steps = Mean(200, LONG_TURN_STEPS)
        self.fan_out = Mean(200)
        """The agents that a turn starts once its first step is done."""
        self.tools: OrderedDict[str, Waits] = OrderedDict()
        self._roles: OrderedDict[str, Role] = OrderedDict()

    def tool(self, name: str) -> Waits:
        return self.tools.get(name) or remember(self.tools, name, Waits(), NAMES_MAX)

    def role(self, name: str) -> Role:
        return self._roles.get(name) or remember(self._roles, name, Role(), NAMES_MAX)


@dataclass(slots=True, eq=False)
class SessionNotes:
    family: Family
    habits: dict[str, Habit] = field(default_factory=dict)
    turns: Habit = field(default_factory=Habit)
    step_s: float = 0.0
    """The mean time of a step in its last turn."""

    def ran(self, tool: str, seconds: float) -> None:
        if tool not in self.habits and len(self.habits) < NAMES_MAX:
            self.habits[tool] = Habit()
        self.family.tool(tool).ended(seconds, self.habits.get(tool))


@dataclass(slots=True, eq=False)
class TurnNotes:
    began_s: float
    session: SessionNotes | None
    """None until a new session's first step."""
    inherited: bool = False
    """It began before this host heard of it, so its agents may be in mid-course."""
    opened: bool = False
    """It took its first step on this host."""
    pools: set[str] = field(default_factory=set)
    """Those that its tenant's sessions of this root agent have used. They share the set."""
    agents: int = 0
    """Begun so far."""
    live: int = 0
    steps: int = 0
    service_s: float = 0.0
    running: int = 0
    coming: float = 0.0
    wide: bool = False
    held: dict[StepInfo, None] = field(default_factory=dict)
    """These four are the gate's."""
    chat: str | None = None
    home: str = ""
    delay_s: float = 0.0
    """These three are the root agent's, once it has ended."""

    @property
    def fan_out(self) -> float:
        return self.session.family.fan_out.value if self.session else 0.0

    @property
    def long(self) -> bool:
        """Whether turns of its family take many steps."""
        return not self.session or self.session.family.turn_steps.value >= LONG_TURN_STEPS

    @property
    def patient(self) -> bool:
        return not self.session or self.session.family.turn_steps.value >= PATIENT_TURN_STEPS


@dataclass(slots=True, eq=False)
class AgentNotes:
    turn: TurnNotes
    delay_s: float
    """Time lost to waiting and recomputing since the turn began."""
    earlier_steps: int = 0
    """In earlier turns."""
    role: Role | None = None
    active: int = 0
    """Steps that are outstanding and not held."""
    chat: str | None = None
    home: str = ""
    """Its last chat, and where that is."""
    children_since_s: float | None = None

    def stepped(self, ideal_s: float, took_s: float) -> None:
        assert self.role
        self.delay_s += took_s - ideal_s
        self.role.step_s.add(ideal_s)
        turn = self.turn
        turn.steps += 1
        turn.service_s += ideal_s
        if turn.steps == 2 and turn.session:
            turn.session.family.fan_out.add(turn.agents - 1)

    def slack_s(self, now: float) -> float:
        """Any agent may turn out to be the critical one, so each gets the turn's allowance."""
        turn, role, session = self.turn, self.role, self.turn.session
        assert role and session
        if turn.steps:
            prior_s = session.step_s or role.step_s.value
            step_s = (turn.service_s + PRIOR_STEPS * prior_s) / (turn.steps + PRIOR_STEPS)
            floor_s = step_s * role.longest_steps(max(turn.agents - 1, 1))
        else:
            turns = session.family.turns
            floor_s = 0.6 * turns.typical_s * turns.factor(session.turns)
        return ALLOWANCE * max(floor_s, now - turn.began_s - self.delay_s) - self.delay_s


class Sessions:
    """The families, and what was learnt of each session that is between turns."""

    def __init__(self) -> None:
        self._general: OrderedDict[str, Family] = OrderedDict()
        self._families: OrderedDict[int, Family] = OrderedDict()
        self._openings: OrderedDict[int, tuple[int, int]] = OrderedDict()
        self._met = 0
        self._pools: OrderedDict[str, dict[str, set[str]]] = OrderedDict()
        self._idle: OrderedDict[str, SessionNotes] = OrderedDict()
        self._idle_by_chat: OrderedDict[str, str] = OrderedDict()

    def pools(self, tenant: str, root: str) -> set[str]:
        roots = remember(self._pools, tenant, self._pools.get(tenant, {}), IDLE_SESSIONS_MAX)
        return roots.setdefault(root, set())

    def all_pools(self, tenant: str) -> set[str]:
        """Those that any of the tenant's sessions has used here."""
        return set().union(*self._pools.get(tenant, {}).values())

    def meet(self, root: str, transcript: Transcript | None) -> SessionNotes:
        """A new session takes its first step."""
        if not transcript:
            return self._meet_rare(root)
        self._met += 1
        opening = transcript.digests[1]
        family = self._families.get(opening)
        if family is None:
            first, seen = self._openings.get(opening, (self._met, 0))
            if self._met - first > FAMILY_WINDOW:
                first, seen = self._met, 0
            remember(self._openings, opening, (first, seen + 1), FAMILY_WINDOW)
            if seen + 1 < FAMILY_SESSIONS_MIN:
                return self._meet_rare(root)
        return SessionNotes(remember(self._families, opening, family or Family(), FAMILIES_MAX))

    def _meet_rare(self, root: str) -> SessionNotes:
        family = self._general.get(root) or Family()
        return SessionNotes(remember(self._general, root, family, NAMES_MAX))

    def rest(self, name: str, turn: TurnNotes, now: float) -> None:
        session = turn.session
        assert session and turn.chat
        session.family.turns.ended(max(now - turn.began_s - turn.delay_s, 0.0), session.turns)
        session.family.person.began()
        session.step_s = turn.service_s / max(turn.steps, 1)
        remember(self._idle, name, session, IDLE_SESSIONS_MAX)
        remember(self._idle_by_chat, turn.chat, name, IDLE_SESSIONS_MAX)

    def wake(self, name: str, idle_s: float) -> SessionNotes | None:
        session = self._idle.pop(name, None)
        if session is not None:
            session.family.person.ended(idle_s)
        return session

    def chat_ended(self, chat: str) -> None:
        self._idle.pop(self._idle_by_chat.pop(chat, ""), None)
