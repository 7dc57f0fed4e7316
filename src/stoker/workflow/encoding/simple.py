"""Simple types: plain data, and the collections and records of it that run no code of their own.

A value whose parts all have just their annotated classes is sure to survive JSON, so it is neither
copied nor read back. Each type gets one generated function that looks at those classes. What it
passes is written with the very bytes that the whole check gives, since journals hold their digests.
See journal/simple-values.md.
"""

from __future__ import annotations

import dataclasses
import keyword
import typing
from collections.abc import Callable, Iterable
from datetime import UTC, date, datetime
from enum import Enum, Flag
from types import NoneType
from typing import Any
from uuid import UUID

import msgspec
from msgspec import Struct

from stoker.workflow.encoding import records
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.notes import Note
from stoker.workflow.encoding.reading import is_msgspecs
from stoker.workflow.encoding.writing import SIMPLE, is_plain

_SCALARS = (str, int, bool, float, NoneType)
_LEVELS_MAX, _LINES_MAX = 16, 4000
_HARMLESS_CONFIG = {"title", "frozen", "extra", "validate_assignment", "json_schema_extra"}
_OWN_WAYS = ("model_validate_json", "__get_pydantic_core_schema__", "__getattribute__")
_FIELD_RULES = ("validation_alias", "serialization_alias", "exclude", "exclude_if", "discriminator")
_BOUNDS = {("annotated_types", name) for name in ("Gt", "Ge", "Lt", "Le", "MinLen", "MaxLen")}
spell = msgspec.json.Encoder(enc_hook=vars).encode
"""Writes a value of a simple type."""


class Simple(Struct):
    fits: Callable[[Any, list[Note]], bool]
    """Whether a value is exactly of the type. It adds a note for each model with unset fields."""
    read: Callable[[bytes], Any]
    has_bounds: bool
    """A model's field has a limit, which a value that was changed in place may be beyond."""

    def write(self, value: Any, notes: list[Note]) -> bytes:
        """Return the JSON, or b"" if the value needs the whole check, which says what is wrong."""
        try:
            data = spell(value) if self.fits(value, notes) else b""
            if self.has_bounds:
                self.read(data)
        except (AttributeError, KeyError, ValueError, RecursionError, msgspec.DecodeError):
            return b""
        return data


def simple_type(kind: Any) -> Simple | None:
    source = _GeneratedSource()
    try:
        source.require(kind, _Place("value"))
    except (_NotSimple, TypeError):  # An annotation may not be hashable.
        return None
    if not is_msgspecs(kind):
        return None
    exec("\n".join(["def fits(value, notes):", *source.lines, " return True"]), source.constants)
    read = msgspec.json.Decoder(kind, dec_hook=_model).decode
    if records.is_pydantic(kind):
        read = kind.__pydantic_validator__.validate_json
    return Simple(source.constants["fits"], read, source.has_bounds)


def write_unannotated(value: Any, notes: list[Note]) -> bytes:
    """As `Simple.write`, for plain data, a simple record, or a list of one class of those."""
    is_list = type(value) is list and bool(value)
    simple = _of_class(type(value[0] if is_list else value))[is_list]
    return simple.write(value, notes) if simple else b""


@records.cached_by_type
def _of_class(cls: Any) -> tuple[Simple | None, Simple | None]:
    kind: Any = Any if records.field_names(cls) is None else cls
    try:
        return simple_type(kind), simple_type(list[kind])
    except (TypeError, NameError):
        return None, None


def _model(kind: Any, plain: Any) -> Any:
    return kind.__pydantic_validator__.validate_json(spell(plain))


class _NotSimple(Exception):
    pass


class _Place(typing.NamedTuple):
    name: str
    """The variable that holds this part of the value."""
    steps: tuple[str, ...] = ()
    """Expressions for its `Note.at`."""
    indent: int = 1
    in_model: bool = False


