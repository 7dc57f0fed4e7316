"""Keeps a run's time: strikes each fault when it is due, and says when the load may stop."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from math import inf

from msgspec.structs import replace

from stoker.bench.planning.layout import PlannedFault
from stoker.bench.runs import Course, Struck
from stoker.bench.users.load import Progress
from stoker.errors import StokerError

Say = Callable[[str], None]
Perform = Callable[[PlannedFault, float | None], Awaitable[list[str]]]
"""Does a fault, undoes it after the given real seconds, and names the victims."""
Recovery = Callable[[list[str]], Awaitable[None]]
"""Returns when these victims serve and vote again."""

_POLL_S = 0.1
_SAY_EVERY_S = 5.0


class Conductor:
    def __init__(
        self,
        course: Course,
        wall: Callable[[], float],
        progress: Callable[[], Sequence[Progress]],
        say: Say,
        recovery: Recovery | None = None,
    ) -> None:
        self._course = course
        self._wall = wall
        self._progress = progress
        self._say = say
        self._recovery = recovery
        self._awaited = 0
        """Deploys and recoveries that are under way. The run drains until they have ended."""

    async def conduct(
        self, planned_faults: Sequence[PlannedFault] = (), perform: Perform | None = None
    ) -> None:
        """Returns at the run's end. A `StokerError` from a callback ends it early, as invalid."""
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [
                    group.create_task(self._perform(s, perform)) for s in planned_faults if perform
                ]
                await self._watch()
                for task in tasks:
                    task.cancel()
        except* StokerError as failures:
            self._course.invalid += map(str, failures.exceptions)
        self._course.ended_at = self._wall()

    def cut_short(self) -> None:
        """End the window now, or else the drain. The report has the times as played."""
        course, job = self._course, self._course.job
        run, now_s = job.scenario.run, (self._wall() - course.epoch_at) * job.speed
        if now_s <= run.warmup_s:
            return self._say("the run goes on, since nothing has been measured yet")
        if now_s < run.window_end_s:
            run = replace(run, measure_s=now_s - run.warmup_s)
        else:
            run = replace(run, drain_s=now_s - run.window_end_s)
        course.job = replace(job, scenario=replace(job.scenario, run=run))

    async def _perform(self, planned_fault: PlannedFault, perform: Perform) -> None:
        course, fault = self._course, planned_fault.fault
        await asyncio.sleep(course.wall_at(fault.at_s) - self._wall())
        self._say(
            f"{fault.at_s:7.0f} s  {fault.do} {fault.target or ''} {' '.join(planned_fault.names)}"
        )
        struck = Struck(fault.do, self._wall(), inf, fault.target, planned_fault.names)
        if not fault.spares_processes:
            struck.models, struck.sandboxes = planned_fault.models, list(planned_fault.sandboxes)
        course.struck.append(struck)
        for_s = None if fault.for_s is None else fault.for_s / course.job.speed
        self._awaited += fault.do == "deploy"
        try:
            struck.victims = await perform(planned_fault, for_s)
        finally:
            most_s = inf if for_s is None or fault.do == "deploy" else for_s
            struck.ended_at = min(self._wall(), struck.began_at + most_s)
        self._awaited -= fault.do == "deploy"
        if self._recovery:
            self._awaited += 1
            await self._recovery(struck.victims)
            struck.recovered_at = self._wall()
            self._awaited -= 1

    async def _watch(self) -> None:
        course = self._course
        said_at, before_window, left_max = time.monotonic(), 0, 0.0
        while True:
            await asyncio.sleep(1.0 if course.job.sim else _POLL_S)
            now_s = (self._wall() - course.epoch_at) * course.job.speed
            run, parts = course.job.scenario.run, self._progress()
            course.live_sessions = max(course.live_sessions, sum(part.live for part in parts))
            admitted = sum(part.admitted for part in parts)
            course.admitted_sessions = max(course.admitted_sessions, admitted)
            course.stored_sessions = sum(part.stored for part in parts)
            course.errors = [error for part in parts for error in part.errors]
            awaited = sum(part.awaited for part in parts)
            if now_s < run.warmup_s:
                before_window = sum(part.answered for part in parts)
            elif now_s < run.window_end_s:
                left_max = run.unfinished_share * (
                    sum(part.asked for part in parts) - before_window
                )
            elif awaited < left_max and not self._awaited:
                return
            settled = all(part.settled for part in parts) and not self._awaited
            if settled or now_s >= run.window_end_s + run.drain_s:
                return
            if time.monotonic() - said_at >= _SAY_EVERY_S:
                said_at = time.monotonic()
                self._say(self._line(now_s, parts))

    def _line(self, now_s: float, parts: Sequence[Progress]) -> str:
        run = self._course.job.scenario.run
        phase = ("warming up", "measuring", "draining")[
            (now_s >= run.warmup_s) + (now_s >= run.window_end_s)
        ]
        answered = sum(part.answered for part in parts)
        return (
            f"{now_s:7.0f} s  {phase:<10}  {answered:,} turns answered, "
            f"{sum(part.asked for part in parts) - answered:,} outstanding, "
            f"{sum(part.refusals for part in parts):,} refusals"
        )
