"""What a host stores, and under which keys.

head/SHARD                       epoch, owner and sequence; guards every write to the shard
log/SHARD/SEQ                    the records of one commit
row/SHARD/SESSION                a session's summary, and which chunks and blobs hold it
chunk/SHARD/SESSION/SEQ.PART     a very small `History`. Before format 4, every chunk
aside/SHARD/SESSION/SEQ.PART     a copy of the log's records of a session that cannot be read
holdings/INCARNATION             the bytes that each tenant holds in a host's shards
uptime                           how long hosts have served the ledger

A chunk is compressed, and holds a whole `History` or the records since. Chunks and large records
are blobs.
"""

from collections.abc import Iterable
from itertools import chain
from typing import ClassVar, Literal, get_args

from msgspec import Struct

from stoker.protocol.bindings import Binding
from stoker.protocol.outcomes import Entry, Failure, Saved, Suspicion
from stoker.protocol.stored import FORMAT
from stoker.protocol.usage import Counts

Ending = Literal["done", "failed", "cancelled", "closed"]
ENDINGS = get_args(Ending)
HeadState = Literal["open", "sealed", "gone", "importing"]
"""A cell's hosts serve only its open shards. `moving.transfer` explains the other states."""

ROOT = "0"
"""The path of a session's first agent."""

UNHANDLED_MAX = 10
"""A session's status lists at most this many failures."""

HEADS = b"head/"
SHARD_KINDS = (b"aside", b"chunk", b"deleted", b"log", b"row")
HOLDINGS = b"holdings/"
OLD_USAGES = b"usage/"
"""What stood for the holdings before format 4."""


class _Record(Struct, array_like=True, gc=False):
    pass


class Opened(_Record, tag=1):
    uid: str
    tenant: str
    agent: str
    args: bytes
    version: str
    loop_rules: int
    at: float
    private: bool = False
    """Its tenant had `private_cache`, which holds on a host whose file lacks that tenant."""
    code: str = ""
    """As in `Replayed`."""
    labels: dict[str, str] = {}
    """By which its tenant can list it. Its group is part of its id, which decides its shard."""
    keep: bool = False
    """It never expires, as a template must not."""


class Posted(_Record, tag=2):
    """A client's message joins the inbox."""

    message_id: str
    value: bytes
    digest: int | None = None
    """The value's `message_digest`, if the sender has worked it out already."""


class Delivered(_Record, tag=3):
    """The oldest message of the inbox resolves a receive call."""

    agent: str
    index: int
    fingerprint: int
    at: float


class EventEmitted(_Record, tag=4):
    """An emit call resolves, and its value becomes the session's next event."""

    agent: str
    index: int
    fingerprint: int
    at: float
    value: bytes
    schema: bytes = b""
    """With one it is a question, whose call stays open."""
    waited_at: int = -1
    """If it ends a turn: a step after which the first agent waited for the user, and no work. A
    client sees the event one commit before the `Rested` that follows, and this covers that gap."""
    all_read: bool = False
    """The first agent has read every message that earlier records have delivered."""
    replaces: str = ""
    """The ids of the futures whose live text it replaces, with commas between."""


class Restarted(_Record, tag=5):
    agent: str
    args: bytes
    first_index: int
    at: float
    loop_rules: int = 0
    """The next run's rules. Before format 3 it is 0, for those that the session opened with."""
    args_rules: int = 0
    """The rules of the run that encoded `args`."""
    version: str = ""
    """Before format 6: the app's version, if the session moves to a newer one."""
    cancels_spent: int = 0
    """How many cancellations the run has had and carried on from. The next run gets any others."""
    fingerprint: int = 0
    """For a child, that of the call which began it. 0 before format 5."""
    last_cancel: int = 0
    """For a child, how many of its caller's cancellations it has been sent."""
    carries: bool = False
    """`args` holds `carried.Changes`."""
    abandons: bool = False
    """An operator has given up the first agent's run, with its children."""


class Upgraded(_Record, tag=27):
    """The first agent's run, which has done nothing since its restart, begins again on this version
    of the app."""

    version: str
    loop_rules: int


class Finished(_Record, tag=6):
    state: Ending
    value: bytes
    at: float
    turn_s: float = 0.0
    """Unless 0: the length of its last turn, which this cut short in a question or a sleep."""


