"""A worker process: it runs the agents that are too heavy for its host's loop.

It holds nothing that its host cannot make again by a replay, so it may be killed at any time.
"""

import gc
import mmap
import os
import select
import socket
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from stoker.errors import BadRequest, StokerError, Unavailable
from stoker.host.execution import wire
from stoker.host.execution.budget import STEP_S, LightBudget, Place
from stoker.host.execution.fairness import FairQueue, SessionQueue
from stoker.host.execution.interface import AgentParked, AgentRan, AgentTask, StartAgent
from stoker.host.execution.mirror import Reporter
from stoker.host.execution.playback import Playback, check_in_time
from stoker.workflow.calls import Blocking, Parked, Program
from stoker.workflow.replay import watchdog
from stoker.workflow.replay.watchdog import WATCHDOG

IDLE_PULSE_S = 0.2


class Apps(NamedTuple):
    programs: dict[str, Program]
    """By version."""
    error: str
    """Why a version may be missing."""


class _Job:
    """One run, with what the host has already had of it."""

    def __init__(self, worker: "Worker", number: int, begin: wire.Begin, program: Program) -> None:
        self._worker, self._number, self._begin = worker, number, begin
        self._reporter = Reporter()
        self.program = program
        order = StartAgent(AgentTask(begin.start, begin.version), [], begin.replaying)
        queue = worker.queue.hold(begin.start.tenant, begin.start.uid)
        self.playback = Playback(order, program, queue, self._report, worker.budget, self._give_up)
        self.playback.replay_count = begin.replay_count

    def advance(self) -> bool:
        self._worker.pulse(self._number, self.playback.fed)
        if (budget := self._worker.budget) is not None:
            WATCHDOG.budget_s = budget.step_s(self._begin.start.name)
        return self.playback.advance()

    def close(self) -> None:
        self._worker.pulse(self._number)
        if self.playback.run is not None:
            self.playback.run.close()
        del self.playback

    def _report(self, event: AgentRan | AgentParked) -> None:
        if isinstance(event, AgentParked):
            self._worker.halt(self._number, event.reason)
            return
        playback, begin = self.playback, self._begin
        reports = list(self._reporter.reports(event))
        if event.entry is not None:
            event.entry.value = b""
        if playback.events > begin.events_seen:
            self._worker.send(self._number, reports)
        elif playback.events == begin.events_seen:
            self._reporter.start_afresh()
            if playback.calls_made != begin.calls_seen:
                playback.halted = True
                reason = (
                    f"the agent {begin.start.name} strayed from its journal: it had made "
                    f"{begin.calls_seen} calls, but makes {playback.calls_made} when replayed. "
                    "An agent must take time, chance and outside data from Stoker or from a tool"
                )
                self._worker.halt(self._number, Parked(reason))

    def _give_up(self, task: AgentTask, place: Place) -> None:
        self._worker.send(self._number, [(wire.TooHeavy(), 0)])


