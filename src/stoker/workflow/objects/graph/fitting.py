"""Fits a restored record to its class, whose fields a deploy may have changed."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

from stoker.workflow.calls import Parked
from stoker.workflow.encoding.models import is_model
from stoker.workflow.objects.graph.layouts import ABSENT, attributes, set_attribute
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.graph.unknown import Carried, UnknownParts

_FIELDS_SET, _PRIVATE = "__pydantic_fields_set__", "__pydantic_private__"
_OF_A_MODEL = (_FIELDS_SET, _PRIVATE, "__pydantic_extra__")


def fit(value: Any, saved: list[str], carried: dict[str, bool], unknown: UnknownParts) -> None:
    """`saved` has the fields that its class had when it was saved, and `carried` any others."""
    cls: Any = type(value)
    held, now = attributes(value), list(fields_of(cls))
    if is_model(cls) != (_FIELDS_SET in held):  # It has become a model, or stopped being one.
        for name in _OF_A_MODEL:
            made = set(held) if name == _FIELDS_SET else None
            set_attribute(value, name, made if is_model(cls) else ABSENT)
    if saved == now and not carried:
        return
    for name in now:
        if name not in saved and name not in held and not _add(value, name):
            raise _needs_a_default(cls, name)
    for name in filter(held.__contains__, [*saved, *carried]) if is_model(cls) else ():
        given = value.__pydantic_fields_set__
        if carried.get(name):
            given.add(name)
        if name not in now:  # A model would take a field that is gone for an error.
            unknown.carry(value, name, Carried(held[name], name in given))
            set_attribute(value, name, ABSENT)
            given.discard(name)


def tuple_items(cls: Any, names: Sequence[str], saved: dict[str, Any]) -> list[Any]:
    """Return the items of a named tuple with these fields, given its saved items by name."""
    known = getattr(cls, "_field_defaults", {}) | saved
    for name in names:
        if name not in known:
            raise _needs_a_default(cls, name)
    return [known[name] for name in names]


def _needs_a_default(cls: type, name: str) -> Parked:
    return Parked(
        f"a saved {cls.__qualname__} has no value for its new field `{name}`. Give that "
        "field a default"
    )


def unused_defaults(value: Any) -> list[str]:
    """Return the fields that it lacks although they have defaults."""
    held = attributes(value)
    return [
        name for name, default in fields_of(type(value)).items() if default and name not in held
    ]


def add_defaults(value: Any, deleted: Sequence[str] = ()) -> None:
    held = attributes(value)
    for name in fields_of(type(value)):
        if name not in held and name not in deleted:
            _add(value, name)


def _add(value: Any, name: str) -> bool:
    """False if the field needs a value, and has no default."""
    cls: Any = type(value)
    default = fields_of(cls)[name]
    if is_model(cls) and name in cls.__private_attributes__:
        held = value.__pydantic_private__ or {}
        made = {name: default(value)} if default and name not in held else {}
        set_attribute(value, _PRIVATE, made | held)
        return True
    if default:
        set_attribute(value, name, default(value))
    return bool(default)
