"""What clients ask of sessions, and the replies. Any host takes any request (`Sessions.ask`)."""

from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, ClassVar, Literal, Protocol

from msgspec import Struct, field

from stoker.config import NodeConfig
from stoker.protocol.buckets import Buckets
from stoker.protocol.cells import Compare, Compared
from stoker.protocol.deltas import Delta, Reasoning, ToolDelta
from stoker.protocol.direct import Called, CallFor
from stoker.protocol.entrances import Entrance
from stoker.protocol.files import FilesReply
from stoker.protocol.gauge import Gauge
from stoker.protocol.operations import (
    AddServer,
    CatchUp,
    EnableToken,
    Operation,
    OperationReply,
    RemoveServer,
    RemoveTenant,
    SetTenant,
)
from stoker.protocol.outcomes import Failure, OutcomeStatus, Timing
from stoker.protocol.signals import Directive, Load, Summary
from stoker.protocol.steps import Wire
from stoker.protocol.usage import Usage

State = Literal["working", "waiting", "parked", "done", "failed", "cancelled", "closed"]
"""`waiting`: for a message or a timer. `parked`: its code cannot replay its journal."""

GATEWAY_AGENT = "stoker.chat"

CALLER_WAITS = ContextVar[Callable[[], bool]]("caller_waits", default=lambda: True)
"""Whether whoever sent the request that this task serves is still connected."""


class Credential(Struct, array_like=True, frozen=True):
    """A token's digest, and what the host that received it took it for."""

    digest: str
    tenant: str
    operator: bool
    expires_at: float = 0.0
    """Unless 0, it is a user token, and `digest` is that of the token that minted it."""


CREDENTIAL = ContextVar[Credential | None]("credential", default=None)
"""The credential of this task's request. None without tokens, and in a host's own work."""


class _Bounded(Wire, kw_only=True):
    reply_bytes_max: int | None = None
    """Another host answers `Oversize` in place of a reply whose `value_bytes` are more."""
    generation: str = ""
    """From `ReadGeneration`. The request then finds no other session that has, or gets, the id."""
    caller: str = ""
    """The tenant whose token sent it."""


class SessionRequest(_Bounded):
    session: str
    tenant: str | None
    """Another tenant's session is not found. None, for operators, matches any."""


class ReadGeneration(SessionRequest):
    """Replies with `SessionGeneration`."""

    opening: bool = False
    """If there is no such session, make a generation for one."""
    for_change: bool = False
    """A host asks, for a change that came with none. The owner then always commits first."""
    waking: bool = False
    """A message follows, so the owner begins to load and replay the session."""


class Open(SessionRequest):
    """Replies with `SessionStatus`. The same id with other arguments is a `Conflict`."""

    agent: str
    args: bytes
    """A JSON object of the agent's arguments, by name."""
    ticket: str = ""
    stream: bool = False
    exclusive: bool = False
    """Another tenant's session with this id is a `Conflict`, as it is with no `tenant`."""
    private: bool = False
    """Its tenant has `private_cache`. The first host to get the request sets this."""
    under_way: bool = False
    """Its gateway client has had replies that were not stored, so it is not refused for load."""
    over_budget: str = ""
    """Why its tenant may start nothing new, if so. The first host sets this too."""
    pool: str = ""
    """The model that its gateway client asks for. Only that pool's load can keep it out."""
    labels: dict[str, str] = field(default_factory=dict)
    keep: bool = False
    """It never expires."""
    group_max: int = 0
    """Unless 0, it is `Forbidden` if its group has this many sessions already."""


class Send(SessionRequest):
    """Replies with `SessionStatus` once the message is durable. A repeat is ignored, but the same
    id with another value is a `Conflict`."""

    message_id: str
    value: bytes
    stream: bool = False
    deferrable: bool = False
    """The agent sheds its history once its calls have ended. While the session is nearly full of
    messages, this one is `Unavailable`, which leaves room for those calls' results."""
    question: int = 0
    """It answers the question that is this event, and `message_id` is unused."""
    asked_at: float = 0.0
    """That event's time. After a restore from a backup, another question can have its number."""


