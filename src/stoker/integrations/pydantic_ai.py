"""Runs Pydantic AI's agents durably. See docs/pydantic-ai.md."""

from collections.abc import Iterator
from concurrent.futures import Executor
from contextlib import contextmanager
from functools import partial
from typing import Any

import anyio
import pydantic_ai
from opentelemetry.trace import NonRecordingSpan, SpanContext, use_span
from pydantic_ai.exceptions import ModelAPIError, ModelRetry, ToolFailed
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider

from stoker.errors import BadRequest
from stoker.integrations.openai_client import ChatClient
from stoker.integrations.scope import F, make_durable
from stoker.integrations.tools import Offerable, describe, names_class
from stoker.workflow.chats import Model
from stoker.workflow.failures import CallFailed, also

__all__ = ["dump_messages", "durable", "model", "tool"]

_STAMPS = "conversation_id", "duration", "request_timestamp", "run_id", "timestamp"
_FOR_THE_MODEL = {"ModelRetry": ModelRetry, "ToolFailed": ToolFailed}
_UNSAMPLED = NonRecordingSpan(SpanContext(trace_id=1, span_id=1, is_remote=False))

anyio.get_available_backends()  # It imports them now, so that each worker need not.


@contextmanager
def _settings() -> Iterator[None]:
    """With any executor, plain functions go to the agent's loop and not to anyio's threads."""
    pydantic_ai.BANNER_ENABLED = False  # Showing it also looks for updates online.
    with pydantic_ai.Agent.using_thread_executor(Executor()), use_span(_UNSAMPLED):
        yield


def durable(function: F) -> F:
    """Lets an agent use Pydantic AI. Its spans are not sampled, since a replay makes them again."""
    return make_durable(function, _settings)


class _Client(ChatClient):
    async def _complete(self, **fields: Any) -> Any:
        try:
            return await super()._complete(**fields)
        except CallFailed as error:
            failure = also((ModelAPIError,), error)  # `FallbackModel` looks for that.
            vars(failure).update(vars(ModelAPIError(self._pool.pool, error.message)))
            raise failure from None


def model(pool: Model, **options: Any) -> OpenAIChatModel:
    """One of the app's models, for `Agent(...)`. `options` are those of `OpenAIChatModel`."""
    provider = OpenAIProvider(openai_client=_Client(pool))
    return OpenAIChatModel(pool.pool, provider=provider, **options)


def tool(offered: Offerable, **options: Any) -> pydantic_ai.Tool[Any]:
    """One of Stoker's tools, for `Agent(tools=...)`. `options` are those of `Tool.from_schema`.
    As with Pydantic AI's own tools, the model may fix its arguments, and a failure is raised."""

    async def invoke(**arguments: Any) -> Any:
        try:
            return await offered(**arguments)
        except BadRequest as error:
            raise ModelRetry(str(error)) from error
        except CallFailed as error:
            if error.kind in _FOR_THE_MODEL:
                raise _FOR_THE_MODEL[error.kind](error.message) from error
            raise

    described = describe(offered, partial(names_class, pydantic_ai.RunContext))
    return pydantic_ai.Tool.from_schema(invoke, *described, **options)


def dump_messages(messages: list[pydantic_ai.ModelMessage]) -> str:
    """A history as JSON, without the times and random ids that would differ on a replay.
    `ModelMessagesTypeAdapter.validate_json` reads it."""
    unstable: dict[str, Any] = dict.fromkeys(_STAMPS, True)
    exclude = {"__all__": unstable | {"parts": {"__all__": unstable}}}
    return pydantic_ai.ModelMessagesTypeAdapter.dump_json(messages, exclude=exclude).decode()
