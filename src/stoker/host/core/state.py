"""What a host knows of its shards, sessions, agents, futures and steps. Nothing here decides."""

from __future__ import annotations

from array import array
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf
from random import Random
from typing import TypeAlias

from msgspec import Struct

from stoker.config import SANDBOX_POOL, ClusterConfig, TenantConfig
from stoker.containment import InternalErrors
from stoker.host.core.backlog import Backlog, Heard
from stoker.host.core.fleet import FleetHealth
from stoker.host.core.timers import Timer, Timers
from stoker.host.execution.interface import AgentTask
from stoker.host.storage.bills import UsageCounts
from stoker.host.storage.carried import Home
from stoker.host.storage.census import CountedRows
from stoker.host.storage.files import warm_until
from stoker.host.storage.history import History
from stoker.host.storage.records import (
    NO_LOOSE_ENDS,
    ROOT,
    EventEmitted,
    LooseEnds,
    QuestionAnswered,
    Record,
    Row,
    Suspected,
    Traced,
)
from stoker.host.storage.stored import Stored
from stoker.limits import GATEWAY_REPLY_BYTES_MAX, MIB
from stoker.policy.interface import AgentInfo, Dispatcher, StepInfo, TurnInfo
from stoker.protocol.buckets import FIRST_TOKENS_S, SLOWDOWNS, Buckets
from stoker.protocol.direct import Listener
from stoker.protocol.outcomes import Entry, Failure, Result, Suspicion
from stoker.protocol.requests import GATEWAY_AGENT, Span, State
from stoker.protocol.sharding import id_in
from stoker.workflow.calls import Call, CallKind, ChatState, RunEnded

SKEW_S = 1.0
"""A record from further in the future than this was made on a clock that is ahead of ours."""
UNJUDGED_BYTES_MAX = 128_000
"""Once the core has proposed this much, space is judged before another session's calls go on."""
HELD_RESULT_BYTES_MAX = 256 * MIB
"""The most of paused tenants' results that a host takes from draining instances."""

Timed: TypeAlias = "StepState | FutureState | SessionState"
"""What a timer can be for: a step's backoff, a sleep, or a session's revoked lease."""


class StepPhase(IntEnum):
    """Where a step is in its life. `lifecycle` has the moves between them."""

    NEW = 1
    """Not yet shown to the policy. After a takeover, a controller may already hold it."""
    HELD = 2
    """The policy holds it back."""
    UNPLACED = 3
    """Its pool has no instance to take it."""
    UNBOUND = 4
    """It is stateful, and waits for its session's binding."""
    BACKOFF = 5
    SENT = 6
    SETTLED = 7
    """Its outcome is on the way to the ledger, so no attempt matters any more."""
    OVER = 8


NEW, HELD, UNPLACED, UNBOUND, BACKOFF, SENT, SETTLED, OVER = StepPhase
"""Reading a member from its class takes four times as long, and each step does it many times."""


@dataclass(slots=True, eq=False)
class ShardState:
    number: int
    epoch: int
    owned: bool = True
    leaving: bool = False
    """The shell wants to move it to another cell, so its sessions must hold no sandbox."""
    sessions: dict[str, SessionState] = field(default_factory=dict)
    rows: CountedRows = field(default_factory=CountedRows)
    """The rows of the sessions that are neither in memory nor in the backlog."""
    backlog: Backlog = field(default_factory=Backlog)
    unreadable: dict[str, Stored] = field(default_factory=dict)
    """The sessions that could not be read. `rows` has a stand-in for each."""
    live: int = 0
    """How many of its sessions have not ended."""
    unbilled: UsageCounts = field(default_factory=UsageCounts)
    """The usage of the steps that have committed since the shard's last bill."""
    abandoned: list[SessionState] = field(default_factory=list)
    """Once it is not owned: the sessions that have yet to be unloaded."""


