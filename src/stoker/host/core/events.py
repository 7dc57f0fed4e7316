"""What the shell tells the core. Controllers' messages and the executor's events join these."""

from collections.abc import Collection, Mapping

from msgspec import Struct

from stoker.host.core.past import PastReply
from stoker.host.core.state import DirectCaller, FutureState, SessionState, ShardState
from stoker.host.execution.interface import AgentParked, AgentRan
from stoker.host.storage import records
from stoker.host.storage.history import History
from stoker.host.storage.records import Item, Opened, Record, Row
from stoker.host.storage.stored import Stored
from stoker.membership import EnrolledNode
from stoker.protocol.direct import DirectCall
from stoker.protocol.signals import Directive
from stoker.protocol.steps import Done, Kept, Moved, Need, Released, Report, Returned, Tokens, Trial
from stoker.workflow.calls import ChatState

# Shards


class ShardTaken(Struct):
    shard: ShardState


class ShardRead(Struct):
    """More of what its earlier owners left: rows of idle sessions, and sessions to replay."""

    shard: ShardState
    rows: dict[str, Row]
    backlog: dict[str, Stored]
    live: int
    ids: Collection[str] | None = None
    """With these, it has had every session of these ids. None: it has had all."""


class ShardLeaving(Struct):
    """It is about to be given up, and what is appended now still commits."""

    shard: ShardState


class ShardLost(Struct):
    """Another host has it, or is about to. Its sessions stand still until `Unload` reaches them."""

    shard: ShardState


class Unload(Struct):
    """Let go of this many of a lost shard's working sessions, or of more idle ones."""

    shard: ShardState
    count: float


class RecordsCommitted(Struct):
    """The records of one transaction, and the weights that their `Append`s gave."""

    batches: list[tuple[ShardState, list[Item], list[int]]]


# Sessions come into memory, and leave it


class OpenRequested(Struct):
    shard: ShardState
    id: str
    opened: Opened


class Loaded(Struct):
    """A session that had only a row."""

    shard: ShardState
    id: str
    history: History


class Recovered(Struct):
    """A session of the backlog. `tail` has its records that are in no chunk."""

    shard: ShardState
    id: str
    history: History
    row: Row | None
    tail: list[Record]
    replies: dict[str, PastReply] = {}
    """Those of `tail` that a viewer may lack."""


class CopyGrew(Struct):
    """Records have committed to another host's session. `unrun` is as in `Copies.grow`."""

    copy: SessionState
    records: list[Record]
    unrun: dict[str, int] | None


class CopyEnded(Struct):
    """Stop those of its agents that no takeover has gone on from."""

    copy: SessionState


class Replay(Struct):
    """Replay a recovered session's agents: all, or for now only those that cannot wait."""

    session: SessionState
    whole: bool


class ReadFailed(Struct):
    """A session could not be read. This comes in place of `Loaded` or `Recovered`."""

    shard: ShardState
    id: str
    error: Exception


class EvictRequested(Struct):
    """Every record of it must be in its chunks."""

    session: SessionState


class Deleted(Struct):
    """An ended session's deletion has committed."""

    shard: ShardState
    id: str


# One session


class Wake(Struct):
    session: SessionState


class Post(Struct):
    session: SessionState
    message_id: str
    value: bytes
    digest: int


class AnswerRequested(Struct):
    """The question must be open, and `future` its unsettled call."""

    future: FutureState
    question: int
    value: bytes
    digest: int


class CancelRequested(Struct):
    session: SessionState
    request_id: str = ""


class CloseRequested(Struct):
    """End it without running any more of its code."""

    session: SessionState


class Unpark(Struct):
    """If it is parked, nothing of it may be on the way to the ledger."""

    session: SessionState
    request_id: str = ""
    abandons_turn: bool = False


class DropEventsRequested(Struct):
    """If it is parked, nothing of it may be on the way to the ledger."""

    session: SessionState
    through: int


class KeepRequested(Struct):
    """A client sets or drops a name. The session may have ended, but not be about to be deleted."""

    session: SessionState
    kept: records.Kept


class Borrowed(Struct):
    """The answer to `Borrow`: the files, or the kind and the message of the call's failure."""

    session: SessionState
    future: FutureState
    files: records.Kept | None
    kind: str = ""
    why: str = ""


class Listen(Struct):
    """A client is about to watch its live text."""

    session: SessionState


class Watch(Struct):
    """A viewer of live text has come (1) or left (-1). The session need not be in memory."""

    uid: str
    agents: tuple[str, ...]
    change: int
    session: SessionState | None = None


class ReleaseSandbox(Struct):
    session: SessionState


class ResumeDeferred(Struct):
    """The answer to `Defer`."""

    session: SessionState


# The fleet


class Reported(Struct):
    address: str
    report: Report


class Claimed(Struct):
    """Part of an answer to `Sync`: the keys that an instance holds, by shard."""

    instance: str
    keys: dict[int, list[str]]
    round: int


class RoundBegan(Struct):
    pass


class MembershipChanged(Struct):
    members: Mapping[str, EnrolledNode]
    draining: frozenset[str]


class Directed(Struct):
    directive: Directive


class TenantsPaused(Struct):
    """Their sessions start no call and take no result until a later event leaves them out."""

    reasons: dict[str, str]
    overdrawn: frozenset[str] = frozenset()
    """The paused tenants whose agents' results wait too."""


class TurnsLimited(Struct):
    """So many turns may run, and the others wait in line."""

    most: float


class MemoryReviewed(Struct):
    """As `Rations.review` takes it."""

    room: float
    is_short: bool


# Time


class Tick(Struct):
    stalled: bool
    """This host or the ledger has stood still, so others' silence proves nothing."""


class TimeUp(Struct):
    at_s: float
    """As `WakeAt` gave it. A coarse clock may show a little less."""


class DirectCalled(Struct, gc=False):
    shard: ShardState
    caller: DirectCaller
    call: DirectCall
    session: str
    first: bool
    idle_s: float
    made_tokens: int
    """These four are as in `TurnInfo`."""
    chat_name: str
    chat: ChatState


class CallerLeft(Struct, gc=False):
    caller: DirectCaller


class Flush(Struct):
    """A slice of agents' code has run: send the steps that it made."""


Event = (
    ShardTaken | ShardRead | ShardLeaving | ShardLost | Unload | RecordsCommitted
    | OpenRequested | Loaded | Recovered | Replay | ReadFailed | EvictRequested | Deleted
    | CopyGrew | CopyEnded
    | Wake | Post | CancelRequested | CloseRequested | Unpark | DropEventsRequested | Listen | Watch
    | ReleaseSandbox | ResumeDeferred | AnswerRequested | KeepRequested | Borrowed
    | AgentRan | AgentParked
    | Done | Kept | Need | Returned | Moved | Tokens | Trial | Released
    | Reported | Claimed | RoundBegan | MembershipChanged | Directed | TenantsPaused
    | TurnsLimited | MemoryReviewed | Tick | TimeUp | Flush
    | DirectCalled | CallerLeft
)  # fmt: skip
