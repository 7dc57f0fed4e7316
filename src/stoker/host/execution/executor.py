"""Runs agents for the host's core: in fair slices of the host's loop, or in worker processes."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import nullcontext
from functools import partial
from typing import TypeVar

from stoker.errors import BadRequest, Unavailable, error_for
from stoker.host.execution import wire
from stoker.host.execution.budget import LoopBudget, Place
from stoker.host.execution.crashes import CrashGuard
from stoker.host.execution.fairness import FairQueue, SessionQueue
from stoker.host.execution.interface import (
    AgentParked,
    AgentRan,
    AgentTask,
    FeedAgent,
    StartAgent,
    StopAgent,
)
from stoker.host.execution.playback import Playback, check_in_time
from stoker.host.execution.pool import Loss, Worker, WorkerPool, WorkerSpec
from stoker.host.execution.remote import LOSSES_MAX, RemoteCheck, RemoteRun
from stoker.workflow.calls import Program
from stoker.workflow.replay.watchdog import WATCHDOG

__all__ = ["AgentExecutor", "WorkerSpec"]

log = logging.getLogger(__name__)

A = TypeVar("A")
R = TypeVar("R")

_TURNS_BETWEEN_SLICES = 6
"""A request or a result takes several turns of the loop, and should wait for one slice at most."""
_BETWEEN_SLICES_S_MAX = 0.002
_TURN_S = 0.0001
"""uvloop takes this for one turn of the loop. On a virtual clock it lets time pass."""

_Order = Callable[[Place], tuple[Worker, wire.Order] | None]
"""Who is to make a check, at this place or beyond, and the order. None: it is no longer needed."""


class AgentExecutor:
    """Implements `interface.Executor`. `programs` is by version. Without `workers`, as in a
    simulation, every agent stays on the loop."""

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
        self._runs: dict[AgentTask, Playback | RemoteRun] = {}
        self._to_unwind: dict[Callable[[], None], None] = {}
        self._has_work = asyncio.Event()
        # A simulation may read no clock but its loop's, and uvloop's is too coarse for a slice.
        self._clock = clock = time.perf_counter if workers else asyncio.get_running_loop().time
        self._queue = FairQueue(clock, self._has_work.set)
        self._budget = LoopBudget(clock) if workers else None
        self.pool = WorkerPool(workers, counters) if workers else None
        self._guard = CrashGuard.open(workers.folder) if workers and workers.folder else None
        if self._budget and self._guard and self._guard.last_crash:
            self._budget.distrust_all()

    @property
    def ready(self) -> bool:
        return self.pool is None or self.pool.ready

    def start(self, order: StartAgent) -> None:
        task, budget = order.task, self._budget
        queue = self._queue.hold(task.start.tenant, task.start.uid)
        program = self._programs[task.version]
        run = self._runs[task] = Playback(order, program, queue, self._on_event, budget, self._move)
        if order.journal:
            self._counters["entries_replayed"] += len(order.journal)
        if budget is not None and budget.is_heavy(task.start):
            self._move(task, Place.HEAVY_WORKER)
        else:
            self._queue.add(queue, run.advance)

    def feed(self, order: FeedAgent) -> None:
        run = self._runs[order.task]
        if isinstance(run, Playback):
            run.journal.append(order.entry)
            self._queue.add(run.queue, run.advance)
        else:
            run.feed(order.entry)

    def stop(self, order: StopAgent) -> None:
        run = self._runs.pop(order.task)
        if isinstance(run, RemoteRun):
            run.halt()
        else:
            run.halted = True
            if run.run is not None and run.run.ended is None:
                self._unwind_later(run.queue, run.run.close)
        self._queue.release(run.queue)

    def defer(self, tenant: str, session: str, work: Callable[[], None]) -> None:
        queue = self._queue.hold(tenant, session)
        self._queue.add(queue, work)
        self._queue.release(queue)

    def run_slice(self) -> None:
        if self._queue:
            self._watched(self._queue.run_slice, False)

    def _watched(self, work: Callable[[A], R], argument: A) -> R:
        """Do work that runs users' code on the loop."""
        WATCHDOG.budget_s = self._budget.step_s() if self._budget else None
        if self._guard is not None:
            self._guard.arm()
        try:
            return work(argument)
        finally:
            WATCHDOG.budget_s = None
            if self._guard is not None:
                self._guard.disarm()

    async def run(self) -> None:
        with self._guard.installed() if self._guard else nullcontext():
            await self._run()

    async def _run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                if self.pool is not None:
                    group.create_task(self.pool.run())
                while await self._has_work.wait():
                    self.run_slice()
                    while self._queue:
                        await self._let_the_loop_turn()
                        self._watched(self._queue.run_slice, True)
                    self._has_work.clear()
        finally:
            # The garbage collector must not be the one to unwind a run.
            for run in self._runs.values():
                run.halted = True
                if isinstance(run, Playback) and run.run is not None:
                    run.run.close()
            for unwind in self._to_unwind:
                unwind()

    async def _let_the_loop_turn(self) -> None:
        until_s = self._clock() + _BETWEEN_SLICES_S_MAX
        for _ in range(_TURNS_BETWEEN_SLICES):
            await asyncio.sleep(_TURN_S)
            if self._clock() > until_s:
                return

    def _unwind_later(self, queue: SessionQueue, unwind: Callable[[], None]) -> None:
        def work() -> None:
            del self._to_unwind[unwind]
            unwind()

        self._to_unwind[unwind] = None
        self._queue.add(queue, work)

    def _move(self, task: AgentTask, place: Place) -> None:
        """Have the run at this place or beyond."""
        assert self.pool is not None and self._budget is not None
        run = self._runs[task]
        if isinstance(run, Playback):
            run.halted = True
            remote = RemoteRun(run, place, self.pool, self._queue, self._on_event, self._move)
            self._runs[task] = remote
            self._unwind_later(run.queue, remote.mirror.unwind)
        elif run.worker.place < place:
            run.move(place)
        else:
            return
        self._counters["agents_moved"] += 1
        if place is Place.HEAVY_WORKER:
            self._budget.remember_heavy(task.start)
            log.debug("the agent %s of %s moves to a worker", task.start.name, task.start.session)

    # Checks

    async def check_args(self, tenant: str, version: str, agent: str, args: bytes) -> None:
        program = self._programs[version]
        check = partial(program.check_args, agent, args)
        if agent not in program.agent_names():
            return check()

        def order(place: Place) -> tuple[Worker, wire.Order]:
            assert self.pool is not None
            return self.pool.choose(tenant, place), wire.CheckArgs(tenant, version, agent, args)

        if place := self._check_here(tenant, agent, args, check):
            await self._check_in_worker(place, order)

    async def check_message(self, task: AgentTask, index: int, value: bytes) -> None:
        def order(place: Place) -> tuple[Worker, wire.Order] | None:
            if task not in self._runs or self._runs[task].halted:
                return None
            self._move(task, place)  # Only the run knows the message's type.
            remote = self._runs[task]
            assert isinstance(remote, RemoteRun)
            return remote.worker, wire.CheckMessage(remote.number, index, value)

        run, place = self._runs.get(task), Place.LIGHT_WORKER
        if isinstance(run, Playback) and run.run is not None and not run.halted:
            check = partial(self._programs[task.version].check_message, run.run, index, value)
            place = self._check_here(task.start.tenant, task.start.name, value, check)
        elif not isinstance(run, RemoteRun):
            return
        if place:
            await self._check_in_worker(place, order)

    def _check_here(
        self, tenant: str, agent: str, value: bytes, check: Callable[[], None]
    ) -> Place:
        """Make the check on the loop, or say where it has to be made."""
        budget = self._budget
        if budget is None:
            check()
            return Place.LOOP
        if place := budget.place_for(tenant, agent, value):
            return place
        try:
            return Place.LOOP if self._watched(check_in_time, check) else Place.HEAVY_WORKER
        finally:
            if WATCHDOG.charged_s:
                budget.charge(tenant, agent, WATCHDOG.charged_s)

    async def _check_in_worker(self, place: Place, order: _Order) -> None:
        assert self.pool is not None
        for _ in range(LOSSES_MAX + 1):
            if (chosen := order(place)) is None:
                return
            outcome = await RemoteCheck().run(self.pool, *chosen)
            if isinstance(outcome, wire.Checked):
                if outcome.error_code:
                    raise error_for(outcome.error_code, outcome.error)
                return
            if outcome is Loss.STUCK and chosen[0].place is Place.HEAVY_WORKER:
                raise BadRequest("checking the value against its type did not end")
            if outcome is not Loss.BYSTANDER:
                place = Place.HEAVY_WORKER
        raise Unavailable("the worker processes that check large values keep dying")