@dataclass(slots=True, eq=False)
class Borrowers:
    """The calls on an object that several agents hold."""

    waiting: dict[FutureState, None] = field(default_factory=dict)
    running: FutureState | None = None
    changing: bool = False
    """A new holder is on the way to the ledger."""
    saver: AgentState | None = None
    """Its call has failed on an object that keeps what that did, so its save goes next."""


@dataclass(slots=True, eq=False)
class AgentTree:
    """A session's agents while they are in memory, and the calls that they have made."""

    live: dict[str, AgentState] = field(default_factory=dict)
    """The agents that have not ended, by path."""
    unlaunched: deque[AgentState] = field(default_factory=deque)
    dormant: dict[AgentState, None] = field(default_factory=dict)
    """After a takeover: agents whose replay is put off, since a controller still has their step."""
    starting: int = 0
    """Agents that were launched, and have yet to reach the end of their journals."""
    unfed: int = 0
    """The sum of the agents' own."""
    todo: deque[FutureState] = field(default_factory=deque)
    """Calls that were made or cancelled, and have yet to be acted on."""
    held: dict[str, OrderedDict[FutureState, None]] = field(default_factory=dict)
    """Calls that wait for room in their pool, by its name. No queue here is empty."""
    paused: dict[FutureState, None] = field(default_factory=dict)
    """Calls that wait for their tenant's pause to end, or for `unheeded` to be lifted."""
    withheld: deque[Entry | EventEmitted] = field(default_factory=deque)
    """Results and events that wait for the session's earlier records to commit."""
    ends: dict[AgentState, RunEnded] = field(default_factory=dict)
    """Agents that have ended, and wait for room for their results."""
    in_flight: defaultdict[str, int] = field(default_factory=lambda: defaultdict(int))
    """Its steps in the table, by pool."""
    steps: int = 0
    in_line: bool = False
    """Its host has no room for its turn, so its steps are `held`."""
    size_max: int = 0
    """Unless 0, its host is short of memory, and this is its session's ration."""
    let_in_s: float = 0.0
    """When it last left the line, or got a larger ration."""
    narrowed: bool = False
    """Its tool calls are so brief that it may have only a few in flight."""
    receivers: deque[FutureState] = field(default_factory=deque)
    questions: dict[tuple[str, int], FutureState] = field(default_factory=dict)
    """The open questions, by agent and index."""
    loans: dict[tuple[str, int], Borrowers] = field(default_factory=dict)
    drops: dict[FutureState, None] = field(default_factory=dict)
    """Calls that wait to drop a checkpoint which may be in use."""
    pinning: dict[FutureState, None] = field(default_factory=dict)
    """Rewinds that wait for their pins."""
    last_receive: int | None = None
    """The index of the latest call that was handed a message."""
    known: LooseEnds = NO_LOOSE_ENDS
    """What its agents were known to hold before this replay."""
    sleeps: dict[FutureState, None] = field(default_factory=dict)
    waking: bool = True
    """The agents are still being replayed, so the rest of this is incomplete."""
    first: bool = False
    """No host has run any of the session before."""
    unrun: dict[str, int] = field(default_factory=dict)
    """For agents that have yet to catch up: the first step that no host has run, if it is known."""
    cancelled_unseen: bool = False
    """While it wakes: it was cancelled, and its agents have yet to act on that."""
    premises: deque[tuple[Record, list[FutureState]]] = field(default_factory=deque)
    """Records on their way without which a replay would make other calls, each with the steps that
    wait for it."""
    unheeded: bool = False
    """The ledger may say that no clean-up has begun, so no step may start."""
    heeding: bool = False
    """The record that lifts that is on its way."""
    spans_from: float = inf
    """A replayed call belongs to the timeline if it ended after this wall time."""
    heard: Heard | None = None
    """While it wakes after a takeover: what controllers have said of its steps."""
    rested_at: float | None = None
    """If it woke from waiting, its `History.updated_at` then."""
    woke_at: float = 0.0
    """If it had been parked, the wall time at which that ended."""
    deferred: bool = False
    """A `Resume` is on its way."""
    doubt_shown: bool = False
    """Its refusal is a doubt about an earlier release, which a resume settles."""
    in_doubt: bool = False
    """An earlier release left it in mid-work, so it parks unless each agent's replay is plain."""
    on_trial: bool = False
    """It is `in_doubt`, or was waiting under other code. No agent goes on before all are judged."""
    refusal: str = ""
    """Why the session must park until it is resumed. It does so when it next advances."""

    @property
    def busy(self) -> bool:
        """Something is under way besides timers, receives and questions."""
        return bool(self.steps or self.unfed or self.dormant or self.pinning) or any(
            (self.todo, self.held, self.paused, self.withheld, self.ends, self.unlaunched)
        )

    @property
    def is_over_ration(self) -> bool:
        return 0 < self.size_max < self.live[ROOT].session.history.size

    @property
    def calls_waiting(self) -> int:
        return len(self.paused) + sum(map(len, self.held.values()))