class Rebound(_Record, tag=7):
    """A binding begins, is revoked, or is over: released, or revoked and waited out."""

    binding: Binding
    change: Literal["bound", "revoked", "over"]


class Halted(_Record, tag=8):
    """No owner may replay the session unasked, since that would block a host or run a refused step
    again. With an empty reason: it was resumed."""

    reason: str
    unrun: dict[str, int] = {}
    """The agents that had steps left, each with the first. Step N is the Nth entry's, from 1."""
    at: float = 0.0
    """When it was resumed, which is when those steps happen."""
    code: str = ""
    """If other code could lift the halt, the digest of the code that its host had. If a call was
    refused, those of the sandboxes follow it."""
    held: "LooseEnds | None" = None
    """What its agents had when it halted, which no later host can learn by a replay."""


class Purged(_Record, tag=9):
    """The session has been deleted, so a takeover must pass over its earlier records."""


class Suspected(_Record, tag=10):
    """What the next owner should hold against a call: the failed attempts that count against its
    retries, and its `suspicion` if its model server ends with this host."""

    agent: str
    index: int
    fingerprint: int
    suspicion: Suspicion
    failures: int = 0
    attempt: int = 0
    """The last of those. Its controller may report it to the next owner too."""
    fence: int = 0
    """For an object's call, the binding under which they failed."""


class Ticked(_Record, tag=11):
    """The time by the session's own clock, while it sleeps and is ahead of the cluster's."""

    at: float


class Unheeded(_Record, tag=12):
    """A cancellation has come during a replay, and no step starts while this stands. So whichever
    host then fails to replay the session knows that ending it cuts no clean-up short."""

    stands: bool


class Adopted(_Record, tag=13):
    """This release has taken on a session of earlier rules, so no replay asks again if it may."""

    confirmed: bool = False
    """As in `Start`."""


class LooseEnds(Struct, array_like=True, frozen=True):
    """The messages that agents were given and have not read, and their unhandled failures."""

    unread: int = 0
    unhandled: tuple[Failure, ...] = ()

    def __add__(self, other: "LooseEnds") -> "LooseEnds":
        unhandled = (self.unhandled + other.unhandled)[:UNHANDLED_MAX]
        return LooseEnds(self.unread + other.unread, unhandled)


NO_LOOSE_ENDS = LooseEnds()


class Left(_Record, tag=14):
    """It goes before the end of an agent's run, and counts once that end has committed."""

    agent: str
    loose_ends: LooseEnds


class QuestionAnswered(_Record, tag=17):
    """A client's value resolves the call that asked this question."""

    question: int
    value: bytes
    digest: int
    at: float


class Lent(_Record, tag=18):
    """Until the next of these, only `agent` calls the object."""

    object: tuple[str, int]
    agent: str


class Decided(_Record, tag=20):
    """What a step decided by anything but its journal. See `workflow.decisions`."""

    agent: str
    step: int
    value: bytes


class Began(_Record, tag=21):
    """A child agent that was held back starts at this time, and not at that of its call."""

    agent: str
    at: float


class Replayed(_Record, tag=22):
    """The session has passed to other code, or has parked instead. See `workflow.trials`."""

    code: str
    """The digest of the code that last ran it. Empty before format 5."""
    old_rested_at: float | None = None
    """Format 5's form of `Rested`, as of this `History.updated_at`."""
    is_accepted: bool = False
    """A resume has accepted that this code does otherwise."""


class Stood(_Record, tag=23):
    """The session has parked, or is being tried again. Its timeouts stand still in between."""

    at: float
    is_parked: bool


class ResumeAsked(_Record, tag=24):
    """A client has asked for a resume, so later copies of that request do nothing."""

    digest: int


class Rested(_Record, tag=25):
    """Every agent has had every entry, and waits only for a person or a distant time. A session is
    shown as waiting only once this has committed. It holds until an agent's next step."""

    held: LooseEnds = NO_LOOSE_ENDS
    """What its agents hold, which a later host may be unable to learn by a replay."""


class Kept(_Record, tag=26):
    """From now on the session keeps these files under this name, whatever becomes of its agents.
    With no manifest, it gives the name up. An entry with `Holds.checkpoint` counts as one too."""

    name: str
    manifest: str = ""
    layers: tuple[int, ...] = ()
    added: tuple[str, ...] = ()
    """Both as in `Holds`. The added blobs are an upload's, or links to another name's."""
    at: float = 0.0
    follows: str = ""
    """The `Holds.object` whose saves move the name, if any."""
    version: str = ""
    """The `state_version` of that object's last call."""
    base: str = ""
    """Unless empty, the record does nothing if the name has another manifest than this."""
    request: int = 0
    """The `request_digest` of the client's request, so that a late copy of that does nothing."""


