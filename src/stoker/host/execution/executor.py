"""Runs agents for the host's core, in worker processes, where nothing that they do can harm it."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import cast

from stoker.errors import BadRequest, Unavailable, error_for
from stoker.host.execution import wire
from stoker.host.execution.forker import AgentForker
from stoker.host.execution.incidents import Incidents
from stoker.host.execution.interface import (
    AgentTask,
    Executor,
    ExtendAgent,
    FeedAgent,
    OnEvent,
    StartAgent,
    StopAgent,
)
from stoker.host.execution.local import LocalExecutor
from stoker.host.execution.outline import Outline
from stoker.host.execution.pool import AgentWorkerPool
from stoker.host.execution.process import Loss
from stoker.host.execution.remote import LOSSES_MAX, RemoteCheck, RemoteRun, place_for
from stoker.host.execution.slices import Slices
from stoker.host.execution.wire import WorkerKind
from stoker.workflow.calls import Awaited, Program

_CHECK_TRIES_MAX = 20


def open_executor(
    programs: Mapping[str, Outline],
    on_event: OnEvent,
    counters: Counter[str],
    workers: AgentForker | None = None,
) -> Executor:
    """`programs` is by version. A simulation has no `workers`, and gives whole programs."""
    if workers is None:
        return LocalExecutor(cast(Mapping[str, Program], programs), on_event, counters)
    return AgentExecutor(programs, on_event, counters, workers)


class AgentExecutor(Slices):
    """Implements `interface.Executor`."""

    def __init__(
        self,
        programs: Mapping[str, Outline],
        on_event: OnEvent,
        counters: Counter[str],
        workers: AgentForker,
    ) -> None:
        super().__init__(time.perf_counter, time.thread_time)  # uvloop's clock is too coarse.
        self._programs, self._on_event, self._counters = programs, on_event, counters
        self.incidents = Incidents(self._loop.time)
        self.pool = AgentWorkerPool(workers, self.incidents, counters, self.run_slice)
        self._runs: dict[AgentTask, RemoteRun] = {}

    @property
    def ready(self) -> bool:
        return self.pool.ready

    def start(self, order: StartAgent) -> None:
        start = order.task.start
        if order.journal and not order.is_open:
            self._counters["entries_replayed"] += len(order.journal)
        program = self._programs[order.task.version]
        heavy = program.is_heavy(start.name) or self.incidents.is_heavy(start)
        place = WorkerKind.HEAVY if heavy else place_for(start.args)
        self._runs[order.task] = RemoteRun(order, place, self.pool, self._queue, self._on_event)

    def feed(self, order: FeedAgent) -> None:
        self._runs[order.task].feed(order.entry)

    def extend(self, order: ExtendAgent) -> None:
        self._runs[order.task].extend(order.replay_count)

    def stop(self, order: StopAgent) -> None:
        run = self._runs.pop(order.task)
        run.halt()
        self._queue.release(run.queue)

    def run_slice(self) -> None:
        self.pool.flush()
        super().run_slice()

    def warnings(self) -> list[str]:
        return self.incidents.warnings()

    def worker_orders(self) -> dict[int, int]:
        return {pid: each.orders for each in self.pool.workers if (pid := each.pid)}

    def is_behind(self) -> bool:
        ordinary = (each for each in self.pool.workers if each.place is WorkerKind.ORDINARY)
        return sum(each.is_behind() for each in ordinary) > 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self.pool.run())
            group.create_task(self._run_slices())
            while True:
                await asyncio.sleep(1)
                self.incidents.expire()

    async def check_args(self, tenant: str, version: str, agent: str, args: bytes) -> None:
        async def attempt(place: WorkerKind) -> wire.Report | Loss:
            return await RemoteCheck(self.pool, tenant, agent).run(
                self.pool.choose(tenant, agent, place),
                lambda job: wire.CheckArgs(job, tenant, version, agent, args),
            )

        await _check(attempt, place_for(args))

    async def check_message(self, task: AgentTask, index: int, value: bytes) -> None:
        """Only the run knows the message's type."""
        tenant, agent = task.start.tenant, task.start.name

        async def attempt(place: WorkerKind) -> wire.Report | Loss:
            if (run := self._runs.get(task)) is None or run.halted:
                return wire.Checked(0)
            if (worker := await run.reach(place)) is None:
                return Loss.BYSTANDER
            return await RemoteCheck(self.pool, tenant, agent).run(
                worker, partial(wire.CheckMessage, run=run.number, index=index, value=value)
            )

        await _check(attempt, place_for(value))

    async def awaited_calls(self, task: AgentTask) -> Awaited:
        if (run := self._runs.get(task)) is None or run.halted or run.worker is None:
            return Awaited()
        check = RemoteCheck(self.pool, run.tenant, run.agent)
        answer = await check.run(run.worker, partial(wire.ListAwaited, run=run.number))
        return answer.awaited if isinstance(answer, wire.Checked) else Awaited()


async def _check(
    attempt: Callable[[WorkerKind], Awaitable[wire.Report | Loss]], place: WorkerKind
) -> None:
    deaths = 0
    for _ in range(_CHECK_TRIES_MAX):
        outcome = await attempt(place)
        if isinstance(outcome, wire.Checked):
            if outcome.error_code:
                raise error_for(outcome.error_code, outcome.error)
            return
        if outcome is Loss.STUCK:
            raise BadRequest("checking the value against its type did not end")
        if outcome in (Loss.RUNNING, Loss.INTERRUPTED):
            place, deaths = WorkerKind.HEAVY, deaths + (outcome is Loss.RUNNING)
            if deaths == LOSSES_MAX:
                raise BadRequest("checking the value against its type crashed its process")
    raise Unavailable("the worker processes that check values keep failing: see the host's log")
