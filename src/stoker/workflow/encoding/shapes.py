"""What an annotation allows: whether it can be used at all, whether plain JSON can be read as it,
and which of its fields may be left out. Each answer depends on the type alone."""

from __future__ import annotations

import dataclasses
from collections import Counter, OrderedDict, abc, deque
from collections.abc import Iterator
from contextlib import suppress
from datetime import timedelta
from decimal import Decimal
from enum import Enum
from functools import lru_cache
from itertools import combinations, product
from types import CodeType, FunctionType, NoneType
from typing import Annotated, Any, Literal, TypeVar, get_args, get_origin

from msgspec import NODEFAULT, Struct, UnsetType, structs

from stoker.workflow.encoding import records
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.records import class_of
from stoker.workflow.encoding.values import Owned

_LAZY = (abc.Iterable, abc.Iterator, abc.Generator, abc.AsyncIterable, abc.AsyncIterator)
_SPELLINGS = {NoneType: "null", bool: "bool", int: "number", float: "number", str: "text"}
_ANY_JSON = frozenset({*_SPELLINGS.values(), "array", "object"})
_PLAIN = (*_SPELLINGS, None, Any, object, list, abc.Sequence, Annotated, *records.UNIONS)
_ALIASES = ("alias", "validation_alias", "serialization_alias")
_CONSTANT_CLASSES = (
    *(list, dict, set, frozenset, tuple, deque, Counter, OrderedDict),
    *(str, bytes, bytearray, int, float, bool, Decimal, timedelta),
)


@records.cached_by_type
def why_unusable(kind: Any) -> str:
    """Return the cause and the fix if values of this type cannot travel, or else ""."""
    for each in records.all_types_within(kind):
        with suppress(NameError):  # Pydantic can resolve names that `typing` cannot.
            if fault := next(_faults(each), ""):
                return fault
    return ""


def _faults(kind: Any) -> Iterator[str]:
    cls = class_of(kind)
    if cls in _LAZY:
        yield f"`{_name(kind)}` can be read only once: annotate a list"
    elif is_model(cls):
        for name, field in cls.model_fields.items():
            alias = field.validation_alias
            has_path = any(hasattr(each, "path") for each in getattr(alias, "choices", [alias]))
            if has_path or (field.serialization_alias or name) not in records.read_from(cls)[name]:
                yield (
                    f"`{name}` of {cls.__name__} is not read from just the key that it is written "
                    "under: give it one `alias`, or take a dict and validate that yourself"
                )
        if cls.model_config.get("alias_generator"):  # Pydantic hands it down.
            for hint in records.field_types(cls).values():
                for each in map(class_of, records.types_within(hint)):
                    if _is_dataclass(each) and not records.is_pydantic(each):
                        reach = f"the aliases of {cls.__name__} reach {each.__name__}"
                        yield f"{reach}: make that a Pydantic model"
    elif (_is_dataclass(cls) or records.is_typed_dict(cls)) and _has_aliases(cls):
        yield f"{cls.__name__} has Pydantic's aliases: make it a Pydantic model, or remove them"


def _is_dataclass(cls: Any) -> bool:
    return isinstance(cls, type) and dataclasses.is_dataclass(cls)


def _has_aliases(cls: Any) -> bool:
    fields = getattr(cls, "__dataclass_fields__", {}).values()
    rules = [r for h in records.field_types(cls).values() for r in getattr(h, "__metadata__", ())]
    rules += (*records.pydantic_fields(cls).values(), *(field.default for field in fields))
    return (
        bool(records.pydantic_config(cls).get("alias_generator"))
        or any(getattr(rule, name, None) for rule in rules for name in _ALIASES)
        or any(field.metadata.get(name) for field in fields for name in _ALIASES)
    )


@records.cached_by_type
def why_incomplete(kind: Any) -> str:
    """Say which field of the type is not written, if any. Nothing checks an event against the type
    that a client reads it as, so such a field would silently take its default."""
    for cls in map(class_of, records.all_types_within(kind)):
        fields = records.pydantic_fields(cls).items() if records.is_pydantic(cls) else ()
        names = [name for name, f in fields if f.exclude or getattr(f, "exclude_if", None)]
        names += (f.name for f in getattr(cls, "__attrs_attrs__", ()) if f.name.startswith("_"))
        if names:
            return (
                f"`{names[0]}` of {cls.__name__} is left out of the JSON: "
                "make it a plain field, or read the value with no type"
            )
    return ""


