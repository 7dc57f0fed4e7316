"""One view of dataclasses, attrs classes, msgspec structs and Pydantic models."""

from __future__ import annotations

import copy
import dataclasses
import inspect
import sys
import typing
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cached_property, lru_cache
from types import MemberDescriptorType, UnionType
from typing import Annotated, Any, TypeVar

from msgspec import UNSET, Struct

from stoker.workflow.copies import is_installed
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.values import assign

SEQUENCES = (list, tuple, deque)
SETS = (set, frozenset)
UNIONS = (typing.Union, UnionType)
BYTES = (bytes, bytearray, memoryview)
_TEXT_RULES = ("to_lower", "to_upper", "strip_whitespace")
NOT_FOR_READING = ("serialization", "metadata", "default", "computed_fields")
_WRAPPERS = (typing.Required, typing.NotRequired, typing.Final)

T = TypeVar("T")


def cached_by_type(function: Callable[[Any], T]) -> Callable[[Any], T]:
    """Cache a function whose one argument is a type."""
    return lru_cache(maxsize=4096)(function)


def class_of(kind: Any) -> Any:
    """`list` for `list[int]`."""
    return typing.get_origin(kind) or kind


@cached_by_type
def field_names(kind: Any) -> tuple[str, ...] | None:
    """Return a record class's field names, or None for any other class."""
    if issubclass(kind, Struct):
        return tuple(kind.__struct_fields__)
    if dataclasses.is_dataclass(kind):
        return tuple(field.name for field in dataclasses.fields(kind))
    if hasattr(kind, "__attrs_attrs__"):
        return tuple(field.name for field in kind.__attrs_attrs__)
    return tuple(pydantic_fields(kind)) if is_model(kind) else None


def is_pydantic(kind: Any) -> bool:
    """A Pydantic model or a Pydantic dataclass."""
    return isinstance(kind, type) and _is_pydantic_class(kind)


@cached_by_type
def _is_pydantic_class(kind: type) -> bool:
    return is_model(kind) or "__pydantic_validator__" in vars(kind)


def pydantic_fields(kind: Any) -> dict[str, Any]:
    return kind.model_fields if is_model(kind) else getattr(kind, "__pydantic_fields__", {})


def pydantic_config(kind: Any) -> dict[str, Any]:
    return kind.model_config if is_model(kind) else getattr(kind, "__pydantic_config__", {})


@cached_by_type
def is_root_model(kind: type) -> bool:
    return getattr(kind, "__pydantic_root_model__", False)


def is_frozen(kind: Any) -> bool:
    options = getattr(kind, "__dataclass_params__", getattr(kind, "__struct_config__", None))
    by_attrs = kind.__setattr__.__name__ == "_frozen_setattrs"
    return bool(getattr(options, "frozen", by_attrs) or pydantic_config(kind).get("frozen"))


def is_typed_dict(kind: Any) -> bool:
    return isinstance(kind, type) and hasattr(kind, "__required_keys__")


def is_named_tuple(kind: Any) -> bool:
    return isinstance(kind, type) and issubclass(kind, tuple) and hasattr(kind, "_fields")


@cached_by_type
def json_names(kind: type) -> dict[str, str]:
    """The field that each key of a record's JSON stands for."""
    names = field_names(kind) or ()
    if issubclass(kind, Struct):
        return dict(zip(kind.__struct_encode_fields__, names, strict=True))
    found = {name: name for name in names}
    for name, field in pydantic_fields(kind).items():
        for alias in (field.serialization_alias, *_validation_aliases(field)):
            found[alias or name] = name
    return found


@cached_by_type
def keys_read(kind: Any) -> frozenset[str] | None:
    """The keys of its JSON that a record takes notice of. None if it has chosen for itself."""
    if needs_base64(kind):
        ignores = pydantic_config(kind).get("extra") == "ignore"
        return None if ignores else frozenset(field_names(kind) or ())
    if issubclass(kind, Struct):
        return frozenset({*json_names(kind), kind.__struct_config__.tag_field or ""})
    config = pydantic_config(kind)
    if "extra" in config or reads_keys_itself(kind):
        return None
    decorators = getattr(kind, "__pydantic_decorators__", None)
    computed = decorators.computed_fields.items() if decorators else ()
    keys = {key for name, each in computed for key in (name, each.info.alias or name)}
    for name in field_names(kind) or ():
        keys.update(read_from(kind).get(name, [name]))
    return frozenset(keys)


