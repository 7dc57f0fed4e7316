"""Runs LangGraph's graphs, and LangChain's agents, durably. See docs/langgraph.md."""

import json
import re
from collections.abc import Sequence
from functools import partial, wraps
from operator import itemgetter
from typing import Any, NoReturn, get_args

from langchain_core.chat_history import InMemoryChatMessageHistory
from langchain_core.exceptions import OutputParserException
from langchain_core.language_models import BaseChatModel, LanguageModelInput
from langchain_core.messages import (
    AIMessage,
    AIMessageChunk,
    BaseMessage,
    convert_to_openai_messages,
)
from langchain_core.messages.ai import UsageMetadata
from langchain_core.messages.tool import invalid_tool_call, tool_call
from langchain_core.output_parsers import JsonOutputKeyToolsParser, PydanticToolsParser
from langchain_core.output_parsers.openai_tools import JsonOutputToolsParser
from langchain_core.outputs import ChatGeneration, ChatGenerationChunk, ChatResult
from langchain_core.rate_limiters import InMemoryRateLimiter
from langchain_core.runnables import (
    Runnable,
    RunnableConfig,
    RunnableLambda,
    RunnableMap,
    RunnablePassthrough,
)
from langchain_core.stores import InMemoryBaseStore
from langchain_core.tools import BaseTool, InjectedToolArg, ToolException
from langchain_core.utils.function_calling import convert_to_openai_tool
from langgraph.cache.memory import InMemoryCache
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.prebuilt import ToolRuntime
from langgraph.store.memory import InMemoryStore
from langsmith import tracing_context
from pydantic import BaseModel, Field

from stoker.errors import BadRequest, ConfigError, StokerError
from stoker.integrations.chats import ChatAnswer, Fields
from stoker.integrations.checkpoint_ids import replay_checkpoint_ids
from stoker.integrations.graph_fallbacks import ask_or_fall_back, mark_calls_with_fallbacks
from stoker.integrations.graph_order import replay_clocks_and_order
from stoker.integrations.guard import keep_field_private, keep_private
from stoker.integrations.replies import HELD_REASONING
from stoker.integrations.schema_names import name_schemas_by_content
from stoker.integrations.scope import F, make_durable
from stoker.integrations.tools import Offerable, describe, names_class, stop_if_refused
from stoker.protocol.deltas import reasoning_of
from stoker.workflow.chats import Model
from stoker.workflow.failures import CallFailed
from stoker.workflow.rules import CARRYING_RULES, EXACT_RULES, current_rules, is_upgraded
from stoker.workflow.verbs import uuid

__all__ = ["dump_messages", "durable", "model", "tool"]

_CHOICES = {True: "required", "any": "required"} | {n: n for n in ("auto", "none", "required")}
_METHODS = "function_calling", "json_mode", "json_schema"
_NOT_FIELDS = "extra_headers", "extra_query"
_ORDER = "stoker_call_order"
"""The ids of a reply's calls, if only some are malformed. LangChain keeps those apart."""
_KEPT = "reasoning_content", _ORDER
_FENCED = re.compile(r'[^`"{\[]*```(?:json)?(.*)```[^`]*', re.DOTALL)
"""JSON in a block of Markdown, with any words around it."""

keep_private(InMemorySaver, "delete_thread", "get_tuple", "list", "put", "put_writes", since=0)
keep_private(InMemoryStore, "abatch", "batch", since=0)
keep_private(InMemoryCache, "clear", "get", "set", since=0)
keep_private(InMemoryBaseStore, "mdelete", "mset")  # One that the import has filled may be read.
keep_private(InMemoryRateLimiter, "aacquire", "acquire")
keep_field_private(InMemoryChatMessageHistory, "messages")
replay_clocks_and_order()
replay_checkpoint_ids()
name_schemas_by_content()


@wraps(_run_tool := BaseTool.arun)
async def _run_tool_or_stop(*args: Any, tool_call_id: str | None = None, **kwargs: Any) -> Any:
    """It covers LangChain's own tools too, since they may await one of Stoker's."""
    try:
        return await _run_tool(*args, tool_call_id=tool_call_id, **kwargs)
    except CallFailed as error:
        if tool_call_id is not None:
            stop_if_refused(error)
        raise


BaseTool.arun = _run_tool_or_stop  # type: ignore[method-assign]


def durable(function: F) -> F:
    """Lets an agent run graphs. LangSmith is told nothing, since a replay would tell it again."""
    return make_durable(function, lambda: tracing_context(enabled=False))