class Pinned(_Record, tag=40):
    """The session holds these files for a rewind, until that call has an entry or its agent ends.
    If they have no manifest, they are those that the session now has under their name."""

    agent: str
    index: int
    fingerprint: int
    files: Kept


class Tallied(_Record, tag=45):
    """The session's whole usage so far. It ends a chunk that leaves out steps of ended agents."""

    usage: dict[str, Counts]


class Spilled(_Record, tag=15):
    """Stands for a large record, in the log and in chunks. The core never applies one."""

    outline: (
        Entry | Opened | Posted | EventEmitted | Restarted | Finished | QuestionAnswered | Halted
        | Left | Decided | Saved | Kept | Pinned
    )  # fmt: skip
    """The record without its values."""
    weight: int
    blobs: tuple[str, ...] = ()
    """The parts of a chunk that holds only that record. Empty until they are all durable."""


class Dropped(_Record, tag=16):
    """A client has no more use for the events up to this number."""

    through: int


class Traced(_Record, tag=19):
    """Spans of calls that were open between `since` and `at`. Nothing but a timeline reads them."""

    since: float
    at: float
    value: bytes
    through: float
    """Unless 0: every call that had ended by then has its span here or in an earlier record."""
    turn: int
    turn_s: float
    """Unless 0: the length so far of the turn with that number."""
    old_at_rest: bool = False
    """Format 5's form of `Rested`, as of `through`. One more field followed, and is not read."""


Record = (
    Entry | Opened | Posted | Delivered | EventEmitted | Restarted | Finished | Rebound | Halted
    | Purged | Suspected | Ticked | Unheeded | Adopted | Left | Spilled | Dropped | QuestionAnswered
    | Lent | Traced | Decided | Began | Replayed | Stood | ResumeAsked | Saved | Rested | Kept
    | Upgraded | Pinned | Tallied
)  # fmt: skip
Item = tuple[str, Record]
"""A session's id and one of its records."""


def outline(record: Record) -> Record:
    return record.outline if type(record) is Spilled else record


def spilled_in(records: Iterable[object]) -> tuple[str, ...]:
    return tuple(name for each in records if type(each) is Spilled for name in each.blobs)


class Head(Struct, array_like=True, frozen=True):
    stored_format: ClassVar[int] = FORMAT
    """Always the newest, so that an earlier release can never take the shard back."""
    epoch: int
    owner: str
    """A host's incarnation, or empty once it has let the shard go."""
    seq: int
    """The number of the last commit that wrote the head. The log may have later ones."""
    uptime_s: float = 0.0
    """Added to its ledger's uptime, this gives the shard's, in which expiry counts."""
    billed: int = 0
    """The usage in the log up to this sequence number is in a bill."""
    state: HeadState = "open"
    cell: int | None = None
    """Unless it is open: the cell that the shard has left for, or is coming from."""
    moves: int = 0
    """How often it has opened in another cell."""

    def taken_by(self, owner: str) -> "Head":
        """Each epoch numbers its commits above all those of the epochs before."""
        epoch = self.epoch + 1
        return Head(epoch, owner, first_seq(epoch), self.uptime_s, self.billed, moves=self.moves)


class Piece(Struct, array_like=True):
    """A value in the log: a compressed list of `Item`. Before format 4 a list could be cut into
    pieces from a `first` to a `last`, with whole lists between them."""

    stored_format: ClassVar[int] = 4
    first: bool
    last: bool
    data: bytes
    blobs: tuple[str, ...] = ()
    """The blobs that its records name."""


class Segment(Struct, array_like=True, gc=False, frozen=True):
    """A chunk of a session's old events, or of its old timelines, that no waking reads."""

    parts: tuple[str, ...]
    through: float
    """The number of its last event, or the time of its last `Traced`. Each event is an
    `EventEmitted` whose `index` is its number."""
    size: int
    """The weight of its records."""


