"""Pydantic models as JSON. Pydantic is optional, and is never imported from here."""

from __future__ import annotations

import base64
import sys
from collections.abc import Callable
from functools import lru_cache
from typing import Any

import msgspec

_MASK = '"**********"'
BINARY = "$base64"
"""Pydantic writes bytes as text. Those that are not text become an object with this one key."""


@lru_cache(maxsize=4096)
def is_model(kind: Any) -> bool:
    pydantic = sys.modules.get("pydantic")
    return pydantic is not None and isinstance(kind, type) and issubclass(kind, pydantic.BaseModel)


def mentions_model(kind: Any) -> bool:
    if isinstance(kind, type) and is_model(kind):
        return True
    return any(map(mentions_model, getattr(kind, "__args__", ())))


def _sort_sets(plain: Any, rich: Any) -> Any:
    """Pydantic lists a set in hash order, which differs from one process to the next."""
    if isinstance(plain, list) and isinstance(rich, set | frozenset):
        return sorted(plain, key=msgspec.json.encode)
    if isinstance(plain, list) and isinstance(rich, list | tuple) and len(plain) == len(rich):
        return list(map(_sort_sets, plain, rich))
    if isinstance(plain, dict) and isinstance(rich, dict) and len(plain) == len(rich):
        return dict(zip(plain, map(_sort_sets, plain.values(), rich.values()), strict=True))
    return plain


@lru_cache(maxsize=4096)
def _schema_mentions(model: Any, word: str) -> bool:
    return word in repr(model.__pydantic_core_schema__)


def _wrap_binary(rich: Any, found: list[bytes]) -> Any:
    if isinstance(rich, dict):
        return {key: _wrap_binary(item, found) for key, item in rich.items()}
    if isinstance(rich, list | tuple | set | frozenset):
        return [_wrap_binary(item, found) for item in rich]
    if isinstance(rich, bytes):
        try:
            rich.decode()
        except UnicodeDecodeError:
            found.append(rich)
            return {BINARY: base64.b64encode(rich).decode()}
    return rich


def unwrap_binary(plain: Any) -> Any:
    if isinstance(plain, list | tuple):
        return type(plain)(map(unwrap_binary, plain))
    if not isinstance(plain, dict):
        return plain
    if plain.keys() == {BINARY}:
        return base64.b64decode(plain[BINARY], validate=True)
    return {key: unwrap_binary(item) for key, item in plain.items()}


def dump_model(value: Any, binary: bool) -> Any:
    """Write a model. With `binary`, its bytes need not be text."""
    kind: Any = type(value)
    try:
        data = value.model_dump_json(by_alias=True, round_trip=True)
    except ValueError:
        found: list[bytes] = []
        rich = value.model_dump(by_alias=True, round_trip=True)
        wrapped = _wrap_binary(rich, found)
        if not (binary and found):
            raise
        plain = _sort_sets(sys.modules["pydantic_core"].to_jsonable_python(wrapped), rich)
        data, sort = msgspec.json.encode(plain).decode(), False
    else:
        sort = _schema_mentions(kind, "set'")
    if _schema_mentions(kind, "Secret") and _MASK in data:
        raise TypeError(f"a {kind.__name__} holds a secret, which would arrive as asterisks")
    if not sort:
        return msgspec.Raw(data)
    plain = value.model_dump(mode="json", by_alias=True, round_trip=True)
    return _sort_sets(plain, value.model_dump(by_alias=True, round_trip=True))


def validate(data: bytes, from_json: Callable[..., Any], from_python: Callable[..., Any]) -> Any:
    """Takes the two validators of a model or of a `TypeAdapter`."""
    try:
        return from_json(data)
    except ValueError:
        if b'"%b"' % BINARY.encode() not in data:
            raise
        return from_python(unwrap_binary(msgspec.json.decode(data)), strict=False)