class Worker:
    def __init__(
        self, connection: socket.socket, slot: mmap.mmap, place: Place, apps: Apps
    ) -> None:
        self.queue = FairQueue(time.perf_counter, lambda: None)
        self.budget = LightBudget() if place is Place.LIGHT_WORKER else None
        self._connection, self._slot = connection, slot
        self._programs, self._load_error = apps
        self._pid = os.getpid()
        self._jobs: dict[int, _Job] = {}
        self._output = bytearray()
        self._pulses = 0

    def serve(self) -> None:
        """Until the host closes the connection."""
        while True:
            wait_s = 0.0 if self.queue else IDLE_PULSE_S
            while select.select([self._connection], [], [], wait_s)[0]:
                size, number = wire.HEADER.unpack(self._read(wire.HEADER.size))
                self._obey(number, wire.decode_order(self._read(size)))
                self.pulse()
                wait_s = 0.0
            gc.disable()  # A collection must not be charged to an agent.
            self.queue.run_slice()
            self.pulse()
            gc.enable()
            self._flush()

    def pulse(self, job: int = 0, fed: int = 0) -> None:
        self._pulses += 1
        working = bool(job or self.queue)
        wire.SLOT.pack_into(self._slot, 0, self._pulses, working, job, fed, self._pid)

    def send(self, job: int, reports: Iterable[tuple[wire.Report, int]]) -> None:
        frame: list[wire.Report] = []
        frame_bytes = 0
        for report, size in reports:
            if frame_bytes > wire.FRAME_BYTES:
                wire.add_frame(self._output, job, frame)
                frame, frame_bytes = [], 0
            frame.append(report)
            frame_bytes += size
        wire.add_frame(self._output, job, frame)

    def halt(self, job: int, reason: Parked) -> None:
        self.send(job, [(wire.Halted(wire.text(reason), isinstance(reason, Blocking)), 0)])

    def _flush(self) -> None:
        if self._output:
            self._connection.sendall(self._output)
            self._output = bytearray()

    def _read(self, size: int) -> bytearray:
        data = bytearray(size)
        rest = memoryview(data)
        while rest:
            if not (count := self._connection.recv_into(rest)):
                raise ConnectionResetError
            rest = rest[count:]
        return data

    def _obey(self, number: int, order: wire.Order) -> None:
        match order:
            case wire.Feed(entry):
                if (job := self._jobs.get(number)) is not None:
                    entry.state = b""  # Snapshots stay on the host. This shows where one would go.
                    job.playback.journal.append(entry)
                    self.queue.add(job.playback.queue, job.advance)
            case wire.Begin():
                self._begin(number, order)
            case wire.Stop():
                if (job := self._jobs.pop(number, None)) is not None:
                    job.playback.halted = True
                    self.queue.add(job.playback.queue, job.close)
                    self.queue.release(job.playback.queue)
            case wire.CheckArgs():
                queue = self.queue.hold(order.tenant, f"check {number}")
                self._add_check(queue, number, order.args, partial(self._check_args, order))
                self.queue.release(queue)
            case wire.CheckMessage():
                if (job := self._jobs.get(order.run)) is None:
                    self.send(number, [(wire.Checked(), 0)])
                else:
                    check = partial(self._check_message, job, order)
                    self._add_check(job.playback.queue, number, order.value, check)

    def _missing(self, version: str) -> str:
        return (
            f"a worker process could not load version {version!r} of the app, which its host "
            f"runs: {self._load_error}. Restart the host, or put the app's files back"
        )

    def _begin(self, number: int, begin: wire.Begin) -> None:
        if (program := self._programs.get(begin.version)) is None:
            self.halt(number, Parked(self._missing(begin.version)))
            return
        job = self._jobs[number] = _Job(self, number, begin, program)
        self.queue.add(job.playback.queue, job.advance)

    def _check_args(self, order: wire.CheckArgs) -> None:
        if order.version not in self._programs:
            raise Unavailable(self._missing(order.version))
        self._programs[order.version].check_args(order.agent, order.args)

    def _check_message(self, job: _Job, order: wire.CheckMessage) -> None:
        if job.playback.run is None or job.playback.halted:
            raise Parked
        job.program.check_message(job.playback.run, order.index, order.value)

    def _add_check(
        self, queue: SessionQueue, number: int, value: bytes, check: Callable[[], None]
    ) -> None:
        def work() -> None:
            self.pulse(number)
            self.send(number, [(self._verdict(value, check), 0)])

        self.queue.add(queue, work)

    def _verdict(self, value: bytes, check: Callable[[], None]) -> wire.Report:
        budget = self.budget
        if budget is not None and budget.place_for("", "", value) is not budget.place:
            return wire.TooHeavy()
        WATCHDOG.budget_s = None if budget is None else STEP_S
        try:
            if check_in_time(check):
                return wire.Checked()
        except StokerError as error:
            return wire.Checked(error.code, wire.text(error))
        except Parked:  # The message's run has halted here, and may go on in a heavy worker.
            return wire.Checked() if budget is None else wire.TooHeavy()
        if budget is not None:
            return wire.TooHeavy()
        too_slow = f"checking the value against its type took over {watchdog.BLOCKING_S_MAX} s"
        return wire.Checked(BadRequest.code, too_slow)
