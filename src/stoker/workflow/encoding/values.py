"""Values as loop rules 1 and 2, and snapshots of format 2, write and read them.

Journals hold digests of these bytes, so what is written or refused here must never change.
`codecs` chooses between this and the present rules.
"""

from __future__ import annotations

import asyncio
import copy
import dataclasses
import gc
import math
import string
import sys
import typing
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from decimal import Decimal
from enum import Enum
from functools import lru_cache, partial
from itertools import cycle, repeat
from pathlib import PurePath
from types import GenericAlias, UnionType
from typing import Any, Never, NoReturn

import msgspec
from msgspec import structs

from stoker.errors import BadRequest, TooLarge
from stoker.limits import RESTART_BYTES_MAX, VALUE_BYTES_MAX
from stoker.workflow.encoding.exact import exactness
from stoker.workflow.encoding.models import dump_model, is_model, mentions_model, validate
from stoker.workflow.encoding.purposes import PURPOSE, Purpose
from stoker.workflow.rules import current_rules

HOLE = b"\0"
"""Stands for a value that is not known yet. JSON text never holds this byte."""

SYNONYMS: dict[Any, Any] = {object: Any, NoReturn: None, Never: None}
LARGE_BYTES = 1 << 18
_NOTHING = nullcontext()
_JSON_TYPES = (str, int, float, bool, list, dict)
_NOT_NUMBERS = frozenset({str, int, bool, bytes, type(None)})
_SHAPES = bytes(48 if chr(n) in string.digits else n if n in b".e" else 32 for n in range(256))
"""Turns each digit into 0, and all else but a point or an `e` into a space."""
_LONG_INTEGER = b" " + b"0" * 16
_LARGE_FLOATS = (b"0" * 16 + b".", b"0e00")
_SEQUENCES = (list, tuple)
_TEXT = frozenset({str})
MERGED_KEYS = "two keys of a dict would be the same text in JSON"
_encode_plain = msgspec.json.Encoder().encode
_encode_text_keys = msgspec.msgpack.Encoder(order="deterministic").encode
"""Raises `TypeError` for a dict with keys that are not text, since it sorts them."""
_UNENCODABLE = (TypeError, ValueError, OverflowError, RecursionError, msgspec.EncodeError)


class Owned:
    """Something that belongs to one agent: a future, a chat or a stateful object."""

    __slots__ = ()

    def _as_argument(self) -> Any:
        """The future whose value takes this one's place in a call."""
        raise NotImplementedError

    @classmethod
    def _from_plain(cls, plain: Any) -> Any:
        raise TypeError(f"a {cls.__name__} cannot be passed")

    @classmethod
    def _for_passing_on(cls, plain: Any) -> Any:
        """Its JSON, in a form that means the same to another agent."""
        return plain


def _is_careful() -> bool:
    """False in a session of loop rules 1, which may hold values that are now refused."""
    return current_rules() >= 2


def _in_agent() -> bool:
    return hasattr(asyncio._get_running_loop(), "origin")


def _to_plain(value: Any) -> Any:
    if is_model(value.__class__):
        return dump_model(value, binary=_is_careful() or not _in_agent())
    if isinstance(value, PurePath):
        return str(value)
    if isinstance(value, Owned):
        raise TypeError(f"a {type(value).__name__} belongs to its agent; await it or leave it out")
    raise TypeError(f"a {type(value).__name__} is not JSON, a dataclass or a Pydantic model")


def from_plain(kind: Any, plain: Any) -> Any:
    if is_model(kind):
        return validate(msgspec.json.encode(plain), kind.model_validate_json, kind.model_validate)
    if isinstance(kind, type) and issubclass(kind, Owned):
        return kind._from_plain(plain)
    if isinstance(kind, type) and issubclass(kind, PurePath):
        return kind(plain)
    if _is_open_dict(kind) and isinstance(plain, dict):
        return kind(plain)
    if kind is object:
        return plain
    raise TypeError(f"JSON cannot be read as {kind!r}")


def _is_open_dict(kind: Any) -> bool:
    """A class such as `Message`, which adds no state to a dict."""
    return isinstance(kind, type) and kind.__base__ is dict and vars(kind).get("__slots__") == ()


def check_size(data: bytes, what: str) -> bytes:
    if len(data) > VALUE_BYTES_MAX:
        name, limit = "VALUE_BYTES_MAX", VALUE_BYTES_MAX
        if PURPOSE.get() is Purpose.RESTART:
            name, limit = "RESTART_BYTES_MAX", RESTART_BYTES_MAX
        if len(data) > limit:
            raise TooLarge(f"{what} is {len(data):,} bytes; {name} is {limit:,}")
    return data


