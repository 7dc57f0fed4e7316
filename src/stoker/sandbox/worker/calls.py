"""A worker's process: runs the calls that its node sends."""

import asyncio
import faulthandler
import gc
import mmap
import os
import signal
import socket
import tempfile
import threading
from collections.abc import Coroutine
from contextlib import suppress
from contextvars import Context, copy_context
from functools import partial
from math import inf
from typing import Any, NamedTuple, NoReturn

from stoker.errors import ConfigError, StokerError
from stoker.net.commit_tick import CommitTick
from stoker.protocol.outcomes import OK, Retry, failed
from stoker.protocol.steps import Invoke
from stoker.sandbox.execution import execute
from stoker.sandbox.killing.lease import WorkerLease
from stoker.sandbox.pipe import (
    GRACE_S,
    SLOT_BYTES,
    AppBroken,
    BeginCall,
    CallEnded,
    ObjectGone,
    Prepared,
    Received,
    Saving,
    Shown,
    StopCall,
    Stopped,
    ToolPipe,
    ToWorker,
    Unstoppable,
)
from stoker.sandbox.worker import chance, children, quiet, scopes, sigterm
from stoker.sandbox.worker.attempts import ATTEMPT
from stoker.sandbox.worker.catalog import Import, catalog
from stoker.sandbox.worker.cycles import CycleCollector
from stoker.sandbox.worker.files import flush_files, flush_streams, flush_unclosed
from stoker.sandbox.worker.offloop import OffLoop
from stoker.sandbox.worker.pace import PacedLoop
from stoker.sandbox.worker.scopes import UNOWNED, Scope, ScopedCoroutine
from stoker.sandbox.worker.settings import SharedSettings
from stoker.workflow.app import App
from stoker.workflow.objects.commons import share_process
from stoker.workflow.objects.graph.layouts import ABSENT
from stoker.workflow.objects.lifecycle import advice, claim_process
from stoker.workflow.rules import EXACT_RULES
from stoker.workflow.tooling import close_object, find_routine

TIDY_S = 0.1
"""How long a worker that is about to be killed lets an object's tasks clean up."""
SETTLE_TURNS = 3
"""Turns of the loop for what a finished call has set going to end, such as closing a socket."""
LINGER_S = 4.0
"""For at least this long a finished call's scope is kept, in case its `StopCall` is on the way."""
TEND_S = 0.4
GRACE_TURNS = 20
"""A shared worker counts its grace in this many timers. So the busier its loop, the longer."""


class NodeLink(NamedTuple):
    """A worker's connections to its node. Only a shared worker has a slot."""

    node: socket.socket
    slot: memoryview | None


