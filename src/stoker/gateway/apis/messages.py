"""Anthropic's Messages API."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from stoker.errors import BadRequest
from stoker.gateway.apis.reading import (
    LANDMARKS,
    ChatBuilder,
    Json,
    Seal,
    ask_for_count,
    check_callers,
    function,
    given,
    loaded,
    prewarm,
    read_fields,
    take_fields,
    text_part,
)
from stoker.gateway.apis.writing import CONTEXT_TOO_LONG, Block, BlockWriter, input_of, tokens_made
from stoker.gateway.orders import Answered
from stoker.protocol.deltas import Reasoning, ToolDelta

_BILLING_LABEL = "x-anthropic-billing-header:"
"""Claude Code's first system block. It is not for the model, and would spoil every cache."""
_NO_THREADS = "the gateway keeps no `thread`: send the whole chat in `messages`"
_KEEPS_ALL = {"type": "clear_thinking_20251015", "keep": "all"}
_EFFORTS = {"high": 16_384, "medium": 4096, "low": 0}
"""The least budget of thinking that asks for each."""
_TOOL_CHOICES = {"auto": "auto", "any": "required", "none": "none"}
_STOP_REASONS = {"length": "max_tokens", "content_filter": "refusal"}
_ERROR_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    409: "conflict_error",
    413: "request_too_large",
    429: "rate_limit_error",
    503: "overloaded_error",
    504: "timeout_error",
}


class _TextBlock(Struct, tag="text"):
    text: str


class _Base64Source(Struct, tag="base64"):
    media_type: str
    data: str

    @property
    def url(self) -> str:
        return f"data:{self.media_type};base64,{self.data}"


class _Url(Struct, tag="url"):
    url: str


class _ImageBlock(Struct, tag="image"):
    source: _Base64Source | _Url
    transformations: None = None


class _Plain(Struct, tag="text"):
    data: str
    media_type: str = "text/plain"


class _Blocks(Struct, tag="content"):
    content: str | list[_TextBlock | _ImageBlock]


class _Citations(Struct):
    enabled: bool = False


class _Document(Struct, tag="document"):
    source: _Base64Source | _Plain | _Blocks
    title: str | None = None
    context: str | None = None
    citations: _Citations | None = None


class _SearchResult(Struct, tag="search_result"):
    source: str
    title: str
    content: list[_TextBlock]
    citations: _Citations | None = None


class _FoundTool(Struct, tag="tool_reference"):
    tool_name: str


class _Thinking(Struct, tag="thinking"):
    thinking: str
    signature: str | None = None


class _Redacted(Struct, tag="redacted_thinking"):
    data: str


class _ToolUse(Struct, tag="tool_use"):
    id: str
    name: str
    input: Json


class _ToolResult(Struct, tag="tool_result"):
    tool_use_id: str
    content: (
        str | list[_TextBlock | _ImageBlock | _Document | _SearchResult | _FoundTool] | None
    ) = None
    is_error: bool | None = None
    status: Literal["completed", "failed"] | None = None


class _MessagesTool(Struct):
    name: str = ""
    type: str | None = None
    description: str | None = None
    input_schema: Json | None = None
    input_examples: list[Any] | None = None
    strict: bool | None = None
    allowed_callers: list[str] | None = None


class _ToolName(Struct, tag="tool_reference"):
    name: str


class _ToolDefinition(Struct, tag="tool_definition"):
    definition: _MessagesTool

    @property
    def name(self) -> str:
        return self.definition.name


class _ToolAddition(Struct, tag="tool_addition"):
    tool: _ToolName | _ToolDefinition


class _ToolRemoval(Struct, tag="tool_removal"):
    tool: _ToolName


_InputBlock = (
    _TextBlock | _ImageBlock | _Document | _SearchResult | _Thinking | _Redacted | _ToolUse
    | _ToolResult | _ToolAddition | _ToolRemoval
)  # fmt: skip