def reads_keys_itself(kind: Any) -> bool:
    """Whether a Pydantic class's own code sees its keys before they are given to its fields."""
    if (decorators := getattr(kind, "__pydantic_decorators__", None)) is None:
        return False
    validators = *decorators.model_validators.values(), *decorators.root_validators.values()
    has_init = getattr(kind, "__pydantic_custom_init__", False)
    return has_init or any(each.info.mode != "after" for each in validators)


@cached_by_type
def unread_names(kind: type) -> frozenset[str]:
    """The fields that are read only from an alias. A model that has chosen what to do with extra
    keys has none."""
    read = {key for keys in read_from(kind).values() for key in keys}
    return frozenset(() if "extra" in pydantic_config(kind) else read_from(kind).keys() - read)


@cached_by_type
def read_from(kind: type) -> dict[str, list[str]]:
    """The keys of its JSON from which each field of a struct or a Pydantic class is read."""
    if issubclass(kind, Struct):
        return {name: [key] for key, name in json_names(kind).items()}
    config, found = pydantic_config(kind), {}
    by_name = config.get("populate_by_name") or config.get("validate_by_name")
    for name, field in pydantic_fields(kind).items():
        keys = _validation_aliases(field) if config.get("validate_by_alias", True) else []
        found[name] = [*keys, name] if by_name or not keys else keys
    return found


@cached_by_type
def parameters(kind: Any) -> dict[str, bool]:
    """What a record's constructor takes, and whether each is required."""
    if is_typed_dict(kind):
        return {name: name in kind.__required_keys__ for name in field_types(kind)}
    if is_pydantic(kind):
        fields = pydantic_fields(kind).items()
        return {name: f.is_required() for name, f in fields if f.init is not False}
    if attributes := getattr(kind, "__attrs_attrs__", ()):
        return {a.name: a.default is sys.modules["attr"].NOTHING for a in attributes if a.init}
    return {name: p.default is p.empty for name, p in inspect.signature(kind).parameters.items()}


def required_fields(kind: type) -> set[str]:
    return {name for name, is_required in parameters(kind).items() if is_required}


def _validation_aliases(field: Any) -> list[str]:
    alias = field.validation_alias
    return [each for each in getattr(alias, "choices", [alias]) if isinstance(each, str)]


@cached_by_type
def runs_own_code(kind: type) -> bool:
    """Whether reading it may change what its fields were given."""
    decorators = getattr(kind, "__pydantic_decorators__", None)
    if decorators and (decorators.field_validators or decorators.model_validators):
        return True
    hooks = hasattr(kind, "__post_init__") or hasattr(kind, "__attrs_post_init__")
    return hooks or bool(getattr(kind, "__pydantic_post_init__", None))


def has_changing_rules(kind: Any) -> bool:
    """Whether an `Annotated` rule within it, outside Pydantic's classes, may change a value."""
    metadata = (getattr(each, "__metadata__", ()) for each in types_within(kind))
    return any(_changes(rule) for rules in metadata for rule in rules)


def _changes(rule: Any) -> bool:
    if type(rule).__module__ == "pydantic.functional_validators":
        return True
    return any(getattr(rule, name, None) is True for name in _TEXT_RULES)


@cached_by_type
def has_serializers(kind: Any) -> bool:
    """Whether a model's own code decides how any of its fields is written."""
    if not is_pydantic(kind):
        return False
    own = kind.__pydantic_decorators__
    if own.field_serializers or own.model_serializers or pydantic_config(kind).get("json_encoders"):
        return True
    fields = pydantic_fields(kind).values()
    hints = (each for field in fields for each in types_within(field.rebuild_annotation()))
    rules = (rule for each in hints for rule in getattr(each, "__metadata__", ()))
    return any(type(rule).__module__ == "pydantic.functional_serializers" for rule in rules)


def changes_text(kind: type) -> bool:
    return any(pydantic_config(kind).get(f"str_{name}") for name in _TEXT_RULES)


