"""A worker process, which runs agents for its host.

It holds nothing that its host cannot make again by a replay, so it may be killed at any time.
"""

import mmap
import os
import socket
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from time import perf_counter, thread_time
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from stoker.errors import BadRequest, StokerError, Unavailable
from stoker.host.execution import wire
from stoker.host.execution.budget import MeteredPlayback, TooHeavy
from stoker.host.execution.changes import Reporter
from stoker.host.execution.fairness import SHARED_SLICE_S, FairQueue, SessionQueue
from stoker.host.execution.interface import NO_END, AgentParked, AgentRan, AgentTask, StartAgent
from stoker.host.execution.pipe import PipeToHost
from stoker.host.execution.playback import Playback
from stoker.observe.garbage import collections
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.workflow.calls import SLOW_REPLAY_S, Awaited, MessagesDropped, Parked, Program, strayed
from stoker.workflow.replay import watchdog
from stoker.workflow.replay.loop import run_watched

_QUICKLY_CHECKED_BYTES_MAX = 256 << 10
_FED = Entry("", 0, 0, OutcomeStatus.OK, b"", 0.0)
"""Takes the place of each entry that a run has had."""


_Texts = defaultdict[int, list[bytes]]
"""The messages of the chats that a run is given, by their place."""


class Apps(NamedTuple):
    programs: dict[str, Program]
    """The app of each version."""
    error: str
    """Why a version may be missing."""


class _HostedRun:
    """One run, with what the host has already had of it."""

    __slots__ = ("_begin", "_replay_s", "_reporter", "_worker", "playback")

    def __init__(
        self, worker: "AgentWorker", begin: wire.BeginRun, program: Program, texts: _Texts
    ) -> None:
        self._worker, self._begin, self._replay_s = worker, begin, 0.0
        send = self._send_unless_seen if begin.events_seen else worker.send
        self._reporter = Reporter(begin.job, begin.keep_messages, send)
        start = begin.start._replace(args=begin.args)
        if begin.keep_messages:
            given = enumerate(start.chats)
            start = start._replace(chats=(*(replace(it, messages=texts[n]) for n, it in given),))
        order = StartAgent(AgentTask(start, begin.version), [], begin.replaying)
        queue = worker.queue.hold(start.tenant, start.uid)
        kind = Playback if worker.place is wire.WorkerKind.HEAVY else MeteredPlayback
        self.playback = kind(order, program, queue, self._on_ran, self._on_parked)
        self.playback.replay_count, self.playback.forks = begin.replay_count, self._reporter.forks

    def advance(self) -> bool:
        playback = self.playback
        self._worker.pulse(self._begin.job, fed := playback.fed)
        if not 0 < fed < playback.replay_count:  # Its first steps may import a framework.
            return playback.advance()
        began_s = thread_time()
        has_more = playback.advance()
        self._replay_s += thread_time() - began_s
        if playback.fed == playback.replay_count and self._replay_s > SLOW_REPLAY_S:
            self._worker.send(wire.ReplaySlow(self._begin.job, self._replay_s))
        return has_more

    def extend(self, order: wire.Extend) -> None:
        self._worker.pulse(order.job, self.playback.fed)
        start = self.playback.task.start._replace(trial=order.trial, decided=order.decided)
        self.playback.extend(start, order.replay_count)
        if order.replay_count != NO_END and (ran := self.playback.restate()):
            self._worker.send(wire.Extended(order.job, ran.unread, ran.returned, ran.restarting))

    def close(self) -> None:
        self._worker.pulse(self._begin.job)
        self.playback.close()
        del self.playback, self._reporter

    def _on_ran(self, ran: AgentRan) -> None:
        playback, begin = self.playback, self._begin
        self._reporter.report(ran)
        if ran.entry is not None:
            playback.journal[playback.fed - 1] = _FED
        if playback.events != begin.events_seen:
            return
        if begin.keep_messages:
            self._reporter.start_afresh()
        if playback.calls_made != begin.calls_seen:
            how = f"it had made {begin.calls_seen} calls, but makes {playback.calls_made} on replay"
            playback.halted = True
            self._on_parked(AgentParked(playback.task, strayed(begin.start.name, how)))

    def _send_unless_seen(self, part: wire.RanPart) -> None:
        if self.playback.events > self._begin.events_seen:
            self._worker.send(part)

    def _on_parked(self, parked: AgentParked) -> None:
        job, send = self._begin.job, self._worker.send
        match reason := parked.reason:
            case TooHeavy():
                send(wire.RunTooHeavy(job))
            case MessagesDropped():
                send(wire.NeedsMessages(job))
            case _:
                send(wire.RunHalted(job, wire.text(reason), type(reason).__name__))


