"""OpenAI's Responses API, for clients that send the whole chat with each request."""

import time
from collections.abc import Iterator
from typing import Any, Literal

import msgspec
from msgspec import Struct

from stoker.errors import BadRequest
from stoker.gateway.apis.reading import (
    ChatBuilder,
    Json,
    Seal,
    ask_for_count,
    check_callers,
    function,
    given,
    read_fields,
    take_fields,
    text_part,
)
from stoker.gateway.apis.writing import Block, BlockWriter, RefusalText, tokens_made
from stoker.gateway.orders import Answered, Failed
from stoker.protocol.deltas import REASONING_FIELDS, Reasoning, ToolDelta

_STORED = ("previous_response_id", "conversation", "prompt")
_ECHOED = {
    "instructions": None, "max_output_tokens": None, "metadata": None, "parallel_tool_calls": True,
    "reasoning": None, "temperature": None, "text": None, "tool_choice": "auto", "tools": (),
    "top_p": None,
}  # fmt: skip
"""The request's fields that a response repeats, and their defaults."""
_FREE_TEXT = {"type": "object", "properties": {"input": {"type": "string"}}, "required": ["input"]}
"""The parameters of the function that stands for a custom tool."""
_SEAL_IN_ID = "_sealed_"
"""Pydantic AI sends a reasoning item's id back, but `encrypted_content` only to OpenAI's models. So
the id has the seal too. It drops an item with no `content`, so a seal has an empty text."""
_UNDONE = {"failed": "Error:", "incomplete": "Incomplete:", "in_progress": "In progress:"}
"""The line that goes before a tool's result, since engines have no field for its status."""
_CUT = {"length": "max_output_tokens", "content_filter": "content_filter"}


class _InputText(Struct, tag="input_text"):
    text: str


class _OutputText(_InputText, tag="output_text"):
    pass


class _Refusal(Struct, tag="refusal"):
    text: str = msgspec.field(name="refusal")


class _InputImage(Struct, tag="input_image"):
    image_url: str
    detail: str | None = None
    file_id: None = None


class _InputFile(Struct, tag="input_file"):
    file_data: str
    filename: str | None = None
    detail: Literal["auto"] | None = None
    file_id: None = None
    file_url: None = None


_Content = str | list[_InputText | _OutputText | _Refusal | _InputImage | _InputFile]


class _MessageItem(Struct, tag="message"):
    role: Literal["user", "assistant", "system", "developer"]
    content: _Content


class _Thought(Struct):
    text: str


class _Reasoning(Struct, tag="reasoning"):
    id: str | None = None
    summary: list[_Thought] | None = None
    content: list[_Thought] | None = None
    encrypted_content: str | None = None


class _FunctionCallItem(Struct, tag="function_call"):
    call_id: str
    name: str
    arguments: str
    namespace: str | None = None


class _CustomCall(Struct, tag="custom_tool_call"):
    call_id: str
    name: str
    input: str
    namespace: str | None = None

    @property
    def arguments(self) -> str:
        return msgspec.json.encode(_FreeText(self.input)).decode()


class _FreeText(Struct):
    input: str


class _Result(Struct, tag="function_call_output"):
    call_id: str
    output: _Content
    status: Literal["completed", "failed", "incomplete", "in_progress"] | None = None
    name: str | None = None
    namespace: str | None = None
    """These two repeat what the call says."""


class _CustomResult(_Result, tag="custom_tool_call_output"):
    pass


_Item = _MessageItem | _Reasoning | _FunctionCallItem | _CustomCall | _Result | _CustomResult


class _ResponsesTool(Struct):
    """A tool, or a choice of tools."""

    type: str
    name: str = ""
    namespace: str | None = None
    description: str | None = None
    parameters: Json | None = None
    strict: bool | None = None
    format: Json | None = None
    tools: "list[_ResponsesTool] | None" = None
    mode: str = "auto"
    allowed_callers: list[str] | None = None
    output_schema: Any = None
    """It is for programs that call the tool, and engines run none."""


class _OfferedTools(Struct):
    tools: list[_ResponsesTool] | None = None


class _Effort(Struct, forbid_unknown_fields=True):
    effort: str | None = None
    context: Literal["auto", "all_turns", "current_turn"] | None = None
    mode: Literal["standard"] | None = None
    summary: Any = None
    generate_summary: Any = None


class _Style(Struct, forbid_unknown_fields=True):
    format: Json | None = None
    verbosity: str | None = None


class _ResponsesRequest(Struct):
    input: str | list[_Item] = []
    instructions: str | None = None
    tools: list[_ResponsesTool] | None = None
    tool_choice: str | _ResponsesTool | None = None
    parallel_tool_calls: bool | None = None
    max_output_tokens: int | None = None
    reasoning: _Effort | None = None
    text: _Style | None = None
    include: list[str] | None = None
    messages: None = None