def uncollected(data: bytes | msgspec.Raw) -> AbstractContextManager[None]:
    """The collector would pass over a large value's new containers again and again."""
    return _collector_held() if len(data) > LARGE_BYTES and gc.isenabled() else _NOTHING


@contextmanager
def _collector_held() -> Iterator[None]:
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


def _hook(holes: list[Any] | None, item: Any) -> Any:
    if holes is None or not isinstance(item, Owned):
        return _to_plain(item)
    holes.append(item._as_argument())
    return msgspec.Raw(HOLE)


def _refuse_losses(value: Any) -> None:
    """The encoder would write NaN and the infinities as null, and the keys 1 and "1" alike."""
    if isinstance(value, float):
        if not math.isfinite(value):
            raise ValueError(f"{value} is not a JSON number: JSON has no NaN or infinity")
        return
    if isinstance(value, dict) and not _TEXT.issuperset(map(type, value)):
        keys = msgspec.json.encode(dict.fromkeys(value), enc_hook=str)
        if len(msgspec.json.decode(keys)) < len(value):
            raise ValueError(MERGED_KEYS)
    for part in _parts(value):
        if type(part) not in _NOT_NUMBERS:
            _refuse_losses(part)


def _is_surely_whole(value: Any, data: bytes) -> bool:
    """Far quicker than `_refuse_losses` for a value of many parts."""
    try:
        return b"null" not in data and bool(_encode_text_keys(value))
    except (TypeError, OverflowError):
        return False


def _parts(value: Any) -> Iterable[Any]:
    if isinstance(value, dict):
        return value.values()
    if isinstance(value, list | tuple | set | frozenset):
        return value
    if isinstance(value, Enum):
        return (value.value,)
    if is_model(value.__class__):
        if value.model_config.get("ser_json_inf_nan") == "strings":
            return ()
        return (value.model_dump(round_trip=True),)
    return [getattr(value, name, None) for name in _fields(value) or ()]


def to_json(value: Any, what: str, holes: list[Any] | None = None) -> bytes:
    """With `holes`, each future met at any depth is appended to it, and leaves a `HOLE`."""
    try:
        if type(value) is str:
            data = _encode_plain(value)
        else:
            data = msgspec.json.encode(value, enc_hook=partial(_hook, holes))
            flat = isinstance(value, _SEQUENCES) and _NOT_NUMBERS.issuperset(map(type, value))
            whole = flat or data == HOLE or _is_surely_whole(value, data)
            if not whole and _is_careful():
                _refuse_losses(value)
    except _UNENCODABLE as error:
        raise BadRequest(f"{what} cannot be encoded: {error}") from None
    return check_size(data, what)


def refuse_rounding(data: bytes, value: Any, what: str) -> None:
    """`value` was decoded from a client's `data`, in which an integer may have met a `float`."""
    if _LONG_INTEGER not in b" " + data.translate(_SHAPES):
        return
    with suppress(*_UNENCODABLE):
        shapes = _encode_plain(value).translate(_SHAPES, b"+")
        if not any(each in shapes for each in _LARGE_FLOATS):
            return
    given = {n for n in _numbers(msgspec.json.decode(data)) if type(n) is int}
    taken = set(_numbers(value))
    for number in sorted(given - taken):
        rounded = float(Decimal(number))
        # JavaScript writes a large float as its shortest digits followed by zeros.
        if rounded in taken and Decimal(repr(rounded)) != number:
            raise BadRequest(f"{what} has {number}, which a float would round")


def _numbers(value: Any) -> Iterator[int | float]:
    waiting = [value]
    while waiting:
        if type(item := waiting.pop()) in (int, float):
            yield item
        elif type(item) not in _NOT_NUMBERS:
            waiting += _parts(item)


def fill(template: bytes, values: list[bytes], what: str) -> bytes:
    """Put one encoded value in each `HOLE`."""
    first, *rest = template.split(HOLE)
    pieces = [first]
    for value, piece in zip(values, rest, strict=True):
        pieces += (value, piece)
    return check_size(b"".join(pieces), what)


def _fields(value: Any) -> list[str] | None:
    if dataclasses.is_dataclass(value):
        return [field.name for field in dataclasses.fields(value)]
    if isinstance(value, msgspec.Struct):
        return list(value.__struct_fields__)
    return list(type(value).model_fields) if is_model(value.__class__) else None


def assign(record: Any, name: str, value: Any) -> None:
    """Set a field, even of a frozen record."""
    if name in getattr(type(record), "__struct_fields__", ()):
        structs.force_setattr(record, name, value)
    elif isinstance(record, msgspec.Struct):
        vars(record)[name] = value
    else:
        object.__setattr__(record, name, value)


