"""Pydantic keeps an `Iterable` field as an iterator, which is empty once it has been read.

A value is written and compared more than once, so each such iterator is first replaced by `Items`.
"""

from __future__ import annotations

import typing
from collections.abc import Generator, Iterable, Iterator
from contextlib import suppress
from itertools import chain, islice
from operator import is_
from types import GeneratorType
from typing import Any

from stoker.workflow.encoding import records

_ATOMS = frozenset({str, int, float, bool, type(None)})
_MORE_ITEMS_MAX = 10_000


def makes_iterators(core_schema: Any) -> bool:
    return "'type': 'generator'" in repr(dict(core_schema))


@records.remembered
def has_iterable_field(model: Any) -> bool:
    """For a class of Pydantic's, at any depth."""
    return makes_iterators(model.__pydantic_core_schema__)


@records.remembered
def may_hold_iterators(model: Any) -> bool:
    """For a class of Pydantic's. One with an open type does not know what it holds, and a
    validator may return an iterator for a field of any type."""
    is_open = bool(getattr(model, "__parameters__", ()))
    is_open = is_open or "'type': 'any'" in repr(dict(model.__pydantic_core_schema__))
    return is_open or has_iterable_field(model) or records.may_rearrange(model)


def is_read_lazily(kind: Any) -> bool:
    origin = typing.get_origin(kind) or kind
    if records.is_pydantic(origin):
        return has_iterable_field(origin)
    return origin in (Iterable, Generator)


def _names_iterable(kind: Any) -> bool:
    """At any depth, short of another of Pydantic's classes, which answers for its own fields."""
    with suppress(NameError):  # Pydantic can resolve names that `typing` cannot.
        for each in records.types_within(kind):
            if (typing.get_origin(each) or each) in (Iterable, Generator):
                return True
    return False


@records.remembered
def _iterable_fields(kind: Any) -> frozenset[str]:
    fields = records.pydantic_fields(kind).items()
    return frozenset(name for name, field in fields if _names_iterable(field.annotation))


@records.remembered
def _records_named(kind: Any) -> dict[str, tuple[type, ...]]:
    """The records that each field of one of Pydantic's classes is annotated with, at any depth."""
    found = {}
    for name, field in records.pydantic_fields(kind).items():
        with suppress(NameError):
            kinds = (typing.get_origin(t) or t for t in records.types_within(field.annotation))
            found[name] = tuple(
                each
                for each in kinds
                if isinstance(each, type) and records.field_names(each) is not None
            )
    return found


def _added_by_subclass(kind: type, named: tuple[type, ...]) -> set[str]:
    """Pydantic writes only the fields of the class that is `named`."""
    if kind in named or not (bases := [base for base in named if base in kind.__mro__]):
        return set()
    written = (records.field_names(base) or () for base in bases)
    return set(records.field_names(kind) or ()).difference(*written)


def listed_as_read(value: Any, data: bytes) -> Any:
    """A validator's iterator may be endless, so one with far more items than `data` could hold
    stays an iterator."""
    return listed(value, items_max=len(data) + _MORE_ITEMS_MAX)


def listed(
    value: Any,
    items_max: int | None = None,
    above: tuple[int, ...] = (),
    declared: bool = False,
    anywhere: bool = False,
    named: tuple[type, ...] = (),
) -> Any:
    """It is changed in place where it can be, so that whoever holds it keeps the items.
    It is `declared` in an `Iterable` field, where a validator may have left any iterator.
    With `anywhere`, Python's own iterators are listed in any field that no serializer writes.
    `named` has the records of its annotation, whose subclasses' own fields are not written.
    With no `items_max`, it is being sent."""
    if type(value) in _ATOMS:
        return value
    is_pydantics = type(value).__name__ == "ValidatorIterator"
    was_read = is_pydantics and value.index > 0
    was_read = was_read or (type(value) is GeneratorType and value.gi_frame is None)
    is_wanted = declared or (anywhere and type(value).__module__ in ("builtins", "itertools"))
    if is_pydantics or (
        is_wanted and type(value) is not records.Items and isinstance(value, Iterator)
    ):
        # An item's own iterator may be good only until the next is drawn, as in `groupby`.
        rest = (listed(item, items_max, above, declared, anywhere, named) for item in value)
        value = records.Items(islice(rest, items_max))
        if len(value) == items_max:
            return (item for item in chain(value, rest))  # A generator shows when it is used up.
        if items_max is None and was_read and not value:
            raise ValueError("an `Iterable` field has been read, so it is empty: annotate `list`")
        return value
    if type(value) is records.Items and value.is_being_read():
        value = records.Items(value.copy())  # Writing it would send its reader back to the start.
    if isinstance(value, (*records.SEQUENCES, *records.SETS)):
        parts: dict[Any, Any] = dict(enumerate(value))
    else:
        parts = value if isinstance(value, dict) else records.written_fields(value)
    if not parts or id(value) in above:
        return value
    is_record = records.field_names(type(value)) is not None
    is_model = records.is_pydantic(type(value))
    lazy = _iterable_fields(type(value)) if is_model else parts if declared else ()
    anywhere, above = anywhere and not records.has_serializers(type(value)), (*above, id(value))
    added = _added_by_subclass(type(value), named) if anywhere and is_record else ()
    inner = _records_named(type(value)) if anywhere and is_model else {}
    items = [
        listed(
            part, items_max, above, at in lazy, anywhere and at not in added, inner.get(at, named)
        )
        for at, part in parts.items()
    ]
    if all(map(is_, items, parts.values())):
        return value
    changed = dict(zip(parts, items, strict=True))
    if is_record:
        return records.set_fields(value, changed)
    if isinstance(value, (tuple, *records.SETS)):
        return records.with_items(value, items)
    for step, item in changed.items():
        value[step] = item
    return value
