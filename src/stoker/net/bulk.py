"""Encoding a message or a record without copying the large values in it.

A copy of 16 MiB into fresh memory can stop the event loop for 60 ms, and a value is encoded or
decoded a dozen times on its way through a cluster. See journal/large-values.md.
"""

import secrets
from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from stoker.limits import MIB
from stoker.protocol import direct, moves, requests, steps

COPIED_BYTES_MAX = MIB
"""Up to this size, a copy is quicker than a search for large values."""
DETACHED_BYTES_MIN = 64 << 10
MARK = secrets.token_bytes(16)
"""Stands in the place of a detached value. Users never see it, so none of their values holds it."""

_BIN_8, _BIN_32 = b"\xc4", b"\xc6"
"""MessagePack's markers for bytes, with a length of 8 and of 32 bits."""

T = TypeVar("T")
Weighers = Mapping[type, Callable[[Any], int]]
"""For each type of message that can carry users' values, a quick count of their bytes."""


def detach(whole: T) -> tuple[T, list[bytes]]:
    """A copy with `MARK` for each large value, and those values in the order of their encoding."""
    values: list[bytes] = []

    def take(value: bytes) -> bytes:
        if len(value) < DETACHED_BYTES_MIN:
            return value
        values.append(value)
        return MARK

    return _with_each_value(whole, take), values


def attach(marked: T, mark: bytes, values: Iterable[bytes]) -> T:
    """The reverse of `detach`, in a process whose `MARK` was `mark`."""
    rest = iter(values)
    whole: T = _with_each_value(marked, lambda value: next(rest, value) if value == mark else value)
    return whole


def fragments(whole: object, encode: Callable[[object], bytes]) -> list[bytes]:
    """Joined, they are the MessagePack of `whole`. Each large value is one of them."""
    marked, values = detach(whole)
    first, *rest = encode(marked).split(_BIN_8 + bytes([len(MARK)]) + MARK)
    result = [first]
    for value, following in zip(values, rest, strict=True):
        result += _BIN_32 + len(value).to_bytes(4), value, following
    return result


def _with_each_value(whole: Any, change: Callable[[bytes], bytes]) -> Any:
    if type(whole) is bytes:
        return change(whole)
    if type(whole) is list or type(whole) is tuple:
        return type(whole)([_with_each_value(item, change) for item in whole])
    if type(whole) is dict:
        return {key: _with_each_value(item, change) for key, item in whole.items()}
    if isinstance(whole, Struct):
        fields = {name: getattr(whole, name) for name in whole.__struct_fields__}
        return replace(whole, **_with_each_value(fields, change))
    return whole


def work_bytes(work: steps.ChatDelta | steps.Invoke | None) -> int:
    if type(work) is steps.Invoke:
        target = work.target
        return len(work.args) + (len(target.init_args) + len(target.state or b"") if target else 0)
    return sum(map(len, work.messages)) if type(work) is steps.ChatDelta else 0


BETWEEN_NODES: Weighers = {
    steps.Run: lambda run: work_bytes(run.work),
    steps.Done: lambda done: done.result.size,
    steps.Advise: lambda advise: work_bytes(advise.prompt),
    moves.Offer: lambda offer: work_bytes(offer.run.work),
    requests.Forwarded: lambda ask: request_bytes(ask.request),
    requests.Told: lambda told: requests.value_bytes(told.large) if told.large else len(told.reply),
}


def request_bytes(request: requests.Question) -> int:
    if type(request) is requests.Open:
        return len(request.args)
    if type(request) is requests.WriteFile:
        return len(request.data)
    if type(request) is direct.CallFor:
        return sum(map(len, request.call.messages))
    return len(request.value) if type(request) is requests.Send else 0