class Cancel(SessionRequest):
    """Cancel the root agent and let it clean up."""

    request_id: str = ""
    """Of the copies that share one, only the first cancels."""


class Close(SessionRequest):
    """End the session now, running none of its code."""

    delete: bool = False
    """Also delete it now, with its events and result, without waiting for `retention_s`."""


class Resume(SessionRequest):
    """Replay a parked session again."""

    request_id: str = ""
    """Of the copies that share one, only the first resumes."""
    abandon_turn: bool = False
    """Its first agent begins again from its last restart."""


class DropEvents(SessionRequest):
    """Forget the events up to this number. A session that has ended keeps those that it has."""

    through: int
    cursor_at: float = 0.0
    """As in `ReadEvents`."""


class Describe(SessionRequest):
    """Replies with `SessionStatus`, after waiting up to `wait_s` for the session to end or park."""

    wait_s: float = 0.0


class ReadEvents(SessionRequest):
    """Replies with `Events`, as soon as there is one past `after`, or the session has ended or
    parked, or `wait_s` is over."""

    after: int = 0
    wait_s: float = 0.0
    tokens_after: str | None = None
    """Also follow live text from this cursor. Start with an empty one."""
    cursor_at: float = 0.0
    """Unless 0: the time of the cursor's event. If that is another now, it is a `Conflict`."""
    agents: tuple[str, ...] = ()
    """Unless empty, the live text is only that of the calls with these agents' paths or labels."""
    listener: Any = None
    """Called with each `LiveUpdate` while the request waits. It is None between hosts."""
    push_to: tuple[str, int] | None = None
    """Between hosts: the address of the listener's host, and its number there."""


class ReadMessages(SessionRequest):
    """Replies with `Events`, whose values are the messages that the session still holds, oldest
    first. Each has the time at which its agent was given it, or 0 if that has yet to happen."""

    after: int = 0


class ReadChats(SessionRequest):
    """Replies with `Events`, whose values are each a `ChatMessage` of an agent that is live."""

    after: int = 0


class ChatMessage(Struct):
    """`chat` numbers the chats of one agent. `message` is as the OpenAI API has it."""

    agent: str
    chat: int
    message: dict[str, Any]


class ReadQuestions(SessionRequest):
    """Replies with `Events`: those past `after` that are open questions."""

    after: int = 0


class ReadTimeline(SessionRequest):
    """Replies with `TimelineReply`: the turn with this number, or with 0 the latest."""

    turn: int = 0


class ListKept(SessionRequest):
    """Replies with `KeptNames`."""


class ListFiles(SessionRequest):
    """Replies with `PathPage`."""

    name: str
    path: str = ""
    deep: bool = False
    after: str = ""


class ReadFile(SessionRequest):
    """Replies with `FilePart`. If the file has another `version` than one given: `Conflict`."""

    name: str
    path: str
    offset: int = 0
    length: int = 0
    version: str = ""


class LocateFiles(SessionRequest):
    """Between hosts. Replies with `FilesFound`."""

    name: str


class WriteFile(SessionRequest):
    """At offset 0 the name gets this one file, and at any other the file grows. This and the next
    two reply with `KeptNames`, and of the copies that share a `request_id` only the first acts."""

    name: str
    path: str
    offset: int
    data: bytes
    request_id: str = ""


class KeepFiles(SessionRequest):
    """The name gets the files of another name, in the session `source` or else in this one."""

    name: str
    source: str
    source_name: str
    request_id: str = ""
    sha256: str = ""
    """As in `Checkpoint`."""


class DropFiles(SessionRequest):
    name: str
    request_id: str = ""


FilesChange = WriteFile | KeepFiles | DropFiles
OfFiles = ListKept | ListFiles | ReadFile | LocateFiles | FilesChange
Order = Literal["id", "updated", "slowest"]


