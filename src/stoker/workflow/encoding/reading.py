"""JSON as a value of an annotated type. Pydantic reads its own parts, and msgspec the rest.

msgspec would pass over Pydantic's rules without a word, so it is given a copy of the annotation in
which each such part is a class of its own, which it hands to a hook.
"""

from __future__ import annotations

import dataclasses
import typing
from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from datetime import datetime, time
from enum import IntEnum
from functools import cached_property, partial
from importlib import import_module
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import NODEFAULT, UNSET, Struct, structs

from stoker.workflow.encoding import records
from stoker.workflow.encoding.lenient import LENIENT, constructed, skips_validators
from stoker.workflow.encoding.models import BINARY, is_model, unwrap_binary
from stoker.workflow.encoding.records import UNIONS, types_within
from stoker.workflow.encoding.values import (
    Owned,
    assign,
    from_plain,
    schema_of,
    self_contained,
    without_definitions,
)
from stoker.workflow.encoding.writing import LONG_NEGATIVE, Sealed, parse
from stoker.workflow.encoding.zones import Zones, zoned_validator

_PYDANTIC = ("pydantic", "pydantic_core", "annotated_types")
_COLLECTIONS = (OrderedDict, Counter, deque)
_Schema = dict[str, Any]


class ReadMode(NamedTuple):
    sealed: bool = False
    """A chat is not made a chat of the running agent."""
    literal: bool = False
    """See `Note.literal`."""
    zones: Zones | None = None


_MODE = ContextVar("stoker.mode", default=ReadMode())  # noqa: B039


class _Way(IntEnum):
    PLAIN = 0
    ZONED = 1
    """A time has its zone before any validator sees it."""
    LENIENT = 2
    """So it has here, and a validator that raises is passed over."""


class JsonReader:
    """Raises `TypeError` or `NameError` for an annotation that cannot be read."""

    def __init__(self, kind: Any) -> None:
        within = list(types_within(kind))
        self.has_pydantic = any(map(_is_pydantics, within))
        self.has_owned = any(isinstance(each, type) and issubclass(each, Owned) for each in within)
        self.has_rules = records.has_changing_rules(kind)
        self.may_rearrange = self.has_rules or any(map(records.may_rearrange, within))
        if not self.has_pydantic:
            msgspec.json.Decoder(kind)
        self._shadow = _shadow(kind)
        self._decode = msgspec.json.Decoder(self._shadow, dec_hook=_hook).decode
        self._in_zones = _Built(kind, _same, _Way.ZONED)
        self._lenient = _Built(kind, _same, _Way.LENIENT)

    def read(self, data: bytes, mode: ReadMode) -> Any:
        token = _MODE.set(mode)
        try:
            if LENIENT.get():
                return self._lenient.read(parse(data))
            return self._in_zones.read(parse(data)) if mode.zones else self._read(data)
        finally:
            _MODE.reset(token)

    def _read(self, data: bytes) -> Any:
        try:
            return self._decode(data)
        except msgspec.ValidationError:
            if not LONG_NEGATIVE.search(data):
                raise
        return msgspec.convert(parse(data), self._shadow, str_keys=True, dec_hook=_hook)

    def schema(self) -> _Schema:
        """A JSON Schema, with the definitions that it refers to under `$defs`."""
        definitions: _Schema = {}
        return self_contained(_describe(self._shadow, definitions), definitions)


def _describe(shadow: Any, definitions: _Schema) -> _Schema:
    def hook(kind: Any) -> _Schema:
        if isinstance(kind, _StandIn):
            return kind.part.describe(definitions) or {"description": "any"}
        return schema_of(kind, definitions)

    return without_definitions(msgspec.json.schema(shadow, schema_hook=hook), definitions)


def _hook(kind: Any, plain: Any) -> Any:
    if isinstance(kind, _StandIn):
        return kind.part.read(plain)
    if is_model(kind):
        if LENIENT.get():
            return _validate_by(_lenient_model(kind), plain)
        if _MODE.get().zones and kind.model_validate_json.__module__ == "pydantic.main":
            return _validate_by(_zoned_model(kind), plain)
        return _validate(plain, kind.model_validate_json, kind.model_validate)
    if isinstance(kind, type) and issubclass(kind, Owned) and _MODE.get().sealed:
        sealed: Sealed = object.__new__(_sealed_class(kind))
        sealed.plain = kind._for_passing_on(plain)
        return sealed
    return from_plain(kind, plain)


