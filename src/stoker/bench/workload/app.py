"""The workload as an ordinary Stoker app. Its agents write down each value that they are given."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any, NamedTuple

import stoker
from stoker.bench.kit import MODEL_POOL, RESTARTING_AGENT, ROOT_AGENT, Kit, agent_label
from stoker.bench.planning.work import SessionWork, StepWork, TurnWork
from stoker.bench.records import BIRTH, WHOLE, digest, step_id
from stoker.bench.workload.offers import offerable
from stoker.bench.workload.script import Actor, Task
from stoker.bench.workload.tools import ToolOrder, ToolOutcome, run_tool

_Body = Callable[..., Awaitable[ToolOutcome]]


class TurnAnswer(NamedTuple):
    turn: int
    text: str


class Workload:
    """`app` has one tool, or one method of `Workspace`, for each tool of the scenario."""

    def __init__(self, kit: Kit) -> None:
        self.kit = kit
        self.app = app = stoker.App("bench", tenants_share_import=True)
        self.model = app.model(MODEL_POOL)
        tools, shared = kit.setup.tools, kit.setup.shared
        self.tools = {
            name: app.tool(name=name, shared=shared)(self._as_offered(name, _tool(kit)))
            for name, stateful in tools
            if not stateful
        }
        self.spare_tools = [
            app.tool(name=name, shared=shared)(self._as_offered(name, _tool(kit)))
            for name in (f"spare_tool_{n}" for n in range(kit.setup.offered_tools))
        ]
        """They are offered beside the scenario's own, and never called."""
        methods = {
            _method_name(name): self._as_offered(name, _method(kit), is_method=True)
            for name, stateful in tools
            if stateful
        }
        self.workspace = app.stateful(shared=shared)(type("Workspace", (_Workspace,), methods))

        @app.agent
        async def developer(task: Task, sibling: str | None) -> str:
            agent = _Agent(self, task.session)
            agent.note(step_id(task.session.number, task.turn, task.index, BIRTH), 0)
            return await agent.develop(task, sibling)

        @app.agent(name=ROOT_AGENT)
        async def assistant(session: SessionWork, turn: TurnWork | None) -> None:
            planner = _Agent(self, session)
            while True:
                await planner.answer(turn or await stoker.receive(TurnWork))
                turn = None

        @app.agent(name=RESTARTING_AGENT)
        async def restarting_assistant(
            session: SessionWork, turn: TurnWork | None, chat: stoker.Chat | None = None
        ) -> None:
            planner = _Agent(self, session, chat)
            await planner.answer(turn or await stoker.receive(TurnWork))
            stoker.restart(session, None, planner.chat)

        self.developer = developer

    def labelled(self, agent: int) -> AbstractContextManager[None]:
        return stoker.label(agent_label(agent)) if self.kit.setup.labelled else nullcontext()

    def _as_offered(self, name: str, run: _Body, is_method: bool = False) -> _Body:
        return offerable(name, run, is_method) if self.kit.setup.offered_tools else run


class _Workspace:
    state: int
    place: str
    """Where the last call ran. A call anywhere else pays for the restore."""

    def __init__(self) -> None:
        self.state = 0
        self.place = ""


def _method_name(tool: str) -> str:
    """Tools may have any name, and methods may not."""
    return f"run_{tool}"


def _tool(kit: Kit) -> Callable[[ToolOrder], Awaitable[ToolOutcome]]:
    async def tool(order: ToolOrder) -> ToolOutcome:
        return (await run_tool(kit, order, stoker.step().instance))[0]

    return tool


def _method(kit: Kit) -> Callable[[_Workspace, ToolOrder], Awaitable[ToolOutcome]]:
    async def method(self: _Workspace, order: ToolOrder) -> ToolOutcome:
        step = stoker.step()
        place = f"{step.instance} {kit.life()}"
        if self.place not in ("", place):
            await asyncio.sleep(kit.setup.restore_s / kit.setup.speed)
        self.place = place
        outcome, self.state = await run_tool(kit, order, step.instance, self.state, step.fence + 1)
        return outcome

    return method


