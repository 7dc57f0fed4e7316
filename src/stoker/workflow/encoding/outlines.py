"""The gist of a JSON Schema. A journal holds a digest of this, and not of a library's wording,
so that a live session replays under another release of msgspec or Pydantic."""

from collections.abc import Iterator
from typing import Any

import msgspec

_WITH_SCHEMAS = ("tools", "response_format")
_TYPES = {str: "string", int: "integer", float: "number", bool: "boolean", type(None): "null"}


def outline_options(options: dict[str, Any], types_choices: bool) -> dict[str, Any] | None:
    """A model's options with each schema outlined. None if they have none.

    Libraries differ on whether a list of choices has a `type`. `types_choices` gives it one."""
    found = {k: options[k] for k in _WITH_SCHEMAS if isinstance(options.get(k), dict | list)}
    outlines = {k: sorted(set(_words(v, types_choices))) for k, v in found.items()}
    return options | outlines if found else None


def _words(schema: Any, types_choices: bool) -> Iterator[str]:
    """The names of its tools and properties, and its types."""
    if isinstance(schema, list | tuple):
        for each in schema:
            yield from _words(each, types_choices)
    elif isinstance(schema, dict):
        for key, each in schema.items():
            if key in ("name", "type") and isinstance(each, str):
                yield f"{key} {each}"
            elif key in ("enum", "const") and types_choices and "type" not in schema:
                choices = each if key == "enum" and isinstance(each, list | tuple) else [each]
                kinds = {_TYPES.get(type(choice)) for choice in choices}
                yield from (f"type {kind}" for kind in kinds if kind and len(kinds) == 1)
            elif key == "properties" and isinstance(each, dict):
                yield from (f"property {name}" for name in each)
                yield from _words(list(each.values()), types_choices)
            elif key not in ("default", "examples", "const", "enum"):
                yield from _words(each, types_choices)


def ask_the_same(one: bytes, other: bytes) -> bool:
    """Whether two schemas differ only in their order and their descriptions."""
    return one == other or _terms(msgspec.json.decode(one)) == _terms(msgspec.json.decode(other))


def _terms(schema: Any) -> Any:
    if isinstance(schema, dict):
        return frozenset(
            (key, _terms(each))
            for key, each in schema.items()
            if key not in ("title", "description", "default") or isinstance(each, dict)
        )
    return frozenset(map(_terms, schema)) if isinstance(schema, list) else schema
