"""A host for one session, in memory, that can lose each agent after every entry and replay it."""

from __future__ import annotations

import asyncio
import inspect
import sys
import time
import warnings
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import nullcontext, suppress
from contextvars import ContextVar
from copy import copy
from dataclasses import replace
from functools import cached_property, wraps
from math import inf
from types import ModuleType
from typing import Any

import msgspec

from stoker.errors import BadRequest, NotFound, TooLarge
from stoker.limits import OPEN_QUESTIONS_MAX
from stoker.protocol.outcomes import (
    CANCEL_INDEX,
    Entry,
    OutcomeStatus,
    Result,
    Retry,
    Timing,
    failed,
)
from stoker.protocol.outputs import split_output
from stoker.testing.clock import SkippingLoop
from stoker.testing.guard import (
    ConcurrentCalls,
    RehearsedGuard,
    noting_globals,
    without_tools_globals,
)
from stoker.testing.isolation import Isolation
from stoker.testing.later import much_later
from stoker.testing.objects import Objects
from stoker.testing.scripts import ModelRequest, ScriptedModels
from stoker.testing.sharing import ToolsGlobals, refuse_open_connections
from stoker.workflow.app import App
from stoker.workflow.calls import (
    SLOW_REPLAY_S,
    AgentFailed,
    Call,
    CallKind,
    GivenChat,
    Parked,
    RunEnded,
    RunStart,
    slow_replay,
)
from stoker.workflow.checkpoints import Checkpoint, checkpoint_in, is_rewind
from stoker.workflow.decisions import add_decision
from stoker.workflow.files import CALL_FILES
from stoker.workflow.objects.guard import stepwise
from stoker.workflow.objects.lifecycle import forget_classes
from stoker.workflow.replay.futures import describe_call
from stoker.workflow.replay.run import WorkflowRun
from stoker.workflow.showing import SINK
from stoker.workflow.tooling import Step, result_of, running

EPOCH = 1_800_000_000.0
"""The wall time at which every rehearsal starts."""
ENTRIES_MAX = 100_000

_CANCELLED = Result(OutcomeStatus.CANCELLED, b"null", Timing())
_BLOCKED_S = ContextVar[list[float]]("stoker.blocked_s")
"""For how long the running attempt has held the loop, whose clock stands still meanwhile."""