@records.cached_by_type
def _sealed_class(kind: type) -> type:
    return type(kind.__name__, (Sealed, kind), {})


def _same(value: Any) -> Any:
    return value


def _in_zones(value: Any) -> Any:
    zones = _MODE.get().zones
    return records.copied(value, zones.give) if zones else value


@records.cached_by_type
def _zoned_model(kind: Any) -> Any:
    kind.model_rebuild()  # It may not have been built yet.
    return zoned_validator(kind.__pydantic_core_schema__, {"title": kind.__name__}, _in_zones)


@records.cached_by_type
def _lenient_model(kind: Any) -> Any:
    return _adapter(kind, None, _Way.LENIENT)


def _validate_by(validator: Any, plain: Any) -> Any:
    return _validate(plain, validator.validate_json, validator.validate_python)


def _validate(plain: Any, from_json: Callable[..., Any], from_python: Callable[..., Any]) -> Any:
    if not _MODE.get().literal:
        data = msgspec.json.encode(plain)
        try:
            return from_json(data)
        except ValueError:
            if b'"%b"' % BINARY.encode() not in data:
                raise
    else:
        with suppress(ValueError):
            return from_python(unwrap_binary(plain), strict=True)
    return from_python(unwrap_binary(plain), strict=False)


def _is_rule(metadata: Any) -> bool:
    if isinstance(metadata, type):
        return False
    origins = (kind.__module__.partition(".")[0] for kind in type(metadata).__mro__)
    own = hasattr(metadata, "__get_pydantic_core_schema__")
    return own or any(each in _PYDANTIC for each in origins)


def _is_pydantics(kind: Any) -> bool:
    """Whether Pydantic has a say in this very type, whatever is inside it."""
    origin = records.class_of(kind)
    if origin is Annotated:
        return any(map(_is_rule, kind.__metadata__))
    if records.is_pydantic(origin) or hasattr(origin, "__get_pydantic_core_schema__"):
        return True
    is_dataclass = isinstance(origin, type) and dataclasses.is_dataclass(origin)
    fields = dataclasses.fields(origin) if is_dataclass else ()
    return any(type(field.default).__name__ == "FieldInfo" for field in fields)


def _is_beyond_msgspec(kind: Any) -> bool:
    origin = records.class_of(kind)
    if origin in UNIONS:
        try:
            msgspec.json.Decoder(kind)
        except TypeError:
            return True
    return origin in _COLLECTIONS or (_is_pydantics(kind) and not is_model(kind))


def is_msgspecs(kind: Any) -> bool:
    """Whether msgspec reads it as it is, but for any Pydantic models within it."""
    return not any(map(_is_beyond_msgspec, types_within(kind)))


def _is_time(kind: Any) -> bool:
    return kind is datetime or kind is time


def _shadow(kind: Any, way: _Way = _Way.PLAIN) -> Any:
    """The annotation that msgspec is given."""
    if is_msgspecs(kind):
        within = list(types_within(kind)) if way else []
        has_checks = way is _Way.LENIENT and any(map(records.may_rearrange, within))
        if is_model(kind) or not (has_checks or any(map(_is_time, within))):
            return kind
        if not any(map(records.may_rearrange, within)):
            return _stand_in(_Built(kind, _in_zones))
    alias, kind = kind, records.unaliased(kind)
    origin, args = records.class_of(kind), typing.get_args(kind)
    if origin in UNIONS:
        others = [each for each in args if each is not type(None)]
        if len(others) == 1:
            return _shadow(others[0], way) | None
        if is_msgspecs(kind):
            return _stand_in(_Either([_Built(each, _same, way) for each in _apart(args)]))
        return _stand_in(_Mixed(alias, way))
    if _is_pydantics(kind) and not records.needs_base64(kind):
        return _stand_in(_Mixed(alias, way))  # Only an alias can refer to itself.
    if origin is Annotated:
        return Annotated[_shadow(args[0], way), *args[1:]]
    if origin in _COLLECTIONS:
        if origin is deque:
            return _stand_in(_Built(list[args] if args else list, deque, way))  # type: ignore[valid-type]
        pair = (*args, int) if origin is Counter else args
        return _stand_in(_Built(dict[pair] if args else dict, origin, way))  # type: ignore[misc, valid-type]
    if records.field_types(kind):
        return _stand_in(_RecordReader(kind, way))
    return origin[tuple(each if each is Ellipsis else _shadow(each, way) for each in args)]


