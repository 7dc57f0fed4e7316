"""What a host notes of each turn and agent. A floor is a time with no waiting."""

from __future__ import annotations

from dataclasses import dataclass, field

from stoker.policy.interface import StepInfo
from stoker.protocol.signals import Table, Tally

HOLD_STEPS = 70
"""A hold makes at most one step late. Turns of a kind that takes so many steps may wait at their
start, which keeps that near the promise's 1%."""
AGAIN_STEPS = 200
"""A turn of one agent may also wait once in so many steps. Each such wait may cost its context."""
REST_SHARE = 0.3
"""A turn that has outlived its estimate is taken to need this share of its floor again."""


@dataclass(slots=True, eq=False)
class TurnProgress:
    tenant: str
    began_s: float
    kind: str = ""
    """Empty until its first step."""
    table: Table = field(default_factory=Table)
    tally: Tally = field(init=False)
    floor_s: float = 0.0
    inherited_s: float = 0.0
    """The part of that from before this host knew of it."""
    used: list[str] = field(default_factory=list)
    """The pools that it has called."""
    steps: int = 0
    expected_steps: float = 0.0
    outstanding: int = 0
    widest: int = 0
    pools: list[str] = field(default_factory=list)
    """Those, and the ones that it is expected to. This and the rest are the gate's."""
    running: int = 0
    held: dict[StepInfo, None] = field(default_factory=dict)
    booked: int = 0
    """The agents that it is expected to start after its first step."""
    counted: tuple[float, float] = (0.0, 0.0)
    holds: int = 0

    @property
    def rest_s(self) -> float:
        """A low estimate of what its floor will still grow by."""
        return max(self.table.floor_s - self.floor_s, REST_SHARE * self.floor_s)

    @property
    def patient(self) -> bool:
        """It can bear a wait at the gate now."""
        if not self.steps:
            return self.expected_steps >= HOLD_STEPS
        return self.steps >= AGAIN_STEPS * (self.holds + 0.5)


@dataclass(slots=True, eq=False)
class AgentProgress:
    turn: TurnProgress
    path_s: float
    """The floor of all that its next call depends on: what it was called with, and has received."""
    outstanding: int = 0
    """Its steps that have passed the gate."""
    running: bool = False
    gathering: bool = False
    """Its next step consumes the results of other agents."""
    chat: str | None = None
    home: str = ""
    left_s: float = 0.0
    """Its last chat, where that is, and when its last step ended."""
    waits_for: str = ""


@dataclass(slots=True, eq=False)
class StepProgress:
    path_s: float
    new_k: float = 0.0
    """The part of its prompt that no server has had."""