def _differs(sent: Any, back: Any) -> bool:
    """Whether a field's `exclude`, serializer or validator has altered it."""
    if type(sent) is not type(back):
        return sent is None
    if isinstance(sent, list | tuple | dict | set | frozenset):
        return len(sent) != len(back)
    return isinstance(sent, str | bytes | int | float) and sent != back


def _change(sent: Any, back: Any) -> str | None:
    """How a trip through JSON altered a value. Plain data may become its annotated type."""
    if isinstance(sent, list | tuple) and isinstance(back, list | tuple):
        pairs = list(zip(sent, back, strict=False))
    elif isinstance(sent, dict) and isinstance(back, dict):
        # A `TypedDict` also comes back with fewer keys, but they are all text.
        if len(back) < len(sent) and not _TEXT.issuperset(map(type, back)) and _is_careful():
            return MERGED_KEYS
        for key in sent:
            if key not in back and not isinstance(key, str):
                return f"the key {key!r} would come back as a string"
        pairs = [(item, back[key]) for key, item in sent.items() if key in back]
    elif isinstance(sent, set | frozenset) and isinstance(back, set | frozenset):
        lost, made = sent - back, back - sent
        kinds = set(map(type, made))
        pairs = [(a, b) for a, b in zip(lost, cycle(made)) if type(a) not in kinds]
    elif type(sent) is type(back) and (names := _fields(sent)) is not None:
        for name in names:
            if _differs(getattr(sent, name), getattr(back, name)):
                return f"`{name}` of a {type(sent).__name__} would come back with another value"
        pairs = [(getattr(sent, name), getattr(back, name)) for name in names]
    elif type(sent) is int and type(back) is float and _is_careful():
        return f"{sent} would come back as {back}"
    elif (type(sent) in _JSON_TYPES and back is not None) or type(sent) is type(back):
        return None
    elif isinstance(sent, float):
        return None if sent == back else f"{sent} is not a JSON number"
    else:
        return f"a {type(sent).__name__} would come back as a {type(back).__name__}"
    return next(filter(None, (_change(a, b) for a, b in pairs if a != b)), None)


def sort_set(items: Any) -> list[Any]:
    """List a set's items in an order that is the same in every process."""
    return sorted(items, key=lambda item: to_json(_without_sets(item), "a set's item"))


def _without_sets(value: Any) -> Any:
    """A copy with each set as a sorted list, so that every process encodes it alike."""
    if isinstance(value, set | frozenset):
        return sort_set(map(_without_sets, value))
    if isinstance(value, list | tuple):
        return list(map(_without_sets, value))
    if isinstance(value, dict):
        return {key: _without_sets(item) for key, item in value.items()}
    if is_model(value.__class__) or (names := _fields(value)) is None:
        return value
    twin = copy.copy(value)
    for name in names:
        assign(twin, name, _without_sets(getattr(value, name)))
    return twin


def _holds_set(info: Any, seen: list[Any]) -> bool:
    if isinstance(info, msgspec.inspect.SetType | msgspec.inspect.FrozenSetType):
        return True
    if isinstance(info, msgspec.Struct) and not any(info is other for other in seen):
        seen.append(info)
        info = structs.astuple(info)
    return isinstance(info, tuple) and any(_holds_set(part, seen) for part in info)


class Codec:
    """The codec of one type. Errors are `BadRequest` or `TooLarge`, and begin with `what`."""

    __slots__ = ("_adapter", "_decode", "_is_exact", "_plain", "_sort", "kind")

    def __init__(self, kind: Any) -> None:
        self.kind = kind = SYNONYMS.get(kind, kind)
        self._adapter: Any = None
        self._sort = False
        self._plain = True
        """No value so far has needed `to_json`'s hook, which takes time to set up."""
        self._decode: Callable[[Any], Any]
        try:
            self._decode = msgspec.json.Decoder(kind, dec_hook=from_plain).decode
            self._sort = _holds_set(msgspec.inspect.type_info(kind), [])
        except TypeError:
            # Only Pydantic can tell the members of a union of models apart.
            if not mentions_model(kind):
                raise
            self._adapter = adapter = sys.modules["pydantic"].TypeAdapter(kind)
            validators = adapter.validate_json, adapter.validate_python
            self._decode = lambda data: validate(bytes(data), *validators)
        self._is_exact = exactness(kind)

    def encode(self, value: Any, what: str, holes: list[Any] | None = None) -> bytes:
        """Refuses a value that would not come back the same. Its futures are checked on use."""
        if type(value) is self.kind and self._is_exact(value):
            try:
                return check_size(_encode_plain(value), what)
            except _UNENCODABLE:
                return to_json(value, what)  # It says why.
        sent, data = _without_sets(value) if self._sort else value, None
        if self._plain:
            try:
                data = _encode_plain(sent)
            except _UNENCODABLE:
                self._plain = False
        if data is None:
            known = len(holes or ())
            data = to_json(sent, what, holes)
            if holes and len(holes) > known:
                if self.kind is Any and any(hole._index < 0 for hole in holes[known:]):
                    raise BadRequest(f"{what} holds a chat, so annotate it with stoker.Chat")
                if not isinstance(value, Owned) and _is_careful():
                    _check_beside_holes(self.kind, value, what)
                return data
        if len(data) > LARGE_BYTES:
            check_size(data, what)
        back = self.decode(data, what)
        if back != value and (change := _change(value, back)):
            raise _altered(what, change)
        return data

    def decode(self, data: bytes | msgspec.Raw, what: str) -> Any:
        try:
            with uncollected(data):
                return self._decode(data)
        except (Exception, SystemExit) as error:  # A type's own validators may raise anything.
            raise BadRequest(f"{what} does not fit its type: {error}") from None

    def schema(self) -> dict[str, Any]:
        """A JSON Schema, with the definitions that it refers to under `$defs`."""
        if self._adapter is not None:
            return dict(self._adapter.json_schema())
        nested: dict[str, Any] = {}
        schema = msgspec.json.schema(self.kind, schema_hook=partial(schema_of, definitions=nested))
        return self_contained(schema, schema.pop("$defs", {}) | nested)


