"""Makes a chat that a server has refused acceptable, where an earlier reply is to blame.

A model can write a tool call that servers refuse to read back, and one server can add a field
that another refuses. Either would fail every later call of the chat. The stored chat is never
changed, and only a refusal leads here, so the chats that a server accepts cost nothing.
"""

import re
from collections.abc import Sequence
from typing import Any

import msgspec

_STANDARD = ("role", "content", "tool_calls", "id", "type", "function", "name", "arguments")
_UNKNOWN_FIELD = re.compile(
    r"unsupported|not (supported|permitted|allowed)|unknown|unrecognized|unexpected", re.IGNORECASE
)
_NOT_IN_A_NAME = re.compile(r"[^a-zA-Z0-9_-]")
_NAME_CHARS_MAX = 64


def repair(messages: Sequence[bytes], refusal: str) -> list[bytes] | None:
    """None if there is nothing to repair."""
    refused = set(re.findall(r"\w+", refusal)) if _UNKNOWN_FIELD.search(refusal) else set()
    refused.difference_update(_STANDARD)
    names = "name" in refusal
    repaired = [_repair(m, refused, names) if b'"assistant"' in m else m for m in messages]
    return None if repaired == list(messages) else repaired


def _repair(encoded: bytes, refused: set[str], names: bool) -> bytes:
    try:
        message = msgspec.json.decode(encoded, type=dict[str, Any])
        if message.get("role") != "assistant":
            return encoded
        fixed = _without(message, refused)
        if isinstance(calls := message.get("tool_calls"), list):
            fixed["tool_calls"] = [_repair_call(call, refused, names) for call in calls]
        return encoded if fixed == message else msgspec.json.encode(fixed)
    except (msgspec.DecodeError, RecursionError):
        return encoded


def _without(fields: dict[str, Any], names: set[str]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if name not in names}


def _repair_call(call: Any, refused: set[str], names: bool) -> Any:
    if not (isinstance(call, dict) and isinstance(call.get("function"), dict)):
        return call
    function = _without(call["function"], refused)
    function["arguments"] = _as_object(function.get("arguments"))
    if names and isinstance(name := function.get("name"), str):
        function["name"] = _NOT_IN_A_NAME.sub("_", name)[:_NAME_CHARS_MAX]
    return _without(call, refused) | {"function": function}


def _as_object(arguments: Any) -> str:
    """What the model wrote stays in sight, so that it can see its mistake."""
    if not isinstance(arguments, str):
        arguments = "" if arguments is None else msgspec.json.encode(arguments).decode()
    try:
        msgspec.json.decode(arguments, type=dict[str, Any])
    except (msgspec.DecodeError, RecursionError):
        wrapped = {"malformed_arguments": arguments} if arguments.strip() else {}
        return msgspec.json.encode(wrapped).decode()
    return str(arguments)
