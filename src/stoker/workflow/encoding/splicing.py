"""The parts of a value around its futures, where they can be checked one by one.

The calls that take one future then share the work on it, whatever else their arguments hold. That
is sound only for containers that are read without any rule or code of their own.
"""

from __future__ import annotations

import typing
from collections.abc import Iterator, Mapping, Sequence
from importlib import import_module
from itertools import repeat
from typing import Annotated, Any, NamedTuple

import msgspec

from stoker.workflow.encoding import records
from stoker.workflow.encoding.holes import Gap
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.notes import parts_of
from stoker.workflow.encoding.reading import is_msgspecs


class SplicedPart(NamedTuple):
    at: tuple[str, ...]
    kind: Any
    value: Any
    """A `Gap`, or a value with none in it."""


class _Field(NamedTuple):
    kind: Any
    required: bool


class _Indivisible(Exception):
    pass


def split(kind: Any, value: Any) -> list[SplicedPart]:
    """Split a value around its futures. Empty if only the whole can tell what its parts become."""
    try:
        parts = list(_parts(SplicedPart((), kind, value)))
        hash(tuple(part.kind for part in parts))  # Codecs are kept by their annotations.
    except (_Indivisible, TypeError):
        return []
    return parts


def _parts(whole: SplicedPart) -> Iterator[SplicedPart]:
    at, kind, value = whole
    if type(value) is Gap or not _has_gap(value):
        yield whole
        return
    items = parts_of(value)
    for (step, item), inner in zip(items.items(), _kinds(_sole_member(kind), value), strict=False):
        yield from _parts(SplicedPart((*at, step), inner, item))


def _has_gap(value: Any) -> bool:
    return type(value) is Gap or any(map(_has_gap, parts_of(value).values()))


def _sole_member(kind: Any) -> Any:
    kind = records.unaliased(kind)
    if typing.get_origin(kind) in records.UNIONS:
        first, *others = (each for each in typing.get_args(kind) if each is not type(None))
        kind = Annotated if others else _sole_member(first)
    if records.class_of(kind) is Annotated:
        raise _Indivisible
    return kind


def _kinds(kind: Any, value: Any) -> Iterator[Any]:
    """The annotation of each of its items."""
    origin, args = records.class_of(kind), typing.get_args(kind)
    if type(value) in (list, tuple) and origin in (Any, list, tuple, Sequence):
        if origin is not tuple or not args or args[-1] is Ellipsis:
            return repeat(args[0] if args else Any)
        if len(args) == len(value):
            return iter(args)
    elif type(value) is dict and any(type(key) is not str for key in value):
        pass
    elif type(value) is dict and origin in (Any, dict, Mapping):
        if not args or args[0] in (str, Any):
            return repeat(args[1] if args else Any)
    elif fields := _plain_fields(kind):
        if type(value) is origin and records.attributes_of(value).keys() == fields.keys():
            return (fields[name].kind for name in records.fields_of(value))
        required = {name for name, field in fields.items() if field.required}
        if type(value) is dict and required <= value.keys() <= fields.keys():
            return (fields[name].kind for name in value)
    raise _Indivisible


@records.cached_by_type
def _plain_fields(kind: Any) -> dict[str, _Field]:
    """Return the fields of a record or a `TypedDict` that is filled by their own names, each as if
    it stood alone. Empty for any other type."""
    origin = records.class_of(kind)
    if not isinstance(origin, type) or records.may_rearrange(kind) or not is_msgspecs(kind):
        return {}
    if is_model(kind):
        return _model_fields(kind)
    info = msgspec.inspect.type_info(kind)
    fields, types = getattr(info, "fields", ()), records.field_types(kind)
    by_position = records.is_named_tuple(origin) or getattr(info, "array_like", False)
    if by_position or any(each.name != each.encode_name for each in fields):
        return {}
    return {each.name: _Field(types[each.name], each.required) for each in fields}


def _model_fields(kind: Any) -> dict[str, _Field]:
    """A `Field` has Pydantic read each of them, though it spells bytes otherwise in a model."""
    fields = kind.model_fields
    has_bytes = any(each in records.BYTES for each in records.all_types_within(kind))
    is_plain = not any(each.validation_alias or each.discriminator for each in fields.values())
    if kind.model_config or records.is_root_model(kind) or has_bytes or not is_plain:
        return {}
    rule = import_module("pydantic").Field()
    return {
        name: _Field(Annotated[each.annotation, *each.metadata, rule], each.is_required())
        for name, each in fields.items()
    }