def why_unclear(kind: Any) -> str:
    """Say which two members of a union within the type could have the same JSON, if any."""
    return next(filter(None, map(why_alike, _unions(kind))), "")


def why_alike(members: list[Any], plain: Any = Any) -> str:
    """As `why_unclear`, for those members of one union that data of the class `plain` may fit."""
    fitting = [each for each in members if _spellings(each) & _spellings(plain)]
    for one, other in combinations(fitting, 2):
        if not _are_apart(one, other):
            return (
                f"plain JSON cannot tell `{_name(one)}` from `{_name(other)}`: annotate just one, "
                "or make them records that each have a `Literal` tag"
            )
    return ""


def why_either(members: list[Any], plain: dict[Any, Any], taken: type) -> str:
    """Say which other member a dict also fits, if any, when it became the record `taken`. A clear
    union allows that if a tag has a default, or if the dict has the fields of both."""
    for other in members:
        keys, is_taken = _keys(other), class_of(other) is taken
        if keys and not is_taken and plain.keys().isdisjoint(_tag_keys(taken, other)):
            given = {keys.get(key) for key in plain}
            if records.required_fields(class_of(other)) <= given:
                return f"it fits both `{_name(taken)}` and `{_name(other)}`: give it a tag"
    return ""


def has_choice_of_records(kind: Any) -> bool:
    return any(sum("object" in _spellings(each) for each in union) > 1 for union in _unions(kind))


def _unions(kind: Any) -> Iterator[list[Any]]:
    """The members of each union within it."""
    within = records.all_types_within(kind)
    return ([*records.members_of(each)] for each in within if class_of(each) in records.UNIONS)


def _are_apart(one: Any, other: Any, above: tuple[Any, ...] = ()) -> bool:
    if one == other or (one, other) in above or not _spellings(one) & _spellings(other):
        return True
    if (_is_plain(one) and _is_plain(other)) or _differ(_values(one), _values(other)):
        return True
    if get_origin(one) is get_origin(other) is list:  # Only the empty list fits both.
        items = product(*(records.members_of((*get_args(each), Any)[0]) for each in (one, other)))
        return all(_are_apart(ours, theirs, (*above, (one, other))) for ours, theirs in items)
    return bool(_tag_keys(one, other)) or (_needs_more(one, other) and _needs_more(other, one))


def _spellings(kind: Any, above: tuple[Any, ...] = ()) -> abc.Set[str]:
    """The kinds of JSON that it is read from."""
    cls = class_of(kind) or NoneType
    if cls in (Any, object) or isinstance(cls, TypeVar):
        return _ANY_JSON
    if values := _values(kind):
        return {_SPELLINGS.get(type(each), "array") for each in values}
    if not isinstance(cls, type) or cls in _SPELLINGS:
        return {_SPELLINGS.get(cls, "text")}
    if cls is UnsetType or cls in above:
        return set()
    if records.is_pydantic(cls) and cls.__pydantic_decorators__.model_serializers:  # type: ignore[attr-defined]
        return _ANY_JSON - {"null"}
    if records.is_root_model(cls):
        roots = records.members_of(records.field_types(cls)["root"])
        return {each for root in roots for each in _spellings(root, (*above, cls))}
    if issubclass(cls, abc.Mapping | Owned) or records.field_names(cls) is not None:
        is_array = issubclass(cls, Struct) and cls.__struct_config__.array_like
        return {"array" if is_array else "object"}
    if issubclass(cls, abc.Collection) and not issubclass(cls, (str, *records.BYTES)):
        return {"array"}
    return {"text", "number"} if issubclass(cls, Decimal) else {"text"}


def _is_plain(kind: Any) -> bool:
    """Whether JSON that fits it is read as itself, so that it is all one which member takes it."""
    for each in records.all_types_within(kind):
        cls, args = class_of(each), get_args(each)
        if cls is Literal:
            is_plain = all(type(value) in _SPELLINGS for value in args)
        elif cls in (dict, abc.Mapping):
            is_plain = not args or "text" in _spellings(next(records.members_of(args[0])))
        else:
            is_plain = cls in _PLAIN or _is_open(cls) or records.is_typed_dict(cls)
        if not is_plain:
            return False
    return True


