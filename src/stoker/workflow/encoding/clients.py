"""What a client sends and reads. It does not know how the agent has annotated a value."""

from collections.abc import Mapping
from typing import Any

from stoker.workflow.encoding.values import codec_for, to_json


def write_message(value: Any) -> bytes:
    return to_json(value, "the message")


def write_arguments(args: Mapping[str, Any] | None) -> bytes:
    return to_json(dict(args or {}), "the arguments")


def read_output(kind: Any, data: Any, what: str) -> Any:
    """An event or a result."""
    return codec_for(kind).decode_message(bytes(data), what)
