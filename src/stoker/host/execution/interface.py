"""The boundary between the host's core, which runs no agent's code, and what does run it.

The core's effects are `StartAgent`, `FeedAgent`, `ExtendAgent` and `StopAgent`. Its events are
`AgentRan` and `AgentParked`. Where and when the code runs is hidden from it: it sees each run as
one unbroken sequence of events, even if the run was moved to another process and replayed there.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Protocol

from msgspec import Struct

from stoker.protocol.outcomes import Entry, Failure
from stoker.workflow.calls import Awaited, Call, Parked, RunEnded, RunStart

NO_END = 1 << 62
"""The length of a journal that another host is still adding to."""


@dataclass(slots=True, eq=False)
class AgentTask:
    """One run of one agent, from its first line to its end or its restart."""

    start: RunStart
    version: str
    """The version of the app."""


class StartAgent(Struct, gc=False):
    task: AgentTask
    journal: list[Entry]
    """The entries to replay first. The list is the executor's to keep."""
    replaying: bool
    """Whether the code before the first entry may have run before."""
    is_open: bool = False
    """For a standby's copy: every entry is replayed, until an `ExtendAgent` says how many are."""


class FeedAgent(Struct, gc=False):
    """The next entry, after all that were given before."""

    task: AgentTask
    entry: Entry


class ExtendAgent(Struct, gc=False):
    """An open run's start now has another trial, or decisions for steps that it has yet to get."""

    task: AgentTask
    replay_count: int
    """Unless `NO_END`, the run is no longer open. One more `AgentRan` then comes, with no entry.
    The run has passed its trial once it has reported that and all these entries."""


class StopAgent(Struct, gc=False):
    """Every run gets one, also after it has ended or parked. No event about it may follow."""

    task: AgentTask


class AgentRan(Struct, gc=False):
    """The run has started, or has had one entry, and waits again. There is one for the start and
    one for every entry, in order, even for an entry that comes after the run's end.

    While the core handles this, each call's `chat` and `object` are as that entry left them.
    """

    task: AgentTask
    entry: Entry | None
    """None for the start, and for each piece after the first."""
    calls: Sequence[Call]
    cancels: Sequence[int]
    """Only in the first piece, so that what is cancelled makes room for what is new."""
    ended: RunEnded | None
    """Only in the last piece, as are `unhandled`, `plain` and `unread`."""
    more: bool = False
    """Another piece follows for the same start or entry."""
    unhandled: Sequence[Failure] | None = None
    """The run's oldest unhandled failures. None if they are as in its last event."""
    plain: bool = True
    """`AgentRun.is_plain`. It is worked out only for rules before `CONTRACT_RULES`."""
    unread: int = 0
    """`AgentRun.unread`."""
    decided: tuple[int, bytes] | None = None
    """In the first piece: the number of the step, and its `AgentRun.decision`."""
    returned: bool = False
    """`AgentRun.has_returned`."""
    restarting: bool = False
    bug: bytes = b""
    """Both are as in `RunEnding`. Every piece has the bug."""
    interrupted: tuple[int, Sequence[int]] | None = None
    """`AgentRun.interrupted`, in a piece that has `cancels`."""


class AgentParked(Struct, gc=False):
    """The last event of a run that cannot go on."""

    task: AgentTask
    reason: Parked


OnEvent = Callable[[AgentRan | AgentParked], None]


class Executor(Protocol):
    """It is made with a callback that takes each event. None of these methods calls that callback
    or runs an agent's code, except `run_slice`. The callback may call any of the others."""

    @property
    def ready(self) -> bool:
        """It no longer needs the app's files. It takes orders before that too."""

    def start(self, order: StartAgent) -> None: ...

    def feed(self, order: FeedAgent) -> None: ...

    def extend(self, order: ExtendAgent) -> None: ...

    def stop(self, order: StopAgent) -> None: ...

    def defer(self, tenant: str, session: str, work: Callable[[], None]) -> None:
        """Do a small piece of a session's other work, out of its tenant's share of the time.
        `session` is the uid."""

    def run_slice(self) -> None:
        """Do one slice of the waiting work now. The host calls this after each commit, to spare
        a turn of its loop. Whatever waits is done soon in any case."""

    def warnings(self) -> list[str]:
        """For the cluster's status: the agents whose replay has lately been slow."""

    def worker_orders(self) -> dict[int, int]:
        """How many orders each worker has had, by its process id."""

    def is_behind(self) -> bool:
        """Whether agents have waited for a worker the whole time since this was last called."""

    async def check_args(self, tenant: str, version: str, agent: str, args: bytes) -> None:
        """Raises `NotFound` or `BadRequest`."""

    async def check_message(self, task: AgentTask, index: int, value: bytes) -> None:
        """Raises `BadRequest` if the receive call `index` could not take this value."""

    async def awaited_calls(self, task: AgentTask) -> Awaited:
        """The open calls that it waits for. None are listed if that is not known."""

    async def run(self) -> None:
        """Run until cancelled, and then stop every run and worker."""