class _Agent(Actor):
    def __init__(
        self, workload: Workload, session: SessionWork, chat: stoker.Chat | None = None
    ) -> None:
        super().__init__(session, workload.kit.setup.bytes_per_token)
        if chat is not None:
            self._messages = []  # The chat has the shared text already.
        self._workload = workload
        self._incarnation = workload.kit.stamp()
        self.chat = workload.model.chat() if chat is None else chat
        self._workspace: Any = None
        self._offered: list[Any] = []
        self._tool_call: stoker.ToolCall | None = None
        """What the last reply asked for, until the chat has its result."""
        self._written = ""
        """That call's argument, until the tool has it."""

    async def answer(self, turn: TurnWork) -> None:
        self.note(step_id(turn.session, turn.index, 0, WHOLE), 0)
        with self._workload.labelled(0):
            stoker.emit(TurnAnswer(turn.index, await self.plan(turn)))

    def note(self, step: int, value: int, call: stoker.Future[Any] | None = None) -> None:
        timing = None if call is None else call.timing
        waited_s = timing.gated_s + timing.queued_s if timing else 0.0
        self._workload.kit.record_delivery(step, value, self._incarnation, waited_s)

    def steps_of(self, task: Task) -> Iterator[StepWork]:
        """The script is no part of the runtime's cost, so each step is dropped once taken."""
        steps = task.agent.steps
        steps.reverse()
        while steps:
            yield steps.pop()

    async def ask(self, step: int, messages: list[str], reset: bool) -> str:
        if reset:
            self.chat.truncate(0)
        if self.session.offered_tools:
            return await self._ask_with_tools(step, messages)
        call = self.chat.ask(*messages)
        reply = await call
        self.note(step, digest(reply), call)
        return reply

    async def _ask_with_tools(self, step: int, messages: list[str]) -> str:
        """A reply's text is its content, and then the argument of its tool call."""
        parts: list[Any] = messages
        if self._tool_call:
            parts = [self._tool_call.result(messages[0]), *messages[1:]]
        self._offered = self._offered or self._tools_to_offer()
        call: stoker.Future[stoker.Reply] = self.chat.reply(*parts, tools=self._offered)
        reply: stoker.Reply = await call
        self._tool_call = asked = next(iter(reply.tool_calls), None)
        self._written = str(asked.args["text"]) if asked else ""
        self.note(step, digest(reply.content + (asked.arguments if asked else "")), call)
        return reply.content + self._written

    def _tools_to_offer(self) -> list[Any]:
        workload, names = self._workload, self.session.tools
        own = [self._callable(name, name not in workload.tools) for name in names]
        return own + workload.spare_tools[: max(0, self.session.offered_tools - len(own))]

    def _callable(self, tool: str, stateful: bool) -> Any:
        if not stateful:
            return self._workload.tools[tool]
        self._workspace = self._workspace or self._workload.workspace()
        return getattr(self._workspace, _method_name(tool))

    async def use(self, tool: str, stateful: bool, order: ToolOrder) -> str:
        call: stoker.Future[ToolOutcome]
        if self._workload.kit.setup.offered_tools:
            written, self._written = self._written, ""
            order.input = order.input.removesuffix(written)  # The tool joins them again.
            call = self._callable(tool, stateful)(written, order)
        else:
            call = self._callable(tool, stateful)(order)
        outcome: ToolOutcome = await call
        self.note(outcome.step, digest(outcome.text, outcome.stamp), call)
        return outcome.text

    async def delegate(self, tasks: list[Task]) -> list[str]:
        calls: dict[int | None, stoker.Future[str]] = {}
        for task in tasks:
            with self._workload.labelled(task.index):
                call = self._workload.developer(task, calls.get(task.agent.depends_on))
            task.agent.steps = []  # The child has its own copy, so the planner need not keep one.
            whole = step_id(self.session.number, task.turn, task.index, WHOLE)
            call.add_done_callback(partial(self._note_result, whole))
            calls[task.index] = call
        return await asyncio.gather(*calls.values())

    def _note_result(self, step: int, call: "asyncio.Future[str]") -> None:
        if not call.cancelled() and call.exception() is None:
            self.note(step, digest(call.result()))
