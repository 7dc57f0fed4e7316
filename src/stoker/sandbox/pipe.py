"""What a node and one of its workers say to each other."""

import signal
from typing import TypeVar

from msgspec import Struct

from stoker.net import pipe
from stoker.net.bulk import Weighers, work_bytes
from stoker.protocol.outcomes import Result
from stoker.protocol.steps import ChatDelta, Invoke, Run, Wire
from stoker.sandbox.jobs import Prepare
from stoker.workflow.keeping import Keeping

SLOT_BYTES = 32
"""Memory that a shared worker and its node both see. It has these four numbers."""
RUNNING, PROGRESS, IN_THREADS, WAKE_MS = range(4)
"""The call whose code is running; a count of tasks' steps and the loop's turns; how much work the
loop has handed to threads; and the time on `time.monotonic` until which the loop may sleep."""
CLOSING_S = 5.0
"""An MCP client waits 2 s for its server to end, and 2 s more after a SIGTERM."""
GRACE_S = 2.0
"""A worker has this long to end a stopped call, or to drop an object, before it is killed."""
INTERRUPT = signal.SIGURG
"""Stands for a `StopCall` that keeps its object: in a plain `def` a worker reads nothing."""
FORK_SHARED, FORK_SOLO = b"s", b"o"
"""What a node asks its forker for."""


class Traits(Struct, array_like=True, frozen=True):
    """What the node must know of a routine."""

    stateful: bool = False
    shared: bool = False
    isolated: bool = False
    restore_timeout_s: float | None = None
    across_tenants: bool = False
    rebuilt: bool = False
    """Its class has no `restore`, so nothing of an object but its snapshot outlives a call.
    False if a new worker runs the app's import again: the object then keeps the one that it has."""
    refusal: str = ""
    """Why it cannot run in this app, if that is so."""
    keeping: Keeping | None = None
    closes: bool = False
    """Its objects have a closing step, and get `CLOSING_S` longer to end."""


class BeginCall(Wire, tag=0):
    number: int
    prepare: Prepare
    run: Run
    saved: bytes | None = None
    """As in `Job`."""
    acknowledge: bool = False
    """Asks for `Received`."""
    directory: str = ""
    keeps: bool = False
    """Both as in `Job`."""
    temporary: str = ""
    """The worker's temporary folder from now on."""


class StopCall(Wire, tag=1):
    """Answered by `Stopped`, even if the call has ended meanwhile."""

    number: int
    object: str | None
    keeps: bool = False


class ForgetObject(Wire, tag=2):
    """Answered by `ObjectGone`."""

    object: str


class Catalog(Wire, tag=3):
    """A worker's first words. `routines` are by version and name."""

    routines: dict[str, dict[str, Traits]]
    one_tenant: str = ""
    """Why the import that it is a copy of may serve only one tenant, if that is so."""
    code: str = ""
    """As in `calls.Program`."""

    @property
    def refusal(self) -> str:
        """The first of its routines'."""
        found = (traits.refusal for code in self.routines.values() for traits in code.values())
        return next(filter(None, found), "")


class AppBroken(Wire, tag=4):
    """The app cannot be loaded."""

    reason: str


class CallEnded(Wire, tag=5):
    number: int
    result: Result
    left: str = ""
    """Names something that calls have left going in the worker."""
    advice: tuple[str, ...] = ()
    """What a call that had a process of its own could do faster."""
    intact: bool = False
    """As in `Job`."""


class ObjectGone(Wire, tag=6):
    """A shared worker says it only once nothing of the object can run. Any other is killed now."""

    object: str


class Prepared(Wire, tag=7):
    """The call's object has been constructed or restored."""

    number: int


class Stopped(Wire, tag=8):
    """As `ObjectGone`, for a call, unless its object is `intact`."""

    number: int
    intact: bool = False


class Saving(Wire, tag=9):
    """A call that has a timeout has returned."""

    number: int


class Unstoppable(Wire, tag=10):
    """A shared worker could not stop a call or forget an object in time, and asks to be killed."""

    number: int | None
    object: str | None


class Received(Wire, tag=11):
    """The worker was alive when it got the call."""

    number: int


class Shown(Wire, tag=12):
    """Text from `stoker.show`. A task that the call has left may send it after `CallEnded`."""

    number: int
    text: str


ToWorker = BeginCall | StopCall | ForgetObject
FromWorker = (
    Catalog
    | AppBroken
    | Received
    | Prepared
    | Saving
    | CallEnded
    | Stopped
    | ObjectGone
    | Unstoppable
    | Shown
)


def _begin_bytes(work: ChatDelta | Invoke) -> int:
    contents = work.contents if type(work) is Invoke else None
    return work_bytes(work) + (sum(map(len, contents.values())) if contents else 0)


_WEIGHERS: Weighers = {
    BeginCall: lambda begin: _begin_bytes(begin.run.work),
    CallEnded: lambda ended: ended.result.size + sum(len(it.data) for it in ended.result.files),
}

T = TypeVar("T")


class ToolPipe(pipe.Pipe[T]):
    """It holds a few messages for each running job, so the slots bound its buffer."""

    weighers = _WEIGHERS
