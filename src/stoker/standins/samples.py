"""Placeholder JSON for structured output, so that typed workflows run against a stand-in."""

import json
from typing import Any

_DEPTH_MAX = 6
_ITEMS, _ITEMS_MAX = 2, 8
_SCALARS = {"boolean": True, "null": None, "string": "sample"}
_FORMATS = {
    "date": "2025-01-31",
    "date-time": "2025-01-31T12:00:00Z",
    "time": "12:00:00Z",
    "duration": "PT60S",
    "decimal": "1.5",
    "email": "sample@example.com",
    "uri": "https://example.com/",
    "ipv4": "192.0.2.1",
    "ipv6": "2001:db8::1",
    **dict.fromkeys(("uuid", "uuid4"), "00000000-0000-4000-8000-000000000000"),
}


def sample_json(response_format: dict[str, Any] | None) -> str | None:
    """ASCII JSON of the requested shape, or None if plain text was asked for."""
    if not response_format or response_format.get("type") == "text":
        return None
    schema = response_format.get("json_schema", {}).get("schema", {"type": "object"})
    return json.dumps(_sample(schema, schema.get("$defs", {}), 0))


def _sample(schema: dict[str, Any], definitions: dict[str, Any], depth: int) -> object:
    if depth > 2 * _DEPTH_MAX:
        return None
    if "$ref" in schema:
        return _sample(definitions[schema["$ref"].rpartition("/")[2]], definitions, depth + 1)
    if choices := schema.get("anyOf") or schema.get("oneOf"):
        return _sample(choices[0 if depth < _DEPTH_MAX else -1], definitions, depth + 1)
    if "const" in schema or "enum" in schema:
        return schema.get("enum", [schema.get("const")])[0]
    kind = schema.get("type", "string")
    kind = kind[0] if isinstance(kind, list) else kind
    if kind == "object":
        fields = schema.get("properties", {})
        return {name: _sample(field, definitions, depth + 1) for name, field in fields.items()}
    if kind == "array":
        count = max(schema.get("minItems", 0), _ITEMS if depth < _DEPTH_MAX else 0)
        count = min(count, schema.get("maxItems", _ITEMS_MAX), _ITEMS_MAX)
        items = schema.get("prefixItems") or [schema.get("items", {})] * count
        return [_sample(item, definitions, depth + 1) for item in items]
    if kind == "string" and schema.get("format") in _FORMATS:
        return _FORMATS[schema["format"]]
    return _SCALARS.get(kind, schema.get("minimum", 1))
