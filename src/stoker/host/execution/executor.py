"""Runs agents for the host's core: in worker processes, or on its loop if it may trust them."""

import asyncio
import faulthandler
import signal
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from functools import partial

from stoker.errors import BadRequest, Unavailable, error_for
from stoker.host.execution import wire
from stoker.host.execution.budget import MeteredPlayback, TooHeavy
from stoker.host.execution.interface import (
    AgentParked,
    AgentTask,
    Executor,
    FeedAgent,
    OnEvent,
    StartAgent,
    StopAgent,
)
from stoker.host.execution.local import LocalExecutor
from stoker.host.execution.playback import Playback
from stoker.host.execution.pool import WorkerPool, WorkerSpec
from stoker.host.execution.process import Loss
from stoker.host.execution.remote import LOSSES_MAX, RemoteCheck, RemoteRun, place_for
from stoker.host.execution.slices import Slices
from stoker.host.execution.trust import STEPS_A_RUN_MAX, Trust
from stoker.host.execution.wire import Place
from stoker.workflow.calls import Blocking, Program
from stoker.workflow.replay.loop import run_watched
from stoker.workflow.replay.watchdog import WATCHDOG

__all__ = ["WorkerSpec", "open_executor"]

LOOP_STEP_S = 0.05
"""A step on the host's loop is interrupted after this long."""
LOOP_BYTES_MAX = 256 << 10
"""Decoding is one call, which nothing interrupts."""
STUCK_CPU_S = 15.0
RETURN_ENTRIES_MAX = 128
RETURN_SHARE = 0.1
"""A run comes to the loop by a replay in one piece. Those take this share of the time at most."""
_CHECK_TRIES_MAX = 20


def open_executor(
    programs: Mapping[str, Program],
    on_event: OnEvent,
    counters: Counter[str],
    workers: WorkerSpec | None = None,
) -> Executor:
    """`programs` is by version. A simulation has no `workers`."""
    if workers is None:
        return LocalExecutor(programs, on_event, counters)
    return AgentExecutor(programs, on_event, counters, workers)


