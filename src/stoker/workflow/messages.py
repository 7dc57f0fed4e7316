"""The parts of a prompt, and a model's reply."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from stoker.errors import BadRequest
from stoker.protocol.replies import text_of
from stoker.workflow.encoding.values import HOLE, fill, to_json
from stoker.workflow.replay.futures import Future

_ROLES = ("system", "developer", "user", "assistant", "tool", "function")
_USER = b'{"role":"user","content":'
_WHAT = "a message"


class Text(NamedTuple):
    """A message whose content is a value. Text stays as it is; all else is shown as JSON."""

    opening: bytes
    value: Any


class ToolCall(Struct):
    """A model's request to use a tool. It is untrusted: look `name` up among those you offered."""

    id: str
    name: str
    arguments: str
    """As the model wrote them."""

    @property
    def args(self) -> dict[str, Any]:
        """Raises `BadRequest` if the model did not write a JSON object."""
        try:
            return msgspec.json.decode(self.arguments or "{}", type=dict[str, Any])
        except (msgspec.DecodeError, RecursionError) as error:
            raise BadRequest(f"the arguments for {self.name} are malformed: {error}") from None

    def result(self, value: Any) -> Text:
        """The part that answers this request, from a value or a future."""
        opening = b'{"role":"tool","tool_call_id":%b,"content":' % msgspec.json.encode(self.id)
        return Text(opening, value)


class Reply(Struct):
    message: dict[str, Any]
    """The assistant's message, as the OpenAI API gives it."""
    finish_reason: str
    """`stop` or `tool_calls` if it is whole. `length` or `content_filter` if it was cut short."""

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


Draft = tuple[bytes | None, bytes]
"""A message's opening, and its content with holes. With no opening, the whole message."""


def draft(parts: Iterable[Any], holes: list[Future[Any]]) -> list[Draft]:
    """Each part is a message of its own, so that chats which begin alike share a prefix."""
    drafts: list[Draft] = []
    for part in parts:
        if type(part) is str:
            drafts.append((_USER, to_json(part, _WHAT)))
        elif isinstance(part, Text):
            drafts.append((part.opening, to_json(part.value, _WHAT, holes)))
        elif isinstance(part, list | tuple):
            drafts += draft(part, holes)
        elif isinstance(part, dict) and part.get("role") in _ROLES:
            drafts.append((None, to_json(part, _WHAT, holes)))
        else:
            drafts.append((_USER, to_json(part, _WHAT, holes)))
    return drafts


def finish(drafts: list[Draft], values: list[bytes]) -> list[bytes]:
    messages, used = [], 0
    for opening, content in drafts:
        if values and (count := content.count(HOLE)):
            content = fill(content, values[used : used + count], _WHAT)
            used += count
        if opening is not None:
            if not content.lstrip().startswith(b'"'):
                content = msgspec.json.encode(content.decode())
            content = b"%b%b}" % (opening, content)
        messages.append(content)
    return messages
