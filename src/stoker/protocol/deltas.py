"""The pieces in which a model's reply is shown while it is being made."""

from typing import Any

from msgspec import Struct

from stoker.protocol.replies import text_of

REASONING_FIELDS = ("reasoning_content", "reasoning")


class Reasoning(Struct, frozen=True, gc=False, tag="reasoning"):
    text: str
    field: str = REASONING_FIELDS[0]
    """The engine's name for it in a message."""

    def __len__(self) -> int:
        return len(self.text)


class ToolDelta(Struct, frozen=True, gc=False, tag="tool_call"):
    """More of the reply's tool call number `index`. Only its first piece has `id` and `name`."""

    index: int
    id: str
    name: str
    arguments: str

    def __len__(self) -> int:
        return len(self.name) + len(self.arguments)


Delta = str | Reasoning | ToolDelta
"""A string is more of the answer. The length of each is the number of characters that it adds."""


def part_of(delta: Delta) -> object:
    """Tells a reply's reasoning, its text and each of its tool calls apart."""
    return delta.index if isinstance(delta, ToolDelta) else type(delta)


def text_in(delta: Delta) -> str:
    if isinstance(delta, str):
        return delta
    return delta.text if isinstance(delta, Reasoning) else delta.arguments


def with_text(delta: Delta, text: str) -> Delta:
    if isinstance(delta, str):
        return text
    if isinstance(delta, Reasoning):
        return Reasoning(text, delta.field)
    return ToolDelta(delta.index, delta.id, delta.name, text)


def reasoning_of(fields: dict[str, Any]) -> Reasoning | None:
    """Find the reasoning in a message or a delta. Some vLLM releases send it under both names."""
    for name in REASONING_FIELDS:
        if (text := fields.get(name)) and type(text) is str:
            return Reasoning(text, name)
    return None


def deltas_of(message: dict[str, Any]) -> list[Delta]:
    """A whole assistant message, in the order in which a model makes one."""
    calls = [
        ToolDelta(index, call["id"], call["function"]["name"], call["function"]["arguments"])
        for index, call in enumerate(message.get("tool_calls") or ())
    ]
    deltas: list[Delta | None] = [reasoning_of(message), text_of(message.get("content")), *calls]
    return [delta for delta in deltas if delta]
