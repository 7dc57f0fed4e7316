"""The gist of a JSON Schema. A journal holds a digest of this, and not of a library's wording,
so that a live session replays under another release of msgspec or Pydantic."""

from collections.abc import Iterator
from typing import Any

_WITH_SCHEMAS = ("tools", "response_format")


def outline_options(options: dict[str, Any]) -> dict[str, Any] | None:
    """A model's options with each schema outlined. None if they have none."""
    found = {k: options[k] for k in _WITH_SCHEMAS if isinstance(options.get(k), dict | list)}
    return options | {k: sorted(set(_words(v))) for k, v in found.items()} if found else None


def _words(schema: Any) -> Iterator[str]:
    """The names of its tools and properties, and its types."""
    if isinstance(schema, list | tuple):
        for each in schema:
            yield from _words(each)
    elif isinstance(schema, dict):
        for key, each in schema.items():
            if key in ("name", "type") and isinstance(each, str):
                yield f"{key} {each}"
            elif key == "properties" and isinstance(each, dict):
                yield from (f"property {name}" for name in each)
                yield from _words(list(each.values()))
            elif key not in ("default", "examples", "const", "enum"):
                yield from _words(each)
