"""Saves named values, such as an object's attributes, so that they come back as they were."""

from __future__ import annotations

import typing
from collections.abc import Callable, Collection
from functools import cache
from typing import Any, ClassVar, Final

import msgspec

from stoker.errors import StokerError
from stoker.protocol import stored
from stoker.workflow.encoding import mends, plain
from stoker.workflow.encoding.values import Codec, codec_for

_TYPED = "typed"
_MENDS = "~mends-1"
"""Stored as an attribute whose value is None, so a reader of the attributes alone can pass it."""
_SCALARS = plain.SCALARS | {int}

Codecs = Callable[[str], Codec | None]
"""Gives the codec for a name that is annotated."""


class Unsavable(Exception):
    def __init__(self, name: str, cause: object) -> None:
        super().__init__(name, cause)
        self.name, self.cause = name, cause


@cache
def annotated(owner: Any, name: str) -> Codec | None:
    """The codec for an attribute of a class or a module. Raises `NameError` or `TypeError`."""
    kind = typing.get_type_hints(owner, include_extras=True).get(name)
    if typing.get_origin(kind) in (ClassVar, Final):
        kind = typing.get_args(kind)[0]
    return None if kind in (None, ClassVar, Final) else codec_for(kind)


def encode(live: dict[str, Any], codecs: Codecs, idle: dict[str, Any]) -> tuple[bytes, bool]:
    """The snapshot, and whether `decode` gives just these values. If not, it gives equal ones.

    Those in `idle` are saved only if they are also part of another. Raises `Unsavable`.
    """
    if _SCALARS.issuperset(map(type, live.values())):
        try:
            return stored.encode(live), True
        except (OverflowError, UnicodeError):
            pass  # A long integer needs packing, and odd text a refusal that names it.
    met, saved, any_typed = plain.Met(), {}, False
    for name, value in live.items():
        try:
            saved[name] = plain.pack(value, met)
        except (TypeError, RecursionError) as error:
            saved[name], any_typed = [_TYPED, _as_json(name, value, codecs, error)], True
    if idle and (known := {*met.ids, *map(id, live.values())}):
        named_twice = {name: value for name, value in idle.items() if id(value) in known}
        if named_twice:
            return encode(live | named_twice, codecs, {})
    exact = not met.unordered
    if any_typed or len(set(met.ids)) < len(met.ids):
        finder = mends.Finder(met.ids)
        try:
            if found := finder.find(live, _values(saved, codecs)):
                saved[_MENDS] = [_TYPED, b"null", found]
        except TypeError as error:
            raise Unsavable(*error.args) from None
        exact &= finder.exact
    try:
        return stored.encode(saved), exact
    except (UnicodeError, msgspec.EncodeError) as error:
        raise Unsavable(next(filter(lambda name: _is_odd(saved[name]), saved), ""), error) from None


def _is_odd(packed: Any) -> bool:
    try:
        return not stored.encode(packed)
    except (UnicodeError, msgspec.EncodeError):
        return True


def _as_json(name: str, value: Any, codecs: Codecs, not_plain: Exception) -> bytes:
    try:
        if (codec := codecs(name)) is not None:
            return codec.encode(value, "it")
    except (NameError, TypeError, StokerError) as error:
        raise Unsavable(name, error) from None
    raise Unsavable(name, not_plain)


def _is_typed(packed: Any) -> bool:
    return type(packed) is list and packed[0] == _TYPED


def _values(saved: dict[str, Any], codecs: Codecs) -> dict[str, Any]:
    values = {}
    for name, packed in saved.items():
        if not _is_typed(packed):
            values[name] = plain.unpack(packed)
        elif (codec := codecs(name)) is not None:
            values[name] = codec.decode(packed[1], f"the saved `{name}`")
    return values


def untyped(data: bytes, names: Collection[str]) -> dict[str, Any]:
    """Every name in a snapshot. Only `names`, which must be plain data, have their values."""
    saved = stored.decode(data, dict[str, Any])
    return {name: plain.unpack(packed) if name in names else None for name, packed in saved.items()}


def decode(data: bytes, codecs: Codecs) -> dict[str, Any]:
    """A value whose annotation has since been removed comes back as JSON."""
    saved = stored.decode(data, dict[str, Any])
    found = saved.pop(_MENDS, None)
    values = _values(saved, codecs)
    if found:
        mends.apply(values, found[2])
    if len(values) == len(saved):
        return values
    return {n: values[n] if n in values else msgspec.json.decode(saved[n][1]) for n in saved}
