"""The scenario's tools as Stoker tools and methods, in each of the places where one can run."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import stoker
from stoker.bench.kit import Kit
from stoker.bench.planning.work import SessionWork
from stoker.bench.workload.offers import offerable
from stoker.bench.workload.tools import ToolOrder, ToolOutcome, run_tool

_Body = Callable[..., Awaitable[ToolOutcome]]
_COMMAND_S_MAX = 86_400


class Routines:
    """A stateless tool is a tool, and a stateful one a method of the agent's one object. A tool
    that runs in a workspace is a method too."""

    def __init__(self, app: stoker.App, kit: Kit) -> None:
        self._app, self._kit, setup = app, kit, kit.setup
        self._tools = {"": self._declare_tools("", setup.shared)}
        self._classes = {"": app.stateful(shared=setup.shared)(self._class("Workspace", _State))}
        if "process" in setup.places:
            self._tools["process"] = self._declare_tools("_in_process", False)
            self._classes["process"] = app.stateful(self._class("OwnWorkspace", _State))
        if "workspace" in setup.places:
            self._classes["workspace"] = app.stateful(self._class("Repository", _Repository))
        self.spares = [
            self._declare(f"spare_tool_{n}", setup.shared) for n in range(setup.offered_tools)
        ]
        """They are offered beside the scenario's own, and never called."""

    def place(self, session: SessionWork, tool: str) -> str:
        """A simulation has no places but the default, which is empty."""
        place = session.runs_in.get(tool, "")
        return place if place in self._kit.setup.places else ""

    def new_object(self, session: SessionWork) -> Any:
        """It is in the most confined place that any of its methods needs."""
        needed = {self.place(session, name) for name, it in self._kit.setup.tools if it}
        needed |= {self.place(session, name) for name in session.runs_in} & {"workspace"}
        return self._classes[max(needed, default="", key=["", "process", "workspace"].index)]()

    def find(self, session: SessionWork, tool: str, stateful: bool, own: Callable[[], Any]) -> Any:
        """`own` gives the agent's object."""
        place = self.place(session, tool)
        if stateful or place == "workspace":
            return getattr(own(), _method_name(tool, stateful))
        return self._tools[place][tool]

    def _declare_tools(self, suffix: str, shared: Any) -> dict[str, Any]:
        stateless = (name for name, stateful in self._kit.setup.tools if not stateful)
        return {name: self._declare(name + suffix, shared) for name in stateless}

    def _declare(self, name: str, shared: Any) -> Any:
        kit = self._kit

        async def tool(order: ToolOrder) -> ToolOutcome:
            return (await run_tool(kit, order, stoker.step().instance))[0]

        return self._app.tool(name=name, shared=shared)(self._as_offered(name, tool))

    def _class(self, name: str, base: type) -> type:
        methods = {
            _method_name(tool, stateful): self._as_offered(tool, _method(self._kit, stateful), True)
            for tool, stateful in self._kit.setup.tools
            if stateful or base is _Repository
        }
        return type(name, (base,), methods)

    def _as_offered(self, name: str, run: _Body, is_method: bool = False) -> _Body:
        return offerable(name, run, is_method) if self._kit.setup.offered_tools else run


class _State:
    state: int
    place: str
    """Where the last call ran. A call anywhere else pays for the restore."""

    def __init__(self) -> None:
        self.state = 0
        self.place = ""


class _Repository(_State, stoker.Workspace):
    confinement = stoker.Confinement(timeout_s=_COMMAND_S_MAX)


def _method_name(tool: str, stateful: bool) -> str:
    """Tools may have any name, and methods may not."""
    return f"run_{tool}" if stateful else f"use_{tool}"


def _method(kit: Kit, stateful: bool) -> _Body:
    async def method(self: Any, order: ToolOrder) -> ToolOutcome:
        step = stoker.step()
        place = f"{step.instance} {kit.life()}"
        if self.place not in ("", place):
            await asyncio.sleep(kit.setup.restore_s / kit.setup.speed)
        self.place = place
        work = partial(_command, self, order) if order.confined else asyncio.sleep
        if not stateful:
            return (await run_tool(kit, order, step.instance, work=work))[0]
        outcome, self.state = await run_tool(
            kit, order, step.instance, self.state, step.fence + 1, work
        )
        return outcome

    return method


async def _command(workspace: stoker.Workspace, order: ToolOrder, seconds: float) -> None:
    output = await workspace.run(f"cat > step-{order.step % 8}.txt; sleep {seconds:f}", order.input)
    if output.exit_code:
        raise RuntimeError(f"the command exited with {output.exit_code}: {output.text}")
