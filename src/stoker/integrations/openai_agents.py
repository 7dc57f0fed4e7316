"""Runs agents of the OpenAI Agents SDK durably. See docs/openai-agents.md."""

from functools import partial
from typing import Any

import agents
from agents.tool_context import ToolContext

from stoker.errors import BadRequest
from stoker.integrations.guard import keep_private
from stoker.integrations.openai_client import ChatClient
from stoker.integrations.scope import F, make_durable
from stoker.integrations.tools import Offerable, describe, names_class
from stoker.workflow.chats import Model
from stoker.workflow.failures import CallFailed
from stoker.workflow.messages import ToolCall

__all__ = ["durable", "model", "tool"]

agents.tracing.get_trace_provider()  # Or each worker would spend 55 ms on it, in some agent's step.
keep_private(agents.SQLiteSession, "add_items", "clear_session", "get_items", "pop_item")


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

    async def invoke(context: ToolContext[Any], arguments: str) -> Any:
        try:
            return await offered(**ToolCall("", context.tool_name, arguments).args)
        except BadRequest as error:
            return str(error)
        except CallFailed as error:
            return agents.default_tool_error_function(context, error)

    options = {"strict_json_schema": False, **options}
    described = describe(offered, partial(names_class, agents.RunContextWrapper))
    return agents.FunctionTool(*described, invoke, **options)
