"""What the shell tells the core. Controllers' messages and the executor's events join these."""

from collections.abc import Mapping

from msgspec import Struct

from stoker.host.core.state import Caller, Future, Session, ShardState
from stoker.host.execution.interface import AgentParked, AgentRan
from stoker.host.storage.history import History
from stoker.host.storage.records import Item, Opened, Record, Row
from stoker.host.storage.stored import Stored
from stoker.membership import Member
from stoker.protocol.direct import DirectCall
from stoker.protocol.signals import Directive
from stoker.protocol.steps import Done, Kept, Moved, Need, Released, Report, Returned, Tokens, Trial
from stoker.workflow.calls import ChatState

# Shards


class ShardTaken(Struct):
    shard: ShardState


class ShardRead(Struct):
    """What its earlier owners left: the rows of idle sessions, and the sessions to replay."""

    shard: ShardState
    rows: dict[str, Row]
    backlog: dict[str, Stored]
    live: int


class ShardLost(Struct):
    """Another host has it, or is about to. Its sessions stand still until `Unload` reaches them."""

    shard: ShardState


class Unload(Struct):
    """Let go of this many of a lost shard's working sessions, or of more idle ones."""

    shard: ShardState
    count: float


class Committed(Struct):
    """The records of one transaction, and the weights that their `Append`s gave."""

    batches: list[tuple[ShardState, list[Item], list[int]]]


# Sessions come into memory, and leave it


class Open(Struct):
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


class Replay(Struct):
    """Of a recovered session's agents: all, or for now only those that cannot wait."""

    session: Session
    whole: bool


class ReadFailed(Struct):
    """In place of `Loaded` or `Recovered`."""

    shard: ShardState
    id: str
    error: Exception


class Evict(Struct):
    """Every record of it must be in its chunks."""

    session: Session


class Deleted(Struct):
    """An ended session's deletion has committed."""

    shard: ShardState
    id: str


# One session


class Wake(Struct):
    session: Session


class Post(Struct):
    session: Session
    message_id: str
    value: bytes
    digest: int


class Answer(Struct):
    """The question must be open, and `future` its unsettled call."""

    future: Future
    question: int
    value: bytes
    digest: int


class Cancel(Struct):
    session: Session


class Close(Struct):
    """End it without running any more of its code."""

    session: Session


class Unpark(Struct):
    """Nothing of it may be on the way to the ledger."""

    session: Session


class DropEvents(Struct):
    """If it is parked, nothing of it may be on the way to the ledger."""

    session: Session
    through: int


class Listen(Struct):
    """A client wants its provisional output."""

    session: Session


class ReleaseSandbox(Struct):
    session: Session


class Resume(Struct):
    """The answer to `Defer`."""

    session: Session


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
    members: Mapping[str, Member]
    draining: frozenset[str]


class Directed(Struct):
    directive: Directive


class TenantsPaused(Struct):
    """Their sessions start no call and take no result until a later event leaves them out."""

    reasons: dict[str, str]
    overdrawn: frozenset[str] = frozenset()
    """Those of them whose agents' results wait too."""


# Time


class Tick(Struct):
    stalled: bool
    """This host or the ledger has stood still, so others' silence proves nothing."""


class TimeUp(Struct):
    at_s: float
    """As `WakeAt` gave it. A coarse clock may show a little less."""


class DirectCalled(Struct, gc=False):
    shard: ShardState
    caller: Caller
    call: DirectCall
    session: str
    first: bool
    idle_s: float
    made_tokens: int
    """These four are as in `TurnInfo`."""
    chat_name: str
    chat: ChatState


class CallerLeft(Struct, gc=False):
    caller: Caller


class Flush(Struct):
    """A slice of agents' code has run: send the steps that it made."""


Event = (
    ShardTaken | ShardRead | ShardLost | Unload | Committed
    | Open | Loaded | Recovered | Replay | ReadFailed | Evict | Deleted
    | Wake | Post | Cancel | Close | Unpark | DropEvents | Listen | ReleaseSandbox | Resume | Answer
    | AgentRan | AgentParked
    | Done | Kept | Need | Returned | Moved | Tokens | Trial | Released
    | Reported | Claimed | RoundBegan | MembershipChanged | Directed | TenantsPaused
    | Tick | TimeUp | Flush
    | DirectCalled | CallerLeft
)  # fmt: skip
