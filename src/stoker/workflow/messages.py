"""The parts of a prompt, and a model's reply."""

from __future__ import annotations

import asyncio
from collections.abc import Iterable
from functools import cached_property
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from stoker.errors import BadRequest
from stoker.protocol.replies import text_of
from stoker.workflow.encoding.codecs import is_checked, to_json
from stoker.workflow.encoding.digits import read_number
from stoker.workflow.encoding.holes import FutureJson, fill_each
from stoker.workflow.files import File
from stoker.workflow.prompts import NamedMessage, Prompt
from stoker.workflow.replay.futures import Future

_ROLES = ("system", "developer", "user", "assistant", "tool", "function")
_USER = b'{"role":"user","content":'
_WHAT = "a message"
_USERS_KEYS = frozenset({"role", "content", "name"})


class Message(dict[str, Any]):
    """An OpenAI message that is sent with its own `role`. Never make one of untrusted data."""

    __slots__ = ()


class Text(NamedTuple):
    """A message whose content is a value. Text stays as it is; all else is shown as JSON."""

    opening: bytes
    value: Any


class ToolCall(Struct):
    """A model's request to use a tool. It is untrusted: look `name` up among those you offered."""

    id: str
    name: str
    arguments: str
    """The JSON text, as the model wrote it."""

    @property
    def args(self) -> dict[str, Any]:
        """Raises `BadRequest` if the model did not write a JSON object."""
        decoder = msgspec.json.Decoder(
            dict[str, Any], float_hook=read_number if is_checked() else None
        )
        try:
            return decoder.decode(self.arguments or "{}")
        except (msgspec.DecodeError, RecursionError) as error:
            raise BadRequest(f"the arguments for {self.name} are malformed: {error}") from None

    def result(self, value: Any) -> Text:
        """The part that answers this request, from a value or a future."""
        opening = b'{"role":"tool","tool_call_id":%b,"content":' % msgspec.json.encode(self.id)
        return Text(opening, value)


class TokenUsage(NamedTuple):
    """A call's tokens as the engine counted them, or 0. The prompt's include the cached ones."""

    prompt_tokens: int = 0
    cached_tokens: int = 0
    output_tokens: int = 0


class Reply(Struct, dict=True):
    message: Message
    """The assistant's message, as the OpenAI API gives it."""
    finish_reason: str
    """`stop` or `tool_calls` if it is whole. `length` or `content_filter` if it was cut short."""

    @cached_property
    def usage(self) -> TokenUsage:
        """Only the agent that asked has it. It is no field, since the state of a cache must not
        find its way into a prompt or an event with the reply."""
        return TokenUsage()

    @property
    def content(self) -> str:
        return text_of(self.message.get("content"))

    @property
    def tool_calls(self) -> list[ToolCall]:
        return [
            ToolCall(call["id"], call["function"]["name"], call["function"]["arguments"])
            for call in self.message.get("tool_calls") or ()
        ]


def system_message(value: Any) -> Text:
    return Text(b'{"role":"system","content":', value)


class _FilesOpening(bytes):
    """The opening of a message whose content may prove to be a file, or a list with files in it.
    It is empty if the draft has the whole message."""

    content: Any
    """A file, a future, or a list that has those in their places and None in the others."""


Draft = tuple[bytes | None, bytes]
"""A message's opening, and its content with holes. With no opening, the whole message."""


def draft(parts: Iterable[Any], holes: list[Future[Any]]) -> list[Draft]:
    """Each part is a message of its own, so that chats which begin alike share a prefix."""
    drafts: list[Draft] = []
    for part in parts:
        if type(part) is str:
            drafts.append((_USER, to_json(part, _WHAT)))
        elif isinstance(part, Text):
            drafts.append(_with_content(part.opening, part.value, holes))
        elif isinstance(part, list | tuple):
            drafts += draft(part, holes)
        elif isinstance(part, dict) and _is_message(part):
            if type(content := part.get("content")) is Prompt:
                drafts.append((None, NamedMessage.of(part)))
            else:
                drafts.append((_files_opening(b"", content), to_json(part, _WHAT, holes)))
        else:
            drafts.append(_with_content(_USER, part, holes))
    return drafts


def _with_content(opening: bytes, value: Any, holes: list[Future[Any]]) -> Draft:
    if type(value) is Prompt:
        return None, NamedMessage.of(msgspec.json.decode(opening + b"0}") | {"content": value})
    if type(value) is File:
        return None, b"%b%b}" % (opening, value._content())
    return _files_opening(opening, value) or opening, to_json(value, _WHAT, holes)


def _files_opening(opening: bytes, content: Any) -> _FilesOpening | None:
    """None if the content can hold no file."""
    if type(content) in (list, tuple):
        content = [each if isinstance(each, (File, Future)) else None for each in content]
        if all(each is None for each in content):
            return None
    elif not isinstance(content, (File, Future)):
        return None
    marked = _FilesOpening(opening)
    marked.content = content
    return marked


def _is_message(part: dict[Any, Any]) -> bool:
    """A client or a tool may have made a plain dict, so it never speaks as anyone but the user."""
    has_role = part.get("role") in _ROLES
    if not is_checked():
        return has_role
    if isinstance(part, Message):
        return True
    if not has_role or ("content" not in part and "tool_calls" not in part):
        return False
    if part["role"] == "user" and part.keys() <= _USERS_KEYS:
        return True
    raise BadRequest(
        f"a dict with the role {part['role']!r} could be a message or data: pass "
        "stoker.Message(it) to send it with that role, or json.dumps(it) to show it to the model"
    )


def finish(drafts: list[Draft], values: list[bytes]) -> list[bytes]:
    messages = []
    contents = fill_each([content for _, content in drafts], values, _WHAT)
    for (opening, _), content in zip(drafts, contents, strict=True):
        if opening:
            if not content.lstrip().startswith(b'"'):
                content = _attached(opening, content) or msgspec.json.encode(content.decode())
            content = b"%b%b}" % (opening, content)
        elif opening is not None and _may_hold_a_file(content):
            fields = msgspec.json.decode(content, type=dict[str, msgspec.Raw])
            if attached := _attached(opening, bytes(fields["content"])):
                content = msgspec.json.encode(fields | {"content": msgspec.Raw(attached)})
        messages.append(content)
    return messages


def _may_hold_a_file(content: bytes) -> bool:
    return b'"sha256"' in content and b'"media_type"' in content


def _attached(opening: bytes, content: bytes) -> bytes | None:
    """The content with its files as parts, or None if it has none. A file goes by its type and
    never by its look, since any tool can return such a dict."""
    if type(opening) is not _FilesOpening or not _may_hold_a_file(content):
        return None
    if type(value := _settled(opening.content)) is File:
        return value._content()
    items = [*map(_settled, value)] if type(value) in (list, tuple) else []
    if File not in map(type, items):
        return None
    parts: list[Any] = []
    for item, raw in zip(items, msgspec.json.decode(content, type=list[msgspec.Raw]), strict=True):
        if type(item) is File:
            parts.append(item.part())
        elif (written := bytes(raw)).startswith(b'"'):
            parts.append({"type": "text", "text": raw})
        else:  # Only in a whole message is an item a part already.
            parts.append({"type": "text", "text": written.decode()} if opening else raw)
    return msgspec.json.encode(parts)


def _settled(value: Any) -> Any:
    """A future's value. A list is read again, since the agent may have changed its own copy."""
    if not isinstance(value, Future):
        return value
    result = asyncio.Future.result(value)
    if type(result) is list and type(data := getattr(value, "_data", None)) is FutureJson:
        return data.read()
    return result