def _is_open(kind: Any) -> bool:
    return isinstance(kind, TypeVar) and not (kind.__bound__ or kind.__constraints__)


def _values(kind: Any) -> list[Any]:
    """The JSON of each of its values, if it is made of `Literal`s and enums. Otherwise empty."""
    found: list[Any] = []
    for each in records.members_of(kind):
        if isinstance(each, type) and issubclass(each, Enum):
            found += each
        elif get_origin(each) is Literal or each is NoneType:
            found += get_args(each) or [None]
        else:
            return []
    return [each.value if isinstance(each, Enum) else each for each in found]


def _differ(ours: list[Any], theirs: list[Any] | None) -> bool:
    return bool(ours and theirs and not any(each in theirs for each in ours))


@lru_cache(maxsize=4096)
def _tag_keys(one: Any, other: Any) -> list[str]:
    """The keys whose value says which of the two records it is."""
    theirs = _tags(other)
    return [key for key, values in _tags(one).items() if _differ(values, theirs.get(key))]


def _tags(kind: Any) -> dict[str, list[Any]]:
    """Map each key of a record's JSON to the `Literal` or enum values that it may have."""
    cls, hints = class_of(kind), records.field_types(kind)
    if isinstance(cls, type) and issubclass(cls, Struct) and cls.__struct_config__.tag_field:
        return {cls.__struct_config__.tag_field: [cls.__struct_config__.tag]}
    return {key: _values(hints[name]) for key, name in _keys(kind).items()}


@records.cached_by_type
def _keys(kind: Any) -> dict[str, str]:
    """The field for each key of its JSON. Empty unless it is written as an object of fields."""
    cls, names = class_of(kind), records.field_types(kind)
    if not names or records.is_root_model(cls) or "object" not in _spellings(kind):
        return {}
    return {key: name for name in names for key in records.read_from(cls).get(name, [name])}


def _needs_more(kind: Any, other: Any) -> bool:
    """Whether it requires a field that the other record lacks."""
    ours, theirs = _keys(kind), _keys(other)
    if not ours or not theirs:
        return False
    return bool(records.required_fields(class_of(kind)) - {ours.get(key) for key in theirs})


@records.cached_by_type
def changing_defaults(kind: type) -> frozenset[str]:
    """A record's fields whose default is not known to be constant. A journal holds a message, and
    not the defaults that it was given, so a replay makes those anew."""
    return frozenset(name for name, made in _factories(kind).items() if not _is_constant(made))


def _factories(kind: Any) -> dict[str, Any]:
    made: dict[str, Any] = {}
    if issubclass(kind, Struct):
        made = {field.name: field.default_factory for field in structs.fields(kind)}
    elif records.is_pydantic(kind):
        made = {name: f.default_factory for name, f in records.pydantic_fields(kind).items()}
    elif dataclasses.is_dataclass(kind):
        for field in dataclasses.fields(kind):
            made[field.name] = getattr(field.default, "default_factory", field.default_factory)
    elif hasattr(kind, "__attrs_attrs__"):
        made = {each.name: getattr(each.default, "factory", None) for each in kind.__attrs_attrs__}
    return {name: f for name, f in made.items() if f is not NODEFAULT and callable(f)}


def _is_constant(factory: Any) -> bool:
    if isinstance(factory, FunctionType):
        holds = factory.__closure__ or factory.__defaults__ or factory.__kwdefaults__
        return not holds and _names_nothing(factory.__code__)
    if isinstance(factory, type) and records.field_names(factory) is not None:
        return not changing_defaults(factory)
    return class_of(factory) in _CONSTANT_CLASSES


def _names_nothing(code: CodeType) -> bool:
    inner = (each for each in code.co_consts if isinstance(each, CodeType))
    return not code.co_names and all(map(_names_nothing, inner))


def _name(kind: Any) -> str:
    if get_origin(kind) in (None, Literal):
        return str(kind.__name__ if isinstance(kind, type) else kind).removeprefix("typing.")
    return f"{class_of(kind).__name__}[{', '.join(map(_name, get_args(kind)))}]"
