"""A digest of all that a value holds, with the private attributes that its JSON leaves out."""

import pickle
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Any, NamedTuple

from xxhash import xxh3_64, xxh3_64_intdigest

from stoker.workflow.encoding.values import Owned

_SCALARS = frozenset({type(None), bool, int, float, str, Decimal, date, datetime, timedelta})
_SPARE_BYTES = 1 << 18
_GROWTH_MAX = 100
"""A private attribute may lead to a huge table, so the work is bounded by the JSON's size."""


class StateDigest(NamedTuple):
    whole: int | None = None
    """None if the value holds what cannot be compared, such as a lock or a cycle. A new release of
    a library may change it, so it can show only that two values are the same."""
    private: tuple[tuple[str, int], ...] = ()
    """By name, the private attributes that hold a scalar. These can show that two values differ."""


def state_digest(value: Any, json_bytes: int) -> StateDigest:
    walker = _Walker(sink := _Sink(_SPARE_BYTES + _GROWTH_MAX * json_bytes))
    try:
        walker.dump(value)
        whole = sink.hash.intdigest()
    except Exception:  # A class's own `__reduce__` may raise anything.
        whole = None
    return StateDigest(whole, (*walker.private.items(),))


class _Sink:
    def __init__(self, room: int) -> None:
        self.hash, self._room = xxh3_64(), room

    def write(self, data: Any) -> None:
        self._room -= len(data)
        if self._room < 0:
            raise OverflowError
        self.hash.update(data)


class _Walker(pickle.Pickler):
    """Its output is only hashed, and never loaded."""

    def __init__(self, sink: _Sink) -> None:
        super().__init__(sink, protocol=5)
        self.fast = True  # Equal parts count the same, whether or not they are one object.
        self.private: dict[str, int] = {}

    def persistent_id(self, part: Any) -> str | None:
        if type(part) in _SCALARS:
            return None
        if isinstance(part, type):
            return part.__name__
        if issubclass(type(part), Owned):
            return type(part).__name__
        if type(part) in (set, frozenset) and all(type(each) is str for each in part):
            return repr(sorted(part))
        for name, each in _private_attributes(part).items():
            if type(each) in _SCALARS:  # A sum does not depend on the order of a set's items.
                total = self.private.get(name, 0) + xxh3_64_intdigest(ascii(str(each)).encode())
                self.private[name] = total % (1 << 64)
        return None


def _private_attributes(part: Any) -> dict[str, Any]:
    if fields := getattr(type(part), "__dataclass_fields__", None):
        return {k: v for k, v in getattr(part, "__dict__", {}).items() if k not in fields}
    return (hasattr(type(part), "__pydantic_private__") and part.__pydantic_private__) or {}
