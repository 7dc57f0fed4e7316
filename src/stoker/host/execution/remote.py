"""The host's side of a run or a check, which is in a worker process."""

import asyncio
from collections.abc import Callable, Iterator
from enum import Enum, auto
from functools import partial

from msgspec.structs import replace

from stoker.host.execution import wire
from stoker.host.execution.changes import StateReplica
from stoker.host.execution.fairness import FairQueue
from stoker.host.execution.interface import NO_END, AgentParked, AgentRan, OnEvent, StartAgent
from stoker.host.execution.playback import restated
from stoker.host.execution.pool import AgentWorkerPool
from stoker.host.execution.process import Loss, WorkerProcess
from stoker.host.execution.wire import WorkerKind
from stoker.limits import MIB
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import Blocking, Call, Parked, RunEnded, strayed
from stoker.workflow.decisions import add_decision
from stoker.workflow.replay import watchdog

LOSSES_MAX = 3
"""A job is given up when this many workers have died at one point of it, or failed by themselves
as they started."""
INTERRUPTIONS_MAX = 10
"""The same for `Loss.INTERRUPTED`, since an agent can kill the forker."""
LARGE_BYTES = MIB
"""A larger value holds up the connection, and may take long to decode."""
ENTRIES_A_BATCH = 128
LONG_REPLAY_ENTRIES = 16


def place_for(value: bytes) -> WorkerKind:
    return WorkerKind.DOUBTFUL if len(value) > LARGE_BYTES else WorkerKind.ORDINARY


def _sendable(entry: Entry) -> Entry:
    if entry.state is None and type(entry.value) is bytes:
        return entry
    return replace(entry, value=bytes(entry.value), state=None)


def _batches(messages: list[bytes]) -> Iterator[list[bytes]]:
    start = size = 0
    for end, message in enumerate(messages, 1):
        if (size := size + len(message)) > wire.BATCH_BYTES or end == len(messages):
            yield messages[start:end]
            start, size = end, 0


class _Extension(Enum):
    """How far the answer to an `ExtendAgent` has got."""

    UNSENT = auto()
    """A new worker is asked once it has been sent the journal."""
    SENT = auto()
    OVERTAKING = auto()
    """It was sent to the worker of the open run, whose reports until then lack what it says."""