def _apart(members: tuple[Any, ...]) -> list[Any]:
    """Split a union into its members that run code, which no other member's JSON fits, and one
    union of the rest, so that msgspec still chooses between such as `float` and `int`."""
    coded = [each for each in members if any(map(records.may_rearrange, types_within(each)))]
    rest = tuple(each for each in members if each not in coded)
    return [*coded, typing.Union[rest]] if rest else coded  # noqa: UP007


class _PartReader(typing.Protocol):
    def read(self, plain: Any) -> Any: ...
    def describe(self, definitions: _Schema) -> _Schema: ...


class _StandIn(type):
    part: _PartReader

    def __instancecheck__(cls, instance: Any) -> bool:
        return True


def _stand_in(part: _PartReader) -> Any:
    return _StandIn("Part", (), {"part": part})


class _Built:
    """Is read as another type, and then made from that. The other may refer back to this one."""

    def __init__(self, source: Any, build: Callable[[Any], Any], way: _Way = _Way.PLAIN) -> None:
        self._source, self._build, self._way = source, build, way

    @cached_property
    def _shadow(self) -> Any:
        return _shadow(self._source, self._way)

    @cached_property
    def _decode(self) -> Callable[[bytes], Any]:
        return msgspec.json.Decoder(self._shadow, dec_hook=_hook).decode

    def read(self, plain: Any) -> Any:
        return self._build(self._decode(msgspec.json.encode(plain)))

    def describe(self, definitions: _Schema) -> _Schema:
        return _describe(self._shadow, definitions)


class _RecordReader(_Built):
    """A class with fields, of which some are beyond msgspec."""

    def __init__(self, kind: Any, way: _Way) -> None:
        super().__init__(kind, self._construct, way)
        self._class, self._types = records.class_of(kind), records.field_types(kind)
        self._parameters = records.parameters(self._class)
        has_init = dataclasses.is_dataclass(self._class) or hasattr(self._class, "__attrs_attrs__")
        self._is_msgspecs = has_init and is_msgspecs(kind)
        """It is here only for its zones, so it is made as msgspec makes it, with no `__init__`."""

    @cached_property
    def _shadow(self) -> Any:
        cls, options = self._class, {"array_like": records.is_named_tuple(self._class)}
        if issubclass(cls, Struct):
            shared = "array_like", "tag", "tag_field", "forbid_unknown_fields"
            options = {name: getattr(cls.__struct_config__, name) for name in shared}
        keys = self._types if records.is_pydantic(cls) else records.json_names(cls) or self._types
        fields = [
            (
                f"f{n}",
                _shadow(kind, self._way),
                msgspec.field(name=key, default=self._default(name)),
            )
            for n, (key, (name, kind)) in enumerate(zip(keys, self._types.items(), strict=True))
        ]
        return msgspec.defstruct(cls.__name__, fields, kw_only=True, **options)  # type: ignore[arg-type]

    def read(self, plain: Any) -> Any:
        record = super().read(plain)
        return (
            {key: record[key] for key in plain if key in record} if type(record) is dict else record
        )

    def _default(self, name: str) -> Any:
        return NODEFAULT if self._parameters.get(name) else UNSET

    def _construct(self, struct: Struct) -> Any:
        record = constructed(self._class, partial(self._make, struct))
        if skips_validators() and not isinstance(record, dict | tuple):  # Undo `__post_init__`.
            for name, value in zip(self._types, structs.astuple(struct), strict=True):
                if value is not UNSET:
                    assign(record, name, value)
        return record

    def _make(self, struct: Struct) -> Any:
        pairs = zip(self._types, structs.astuple(struct), strict=True)
        given = {name: value for name, value in pairs if value is not UNSET}
        if self._is_msgspecs:
            return msgspec.convert(given, self._source, dec_hook=lambda _, made: made)
        own = {each.name: each for each in getattr(self._class, "__attrs_attrs__", ())}
        aliases = {name: field.alias for name, field in own.items() if field.alias}
        taken = {aliases.get(k, k): v for k, v in given.items() if k in self._parameters}
        record = self._class(**taken)
        for name, value in given.items():
            if name not in self._parameters or (name in own and own[name].converter):
                assign(record, name, value)
        return record

    def describe(self, definitions: _Schema) -> _Schema:
        if (name := self._class.__name__) not in definitions:
            definitions[name] = {}
            super().describe(definitions)
        return {"$ref": f"#/$defs/{name}"}