@dataclass(slots=True, eq=False)
class BindingState:
    """The work in hand on a session's binding to a sandbox. The binding is in its history."""

    waiting: dict[StepState, None] = field(default_factory=dict)
    running: dict[StepState, None] = field(default_factory=dict)
    changing: bool = False
    """A change is on the way to the ledger."""
    releasing: bool = False
    asked_s: float = -inf
    held_s: float | None = None
    """Since when new calls have been held back, so that the binding can be given up."""
    holds: int = 0
    """How often that has failed, because other calls ran on."""
    stragglers: set[StepState] = field(default_factory=set)
    """Those calls. Nothing is held back again until they have ended."""
    unsaved: dict[str, tuple[object, float]] = field(default_factory=dict)
    """For each object that holds what a failed attempt did: that attempt, and when it ended."""
    shunned: dict[str, float] = field(default_factory=dict)
    """The sandboxes that could not make a directory for it, and until when it avoids each."""
    timer: Timer[Timed] | None = None


@dataclass(slots=True, eq=False)
class DirectCaller:
    """A client that waits for a direct call. Only the shell calls its functions."""

    on_piece: Listener | None
    on_result: Callable[[Result], None]
    step: StepState | None = None
    """The call's step, until it has ended."""
    instance: str | None = None
    """Once the call has ended, the instance to which it was last sent."""