class _InputMessage(Struct, forbid_unknown_fields=True):
    role: Literal["user", "assistant", "system"]
    content: str | list[_InputBlock]
    clear_at: Literal["next_user_message", "never"] | None = None
    cache_control: Any = None


class _ToolChoice(Struct):
    type: Literal["auto", "any", "none", "tool"]
    name: str = ""
    disable_parallel_tool_use: bool | None = None


class _ThinkingConfig(Struct):
    type: Literal["enabled", "disabled", "adaptive", "between_tools"]
    budget_tokens: Annotated[int, Meta(ge=0)] = 0


class _Format(Struct, tag="json_schema"):
    schema: Json


class _Output(Struct, forbid_unknown_fields=True):
    effort: str | None = None
    format: _Format | None = None


class _Editing(Struct):
    edits: list[Any] = []


class _Tools(Struct):
    tools: list[_MessagesTool] | None = None


class _MessagesRequest(Struct):
    messages: list[_InputMessage]
    system: str | list[_TextBlock] | None = None
    tools: list[_MessagesTool] | None = None
    tool_choice: _ToolChoice | None = None
    stop_sequences: list[str] | None = None
    thinking: _ThinkingConfig | None = None
    output_config: _Output | None = None
    output_format: _Format | None = None
    context_management: _Editing | None = None


def translate(fields: Json) -> Json:
    if fields.get("thread"):
        raise BadRequest(_NO_THREADS)
    for tool in read_fields(fields, _Tools).tools or ():
        _check_tool(tool)
    request, chat = take_fields(fields, _MessagesRequest), ChatBuilder()
    if (editing := request.context_management) and any(e != _KEEPS_ALL for e in editing.edits):
        raise BadRequest("the gateway does not do `context_management`: edit the chat yourself")
    if system := _without_billing(_parts(request.system or [])):
        chat.say("system", system)
    tools, messages = _tools_on_offer(request), request.messages
    last_asked = max((n for n, it in enumerate(messages) if it.role == "user"), default=0)
    for number, message in enumerate(messages):
        chat.begin_item(number, message.role == "system", may_cut=message.role == "user")
        if _tool_changes(message):
            chat.landmarks.settings.append(number)
        if number >= last_asked or message.clear_at != "next_user_message":
            _add(chat, message)
    output = request.output_config or _Output()
    fields |= given(
        messages=chat.finish(),
        tools=[_tool(tool) for tool in tools],
        stop=request.stop_sequences or None,
        reasoning_effort=_effort(request.thinking, output.effort),
    )
    if form := output.format or request.output_format:
        schema = {"name": "output", "schema": form.schema}
        fields["response_format"] = {"type": "json_schema", "json_schema": schema}
    if (choice := request.tool_choice) and (tools or choice.type in ("any", "tool")):
        fields["tool_choice"] = _TOOL_CHOICES.get(choice.type) or function(choice.name)
        if choice.disable_parallel_tool_use:
            fields["parallel_tool_calls"] = False
    if [message["role"] for message in fields["messages"][-1:]] == ["assistant"] and (
        request.messages[-1].role == "assistant"
    ):
        fields.update(continue_final_message=True, add_generation_prompt=False, echo=False)
    prewarms = type(limit := fields.get("max_tokens")) is int and not limit
    return (prewarm(fields) if prewarms else {}) | {LANDMARKS: chat.landmarks}


def translate_count(fields: Json) -> Json:
    ask_for_count(fields)
    return translate(fields)


def _without_billing(system: list[Json]) -> list[Json]:
    """A proxy may have joined the label's block to the prompt, so only its line goes."""
    kept = []
    for part in system:
        if not part["text"].startswith(_BILLING_LABEL):
            kept.append(part)
        elif rest := part["text"].partition("\n")[2].lstrip("\n"):
            kept.append(text_part(rest))
    return kept


def _tool_changes(message: _InputMessage) -> list[_ToolAddition | _ToolRemoval]:
    if message.role != "system" or isinstance(message.content, str):
        return []
    return [block for block in message.content if isinstance(block, _ToolAddition | _ToolRemoval)]