def _adapter(kind: Any, config: dict[str, Any] | None, way: _Way = _Way.PLAIN) -> Any:
    """Pydantic's own regular expressions cannot look ahead or behind, but Python's can."""
    make = import_module("pydantic").TypeAdapter
    try:
        adapter = make(kind, config=config)
    except import_module("pydantic_core").SchemaError:
        config = (config or {}) | {"regex_engine": "python-re"}
        adapter = make(kind, config=config)
    if way:
        return zoned_validator(adapter.core_schema, config, _in_zones, lenient=way is _Way.LENIENT)
    return adapter


class _Either:
    """Is read as the first of its members that it fits."""

    def __init__(self, members: list[_Built]) -> None:
        self._members = members

    def read(self, plain: Any) -> Any:
        errors = []
        for member in self._members:
            try:
                return member.read(plain)
            except ValueError as error:
                errors.append(str(error))
        raise ValueError("; or ".join(errors))

    def describe(self, definitions: _Schema) -> _Schema:
        schemas = [member.describe(definitions) for member in self._members]
        return schemas[0] if len(schemas) == 1 else {"anyOf": schemas}


class _Mixed(_Either):
    """Pydantic's class, a type with Pydantic's rules, or a union that msgspec cannot tell apart."""

    def __init__(self, kind: Any, way: _Way) -> None:
        super().__init__([])
        pydantic = import_module("pydantic")
        self._adapter: Any = None
        dicts = (e for e in records.members_of(kind) if records.class_of(e) is dict)
        is_union = typing.get_origin(records.unaliased(kind)) in UNIONS
        self._dicts = [_Built(each, dict, way) for each in dicts if is_union]
        """Pydantic always prefers a model to these."""
        metadata = (getattr(each, "__metadata__", ()) for each in types_within(kind))
        try:
            if any(isinstance(each, msgspec.Meta) for some in metadata for each in some):
                raise TypeError("Pydantic would ignore msgspec's rules")
            if any(map(records.needs_base64, types_within(kind))):
                raise TypeError("Pydantic would read base64 as text")
            # A class cannot be given a config, but a tuple of one can. Models keep their own.
            config = {"val_json_bytes": "base64", "ser_json_bytes": "base64"}
            self._adapter = _adapter(tuple[kind], config, way)
        except (TypeError, pydantic.PydanticUserError):
            kind = records.unaliased(kind)
            origin, args = typing.get_origin(kind), typing.get_args(kind)
            if origin is Annotated:
                rules = [each for each in args[1:] if _is_rule(each)]
                others = [each for each in args[1:] if not _is_rule(each)]
                inner = Annotated[args[0], *others] if others else args[0]
                check = _adapter(
                    Annotated[Any, *rules], {}, _Way(way & _Way.LENIENT)
                ).validate_python
                self._members = [_Built(inner, check, way)]
            elif origin in UNIONS:
                self._members = [_Built(each, _same, way) for each in args]
            else:
                raise TypeError(f"Pydantic cannot read {kind!r}") from None

    def read(self, plain: Any) -> Any:
        for member in self._dicts if _MODE.get().literal else ():
            with suppress(ValueError):
                return member.read(plain)
        if self._adapter is None:
            return super().read(plain)
        return _validate_by(self._adapter, (plain,))[0]

    def describe(self, definitions: _Schema) -> _Schema:
        if self._adapter is None:
            return super().describe(definitions)
        schema = without_definitions(self._adapter.json_schema(), definitions)
        return dict(schema["prefixItems"][0])
