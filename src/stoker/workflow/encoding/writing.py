"""A value as JSON that is the same in every process. It needs no annotation."""

from __future__ import annotations

import base64
import json
import marshal
import math
import re
import sys
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from pathlib import PurePath
from typing import Any
from uuid import UUID
from zoneinfo import ZoneInfo

import msgspec
from msgspec import UNSET, Raw, Struct

from stoker.errors import BadRequest, StokerError, TooLarge
from stoker.workflow.calls import Parked
from stoker.workflow.encoding import records
from stoker.workflow.encoding.models import BINARY
from stoker.workflow.encoding.nesting import nests_deeper
from stoker.workflow.encoding.records import BYTES, SEQUENCES, SETS
from stoker.workflow.encoding.values import HOLE, MERGED_KEYS, Owned, check_size
from stoker.workflow.rules import CONTRACT_RULES, current_rules, refuse

DEPTH_MAX = 128
"""Python's own limit depends on its caller's stack, so a replay could meet it elsewhere."""
LONG_NEGATIVE = re.compile(rb"-\d{4300}")
"""msgspec counts the sign among an integer's 4,300 digits."""
SIMPLE = frozenset({str, int, bool, type(None)})

_TEXT = frozenset({str})
_LEAVES = (date, time, timedelta, Decimal, UUID, msgspec.UnsetType)
_MASK = "**********"
_MINUTE = timedelta(minutes=1)
_encode = msgspec.json.Encoder().encode


class Sealed:
    """A chat that is only passing through, so that no agent holds it."""

    plain: Any


class MereText(str):
    """Travels as a `str`, whatever else it holds."""


class _Base64(bytes):
    """Stands for bytes that Pydantic must not write as text."""


def parse(data: bytes, number: Callable[[str], Any] | None = None) -> Any:
    """Plain JSON. `number` reads each number that is not an integer."""
    try:
        return msgspec.json.Decoder(float_hook=number).decode(data)
    except msgspec.ValidationError:
        if not LONG_NEGATIVE.search(data):
            raise
    msgspec.json.decode(data, type=Raw)
    return json.loads(data, parse_float=number or msgspec.json.decode)


def is_same_data(one: Any, other: Any) -> bool:
    """True only for built-in values of just the same types and contents. It runs at C speed."""
    try:
        return marshal.dumps(one, 2) == marshal.dumps(other, 2)
    except ValueError:
        return False


def is_mere_text(value: Any) -> bool:
    """Whether it travels as a `str`. Libraries make subclasses that add no state to their text."""
    return isinstance(value, MereText) or (
        isinstance(value, str)
        and object.__getstate__(value) is None
        and current_rules() >= CONTRACT_RULES
    )


def is_written_as(value: Any, data: bytes) -> bool:
    """A quick proof that reading `data` has moved nothing in it. It leaves the walk to C."""
    try:
        again = msgspec.json.encode(value, enc_hook=_roughly)
        return again == data or parse(again) == parse(data)
    except Exception:  # A model's own serializers may raise anything.
        return False


def is_spelt_as(value: Any, data: bytes) -> bool:
    """A quick proof that reading `data` has lost no key or digit, and filled in no default."""
    try:
        return msgspec.json.encode(value, enc_hook=_roughly) == data
    except Exception:  # A model's own serializers may raise anything.
        return False


def _roughly(part: Any) -> Any:
    if records.is_pydantic(type(part)):
        return Raw(_serialized(part))
    return list(part) if isinstance(part, SEQUENCES) else _path_text(part)


def key_texts(mapping: dict[Any, Any]) -> list[str]:
    if _TEXT.issuperset(map(type, mapping)):
        return list(mapping)
    texts = list(parse(msgspec.json.encode(dict.fromkeys(mapping), enc_hook=_path_text)))
    if len(texts) < len(mapping):
        raise ValueError(MERGED_KEYS)
    return texts


def _path_text(key: Any) -> str:
    if not isinstance(key, PurePath):
        raise TypeError(f"a {type(key).__name__} cannot be a key")
    return str(key)


