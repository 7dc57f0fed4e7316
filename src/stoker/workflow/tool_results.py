"""Keeps each of a model's tool calls paired with a result.

An agent that is stopped while a tool runs never adds that tool's result. Strict servers refuse
every later request of such a chat, so the gap is filled once anything else follows.
"""

from collections.abc import Callable, Iterable, Sequence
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
    role: str = ""
    makes: tuple[str, ...] = ()
    """The ids of a reply's calls."""
    answers: str | None = None
    """The id of a result's call. One with none answers the first call that is open."""


_decode = msgspec.json.Decoder(_Message).decode


def pairing_of(message: bytes) -> Pairing:
    """A malformed message has none, and is left for the server to refuse."""
    try:
        it = _decode(message)
    except msgspec.DecodeError:
        return Pairing()
    return Pairing(it.role, tuple(call.id for call in it.tool_calls or ()), it.tool_call_id)


def no_result(id: str) -> dict[str, Any]:
    return {"role": "tool", "tool_call_id": id, "content": NO_RESULT}


def paired(
    open_calls: tuple[str, ...],
    messages: Iterable[M],
    read: Callable[[M], Pairing],
    filler: Callable[[str], M],
    is_a_request: bool,
) -> tuple[list[M], tuple[str, ...]]:
    """Return the messages with their gaps filled, and the calls that are open after the last.

    The last calls stay open only while nothing but results follows them."""
    whole: list[M] = []
    gap: int | None = None
    for message in messages:
        role, makes, answers = read(message)
        if role == "assistant":
            at = len(whole) if gap is None else gap
            whole[at:at], open_calls, gap = map(filler, open_calls), makes, None
        elif role == "tool":
            open_calls = (
                tuple(id for id in open_calls if id != answers) if answers else open_calls[1:]
            )
        elif gap is None:
            gap = len(whole)
        whole.append(message)
    if is_a_request or gap is not None:
        at = len(whole) if gap is None else gap
        whole[at:at], open_calls = map(filler, open_calls), ()
    return whole, open_calls


def last_reply_in(messages: Sequence[bytes]) -> int:
    """Its place, or 0 if there is none."""
    places = range(len(messages) - 1, 0, -1)
    return next((at for at in places if pairing_of(messages[at]).role == "assistant"), 0)