class RemoteRun:
    """Each worker that it is given replays it from the start, and reports only the events that
    the core has not had. Once it has lost a worker, it takes another only when it has work."""

    __slots__ = (
        "_calls",
        "_calls_made",
        "_decided",
        "_emit",
        "_events",
        "_extension",
        "_fed",
        "_is_torn",
        "_losses",
        "_owed",
        "_place",
        "_pool",
        "_replay_count",
        "_replaying",
        "_replica",
        "_sent",
        "_waiters",
        "_weight",
        "_work",
        "agent",
        "halted",
        "journal",
        "number",
        "queue",
        "task",
        "tenant",
        "worker",
    )  # fmt: skip

    def __init__(
        self,
        order: StartAgent,
        place: WorkerKind,
        pool: AgentWorkerPool,
        work: FairQueue,
        emit: OnEvent,
    ) -> None:
        self.task, self.journal, start = order.task, order.journal, order.task.start
        self.tenant, self.agent = start.tenant, start.name
        self.queue = work.hold(start.tenant, start.uid)
        self.halted = False
        self.worker: WorkerProcess | None = None
        self.number = 0
        """The job's number, while a worker has it."""
        self._place, self._pool, self._work, self._emit = place, pool, work, emit
        self._replica = StateReplica(start.chats)
        self._decided = dict(start.decided)
        """Its next worker needs those that have yet to commit too."""
        self._replaying = order.replaying
        self._replay_count = NO_END if order.is_open else len(order.journal)
        self._fed = self._events = self._calls_made = self._sent = 0
        self._owed = 1 + len(order.journal)
        """How many of its start and its entries have yet to have their last event."""
        self._weight = 0
        """What it counts for in its worker's `replay_entries`."""
        self._calls: list[Call] = []
        self._is_torn = False
        """The replica has had only part of a report."""
        self._waiters: list[asyncio.Event] = []
        self._losses: tuple[tuple[Loss, int], ...] = ()
        """How and where it has lost a worker, since it last had no work."""
        self._extension: _Extension | None = None
        self._begin()

    def extend(self, replay_count: int) -> None:
        self._decided, self._replay_count = dict(self.task.start.decided), replay_count
        if replay_count != NO_END:
            self._extension, self._owed = _Extension.OVERTAKING, self._owed + 1
        if self.worker is not None:
            self._send_extension()
        elif self._extension and not self.halted:
            self._pool.strand(self)

    def feed(self, entry: Entry) -> None:
        self.journal.append(entry)
        self._owed += 1
        if self.halted:
            return
        pool = self._pool
        if (worker := self.worker) is None:
            pool.strand(self)
        elif pool.incidents.suspects and self._is_misplaced(worker):
            self._move(self._place)
        elif self._sent + 1 == len(self.journal):
            self._send_entries(worker)

    def halt(self) -> None:
        self.halted = True
        self._leave()

    async def reach(self, place: WorkerKind) -> WorkerProcess | None:
        """Its worker, at this place or beyond, once that has been sent all the entries."""
        while not self.halted:
            worker = self.worker
            if worker is None or worker.place < place or self._should_leave(worker):
                self._move(place)
            elif self._sent < len(self.journal):
                self._waiters.append(sent := asyncio.Event())
                await sent.wait()
            else:
                return worker
        return None

    # Workers

    def _begin(self) -> None:
        start, version, pool = self.task.start, self.task.version, self._pool
        rescue, weight = self._fed >= LONG_REPLAY_ENTRIES, self._owed - 1
        worker = self.worker = pool.choose(self.tenant, self.agent, self._place, rescue, weight > 0)
        self._weigh(max(weight, 0))
        self.number = worker.add(self)
        self._calls, self._sent = [], 0
        self._extension = self._extension and _Extension.UNSENT
        self._replica.passed.clear()
        if start.chats and self.agent in pool.chat_readers:
            for place, chat in enumerate(start.chats):
                for messages in _batches(chat.messages or []):
                    worker.send(wire.ChatText(self.number, place, messages))
        chats = tuple(replace(chat, messages=None) for chat in start.chats)
        begin = wire.BeginRun(
            self.number, start._replace(args=b"", decided=(*self._decided.items(),), chats=chats),
            start.args, version,
            self._replaying or self._events > 0, max(self._replay_count, self._fed),
            self._events, self._calls_made, self.agent in pool.chat_readers,
        )  # fmt: skip
        worker.send(begin)
        if self.journal:
            self._send_entries(worker)
        self._extend_if_due()

    def _extend_if_due(self) -> None:
        if self._extension is _Extension.UNSENT and self._sent >= self._replay_count:
            self._extension = _Extension.SENT
            self._send_extension()

    def _send_extension(self) -> None:
        assert self.worker is not None
        decided = tuple(each for each in self._decided.items() if each[0] >= self._fed)
        trial = self.task.start.trial
        self.worker.send(wire.Extend(self.number, trial, decided, self._replay_count))

    def _send_entries(self, worker: WorkerProcess) -> None:
        entries, size = [], 0
        for entry in self.journal[self._sent : self._sent + ENTRIES_A_BATCH]:
            entries.append(_sendable(entry))
            if (size := size + len(entry.value)) > wire.BATCH_BYTES:
                if worker.place < (place := place_for(entry.value)):
                    return self._move(place)
                break
        self._sent += len(entries)
        worker.send(wire.Feed(self.number, entries, self._sent < len(self.journal)))
        if self._waiters:
            self._wake_waiters()

    def _move(self, place: WorkerKind) -> None:
        self._pool.counters["agents_moved"] += 1
        self._place = max(self._place, place)
        if place is WorkerKind.HEAVY:
            self._pool.incidents.remember_heavy(self.task.start)
        self._leave()
        self._begin()

    def _weigh(self, weight: int) -> None:
        assert self.worker is not None
        self.worker.replay_entries += weight - self._weight
        self._weight = weight

    def _leave(self) -> None:
        if self.worker is not None:
            self._weigh(0)
            self.worker.remove(self.number)
        self.worker, self.number = None, 0
        self._wake_waiters()

    def _wake_waiters(self) -> None:
        while self._waiters:
            self._waiters.pop().set()

    @property
    def move_cost(self) -> int:
        return 1 + len(self.journal) if self._owed and not self.halted else 0

    def on_stall(self) -> bool:
        if leaves := self.worker is None or self._should_leave(self.worker):
            self._move(self._place)
        return leaves

    def _is_misplaced(self, worker: WorkerProcess) -> bool:
        """A suspect leaves the worker that tenants share, between two of its steps."""
        shared = worker.tenant is None and self._owed == 1
        return shared and self._pool.incidents.is_suspect(self.tenant, self.agent)

    def _should_leave(self, worker: WorkerProcess) -> bool:
        held_up = (
            worker.stalled and worker.culprit is not self and worker.place is not WorkerKind.HEAVY
        )
        return held_up and self._pool.has_free(self.tenant, self.agent, self._place)

    def on_lost(self, loss: Loss, fed: int) -> None:
        self._leave()
        if loss is Loss.BYSTANDER or (loss is Loss.UNEXPLAINED and not self._owed):
            if self._owed:
                self._pool.strand(self)
            return
        at = loss, self._events if loss is Loss.UNEXPLAINED else fed
        self._losses += (at,)
        times = self._losses.count(at)
        limit = INTERRUPTIONS_MAX if loss is Loss.INTERRUPTED else LOSSES_MAX
        if loss is Loss.STUCK:
            self._give_up(
                Blocking(
                    f"the agent {self.agent} blocked its worker in one long call that ignores "
                    f"signals. An agent may run for {watchdog.BLOCKING_S_MAX} s between awaits: "
                    "move this work into an @app.tool"
                )
            )
        elif times < limit and loss is not Loss.UNEXPLAINED:
            self._move(WorkerKind.HEAVY)
        elif times < limit:  # The last try is among its own tenant's runs.
            self._move(WorkerKind.ORDINARY if times == 1 else WorkerKind.DOUBTFUL)
        elif loss is Loss.UNEXPLAINED:
            why = f"no worker process would start and last for {self.agent}: see the host's log"
            self._give_up(Parked(why))
        else:
            self._give_up(
                Blocking(
                    f"the process that ran the agent {self.agent} died {limit} times at the "
                    "same point, by a crash or for lack of memory. The host's log has the stack "
                    "of a crash. Move this work into an @app.tool"
                )
            )

    def _give_up(self, reason: Parked) -> None:
        self.number = -1  # Until it is stopped.
        self.halted = True
        self._work.add(self.queue, lambda: self._park(reason) if self.number else None)

    # Reports

    def on_report(self, report: wire.Report) -> None:
        self._work.add(self.queue, partial(self._take, report))

    def _take(self, report: wire.Report) -> None:
        if report.job != self.number:
            return
        if self._extension and self._is_outdated(report):
            self._move(self._place)
        elif isinstance(report, wire.RanPart):  # Nearly all are, and `match` is slow.
            self._take_part(report)
        else:
            self._take_other(report)

    def _is_outdated(self, report: wire.Report) -> bool:
        """Only a replay from the real start may decide anything, or say why the run halts."""
        has_decided = type(report) is wire.Ran and report.decided is not None
        is_news = has_decided or type(report) is wire.RunHalted
        return is_news and self._extension is _Extension.OVERTAKING

    def _take_other(self, report: wire.Report) -> None:
        match report:
            case wire.Extended(_, unread, returned, restarting):
                self._extension, self._owed = None, self._owed - 1
                if not self._owed:
                    self._weigh(0)
                self._emit(restated(self.task, unread, returned, restarting))
            case wire.FetchJournal():
                assert self.worker is not None
                self._send_entries(self.worker)
                self._extend_if_due()
            case wire.RunTooHeavy():
                self._pool.incidents.add(self.tenant, self.agent)
                self._move(WorkerKind.HEAVY)
            case wire.NeedsMessages():
                self._begin_with_messages()
            case wire.ReplaySlow(_, seconds):
                self._pool.incidents.note_slow_replay(self.task.start, seconds)
            case wire.RunHalted():
                self._park(report.parked())

    def _begin_with_messages(self) -> None:
        self._pool.chat_readers.add(self.agent)
        self._move(self._place)

    def _take_part(self, part: wire.RanPart) -> None:
        replica, journal = self._replica, self.journal
        entry = journal[self._fed] if self._fed < len(journal) else None
        for change in part.changes:
            if not replica.change_chat(change, entry):
                if change.source is not None and self._is_torn:  # Its source has moved on.
                    self._is_torn = False
                    return self._begin_with_messages()
                return self._park(strayed(self.agent, "a chat has other messages when replayed"))
        calls = self._calls
        calls += map(replica.complete, part.calls)
        self._is_torn = type(part) is not wire.Ran
        if not isinstance(part, wire.Ran):
            return
        if part.had_entry:
            assert entry is not None
            self._fed += 1
            if part.accepted is not None:
                replica.accept_state(part.accepted, entry)
        else:
            entry = None
        self._calls = []
        self._events += 1
        self._calls_made += len(calls)
        self._owed -= not part.more
        if not self._owed:  # No step so far need end its worker.
            self._losses = ()
            if self._weight:
                self._weigh(0)
        ended = part.ended and RunEnded(*part.ended[:-1], replica.pass_on(part.ended[-1]))
        if replica.passed:
            replica.forget_passed()
        if part.decided is not None:
            add_decision(self._decided, *part.decided)
        news = part.more, part.unhandled, part.plain, part.unread, part.decided, part.returned
        rest = part.restarting, part.bug, part.interrupted
        self._emit(AgentRan(self.task, entry, calls, part.cancels, ended, *news, *rest))

    def _park(self, reason: Parked) -> None:
        self.halt()
        self._emit(AgentParked(self.task, reason))


class RemoteCheck:
    """One try at a check."""

    move_cost = 1

    def __init__(self, pool: AgentWorkerPool, tenant: str, agent: str) -> None:
        self.tenant, self.agent = tenant, agent
        self._pool = pool
        self._outcome: asyncio.Future[wire.Report | Loss] = asyncio.Future()
        self._place = WorkerKind.ORDINARY

    async def run(
        self, worker: WorkerProcess, order: Callable[[int], wire.Order]
    ) -> wire.Report | Loss:
        """`order` takes the job's number."""
        self._place = worker.place
        worker.send(order(number := worker.add(self)))
        try:
            return await self._outcome
        finally:
            del worker.jobs[number]

    def on_report(self, report: wire.Report | Loss) -> None:
        if not self._outcome.done():
            self._outcome.set_result(report)

    def on_stall(self) -> bool:
        if leaves := self._pool.has_free(self.tenant, self.agent, self._place):
            self.on_report(Loss.BYSTANDER)
        return leaves

    def on_lost(self, loss: Loss, fed: int) -> None:
        self.on_report(loss)
