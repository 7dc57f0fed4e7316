"""Fits a restored record to its class, to which a deploy may have added fields."""

from __future__ import annotations

from typing import Any

from stoker.workflow.calls import Parked
from stoker.workflow.encoding.models import is_model
from stoker.workflow.objects.graph.layouts import ABSENT, attributes, set_attribute
from stoker.workflow.objects.graph.records import fields_of

_FIELDS_SET, _PRIVATE = "__pydantic_fields_set__", "__pydantic_private__"
_OF_A_MODEL = (_FIELDS_SET, _PRIVATE, "__pydantic_extra__")


def fit(value: Any, saved: list[str]) -> None:
    """`saved` has the fields that its class had when it was saved."""
    cls: Any = type(value)
    held, now = attributes(value), list(fields_of(cls))
    if is_model(cls) != (_FIELDS_SET in held):  # It has become a model, or stopped being one.
        for name in _OF_A_MODEL:
            made = set(held) if name == _FIELDS_SET else None
            set_attribute(value, name, made if is_model(cls) else ABSENT)
    if saved == now:
        return
    for name in now:
        if name not in saved and name not in held and not _add(value, name):
            raise Parked(
                f"a saved {cls.__qualname__} has no value for its new field `{name}`. Give that "
                "field a default"
            )
    for name in set(saved).difference(now) if is_model(cls) else ():
        set_attribute(value, name, ABSENT)  # It would take a field that is gone for an error.
        value.__pydantic_fields_set__.discard(name)


def add_defaults(value: Any) -> None:
    held = attributes(value)
    for name in fields_of(type(value)):
        if name not in held:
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
