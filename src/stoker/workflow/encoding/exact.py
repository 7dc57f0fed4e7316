"""Values that are sure to come back the same from JSON, so that they need no trial."""

import dataclasses
import math
import typing
from collections.abc import Callable
from operator import attrgetter
from typing import Any

import msgspec

_SCALARS = (str, int, bool, bytes, type(None))


def exactness(kind: Any) -> Callable[[Any], bool]:
    """A test for values whose type is just `kind`. It passes scalars, and records of scalars."""
    if kind in _SCALARS:
        return lambda value: True
    if kind is float:
        return math.isfinite
    fields = _fields(kind)
    if len(fields) < 2 or not all(each in (*_SCALARS, float) for each in fields.values()):
        return lambda value: False
    read, kinds = attrgetter(*fields), tuple(fields.values())
    floats = [name for name, each in fields.items() if each is float]

    def is_exact(value: Any) -> bool:
        if tuple(map(type, read(value))) != kinds:
            return False
        for name in floats:  # noqa: SIM110
            if not math.isfinite(getattr(value, name)):
                return False
        return True

    return is_exact


def _fields(kind: Any) -> dict[str, Any]:
    """Return a record's field types, or nothing if decoding it runs any code of its own."""
    if not isinstance(kind, type) or hasattr(kind, "__post_init__"):
        return {}
    if issubclass(kind, msgspec.Struct):
        names = list(kind.__struct_fields__)
    elif dataclasses.is_dataclass(kind):
        names = [field.name for field in dataclasses.fields(kind)]
        if any(name.startswith("_") for name in names):
            return {}
    else:
        return {}
    hints = typing.get_type_hints(kind, include_extras=True)
    return {name: hints.get(name) for name in names}