class _GeneratedSource:
    """The body of `Simple.fits`. No text of a user's gets into it, but for the names of fields."""

    def __init__(self) -> None:
        self.lines: list[str] = []
        self.constants: dict[str, Any] = {"__name__": __name__, "__package__": __package__}
        """The function's globals, by which the watchdog knows it for work on values."""
        self.has_bounds = False

    def require(self, kind: Any, place: _Place) -> None:
        kind = NoneType if kind is None else kind
        origin, args, name = records.class_of(kind), typing.get_args(kind), place.name
        if len(place.steps) > _LEVELS_MAX or len(self.lines) > _LINES_MAX:
            raise _NotSimple  # As is any type that holds itself.
        if kind is Any:
            self._unless(f"{self._constant(is_plain)}({name})", place)
        elif origin in records.UNIONS:
            self._union(args, place)
        elif origin is typing.Literal and all(type(each) is str for each in args):
            self._unless(f"type({name}) is str and {name} in {self._constant({*args})}", place)
        elif isinstance(origin, type):
            cls = dict if records.is_typed_dict(kind) else origin
            self._unless(f"type({name}) is {self._constant(cls)}", place)
            if origin in (list, tuple, dict):
                self._collection(origin, args, place)
            elif kind not in SIMPLE:
                self._instance(kind, place)
        else:
            raise _NotSimple

    def _union(self, members: tuple[Any, ...], place: _Place) -> None:
        """Require a union of scalars, or of one type and None."""
        *others, last = sorted(members, key=lambda each: each not in SIMPLE)
        if others != [NoneType] and not all(each in _SCALARS for each in members):
            raise _NotSimple
        self._add(f"if type({place.name}) not in {self._constant({*others})}:", place)
        self.require(last, place._replace(indent=place.indent + 1))

    def _collection(self, origin: type, args: tuple[Any, ...], place: _Place) -> None:
        name, step, item = place.name, f"step{len(self.lines)}", f"item{len(self.lines)}"
        if origin is not tuple and args in ((), (Any,), (str, Any)):
            return self.require(Any, place)
        if origin is tuple and args and args[-1] is not ...:
            self._unless(f"len({name}) == {len(args)}", place)
            return self._parts(((str(n), f"{name}[{n}]", k) for n, k in enumerate(args)), place)
        if not args or (origin is dict and args[0] is not str):
            raise _NotSimple
        inner = _Place(item, (*place.steps, f"str({step})"), place.indent + 1, place.in_model)
        if origin is dict:
            self._add(f"for {step}, {item} in {name}.items():", place)
            self.require(str, inner._replace(name=step))
        elif _holds_a_model(args[0]):
            self._add(f"for {step}, {item} in enumerate({name}):", place)
        else:
            self._add(f"for {item} in {name}:", place)
        self.require(args[origin is dict], inner)

    def _instance(self, kind: Any, place: _Place) -> None:
        name = place.name
        if kind is float:
            self._unless(f"{name} - {name} == 0.0", place)
        elif kind is datetime:
            self._unless(f"{self._constant(_needs_no_note)}({name})", place)
        elif not isinstance(kind, type) or getattr(kind, "__parameters__", None):
            raise _NotSimple
        elif is_model(kind) and _is_bare_model(kind):
            self._model(kind, place)
        elif _is_bare_record(kind) and not place.in_model:
            self._record(kind, place)
        elif kind not in (date, UUID) and not _is_bare_enum(kind):
            raise _NotSimple

    def _record(self, kind: Any, place: _Place) -> None:
        name, fields = place.name, records.field_types(kind)
        if not all(each.isidentifier() and not keyword.iskeyword(each) for each in fields):
            raise _NotSimple
        if is_dict := records.is_typed_dict(kind):
            self._unless(f"len({name}) == {len(fields)}", place)
            if sum(map(_holds_a_model, fields.values())) > 1:  # Notes follow the dict's own order.
                self._unless(f"[*{name}] == {self._constant([*fields])}", place)
        elif dataclasses.is_dataclass(kind):  # Any other attribute would be lost.
            self._unless(f"len(space{len(self.lines)} := {name}.__dict__) == {len(fields)}", place)
            name, is_dict = f"space{len(self.lines) - 1}", True
        read = "{}[{!r}]" if is_dict else "{}.{}"
        steps = map(str, range(len(fields))) if records.is_named_tuple(kind) else fields
        parts = (read.format(name, key) for key in fields)
        self._parts(zip(steps, parts, fields.values(), strict=True), place)

    def _model(self, kind: Any, place: _Place) -> None:
        fields, space = records.field_types(kind), f"space{len(self.lines)}"
        self.has_bounds |= any(field.metadata for field in kind.model_fields.values())
        names, at = self._constant([*fields]), "".join(f"{step}," for step in place.steps)
        self._unless(f"[*({space} := {place.name}.__dict__)] == {names}", place)
        self._add(f"given = {place.name}.__pydantic_fields_set__", place)
        self._add(f"if not given >= {self._constant({*fields})}:", place)
        note = f"{self._constant(Note)}(({at}), [each for each in {names} if each not in given])"
        self._add(f" notes.append({note})", place)
        parts = ((key, f"{space}[{key!r}]", fields[key]) for key in fields)
        self._parts(parts, place._replace(in_model=True))

    def _parts(self, parts: Iterable[tuple[str, str, Any]], place: _Place) -> None:
        """Require each part, given as its step, an expression for it, and its annotation."""
        for step, expression, kind in parts:
            self._add(f"{(name := f'part{len(self.lines)}')} = {expression}", place)
            self.require(kind, place._replace(name=name, steps=(*place.steps, repr(step))))

    def _unless(self, condition: str, place: _Place) -> None:
        self._add(f"if not ({condition}): return False", place)

    def _add(self, line: str, place: _Place) -> None:
        self.lines.append(" " * place.indent + line)

    def _constant(self, value: Any) -> str:
        self.constants[name := f"constant{len(self.constants)}"] = value
        return name