class Row(Struct, array_like=True, gc=False):
    """Enough of a session to list it and to know when to load it."""

    stored_format: ClassVar[int] = 6
    tenant: str
    agent: str
    version: str
    state: Literal["working", "waiting", "parked"] | Ending
    created_at: float
    updated_at: float
    turns: int
    events: int
    turn_s: float
    wake_at: float | None
    """When it needs a host's attention without being asked. 0: at once."""
    through: int
    """The log's records up to this sequence number are in the chunks."""
    chunks: tuple[tuple[int, int], ...]
    """The sequence number and count of parts of each chunk that is in the ledger itself. The
    first is a whole history."""
    stored_bytes: int
    """The chunks' size before compression."""
    packed_bytes: int | None = None
    """The size of `chunks` after compression. None in format 1."""
    since_s: float = 0.0
    """The shard's uptime when the row was made. The session has not changed since."""
    generation: str = ""
    """Empty before format 3, until the session is loaded."""
    holds_unread: bool = False
    """Format 3's form of `held`."""
    held: LooseEnds | None = None
    """The loose ends of the agents that have not ended."""
    loose_ends: LooseEnds | None = None
    """Those, with what ended agents have left and the messages that no agent has been given."""
    base: tuple[str, ...] = ()
    """In place of `chunks`: the parts of a whole history."""
    tails: tuple[tuple[str, ...], ...] = ()
    """The parts of each later chunk of records. With no history, the first begins with `Opened`."""
    spilled: tuple[str, ...] = ()
    """The blobs that those records name."""
    blob_bytes: int = 0
    events_dropped: int = 0
    questions: tuple[int, ...] = ()
    files: tuple[str, ...] = ()
    """The blobs of its objects' directories. `blob_bytes` leaves them out."""
    binding: Binding | None = None
    warm_until: float = 0.0
    """If it waits, the wall time at which it should give up that binding."""
    failure: Failure | None = None
    """Why it failed or parked, in brief. None before format 5."""
    labels: dict[str, str] | None = None
    keep: bool = False
    """As in `Opened`."""
    old_events: tuple[Segment, ...] = ()
    old_traces: tuple[Segment, ...] = ()
    """Both are oldest first, and hold what `base` lacks. `blob_bytes` counts them."""
    between_turns: bool = False
    """It has only waited since its restart, so it may take another version as it wakes."""
    names: dict[str, tuple[int, float]] | None = None
    """For each name that a client can read files under: the place of its manifest in `files`, and
    when that was set. So a read needs no history."""
    usage: bytes = b""
    """`History.usage`, as `pack_usage` writes it."""

    def blob_names(self) -> list[str]:
        segments = self.segment_blobs() if self.old_events or self.old_traces else ()
        return [*self.history_blobs(), *segments, *self.files]

    def segment_blobs(self) -> list[str]:
        return [name for each in (*self.old_events, *self.old_traces) for name in each.parts]

    def history_blobs(self) -> list[str]:
        return list(chain(self.base, *self.tails, self.spilled))

    def __post_init__(self) -> None:
        if self.holds_unread:
            self.holds_unread, self.held, self.loose_ends = False, LooseEnds(1), LooseEnds(1)


def first_seq(epoch: int) -> int:
    return epoch << 36


def head_key(shard: int) -> bytes:
    return b"%s%04d" % (HEADS, shard)


def shard_prefixes(shard: int) -> list[bytes]:
    """Return the prefixes of all the keys that move with a shard to another cell."""
    return [b"%s/%04d/" % (kind, shard) for kind in SHARD_KINDS]


def log_prefix(shard: int) -> bytes:
    return b"log/%04d/" % shard


def log_key(shard: int, seq: int) -> bytes:
    return b"log/%04d/%016x" % (shard, seq)


def log_seq(key: bytes) -> int:
    return int(key[-16:], 16)


def row_prefix(shard: int) -> bytes:
    return b"row/%04d/" % shard


def row_key(shard: int, session: str) -> bytes:
    return row_prefix(shard) + session.encode()


def chunk_prefix(shard: int, session: str) -> bytes:
    return b"chunk/%04d/%s/" % (shard, session.encode())


def chunk_key(shard: int, session: str, seq: int, part: int) -> bytes:
    return chunk_prefix(shard, session) + b"%016x.%04x" % (seq, part)


def aside_prefix(shard: int, session: str = "") -> bytes:
    return b"aside/%04d/%s" % (shard, f"{session}/".encode() if session else b"")


def aside_key(shard: int, session: str, seq: int, part: int) -> bytes:
    return aside_prefix(shard, session) + b"%016x.%04x" % (seq, part)