@dataclass(slots=True, eq=False)
class SessionState:
    id: str
    uid: str
    tenant: str
    shard: ShardState
    history: History
    row: Row | None
    """As last stored."""
    touched_s: float
    salt: tuple[str, bool] = ("", False)
    """As `Salts` gives it."""
    opened: bool = True
    """False until `Opened` has committed."""
    uncompacted: list[Record] = field(default_factory=list)
    unsettled: int = 0
    """Records proposed, bindings aside, that have not committed."""
    unsettled_bytes: int = 0
    keeping: int = 0
    """How many `Kept` records are on their way. They are not `unsettled`, since no agent waits for
    one, and they may follow the session's end."""
    unclaimed_messages: int = 0
    posting: dict[str, int] = field(default_factory=dict)
    """The digests of the messages that are on the way to the ledger, by id."""
    finishing: bool = False
    """Its end has been proposed, so nothing more may be."""
    clean_up_limit: int = 0
    """Once it is cancelled: the size to which it may grow although its tenant is paused."""
    cancelled_at: float = 0.0
    earlier_room: int = 0
    """What the results of the steps called before then may still add, beside its clean-up."""
    parked: Failure | None = None
    was_at_rest: bool = False
    """As `upgrades.was_at_rest` says. False once it has woken here."""
    outcome_changed: bool = False
    """It is parked with `OutcomeChanged`."""
    holding: dict[str, LooseEnds] = field(default_factory=dict)
    """By the path of each agent that has any. Until a replay, the row's sum is under `ROOT`."""
    tree: AgentTree | None = None
    lease: BindingState = field(default_factory=BindingState)
    turn: TurnInfo | None = None
    turn_began_s: float = 0.0
    """With its last message. `turn` begins anew after each question or long sleep."""
    turn_s: float = 0.0
    quiet_since: float = 0.0
    spans: list[Span] = field(default_factory=list)
    tracing: list[Traced] = field(default_factory=list)
    """On their way to the ledger. They are not `unsettled`, since nothing waits for them."""
    was_watched: bool = False
    """It has had a viewer, or been told of one, so its calls are streamed."""
    gives_way_s: float = inf
    """Since when a message has waited for it to leave memory. Reads do not keep it there then."""
    clock_origin: float = -inf
    """What its own clock would have shown when the host's monotonic one showed 0."""
    weighed_bytes: int = 0
    """A gateway session's size when its events were last weighed."""
    caller: DirectCaller | None = None
    """With one, the session stands for a direct call, and is never stored."""

    @property
    def state(self) -> State:
        if self.history.finished is not None:
            return self.history.finished.state
        if self.parked is not None:
            return "parked"
        working = self.turn is not None or self.unsettled or (self.tree and self.tree.busy)
        return "working" if working else "waiting"

    @property
    def name(self) -> str:
        """The id that its tenant knows it by. `id` is the key that it is stored under."""
        return id_in(self.id)

    @property
    def is_gateway(self) -> bool:
        return self.history.opened.agent == GATEWAY_AGENT

    @property
    def unbound(self) -> bool:
        return self.history.binding is None and not self.lease.changing

    def stays_bound(self, wall: float) -> bool:
        """Its objects should be kept warm, and its binding needs no attention."""
        is_ending = self.lease.changing or self.lease.releasing or self.history.revoked
        return not is_ending and self.state == "waiting" and wall < warm_until(self.history)

    @property
    def waking(self) -> bool:
        return self.tree is not None and self.tree.waking and not self.finishing

    @property
    def replaying(self) -> bool:
        """It is waking, and not just because of agents that are dormant."""
        if (tree := self.tree) is None or not self.waking:
            return False
        return bool(tree.starting or tree.unlaunched or not tree.dormant)

    @property
    def root_replayed(self) -> bool:
        """False while the replay has yet to show whether it waits for a message."""
        return self.finishing or not self.tree or self.tree.live[ROOT].replayed_spans is None

    @property
    def between_runs(self) -> bool:
        """Only commits stand between its first agent and a new run, which may want a message."""
        root = self.tree.live[ROOT] if self.tree and not self.finishing else None
        if root is None or not (root.restarting or (root.ended and root.ended.upgrades)):
            return False
        return all(future.call.kind is CallKind.EMIT for future in root.futures.values())

    def wall(self, now: float, wall: float) -> float:
        """The host's time, unless the session has seen a later one. Then it counts on from there:
        its agents' clocks never go back, and if they stood still no timer would be on time."""
        latest = self.history.updated_at
        if (own := self.clock_origin + now) > wall:
            wall = own
        if latest > wall + SKEW_S:
            self.clock_origin, wall = latest - now, latest
        return wall

    def turn_age(self, now: float) -> float:
        return self.turn_s if self.turn is None else now - self.turn_began_s

    def exceeds(self, limit: int, more: int = 0) -> bool:
        """Whether it surely holds more than this. Only a replay shows which snapshots have been
        replaced, so until then none is counted."""
        excess = self.history.size - self.history.traces_bytes + more - limit
        if excess > 0 and self.is_gateway:
            excess -= GATEWAY_REPLY_BYTES_MAX
        if excess > 0 and (self.tree is None or self.tree.waking):
            entries = (entry for journal in self.history.journals.values() for entry in journal)
            excess -= sum(len(entry.state or b"") for entry in entries)
        return excess > 0

    def keeps_time(self, now: float, wall: float) -> bool:
        """It has a timer that the host's clock cannot ring."""
        return self.wall(now, wall) > wall + SKEW_S and bool(self.wake_at())

    def forget_cancel(self) -> None:
        """Its first agent has carried on from each cancellation, so it is not cleaning up."""
        self.clean_up_limit, self.cancelled_at = 0, 0.0

    def held(self) -> LooseEnds:
        return sum(self.holding.values(), NO_LOOSE_ENDS)

    def loose_ends(self) -> LooseEnds:
        """As in `Row`."""
        history = self.history
        if not (self.holding or history.inbox):
            return history.left
        return history.left + self.held() + LooseEnds(len(history.inbox))

    def wake_at(self) -> float | None:
        """When it needs a host's attention without being asked. 0: at once."""
        if self.state in ("working", "parked") or not (self.unbound or warm_until(self.history)):
            return 0.0
        if self.tree is not None:
            return min((future.call.at for future in self.tree.sleeps), default=None)
        return self.row.wake_at if self.row and not self.finishing else None


