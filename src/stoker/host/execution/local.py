"""Runs every agent on the host's own loop, and reads no clock but the loop's. For simulations."""

import asyncio
from collections import Counter
from collections.abc import Callable, Mapping

from stoker.host.execution.fairness import SessionQueue
from stoker.host.execution.interface import (
    NO_END,
    AgentTask,
    ExtendAgent,
    FeedAgent,
    OnEvent,
    StartAgent,
    StopAgent,
)
from stoker.host.execution.playback import Playback
from stoker.host.execution.slices import Slices
from stoker.workflow.calls import Awaited, Program


class LocalExecutor(Slices):
    """Implements `interface.Executor`."""

    ready = True

    def __init__(
        self, programs: Mapping[str, Program], on_event: OnEvent, counters: Counter[str]
    ) -> None:
        super().__init__(asyncio.get_running_loop().time)
        self._programs, self._on_event, self._counters = programs, on_event, counters
        self._runs: dict[AgentTask, Playback] = {}
        self._to_unwind: dict[Callable[[], None], None] = {}

    def start(self, order: StartAgent) -> None:
        task, emit = order.task, self._on_event
        queue = self._queue.hold(task.start.tenant, task.start.uid)
        run = self._runs[task] = Playback(order, self._programs[task.version], queue, emit, emit)
        if order.journal and not order.is_open:
            self._counters["entries_replayed"] += len(order.journal)
        self._queue.add(queue, run.advance)

    def feed(self, order: FeedAgent) -> None:
        run = self._runs[order.task]
        run.journal.append(order.entry)
        self._queue.add(run.queue, run.advance)

    def extend(self, order: ExtendAgent) -> None:
        run = self._runs[order.task]
        run.extend(order.task.start, order.replay_count)
        if order.replay_count != NO_END:
            self._queue.add(run.queue, lambda: (ran := run.restate()) and self._on_event(ran))

    def stop(self, order: StopAgent) -> None:
        self._drop(self._runs.pop(order.task))

    def warnings(self) -> list[str]:
        return []

    def worker_orders(self) -> dict[int, int]:
        return {}

    def is_behind(self) -> bool:
        return False

    async def check_args(self, tenant: str, version: str, agent: str, args: bytes) -> None:
        self._programs[version].check_args(agent, args)

    async def check_message(self, task: AgentTask, index: int, value: bytes) -> None:
        if (run := self._runs.get(task)) is not None and run.run is not None and not run.halted:
            run.program.check_message(run.run, index, value)

    async def awaited_calls(self, task: AgentTask) -> Awaited:
        return run.awaited_calls() if (run := self._runs.get(task)) is not None else Awaited()

    async def run(self) -> None:
        try:
            await self._run_slices()
        finally:
            for unwind in self._to_unwind:  # The garbage collector must not be the one to do it.
                unwind()
            for run in self._runs.values():
                run.close()

    def _drop(self, run: Playback) -> None:
        run.halted = True
        if run.run is not None and run.run.ended is None:
            self._unwind_later(run.queue, run.close)
        self._queue.release(run.queue)

    def _unwind_later(self, queue: SessionQueue, unwind: Callable[[], None]) -> None:
        def work() -> None:
            del self._to_unwind[unwind]
            unwind()

        self._to_unwind[unwind] = None
        self._queue.add(queue, work)