def translate(fields: Json) -> Json:
    if stored := [f"`{name}`" for name in _STORED if fields.get(name)]:
        raise BadRequest(f"the gateway keeps nothing for {stored[0]}: send the chat in `input`")
    for item in fields["input"] if type(fields.get("input")) is list else ():
        if type(item) is dict and not item.get("type"):
            item["type"] = "message" if "role" in item else "item_reference"
    echo = {n: usual if fields.get(n) is None else fields[n] for n, usual in _ECHOED.items()}
    offered = dict(_flatten(read_fields(fields, _OfferedTools).tools or []))
    request = take_fields(fields, _ResponsesRequest)
    if "message.output_text.logprobs" in (request.include or ()):
        raise BadRequest("the gateway cannot `include` logprobs")
    reasoning, style = request.reasoning or _Effort(), request.text or _Style()
    tools, choice = _choose(offered, request.tool_choice)
    fields |= given(
        messages=_messages(request, reasoning.context == "current_turn"),
        tools=[_function(name, tool) for name, tool in tools.items()],
        tool_choice=choice if tools or choice not in ("auto", "none") else None,
        parallel_tool_calls=request.parallel_tool_calls if tools else None,
        max_tokens=request.max_output_tokens,
        reasoning_effort=reasoning.effort,
        response_format=_format(style.format or {}),
        verbosity=style.verbosity,
    )
    names = {name: (tool.type, tool.name, tool.namespace) for name, tool in tools.items()}
    return {"echo": echo, "tools": names}


def translate_count(fields: Json) -> Json:
    notes = translate(fields)
    ask_for_count(fields)
    return notes


def _messages(request: _ResponsesRequest, forgets_reasoning: bool) -> list[Json]:
    chat, items = ChatBuilder(), request.input
    if isinstance(items, str):
        items = [_MessageItem("user", items)]
    if request.instructions:
        chat.say("system", _parts(request.instructions))
    turns = (
        n for n, item in enumerate(items) if type(item) is _MessageItem and item.role == "user"
    )
    reasons_from = max(turns, default=0) if forgets_reasoning else 0
    for number, item in enumerate(items):
        if isinstance(item, _MessageItem):
            chat.say("system" if item.role == "developer" else item.role, _parts(item.content))
        elif isinstance(item, _Result):
            marks = [text_part(_UNDONE[item.status])] if item.status in _UNDONE else []
            chat.answer(item.call_id, marks + _parts(item.output))
        elif not isinstance(item, _Reasoning):
            chat.call(item.call_id, _flat_name(item), item.arguments)
        elif number >= reasons_from:
            if item.encrypted_content and not item.content:  # A summary cannot stand in for it.
                chat.check_readable(item.encrypted_content)
            thoughts = [thought.text for thought in item.content or item.summary or ()]
            in_id = (item.id or "").partition(_SEAL_IN_ID)[2]
            chat.reason("".join(thoughts), item.encrypted_content or in_id)
    return chat.finish()


def _parts(content: _Content) -> list[Json]:
    return [text_part(content)] if isinstance(content, str) else [_part(each) for each in content]


def _part(part: _InputText | _Refusal | _InputImage | _InputFile) -> Json:
    if isinstance(part, _InputImage):
        detail = "high" if part.detail == "original" else part.detail
        return {"type": "image_url", "image_url": given(url=part.image_url, detail=detail)}
    if isinstance(part, _InputFile):
        return {"type": "file", "file": given(filename=part.filename, file_data=part.file_data)}
    return text_part(part.text)


def _flat_name(named: _ResponsesTool | _FunctionCallItem | _CustomCall) -> str:
    return f"{named.namespace}__{named.name}" if named.namespace else named.name


def _flatten(tools: list[_ResponsesTool]) -> Iterator[tuple[str, _ResponsesTool]]:
    """Engines know no namespaces. Each one's description goes before that of its first tool."""
    seen = set()
    for outer in tools:
        for number, tool in enumerate(
            (outer.tools or ()) if outer.type == "namespace" else [outer]
        ):
            if tool is not outer:
                tool.namespace = outer.name
                if outer.description and not number:
                    tool.description = f"{outer.description}\n\n{tool.description or ''}"
            if tool.type not in ("function", "custom"):
                fix = ' (for Codex, set `web_search = "disabled"`)' * (tool.type == "web_search")
                raise BadRequest(f"no engine has the tool `{tool.type[:80]}`: leave it out{fix}")
            check_callers(tool.allowed_callers)
            if (name := _flat_name(tool)) in seen:
                raise BadRequest(f"two of the `tools` would be named `{name[:80]}`")
            seen.add(name)
            yield name, tool