def schema_of(kind: Any, definitions: dict[str, Any]) -> dict[str, Any]:
    """Return the JSON Schema of a class that msgspec does not know."""
    if is_model(kind):
        return without_definitions(kind.model_json_schema(), definitions)
    if _is_open_dict(kind):
        return {"type": "object"}
    return {"type": "string"} if issubclass(kind, PurePath) else {"description": "any"}


def without_definitions(schema: dict[str, Any], definitions: dict[str, Any]) -> dict[str, Any]:
    definitions.update(schema.get("$defs", {}))
    return {key: value for key, value in schema.items() if key != "$defs"}


def self_contained(schema: dict[str, Any], definitions: dict[str, Any]) -> dict[str, Any]:
    """A JSON Schema that is no mere reference, with `$defs` if it refers to any."""
    if "$ref" in schema:
        schema = dict(definitions[schema["$ref"].rpartition("/")[2]])
    if b'"$ref"' in msgspec.json.encode(schema):
        schema["$defs"] = definitions
    return schema


def _altered(what: str, change: str) -> BadRequest:
    return BadRequest(f"{what} would not survive as JSON: {change}. Annotate its type")


def _holds_owned(value: Any) -> bool:
    return isinstance(value, Owned) or any(map(_holds_owned, _parts(value)))


def _check_beside_holes(kind: Any, value: Any, what: str) -> None:
    """Check the parts of a value that are known now, each against its part of the annotation."""
    if type(value) in (str, bool) or isinstance(value, Owned):
        return
    if not _holds_owned(value):
        codec_for(kind).encode(value, what)
        return
    origin, args = typing.get_origin(kind), typing.get_args(kind)
    if origin in (typing.Annotated, typing.Union, UnionType):
        members = [each for each in args if each is not type(None)]
        if origin is typing.Annotated or len(members) == 1:
            _check_beside_holes(members[0], value, what)
        return
    for part_kind, part in _typed_parts(origin or kind, args, value, what):
        _check_beside_holes(part_kind, part, what)


def _typed_parts(kind: Any, args: Any, value: Any, what: str) -> Iterable[tuple[Any, Any]]:
    names = _fields(value)
    if kind in (Any, object):
        if names is not None:
            return zip(repeat(Any), _parts(value))
    elif not isinstance(kind, type) or is_model(kind) or (args and _hints(kind)):
        return ()  # Only the whole can tell what its parts become.
    elif names is not None and type(value) is not kind:
        if isinstance(value, kind):
            raise _altered(what, f"a {type(value).__name__} would come back as a {kind.__name__}")
        return ()
    elif hints := _hints(kind):
        if names is None and not isinstance(value, dict):
            return zip(hints.values(), value, strict=False)
        fields = value if names is None else {name: getattr(value, name) for name in names}
        return [(hints[name], part) for name, part in fields.items() if name in hints]
    if isinstance(value, dict):
        key_kind, part_kind = args if len(args) == 2 else (Any, Any)
        keys = GenericAlias(dict, (key_kind, None)), dict.fromkeys(value)
        return [keys, *zip(repeat(part_kind), value.values())]
    if kind is tuple and args and args[-1] is not Ellipsis:
        return zip(args, value, strict=False)
    return zip(repeat(args[0] if args else Any), value)


@lru_cache(maxsize=4096)
def _hints(kind: type) -> dict[str, Any]:
    return typing.get_type_hints(kind)


codec_for = lru_cache(maxsize=4096)(Codec)