def _tools_on_offer(request: _MessagesRequest) -> list[_MessagesTool]:
    """Return the request's tools, after the changes that its system messages make."""
    changes = [change for message in request.messages for change in _tool_changes(message)]
    if not changes:
        return request.tools or []
    offered = (known := {tool.name: tool for tool in request.tools or ()}).copy()
    for change in changes:
        if isinstance(change.tool, _ToolDefinition):
            _check_tool(change.tool.definition)
            known[change.tool.name] = change.tool.definition
        if (name := change.tool.name) not in known:
            raise BadRequest(f"a message names the tool `{name[:80]}`, which is not in `tools`")
        if isinstance(change, _ToolAddition):
            offered[name] = known[name]
        else:
            offered.pop(name, None)
    return list(offered.values())


def _add(chat: ChatBuilder, message: _InputMessage) -> None:
    parts: list[Json] = []
    for block in (
        [_TextBlock(message.content)] if isinstance(message.content, str) else message.content
    ):
        if isinstance(block, _ToolUse):
            chat.call(block.id, block.name, msgspec.json.encode(block.input).decode())
        elif isinstance(block, _ToolResult):
            failed = [text_part("Error:")] if block.is_error or block.status == "failed" else []
            chat.answer(block.tool_use_id, failed + _parts(block.content or []))
        elif isinstance(block, _Thinking):
            chat.reason(block.thinking, block.signature)
        elif isinstance(block, _Redacted):
            chat.reason("", block.data)
        elif not isinstance(block, _ToolAddition | _ToolRemoval):
            parts += _parts([block])
        elif message.role != "system":
            raise BadRequest("only a system message can add or remove a tool")
    if parts:
        chat.say(message.role, parts)


def _parts(content: str | list[Any]) -> list[Json]:
    parts = []
    for block in [_TextBlock(content)] if isinstance(content, str) else content:
        if isinstance(block, _TextBlock):
            parts.append(text_part(block.text))
        elif isinstance(block, _ImageBlock):
            parts.append({"type": "image_url", "image_url": {"url": block.source.url}})
        elif isinstance(block, _FoundTool):
            parts.append(loaded([block.tool_name]))
        elif block.citations and block.citations.enabled:
            raise BadRequest("no engine makes `citations`: turn them off")
        elif isinstance(block, _SearchResult):
            parts += [text_part(f"{block.title}\nSource: {block.source}"), *_parts(block.content)]
        else:
            parts += _document(block)
    return parts


def _document(block: _Document) -> list[Json]:
    source, parts = block.source, [text_part(text) for text in (block.title, block.context) if text]
    if isinstance(source, _Base64Source):
        file = {"filename": block.title or "document.pdf", "file_data": source.url}
        return [*parts, {"type": "file", "file": file}]
    return parts + _parts(source.data if isinstance(source, _Plain) else source.content)


def _check_tool(tool: _MessagesTool) -> None:
    if tool.type not in (None, "custom"):
        raise BadRequest(
            f"only Anthropic knows the tool `{tool.type[:80]}`: send one with an `input_schema`"
        )
    check_callers(tool.allowed_callers)


def _tool(tool: _MessagesTool) -> Json:
    about = tool.description
    if tool.input_examples:
        about = f"{about or ''}\n\nExamples: {msgspec.json.encode(tool.input_examples).decode()}"
    return function(tool.name, description=about, parameters=tool.input_schema, strict=tool.strict)


def _effort(thinking: _ThinkingConfig | None, effort: str | None) -> str | None:
    if thinking is None or thinking.type == "adaptive":
        return effort
    if thinking.type in ("disabled", "between_tools"):  # Some models have only the second.
        return "none"
    return effort or next(e for e, least in _EFFORTS.items() if thinking.budget_tokens >= least)


def _block(block: Block) -> Json:
    """As far as it has been made."""
    match first := block.first:
        case Seal():
            return {"type": "redacted_thinking", "data": str(first)}
        case Reasoning():
            signature = str(Seal(first.field)) if block.texts else ""
            return {"type": "thinking", "thinking": block.text, "signature": signature}
        case ToolDelta(id=id, name=name):
            return {"type": "tool_use", "id": id, "name": name, "input": input_of(block.text)}
    return text_part(block.text)


