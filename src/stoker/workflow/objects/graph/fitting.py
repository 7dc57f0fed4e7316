"""Fits a restored value to its class, to which a deploy may have added attributes."""

from __future__ import annotations

from typing import Any

from stoker.errors import BadRequest
from stoker.workflow.encoding.models import is_model
from stoker.workflow.objects.graph.layouts import ABSENT, attributes, set_attribute, slots_of
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.source import source_of

_FIELDS_SET, _PRIVATE = "__pydantic_fields_set__", "__pydantic_private__"
_OF_A_MODEL = (_FIELDS_SET, _PRIVATE, "__pydantic_extra__")


def fields_in(cls: type, image: Image) -> list[str]:
    """Its fields, and the other attributes that its constructor may set."""
    own = source_of(cls).named if image.is_the_apps(cls.__module__) else {}
    return list({**fields_of(cls), **own})


def fit(value: Any, saved: list[str], image: Image) -> None:
    """`saved` is what `fields_in` gave when it was saved."""
    cls: Any = type(value)
    held, now = attributes(value), fields_in(cls, image)
    if is_model(cls) != (_FIELDS_SET in held):  # It has become a model, or stopped being one.
        for name in _OF_A_MODEL:
            made = set(held) if name == _FIELDS_SET else None
            set_attribute(value, name, made if is_model(cls) else ABSENT)
    if saved == now:
        return
    for name in now:
        if name not in saved and name not in held:
            _add(value, name)
    for name in set(saved).difference(now) if is_model(cls) else ():
        set_attribute(value, name, ABSENT)  # It would take a field that is gone for an error.
        value.__pydantic_fields_set__.discard(name)


def _add(value: Any, name: str) -> None:
    cls: Any = type(value)
    default, source = fields_of(cls).get(name), source_of(cls)
    if is_model(cls) and name in cls.__private_attributes__:
        made = {name: default(value)} if default else {}
        return set_attribute(value, _PRIVATE, made | (value.__pydantic_private__ or {}))
    if default:
        return set_attribute(value, name, default(value))
    if (constant := source.constant(name, None)) is not ABSENT:
        return set_attribute(value, name, constant)
    has_a_default = any(name in vars(base) for base in cls.__mro__) and name not in slots_of(cls)
    if name in source.certain and not has_a_default:
        raise BadRequest(
            f"a saved {cls.__qualname__} has no value for its new `{name}`. Give that a default "
            "in the class, or assign it a constant in `__init__`"
        )