@dataclass(slots=True, eq=False)
class AgentState(AgentTask):
    session: SessionState
    name: str
    """Unique in the cluster."""
    caller: FutureState | None
    """The parent's future that this agent's result resolves."""
    futures: dict[int, FutureState] = field(default_factory=dict)
    info: AgentInfo | None = None
    steps_done: int = 0
    launched: bool = False
    unfed: int = 0
    """How many of its start and its entries it has been given, and has yet to report on."""
    uncommitted: int = 0
    """How many of its entries are on the way to the ledger."""
    queued: list[tuple[FutureState, Entry | QuestionAnswered]] = field(default_factory=list)
    """An outcome that waits until the agent has had every earlier entry, and those behind it."""
    replayed_spans: list[Span] | None = field(default_factory=list)
    """None once it has reached the end of its journal. None of its calls is acted on before."""
    spans: list[Span] = field(default_factory=list)
    """The spans that are open, or have yet to be stored."""
    cause: int = 0
    cause_at: float = 0.0
    """The index and the time of the last entry that it has had."""
    restarting: bool = False
    """As in `RunEnding`."""
    end_cause: int | None = None
    """The index of the entry at which its function returned, or of a call that followed from it."""
    left_behind: frozenset[int] = frozenset()
    """The earlier calls that were still open then, such as the losers of a race."""
    cancels: int = 0
    """How many cancellations are in its journal, or on the way there."""
    cancels_heard: int = 0
    """How many of them it had before its run ended."""
    last_cancel: int = 0
    """For a child: how many times its caller had cancelled it, as of the last that it was sent."""
    mid_step: bool = False
    """It has reported some pieces of a step, but not the last."""
    decided: dict[int, bytes] = field(default_factory=dict)
    """New decisions of a replay. They are stored only if that reaches the journal's end."""
    ended: RunEnded | None = None
    ending: bool = False
    """Its result or restart is on the way to the ledger."""
    results: list[Entry] = field(default_factory=list)
    """Its tools' large results since its last model call."""
    chats: dict[int, ChatState] = field(default_factory=dict)
    answered: dict[int, tuple[array[int], int]] = field(default_factory=dict)
    """For the chats that had the latest replies: their digests, and how many their homes hold."""
    homes: list[tuple[Home, array[int], int]] = field(default_factory=list)
    """Those that its restart carried and no chat has claimed, each with its digests and size."""
    states: dict[int, Entry | None] = field(default_factory=dict)
    """For each stateful object that it has called, the entry with its newest snapshot."""

    def key(self, separator: str, number: int) -> str:
        """A name, unique in the cluster, for one of its calls, chats or objects."""
        return f"{self.name}{separator}{number}"

    @property
    def cancelled(self) -> bool:
        return self.cancels > 0

    @property
    def is_behind(self) -> bool:
        """It has yet to act on some entry, and so may yet cancel any of its calls."""
        return bool(self.uncommitted or self.unfed)

    @property
    def label(self) -> str:
        return "" if self.caller is None else self.caller.call.label or self.caller.owner.label


