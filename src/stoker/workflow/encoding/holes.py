"""Values with futures in them. Each is encoded, and checked, once its futures have their values."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Collection, Hashable
from typing import Any

from stoker.errors import BadRequest
from stoker.workflow.encoding import records, values
from stoker.workflow.encoding.values import HOLE, Owned
from stoker.workflow.encoding.writing import parse


class Outcome(bytes):
    """A future's JSON, with the means to read it again. Any other bytes are read as plain JSON."""

    read: Callable[[], Any]
    """A new copy of the value."""
    mutable: bool
    """Each reader needs a copy of its own."""
    written: dict[Hashable, bytes | None]
    """What it has been encoded as, for each kind of consumer. None stands for these very bytes."""


def outcome(data: bytes, read: Callable[[], Any], mutable: bool) -> Outcome:
    made = Outcome(data)
    made.read, made.mutable, made.written = read, mutable, {}
    return made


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


class _Gap:
    __slots__ = ("position",)

    def __init__(self, position: int) -> None:
        self.position = position


def defer(
    value: Any,
    data: bytes,
    owned: list[Owned],
    holes: list[Any],
    what: str,
    encode: Callable[[Any, Collection[int]], bytes],
    manner: Hashable,
) -> Template:
    """`encode` gets the value as it is now with its futures' values in it, and their ids.
    Two of the same `manner` give the same JSON."""
    gaps = {id(each): _Gap(position) for position, each in enumerate(owned)}
    try:
        holes += [each._as_argument() for each in owned]
        frozen = records.copied(value, lambda part: gaps.get(id(part), part))
    except TypeError as error:
        raise BadRequest(f"{what} cannot be encoded: {error}") from None

    def complete(given: list[bytes]) -> bytes:
        if type(frozen) is not _Gap or not isinstance(source := given[0], Outcome):
            return assemble(given)
        # All the calls that take a future are filled in one step, so they share the work.
        if manner not in source.written:
            made = assemble(given)
            source.written[manner] = None if made == source else made
        return source.written[manner] or bytes(source)

    def assemble(given: list[bytes]) -> bytes:
        found = [each.read() if isinstance(each, Outcome) else parse(each) for each in given]
        try:
            whole = records.copied(frozen, lambda p: found[p.position] if type(p) is _Gap else p)
        except TypeError as error:
            raise BadRequest(f"{what} cannot be encoded: {error}") from None
        return encode(whole, set(map(id, found)))

    return template(data, complete)


def is_chat(owned: Owned) -> bool:
    return not isinstance(owned, asyncio.Future) and hasattr(type(owned), "history")