class ListSessions(Wire):
    """Replies with `SessionList`, from every host."""

    tenant: str | None = None
    state: State | None = None
    order: Order = "id"
    after: str = ""
    """The last id of the page before. The order `slowest` has only one page."""
    limit: int = 100
    group: str = ""
    labels: dict[str, str] = field(default_factory=dict)
    """A session must have all of these."""
    after_updated_at: float = 0.0
    """With order `updated`: that of the session `after`, as the page before had it."""


class ListGroup(SessionRequest):
    """Replies with `SessionList`, from the one host that has the group which `session` names."""

    query: ListSessions


class ReadStats(Wire):
    """Replies with `ClusterStats`, from every host."""

    of_ledgers: bool = False


class Drain(Wire):
    """Stop, or with `undo` start again, giving work to a node or an instance. Replies `Drained`."""

    name: str
    undo: bool = False
    only_ask: bool = False
    """Change nothing, and raise `Conflict` unless it drains already."""
    request_id: str = ""


class Forget(Wire):
    """Take a node that has stopped for good out of the membership. Replies `Drained`."""

    name: str


class SessionStatus(Struct, tag=True, tag_field="type"):
    id: str
    tenant: str
    agent: str
    version: str
    state: State
    created_at: float
    updated_at: float
    turns: int
    events: int
    turn_s: float
    """The age of the turn under way, or the length of the last one."""
    pending: int = 0
    result: bytes | None = None
    error: Failure | None = None
    generation: str = ""
    """Empty only in a listing, for a session that was last stored before format 3."""
    unread: int = 0
    """The messages that no agent has read."""
    unhandled: tuple[Failure, ...] = ()
    """The first few failures that its agents have not awaited, read, cancelled or passed on."""
    events_dropped: int = 0
    questions: tuple[int, ...] = ()
    """The numbers of the events that are open questions."""
    labels: dict[str, str] = {}
    usage: dict[str, Usage] = {}


class SessionGeneration(Struct, tag="Generation", tag_field="type"):
    """Names one life of a session's id. It tells that session from any later one."""

    generation: str


class SessionEvent(Struct):
    """Sequence numbers start at 1 and have no gaps."""

    seq: int
    at: float
    value: bytes
    schema: bytes = b""
    """If it is a question: the JSON Schema of its answer."""
    closed: bool = False
    """It is a question that has been answered or withdrawn."""
    replaces: str = ""
    """The ids of the futures whose live text it replaces, with commas between."""


class Provisional(Struct, omit_defaults=True, gc=False):
    """Output that has not committed: more of a tool's or a model's `text`, of `reasoning`, or of
    a `tool_call`. `offset` counts the characters of all three that came before it, and 0 resets
    what was shown for that future."""

    future: str
    offset: int
    text: str
    reasoning: str = ""
    reasoning_field: str = ""
    """The engine's name for the reasoning in a message."""
    tool_call: ToolDelta | None = None
    label: str = ""
    """The label of the nearest `stoker.label` block around the call."""
    tool: str = ""
    """The tool or method that wrote `text`. Empty for a model."""

    @classmethod
    def of(
        cls, future: str, offset: int, delta: Delta, label: str = "", tool: str = ""
    ) -> "Provisional":
        if isinstance(delta, str):
            return cls(future, offset, delta, "", "", None, label, tool)
        if isinstance(delta, Reasoning):
            return cls(future, offset, "", delta.text, delta.field, None, label, tool)
        return cls(future, offset, "", "", "", delta, label, tool)

    @property
    def delta(self) -> Delta:
        if self.reasoning:
            return Reasoning(self.reasoning, self.reasoning_field)
        return self.tool_call or self.text


class LiveUpdate(Struct, array_like=True, gc=False):
    """The pieces that take a viewer from the cursor `base` to `cursor`."""

    base: str
    cursor: str
    pieces: list[Provisional]
    chars: int
    owner: Entrance | None = None
    """In a poll's reply: where the viewer is welcome to get its text at first hand."""


class Events(Struct, tag=True, tag_field="type"):
    events: list[SessionEvent]
    status: SessionStatus
    live: LiveUpdate | None = None


CANCEL, RESTART, END = "cancel", "restart", "end"
"""The kinds of spans that mark a moment of an agent. Their indexes are below 0."""
TIMEOUT = "timeout"
"""The name of a sleep that is not an `asyncio.sleep`."""