def _ending(answer: Answered) -> Json:
    if reason := _STOP_REASONS.get(answer.finish_reason):
        pass
    elif answer.message.get("refusal"):
        reason = "refusal"
    elif answer.message.get("tool_calls"):
        reason = "tool_use"
    elif answer.stop:
        return {"stop_reason": "stop_sequence", "stop_sequence": answer.stop}
    return {"stop_reason": reason or "end_turn", "stop_sequence": None}


def _usage(answer: Answered) -> Json:
    """Anthropic's count of the input leaves out what was cached."""
    cached, thought = min(answer.cached_tokens, answer.prompt_tokens), answer.reasoning_tokens
    return given(
        input_tokens=answer.prompt_tokens - max(cached, 0),
        output_tokens=tokens_made(answer),
        cache_read_input_tokens=cached if cached >= 0 else None,
        output_tokens_details={"thinking_tokens": thought} if thought else None,
    )


class Messages(BlockWriter):
    @staticmethod
    def error(status: int, code: str, message: str) -> Json:
        kind = _ERROR_TYPES.get(status, "invalid_request_error" if status < 500 else "api_error")
        if code == CONTEXT_TOO_LONG:  # Agents compact their chats on seeing these words.
            message = f"prompt is too long: {message}"
        error: Json = {"type": kind, "message": message, "code": code}
        if message == _NO_THREADS:  # With this code, Anthropic's SDK goes on without one.
            error["details"] = {"error_code": "thread_unsupported_request"}
        return {"type": "error", "error": error}

    def _document(self, answer: Answered, at: float) -> Json:
        return self._message() | _ending(answer) | {"usage": _usage(answer)}

    def _message(self) -> Json:
        return {
            "id": f"msg_{self._id}",
            "type": "message",
            "role": "assistant",
            "model": self._pool,
            "content": [_block(block) for block in self._blocks],
            "stop_reason": None,
            "stop_sequence": None,
            "usage": {"input_tokens": 0, "output_tokens": 0},
        }

    def _first(self) -> bytes:
        return self._event("message_start", message=self._message())

    def _open(self, block: Block) -> bytes:
        return self._event("content_block_start", index=block.index, content_block=_block(block))

    def _more(self, block: Block, text: str) -> bytes:
        if isinstance(block.first, Seal):
            return b""
        if isinstance(block.first, str):
            return self._delta(block, {"type": "text_delta", "text": str(text)})
        if isinstance(block.first, Reasoning):
            return self._delta(block, {"type": "thinking_delta", "thinking": text})
        return self._delta(block, {"type": "input_json_delta", "partial_json": ""})

    def _close(self, block: Block) -> bytes:
        frames = b""
        if isinstance(block.first, ToolDelta):  # Only whole arguments show whether they are JSON.
            whole = msgspec.json.encode(input_of(block.text)).decode()
            frames = self._delta(block, {"type": "input_json_delta", "partial_json": whole})
        if isinstance(block.first, Reasoning):
            signature = str(Seal(block.first.field))
            frames = self._delta(block, {"type": "signature_delta", "signature": signature})
        return frames + self._event("content_block_stop", index=block.index)

    def _idle(self) -> bytes:
        return self._more(self._blocks[-1], "") if self._blocks else self._event("ping")

    def _last(self, answer: Answered) -> bytes:
        ending = self._event("message_delta", delta=_ending(answer), usage=_usage(answer))
        return ending + self._event("message_stop")

    def _fail(self, status: int, code: str, message: str) -> bytes:
        return self._event("error", **self.error(status, code, message))

    def _delta(self, block: Block, delta: Json) -> bytes:
        return self._event("content_block_delta", index=block.index, delta=delta)


class CountMessages(Messages):
    def whole(self, answer: Answered, at: float) -> Json:
        return {"input_tokens": answer.prompt_tokens}
