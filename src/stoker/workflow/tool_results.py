"""Keeps each of a model's tool calls paired with a result.

An agent that is stopped while a tool runs never adds that tool's result. Strict servers refuse
every later request of such a chat, so the gap is filled before any other message follows.
"""

from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec import Struct

M = TypeVar("M")

NO_RESULT = "This call was interrupted and has no result. It may or may not have taken effect."
CALLS_KEY = b'"tool_calls"'
"""A message without this makes no call."""


class _Call(Struct):
    id: str


class _Message(Struct):
    role: str = ""
    tool_calls: list[_Call] | None = None
    tool_call_id: str | None = None


class Pairing(NamedTuple):
    """The ids of the calls that a message makes, or the id of the one that it answers."""

    makes: tuple[str, ...] = ()
    answers: str | None = None


_decode = msgspec.json.Decoder(_Message).decode


def pairing_of(message: bytes) -> Pairing:
    """A malformed message has none, and is left for the server to refuse."""
    try:
        it = _decode(message)
    except msgspec.DecodeError:
        return Pairing()
    if it.role == "tool":
        return Pairing(answers=it.tool_call_id or "")
    return Pairing(tuple(call.id for call in it.tool_calls or ()))


def no_result(id: str) -> dict[str, Any]:
    return {"role": "tool", "tool_call_id": id, "content": NO_RESULT}


def paired(
    open_calls: tuple[str, ...],
    messages: Iterable[M],
    read: Callable[[M], Pairing],
    filler: Callable[[str], M],
) -> tuple[list[M], tuple[str, ...]]:
    """The messages with their gaps filled, and the calls that are open after the last of them."""
    whole: list[M] = []
    for message in messages:
        makes, answers = read(message)
        if answers is None:
            whole += map(filler, open_calls)
            open_calls = makes
        else:
            open_calls = tuple(id for id in open_calls if id != answers)
        whole.append(message)
    return whole, open_calls


def open_calls_after(latest_first: Iterable[bytes]) -> tuple[str, ...]:
    answered = set[str]()
    for makes, answers in map(pairing_of, latest_first):
        if answers is None:
            return tuple(id for id in makes if id not in answered)
        answered.add(answers)
    return ()