class RehearsedAgent:
    """One agent, with its journal and the calls that are out."""

    def __init__(
        self, host: RehearsalHost, start: RunStart, on_end: Callable[[RunEnded], None]
    ) -> None:
        self._host, self._start, self._on_end = host, start, on_end
        self.out: dict[int, Call] = {}
        self.children: dict[int, RehearsedAgent] = {}
        self.tasks: dict[int, asyncio.Task[None]] = {}
        self._withdrawn: set[int] = set()
        self._journal: list[Entry] = []
        self._decided: dict[int, bytes] = {}
        self.run = host.app.begin(start)
        self.ended: RunEnded | None = None
        self.label = ""
        self._turns, self._replay_s = 0, 0.0

    def begin(self) -> None:
        with self._host.tools_globals.unchanged_by(self._start.name):
            self.run.start(replaying=False)
        self._act()

    def commit(self, index: int, result: Result) -> None:
        if self.ended is not None or not (index == CANCEL_INDEX or index in self.out):
            return
        self._host.count_entry()
        call = self.out.pop(index, None)
        if index in self.tasks and index in self._withdrawn:  # Its body has swallowed that.
            result = _CANCELLED
        mark = 0 if call is None else call.fingerprint
        if call is not None and result.state_version:
            self._host.saved[_object_of(call, self._start.agent)] = result
        self._host.questions.pop((self, index), None)
        self.children.pop(index, None)
        self.tasks.pop(index, None)
        entry = Entry(
            self._start.agent, index, mark, result.status, result.value, self._host.wall(),
            result.timing, result.state, result.state_version, result.finish_reason,
        )  # fmt: skip
        self._journal.append(entry)
        with self._host.tools_globals.unchanged_by(self._start.name):
            began_s = time.thread_time()
            self.run.feed(entry, replaying=False)
            self._note_step(time.thread_time() - began_s, call)
        self._act()

    def _note_step(self, took_s: float, call: Call | None) -> None:
        """A replay takes as long as the steps did. The first turn's may import a framework."""
        self._turns += call is not None and call.kind is CallKind.RECEIVE
        if self._turns > 1 and self._replay_s <= SLOW_REPLAY_S:
            self._replay_s += took_s
            if self._replay_s > SLOW_REPLAY_S:
                warnings.warn(slow_replay(self._start.name, self._replay_s), stacklevel=1)

    def stop(self) -> None:
        self.commit(CANCEL_INDEX, _CANCELLED)

    def _act(self) -> None:
        if (
            (bug := self.run.ending.bug)
            and self._host.has_rested
            and not self.run.ending.cancel_stands
        ):
            (parked := AgentFailed(self._start.name, bug)).add_note(parked.failure.traceback)
            raise parked
        fresh, cancels = [call.index for call in self.run.calls], list(self.run.cancels)
        self.out.update((call.index, call) for call in self.run.calls)
        if self.run.decided is not None:
            add_decision(self._decided, *self.run.decided)
        if self._host.crash:
            with much_later():
                self._replay()
        self.run.calls.clear()
        self.run.cancels.clear()
        self._withdrawn.update(cancels)
        for index in cancels:
            self._host.questions.pop((self, index), None)
        for index in fresh:
            self._dispatch(self.out[index])
        for index in cancels:
            if index in self.children:
                self._host.soon(self.children[index].stop)
            elif self.out[index].kind is not CallKind.EMIT:
                if index in self.tasks:
                    self.tasks[index].cancel()
                self._host.soon(self.commit, index, _CANCELLED)
        if (ended := self.run.ended) is not None:
            self._finish(ended)

    def _replay(self) -> None:
        start = self._start._replace(decided=(*self._decided.items(),))
        before, self.run = self.run, self._host.app.begin(start)
        first = _doings(self.out, before)
        before.close()
        self.run.start(replaying=True)
        for entry in self._journal:
            self.run.feed(entry, replaying=True)
        answered = {entry.index for entry in self._journal}
        out = {call.index: call for call in self.run.calls if call.index not in answered}
        again = _doings(out, self.run)
        if first != again:
            raise Parked(
                f"the agent {self._start.name} is not deterministic. At first it went on to "
                f"{[text for text, _ in first]}, but on replay to {[text for text, _ in again]}"
            )
        self.out = out

    def _dispatch(self, call: Call) -> None:
        host, key = self._host, f"{self._start.agent}.{call.index}"
        if call.kind is CallKind.AGENT:
            start = self._start.of_child(call)

            def on_end(ended: RunEnded) -> None:
                host.soon(self.commit, call.index, Result(ended.status, ended.value, Timing()))

            self.children[call.index] = RehearsedAgent(host, start, on_end)
            self.children[call.index].label = call.label or self.label
            host.soon(self.children[call.index].begin)
        elif call.kind is CallKind.QUESTION and len(host.questions) >= OPEN_QUESTIONS_MAX:
            message = f"a session may have {OPEN_QUESTIONS_MAX} open questions"
            host.soon(self.commit, call.index, failed("TooLarge", message))
        elif call.kind in (CallKind.EMIT, CallKind.QUESTION):
            host.events.append(msgspec.json.decode(split_output(call.args)[0]))
            if call.kind is CallKind.QUESTION:
                host.questions[self, call.index] = len(host.events)
            else:
                host.soon(self.commit, call.index, Result(OutcomeStatus.OK, b"null", Timing()))
        elif call.kind is not CallKind.RECEIVE:
            # The step outlives the run that made it.
            lasting = msgspec.structs.replace(call, chat=copy(call.chat), object=copy(call.object))
            self.tasks[call.index] = task = host.spawn(self._perform(lasting, key))
            if is_rewind(call):
                host.rewinds[task] = checkpoint_in(call)
                task.add_done_callback(host.rewinds.pop)
        if call.kind in (CallKind.AGENT, CallKind.MODEL, CallKind.TOOL, CallKind.METHOD):
            host.calls.append(call.name)

    async def _perform(self, call: Call, key: str) -> None:
        host, name = self._host, _object_of(call, self._start.agent)

        def show(text: str) -> None:
            label = call.label or self.label
            host.shown[label] = host.shown.get(label, "") + text

        SINK.set(show)
        async with host.turns[name] if call.lent else nullcontext():
            if call.lent and call.object and (saved := host.saved.get(name)):
                call.object.state, call.object.state_version = saved.state, saved.state_version
            try:
                result = await host.perform(call, key)
            except asyncio.CancelledError as error:  # Perhaps the tool has cancelled its own task.
                if call.index in self._withdrawn:
                    raise
                result = result_of(error)
            self.commit(call.index, result)

    def waits(self) -> Iterator[CallKind]:
        """What it and its descendants wait for."""
        for index, call in self.out.items():
            yield from self.children[index].waits() if index in self.children else [call.kind]

    def _finish(self, ended: RunEnded) -> None:
        self._host.objects.end(self._start.agent, ended.objects)
        if ended.status is not OutcomeStatus.RESTARTED:
            self.ended = ended
            self._on_end(ended)
            return
        self._host.count_entry()
        chats = tuple(GivenChat.of(each.key, each.state.transcript) for each in ended.chats)
        self._start = self._start._replace(
            args=ended.value, at=self._host.wall(), first_index=ended.next_index, chats=chats
        )
        self._journal, self._decided, self.run = [], {}, self._host.app.begin(self._start)
        self._turns, self._replay_s = 0, 0.0
        self._host.soon(self.begin)

    def close(self) -> None:
        self.run.close()
        self.out.clear()
        for child in self.children.values():
            child.close()


