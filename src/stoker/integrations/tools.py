"""Stoker's tools as every framework needs them: a name, a description and a schema."""

import asyncio
import inspect
import re
from collections.abc import Awaitable, Callable
from typing import Any, NoReturn, Protocol, cast, get_origin, get_type_hints

from stoker.errors import ConfigError
from stoker.workflow.app import App
from stoker.workflow.encoding.writing import is_plain
from stoker.workflow.failures import CallFailed
from stoker.workflow.handles import BoundTool, Tool
from stoker.workflow.replay.loop import IO_GUARD
from stoker.workflow.replay.run import current
from stoker.workflow.rules import EXACT_RULES, current_rules

_REFUSALS = "BadRequest", "ConfigError", "NotFound", "TooLarge"
_TRACED_FILE = re.compile(r'^[ |]+File "(.+)", line', re.MULTILINE)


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


def completed(tool: object, arguments: dict[str, Any]) -> dict[str, Any]:
    """The arguments as the tool will get them: converted, validated, and with their defaults.
    Raises `BadRequest`. An MCP server completes its own, as it does without Stoker."""
    tool = tool._tool if isinstance(tool, BoundTool) else tool
    if not isinstance(tool, Tool):
        return arguments
    return defaults_of(tool) | tool.signature.decode(tool.signature.encode((), arguments))


def defaults_of(tool: object) -> dict[str, Any]:
    return {each.name: each.default for each in _parameters(tool) if each.default is not each.empty}


def stop_if_refused(error: Exception) -> None:
    """Fails the agent if Stoker has refused a call, as for a result that cannot be stored. The tool
    may have done its work, so a model must not be told that it failed, and try again."""
    applies = IO_GUARD.get() and current_rules() >= EXACT_RULES
    if applies and isinstance(error, CallFailed) and _is_refusal(error) and not _is_a_models(error):
        asyncio.get_running_loop().call_soon(_raise, error)  # No framework can catch a callback's.
        raise error


def _raise(error: Exception) -> NoReturn:
    raise error


def _is_refusal(error: CallFailed) -> bool:
    """Not what the tool's body raised, nor a bad argument, which a model can correct."""
    if error._classes or error.kind not in _REFUSALS or error.message.startswith("the argument"):
        return False
    return all("/stoker/workflow/" in file for file in _TRACED_FILE.findall(error.traceback)[-1:])


def _is_a_models(error: CallFailed) -> bool:
    """Whether a model call failed, here or in a child agent. It has had no effect to repeat."""
    pools = cast(App, current("a tool").app).pools
    return error.call in pools or any(f"CallFailed: {it} failed" in error.traceback for it in pools)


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
