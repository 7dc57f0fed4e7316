"""Stoker's tools as every framework needs them: a name, a description and a schema."""

import inspect
from collections.abc import Awaitable, Callable
from typing import Any, Protocol, get_origin, get_type_hints

from stoker.errors import ConfigError
from stoker.workflow.encoding.writing import is_plain
from stoker.workflow.handles import BoundTool, Tool


class Offerable(Protocol):
    """A tool, a stateful object's method, or an MCP server's tool."""

    def schema(self) -> dict[str, Any]: ...
    def __call__(self, /, **arguments: Any) -> Awaitable[Any]: ...


def describe(
    tool: Offerable, is_injected: Callable[[Any], bool]
) -> tuple[str, str, dict[str, Any]]:
    """Its name, its description, and the JSON Schema of its arguments. `is_injected` knows the
    annotations of the parameters that the framework would fill in, and hide from the model."""
    if not hasattr(tool, "schema"):
        raise ConfigError(f"{tool!r} is not one of Stoker's tools: register it with @app.tool")
    for each in (parameters := _parameters(tool)):
        if is_injected(each.annotation):
            raise ConfigError(
                f"the framework cannot fill in `{each.name}` for one of Stoker's tools, so the "
                "model would choose it. Give it a plain type, and pass it from an async tool of "
                "the framework's own that awaits this one"
            )
    function = tool.schema()["function"]
    properties = function["parameters"].get("properties", {})
    for each in parameters:
        if each.name in properties:
            properties[each.name] = properties[each.name] | _remarks(each)
    return function["name"], function["description"], function["parameters"]


def _remarks(parameter: inspect.Parameter) -> dict[str, Any]:
    """What frameworks tell the model of a parameter, and Stoker's own schema does not."""
    metadata = getattr(parameter.annotation, "__metadata__", ())
    text = next((each for each in metadata if isinstance(each, str)), None)
    remarks = {"description": text} if text else {}
    return remarks | {"default": parameter.default} if is_plain(parameter.default) else remarks


def _parameters(tool: object) -> list[inspect.Parameter]:
    tool = tool._tool if isinstance(tool, BoundTool) else tool
    if not isinstance(tool, Tool):
        return []
    try:
        hints = get_type_hints(tool.function, include_extras=True)
    except (NameError, TypeError):
        return []  # Its schema says what is wrong.
    parameters = inspect.signature(tool.function).parameters.values()
    return [each.replace(annotation=hints.get(each.name, Any)) for each in parameters]


def names_class(kind: type, hint: Any) -> bool:
    """Whether an annotation is that class or a subclass, with or without parameters."""
    return kind in getattr(get_origin(hint) or hint, "__mro__", ())
