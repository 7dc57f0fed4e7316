"""Simple types: scalars, and the lists, dicts and records of them that run no code of their own.

A value whose parts all have just their annotated types is sure to survive JSON, so it is not read
back. Each test takes all the parts that share an annotation at once, which leaves the loops to C.
"""

from __future__ import annotations

import dataclasses
import math
import typing
from collections.abc import Callable, Iterable
from functools import partial
from itertools import chain
from operator import attrgetter, is_not
from types import NoneType
from typing import Any

from msgspec import Struct

from stoker.workflow.encoding import records

Test = Callable[[list[Any]], bool]
_Parts = Callable[[list[Any]], Iterable[Any]]
_SCALARS = (str, int, bool, float, NoneType)
_flat = chain.from_iterable


class _NotSimple(Exception):
    pass


def simple_test(kind: Any) -> Test | None:
    """Tells whether every value of a list is exactly of this type. None if it is not simple."""
    try:
        return _test(kind, ())
    except _NotSimple:
        return None


def _test(kind: Any, above: tuple[Any, ...]) -> Test:
    origin, args = typing.get_origin(kind), typing.get_args(kind)
    inner = partial(_test, above=(*above, kind))
    if kind in _SCALARS:
        return _of_class(kind, [(iter, _are_finite)] if kind is float else [])
    if origin in records.UNIONS and len(args) == 2 and NoneType in args:
        test, is_given = inner(args[args[0] is NoneType]), partial(is_not, None)
        return lambda values: test([*filter(is_given, values)])
    if origin is typing.Literal and all(type(each) is str for each in args):
        return _of_class(str, [(iter, frozenset(args).issuperset)])
    if (origin is list and args) or (origin is tuple and args[1:] == (...,)):
        return _of_class(origin, [(_flat, inner(args[0]))])
    if origin is dict and args[:1] == (str,):
        return _of_class(dict, [(_flat, inner(str)), (_dict_values, inner(args[1]))])
    if kind in above or not _is_bare_record(kind):
        raise _NotSimple
    return _of_record(kind, inner)


def _of_class(kind: Any, within: list[tuple[_Parts, Test]]) -> Test:
    are_all = frozenset({kind}).issuperset

    def test(values: list[Any]) -> bool:
        if not are_all(map(type, values)):
            return False
        for parts, passes in within:  # noqa: SIM110
            if not passes([*parts(values)]):
                return False
        return True

    return test


def _of_record(kind: Any, inner: Callable[[Any], Test]) -> Test:
    fields = records.field_types(kind)
    scalars = {name: hint for name, hint in fields.items() if hint in _SCALARS}
    scalars = scalars if len(scalars) > 1 else {}  # `attrgetter` gives a tuple only for several.
    within = [(_fields(name), inner(fields[name])) for name in fields if name not in scalars]
    if scalars:
        kinds = [*scalars.values()]

        def have_kinds(rows: list[Any]) -> bool:
            return [*map(type, _flat(rows))] == kinds * len(rows)

        within.append((_fields(*scalars), have_kinds))
        within += [(_fields(name), _are_finite) for name in scalars if scalars[name] is float]
    if not issubclass(kind, Struct):  # Any other attribute would be lost.
        has_fields = frozenset({tuple(fields)}).issuperset
        within.insert(0, (lambda values: map(tuple, map(vars, values)), has_fields))
    return _of_class(kind, within)


def _is_bare_record(kind: Any) -> bool:
    """Whether msgspec writes all that it holds, and fills it again with no code of its own."""
    if not isinstance(kind, type) or records.runs_own_code(kind):
        return False
    if issubclass(kind, Struct):
        return not (kind.__struct_config__.omit_defaults or kind.__struct_config__.dict)
    if not dataclasses.is_dataclass(kind) or not records.keeps_all_in_dict(kind):
        return False
    names = records.field_names(kind) or ()
    is_odd = any(name[0] == "_" or hasattr(getattr(kind, name, 0), "__get__") for name in names)
    return not is_odd and kind.__new__ is object.__new__


def _fields(*names: str) -> _Parts:
    return partial(map, attrgetter(*names))


def _dict_values(values: list[Any]) -> Iterable[Any]:
    return _flat(map(dict.values, values))


def _are_finite(values: list[Any]) -> bool:
    return all(map(math.isfinite, values))
