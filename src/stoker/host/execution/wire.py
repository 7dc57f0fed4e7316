"""What a host and one of its agent workers say to each other. A job is a run or a check."""

import signal
import struct
from collections.abc import Sequence
from enum import IntEnum

from msgspec import Struct

from stoker.net.bulk import Weighers
from stoker.protocol.outcomes import Entry, Failure, OutcomeStatus
from stoker.workflow.calls import (
    Awaited,
    Blocking,
    Call,
    OutcomeChanged,
    Parked,
    RunStart,
    Trial,
    Unconfirmed,
)

BATCH_BYTES = 1 << 17
"""Journals and reports are cut into messages of about this size, which take little time each."""
SLOT = struct.Struct("5Q")
"""Shared memory, which the host can read when the worker is stuck or dead: a count that keeps
rising, how many orders it had taken when it last had no work, the job that is running (or 0), how
many entries that has had, and the worker's process id."""
TO_FORKER = struct.Struct("!QB")
"""A worker's number, and its `WorkerKind`, sent with its connection and its slot. Or 0, to kill it,
perhaps with a socket on which the forker then says `KILLED` or `FAILED`."""
KILLED, FAILED = b"k", b"f"
"""A worker was ended by one of `KILLS`, or there was no room for it. Or it ended by itself."""
KILLS = (-signal.SIGKILL, -signal.SIGTERM)
"""The exit codes of a process that an operator ends, or the kernel when it is short of memory."""


class WorkerKind(IntEnum):
    """A kind of worker. A run only ever moves down this list."""

    ORDINARY = 1
    DOUBTFUL = 2
    """For runs that have large values, or whose agent has just held up a worker."""
    HEAVY = 3
    """For runs that compute a lot."""


class _Wire(Struct, array_like=True, gc=False):
    job: int


class BeginRun(_Wire, tag=1):
    start: RunStart
    args: bytes
    """The arguments of `start`. Here a large value is sent without a copy."""
    version: str
    replaying: bool
    replay_count: int
    events_seen: int
    """The host has had this many of the run's events, so they are not reported."""
    calls_seen: int
    keep_messages: bool
    """Without this, a chat keeps only the digests of the messages that the host has been sent.
    With it, the worker assumes nothing of the host's chats once it has replayed."""


class Feed(_Wire, tag=2):
    entries: list[Entry]
    more: bool = False
    """The host sends the next ones when it gets `FetchJournal`."""


class StopJob(_Wire, tag=3):
    pass


class CheckArgs(_Wire, tag=4):
    tenant: str
    version: str
    agent: str
    value: bytes


class CheckMessage(_Wire, tag=5):
    run: int
    index: int
    value: bytes


class ListAwaited(_Wire, tag=6):
    run: int


class ChatText(_Wire, tag=7):
    """More messages of one of the `chats` of a run that is about to begin."""

    place: int
    messages: list[bytes]


class Extend(_Wire, tag=8):
    """An `ExtendAgent`. If that has an answer, it is `Extended`."""

    trial: Trial | None
    decided: tuple[tuple[int, bytes], ...]
    replay_count: int


Order = BeginRun | ChatText | Extend | Feed | StopJob | CheckArgs | CheckMessage | ListAwaited


class ChatChange(Struct, array_like=True, gc=False):
    """The chat is now its first `base` messages, which have this digest, and then `messages`."""

    number: int
    base: int
    digest: int
    messages: list[bytes | None]
    """None is the value of the entry that is being fed."""
    prompts: Sequence[bytes] = ()
    """What `Transcript.prompts` has for `messages`."""
    source: int | None = None
    """As in `Fork`: the chat from which to take the first `base`, if not itself."""


NamedChats = Sequence[tuple[str, int]]
"""The key and the number of each `PassedChat`."""


class CallMade(Struct, array_like=True, gc=False):
    call: Call
    chat: int | None = None
    object: int | None = None
    init_args: bytes | None = None
    """With the first call of an object."""
    chats: NamedChats = ()


class RanPart(_Wire, tag=0):
    """Some of the next `Ran`, which would be too large with it."""

    changes: list[ChatChange]
    calls: list[CallMade]


class Ran(RanPart, tag=1):
    """An `AgentRan`."""

    had_entry: bool
    accepted: int | None
    """This object now has the state that is in the entry."""
    cancels: list[int]
    ended: tuple[OutcomeStatus, bytes, int, bool, tuple[int, ...], NamedChats] | None
    more: bool
    unhandled: Sequence[Failure] | None
    plain: bool
    unread: int
    decided: tuple[int, bytes] | None
    returned: bool
    restarting: bool
    bug: bytes
    interrupted: tuple[int, Sequence[int]] | None


class FetchJournal(_Wire, tag=2):
    pass


_PARKS = {kind.__name__: kind for kind in (Blocking, OutcomeChanged, Unconfirmed)}


class RunHalted(_Wire, tag=3):
    reason: str
    kind: str = ""
    """The name of the `Parked` class."""

    def parked(self) -> Parked:
        return _PARKS.get(self.kind, Parked)(self.reason)


class RunTooHeavy(_Wire, tag=4):
    """The run has halted, to go on in a heavy worker."""


class NeedsMessages(_Wire, tag=5):
    """The run has halted, to begin again with `keep_messages`."""


class Checked(_Wire, tag=6):
    error_code: str = ""
    error: str = ""
    awaited: Awaited = Awaited()
    """The answer to `ListAwaited`."""


class NotHere(_Wire, tag=7):
    """The run that was to check a message has halted."""


class ReplaySlow(_Wire, tag=8):
    seconds: float


class Extended(_Wire, tag=9):
    unread: int
    returned: bool
    restarting: bool


Report = (
    ReplaySlow
    | RanPart
    | Ran
    | FetchJournal
    | RunHalted
    | RunTooHeavy
    | NeedsMessages
    | Checked
    | NotHere
    | Extended
)


def _part_bytes(part: RanPart) -> int:
    size = 0
    for made in part.calls:
        size += len(made.call.args) + len(made.init_args or b"")
    for change in part.changes:
        size += sum(map(len, filter(None, change.messages)))
    return size


WEIGHERS: Weighers = {
    BeginRun: lambda begin: len(begin.args),
    ChatText: lambda text: len(text.messages[-1]),
    Feed: lambda feed: len(feed.entries[-1].value),  # A large one ends its batch.
    CheckArgs: lambda check: len(check.value),
    CheckMessage: lambda check: len(check.value),
    RanPart: _part_bytes,
    Ran: lambda ran: len(ran.ended[1]) if ran.ended else 0,  # Other large values go in a `RanPart`.
}


def text(error: BaseException) -> str:
    """Users' text may hold lone surrogates, which cannot be sent."""
    return str(error).encode(errors="backslashreplace").decode()