def _choose(
    tools: dict[str, _ResponsesTool], choice: str | _ResponsesTool | None
) -> tuple[dict[str, _ResponsesTool], str | Json | None]:
    if not isinstance(choice, _ResponsesTool):
        return tools, choice
    if choice.type != "allowed_tools":
        return tools, function(_named_by(choice, tools)[0])
    allowed = {name for each in choice.tools or () for name in _named_by(each, tools)}
    return {name: tool for name, tool in tools.items() if name in allowed}, choice.mode


def _named_by(choice: _ResponsesTool, tools: dict[str, _ResponsesTool]) -> list[str]:
    """The engine's names for a chosen tool or namespace. The Agents SDK writes `NAMESPACE.NAME`."""
    if choice.type == "namespace" and not choice.tools:
        names = [name for name, tool in tools.items() if tool.namespace == choice.name]
    else:
        names = [n if n in tools else "__".join(n.rsplit(".", 1)) for n, _ in _flatten([choice])]
    if not names or any(name not in tools for name in names):
        raise BadRequest(f"`tool_choice` names `{choice.name[:80]}`, which is not in `tools`")
    return names


def _function(name: str, tool: _ResponsesTool) -> Json:
    about = tool.description
    if tool.type == "function":
        return function(name, description=about, parameters=tool.parameters, strict=tool.strict)
    if tool.format and (grammar := tool.format.get("definition")):
        about = f"{about or ''}\n\n`input` must match this {tool.format.get('syntax')}:\n{grammar}"
    return function(name, description=about, parameters=_FREE_TEXT)


def _format(form: Json) -> Json | None:
    if form.get("type") == "json_schema":
        schema = {name: value for name, value in form.items() if name != "type"}
        return {"type": "json_schema", "json_schema": schema}
    return None if form.get("type", "text") == "text" else form


def _free_text(arguments: str) -> str:
    try:
        return msgspec.json.decode(arguments, type=_FreeText).input
    except (msgspec.DecodeError, RecursionError):
        return arguments


def _content(block: Block) -> Json:
    if isinstance(block.first, Reasoning | Seal):
        return {"type": "reasoning_text", "text": block.text}
    if isinstance(block.first, RefusalText):
        return {"type": "refusal", "refusal": block.text}
    return {"type": "output_text", "text": block.text, "annotations": []}


def _summary(block: Block) -> Json:
    """The whole reasoning again, for clients such as LangChain that stream only summaries."""
    return {"type": "summary_text", "text": block.text}


def _seal(block: Block) -> Seal | None:
    first = block.first
    if isinstance(first, Reasoning):
        return Seal(first.field)
    return first if isinstance(first, Seal) else None


def _usage(answer: Answered) -> Json:
    made, cached = tokens_made(answer), max(answer.cached_tokens, 0)
    return {
        "input_tokens": answer.prompt_tokens,
        "input_tokens_details": {"cached_tokens": cached, "cache_write_tokens": 0},
        "output_tokens": made,
        "output_tokens_details": {"reasoning_tokens": answer.reasoning_tokens},
        "total_tokens": answer.prompt_tokens + made,
    }


