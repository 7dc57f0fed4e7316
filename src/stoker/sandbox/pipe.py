"""What a node and one of its workers say to each other."""

import struct
from typing import TypeVar

from msgspec import Struct

from stoker.net import pipe
from stoker.net.bulk import Weighers, work_bytes
from stoker.protocol.outcomes import Result
from stoker.protocol.steps import Run, Wire
from stoker.sandbox.jobs import Prepare

SLOT_BYTES = 24
"""Memory that a shared worker's node can read: the number of the call that is running, a count that
rises every `PULSE_S` while the loop turns, and how much work the loop has handed to threads."""
PULSE_S = 0.4
FORK_SHARED, FORK_SOLO, END_FORKER = b"s", b"o", b"e"
FIRST_FORKER = "first"
FORK_REQUEST = struct.Struct("cQ")
"""What a node asks its forker for, and the number of the tenant. The first has 0."""


class Traits(Struct, array_like=True, frozen=True):
    """What the node must know of a routine. These are fields of `Routine`."""

    stateful: bool = False
    shared: bool = False
    isolated: bool = False
    restore_timeout_s: float | None = None


class Begin(Wire, tag=0):
    number: int
    prepare: Prepare
    run: Run


class Stop(Wire, tag=1):
    """Answered by `Stopped`, even if the call has ended meanwhile."""

    number: int
    object: str | None


class Forget(Wire, tag=2):
    """Answered by `Gone`."""

    object: str


class Catalog(Wire, tag=3):
    """A worker's first words. `routines` are by version and name."""

    routines: dict[str, dict[str, Traits]]
    drew: bool = False
    """The import that it is a copy of has made something that no other tenant may have."""


class Broken(Wire, tag=4):
    """The app cannot be loaded."""

    reason: str


class Ended(Wire, tag=5):
    number: int
    result: Result
    left: str = ""
    """Names something that calls have left going in a worker that is not shared."""


class Gone(Wire, tag=6):
    """A shared worker says it only once nothing of the object can run. Any other is killed now."""

    object: str


class Prepared(Wire, tag=7):
    """The call's object has been constructed or restored."""

    number: int


class Stopped(Wire, tag=8):
    """As `Gone`, for a call."""

    number: int


class Saving(Wire, tag=9):
    """A call that has a timeout has returned, in a worker that is not shared."""

    number: int


ToWorker = Begin | Stop | Forget
FromWorker = Catalog | Broken | Prepared | Saving | Ended | Stopped | Gone
_WEIGHERS: Weighers = {
    Begin: lambda begin: work_bytes(begin.run.work),
    Ended: lambda ended: ended.result.size,
}

T = TypeVar("T")


class Pipe(pipe.Pipe[T]):
    """It holds a few messages for each running job, so the slots bound its buffer."""

    weighers = _WEIGHERS