class JsonWriter:
    """With `owned`, each future or chat is appended to it, and leaves a `HOLE`. With `literal`,
    all bytes are marked as such, unset fields are left out, and keys are those that are read.
    With `outward`, it is not for an agent. With `bare`, it is for a model, and has no notes."""

    def __init__(
        self,
        owned: list[Owned] | None = None,
        literal: bool = False,
        bare: bool = False,
        outward: bool = False,
    ) -> None:
        self._owned, self.literal, self._bare = owned, literal, bare
        self._outward, self._what = outward or bare, "it"
        self.noteworthy = False
        """The writer has met something of which JSON may not say everything."""

    def write(self, value: Any, what: str) -> bytes:
        self._what = what
        try:
            data = _encode(value if (is_json := is_plain(value)) else self.plain(value))
        except RecursionError:
            raise _too_deep(what) from None
        except (StokerError, Parked):
            raise
        except Exception as error:  # A model's own serializers may raise anything.
            raise BadRequest(f"{what} cannot be encoded: {error}") from None
        check_size(data, what)
        return data if is_json else check_depth(data, what)

    def plain(self, value: Any) -> Any:
        """A value that msgspec writes faithfully."""
        kind = type(value)
        if kind in SIMPLE:
            return value
        if kind is float:
            return _finite(value)
        if isinstance(value, dict):
            if not _TEXT.issuperset(map(type, value)):
                self.noteworthy = True
            return dict(zip(key_texts(value), self._each(value.values()), strict=True))
        if isinstance(value, SEQUENCES):
            return self._each(value)
        if isinstance(value, SETS):
            return sorted(self._each(value), key=_encode)
        if records.field_names(kind) is None or isinstance(value, Enum):
            return self._leaf(value)
        if records.is_pydantic(kind) and not records.needs_base64(kind):
            self.noteworthy = True
            if _may_hold_iterators(kind):  # Pydantic would use them up, and one may be endless.
                refuse_iterators(value, self._what)
            return self._dump(value)
        fields = {}
        for name in _written_fields(kind):
            if (part := getattr(value, name, UNSET)) is not UNSET:
                fields[name] = part if type(part) in SIMPLE else self.plain(part)
        return records.with_fields(value, fields) if isinstance(value, Struct) else fields

    def _each(self, items: Iterable[Any]) -> list[Any]:
        return [item if type(item) in SIMPLE else self.plain(item) for item in items]

    def _leaf(self, value: Any) -> Any:
        name = type(value).__name__
        if isinstance(value, Enum):
            return self.plain(value.value)
        if isinstance(value, BYTES):
            self.noteworthy = True
            return {BINARY: base64.b64encode(value).decode()} if self.literal else value
        if isinstance(value, datetime | time):
            self._check_offset(value)
        if isinstance(value, _LEAVES):
            return value
        if isinstance(value, PurePath):
            return str(value)
        if isinstance(value, Raw):
            bytes(value).decode()
            return msgspec.json.decode(value, type=Raw)
        if is_mere_text(value):
            return str.__str__(value)
        if not isinstance(value, Owned):
            raise TypeError(f"a {name} is not JSON, a dataclass or a Pydantic model")
        if isinstance(value, Sealed) and not self._outward:
            return value.plain
        if self._owned is None:
            raise TypeError(f"a {name} belongs to its agent; await it or leave it out")
        self._owned.append(value)
        return Raw(HOLE)

    def _check_offset(self, value: datetime | time) -> None:
        self.noteworthy = True
        zone = value.tzinfo
        is_named = isinstance(zone, ZoneInfo) and zone.key
        if zone is not None and zone.utcoffset(None) is None and not (is_named or self._bare):
            raise ValueError(f"{value} would lose its zone: only a ZoneInfo with a key can travel")
        if (offset := value.utcoffset()) is None:
            if value.tzinfo is not None and self._bare:
                raise ValueError(f"a time in {value.tzinfo} has no offset to write: give it a date")
        elif offset % _MINUTE:
            raise ValueError(f"{value} is not a whole number of minutes from UTC: convert it")

    def _dump(self, model: Any) -> Any:
        if not self.literal:
            try:
                return self._tidy(model, _json_of(model))
            except ValueError as error:
                if "utf-8" not in str(error):
                    raise
        twin = records.copied(model, self._as_text)
        return self._tidy(twin, _json_of(twin))

    def _as_text(self, part: Any) -> Any:
        if not isinstance(part, BYTES):
            return part
        with suppress(UnicodeDecodeError):
            if not self.literal:
                bytes(part).decode()
                return part
        return _Base64(base64.b64encode(part))

    def _tidy(self, value: Any, plain: Any) -> Any:
        """Checks what Pydantic made of a value, and puts its sets and ordered dicts in order."""
        kind = type(value)
        if kind in SIMPLE:
            return plain
        if (
            type(plain) is dict
            and records.field_names(kind) is not None
            and not records.is_root_model(kind)
        ):
            fields, names = records.fields_of(value), records.json_names(kind)
            for key, item in plain.items():
                if type(part := fields.get(names.get(key) or key)) not in SIMPLE:
                    plain[key] = self._tidy(part, item)
            if self.literal:  # Pydantic does not validate a default, which need not be valid.
                left = {k for k in plain if records.has_plain_default(value, names.get(k) or k)}
                return {key: item for key, item in plain.items() if key not in left}
            return plain
        if kind is _Base64:
            return {BINARY: value.decode()}
        if isinstance(value, float) and (plain is None or isinstance(plain, float)):
            _finite(value)
        elif isinstance(value, datetime | time):
            self._check_offset(value)
        elif isinstance(value, Enum):
            return self._tidy(value.value, plain)
        elif plain == _MASK and hasattr(value, "get_secret_value"):
            raise TypeError("it holds a secret, which would arrive as asterisks")
        elif records.is_root_model(kind):
            return self._tidy(value.root, plain)
        elif isinstance(plain, list) and isinstance(value, SEQUENCES + SETS):
            if len(plain) == len(value):
                plain = list(map(self._tidy, value, plain))
            return sorted(plain, key=_encode) if isinstance(value, SETS) else plain
        elif isinstance(plain, dict) and isinstance(value, dict):
            return self._tidy_dict(value, plain)
        elif isinstance(value, Iterator):
            refuse_iterators(value, self._what)
        return plain

    def _tidy_dict(self, value: dict[Any, Any], plain: dict[str, Any]) -> dict[str, Any]:
        if _TEXT.issuperset(map(type, value)):
            if isinstance(value, OrderedDict) and value.keys() == plain.keys():
                plain = {key: plain[key] for key in value}
            return {key: self._tidy(value.get(key), item) for key, item in plain.items()}
        if len(plain) < len(value):
            raise ValueError(MERGED_KEYS)
        if isinstance(value, OrderedDict) and set(texts := key_texts(value)) == plain.keys():
            plain = {text: plain[text] for text in texts}
        return plain | dict(
            zip(plain, map(self._tidy, value.values(), plain.values()), strict=False)
        )