class Responses(BlockWriter):
    def __init__(self, id: str, pool: str, notes: Json) -> None:
        super().__init__(id, pool, notes)
        self._at = time.time()
        self._events = 0
        self._status = "completed"

    def whole(self, answer: Answered, at: float) -> Json:
        self._note(answer)
        return super().whole(answer, at)

    def end(self, outcome: Answered | Failed) -> bytes:
        if isinstance(outcome, Answered):
            self._note(outcome)
        return super().end(outcome)

    def _note(self, answer: Answered) -> None:
        if answer.finish_reason in _CUT:
            self._status = "incomplete"

    def _document(self, answer: Answered, at: float) -> Json:
        cut = _CUT.get(answer.finish_reason)
        return self._response(self._status) | {
            "created_at": int(at),
            "incomplete_details": cut and {"reason": cut},
            "output": [self._item(block, self._status) for block in self._blocks],
            "usage": _usage(answer),
        }

    def _response(self, status: str) -> Json:
        return {
            "id": f"resp_{self._id}",
            "object": "response",
            "created_at": int(self._at),
            "model": self._pool,
            "status": status,
            "error": None,
            "output": [],
            "store": False,
            **self._notes["echo"],
        }

    def _tool(self, call: ToolDelta) -> tuple[str, str, str | None]:
        """Its type, name and namespace, as the client knows them."""
        kind, name, namespace = self._notes["tools"].get(call.name) or ("function", call.name, None)
        return kind, name, namespace

    def _item_id(self, block: Block) -> str:
        prefix = {str: "msg", RefusalText: "msg", ToolDelta: "fc"}.get(type(block.first), "rs")
        id, seal = f"{prefix}_{self._id}{block.index}", _seal(block)
        return id if seal in (None, Seal(REASONING_FIELDS[0])) else f"{id}{_SEAL_IN_ID}{seal}"

    def _item(self, block: Block, status: str) -> Json:
        """As far as it has been made."""
        first, item = block.first, {"id": self._item_id(block), "status": status}
        if isinstance(first, ToolDelta):
            kind, name, namespace = self._tool(first)
            item |= given(call_id=first.id, name=name, namespace=namespace)
            if kind == "custom":
                return item | {"type": "custom_tool_call", "input": _free_text(block.text)}
            return item | {"type": "function_call", "arguments": block.text}
        said: Json = item | {"content": [_content(block)] if block.texts else []}
        if isinstance(first, str):
            return said | {"type": "message", "role": "assistant"}
        summary = [_summary(block)] if block.text else []
        return said | {
            "type": "reasoning",
            "summary": summary,
            "encrypted_content": str(_seal(block)),
        }

    def _first(self) -> bytes:
        created = self._event("response.created", response=self._response("in_progress"))
        return created + self._idle()

    def _open(self, block: Block) -> bytes:
        item = self._item(block, "in_progress")
        frames = self._event("response.output_item.added", output_index=block.index, item=item)
        if not isinstance(block.first, ToolDelta):
            frames += self._tell(block, "content_part.added", content_index=0, part=_content(block))
        if isinstance(block.first, Reasoning):
            frames += self._tell_summary(block, "part.added", part=_summary(block))
        return frames

    def _more(self, block: Block, text: str) -> bytes:
        if isinstance(block.first, RefusalText):
            return self._tell(block, "refusal.delta", content_index=0, delta=str(text))
        if isinstance(block.first, str):
            return self._tell(block, "output_text.delta", content_index=0, delta=text, logprobs=())
        if not isinstance(block.first, ToolDelta):
            frames = self._tell(block, "reasoning_text.delta", content_index=0, delta=text)
            return frames + self._tell_summary(block, "text.delta", delta=text) if text else frames
        if self._tool(block.first)[0] == "custom":
            return b""
        return self._tell(block, "function_call_arguments.delta", delta=text)

    def _close(self, block: Block) -> bytes:
        item, text, frames = self._item(block, self._status), block.text, b""
        if "arguments" in item:
            frames = self._tell(block, "function_call_arguments.done", arguments=text)
        elif "input" in item:
            frames = self._tell(block, "custom_tool_call_input.delta", delta=item["input"])
            frames += self._tell(block, "custom_tool_call_input.done", input=item["input"])
        for part in item.get("content", ()):
            done = f"{part['type']}.done"
            said: Json = {"refusal": text} if "refusal" in part else {"text": text, "logprobs": ()}
            frames = self._tell(block, done, content_index=0, **said)
            frames += self._tell(block, "content_part.done", content_index=0, part=part)
        for part in item.get("summary", ()):
            frames += self._tell_summary(block, "text.done", text=text)
            frames += self._tell_summary(block, "part.done", part=part)
        return frames + self._event(
            "response.output_item.done", output_index=block.index, item=item
        )

    def _idle(self) -> bytes:
        return self._event("response.in_progress", response=self._response("in_progress"))

    def _last(self, answer: Answered) -> bytes:
        return self._event(f"response.{self._status}", response=self._document(answer, self._at))

    def _fail(self, status: int, code: str, message: str) -> bytes:
        """OpenAI's SDKs raise only at an event that has `error` itself."""
        failure = self.error(status, code, message)
        response = self._response("failed") | failure
        return self._begin() + self._event("response.failed", response=response, **failure)

    def _tell(self, block: Block, kind: str, **fields: object) -> bytes:
        id = self._item_id(block)
        return self._event(f"response.{kind}", item_id=id, output_index=block.index, **fields)

    def _tell_summary(self, block: Block, kind: str, **fields: object) -> bytes:
        return self._tell(block, f"reasoning_summary_{kind}", summary_index=0, **fields)

    def _event(self, kind: str, /, **fields: object) -> bytes:
        self._events += 1
        return super()._event(kind, sequence_number=self._events - 1, **fields)


class CountResponses(Responses):
    def whole(self, answer: Answered, at: float) -> Json:
        return {"object": "response.input_tokens", "input_tokens": answer.prompt_tokens}
