"""Requests of OpenAI's Responses API, from clients that send the whole chat with each request."""

from collections.abc import Iterator
from typing import Any, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from stoker.errors import BadRequest
from stoker.gateway.apis.reading import (
    LANDMARKS,
    ChatBuilder,
    Json,
    Seal,
    ask_for_count,
    asks_to_prewarm,
    check_callers,
    function,
    given,
    loaded,
    prewarm,
    read_fields,
    take_fields,
    text_part,
)

_STORED = ("previous_response_id", "conversation", "prompt")
_ECHOED = {
    "instructions": None, "max_output_tokens": None, "metadata": None, "parallel_tool_calls": True,
    "reasoning": None, "temperature": None, "text": None, "tool_choice": "auto", "tools": (),
    "top_p": None,
}  # fmt: skip
"""The request's fields that a response repeats, and their defaults."""
_FREE_TEXT = {"type": "object", "properties": {"input": {"type": "string"}}, "required": ["input"]}
"""The parameters of the function that stands for a custom tool."""
SEAL_IN_ID = "_sealed_"
"""Pydantic AI sends a reasoning item's id back, but `encrypted_content` only to OpenAI's models. So
the id has the seal too. It drops an item with no `content`, so a seal has an empty text."""
SUMMARY = "summary"
"""The field of a seal that holds what a compaction has made of a chat."""
_SUMMARISE = (
    "The conversation so far is about to be replaced by a summary, from which you will carry on. "
    "Write that summary now, and nothing else. Include the task, its constraints, what has been "
    "done and found, the names and values that are still needed, and what remains to do."
)
_SUMMARY_FOLLOWS = "Your replies and tool calls up to here were replaced by this summary of them:"
_SEARCH = "tool_search"
"""The type of a tool that finds further tools, and the name of the function that stands for it."""
_UNDONE = {"failed": "Error:", "incomplete": "Incomplete:", "in_progress": "In progress:"}
"""The line that goes before a tool's result, since engines have no field for its status."""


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
        return msgspec.json.encode(FreeText(self.input)).decode()


class FreeText(Struct):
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
    execution: str | None = None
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


class _MoreTools(Struct, tag="additional_tools"):
    tools: list[_ResponsesTool]
    role: Literal["developer"] = "developer"


class _SearchCall(Struct, tag="tool_search_call"):
    call_id: str
    arguments: Any
    execution: Literal["client"] = "client"


class _SearchResult(Struct, tag="tool_search_output"):
    call_id: str
    tools: list[_ResponsesTool]
    execution: Literal["client"] = "client"


class _Update(Struct, tag="configuration_update"):
    reasoning: _Effort | None = None
    text: _Style | None = None


class _Compaction(Struct, tag="compaction"):
    encrypted_content: str


class _Trigger(Struct, tag="compaction_trigger"):
    pass


_Item = (
    _MessageItem | _Reasoning | _FunctionCallItem | _CustomCall | _Result | _CustomResult
    | _MoreTools | _SearchCall | _SearchResult | _Update | _Compaction | _Trigger
)  # fmt: skip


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
    said = request.input
    items: list[_Item] = [_MessageItem("user", said)] if isinstance(said, str) else said
    for item in items:
        if isinstance(item, _MoreTools | _SearchResult):
            offered |= _flatten(item.tools)
        elif isinstance(item, _Update):
            if item.reasoning and item.reasoning.effort:
                reasoning.effort = item.reasoning.effort
            if item.text and item.text.format:
                style.format = item.text.format
        elif isinstance(item, _Trigger) and item is not items[-1]:
            raise BadRequest("a `compaction_trigger` must be the last item of `input`")
    tools, choice = _choose(offered, request.tool_choice)
    chat = _chat_of(request.instructions, items, reasoning.context == "current_turn")
    fields |= given(
        messages=chat.finish(),
        tools=[_function(name, tool) for name, tool in tools.items()],
        tool_choice=choice if tools or choice not in ("auto", "none") else None,
        parallel_tool_calls=request.parallel_tool_calls if tools else None,
        max_tokens=request.max_output_tokens,
        reasoning_effort=reasoning.effort,
        response_format=_format(style.format or {}),
        verbosity=style.verbosity,
    )
    names = {name: (tool.type, tool.name, tool.namespace) for name, tool in tools.items()}
    notes: Json = {"echo": echo, "tools": names, LANDMARKS: chat.landmarks}
    if items and isinstance(items[-1], _Trigger):
        # The tools stay on offer, since they are part of the prompt that the engine has cached.
        fields.pop("response_format", None)
        fields.pop("tool_choice", None)
        fields |= {"tool_choice": "none"} if tools else {}
        notes["compacts"] = True
    if asks_to_prewarm(fields):
        notes |= prewarm(fields)
    return notes