@cached_by_type
def has_changing_fields(kind: type) -> bool:
    """As `has_changing_rules`, for a record's own fields."""
    if changes_text(kind):
        return True
    if any(_changes(rule) for field in pydantic_fields(kind).values() for rule in field.metadata):
        return True
    return any(map(has_changing_rules, field_types(kind).values()))


def may_rearrange(kind: Any, itself: bool = False) -> bool:
    """Whether reading this class runs code that could move the items of a list within it. With
    `itself`, the code of the models within it does not count."""
    kind = class_of(kind)
    if not isinstance(kind, type):
        return False
    if runs_own_code(kind) or hasattr(kind, "__attrs_attrs__"):
        return True
    return _calls_out(getattr(kind, "__pydantic_core_schema__", {}), kind if itself else None)


def _calls_out(schema: Any, only: type | None) -> bool:
    """Whether Pydantic's core schema runs any code on reading but that for a path or a URL."""
    if isinstance(schema, list | tuple):
        return any(_calls_out(each, only) for each in schema)
    if not isinstance(schema, Mapping):
        return False
    if not isinstance(kind := schema.get("type"), str):  # Its keys are the names of fields.
        return _calls_out([*schema.values()], only)
    if only and kind == "model" and schema["cls"] is not only:
        return False
    if kind.startswith("function-"):
        function = schema["function"]["function"]
        is_path = getattr(function, "__qualname__", "").endswith("<locals>.path_validator")
        return not is_path and getattr(function, "__module__", "") != "pydantic.networks"
    inner = [part for key, part in schema.items() if key not in NOT_FOR_READING]
    return bool(schema.get("post_init") or schema.get("custom_init")) or _calls_out(inner, only)


def needs_base64(kind: Any) -> bool:
    """Whether it is a Pydantic dataclass with bytes in it. Outside a model those are base64, as
    in any dataclass, though Pydantic would write and read them as text."""
    kind = class_of(kind)
    return is_pydantic(kind) and _holds_bytes(kind)


@cached_by_type
def _holds_bytes(kind: type) -> bool:
    classes = [] if is_model(kind) else [kind]
    for cls in classes:
        for field in pydantic_fields(cls).values():
            within = list(types_within(field.annotation))
            rules = [*field.metadata, *(r for e in within for r in getattr(e, "__metadata__", ()))]
            is_encoded = any(type(rule).__name__ == "EncodedBytes" for rule in rules)
            for each in within:
                if each in BYTES and not is_encoded:
                    return True
                if is_pydantic(each) and not is_model(each) and each not in classes:
                    classes.append(each)
    return False


def fields_of(record: Any) -> dict[str, Any]:
    """What its JSON is written from."""
    kind: Any = type(record)
    fields = {name: getattr(record, name, UNSET) for name in field_names(kind) or ()}
    return (
        fields | record.__pydantic_extra__
        if is_model(kind) and record.__pydantic_extra__
        else fields
    )


def written_fields(record: Any) -> dict[str, Any]:
    """Return a record's fields but for those that Pydantic excludes, which may lead back to it."""
    fields = fields_of(record)
    for name in _excluded(type(record)):
        del fields[name]
    return fields


@cached_by_type
def _excluded(kind: type) -> list[str]:
    fields = pydantic_fields(kind) if is_pydantic(kind) else {}
    return [
        name
        for name, field in fields.items()
        if field.exclude and name in (field_names(kind) or ())
    ]


@cached_by_type
def keeps_all_in_dict(kind: Any) -> bool:
    """Whether an instance's `__dict__` is all that it holds."""
    if is_model(kind):
        return not kind.__private_attributes__ and kind.model_config.get("extra") != "allow"
    has_slots = any(
        "__slots__" in vars(base) for base in kind.__mro__ if base is not typing.Generic
    )
    return dataclasses.is_dataclass(kind) and not has_slots


@cached_by_type
def _other_slots(kind: type) -> tuple[str, ...]:
    members = (each for base in kind.__mro__ for each in vars(base).items())
    slots = {name for name, member in members if isinstance(member, MemberDescriptorType)}
    return tuple(sorted(name for name in slots - {*(field_names(kind) or ())} if name[:2] != "__"))


