"""The workload as an ordinary Stoker app. Its agents write down each value that they are given."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

import stoker
from stoker.bench.kit import MODEL_POOL, ROOT_AGENT, Kit
from stoker.bench.planning.work import SessionWork, StepWork, TurnWork
from stoker.bench.records import BIRTH, WHOLE, digest, step_id
from stoker.bench.workload.script import Actor, Task
from stoker.bench.workload.tools import ToolOrder, ToolOutcome, run_tool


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
            name: app.tool(name=name, shared=shared)(_tool(kit))
            for name, stateful in tools
            if not stateful
        }
        methods = {_method_name(name): _method(kit) for name, stateful in tools if stateful}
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
                turn = turn or await stoker.receive(TurnWork)
                planner.note(step_id(turn.session, turn.index, 0, WHOLE), 0)
                stoker.emit(TurnAnswer(turn.index, await planner.plan(turn)))
                turn = None

        self.developer = developer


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
    def __init__(self, workload: Workload, session: SessionWork) -> None:
        super().__init__(session, workload.kit.setup.bytes_per_token)
        self._workload = workload
        self._incarnation = workload.kit.stamp()
        self._chat = workload.model.chat()
        self._workspace: Any = None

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
            self._chat.truncate(0)
        call = self._chat.ask(*messages)
        reply = await call
        self.note(step, digest(reply), call)
        return reply

    async def use(self, tool: str, stateful: bool, order: ToolOrder) -> str:
        call: stoker.Future[ToolOutcome]
        if stateful:
            self._workspace = self._workspace or self._workload.workspace()
            call = getattr(self._workspace, _method_name(tool))(order)
        else:
            call = self._workload.tools[tool](order)
        outcome = await call
        self.note(outcome.step, digest(outcome.text, outcome.stamp), call)
        return outcome.text

    async def delegate(self, tasks: list[Task]) -> list[str]:
        calls: dict[int | None, stoker.Future[str]] = {}
        for task in tasks:
            call = self._workload.developer(task, calls.get(task.agent.depends_on))
            task.agent.steps = []  # The child has its own copy, so the planner need not keep one.
            whole = step_id(self.session.number, task.turn, task.index, WHOLE)
            call.add_done_callback(partial(self._note_result, whole))
            calls[task.index] = call
        return await asyncio.gather(*calls.values())

    def _note_result(self, step: int, call: "asyncio.Future[str]") -> None:
        if not call.cancelled() and call.exception() is None:
            self.note(step, digest(call.result()))