class FutureState(Struct, eq=False):
    owner: AgentState
    call: Call
    span: Span
    ready_s: float
    settled: bool = False
    """An outcome is on the way to the ledger, or has committed. The first one wins."""
    unwanted: bool = False
    cancels: int = 0
    """How often its agent has cancelled it."""
    replayed: bool = False
    """A replay has made it again, so an earlier run may have acted on it."""
    has_waited: bool = False
    """It has waited for the `premises` that came before it, and need not wait for later ones."""
    step: StepState | None = None
    timer: Timer[Timed] | None = None
    due_s: float = 0.0
    """When a sleep ends, if its timer rings before that."""
    prompt: tuple[int, int] = (0, 0)
    """A model call's count of messages, and their digest."""
    digests: array[int] | None = None
    """Those of its chat, which its reply's joins. The chat itself may be emptied by then."""


@dataclass(slots=True, eq=False)
class Tried:
    """What a model step's attempts have shown of its pool's servers."""

    failed: set[str] = field(default_factory=set)
    unsound: set[str] = field(default_factory=set)
    needs_tokens: int = 0
    """It has outgrown every shorter context."""


class StepState(StepInfo):
    __slots__ = (
        "announced",
        "attempt",
        "bounces",
        "claimed_round",
        "counted",
        "failed_under",
        "failures",
        "future",
        "gated_s",
        "held_back",
        "if_lost",
        "key",
        "move",
        "phase",
        "result",
        "sends",
        "session",
        "shown_s",
        "stored",
        "story",
        "suspicion",
        "timer",
        "tried",
    )  # fmt: skip

    def __init__(self, info: AgentInfo, future: FutureState) -> None:
        owner, call = future.owner, future.call
        self.agent, self.name, self.ready_s = info, call.name, future.ready_s
        self.stateful, self.args = call.object is not None, call.args
        self.length = call.length
        self.home = self.instance = self.notes = None
        if (chat := call.chat) is None:
            self.pool, self.cache_salt = SANDBOX_POOL, ""
            self.chat = self.transcript = None
        else:
            self.pool, self.cache_salt = call.name, owner.session.salt[0]
            self.chat, self.transcript = owner.key("#", chat.number), chat.transcript
        self.key = owner.key(".", call.index)
        self.future = future
        self.session = owner.session
        self.phase = NEW
        self.story = 0
        """Its latest phases before this one, as a hexadecimal digit each."""
        self.announced = False
        """The policy knows of it."""
        self.attempt = 0
        """The attempt whose failure counts. 0: one that an earlier owner sent."""
        self.sends = self.failures = self.bounces = self.move = self.claimed_round = 0
        self.counted = self.failed_under = 0
        """The last attempt among its `failures`, and the fence of the binding that it had."""
        self.held_back = 0
        """How many of its `sends` a controller kept from the server."""
        self.gated_s = 0.0
        self.shown_s = -inf
        """When this attempt last streamed text to its listeners."""
        self.suspicion: Suspicion | None = None
        self.if_lost: Suspicion | None = None
        """Its suspicion if this attempt's controller vanishes, as that last said."""
        self.stored: Suspicion | None = None
        """Its suspicion if this host vanishes too, as the ledger has it."""
        self.tried: Tried | None = None
        self.result: Result | None = None
        self.timer: Timer[Timed] | None = None
        if future.replayed and (earlier := self.earlier_attempts()):
            self.failures, self.counted = earlier.failures, earlier.attempt
            self.failed_under = earlier.fence

    def earlier_attempts(self) -> Suspected | None:
        call, suspects = self.future.call, self.session.history.suspects
        found = suspects.get(self.future.owner.start.agent, {}).get(call.index)
        return found if found and found.fingerprint == call.fingerprint else None

    @property
    def attempts(self) -> int:
        return max(self.sends - self.held_back, 1)