def _object_of(call: Call, agent: str) -> str | None:
    return "{}#{}".format(*call.lent or (agent, call.object.number)) if call.object else None


def _doings(out: dict[int, Call], run: WorkflowRun) -> list[tuple[str, object]]:
    doings: list[tuple[str, object]] = [
        (f"{describe_call(call.kind, call.name)} {_excerpt(call)}", (index, call.fingerprint))
        for index, call in out.items()
    ]
    if (ended := run.ended) is not None:
        # A failure's traceback may hold addresses, and nothing is decided by it.
        value = b"" if ended.status is OutcomeStatus.FAILED else ended.value
        doings.append((f"end {ended.status.name} {value[:80].decode(errors='ignore')}", value))
    return doings


def _excerpt(call: Call) -> str:
    data = call.args if call.chat is None else call.chat.transcript.messages[-1]
    return data[:80].decode(errors="ignore")


def _off_the_loop(function: Callable[..., Any]) -> Callable[..., Any]:
    """A plain `def` finds no event loop running, as on a sandbox, so it can run its own."""
    if inspect.iscoroutinefunction(function):
        return function

    @wraps(function)
    def call(*args: Any, **kwargs: Any) -> Any:
        loop = asyncio.get_running_loop()
        asyncio._set_running_loop(None)
        try:
            return function(*args, **kwargs)
        finally:
            asyncio._set_running_loop(loop)

    return call


def _timed(function: Callable[..., Any]) -> Callable[..., Any]:
    if not inspect.iscoroutinefunction(function):
        return function

    @wraps(function)
    async def call(*args: Any, **kwargs: Any) -> Any:
        blocked_s = _BLOCKED_S.get([])
        return await stepwise(
            function(*args, **kwargs),
            lambda: blocked_s.append(-time.monotonic()),
            lambda: blocked_s.append(time.monotonic()),
        )

    return call


