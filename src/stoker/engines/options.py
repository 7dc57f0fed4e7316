"""What a request's options say about the reply that it may get."""

from functools import lru_cache
from typing import Any

import msgspec

CACHED_BYTES_MAX = 128 << 10


def _option(options: bytes, name: str) -> Any:
    """Most calls repeat another's options, tools and all. Callers must not change the value."""
    return (_read_once if len(options) <= CACHED_BYTES_MAX else _read)(options, name)


def _read(options: bytes, name: str) -> Any:
    try:
        raw = msgspec.json.decode(options, type=dict[str, msgspec.Raw]).get(name)
        return None if raw is None else msgspec.json.decode(raw)
    except (msgspec.DecodeError, RecursionError):
        return None


_read_once = lru_cache(maxsize=512)(_read)


def wants_several(options: bytes) -> bool:
    """Whether it asks for several replies, of which the first is kept."""
    count = _option(options, "n")
    return isinstance(count, int | float) and count > 1


def hides_reasoning(options: bytes) -> bool:
    return _option(options, "include_reasoning") is False


def refuses_echo(options: bytes) -> bool:
    return _option(options, "echo") is False


def chooses_freely(options: bytes) -> bool:
    """Whether the model decides if it calls a tool."""
    return _option(options, "tool_choice") in (None, "auto")


def stop_strings(options: bytes) -> list[str]:
    stop = _option(options, "stop")
    return [it for it in (stop if isinstance(stop, list) else [stop]) if it and isinstance(it, str)]


def stops_at(options: bytes, text: str) -> bool:
    return text in stop_strings(options)


def offered_tools(options: bytes) -> dict[str, dict[str, Any]]:
    """For each tool's name, the schema of its parameters."""
    tools, offered = _option(options, "tools"), {}
    for tool in tools if isinstance(tools, list) else ():
        match tool:
            case {"function": {"name": str(name), "parameters": dict(schema)}}:
                offered[name] = schema
            case {"function": {"name": str(name)}}:
                offered[name] = {}
    return offered
