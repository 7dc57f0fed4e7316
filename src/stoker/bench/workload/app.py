"""The workload as an ordinary Stoker app. Its agents write down each value that they are given."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any, NamedTuple

import stoker
from stoker.bench.kit import MODEL_POOL, RESTARTING_AGENT, ROOT_AGENT, Kit, agent_label
from stoker.bench.planning.work import SessionWork, StepWork, TurnWork
from stoker.bench.records import BIRTH, DELIVERIES, WHOLE, RowAppender, digest, step_id
from stoker.bench.workload.frameworks import FRAMEWORKS, Conversation, Framework
from stoker.bench.workload.routines import Routines
from stoker.bench.workload.script import Actor, Task
from stoker.bench.workload.tools import ToolOrder, ToolOutcome
from stoker.standins.generation import arguments_of


class TurnAnswer(NamedTuple):
    turn: int
    text: str


class Workload:
    def __init__(self, kit: Kit) -> None:
        self.kit = kit
        self.app = app = stoker.App("bench", tenants_share_import=True)
        self.model = app.model(MODEL_POOL)
        self.routines = Routines(app, kit)

        @app.agent
        async def developer(task: Task, sibling: str | None) -> str:
            return await _Agent(self, task.session).develop(task, sibling)

        @app.agent
        async def heir(task: Task, sibling: str | None, chat: stoker.Chat) -> str:
            return await _Agent(self, task.session, chat).develop(task, sibling)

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

        self._developer, self._heir = developer, heir
        self._in_frameworks = {each: self._declare(*each) for each in kit.setup.frameworks}
        if self._in_frameworks:
            kit.recorder.deliveries = RowAppender(kit.setup.records, DELIVERIES)

    def call_agent(self, task: Task, sibling: Any, chat: stoker.Chat) -> stoker.Future[str]:
        session = task.session
        with self.labelled(task.index):
            if session.style == "children":
                return self._heir(task, sibling, chat)
            agent = self._in_frameworks.get((session.style, session.offered_tools), self._developer)
            return agent(task, sibling)

    def labelled(self, agent: int) -> AbstractContextManager[None]:
        return stoker.label(agent_label(agent)) if self.kit.setup.labelled else nullcontext()

    def _declare(self, style: str, offered: int) -> Callable[..., stoker.Future[str]]:
        own = len({name for name, _ in self.kit.setup.tools}) if offered else 0
        names, spares = [f"tool_{n}" for n in range(own)], self.routines.spares[own:offered]
        framework = FRAMEWORKS[style](self.model, names, spares)

        async def developer(task: Task, sibling: str | None) -> str:
            return await _FrameworkAgent(self, task.session, framework).develop(task, sibling)

        name = f"{style.replace('-', '_')}_developer_{offered}"
        return self.app.agent(name=name)(framework.durable(developer))


class _Agent(Actor):
    def __init__(
        self, workload: Workload, session: SessionWork, chat: stoker.Chat | None = None
    ) -> None:
        super().__init__(session, workload.kit.setup.bytes_per_token)
        if chat is not None:
            self._messages = []  # The chat has the shared text already.
        self.chat = workload.model.chat() if chat is None else chat
        self._workload = workload
        self._incarnation = workload.kit.stamp()
        self._object: Any = None
        self._offered: list[Any] = []
        self._tool_call: stoker.ToolCall | None = None
        """What the last reply asked for, until the chat has its result."""
        self._written = ""
        """That call's argument, until the tool has it."""

    async def answer(self, turn: TurnWork) -> None:
        self.note(step_id(turn.session, turn.index, 0, WHOLE), 0)
        with self._workload.labelled(0):
            stoker.emit(TurnAnswer(turn.index, await self.plan(turn)))

    async def develop(self, task: Task, sibling: str | None) -> str:
        self.note(step_id(task.session.number, task.turn, task.index, BIRTH), 0)
        return await super().develop(task, sibling)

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

    async def use(self, tool: str, stateful: bool, order: ToolOrder) -> str:
        routines = self._workload.routines
        routine = routines.find(self.session, tool, stateful, self._own_object)
        order.confined = routines.place(self.session, tool) == "workspace"
        if self._workload.kit.setup.offered_tools:
            written, self._written = self._written, ""
            order.input = order.input.removesuffix(written)  # The tool joins them again.
            call = routine(written, order)
        else:
            call = routine(order)
        outcome: ToolOutcome = await call
        self.note(outcome.step, digest(outcome.text, outcome.stamp), call)
        return outcome.text

    async def delegate(self, tasks: list[Task]) -> list[str]:
        calls: dict[int | None, stoker.Future[str]] = {}
        for task in tasks:
            call = self._workload.call_agent(task, calls.get(task.agent.depends_on), self.chat)
            task.agent.steps = []  # The child has its own copy, so the planner need not keep one.
            whole = step_id(self.session.number, task.turn, task.index, WHOLE)
            call.add_done_callback(partial(self._note_result, whole))
            calls[task.index] = call
        return await asyncio.gather(*calls.values())

    async def _ask_with_tools(self, step: int, messages: list[str]) -> str:
        """A reply's text is its content, and then the argument of its tool call."""
        parts: list[Any] = messages
        if self._tool_call:
            parts = [self._tool_call.result(messages[0]), *messages[1:]]
        self._offered = self._offered or self._tools_to_offer()
        call = self.chat.reply(*parts, tools=self._offered)
        reply: stoker.Reply = await call
        self._tool_call = asked = next(iter(reply.tool_calls), None)
        self._written = str(asked.args["text"]) if asked else ""
        self.note(step, digest(reply.content + (asked.arguments if asked else "")), call)
        return reply.content + self._written

    def _tools_to_offer(self) -> list[Any]:
        routines, session = self._workload.routines, self.session
        stateful = dict(self._workload.kit.setup.tools)
        own = [routines.find(session, it, stateful[it], self._own_object) for it in session.tools]
        return own + routines.spares[len(own) : session.offered_tools]

    def _own_object(self) -> Any:
        self._object = self._object or self._workload.routines.new_object(self.session)
        return self._object

    def _note_result(self, step: int, call: "asyncio.Future[str]") -> None:
        if not call.cancelled() and call.exception() is None:
            self.note(step, digest(call.result()))


class _FrameworkAgent(_Agent):
    def __init__(self, workload: Workload, session: SessionWork, framework: Framework) -> None:
        super().__init__(workload, session)
        self._conversation = Conversation(framework)

    async def develop(self, task: Task, sibling: str | None) -> str:
        result = await super().develop(task, sibling)
        await self._conversation.close()
        return result

    async def ask(self, step: int, messages: list[str], reset: bool) -> str:
        content, written = await self._conversation.ask(messages)
        self._written = written or ""
        self.note(step, digest(content + ("" if written is None else arguments_of(written))))
        return content + self._written
