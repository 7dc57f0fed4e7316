"""A host's records of a live agent, of its unresolved calls, and of those that are steps."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import TYPE_CHECKING, Any, Protocol

from stoker.policy.interface import AgentInfo, StepInfo
from stoker.protocol.outcomes import Entry, Result, Suspicion
from stoker.protocol.requests import Span
from stoker.workflow.calls import AgentRun, Call, Start

if TYPE_CHECKING:
    from stoker.host.session import Session


class Timer(Protocol):
    def cancel(self) -> None: ...


class Clock(Protocol):
    """The part of an event loop that a host's deciders use."""

    def time(self) -> float: ...
    def call_later(self, delay: float, callback: Callable[..., object], *args: Any) -> Timer: ...


@dataclass(slots=True, eq=False)
class Agent:
    session: Session
    start: Start
    caller: Future | None
    """The parent's future that this agent's result resolves."""
    run: AgentRun | None = None
    futures: dict[int, Future] = field(default_factory=dict)
    info: AgentInfo | None = None
    steps_done: int = 0
    cancelled: bool = False
    """A cancellation is in its journal, or on the way there."""
    ending: bool = False
    """Its result or restart is on the way to the ledger."""
    states: dict[int, Entry] = field(default_factory=dict)
    """For each stateful object, the entry with its newest snapshot."""

    def key(self, separator: str, number: int) -> str:
        """A name, unique in the cluster, for one of its calls, chats or objects."""
        return f"{self.start.uid}/{self.start.agent}{separator}{number}"


@dataclass(slots=True, eq=False)
class Future:
    owner: Agent
    call: Call
    span: Span
    settled: bool = False
    """An outcome is on the way to the ledger. The first one wins."""
    unwanted: bool = False
    step: Step | None = None
    timer: Timer | None = None


class Phase(Enum):
    ORPHAN = auto()
    """Made by a takeover's replay. Some controller may hold it already."""
    GATED = auto()
    WAITING = auto()
    """For a binding, an instance or the end of a backoff."""
    SENT = auto()
    SETTLED = auto()
    OVER = auto()


@dataclass(slots=True, eq=False, kw_only=True)
class Step(StepInfo):
    key: str
    future: Future
    session: Session
    phase: Phase = Phase.ORPHAN
    announced: bool = False
    """The policy knows of it."""
    attempt: int = 0
    """The attempt whose failure counts. 0: one that an earlier owner sent."""
    sends: int = 0
    failures: int = 0
    bounces: int = 0
    move: int = 0
    claimed_round: int = 0
    gated_s: float = 0.0
    suspicion: Suspicion | None = None
    result: Result | None = None
