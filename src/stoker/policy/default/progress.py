"""What a host notes of each turn and agent. A floor is a time with no waiting."""

from __future__ import annotations

from dataclasses import dataclass, field
from itertools import islice

from stoker.policy.interface import StepInfo
from stoker.protocol.signals import Hint, Outlook, Table, Tally

REST_SHARE = 0.3
"""A turn that has outlived its estimate is taken to need this share of its floor again."""
PRIOR_SHARE = 0.2
"""A turn is taken to be like others of its kind until it has done this share of their floor."""
TOOLS_MAX = 32
"""Of a wide turn's tools, only the oldest are looked at."""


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
    refused_s: float = 0.0
    """How long it waited for admission."""
    was_bound: bool = False
    """It has been given a sandbox for its objects."""
    outstanding: int = 0
    widest: int = 0
    pools: list[str] = field(default_factory=list)
    """Those, and the ones that it is expected to. This and the rest are the limiter's."""
    running: int = 0
    held: dict[StepInfo, None] = field(default_factory=dict)
    paused: int = 0
    """Those of its running agents that wait for a result which has come."""
    booked: int = 0
    """The agents that it is expected to start after its first step."""
    counted: tuple[float, float] = (0.0, 0.0)
    let_in_s: float = 0.0
    stalled_s: float = 0.0
    """While it is held: since when none of its held steps has been let go."""
    cut_in: bool = False
    """It was let go only because it had stalled, so it still owes its wait."""
    held_at: int = 0
    """Its steps when it was last held."""
    model_s: float = 0.0
    tools_s: float = 0.0
    """What its steps would have taken alone."""
    tools: dict[StepInfo, float] = field(default_factory=dict)
    """For each tool that an agent with a chat has sent: when its path would have begun."""

    @property
    def rest_s(self) -> float:
        """A low estimate of what its floor will still grow by."""
        return max(self.table.floor_s - self.floor_s, REST_SHARE * self.floor_s)

    @property
    def length_s(self) -> float:
        return self.floor_s + self.rest_s + 1

    def outlook(self, now: float) -> Outlook:
        table, prior_s = self.table, PRIOR_SHARE * self.table.floor_s + 1e-3
        model_s = self.model_s + prior_s * table.model_share
        running_s = now - min(islice(self.tools.values(), TOOLS_MAX), default=now)
        share = model_s / (self.model_s + self.tools_s + prior_s)
        serial = table.floor_s > 0 and table.width < 2
        return Outlook(max(self.floor_s, running_s), table.floor_s, share, serial=serial)

    def slowdown(self, slowness: float, now: float) -> float:
        """What it is heading for, if it waits no more."""
        return (now - self.began_s + self.refused_s + slowness * (self.rest_s + 1)) / self.length_s


@dataclass(slots=True, eq=False)
class AgentProgress:
    turn: TurnProgress
    path_s: float
    """The floor of all that its next call depends on: what it was called with, and has received."""
    outstanding: int = 0
    """Its steps that have been let go."""
    running: bool = False
    held: int = 0
    gathering: bool = False
    """Its next step consumes the results of other agents."""
    chat: str | None = None
    home: str = ""
    left_s: float = 0.0
    """Its last chat, where that is, and when its last step ended."""
    waits_for: str = ""
    context_bytes: int = 0
    shared_bytes: int = 0
    """The size of its newest prompt, and of the part that other chats had brought."""


@dataclass(slots=True, eq=False)
class StepProgress:
    path_s: float
    name: str
    """As its kind's tally counts it."""
    new_k: float = 0.0
    """The part of its prompt that no server has had."""
    had_result: bool = False
    """Its agent pauses at most once for it."""
    idle_s: float = 0.0
    """Since its chat's last step."""
    hint: Hint | None = None
    """From its placement by price, until it is sent."""
