"""Stoker's tools as every framework needs them: a schema, and JSON in and text out."""

from collections.abc import Awaitable
from typing import Any, Protocol

from stoker.errors import ConfigError
from stoker.workflow.encoding.codecs import to_json


class Offerable(Protocol):
    """A tool, a stateful object's method, or an MCP server's tool."""

    def schema(self) -> dict[str, Any]: ...
    def __call__(self, /, **arguments: Any) -> Awaitable[Any]: ...


def describe(tool: Offerable) -> tuple[str, str, dict[str, Any]]:
    """Its name, its description, and the JSON Schema of its arguments."""
    if not hasattr(tool, "schema"):
        raise ConfigError(f"{tool!r} is not one of Stoker's tools: register it with @app.tool")
    function = tool.schema()["function"]
    return function["name"], function["description"], function["parameters"]


async def use(tool: Offerable, arguments: dict[str, Any]) -> str:
    """Raises `BadRequest` if the model's arguments do not fit, and `CallFailed` if it fails."""
    value = await tool(**arguments)
    return value if isinstance(value, str) else to_json(value, "a tool's result").decode()