class Span(Struct, array_like=True, gc=False):
    """One future of a turn, in wall time. Its id is `agent.index`; the root agent is `0`."""

    agent: str
    index: int
    kind: str
    """`model`, `tool`, `method`, `agent`, `sleep`, `receive`, `emit`, `question` or `drop`."""
    name: str
    after: tuple[int, ...]
    """Its dependencies, and the call whose outcome led the agent to make it."""
    ready_at: float
    finished_at: float | None = None
    committed_at: float | None = None
    status: OutcomeStatus | None = None
    timing: Timing | None = None
    unsent_s: float = 0.0
    """From when it was ready until this host first sent it, any holding included, and its waits for
    a server that was being left alone."""
    queued_at: float | None = None
    """When its instance last said that it had not begun."""
    cause: int | None = None
    """The call of its agent whose outcome let it start."""
    cancelled_by: int | None = None
    sent_at: float = 0.0
    """When its last attempt was sent."""
    resumed_at: float = 0.0
    """When a replay took it up, after its host had stopped or its session had parked."""
    cancelled_first: bool = False
    """It was the first call that `cancelled_by` cancelled. For a timeout or a cancellation, only
    those count that the interrupted task was waiting for."""
    sent_to: str = ""
    due_at: float = 0.0
    """When a sleep should end."""
    awaited: bool | None = None
    """Whether its agent was waiting for it, when that was last asked."""


class TimelineReply(Struct, tag="Timeline", tag_field="type"):
    status: SessionStatus
    now: float
    spans: list[Span]
    began_at: float = 0.0
    """0: with its first call."""
    turn: int = 0
    first_turn: int = 1
    args: str = ""
    restarts: int = 0


class SessionList(Struct, tag=True, tag_field="type"):
    sessions: list[SessionStatus]
    complete: bool = True
    """False: some shards did not answer."""
    shards: list[int] = []
    """Between hosts: those that this part of the answer covers."""
    unreadable: list[int] = []
    """The shards that answered that they are damaged. None of their sessions is listed."""


LATEST_ENDS = 50


class HostStats(Struct):
    """One host's gauges and counters. The counters start at 0 with the process."""

    name: str
    shards: int
    sessions: dict[str, int]
    pending_futures: int
    counters: dict[str, int]
    """Such as `steps`, `turns`, `admitted`, `refused`, `commits`, `short_steps`,
    `short_steps_late`, `takeovers`, `resent` and `revocations`."""
    commit_ms_p50: float
    commit_ms_p99: float
    ledger_reachable: bool
    summary: Summary
    warnings: list[str] = []
    """Its own, and those of the nodes that it hears."""
    sessions_unhandled: int = 0
    """How many of its sessions list an unhandled failure."""
    sessions_ended_unread: int = 0
    """How many have ended with a message that no agent read."""
    recent: dict[str, int] = {}
    """How much each of the counters has grown in about the last half minute."""
    cell: int = 0
    latest_ends: list[tuple[float, bool]] = []
    """Of its last `LATEST_ENDS` sessions that finished or failed: when, and whether it failed."""
    old_versions: dict[str, tuple[int, int]] = {}
    """For each version in the app's `previous`: how many of its sessions are in the middle of a run
    on it, and how many have only waited since a restart."""
    gauge: Gauge = Gauge()
    slowdowns: Buckets = field(default_factory=Buckets)
    first_tokens_s: Buckets = field(default_factory=Buckets)


class InstanceStats(Struct):
    name: str
    node: str
    pool: str
    slots: int
    state: Literal["up", "draining", "lost"]
    load: Load | None


class CellStats(Struct):
    cell: int
    answered: bool
    global_controller: str | None = None
    directive: Directive | None = None
    nodes: list[NodeConfig] = []
    """The nodes that the cell's file names, and the hosts that have joined it."""
    ledger: bytes = b""
    """If asked for: its `Health` and its members' states of blobs and frames, as MessagePack."""


