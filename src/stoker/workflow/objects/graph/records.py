"""The fields of dataclasses, Pydantic models and the like, which a deploy may add or remove."""

from __future__ import annotations

import dataclasses
import sys
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec

from stoker.workflow.encoding.models import is_model
from stoker.workflow.objects.graph.layouts import per_class

Default = Callable[[Any], Any] | None
"""Given the record. None: the field has no default."""


@per_class
def is_a_record(cls: Any) -> bool:
    marks = "__dataclass_fields__", "__struct_fields__", "__attrs_attrs__"
    return any(mark in vars(base) for base in cls.__mro__ for mark in marks) or is_model(cls)


def _default(value: Any, factory: Any, nothing: Any) -> Default:
    if factory is not nothing:
        return lambda _: factory()
    return None if value is nothing else lambda _: value


def _of_a_model(field: Any, record: Any) -> Any:
    if getattr(field, "default_factory_takes_validated_data", False):
        return field.default_factory(vars(record))
    return field.default_factory() if field.default_factory else field.get_default()


def _of_attrs(default: Any) -> Default:
    if not hasattr(default, "takes_self"):
        return _default(default, *[sys.modules["attr"].NOTHING] * 2)
    return default.factory if default.takes_self else lambda _: default.factory()


@per_class
def fields_of(cls: Any) -> dict[str, Default]:
    if not is_a_record(cls):
        return {}
    if is_model(cls):
        unset = sys.modules["pydantic_core"].PydanticUndefined
        return {
            name: None
            if field.default is unset and not field.default_factory
            else partial(_of_a_model, field)
            for name, field in (cls.model_fields | cls.__private_attributes__).items()
        }
    if dataclasses.is_dataclass(cls):
        missing = dataclasses.MISSING
        return {
            f.name: _default(f.default, f.default_factory, missing) for f in dataclasses.fields(cls)
        }
    if issubclass(cls, msgspec.Struct):
        names, given = cls.__struct_fields__, cls.__struct_defaults__
        found: dict[str, Default] = dict.fromkeys(names)
        for name, value in zip(names[::-1], given[::-1], strict=False):
            factory = value.factory if type(value).__name__ == "Factory" else msgspec.NODEFAULT
            found[name] = _default(value, factory, msgspec.NODEFAULT)
        return found
    return {field.name: _of_attrs(field.default) for field in cls.__attrs_attrs__}