class _CallServer:
    def __init__(self, app: App, loop: PacedLoop, link: NodeLink, off_loop: OffLoop) -> None:
        self._off_loop = off_loop
        self._app, self._loop, self._pid = app, loop, os.getpid()
        self._slot = link.slot or memoryview(bytearray(SLOT_BYTES)).cast("Q")
        self._only = None if link.slot else Scope(1)
        self._has_the_imports_seeds = True
        self._renewals = chance.renewals_of_the_seeded() if link.slot else None
        """A shared worker finds them now, before its objects make generators of their own."""
        self._baseline = quiet.Baseline()
        self._keeps: str | None = None
        """If the object outlives its failures: the package of its class."""
        self._of_body: quiet.NewWork | None = None
        """Set once an object that outlives its failures is ready for a call."""
        self._objects: dict[str, Any] = {}
        self._of_objects: dict[str, Scope] = {}
        self._contexts: dict[str, Context] = {}
        self._of_calls: dict[int, Scope] = {}
        self._lingering: tuple[dict[int, Scope], dict[int, Scope]] = ({}, {})
        self._failures: list[tuple[CallEnded, Scope]] = []
        self._collector = CycleCollector() if link.slot else None
        self._tend_at = self._unlinger_at = 0.0 if link.slot else inf
        self._graces: dict[tuple[int | None, str | None], asyncio.TimerHandle] = {}
        self._background: set[asyncio.Task[None]] = set()
        self.pipe: ToolPipe[ToWorker] = ToolPipe(link.node, ToWorker, self._receive, _die)
        scopes.install(self._slot)
        self._own_context = copy_context()
        self._settings = SharedSettings()

    def _tend(self, now: float) -> None:
        """Calls bring this about, and no timer, so that an idle worker never wakes."""
        self._tend_at = now + TEND_S
        if now > self._unlinger_at:
            self._lingering, self._unlinger_at = ({}, self._lingering[0]), now + LINGER_S
        if self._collector:
            self._loop.call_soon(self._collector.tend, self._loop.calls, context=self._own_context)

    def _receive(self, message: ToWorker) -> None:
        if isinstance(message, BeginCall):
            self._begin(message)
        elif isinstance(message, StopCall):
            self._stop(message)
        else:
            scope = self._of_objects.get(message.object)
            self._start_ending(scope, None, message.object)

    def _begin(self, begin: BeginCall) -> None:
        work, number = begin.run.work, begin.number
        assert isinstance(work, Invoke)
        if begin.acknowledge:
            self.pipe.send(Received(number))
            self.pipe.flush()
        if work.target is None:
            scope = self._of_calls[number] = self._only or Scope(number)
        elif (kept := self._of_objects.get(work.target.object)) is None:
            scope = self._of_objects[work.target.object] = self._only or Scope(number)
        else:
            scope = kept
        scope.number = number
        if self._has_the_imports_seeds and not 0 < work.rules < EXACT_RULES:
            self._forget_seeds(work)
        context = self._context_for(work, scope)
        if begin.keeps:
            cls = find_routine(self._app, work.name, work.version).cls
            self._keeps = cls.__module__.partition(".")[0]
            self._off_loop.allow_interrupts()
            self._of_body = self._of_body and context.run(quiet.NewWork, scope, self._keeps)
        if begin.temporary:
            os.environ["TMPDIR"] = tempfile.tempdir = begin.temporary
        self._loop.calls += 1
        call: ScopedCoroutine[None] = ScopedCoroutine(self._call(begin, scope), self._slot, number)
        scope.task = asyncio.Task(call, loop=self._loop, name="call", context=context)

    def _forget_seeds(self, work: Invoke) -> None:
        """A plain class keeps them, since it is refused if it draws from such a generator."""
        with suppress(StokerError):  # The call reports a name that the app lacks.
            routine = find_routine(self._app, work.name, work.version)
            if work.target is None or hasattr(routine.cls, "restore"):
                self._has_the_imports_seeds = False
                for renew in self._renewals or chance.renewals_of_the_seeded():
                    renew()

    def _context_for(self, work: Invoke, scope: Scope) -> Context:
        """An object that keeps its process keeps its context variables too."""
        if work.target is None:
            return scopes.new_context(scope)
        held = self._objects.get(name := work.target.object)
        if held is None or held.instance is ABSENT or 0 < work.rules < EXACT_RULES:
            self._contexts[name] = scopes.new_context(scope)
        return self._contexts[name]

    async def _call(self, begin: BeginCall, scope: Scope) -> None:
        began_at, left = self._loop.time(), ""
        if began_at > self._tend_at:
            self._tend(began_at)
        if not scope.stopping:
            scope.cancellable = True
            try:
                result = await execute(
                    self._app,
                    self._objects,
                    begin.run,
                    begin.prepare,
                    self._prepared,
                    partial(self._saving, scope),
                    begin.saved,
                    partial(self._show, begin.number),
                    begin.directory,
                )
            except BaseException as error:
                # A `GeneratorExit` from an awaited task closes `execute`, and is raised here.
                result = failed(type(error).__name__, "", Retry.COUNTED)
            scope.cancellable = False
            if self._of_body and result.status is not OK and os.getpid() == self._pid:
                with suppress(asyncio.CancelledError):  # The tool may have cancelled its own task.
                    await self._end_failed(self._of_body)
            if self._only:
                left = await self._leftovers(scope)
                if not (left or self._of_objects) and (setting := self._settings.changed()):
                    left = f"a changed {setting}"
                if not left and result.status is not OK and self._baseline.has_helpers:
                    left = "whatever it gave to the threads and processes of the app's import"
            elif result.status is not OK and _is_stateless(begin) and not scope.stopping:
                scope.raised = True
                self._time_again(scope)
                with suppress(asyncio.CancelledError):  # The tool may have cancelled its own task.
                    await quiet.cancel_orphans(scope, TIDY_S)
            elif scope.work or scope.spawned:
                left = "something"
        scope.untimed = False
        if begin.directory and not begin.keeps:
            flush_unclosed()
        flush_files()
        self._finish(begin.number, scope)
        if scope.stopping:
            return
        ended = CallEnded(begin.number, result, left)
        if self._only and self._of_objects:
            ended.advice, ended.intact = tuple(advice()), self._of_body is not None
            flush_streams()  # The worker may be killed as soon as its node has the result.
        if scope.raised:
            if not self._failures:
                self._start_background(self._report_failures())
            self._lingering[0][begin.number] = scope
            self._failures.append((ended, scope))
        elif hold_s := self._loop.hold_s(began_at):
            self._loop.call_later(hold_s, self.pipe.send, ended)
        else:
            self.pipe.send(ended)
            if self._only:
                self.pipe.flush()  # No other result can join it, so it waits for no further turn.

    async def _end_failed(self, started: quiet.NewWork) -> None:
        """The call is undone if what it has started does not end in time."""
        ATTEMPT.set(None)  # Killing takes a thread, which is not the call's.
        try:
            async with asyncio.timeout(GRACE_S):
                await started.end()
        except TimeoutError:
            self._of_body = None

    async def _report_failures(self) -> None:
        """The node stops a call that has left something, as if it had timed out. Calls that fail
        together are examined together, since that takes a look at every connection."""
        for _ in range(SETTLE_TURNS):
            await asyncio.sleep(0)
        failures, self._failures = self._failures, []
        untidy = self._baseline.untidy([scope for _, scope in failures])
        for (ended, _), left in zip(failures, untidy, strict=True):
            self.pipe.send(CallEnded(ended.number, ended.result, "something" if left else ""))

    def _prepared(self, object_id: str) -> None:
        if self._keeps:
            self._of_body = quiet.NewWork(self._of_objects[object_id], self._keeps)
        self._start_timeout(self._of_objects[object_id].number)

    def _show(self, number: int, text: str) -> None:
        if os.getpid() != self._pid:
            return
        if threading.current_thread() is not threading.main_thread():
            self._loop.call_soon_threadsafe(self._show, number, text, context=self._own_context)
            return
        self.pipe.send(Shown(number, text))
        self.pipe.flush()  # The call may block the loop.

    def _start_timeout(self, number: int) -> None:
        self.pipe.send(Prepared(number))
        self.pipe.flush()  # The call may block the loop, and its timeout starts with this.

    def _saving(self, scope: Scope) -> None:
        if os.getpid() == self._pid:  # Not in a copy that the call has forked.
            scope.untimed = True
            self.pipe.send(Saving(scope.number))
            self.pipe.flush()

    def _time_again(self, scope: Scope) -> None:
        """The app's code is about to run again."""
        if scope.untimed:
            scope.untimed = False
            self._start_timeout(scope.number)

    async def _leftovers(self, scope: Scope) -> str:
        if os.getpid() != self._pid:
            os._exit(0)  # The tool forked, and this copy has returned as well.
        for _ in range(SETTLE_TURNS):
            if not (left := self._baseline.excess(scope)):
                break
            self._time_again(scope)
            with suppress(asyncio.CancelledError):  # The tool may have cancelled its own task.
                await asyncio.sleep(0)
        return left

    def _finish(self, number: int, scope: Scope) -> None:
        scope.task = None
        self._loop.calls -= 1
        stateless_and_shared = self._of_calls.pop(number, None) and not self._only
        if stateless_and_shared and not scope.stopping:
            scope.keeps_children = False
            if scope.work or scope.spawned or scope.timers or scope.forked:
                self._lingering[0][number] = scope
                UNOWNED.children += scope.children
                scope.children = []
                children.prune(UNOWNED.children)

    def _stop(self, stop: StopCall) -> None:
        number, (newer, older) = stop.number, self._lingering
        if stop.object is not None:
            scope = self._of_objects[stop.object]
        else:
            found = self._of_calls.get(number) or newer.get(number) or older.get(number)
            scope = found or Scope(number)
        scope.stopping = True
        if scope.task and scope.cancellable:
            scope.task.cancel()
        if stop.keeps and self._of_body:
            self._start_background(self._end_body(scope, number, self._of_body))
        else:
            self._start_ending(scope, number, stop.object)

    async def _end_body(self, scope: Scope, number: int, started: quiet.NewWork) -> None:
        if scope.task:
            await asyncio.wait([scope.task])
        await started.end()
        scope.stopping = False
        self.pipe.send(Stopped(number, intact=True))

    def _start_ending(self, scope: Scope | None, number: int | None, object_id: str | None) -> None:
        """With no number, it is an idle object that ends."""
        self._start_background(self._end(scope, number, object_id))
        if not self._only:
            self._count_grace(number, object_id, GRACE_TURNS)

    def _count_grace(self, number: int | None, object_id: str | None, turns: int) -> None:
        if not turns:
            return self.pipe.send(Unstoppable(number, object_id))
        self._graces[number, object_id] = self._loop.call_later(
            GRACE_S / GRACE_TURNS,
            partial(self._count_grace, number, object_id, turns - 1),
            context=self._own_context,
        )

    def _start_background(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.Task(work, loop=self._loop, context=self._own_context.copy())
        self._background.add(task)
        task.add_done_callback(self._background.discard)

    async def _end(self, scope: Scope | None, number: int | None, object_id: str | None) -> None:
        if scope:
            if scope.task:
                await asyncio.wait([scope.task])
            await close_object(self._objects.get(object_id or ""))
            if not self._only:
                await quiet.end(scope, stateful=object_id is not None)
            elif scope.work or scope.children:
                await asyncio.wait([asyncio.Task(quiet.cancel(scope))], timeout=TIDY_S)
        if object_id is not None:
            self._of_objects.pop(object_id, None)
            self._objects.pop(object_id, None)
            self._contexts.pop(object_id, None)
            if self._only:
                gc.collect()  # Its finalizers may have files to delete.
        if grace := self._graces.pop((number, object_id), None):
            grace.cancel()
        self.pipe.send(ObjectGone(object_id or "") if number is None else Stopped(number))


def _is_stateless(begin: BeginCall) -> bool:
    return isinstance(begin.run.work, Invoke) and begin.run.work.target is None


def _die() -> NoReturn:
    """The node is gone. Where there are no kernel kill switches, this is what ends the group."""
    os.killpg(0, signal.SIGKILL)
    os._exit(1)


async def _start(
    app: App | ConfigError, loop: PacedLoop, link: NodeLink, imported: Import, runner: OffLoop
) -> None:
    worker = _CallServer(
        App("unloadable") if isinstance(app, ConfigError) else app, loop, link, runner
    )
    await worker.pipe.open()
    hello = AppBroken(str(app)) if isinstance(app, ConfigError) else catalog(app, imported)
    worker.pipe.send(hello)


def become_worker(shared: bool, descriptors: list[int]) -> NodeLink:
    """The descriptors are the pipe, the slot if `shared`, and the lease watchdog's two if it is
    stateful."""
    sigterm.disregard()
    faulthandler.enable()
    node, slot = socket.socket(fileno=descriptors.pop(0)), None
    node.set_inheritable(False)
    if shared:
        slot = memoryview(mmap.mmap(descriptors[0], SLOT_BYTES)).cast("Q")
        os.close(descriptors.pop(0))
        share_process(quiet.deferred)
    elif descriptors:
        claim_process(children.living)
    children.enter_worker(shared, WorkerLease(*descriptors) if descriptors else None)
    return NodeLink(node, slot)


def serve(app: App | ConfigError, tick_s: float, link: NodeLink, imported: Import) -> None:
    """Be a worker for the rest of this process's life."""
    runner = OffLoop(loop := PacedLoop(CommitTick(tick_s), link.slot))
    if isinstance(app, App):
        runner.adopt(app)
    runner.run(_start(app, loop, link, imported, runner))