def attributes_of(value: Any) -> dict[str, Any]:
    """All that an object holds, but for what a `cached_property` would work out again."""
    kind: Any = type(value)
    found = fields_of(value)
    if is_model(kind) and value.__pydantic_private__:
        found |= value.__pydantic_private__
    for name in _other_slots(kind):
        found[name] = getattr(value, name, UNSET)
    for name, each in getattr(value, "__dict__", {}).items():
        if name in found or name[:2] == "__":
            continue
        if not isinstance(getattr(kind, name, None), cached_property):
            found[name] = each
    return found


def is_a_librarys_note(kind: type, name: str) -> bool:
    """Whether it is a private attribute that an installed library's class does not declare, as
    with OpenAI's `_request_id`. A copy has no such attribute, so it cannot have a wrong one."""
    path = getattr(sys.modules.get(kind.__module__), "__file__", None) or ""
    is_declared = hasattr(kind, name) or name in getattr(kind, "__private_attributes__", ())
    return name[:1] == "_" and not is_declared and is_installed(path)


def unset_fields(model: Any) -> list[str]:
    given = model.model_fields_set
    return [name for name in field_names(type(model)) or () if name not in given]


def given_but_optional(model: Any) -> list[str]:
    """The fields that were set, and that its class may yet leave out of the JSON."""
    return [name for name in _may_be_omitted(model.__class__) if name in model.model_fields_set]


@cached_by_type
def _may_be_omitted(kind: Any) -> list[str]:
    has_serializer = kind.__pydantic_decorators__.model_serializers
    return [
        name
        for name, field in pydantic_fields(kind).items()
        if (has_serializer or field.exclude or getattr(field, "exclude_if", None))
        and not field.is_required()
    ]


def has_plain_default(model: Any, name: str) -> bool:
    """Whether the field is unset, and would be the same if it were left out. A tag never is."""
    field = pydantic_fields(type(model)).get(name)
    if field is None or name in getattr(model, "model_fields_set", (name,)):
        return False
    is_tag = typing.get_origin(field.annotation) is typing.Literal
    return not is_tag and getattr(model, name) is field.default


@cached_by_type
def generic_origin(kind: Any) -> Any:
    """`Page[Item]` is a class of its own to Pydantic, but the same type as `Page`."""
    return (is_model(kind) and kind.__pydantic_generic_metadata__["origin"]) or kind


def with_fields(record: Any, fields: dict[str, Any]) -> Any:
    """A copy, made without running any of the class's checks."""
    return set_fields(copy.copy(record), fields)


def set_fields(record: Any, fields: dict[str, Any]) -> Any:
    extra = getattr(record, "__pydantic_extra__", None) or {}
    for name, value in fields.items():
        if name in extra:
            extra[name] = value
        elif value is not UNSET:
            assign(record, name, value)
    return record


def with_items(container: Any, items: Iterable[Any]) -> Any:
    """A container like it. A dict's items are its values."""
    if isinstance(container, dict):
        twin = copy.copy(container)
        for key, item in zip(container, items, strict=True):
            twin[key] = item
        return twin
    if isinstance(container, deque):
        return deque(items, container.maxlen)
    if is_named_tuple(type(container)):
        return container._make(items)
    return next(kind for kind in (list, tuple, *SETS) if isinstance(container, kind))(items)


def with_keys(mapping: dict[Any, Any], keys: Iterable[Any]) -> dict[Any, Any]:
    """A dict like it. Raises `ValueError` if it would lose an entry."""
    twin = copy.copy(mapping)
    twin.clear()
    for key, item in zip(keys, mapping.values(), strict=True):
        if key in twin:
            raise ValueError(f"two keys of a dict would both be {str(key)[:80]}")
        twin[key] = item
    return twin


def copied(value: Any, leaf: Callable[[Any], Any], keys: bool = False) -> Any:
    """A copy that shares no container or record with it. `leaf` gives each other part, and with
    `keys` each key of a dict."""
    if keys and isinstance(value, dict):
        value = with_keys(value, map(leaf, value))
    if isinstance(value, (dict, *SEQUENCES, *SETS)):
        items = value.values() if isinstance(value, dict) else value
        return with_items(value, [copied(item, leaf, keys) for item in items])
    if field_names(type(value)) is not None:
        parts = written_fields(value) | _plain_attributes(value)
        return with_fields(value, {k: copied(v, leaf, keys) for k, v in parts.items()})
    return leaf(bytearray(value) if isinstance(value, bytearray) else value)