def model(pool: Model) -> BaseChatModel:
    """One of the app's models, as a LangChain chat model."""
    return _ChatModel(pool=pool, cache=False)  # A hit in a cache would skip a call on replay.


def tool(offered: Offerable, **options: Any) -> BaseTool:
    """One of Stoker's tools, as a LangChain tool. `options` are those of `BaseTool`.
    As with LangGraph's own tools, the model may fix its arguments, and a failure is raised."""
    name, description, schema = describe(offered, _is_injected)
    options["tells_failures"] = bool(options.get("handle_tool_error"))
    options = {"name": name, "description": description, "handle_tool_error": _tell, **options}
    return _LangChainTool(offered=offered, args_schema=schema, **options)


def _tell(error: ToolException) -> str:
    """Only of bad arguments. A failed call is a `ToolException` too, if the tool raised one."""
    if isinstance(error, CallFailed) and is_upgraded():
        raise error
    return str(error.args[0])


def _is_injected(hint: Any) -> bool:
    return (
        isinstance(hint, InjectedToolArg)
        or any(names_class(kind, hint) for kind in (InjectedToolArg, RunnableConfig, ToolRuntime))
        or any(map(_is_injected, get_args(hint)))
    )


def _refuse_to_block() -> NoReturn:
    raise StokerError("an agent cannot block: make the node `async def`, and await `ainvoke`")


class _LangChainTool(BaseTool):
    offered: Any = Field(exclude=True)
    tells_failures: bool
    """The model is told of the tool's own `ToolException`, as it is of bad arguments."""

    def _to_args_and_kwargs(
        self, tool_input: str | dict[str, Any], tool_call_id: str | None
    ) -> tuple[tuple[Any, ...], dict[str, Any]]:
        """Only a model's call has an id."""
        args, arguments = super()._to_args_and_kwargs(tool_input, tool_call_id)
        return (tool_call_id is not None, *args), arguments

    def _run(self, /, *_: Any, **__: Any) -> NoReturn:
        _refuse_to_block()

    async def _arun(self, by_a_model: bool, /, *args: Any, **arguments: Any) -> Any:
        try:
            return await self.offered(*args, **arguments)
        except BadRequest as error:
            if by_a_model or current_rules() < EXACT_RULES:
                raise ToolException(str(error)) from error
            raise  # Code would take the refusal's text for the tool's result.
        except CallFailed as error:
            if self.tells_failures and error.kind == "ToolException":
                raise ToolException(error.message) from error
            raise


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

    def with_structured_output(
        self,
        schema: Any = None,
        *,
        include_raw: bool = False,
        method: str = "function_calling",
        strict: bool | None = None,
        **options: Any,
    ) -> Runnable[LanguageModelInput, Any]:
        """The base class ignores `method` and `strict`."""
        if method not in _METHODS or options:
            raise ConfigError(
                f"with_structured_output takes include_raw, strict and a method among {_METHODS}, "
                f"not {[*options] or method!r}"
            )
        parser: Runnable[Any, Any] = RunnableLambda(partial(_parse, schema))
        if method == "json_mode":
            asked: Runnable[Any, Any] = self.bind(response_format={"type": "json_object"})
        elif method == "json_schema":
            asked = self.bind(response_format=_response_format(schema, strict))
        else:
            asked = self.bind_tools([schema], tool_choice="any", strict=strict)
            name = convert_to_openai_tool(schema)["function"]["name"]
            parser = _JsonCallParser(key_name=name, first_tool_only=True)
            if names_class(BaseModel, schema):
                parser = _PydanticCallParser(tools=[schema], first_tool_only=True)
        if not include_raw:
            return asked | parser
        assign = RunnablePassthrough.assign
        parsed = assign(parsed=itemgetter("raw") | parser, parsing_error=lambda _: None)
        failed = [assign(parsed=lambda _: None)]
        return RunnableMap(raw=asked) | parsed.with_fallbacks(failed, exception_key="parsing_error")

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
        form = None
        if current_rules() >= EXACT_RULES:  # These are read as `ChatOpenAI` reads them.
            form = options.get("response_format")
            options |= options.pop("extra_body", None) or {}
            options = {name: each for name, each in options.items() if name not in _NOT_FIELDS}
        if isinstance(form, type):
            options["response_format"] = _response_format(form, options.pop("strict", None))
        answer = await ask_or_fall_back(self.pool, [*map(_to_openai, messages)], options)
        message = _from_answer(answer)
        if names_class(BaseModel, form) and not (message.tool_calls or message.invalid_tool_calls):
            message.additional_kwargs["parsed"] = _parse(form, message)
        if current_rules() >= EXACT_RULES:  # LangChain counts usage by this name.
            message.response_metadata["model_name"] = self.pool.pool
        if run_manager:  # With `_astream`, LangChain would complete arguments that were cut short.
            fields = {name: value for name, value in message if name != "type"}
            chunk = ChatGenerationChunk(message=AIMessageChunk(**fields, chunk_position="last"))
            await run_manager.on_llm_new_token(answer.reply.content, chunk=chunk)
        return ChatResult(generations=[ChatGeneration(message=message)])


