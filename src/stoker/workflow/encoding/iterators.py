"""Pydantic keeps an `Iterable` field as an iterator, which is empty once it has been read.

A value is written and compared more than once, so each such iterator is first replaced by a list.
"""

from __future__ import annotations

import typing
from collections.abc import Generator, Iterable
from operator import is_
from typing import Any

from stoker.workflow.encoding import records


@records.remembered
def may_hold_iterators(model: Any) -> bool:
    """For a class of Pydantic's. A generic one does not know what it holds."""
    is_generic = bool(getattr(model, "__parameters__", ()))
    return is_generic or "'generator'" in repr(dict(model.__pydantic_core_schema__))


def is_read_lazily(kind: Any) -> bool:
    origin = typing.get_origin(kind) or kind
    if records.is_pydantic(origin):
        return may_hold_iterators(origin)
    return origin in (Iterable, Generator)


def may_split_text(kind: Any) -> bool:
    """Reading JSON, Pydantic takes text for the characters of an `Iterable` in `str | Iterable`."""
    members = {typing.get_origin(each) or each for each in records.members_of(kind)}
    return {str, Iterable} <= members


def listed(value: Any, sending: bool = False, above: tuple[int, ...] = ()) -> Any:
    """It is changed in place where it can be, so that whoever holds it keeps the items."""
    if type(value).__name__ == "ValidatorIterator":
        was_read, value = value.index > 0, list(value)
        if sending and was_read and not value:
            raise ValueError("an `Iterable` field has been read, so it is empty: annotate `list`")
    if isinstance(value, (*records.SEQUENCES, *records.SETS)):
        parts: dict[Any, Any] = dict(enumerate(value))
    else:
        parts = value if isinstance(value, dict) else records.written_fields(value)
    if not parts or id(value) in above:
        return value
    items = [listed(part, sending, (*above, id(value))) for part in parts.values()]
    if all(map(is_, items, parts.values())):
        return value
    changed = dict(zip(parts, items, strict=True))
    if records.field_names(type(value)) is not None:
        return records.set_fields(value, changed)
    if isinstance(value, (tuple, *records.SETS)):
        return records.with_items(value, items)
    for step, item in changed.items():
        value[step] = item
    return value