@records.cached_by_type
def _may_hold_iterators(model: Any) -> bool:
    """A validator may return one for a field of any type."""
    schema = repr(dict(model.__pydantic_core_schema__))
    is_open = "'type': 'any'" in schema or "'type': 'generator'" in schema
    return is_open or records.may_rearrange(model)


def refuse_iterators(value: Any, what: str) -> None:
    """A value is read more than once, and an iterator would be empty the second time."""
    waiting, seen = [value], set()
    for part in waiting:
        if type(part) in SIMPLE or id(part) in seen:
            continue
        seen.add(id(part))
        if isinstance(part, (dict, *SEQUENCES, *SETS)):
            waiting += part.values() if isinstance(part, dict) else part
        elif records.field_names(type(part)) is not None:
            waiting += records.written_fields(part).values()
        elif isinstance(part, Iterator):
            why = "which can be read only once: make it a list, or have its validator return one"
            refuse(BadRequest(f"{what} holds a {type(part).__name__}, {why}"))


@records.cached_by_type
def _written_fields(kind: type) -> list[str]:
    """msgspec does not read the private fields of an attrs class."""
    hidden = "_" if hasattr(kind, "__attrs_attrs__") else ()
    return [name for name in records.field_names(kind) or () if not name.startswith(hidden)]


def is_plain(value: Any, levels: int = DEPTH_MAX // 2) -> bool:
    """Whether it is nothing but JSON, and far from too deep."""
    kind = type(value)
    if kind is dict:
        for key in value:
            if type(key) is not str:
                return False
        value = value.values()
    elif kind is not list:
        return kind in SIMPLE or (kind is float and value - value == 0.0)
    for item in value:
        if (kind := type(item)) in SIMPLE or (kind is float and item - item == 0.0):
            continue
        if not (levels and is_plain(item, levels - 1)):
            return False
    return True


def _serialized(model: Any) -> Any:
    serializer = model.__pydantic_serializer__
    return serializer.to_json(model, by_alias=True, round_trip=True, warnings=False)


def _json_of(model: Any) -> Any:
    return sys.modules["pydantic_core"].from_json(_serialized(model))


def _finite(value: float) -> float:
    if not math.isfinite(value):
        raise ValueError(f"{value} is not a JSON number: JSON has no NaN or infinity")
    return value


def check_depth(data: bytes, what: str, levels_above: int = 0) -> bytes:
    if nests_deeper(data, DEPTH_MAX - levels_above):
        raise _too_deep(what)
    return data


def _too_deep(what: str) -> TooLarge:
    return TooLarge(f"{what} is nested deeper than the limit of {DEPTH_MAX} levels")
