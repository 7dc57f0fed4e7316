"""Turns an MCP server's answer into the text that a model reads.

Each part is either shown or named. Only `_meta` and annotations are left out, since the protocol
means them for the client and not for the model.
"""

from typing import Any

import mcp
import msgspec
from mcp import types


def text_of_result(result: types.CallToolResult) -> str:
    lines = [_show(part) for part in result.content]
    data = result.structured_content
    texts = [part.text for part in result.content if isinstance(part, types.TextContent)]
    if data is not None and not _is_repeated(data, texts):
        lines.append(_json(data))
    return "\n".join(lines)


def text_of_error(error: mcp.MCPError) -> str:
    return error.message if error.data is None else f"{error.message}\n{_json(error.data)}"


def _show(part: types.ContentBlock) -> str:
    """A chat takes only text as a tool's result, so a binary part is named and left out."""
    match part:
        case types.TextContent():
            return part.text
        case types.ResourceLink():
            fields = {"uri", "name", "title", "description", "mime_type", "size"}
            link = part.model_dump(mode="json", include=fields, by_alias=True, exclude_none=True)
            return f"[link: {_json(link)}]"
        case types.EmbeddedResource(resource=types.TextResourceContents() as resource):
            return f"[resource: {resource.uri}]\n{resource.text}"
        case types.EmbeddedResource(resource=resource):
            return f"[not shown: {resource.uri}, {resource.mime_type or 'binary'}]"
    return f"[not shown: {part.mime_type}]"


def _is_repeated(data: Any, texts: list[str]) -> bool:
    """The protocol asks servers to repeat structured data as text, and a model needs it only once.

    The SDKs wrap a value that is no object as `{"result": value}`, and give a list a text for each
    of its items.
    """
    if any(_says(text, data) for text in texts):
        return True
    if not (isinstance(data, dict) and data.keys() == {"result"}):
        return False
    if any(_says(text, data["result"]) for text in texts):
        return True
    items = data["result"]
    return (
        isinstance(items, list) and 0 < len(items) == len(texts) and all(map(_says, texts, items))
    )


def _says(text: str, value: Any) -> bool:
    try:  # They are compared as JSON, since to Python `true` equals 1.
        return text == value or _json(msgspec.json.decode(text), True) == _json(value, True)
    except (msgspec.DecodeError, RecursionError):
        return False


def _json(value: Any, in_order: bool = False) -> str:
    return msgspec.json.encode(value, order="sorted" if in_order else None).decode()
