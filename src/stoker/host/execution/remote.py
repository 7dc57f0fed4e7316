"""The host's side of a run or a check that is in a worker process."""

import asyncio
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from stoker.host.execution import wire
from stoker.host.execution.budget import Place
from stoker.host.execution.fairness import FairQueue
from stoker.host.execution.interface import AgentParked, AgentRan, AgentTask
from stoker.host.execution.mirror import Mirror
from stoker.host.execution.playback import Playback
from stoker.host.execution.pool import Loss, Worker, WorkerPool
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import Blocking, Call, Parked
from stoker.workflow.replay import watchdog

LOSSES_MAX = 3
"""A job is given up when this many workers have died at one point of it, or failed to start."""


class RemoteRun:
    """Carries on where `playback` halted. Each worker that it is given replays it from the start,
    and reports only the events that the core has not had."""

    def __init__(
        self,
        playback: Playback,
        place: Place,
        pool: WorkerPool,
        work: FairQueue,
        emit: Callable[[AgentRan | AgentParked], None],
        move: Callable[[AgentTask, Place], None],
    ) -> None:
        self.task, self.journal, self.queue = playback.task, playback.journal, playback.queue
        self.mirror = Mirror(playback.run)
        self.halted = False
        self._pool, self._work, self._emit, self._move = pool, work, emit, move
        self._replaying, self._replay_count = playback.replaying, playback.replay_count
        self._fed, self._events, self._calls_made = (
            playback.fed,
            playback.events,
            playback.calls_made,
        )
        self._calls: list[Call] = []
        self._lost_at, self._losses = -1, 0
        self._begin(place)

    def _begin(self, place: Place) -> None:
        self.worker = self._pool.choose(self.task.start.tenant, place)
        self.number = next(self._pool.numbers)
        """Of the job, while the worker has it."""
        self.worker.jobs[self.number] = self
        self._calls = []
        replaying, replay_count = (
            self._replaying or self._events > 0,
            max(self._replay_count, self._fed),
        )
        start, version = self.task.start, self.task.version
        begin = wire.Begin(start, version, replaying, replay_count, self._events, self._calls_made)
        self.worker.send(self.number, [begin])
        self.worker.send(self.number, self._feeds(self.number, 0, len(self.journal)))

    def _feeds(self, number: int, first: int, end: int) -> Iterator[wire.Feed]:
        for at in range(first, end):
            if number != self.number:
                return
            entry = self.journal[at]
            yield wire.Feed(replace(entry, value=bytes(entry.value), state=None))

    def feed(self, entry: Entry) -> None:
        self.journal.append(entry)
        if not self.halted:
            end = len(self.journal)
            self.worker.send(self.number, self._feeds(self.number, end - 1, end))

    def move(self, place: Place) -> None:
        self._leave()
        self._begin(place)

    def halt(self) -> None:
        self.halted = True
        self._leave()

    def _leave(self) -> None:
        if self.worker.jobs.pop(self.number, None) is not None:
            self.worker.send(self.number, [wire.Stop()])
        self.number = 0

    def on_frame(self, number: int, body: bytes) -> None:
        self._work.add(self.queue, partial(self._take, number, body))

    def _take(self, number: int, body: bytes) -> None:
        if number != self.number:
            return
        for report in wire.decode_reports(body):
            match report:
                case wire.CallMade():
                    self._calls.append(self.mirror.complete(report))
                case wire.Ran():
                    self._ran(report)
                case wire.ChatChanged():
                    self.mirror.change_chat(report)
                case wire.ObjectMade():
                    self.mirror.make_object(report)
                case wire.StateAccepted():
                    self.mirror.accept_state(report.number, self.journal[self._fed])
                case wire.TooHeavy():
                    self._move(self.task, Place.HEAVY_WORKER)
                case wire.Halted():
                    self._park((Blocking if report.blocking else Parked)(report.reason))

    def _ran(self, ran: wire.Ran) -> None:
        entry = self.journal[self._fed] if ran.had_entry else None
        calls, self._calls = self._calls, []
        self._fed += ran.had_entry
        self._events += 1
        self._calls_made += len(calls)
        self._emit(AgentRan(self.task, entry, calls, ran.cancels, ran.ended, ran.more))

    def _park(self, reason: Parked) -> None:
        self.halt()
        self._emit(AgentParked(self.task, reason))

    def on_lost(self, loss: Loss, fed: int) -> None:
        place, name = self.worker.place, self.task.start.name
        if loss is not Loss.BYSTANDER:
            at = -1 if loss is Loss.NEVER_STARTED else fed
            self._lost_at, self._losses = at, self._losses + 1 if at == self._lost_at else 1
        if loss is Loss.STUCK and place is Place.HEAVY_WORKER:
            self._give_up(
                Blocking(
                    f"the agent {name} blocked its host in one long call that ignores signals. An "
                    f"agent may run for {watchdog.BLOCKING_S_MAX} s between awaits: move this "
                    "work into an @app.tool"
                )
            )
        elif self._losses < LOSSES_MAX:
            self.move(place)
            if loss in (Loss.RUNNING, Loss.STUCK):
                self._move(self.task, Place.HEAVY_WORKER)
        elif loss is Loss.NEVER_STARTED:
            self._give_up(Parked(f"no worker process would start for {name}: see the host's log"))
        else:
            self._give_up(
                Blocking(
                    f"the process that ran the agent {name} died {LOSSES_MAX} times at the same "
                    "point, perhaps out of memory: move this work into an @app.tool"
                )
            )

    def _give_up(self, reason: Parked) -> None:
        """The event waits for the tenant's turn, and for the frames that came before it."""
        number = self.number
        self._work.add(self.queue, lambda: self._park(reason) if number == self.number else None)


class RemoteCheck:
    def __init__(self) -> None:
        self._outcome: asyncio.Future[wire.Report | Loss] = asyncio.Future()

    async def run(self, pool: WorkerPool, worker: Worker, order: wire.Order) -> wire.Report | Loss:
        if worker not in pool.workers:
            return Loss.BYSTANDER
        number = next(pool.numbers)
        worker.jobs[number] = self
        worker.send(number, [order])
        try:
            return await self._outcome
        finally:
            del worker.jobs[number]

    def on_frame(self, number: int, body: bytes) -> None:
        self._end(wire.decode_reports(body)[0])

    def on_lost(self, loss: Loss, fed: int) -> None:
        self._end(loss)

    def _end(self, outcome: wire.Report | Loss) -> None:
        if not self._outcome.done():
            self._outcome.set_result(outcome)
