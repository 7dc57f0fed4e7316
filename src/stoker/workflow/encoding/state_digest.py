"""A digest of all that a value holds, with the private attributes that its JSON leaves out."""

from collections import deque
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from pathlib import PurePath
from typing import Any, NamedTuple
from uuid import UUID

from xxhash import xxh3_64, xxh3_64_intdigest

from stoker.workflow.encoding import records
from stoker.workflow.encoding.values import Owned

_SCALARS = frozenset({type(None), bool, int, float, str, Decimal, date, datetime, timedelta})
_SHOWN_WHOLE = (bytes, bytearray, time, Enum, PurePath, UUID)
_SPARE_PARTS = 10_000
_PARTS_PER_BYTE = 10
"""A private attribute may lead to a huge table, so the work is bounded by the JSON's size."""


class StateDigest(NamedTuple):
    whole: int | None = None
    """None if the value holds what cannot be compared, such as a lock or a cycle. A new release of
    a library may change it, so it can show only that two values are the same."""
    private: tuple[tuple[str, int], ...] = ()
    """By name, the private attributes that hold a scalar. These can show that two values differ."""


def state_digest(value: Any, json_bytes: int) -> StateDigest:
    whole, left, is_comparable = xxh3_64(), [value], True
    private: dict[str, int] = {}
    room = _SPARE_PARTS + _PARTS_PER_BYTE * json_bytes
    while left and room > 0:
        part = left.pop()
        try:
            text, parts = _opened(part)
            for name, each in _private_attributes(part).items() if parts else ():
                if type(each) in _SCALARS:  # A sum does not depend on the order of a set's items.
                    total = private.get(name, 0) + xxh3_64_intdigest(ascii(str(each)).encode())
                    private[name] = total % (1 << 64)
        except (TypeError, ValueError, AttributeError):
            is_comparable = False
            continue
        whole.update(ascii((type(part).__name__, text, len(parts))).encode())
        left += parts
        room -= len(parts)
    return StateDigest(
        whole.intdigest() if is_comparable and not left else None, (*private.items(),)
    )


def _opened(part: Any) -> tuple[str, list[Any]]:
    """Its own text, and the parts within it."""
    kind = type(part)
    if kind in _SCALARS or isinstance(part, _SHOWN_WHOLE) or kind.__module__ == "pydantic.networks":
        return repr(part), []
    if isinstance(part, Owned):
        return "", []
    if isinstance(part, dict):
        return "", [*part, *part.values()]
    if isinstance(part, set | frozenset):
        return "", sorted(part, key=repr)
    if isinstance(part, list | tuple | deque):
        return "", [*part]
    if (names := records.field_names(kind)) is None:
        raise TypeError(f"a {kind.__name__} may hold more than can be seen")
    held = {name: getattr(part, name) for name in names}
    held |= getattr(part, "__dict__", {}) | _private_attributes(part)
    given = " ".join(sorted(getattr(part, "__pydantic_fields_set__", ())))
    return given, [held, getattr(part, "__pydantic_extra__", None)]


def _private_attributes(part: Any) -> dict[str, Any]:
    if fields := getattr(type(part), "__dataclass_fields__", None):
        return {k: v for k, v in getattr(part, "__dict__", {}).items() if k not in fields}
    return (hasattr(type(part), "__pydantic_private__") and part.__pydantic_private__) or {}
