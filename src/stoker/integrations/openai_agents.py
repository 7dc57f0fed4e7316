"""Runs agents of the OpenAI Agents SDK durably. See docs/openai-agents.md."""

from functools import partial
from typing import Any, Self

import agents
from agents.lazy import Lazy
from agents.tool import _FailureHandlingFunctionToolInvoker
from agents.tool_context import ToolContext
from agents.tool_internal.function_arguments import PreparedFunctionArguments
from agents.tracing.provider import DefaultTraceProvider
from agents.tracing.traces import NoOpTrace

from stoker.errors import BadRequest
from stoker.integrations.guard import keep_private, precede
from stoker.integrations.openai_client import ChatClient
from stoker.integrations.scope import F, InScope, make_durable
from stoker.integrations.tools import Offerable, completed, describe, names_class, stop_if_refused
from stoker.workflow.chats import Model
from stoker.workflow.failures import CallFailed
from stoker.workflow.messages import ToolCall
from stoker.workflow.replay.loop import IO_GUARD
from stoker.workflow.rules import EXACT_RULES, current_rules, is_upgraded

__all__ = ["durable", "model", "tool"]

_create_trace = DefaultTraceProvider.create_trace
_tell_of_failure = agents.tool.maybe_invoke_function_tool_failure_error_function


def _tell_unless_refused(*, error: Any, **rest: Any) -> Any:
    """For the SDK's own tools, which may await one of Stoker's."""
    stop_if_refused(error)
    return _tell_of_failure(error=error, **rest)


def _trace_outside_agents(*args: Any, **kwargs: Any) -> agents.Trace:
    """An agent's own `with trace(...)` would be exported again at each replay."""
    if IO_GUARD.get():
        return NoOpTrace()  # type: ignore[no-untyped-call]
    return _create_trace(*args, **kwargs)


def _guard_loader(lazy: Lazy[Any]) -> None:
    """The SDK runs a loader in an empty context, where nothing would check its I/O."""
    if IO_GUARD.get() and current_rules() >= EXACT_RULES and not isinstance(lazy._loader, InScope):
        lazy._loader = InScope(lazy._loader)


agents.tracing.get_trace_provider()  # Or each worker would spend 55 ms on it, in some agent's step.
DefaultTraceProvider.create_trace = _trace_outside_agents  # type: ignore[method-assign]
vars(agents.tool)[_tell_of_failure.__name__] = _tell_unless_refused
keep_private(agents.SQLiteSession, "add_items", "clear_session", "get_items", "pop_item", since=0)
precede(Lazy, "resolve", _guard_loader)
keep_private(Lazy, "resolve")


def durable(function: F) -> F:
    """Lets an agent use the SDK. It traces nothing there, since a replay would trace it again."""
    return make_durable(function, lambda: agents.trace("stoker", disabled=True))


def model(pool: Model) -> agents.Model:
    """One of the app's models, for `Agent(model=...)` or `RunConfig(model=...)`."""
    client = ChatClient(pool)
    return agents.OpenAIChatCompletionsModel(pool.pool, client, strict_feature_validation=True)


def tool(offered: Offerable, **options: Any) -> agents.FunctionTool:
    """One of Stoker's tools, for `Agent(tools=...)`. `options` are those of `FunctionTool`.
    As with the SDK's own tools, the model is told of a failure."""
    options = {"strict_json_schema": False, **options}
    described = describe(offered, partial(names_class, agents.RunContextWrapper))
    return agents.FunctionTool(*described, _Invoker(offered), **options)


class _Invoker(_FailureHandlingFunctionToolInvoker):
    """The SDK asks only this class whether a tool will get what its approval policy has seen."""

    def __init__(self, offered: Offerable) -> None:
        super().__init__(self.__call__, lambda *_: None)
        self._offered = offered

    def __agents_bind_function_tool__(self, function_tool: agents.FunctionTool) -> Self:
        return self

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def prepare_arguments(self, input: str, tool_name: str) -> PreparedFunctionArguments | None:
        """None lets the policy decide. Anything else makes the SDK ask a person."""
        if not is_upgraded() or self._arrives_unchanged(ToolCall("", tool_name, input)):
            return None
        return PreparedFunctionArguments(self, input, [], {}, unchanged=False)

    def _arrives_unchanged(self, call: ToolCall) -> bool:
        try:
            written, given = call.args, completed(self._offered, call.args)
        except BadRequest:
            return False
        return repr(sorted(written.items())) == repr(sorted(given.items()))  # Types count too.

    async def __call__(self, ctx: ToolContext[Any], input: str) -> Any:
        try:
            return await self._offered(**ToolCall("", ctx.tool_name, input).args)
        except BadRequest as error:
            return str(error)
        except CallFailed as error:
            stop_if_refused(error)
            return agents.default_tool_error_function(ctx, error)
