"""The interface of a policy: three synchronous deciders, fed events and the time.

No decision here can break a promise. Times are real seconds on the caller's monotonic clock,
which differs between nodes.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import Any, NamedTuple, Protocol

from stoker.protocol.outcomes import Result
from stoker.protocol.requests import GATEWAY_AGENT
from stoker.protocol.signals import Advice, Directive, Hint, Instance, Length, Load, Summary
from stoker.protocol.transcript import Transcript


@dataclass(frozen=True, slots=True)
class Setting:
    node: str
    rng: Random
    speed: float
    options: Mapping[str, float]
    weights: Mapping[str, float] = field(default_factory=dict)
    """Of the tenants whose weight is not 1."""


def root_for(agent: str, pool: str) -> str:
    """The `root` of a session that names its pool as it opens, as the gateway's do."""
    return f"{agent} {pool}" if pool else agent


def pool_named_by(root: str) -> str:
    agent, _, pool = root.partition(" ")
    return pool if agent == GATEWAY_AGENT else ""


@dataclass(slots=True, eq=False)
class TurnInfo:
    """A session, from a request until it waits for the next. `notes` belongs to the policy."""

    session: str
    tenant: str
    root: str
    began_s: float
    """Before the `now` of `turn_began` if the turn was taken over."""
    first: bool
    """The session was opened by this turn."""
    idle_s: float
    """How long the session had waited before it."""
    sandbox: str | None = None
    notes: Any = None
    recovered: bool = False
    """It was under way when this host took it over, or replayed it."""
    made_tokens: int = 0
    """For a request to the gateway: the replies that its chat has had since the user last spoke."""
    unsent: int = 0
    """The calls of its fan-outs that are not yet steps, since only so many go at once."""
    slowdown: float = 0.0
    """A policy that reckons turns' floors sets this in `turn_ended`, and the host exports it."""
    shown: bool = False
    """The time to its first token has been counted, or is not to be."""


@dataclass(slots=True, eq=False)
class AgentInfo:
    """An agent within one turn. It is announced again in each later turn and after a takeover, with
    all its `steps_done`."""

    turn: TurnInfo
    parent: AgentInfo | None
    name: str
    steps_done: int = 0
    notes: Any = None


@dataclass(slots=True, eq=False)
class StepInfo:
    """A model or tool call whose dependencies are resolved."""

    agent: AgentInfo
    pool: str
    name: str
    """The tool's name, `Class.method`, or a model's pool."""
    ready_s: float
    stateful: bool = False
    chat: str | None = None
    transcript: Transcript | None = None
    """The whole prompt. The reply is appended to this same object later."""
    home: str | None = None
    """The instance that served this chat last, if it is still in service."""
    instance: str | None = None
    """Where it was last sent. On a second placement, where it failed."""
    notes: Any = None
    cache_salt: str = ""
    """Prompts share cached prefixes only if this is the same. Placement must not show a tenant
    what another salt's prompts begin with."""
    args: bytes = b""
    """A tool's encoded arguments, or a model call's options."""
    home_count: int = 0
    """How many of its messages the chat had after its last step."""
    length: Length = Length.UNKNOWN
    """As its tool or its call has declared."""


class Advising(NamedTuple):
    """With a `transcript`, the chat is sent along and `instance` becomes its home."""

    instance: str
    chat: str
    advice: Advice
    transcript: Transcript | None = None


class Dispatcher(Protocol):
    """On each host: admission, holding and routing."""

    def instance_up(self, instance: Instance, now: float) -> None: ...
    def instance_down(self, name: str, now: float) -> None:
        """It is lost or draining: place nothing more on it."""

    def on_load(self, load: Load, now: float) -> None: ...
    def on_directive(self, directive: Directive, now: float) -> None: ...
    def summary(self, share: float, sessions: int, now: float) -> Summary:
        """Called once a tick, with this host's share of the shards and its live sessions."""

    def admit(self, tenant: str, root: str, waited_s: float, now: float) -> float:
        """0 admits a new session of this root agent. Else, the seconds until it may try again."""

    def turn_began(self, turn: TurnInfo, now: float) -> None: ...
    def turn_ended(self, turn: TurnInfo, finished: bool, now: float) -> None:
        """`finished` is false if it was cut short or left this host. Its agents end first."""

    def agent_began(self, agent: AgentInfo, now: float) -> None: ...
    def agent_ended(self, agent: AgentInfo, finished: bool, now: float) -> None: ...
    def chat_ended(self, chat: str, home: str, now: float) -> None:
        """Its agent has ended for good. Advise a release, or the transcript only ages out."""

    def step_ready(self, step: StepInfo, now: float) -> bool:
        """False holds the step until `released` returns it. After a takeover, a step that
        already runs has `instance` set, and the answer is ignored."""

    def place(self, step: StepInfo, now: float) -> str | None:
        """Choose an instance of the step's pool; None if it has none. For a stateful step this
        binds the session, and is asked only while `turn.sandbox` is None."""

    def hint(self, step: StepInfo, now: float) -> Hint:
        """The step is being sent to `step.instance`."""

    def holds_result(self, step: StepInfo, result: Result, now: float) -> bool:
        """A tool has succeeded after more than a short step's time. True keeps its result from
        the agent until `released` returns the step, or its sandbox is lost."""

    def step_ended(self, step: StepInfo, result: Result | None, now: float) -> None:
        """Once for each `step_ready`, at the commit, just before the agent goes on. None: it was
        cancelled, even while held, or left this host."""

    def released(self, now: float) -> Sequence[StepInfo]:
        """Held steps that may go. This and `advice` are polled after each commit and each tick."""

    def advice(self, now: float) -> Sequence[Advising]: ...
    def rebinds(self, now: float) -> Sequence[TurnInfo]:
        """Sessions to move off their sandbox. Their stateful calls wait for the running ones."""