@dataclass(slots=True, eq=False)
class HostState:
    config: ClusterConfig
    versions: list[str]
    """The versions of the app, and of Stoker's own agents."""
    policy: Dispatcher
    fleet: FleetHealth
    rng: Random
    counters: Counter[str]
    tenants: Mapping[str, TenantConfig] = field(default_factory=dict)
    errors: InternalErrors = field(default_factory=InternalErrors)
    code: str = ""
    """The digest of the app's code."""
    previous: frozenset[str] = frozenset()
    """The versions that the app keeps only for their sessions."""
    new_sessions_version: Callable[[], str] = str
    take_home: Callable[[StepState], None] = lambda _: None
    give_home: Callable[[StepState], None] = lambda _: None
    """These let a gateway session's calls share their servers with requests outside it."""
    slowdowns: Buckets = field(default_factory=lambda: Buckets(SLOWDOWNS))
    first_tokens_s: Buckets = field(default_factory=lambda: Buckets(FIRST_TOKENS_S))
    """Both are of its turns, for the metrics."""
    lineage: str = ""
    """Set once, before any shard is taken."""
    ever_private: frozenset[str] = frozenset()
    """The tenants that any host has started with as private. It is set with `lineage`."""
    now: float = 0.0
    wall: float = 0.0
    """Both are those of the event in hand."""
    shards: dict[int, ShardState] = field(default_factory=dict)
    working: dict[str, SessionState] = field(default_factory=dict)
    """Sessions in a turn, by uid."""
    turns_in_line: int = 0
    turns_rationed: int = 0
    """How many of those wait for CPU on this host, and for memory."""
    bound: dict[str, SessionState] = field(default_factory=dict)
    """Sessions that have a binding, by uid."""
    steps: dict[str, StepState] = field(default_factory=dict)
    """Every step on this host, by key."""
    unplaced: dict[StepState, None] = field(default_factory=dict)
    chats: dict[str, tuple[ChatState, SessionState]] = field(default_factory=dict)
    timers: Timers[Timed] = field(default_factory=Timers)
    paused: dict[str, str] = field(default_factory=dict)
    """The tenants that may store nothing more, and why."""
    overdrawn: frozenset[str] = frozenset()
    """The paused tenants that are so far past their shares that agents' results wait too."""
    held_results: dict[StepState, int] = field(default_factory=dict)
    """The sizes of the results that wait here for room, so that their instances can drain."""
    held_result_bytes: int = 0
    proposed_bytes: int = 0
    """The bytes that the event in hand has proposed."""
    round: int = 0
    stirred: dict[SessionState, None] = field(default_factory=dict)
    """Sessions to look at before the event in hand ends."""
    leases_due: dict[SessionState, None] = field(default_factory=dict)
    """The same, for their bindings."""
    leases_stuck: dict[SessionState, None] = field(default_factory=dict)
    """Sessions whose bindings wait for something that sends no event. Each tick tries again."""

    def offered_version(self, history: History) -> str:
        """The version that every node has. Empty if the session has this host's newest."""
        version = history.opened.version
        is_old = version in self.previous or version not in self.versions
        return self.new_sessions_version() if is_old else ""

    def knows_pool(self, pool: str) -> bool:
        """The pool of sandboxes always exists, since its first may have yet to join."""
        configured = (each.pool for node in self.config.nodes for each in node.instances)
        return pool in self.fleet.pools or pool == SANDBOX_POOL or pool in configured

    def billed_pool(self, step: StepState) -> str:
        """Empty if there is no such pool, since its name may then be any text of a user's."""
        return step.pool if step.instance or self.knows_pool(step.pool) else ""

    def may_store(self, session: SessionState, size: int) -> bool:
        """While its tenant is paused, a session may store only what it needs to clean up."""
        if session.tenant not in self.paused or session.caller is not None:
            return True
        return session.history.size + session.unsettled_bytes + size < session.clean_up_limit

    def may_store_result(self, step: StepState, size: int) -> bool:
        session = step.session
        if session.tenant in self.paused and step.future.call.at < session.cancelled_at:
            return size < session.earlier_room
        return self.may_store(session, size)

    def may_hold(self, instance: str | None, size: int) -> bool:
        """Whether to take a result that cannot be stored yet, because its instance is draining."""
        server = self.fleet.servers.get(instance or "")
        fits = self.held_result_bytes + size <= HELD_RESULT_BYTES_MAX
        return fits and server is not None and server.draining