def translate_compact(fields: Json) -> Json:
    """As at OpenAI, the reply repeats what the user and the developer have said."""
    items = fields.get("input") or []
    if type(items) is str:
        items = [{"role": "user", "content": items}]
    if not items or type(items) is not list:
        raise BadRequest("there is no chat to compact: send it in `input`")
    fields.update(input=[*items, {"type": "compaction_trigger"}], stream=False)
    notes = translate(fields)
    return notes | {"kept": [kept for item in items if (kept := _kept(item))]}


def _kept(item: Json) -> Json | None:
    """Return what a compaction leaves of an item that has been checked."""
    if item["type"] == "tool_search_output":
        return {"type": "additional_tools", "role": "developer", "tools": item["tools"]}
    if item["type"] != "message":
        return item if item["type"] in ("additional_tools", "configuration_update") else None
    if item["role"] == "assistant":
        return None
    content = item["content"]
    parts = [{"type": "input_text", "text": content}] if type(content) is str else content
    return item | {"content": parts, "status": "completed"}


def translate_count(fields: Json) -> Json:
    notes = translate(fields)
    ask_for_count(fields)
    return notes


def _chat_of(instructions: str | None, items: list[_Item], forgets_reasoning: bool) -> ChatBuilder:
    chat = ChatBuilder()
    if instructions:
        chat.say("system", _parts(instructions))
    compacted = max((n for n, item in enumerate(items) if type(item) is _Compaction), default=0)
    turns = (
        n for n, item in enumerate(items) if type(item) is _MessageItem and item.role == "user"
    )
    reasons_from = max(turns, default=0) if forgets_reasoning else 0
    for number, item in enumerate(items):
        is_said = isinstance(item, _MessageItem) and item.role != "assistant"
        is_system = isinstance(item, _MessageItem) and item.role in ("system", "developer")
        chat.begin_item(number, is_system, may_cut=not forgets_reasoning)
        if isinstance(item, _MoreTools | _SearchResult | _Update):
            chat.landmarks.settings.append(number)
        if (number < compacted and not is_said) or isinstance(item, _MoreTools | _Update):
            continue
        if isinstance(item, _Compaction):
            chat.interject(_parts(f"{_SUMMARY_FOLLOWS}\n\n{_summary_in(item)}"))
        elif isinstance(item, _Trigger):
            chat.interject(_parts(_SUMMARISE))
        elif isinstance(item, _SearchCall):
            chat.call(item.call_id, _SEARCH, msgspec.json.encode(item.arguments).decode())
        elif isinstance(item, _SearchResult):
            chat.answer(item.call_id, [loaded([name for name, _ in _flatten(item.tools)])])
        elif isinstance(item, _MessageItem):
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
            in_id = (item.id or "").partition(SEAL_IN_ID)[2]
            chat.reason("".join(thoughts), item.encrypted_content or in_id)
    return chat


def _summary_in(item: _Compaction) -> str:
    seals = Seal.read(item.encrypted_content)
    if not (seals and type(summary := seals[0].fields.get(SUMMARY)) is str):
        raise BadRequest("the chat has a `compaction` that another provider made: leave it out")
    return summary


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
                    about = f"{outer.description}\n\n{tool.description or ''}"
                    tool = replace(tool, description=about)
            if tool.type == _SEARCH and tool.execution == "client":
                tool.name = _SEARCH
            elif tool.type not in ("function", "custom"):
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
    if tool.type != "custom":
        return function(name, description=about, parameters=tool.parameters, strict=tool.strict)
    if tool.format and (grammar := tool.format.get("definition")):
        about = f"{about or ''}\n\n`input` must match this {tool.format.get('syntax')}:\n{grammar}"
    return function(name, description=about, parameters=_FREE_TEXT)


def _format(form: Json) -> Json | None:
    if form.get("type") == "json_schema":
        schema = {name: value for name, value in form.items() if name != "type"}
        return {"type": "json_schema", "json_schema": schema}
    return None if form.get("type", "text") == "text" else form