class ClusterStats(Struct, tag=True, tag_field="type"):
    app: str
    version: str
    agents: list[str]
    policy: str
    shards: int
    hosts: list[HostStats]
    instances: list[InstanceStats]
    global_controller: str | None
    directive: Directive | None
    """Both are of the cell that was asked."""
    cells: list[CellStats] = []


class Drained(Struct, tag=True, tag_field="type", omit_defaults=True):
    remaining: int
    """Shards, steps and bindings that it still holds. Ask again until this is 0."""
    shards: list[int] = []
    running: bool = False
    """Only between cells: the cell that answers hears from the node."""


class Oversize(Struct, tag=True, tag_field="type"):
    """The request was served, but its reply passes `reply_bytes_max`. Make room and repeat it."""

    value_bytes: int
    generation: str = ""


OfSession = (
    Open | Send | Cancel | Close | Resume | Describe | ReadEvents | ReadTimeline | ReadGeneration
    | DropEvents | ReadMessages | ReadChats | ReadQuestions | ListGroup | OfFiles
)  # fmt: skip
ChangeWithId = (
    SetTenant | RemoveTenant | EnableToken | AddServer | RemoveServer | Drain | Cancel | Resume
    | FilesChange
)  # fmt: skip
"""These have a `request_id`, since nothing else tells a late copy from a new request."""
Request = OfSession | ListSessions | ReadStats | Drain | Forget | Operation | CatchUp
Reply = (
    SessionStatus | Events | TimelineReply | SessionGeneration | SessionList | ClusterStats
    | Drained | Oversize | OperationReply | FilesReply
)  # fmt: skip
Question = Request | Compare | CallFor
Answer = Reply | Compared | Called
"""These two are between hosts."""

_ITEM_BYTES = 64


def value_bytes(reply: Reply) -> int:
    """About how much JSON the events, tokens, result and error in a reply make."""
    if isinstance(reply, SessionStatus):
        error = reply.error
        return len(error.message) + len(error.traceback) if error else len(reply.result or b"")
    if isinstance(reply, Events):
        size = value_bytes(reply.status)
        for event in reply.events:
            size += len(event.value) + len(event.schema) + 2 * len(event.replaces) + _ITEM_BYTES
        if live := reply.live:
            size += live.chars + _ITEM_BYTES * len(live.pieces)
        return size
    return reply.value_bytes if isinstance(reply, Oversize) else 0


class Forwarded(Wire, tag="Ask"):
    """Host to host: answer this from your own shards."""

    id: int
    request: Question
    of_cell: bool = False
    """Answer from all the shards of your cell."""
    credential: Credential | None = None
    """For your cell to check, since the asker's may have missed a change to the tenant."""


class Told(Wire):
    """The answer to `Forwarded`: an encoded `Reply`, or an error's code and message."""

    id: int
    reply: bytes
    code: str = ""
    message: str = ""
    retry_after_s: float = 0.0
    ticket: str = ""
    large: SessionStatus | Events | None = None
    """In place of `reply`, which would cost each end one more copy of it."""


class Pushed(Wire):
    """A session's owner to another host: for the listeners with these numbers."""

    updates: list[tuple[int, LiveUpdate]]


class Chase(Wire):
    """Host to host: of my requests up to `last_id`, I still wait for the answers to these."""

    ids: list[int]
    last_id: int = 0
    is_routine: ClassVar[bool] = True


class Chased(Wire):
    """The answer to `Chase`: those that I am not working on."""

    missing: list[int]

    @property
    def is_routine(self) -> bool:
        return not self.missing


class Poke(Wire):
    """Host to host: a shard has changed hands, so look now."""


class Sessions(Protocol):
    """What the HTTP API stands on. Every request is safe to repeat. Raises `StokerError`."""

    async def ask(self, request: Request) -> Reply: ...

    def stats(self) -> HostStats: ...

    def observe_turns(self, observer: Callable[[Callable[[], TimelineReply]], None]) -> None:
        """As each turn ends here, call `observer`, which may at once ask for its timeline."""

    @property
    def ready(self) -> bool: ...