class RehearsalHost:
    """What the agents of a session share: the clock, the models, the tools and the records."""

    def __init__(
        self,
        loop: SkippingLoop,
        app: App,
        models: ScriptedModels,
        tools: Mapping[str, Callable[..., Any]],
        crash: bool,
        may_remember: Collection[str],
    ) -> None:
        self.app, self.crash = app, crash
        self.events: list[Any] = []
        self.shown: dict[str, str] = {}
        self.calls: list[str] = []
        self.questions: dict[tuple[RehearsedAgent, int], int] = {}
        """The number of each open one's event, by its agent and its call's index."""
        self.saved: dict[str | None, Result] = {}
        self.turns: defaultdict[str | None, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.rewinds: dict[asyncio.Task[None], Checkpoint] = {}
        self.changed = asyncio.Event()
        self.error: BaseException | None = None
        self.queued = 0
        self.has_rested = False
        """The session has waited for its client, so a bug parks it."""
        self._loop, self._models, self._entries = loop, models, 0
        self._stubs, self._concurrent = set(tools), ConcurrentCalls()
        self._isolation, self._may_remember = Isolation(), may_remember
        self.objects = Objects(crash, self._isolation)
        forget_classes()
        if unknown := sorted(tools.keys() - app.routines.keys()):
            raise KeyError(f"{app.name} has no tool or method named {unknown[0]!r}")
        real = (each.function for name, each in app.routines.items() if name not in tools)
        self.tools_globals = ToolsGlobals(real, may_remember)
        self._routines = {
            name: replace(
                routine, function=tools.get(name) or _timed(_off_the_loop(routine.function))
            )
            for name, routine in app.routines.items()
        }

    @cached_property
    def _objects_modules(self) -> set[ModuleType]:
        lists = {each.lifecycle().imported for each in self._routines.values() if each.cls}
        return {module for imported in lists for module in imported.modules.values()}

    def wall(self) -> float:
        return EPOCH + self._loop.time()

    def count_entry(self) -> None:
        self._entries += 1
        if self._entries > ENTRIES_MAX:
            raise AssertionError(f"the session took {ENTRIES_MAX:,} steps and still goes on")

    def soon(self, action: Callable[..., None], *args: Any) -> None:
        async def act() -> None:
            self.queued -= 1
            action(*args)

        self.queued += 1
        self.spawn(act())

    def spawn(self, coroutine: Any) -> asyncio.Task[None]:
        task = self._loop.create_task(coroutine)
        task.add_done_callback(self._task_ended)
        return task

    def _task_ended(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            error = task.exception()
            self.error = self.error or error
        self.changed.set()

    async def perform(self, call: Call, key: str) -> Result:
        if call.kind is CallKind.SLEEP:
            await asyncio.sleep(call.at - self.wall())
            return Result(OutcomeStatus.OK, b"null", Timing())
        if call.kind is CallKind.DROP:
            return await self._drop(checkpoint_in(call))
        for attempt in range(1, call.retries + 2):
            began = self._loop.time()
            _BLOCKED_S.set(blocked_s := list[float]())
            with suppress(TimeoutError):
                async with asyncio.timeout(call.timeout_s) as limit:
                    result = await self._attempt(call, key, attempt)
            is_debugged = sys.gettrace() is not None
            if limit.expired() or (sum(blocked_s) > (call.timeout_s or inf) and not is_debugged):
                result = failed("Timeout", f"it took over {call.timeout_s} s", Retry.COUNTED)
            result.timing = Timing("rehearsal", 0.0, self._loop.time() - began, attempts=attempt)
            if result.retry is Retry.NEVER:
                break
        return result

    async def _drop(self, checkpoint: Checkpoint) -> Result:
        while users := [task for task, wanted in self.rewinds.items() if wanted == checkpoint]:
            await asyncio.wait(users)
        try:
            self.objects.drop(checkpoint)
        except NotFound as error:
            return result_of(error)
        return Result(OutcomeStatus.OK, b"null", Timing())

    async def _attempt(self, call: Call, key: str, attempt: int) -> Result:
        if call.chat is not None:
            return await self._ask(call, call.chat.transcript.messages[:])
        CALL_FILES.set(files := await self.objects.files_for(call))
        try:
            result = await self._run(call, key, attempt)
            if result.status is OutcomeStatus.OK and files.saved:
                await self.objects.keep(files.saved)
            return result
        except TooLarge as error:
            return result_of(error)
        finally:
            files.end()

    async def _ask(self, call: Call, held: list[bytes]) -> Result:
        try:
            messages = [*map(msgspec.json.decode, await self.objects.fill(held))]
        except (BadRequest, NotFound, TooLarge) as error:
            return result_of(error)
        request = ModelRequest(call.name, messages, msgspec.json.decode(call.args))
        return await self._models.answer(request)

    async def _run(self, call: Call, key: str, attempt: int) -> Result:
        routine, target = self._routines[call.name], call.object
        name = _object_of(call, key.rpartition(".")[0])
        advice: list[str] = []

        async def guarded() -> Any:
            imported = routine.lifecycle().imported
            guard = RehearsedGuard(imported, is_alone, routine.seeded)  # It lists a test's patches.
            jars = () if routine.shared else [jar for jar, _ in imported.jars.values()]
            if not routine.shared:
                refuse_open_connections(imported, self._may_remember)
                guard.watch_private_state(self._may_remember)
            with guard, self._isolation.of_a_call(jars):
                result = await guard.follow(self.objects.call(routine, call, step))
                advice.extend(() if routine.shared else guard.empty_caches())
                return result

        try:
            step = Step(key, "rehearsal", "rehearsal", attempt, name)
            with running(step), self._loop.running_a_tool(), self._concurrent.join() as is_alone:
                if target is None:
                    value = await noting_globals(routine.call(call.args), self._objects_modules)
                    return Result(OutcomeStatus.OK, value, Timing())
                if call.name in self._stubs or hasattr(routine.cls, "restore"):
                    return await self.objects.call(routine, call, step)
                result: Result = await without_tools_globals(guarded())
                return result
        except Parked:
            raise
        except asyncio.CancelledError as error:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            return result_of(error)
        except (Exception, SystemExit) as error:
            return result_of(error)
        finally:
            for line in advice:
                warnings.warn(line, stacklevel=1)