class AgentWorker:
    def __init__(
        self, connection: socket.socket, slot: mmap.mmap, place: wire.WorkerKind, apps: Apps
    ) -> None:
        self.place = place
        self.queue = FairQueue(perf_counter, lambda: None, SHARED_SLICE_S)
        self._pipe = PipeToHost(connection, self._obey, _end)
        self.send: Callable[[wire.Report], None] = self._pipe.send
        self._slot = slot
        self._programs, self._load_error = apps
        self._pid = os.getpid()
        self._jobs: dict[int, _HostedRun] = {}
        self._texts = _Texts(list)
        self._pulses = self._orders = self._orders_done = 0
        self._at = 0, 0

    def serve(self, *chores: Iterator[float]) -> NoReturn:
        """Serve until the host closes the connection. Each chore gives the least time until its
        next turn. A worker that has no work makes no garbage, so it never wakes for one."""
        watchdog.WATCHDOG.start(is_signalled=True)
        watchdog.WATCHDOG.on_progress = lambda: self.pulse(*self._at)
        due_s = dict.fromkeys((collections(self._jobs.__len__), *chores), 0.0)
        soonest_s, queue = 0.0, self.queue
        while True:
            if (now := perf_counter()) >= soonest_s:
                due_s |= {each: now + next(each) for each, at_s in due_s.items() if now >= at_s}
                soonest_s = min(due_s.values())
                self.pulse()
            self._pipe.exchange(may_wait=not queue)
            queue.run_slice()  # The host acts on one slice's calls while this runs the next.
            if not queue:
                self._orders_done = self._orders
            self.pulse()

    def pulse(self, job: int = 0, fed: int = 0) -> None:
        self._pulses += 1
        self._at = job, fed
        wire.SLOT.pack_into(self._slot, 0, self._pulses, self._orders_done, job, fed, self._pid)

    def _obey(self, order: wire.Order) -> None:
        self._orders += 1
        if type(order) is wire.Feed:  # Nearly all are, and `match` is slow.
            if (job := self._jobs.get(order.job)) is not None:
                self._feed(job, order)
            return
        match order:
            case wire.BeginRun():
                self._begin(order)
            case wire.ChatText():
                self._texts[order.place] += order.messages
            case wire.Extend():
                if (job := self._jobs.get(order.job)) is not None:
                    self.queue.add(job.playback.queue, partial(job.extend, order))
            case wire.StopJob():
                if (job := self._jobs.pop(order.job, None)) is not None:
                    job.playback.halted = True
                    self.queue.add(job.playback.queue, job.close)
                    self.queue.release(job.playback.queue)
            case wire.CheckArgs():
                queue = self.queue.hold(order.tenant, f"check {order.job}")
                self._add_check(queue, order, partial(self._check_args, order))
                self.queue.release(queue)
            case wire.CheckMessage():
                if (job := self._jobs.get(order.run)) is None:
                    self.send(wire.NotHere(order.job))
                else:
                    check = partial(self._check_message, job, order)
                    self._add_check(job.playback.queue, order, check)
            case wire.ListAwaited():
                job = self._jobs.get(order.run)
                awaited = job.playback.awaited_calls() if job else Awaited()
                self.send(wire.Checked(order.job, awaited=awaited))

    def _feed(self, job: _HostedRun, feed: wire.Feed) -> None:
        playback = job.playback
        if feed.more:
            self.queue.add(playback.queue, partial(self.send, wire.FetchJournal(feed.job)))
        for entry in feed.entries:
            entry.state = b""  # Snapshots stay on the host. This shows where one would go.
            playback.journal.append(entry)
            self.queue.add(playback.queue, job.advance)

    def _missing(self, version: str) -> str:
        return (
            f"a worker process could not load version {version!r} of the app, which its host "
            f"runs: {self._load_error}. Restart the host, or put the app's files back"
        )

    def _begin(self, begin: wire.BeginRun) -> None:
        texts, self._texts = self._texts, _Texts(list)
        if (program := self._programs.get(begin.version)) is None:
            self.send(wire.RunHalted(begin.job, self._missing(begin.version)))
            return
        job = self._jobs[begin.job] = _HostedRun(self, begin, program, texts)
        self.queue.add(job.playback.queue, job.advance)

    def _check_args(self, order: wire.CheckArgs) -> None:
        if order.version not in self._programs:
            raise Unavailable(self._missing(order.version))
        self._programs[order.version].check_args(order.agent, order.value)

    def _check_message(self, job: _HostedRun, order: wire.CheckMessage) -> None:
        if job.playback.run is None or job.playback.halted:
            raise Parked
        job.playback.program.check_message(job.playback.run, order.index, order.value)

    def _add_check(
        self,
        queue: SessionQueue,
        order: wire.CheckArgs | wire.CheckMessage,
        check: Callable[[], None],
    ) -> None:
        large = len(order.value) > _QUICKLY_CHECKED_BYTES_MAX
        self.queue.add(queue, lambda: self.send(self._verdict(order.job, check, large)))

    def _verdict(self, job: int, check: Callable[[], None], large: bool) -> wire.Report:
        self.pulse(job)
        try:
            if run_watched(check, large):
                return wire.Checked(job)
        except StokerError as error:
            return wire.Checked(job, error.code, wire.text(error))
        except Parked:
            return wire.NotHere(job)
        too_slow = f"checking the value against its type took over {watchdog.BLOCKING_S_MAX} s"
        return wire.Checked(job, BadRequest.code, too_slow)


def _end() -> NoReturn:
    os._exit(0)  # Unwinding its runs would only run users' code for nothing.