class AgentExecutor(Slices):
    """Implements `interface.Executor`."""

    def __init__(
        self,
        programs: Mapping[str, Program],
        on_event: OnEvent,
        counters: Counter[str],
        workers: WorkerSpec,
    ) -> None:
        super().__init__(time.perf_counter)  # uvloop's clock is too coarse for a slice.
        self._programs, self._on_event, self._counters = programs, on_event, counters
        self.trust = Trust(self._loop.time, workers.trust_agents)
        self.pool = WorkerPool(workers, self.trust, counters, self.run_slice)
        self._runs: dict[AgentTask, Playback | RemoteRun] = {}
        self._next_return_s = 0.0

    @property
    def ready(self) -> bool:
        return self.pool.ready

    def start(self, order: StartAgent) -> None:
        task, start, journal = order.task, order.task.start, order.journal
        if journal:
            self._counters["entries_replayed"] += len(journal)
        queue = self._queue.hold(start.tenant, start.uid)
        run = MeteredPlayback(
            order, self._programs[task.version], queue, self._on_event, self._on_parked
        )
        small = max(map(len, [start.args, *(entry.value for entry in journal)])) <= LOOP_BYTES_MAX
        if self.trust.is_heavy(start):
            self._to_worker(run, Place.HEAVY)
        elif small and not order.recovered and self._is_trusted(task):
            self._runs[task] = run
            self._queue.add(queue, run.advance)
        else:
            self._to_worker(run, place_for(start.args))

    def feed(self, order: FeedAgent) -> None:
        run, entry, trust = self._runs[order.task], order.entry, self.trust
        trust.steps += 1
        if isinstance(run, RemoteRun):
            run.feed(entry)
            return
        run.journal.append(entry)
        suspect = trust.suspects and run.task.start.tenant in trust.suspects
        if (suspect or len(entry.value) > LOOP_BYTES_MAX) and not run.halted:
            self._to_worker(run, place_for(entry.value))
        else:
            self._queue.add(run.queue, run.advance)

    def stop(self, order: StopAgent) -> None:
        run = self._runs.pop(order.task)
        if isinstance(run, RemoteRun):
            run.halt()
            self._queue.release(run.queue)
        else:
            self._drop(run)

    def run_slice(self) -> None:
        self.pool.flush()
        super().run_slice()

    def _serve(self, bulk: bool) -> None:
        WATCHDOG.budget_s = LOOP_STEP_S
        try:
            self._queue.run_slice(bulk)
        finally:
            WATCHDOG.budget_s = None

    async def run(self) -> None:
        faulthandler.register(signal.SIGVTALRM, 2, chain=True)
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self.pool.run())
                group.create_task(self._run_slices())
                while True:
                    if self.trust.enabled:  # The kernel ends a host that sticks in a call into C.
                        signal.setitimer(signal.ITIMER_VIRTUAL, STUCK_CPU_S)
                    await asyncio.sleep(1)
                    self.trust.tick()
        finally:
            signal.setitimer(signal.ITIMER_VIRTUAL, 0)
            for run in self._runs.values():
                if isinstance(run, Playback):
                    run.close()

    # Moves

    def _is_trusted(self, task: AgentTask) -> bool:
        return self.trust.allows_loop(task.start.tenant, task.version, task.start.name)

    def _on_parked(self, parked: AgentParked) -> None:
        run, start = self._runs[parked.task], parked.task.start
        assert isinstance(run, Playback)
        if isinstance(parked.reason, Blocking | TooHeavy):
            self.trust.add_incident(start.tenant, start.name, WATCHDOG.charged_s)
            self.trust.remember_heavy(start)
            self._to_worker(run, Place.HEAVY)
            for other in list(self._runs.values()):  # The rest leave when they are next fed.
                theirs = other.task.start.tenant == start.tenant and not other.halted
                if theirs and isinstance(other, Playback) and other.owed:
                    self._to_worker(other, Place.ORDINARY)
        else:
            self._on_event(parked)

    def _to_worker(self, run: Playback, place: Place) -> RemoteRun:
        run.halted = True
        remote = RemoteRun(run, place, self.pool, self._queue, self._on_event, self._on_rest)
        self._runs[run.task] = remote
        if run.run is not None:
            self._counters["agents_moved"] += 1
            self._unwind_later(run.queue, partial(remote.mirror.unwind, run.run))
        return remote

    def _on_rest(self, remote: RemoteRun) -> None:
        """It has taken a new step in its worker, and waits for its next entry."""
        task, journal = remote.task, remote.journal
        if remote.new_steps <= STEPS_A_RUN_MAX:
            self.trust.add_step(task)
        if remote.may_return and len(journal) <= RETURN_ENTRIES_MAX and self._is_trusted(task):
            size = len(task.start.args) + sum(len(entry.value) for entry in journal)
            if size <= 2 * LOOP_BYTES_MAX and (began_s := self._clock()) > self._next_return_s:
                self._to_loop(remote)
                self._next_return_s = began_s + (self._clock() - began_s) / RETURN_SHARE

    def _to_loop(self, remote: RemoteRun) -> None:
        task, mirror = remote.task, remote.mirror
        order, program = StartAgent(task, remote.journal, True), self._programs[task.version]
        run = MeteredPlayback(order, program, remote.queue, _ignore, _ignore)
        agent = run.run = program.begin(task.start)
        undo = mirror.lend(agent)
        until_s = self._clock() + LOOP_STEP_S
        while run.advance() and self._clock() < until_s:
            pass
        if run.owed or run.calls_made != remote.calls_made:
            remote.may_return = False
            run.close()
            undo()
            return
        mirror.give_up()
        remote.halt()
        run.on_ran, run.on_parked = self._on_event, self._on_parked
        self._runs[task] = run
        self._counters["agents_trusted"] += 1

    # Checks

    async def check_args(self, tenant: str, version: str, agent: str, args: bytes) -> None:
        program = self._programs[version]
        if agent not in program.agent_names():
            return program.check_args(agent, args)
        here = len(args) <= LOOP_BYTES_MAX and self.trust.allows_loop(tenant, version, agent)
        if here and self._check_here(tenant, agent, partial(program.check_args, agent, args)):
            return

        async def attempt(place: Place) -> wire.Report | Loss:
            return await RemoteCheck(self.pool, tenant, agent).run(
                self.pool.choose(tenant, agent, place),
                lambda job: wire.CheckArgs(job, tenant, version, agent, args),
            )

        await _check(attempt, place_for(args))

    async def check_message(self, task: AgentTask, index: int, value: bytes) -> None:
        """Only the run knows the message's type."""
        tenant, agent = task.start.tenant, task.start.name

        async def attempt(place: Place) -> wire.Report | Loss:
            if (run := self._runs.get(task)) is None or run.halted:
                return wire.Checked(0)
            if isinstance(run, Playback):
                if run.run is None:
                    return wire.Checked(0)
                check = partial(run.program.check_message, run.run, index, value)
                here = len(value) <= LOOP_BYTES_MAX and tenant not in self.trust.suspects
                if here and self._check_here(tenant, agent, check):
                    return wire.Checked(0)
                run = self._to_worker(run, place)
            if (worker := await run.reach(place)) is None:
                return Loss.BYSTANDER
            return await RemoteCheck(self.pool, tenant, agent).run(
                worker, partial(wire.CheckMessage, run=run.number, index=index, value=value)
            )

        await _check(attempt, place_for(value))

    def _check_here(self, tenant: str, agent: str, check: Callable[[], None]) -> bool:
        """False if a validator, which is users' code, had to be interrupted."""
        WATCHDOG.budget_s = LOOP_STEP_S
        try:
            if not (ended := run_watched(check)):
                self.trust.add_incident(tenant, agent, WATCHDOG.charged_s)
            return ended
        finally:
            WATCHDOG.budget_s = None


def _ignore(event: object) -> None:
    pass


async def _check(attempt: Callable[[Place], Awaitable[wire.Report | Loss]], place: Place) -> None:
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
            place, deaths = Place.HEAVY, deaths + (outcome is Loss.RUNNING)
            if deaths == LOSSES_MAX:
                raise BadRequest("checking the value against its type crashed its process")
    raise Unavailable("the worker processes that check values keep failing: see the host's log")