@dataclass(slots=True, eq=False)
class Job:
    """A step in a local controller."""

    key: str
    session: str
    name: str
    hint: Hint
    arrived_s: float
    movable: bool
    moves: int = 0
    chat: str | None = None
    transcript: Transcript | None = None
    """The whole prompt. The reply is appended to this same object before `finished`."""
    engine_priority: int = 0
    """The scheduler may set this for engines that order their queue. Lowest goes first."""
    notes: Any = None
    interruptible: bool = False
    """The scheduler sets this as a chat's job starts, if it may later want to move its reply."""
    made_tokens: int = 0
    """Those of its reply that were decoded before it was last interrupted."""
    cache_salt: str = ""
    """Chats share a cached prefix only if they have the same."""


class Rank(NamedTuple):
    """Of idle blocks, those whose best context ranks lowest are evicted first."""

    chat: str
    rank: float


class Evict(NamedTuple):
    """The engine may drop its blocks. The controller forgets its text, unless a step has it."""

    chat: str


class Cut(NamedTuple):
    """Where a prompt ends early: in tokens for an engine that takes token ids, and otherwise in
    the bytes that `Transcript.sizes` counts."""

    tokens: int
    size: int


class Warm(NamedTuple):
    """Send this prompt with a one-token reply. It takes a slot until `Scheduler.warmed`."""

    chat: str
    transcript: Transcript
    engine_priority: int = 0
    cut: Cut | None = None


CacheOrder = Rank | Evict | Warm


class Scheduler(Protocol):
    """In each local controller: the queue, the slots and the cache."""

    wake_s: float | None
    """Poll again at this time, even if nothing happens."""

    def on_directive(self, directive: Directive, now: float) -> None: ...
    def on_advice(
        self, chat: str, advice: Advice, transcript: Transcript | None, now: float
    ) -> None: ...
    def enqueue(self, job: Job, now: float) -> None: ...
    def remove(self, job: Job, now: float) -> None:
        """A queued job was dropped."""

    def next_job(self, now: float) -> Job | None:
        """Take a job to start. After every event this is polled until None, then `orders` is."""

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        """None: aborted. The scheduler may fill in `result.timing.recompute_s`."""

    def orders(self, now: float) -> Sequence[CacheOrder]: ...
    def warmed(self, order: Warm, result: Result, now: float) -> None: ...
    def load(self, now: float) -> Load:
        """Called once a tick."""

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        """Take movable jobs out of the queue, each for a peer. Polled after `orders`. A declined
        job is enqueued again. A running job that is `interruptible` may be named too. If its reply
        can be interrupted, it is then `finished` with no result, and enqueued again."""

    def accepts(self, job: Job, now: float) -> bool: ...
    def bequeath(self, now: float) -> bytes:
        """What it has learnt, for the process that replaces its node in place."""

    def inherit(self, knowledge: bytes, now: float) -> None:
        """Called before any job, in such a process. The last one may have had another policy."""


class Planner(Protocol):
    """In the acting global controller."""

    def plan(
        self,
        summaries: Sequence[Summary],
        instances: Sequence[tuple[Instance, Load]],
        last: Directive | None,
        now: float,
    ) -> Directive:
        """Called once a tick, with the newest word from each live host and instance."""


class Policy(Protocol):
    def dispatcher(self, setting: Setting) -> Dispatcher: ...
    def scheduler(self, instance: Instance, setting: Setting) -> Scheduler: ...
    def planner(self, setting: Setting) -> Planner: ...