def _holds_a_model(kind: Any) -> bool:
    return any(map(is_model, filter(records.is_pydantic, records.types_within(kind))))


def _is_bare_enum(kind: type) -> bool:
    if not issubclass(kind, Enum) or issubclass(kind, Flag) or hasattr(kind, _OWN_WAYS[1]):
        return False
    return {type(member.value) for member in kind} in ({str}, {int})


def _is_bare_record(kind: Any) -> bool:
    """Whether msgspec writes all that it holds, and fills it again with no code of its own."""
    if records.runs_own_code(kind) or records.is_pydantic(kind):
        return False
    if records.is_typed_dict(kind):
        return True
    if records.is_named_tuple(kind):
        return kind.__base__ is tuple
    if issubclass(kind, Struct):
        return not (kind.__struct_config__.omit_defaults or kind.__struct_config__.dict)
    if not dataclasses.is_dataclass(kind) or not records.keeps_all_in_dict(kind):
        return False
    names = records.field_names(kind) or ()
    is_odd = any(name[0] == "_" or hasattr(getattr(kind, name, 0), "__get__") for name in names)
    return not is_odd and kind.__new__ is object.__new__


def _is_bare_model(kind: Any) -> bool:
    """Whether Pydantic writes its fields as they are, and reads them by their types alone."""
    records.field_types(kind)  # It may not have been built yet.
    config, fields = kind.model_config, kind.model_fields.values()
    bases = [vars(each) for each in kind.__mro__[:-1] if each.__module__ != "pydantic.main"]
    rules = {(type(r).__module__, type(r).__name__) for field in fields for r in field.metadata}
    return kind.__pydantic_complete__ and not (
        config.keys() - _HARMLESS_CONFIG
        or rules - _BOUNDS
        or not records.keeps_all_in_dict(kind)
        or records.is_root_model(kind)
        or records.may_rearrange(kind)
        or records.has_serializers(kind)
        or kind.__pydantic_decorators__.computed_fields
        or any(name in space for space in bases for name in _OWN_WAYS)
        or any(getattr(field, rule, None) for field in fields for rule in _FIELD_RULES)
    )


def _needs_no_note(moment: datetime) -> bool:
    """Whether a time is naive, or in Python's or Pydantic's UTC."""
    zone = moment.tzinfo or UTC
    is_bare = zone is UTC or type(zone).__module__.startswith("pydantic_core")
    return is_bare and not (moment.fold or moment.utcoffset())
