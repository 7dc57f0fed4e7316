"""Values with futures in them. Each is encoded, and checked, once its futures have their values."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Collection, Hashable, Sequence
from typing import Any, TypeVar

from stoker.errors import BadRequest, TooLarge
from stoker.limits import PASSED_CHATS_BYTES_MAX
from stoker.workflow.calls import PassedChat
from stoker.workflow.encoding import records, values
from stoker.workflow.encoding.values import HOLE, Owned
from stoker.workflow.encoding.writing import parse

T = TypeVar("T")
Encode = Callable[[Any, Collection[int]], bytes]
"""Gets a value, and the ids of those of its parts that came from futures."""


class FutureJson(bytes):
    """A future's JSON, with the means to read it again. Any other bytes are read as plain JSON."""

    read: Callable[[], Any]
    """A new copy of the value, to pass on to a call."""
    copy: Callable[[], Any]
    """A new copy for the agent, which can use any chat in it."""
    mutable: bool
    """Each reader needs a copy of its own."""
    shared: dict[Hashable, Any] | None = None
    """What has been worked out from it, for each kind of consumer."""
    chat: PassedChat | None = None
    object: tuple[str, int] | None = None
    """What it names, if it stands for a chat or an object among an agent's arguments."""
    originals: Sequence[Any] = ()
    """The chats that a child was passed, for as long as its result may be read."""


def outcome(data: bytes, read: Callable[[], Any], mutable: bool) -> FutureJson:
    made = FutureJson(data)
    made.read, made.copy, made.mutable = read, read, mutable
    return made


def chats_among(given: list[bytes], what: str) -> tuple[PassedChat, ...]:
    chats = tuple(each.chat for each in given if type(each) is FutureJson and each.chat)
    if (size := sum(each.state.transcript.sizes[-1] for each in chats)) > PASSED_CHATS_BYTES_MAX:
        limit = f"PASSED_CHATS_BYTES_MAX is {PASSED_CHATS_BYTES_MAX:,}"
        raise TooLarge(f"the chats in {what} are {size:,} bytes; {limit}")
    return chats


class Template(bytes):
    """JSON with a `HOLE` for each future, and the means to finish it."""

    complete: Callable[[list[bytes]], bytes]


def template(data: bytes, complete: Callable[[list[bytes]], bytes]) -> Template:
    made = Template(data)
    made.complete = complete
    return made


def fill(data: bytes, given: list[bytes], what: str) -> bytes:
    """Put one future's value in each `HOLE`."""
    return data.complete(given) if isinstance(data, Template) else values.fill(data, given, what)


def fill_each(parts: list[bytes], given: list[bytes], what: str) -> list[bytes]:
    """`given` has the values for the holes of all the parts, in order."""
    filled, used = [], 0
    for part in parts:
        count = part.count(HOLE) if given else 0
        filled.append(fill(part, given[used : used + count], what) if count else part)
        used += count
    return filled


class Gap:
    __slots__ = ("position",)

    def __init__(self, position: int) -> None:
        self.position = position


def once(source: bytes, key: Hashable, make: Callable[[], T]) -> T:
    """Cache `make()` on a future's JSON, since its consumers are all filled in one step."""
    if not isinstance(source, FutureJson):
        return make()
    source.shared = source.shared or {}
    if key not in source.shared:
        source.shared[key] = make()
    return source.shared[key]  # type: ignore[no-any-return]


def encode_future(source: bytes, encode: Encode, manner: Hashable) -> bytes:
    """Two of the same `manner` give the same JSON."""

    def make() -> bytes | None:
        made = encode(value := _value_of(source), {id(value)})
        return None if made == source else made

    return once(source, manner, make) or bytes(source)


def _value_of(source: bytes) -> Any:
    return source.read() if isinstance(source, FutureJson) else parse(source)


def defer(
    value: Any,
    data: bytes,
    owned: list[Owned],
    holes: list[Any],
    what: str,
    encode: Encode,
    manner: Hashable,
    splice: Callable[[Any, bytes, list[bytes]], bytes | None] | None = None,
) -> Template:
    """`encode` gets the value as it is now, with its futures' values in it. `splice` may save it
    that work: it gets the value with a `Gap` for each future, `data`, and the futures' JSON."""
    gaps = {id(each): Gap(position) for position, each in enumerate(owned)}
    try:
        holes += [each._as_argument() for each in owned]
        frozen = records.copied(value, lambda part: gaps.get(id(part), part))
    except TypeError as error:
        raise BadRequest(f"{what} cannot be encoded: {error}") from None

    def complete(given: list[bytes]) -> bytes:
        if type(frozen) is Gap:
            return encode_future(given[0], encode, manner)
        return (splice and splice(frozen, data, given)) or assemble(given)

    def assemble(given: list[bytes]) -> bytes:
        found = [*map(_value_of, given)]
        try:
            whole = records.copied(frozen, lambda p: found[p.position] if type(p) is Gap else p)
        except TypeError as error:
            raise BadRequest(f"{what} cannot be encoded: {error}") from None
        return encode(whole, set(map(id, found)))

    return template(data, complete)


def is_chat(owned: Owned) -> bool:
    return not isinstance(owned, asyncio.Future) and hasattr(type(owned), "history")