def _plain_attributes(record: Any) -> dict[str, Any]:
    """Return the attributes that are no fields and hold no record, so cannot lead back here."""
    fields = field_names(type(record)) or ()
    found = {} if is_model(record.__class__) else attributes_of(record)
    return {k: v for k, v in found.items() if k not in fields and not _holds_record(v)}


def _holds_record(value: Any) -> bool:
    if isinstance(value, (dict, *SEQUENCES, *SETS)):
        return any(map(_holds_record, value.values() if isinstance(value, dict) else value))
    return field_names(type(value)) is not None


@cached_by_type
def field_types(kind: Any) -> dict[str, Any]:
    """The annotations of a record, a `TypedDict` or a `NamedTuple`. Empty for any other type."""
    origin = class_of(kind)
    if not isinstance(origin, type):
        return {}
    if is_model(origin) and not getattr(origin, "__pydantic_fields_complete__", False):
        origin.model_rebuild(raise_errors=False)  # type: ignore[attr-defined]
    if is_pydantic(origin):
        return {name: field.annotation for name, field in pydantic_fields(origin).items()}
    names = origin._fields if is_named_tuple(origin) else field_names(origin)  # type: ignore[attr-defined]
    if names is None and not is_typed_dict(origin):
        return {}
    hints = typing.get_type_hints(origin, include_extras=True)
    given = dict(zip(getattr(origin, "__parameters__", ()), typing.get_args(kind), strict=False))
    return {name: _bound(hints.get(name, Any), given) for name in names or hints}


@cached_by_type
def open_fields(kind: Any) -> frozenset[str]:
    """Name the fields whose type depends on a generic class's parameters, which instances lack."""
    if is_pydantic(kind) or not getattr(kind, "__parameters__", ()):
        return frozenset()
    with suppress(NameError):
        hints = field_types(kind).items()
        within = {name: map(type, all_types_within(hint)) for name, hint in hints}
        return frozenset(name for name, types in within.items() if TypeVar in types)
    return frozenset()


def _bound(hint: Any, given: dict[Any, Any]) -> Any:
    while typing.get_origin(hint) in _WRAPPERS:
        hint = typing.get_args(hint)[0]
    if isinstance(hint, typing.TypeVar):
        return given.get(hint, hint)
    if given and typing.get_origin(hint) and (variables := getattr(hint, "__parameters__", ())):
        return hint[tuple(given.get(each, each) for each in variables)]
    return hint


def unaliased(kind: Any) -> Any:
    """What a `NewType` or a `type` statement stands for."""
    if isinstance(kind, typing.NewType):
        return unaliased(kind.__supertype__)
    return unaliased(kind.__value__) if type(kind).__name__ == "TypeAliasType" else kind


def members_of(kind: Any) -> Iterator[Any]:
    """The types that a value of this annotation may have."""
    kind = unaliased(kind)
    origin, args = typing.get_origin(kind), typing.get_args(kind)
    if origin is Annotated:
        yield from members_of(args[0])
    elif origin in UNIONS:
        for each in args:
            yield from members_of(each)
    else:
        yield kind


def all_types_within(kind: Any) -> Iterator[Any]:
    """As `types_within`, with the annotations inside Pydantic's classes too."""
    return types_within(kind, in_models=True)


def types_within(kind: Any, in_models: bool = False) -> Iterator[Any]:
    """Yield an annotation and every one inside it. Those inside Pydantic's classes are left to
    Pydantic, unless `in_models`."""
    waiting, seen = [kind], {}
    while waiting:
        if id(each := unaliased(waiting.pop())) in seen:
            continue
        seen[id(each)] = each
        yield each
        origin, args = typing.get_origin(each), typing.get_args(each)
        if origin is not typing.Literal:
            waiting += args[:1] if origin is Annotated else args
        if isinstance(cls := origin or each, type) and (in_models or not is_pydantic(cls)):
            try:
                waiting += field_types(cls).values()
            except NameError:  # Pydantic can resolve names that `typing` cannot.
                if not in_models:
                    raise
                waiting.append(Any)