mark_calls_with_fallbacks(_ChatModel)


def _insist_on_whole(message: AIMessage, has_value: bool = True) -> None:
    ending = message.response_metadata.get("finish_reason")
    why = "" if has_value else "the reply has no well-formed call of the schema's tool"
    if refusal := message.additional_kwargs.get("refusal"):
        why = f"the model refused: {refusal}"
    elif ending in ("length", "content_filter"):
        why = f"the reply was cut short ({ending})"
    if why and current_rules() >= EXACT_RULES:
        raise OutputParserException(f"no structured output, since {why}", llm_output=message.text)


class _WholeCallParser(JsonOutputToolsParser):
    """LangChain's parsers of tool calls give None for a reply that has no whole call."""

    async def aparse_result(self, result: list[Any], *, partial: bool = False) -> Any:
        _insist_on_whole(result[0].message)
        value = await super().aparse_result(result, partial=partial)
        _insist_on_whole(result[0].message, value is not None)
        return value


class _JsonCallParser(_WholeCallParser, JsonOutputKeyToolsParser):
    name: str | None = "JsonOutputKeyToolsParser"


class _PydanticCallParser(_WholeCallParser, PydanticToolsParser):
    name: str | None = "PydanticToolsParser"


def _parse(schema: Any, message: AIMessage) -> Any:
    """LangChain's parsers would complete JSON that was cut short."""
    _insist_on_whole(message)
    read = schema.model_validate_json if names_class(BaseModel, schema) else json.loads
    fenced = _FENCED.fullmatch(message.text) if current_rules() >= EXACT_RULES else None
    return read(fenced[1] if fenced else message.text)


def _response_format(schema: Any, strict: bool | None) -> Fields:
    shape = dict(convert_to_openai_tool(schema, strict=strict)["function"])
    shape["schema"] = shape.pop("parameters", None) or schema["schema"]
    return {"type": "json_schema", "json_schema": shape}


def dump_messages(messages: Sequence[BaseMessage]) -> list[Fields]:
    """A history as plain data, without the random ids that would differ on a replay. A graph takes
    it as its messages. Unlike `convert_to_openai_messages`, it keeps all of a model's reply."""
    return [convert_to_openai_messages(each) | _left_out_of(each) for each in messages]


def _left_out_of(message: BaseMessage) -> Fields:
    """LangChain reads these back, as a field of the message or among its `additional_kwargs`."""
    if not isinstance(message, AIMessage):
        return {}
    parts = {name: message.additional_kwargs.get(name) for name in _KEPT}
    parts["invalid_tool_calls"] = [*map(dict, message.invalid_tool_calls)]
    return {name: part for name, part in parts.items() if part}


def _to_openai(message: BaseMessage) -> Fields:
    """LangChain leaves out malformed tool calls, though a later message may answer one."""
    fields: Fields = convert_to_openai_messages(message)
    if isinstance(message, AIMessage) and current_rules() >= EXACT_RULES:
        fields[HELD_REASONING] = message.additional_kwargs.get("reasoning_content")
    for call in message.invalid_tool_calls if isinstance(message, AIMessage) else ():
        function = {"name": call["name"], "arguments": call["args"]}
        malformed = {"type": "function", "id": call["id"], "function": function}
        fields.setdefault("tool_calls", []).append(malformed)
    if order := message.additional_kwargs.get(_ORDER):  # Or the reply would count as edited.
        places = {id: place for place, id in enumerate(order)}
        fields.get("tool_calls", []).sort(key=lambda call: places.get(call["id"], len(places)))
    return fields


def _from_answer(answer: ChatAnswer) -> AIMessage:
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
    if calls and malformed and current_rules() >= CARRYING_RULES:
        extras[_ORDER] = [call.id for call in reply.tool_calls]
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
