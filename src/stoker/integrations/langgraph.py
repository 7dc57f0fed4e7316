"""Runs LangGraph's graphs, and LangChain's agents, durably. See docs/langgraph.md."""

from collections.abc import Sequence
from typing import Any, NoReturn

from langchain_core.language_models import BaseChatModel, LanguageModelInput
from langchain_core.messages import AIMessage, BaseMessage, convert_to_openai_messages
from langchain_core.messages.ai import UsageMetadata
from langchain_core.messages.tool import invalid_tool_call, tool_call
from langchain_core.outputs import ChatGeneration, ChatResult
from langchain_core.runnables import Runnable
from langchain_core.tools import BaseTool, ToolException
from langchain_core.utils.function_calling import convert_to_openai_tool
from langsmith import tracing_context
from pydantic import Field

from stoker.errors import BadRequest, StokerError
from stoker.integrations.chats import Answer, Fields
from stoker.integrations.scope import F, ask, make_durable
from stoker.integrations.tools import Offerable, describe, use
from stoker.protocol.deltas import reasoning_of
from stoker.workflow.chats import Model
from stoker.workflow.verbs import uuid

__all__ = ["durable", "model", "tool"]

_CHOICES = {True: "required", "any": "required"} | {n: n for n in ("auto", "none", "required")}


def durable(function: F) -> F:
    """Lets an agent run graphs. LangSmith is told nothing, since a replay would tell it again."""
    return make_durable(function, lambda: tracing_context(enabled=False))


def model(pool: Model) -> BaseChatModel:
    """One of the app's models, as a LangChain chat model."""
    return _ChatModel(pool=pool, cache=False)  # A hit in a cache would skip a call on replay.


def tool(offered: Offerable, **options: Any) -> BaseTool:
    """One of Stoker's tools, as a LangChain tool. `options` are those of `BaseTool`.
    As with LangGraph's own tools, the model may mend its arguments, and a failure is raised."""
    name, description, schema = describe(offered)
    options = {"name": name, "description": description, "handle_tool_error": True, **options}
    return _Tool(offered=offered, args_schema=schema, **options)


def _refuse_to_block() -> NoReturn:
    raise StokerError("an agent cannot block: make the node `async def`, and await `ainvoke`")


class _Tool(BaseTool):
    offered: Any = Field(exclude=True)

    def _run(self, /, **_: Any) -> NoReturn:
        _refuse_to_block()

    async def _arun(self, /, **arguments: Any) -> str:
        try:
            return await use(self.offered, arguments)
        except BadRequest as error:
            raise ToolException(str(error)) from error


class _ChatModel(BaseChatModel):
    pool: Model = Field(exclude=True)

    @property
    def _llm_type(self) -> str:
        return "stoker"

    def bind_tools(
        self, tools: Sequence[Any], *, tool_choice: Any = None, **options: Any
    ) -> Runnable[LanguageModelInput, AIMessage]:
        strict = options.pop("strict", None)
        if isinstance(tool_choice, dict):
            options["tool_choice"] = tool_choice
        elif tool_choice:
            named = {"type": "function", "function": {"name": tool_choice}}
            options["tool_choice"] = _CHOICES.get(tool_choice, named)
        return self.bind(tools=[convert_to_openai_tool(t, strict=strict) for t in tools], **options)

    def _generate(self, *_: Any, **__: Any) -> NoReturn:
        _refuse_to_block()

    async def _agenerate(
        self,
        messages: list[BaseMessage],
        stop: list[str] | None = None,
        run_manager: Any = None,
        **options: Any,
    ) -> ChatResult:
        options |= {"stop": stop} if stop else {}
        answer = await ask(self.pool, [*map(_to_openai, messages)], options)
        return ChatResult(generations=[ChatGeneration(message=_from_answer(answer))])


def _to_openai(message: BaseMessage) -> Fields:
    """LangChain leaves out malformed tool calls, though a later message may answer one."""
    fields: Fields = convert_to_openai_messages(message)
    for call in message.invalid_tool_calls if isinstance(message, AIMessage) else ():
        function = {"name": call["name"], "arguments": call["args"]}
        malformed = {"type": "function", "id": call["id"], "function": function}
        fields.setdefault("tool_calls", []).append(malformed)
    return fields


def _from_answer(answer: Answer) -> AIMessage:
    reply, timing = answer.reply, answer.timing
    calls, malformed = [], []
    for call in reply.tool_calls:
        try:
            calls.append(tool_call(name=call.name, args=call.args, id=call.id))
        except BadRequest as error:
            said = {"name": call.name, "args": call.arguments, "id": call.id}
            malformed.append(invalid_tool_call(**said, error=str(error)))
    reasoning = reasoning_of(reply.message)
    extras = {
        "reasoning_content": reasoning and reasoning.text,
        "refusal": reply.message.get("refusal"),
    }
    return AIMessage(
        reply.content,
        id=str(uuid()),
        tool_calls=calls,
        invalid_tool_calls=malformed,
        additional_kwargs={name: value for name, value in extras.items() if value},
        response_metadata={"finish_reason": reply.finish_reason},
        usage_metadata=UsageMetadata(
            input_tokens=timing.prompt_tokens,
            output_tokens=timing.output_tokens,
            total_tokens=timing.prompt_tokens + timing.output_tokens,
            input_token_details={"cache_read": timing.cached_tokens},
            output_token_details={"reasoning": timing.reasoning_tokens},
        ),
    )
