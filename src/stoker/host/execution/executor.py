"""Runs agents for the host's core, in fair slices of the host's loop."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from stoker.host.execution.fairness import FairQueue, SessionQueue
from stoker.host.execution.interface import (
    AgentParked,
    AgentRan,
    AgentTask,
    FeedAgent,
    StartAgent,
    StopAgent,
)
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import AgentRun, Call, Parked, Program

CALLS_A_PIECE = 32
_BETWEEN_SLICES_S = 0.0004
"""uvloop takes this for one turn of the loop. On a virtual clock it lets time pass."""


@dataclass(frozen=True, slots=True)
class WorkerSpec:
    """How to start the processes that run agents which compute a lot."""

    apps: tuple[str, ...]
    """As `load_app` takes them: the user's app, and Stoker's own."""


class _Runner:
    """One run, and how far it has come."""

    __slots__ = (
        "_emit", "_fed", "_handed", "_program", "_replay_count", "_replaying",
        "halted", "journal", "queue", "run", "task",
    )  # fmt: skip

    def __init__(
        self,
        order: StartAgent,
        program: Program,
        queue: SessionQueue,
        emit: Callable[[AgentRan | AgentParked], None],
    ) -> None:
        self.task, self.journal, self.queue = order.task, order.journal, queue
        self.run: AgentRun | None = None
        self.halted = False
        self._program, self._emit = program, emit
        self._replaying, self._replay_count = order.replaying, len(order.journal)
        self._fed = 0
        self._handed = 0
        """How many calls of a large fan-out have gone out in earlier pieces."""

    def advance(self) -> bool:
        """Make one event. True if the replay or the fan-out that it belongs to has more."""
        if self.halted:
            return False
        run, entry = self.run, None
        try:
            if run is None:
                run = self.run = self._program.begin(self.task.start)
                run.start(self._replaying or self._replay_count > 0)
            elif not self._handed:
                fed = self._fed
                given = entry = self.journal[fed]
                self._fed = fed + 1
                if type(entry.value) is not bytes:
                    given = replace(entry, value=bytes(entry.value))
                run.feed(given, fed < self._replay_count)
        except Parked as reason:
            self.halted = True
            self._emit(AgentParked(self.task, reason.with_traceback(None)))
            return False
        return self._hand_over(run, entry)

    def _hand_over(self, run: AgentRun, entry: Entry | None) -> bool:
        calls: Sequence[Call] = run.calls
        if len(calls) > CALLS_A_PIECE:
            first, self._handed = self._handed, self._handed + CALLS_A_PIECE
            if self._handed < len(calls):
                piece = calls[first : self._handed]
                self._emit(AgentRan(self.task, entry, piece, (), None, True))
                return True
            calls, self._handed = calls[first:], 0
        run.calls = []
        cancels: Sequence[int] = ()
        if run.cancels:
            cancels = run.cancels.copy()
            run.cancels.clear()
        self._emit(AgentRan(self.task, entry, calls, cancels, run.ended))
        return self._fed < self._replay_count


class AgentExecutor:
    """Implements `interface.Executor`. `programs` is by version."""

    def __init__(
        self,
        programs: Mapping[str, Program],
        on_event: Callable[[AgentRan | AgentParked], None],
        counters: Counter[str],
        workers: WorkerSpec | None = None,
    ) -> None:
        self._programs = programs
        self._on_event = on_event
        self._counters = counters
        self._runners: dict[AgentTask, _Runner] = {}
        self._stopped: dict[AgentRun, None] = {}
        """Runs that are yet to be unwound."""
        self._has_work = asyncio.Event()
        # A simulation may read no clock but its loop's, and uvloop's is too coarse for a slice.
        clock = time.perf_counter if workers else asyncio.get_running_loop().time
        self._queue = FairQueue(clock, self._has_work.set)

    def start(self, order: StartAgent) -> None:
        task = order.task
        queue = self._queue.hold(task.start.tenant, task.start.uid)
        runner = _Runner(order, self._programs[task.version], queue, self._on_event)
        self._runners[task] = runner
        if order.journal:
            self._counters["entries_replayed"] += len(order.journal)
        self._queue.add(queue, runner.advance)

    def feed(self, order: FeedAgent) -> None:
        runner = self._runners[order.task]
        runner.journal.append(order.entry)
        self._queue.add(runner.queue, runner.advance)

    def stop(self, order: StopAgent) -> None:
        runner = self._runners.pop(order.task)
        runner.halted = True
        if runner.run is not None and runner.run.ended is None:
            self._stopped[runner.run] = None
            self._queue.add(runner.queue, partial(self._unwind, runner.run))
        self._queue.release(runner.queue)

    def _unwind(self, run: AgentRun) -> None:
        del self._stopped[run]
        run.close()

    def defer(self, tenant: str, session: str, work: Callable[[], None]) -> None:
        queue = self._queue.hold(tenant, session)
        self._queue.add(queue, work)
        self._queue.release(queue)

    def run_slice(self) -> None:
        self._queue.run_slice()

    async def check_args(self, tenant: str, version: str, agent: str, args: bytes) -> None:
        self._programs[version].check_args(agent, args)

    async def check_message(self, task: AgentTask, index: int, value: bytes) -> None:
        runner = self._runners.get(task)
        if runner is not None and runner.run is not None:
            self._programs[task.version].check_message(runner.run, index, value)

    async def run(self) -> None:
        try:
            while True:
                await self._has_work.wait()
                self._queue.run_slice()
                if self._queue:
                    await asyncio.sleep(_BETWEEN_SLICES_S)
                else:
                    self._has_work.clear()
        finally:
            self._close_all()

    def _close_all(self) -> None:
        """The garbage collector must not be the one to unwind a run."""
        for runner in self._runners.values():
            runner.halted = True
            if runner.run is not None:
                runner.run.close()
        for run in self._stopped:
            run.close()
