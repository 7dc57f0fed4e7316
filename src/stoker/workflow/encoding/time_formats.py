"""msgspec's schema calls a `datetime` or a `time` a string, which tells a model nothing."""

from contextlib import suppress
from copy import deepcopy
from typing import Any

from msgspec import inspect

_Schema = dict[str, Any]
_FORMATS: dict[type, str] = {inspect.DateTimeType: "date-time", inspect.TimeType: "time"}


def with_time_formats(kind: Any, schema: _Schema) -> _Schema:
    """Return the schema of `kind`, with a `format` wherever it has such a value."""
    schema, seen = deepcopy(schema), set[tuple[int, int]]()

    def mark(info: inspect.Type, part: Any) -> None:
        if not isinstance(part, dict) or (id(info), id(part)) in seen:
            return
        seen.add((id(info), id(part)))
        for option in part.get("anyOf", ()):
            mark(info, option)
        if "$ref" in part:
            mark(info, schema.get("$defs", {}).get(part["$ref"].rpartition("/")[2]))
        if type(info) in _FORMATS and part.get("type") == "string":
            part.setdefault("format", _FORMATS[type(info)])
        for inner, place in _parts(info, part):
            mark(inner, place)

    with suppress(TypeError):  # msgspec does not read it alone.
        mark(inspect.type_info(kind), schema)
    return schema


def _parts(info: inspect.Type, schema: _Schema) -> list[tuple[inspect.Type, Any]]:
    """Pair the types within this one with their places in its schema."""
    match info:
        case inspect.Metadata():
            return [(info.type, schema)]
        case inspect.UnionType():
            return [(each, schema) for each in info.types]
        case inspect.CollectionType():
            return [(info.item_type, schema.get("items"))]
        case inspect.DictType():
            return [(info.value_type, schema.get("additionalProperties"))]
        case inspect.TupleType():
            return [*zip(info.item_types, schema.get("prefixItems", ()), strict=False)]
    cls, fields = getattr(info, "cls", None), getattr(info, "fields", ())
    if not (cls and schema.get("title", "").partition("[")[0] == cls.__name__):
        return []
    if "prefixItems" in schema:  # A tag may come first.
        return [*zip([it.type for it in fields][::-1], schema["prefixItems"][::-1], strict=False)]
    return [(it.type, schema.get("properties", {}).get(it.encode_name)) for it in fields]
