"""A function's arguments as one JSON object by parameter name, and its result as JSON."""

from __future__ import annotations

import copy
import inspect
import sys
import typing
from collections.abc import Callable, Collection, Hashable, Iterator
from functools import lru_cache, partial
from typing import Any

import msgspec

from stoker.errors import BadRequest, ConfigError
from stoker.workflow.encoding.checked import CheckedCodec
from stoker.workflow.encoding.codecs import Codec, codec_for, is_checked, is_first_agent
from stoker.workflow.encoding.holes import fill_each, template
from stoker.workflow.encoding.notes import from_output, parts_of
from stoker.workflow.encoding.records import UNIONS, attributes_of, copied, field_names, is_frozen
from stoker.workflow.encoding.shapes import why_unusable
from stoker.workflow.encoding.validated import MARK, ValidatedCodec
from stoker.workflow.encoding.values import check_size
from stoker.workflow.rules import CONTRACT_RULES, EXACT_RULES, current_rules

OWN_CODEC = "__stoker_codec__"
"""An attribute of a stateful class: how one of its objects is passed to an agent."""
_UNION_FIX = ". Annotate one of the union's members, or make them Pydantic models that have tags"
_OBJECT = msgspec.json.Decoder(dict[str, msgspec.Raw])

_Parameter = tuple[Codec, str]
"""A parameter's codec, and what errors call it."""
_Writing = tuple[int, bytes, Callable[..., bytes], str]
"""An argument's position in a call, its key, what encodes it, and what errors call it."""
_Reading = tuple[str, str, Codec | ValidatedCodec, str]
"""An argument's key, its parameter's name, what decodes it, and what errors call it."""


def split_object(data: bytes, name: str) -> dict[str, msgspec.Raw]:
    try:
        return _OBJECT.decode(data)
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise BadRequest(f"the arguments of {name} must be a JSON object: {error}") from None


class ResultCodec:
    """The codec of what a function returns."""

    __slots__ = ("_codec", "accept", "may_hold_chats")

    def __init__(self, codec: Codec) -> None:
        self._codec, self.accept = codec, codec.accept
        self.may_hold_chats = isinstance(codec, CheckedCodec) and codec.has_owned

    def decode(self, data: bytes, what: str) -> Any:
        return self._codec.decode(from_output(data), what)

    def encode(self, value: Any, what: str, holes: list[Any] | None = None) -> bytes:
        return self._codec.encode_result(value, what, holes, final=is_first_agent())


class Signature:
    """Annotations are read on first use, so they may name classes defined further down."""

    def __init__(
        self, name: str, function: Callable[..., Any], method: bool = False, agent: bool = False
    ) -> None:
        self.name, self._is_agents = name, agent
        self.result_what = f"the result of {name}"
        self._args_what = f"the argument list of {name}"
        self._function = function
        parameters = list(inspect.signature(function).parameters.values())[method:]
        for p in parameters:
            if p.kind not in (p.POSITIONAL_OR_KEYWORD, p.KEYWORD_ONLY):
                raise ConfigError(f"{name}: arguments are stored by name, so `{p}` cannot be used")
        self._names = [p.name for p in parameters]
        self._positional = [p.name for p in parameters if p.kind is p.POSITIONAL_OR_KEYWORD]
        self._undefaulted = [p.name for p in parameters if p.default is p.empty]
        self._field_defaults: dict[str, Any] = {}
        """Those of them whose annotation has a Pydantic `Field` with a default."""
        self._mutable_defaults = {p.name: p.default for p in parameters if _is_mutable(p.default)}
        self._fields = [p.name for p in parameters if _is_field(p.default)]
        self._by_rules: dict[bool, tuple[dict[str, _Parameter], ResultCodec]] = {}
        self._results: dict[int, ResultCodec] = {}
        self._writing, self._reading = lru_cache(self._plan_writing), lru_cache(self._plan_reading)

    def _codecs(self) -> tuple[dict[str, _Parameter], ResultCodec]:
        if (checked := is_checked()) not in self._by_rules:
            try:
                hints = typing.get_type_hints(self._function, include_extras=True)
                for name in (*self._names, "return"):
                    if why := why_unusable(hints.get(name, Any)):
                        raise TypeError(f"in that of `{name}`, {why}")
                codecs = {n: codec_for(hints.get(n, Any)) for n in (*self._names, "return")}
            except (NameError, TypeError) as error:
                why = f"the annotations of {self.name} cannot be used: {error}"
                raise ConfigError(why + _UNION_FIX * (" union" in str(error))) from None
            result = ResultCodec(codecs.pop("return"))
            for name in self._undefaulted:
                for field in filter(_is_field, getattr(hints.get(name), "__metadata__", ())):
                    # A factory might give an agent another value at each replay.
                    if not (field.is_required() or (self._is_agents and field.default_factory)):
                        self._field_defaults[name] = field
            for name in self._names if self._is_agents else ():
                codecs[name] = _object_codec(hints.get(name)) or codecs[name]
            self._by_rules[checked] = {n: self._parameter(n, c) for n, c in codecs.items()}, result
        return self._by_rules[checked]

    def _parameter(self, name: str, codec: Codec) -> _Parameter:
        return codec, f"the argument `{name}` of {self.name}"

    @property
    def result(self) -> ResultCodec:
        if (rules := current_rules()) not in self._results:
            self._results[rules] = self._codecs()[1]
        return self._results[rules]

    def prepare(self) -> None:
        """Read the annotations now. Raises `ConfigError`."""
        self._codecs()

    def _required(self) -> list[str]:
        self._codecs()
        optional = self._field_defaults if current_rules() >= EXACT_RULES else ()
        return [name for name in self._undefaulted if name not in optional]

    def _with_field_defaults(self, given: dict[str, Any]) -> dict[str, Any]:
        for name, field in self._field_defaults.items():
            if name not in given:
                given[name] = field.get_default(call_default_factory=True)
        return given

    def _refuse_fields(self) -> None:
        """Older sessions go on as they began: the fix alters a schema that their journals hold."""
        if self._fields and current_rules() >= CONTRACT_RULES:
            name = self._fields[0]
            raise ConfigError(
                f"the default of `{name}` in {self.name} is a Field, whose rules would not hold. "
                f"Write `{name}: Annotated[its type, Field(...)]`, and any default after the `=`"
            )

    def _given(self, given: Collection[str]) -> list[tuple[str, _Parameter]]:
        self._refuse_fields()
        parameters = self._codecs()[0]
        for name in given:
            if name not in parameters:
                takes = ", ".join(self._names) or "none"
                raise BadRequest(f"{self.name} has no parameter {name[:80]!r}; it takes {takes}")
        for name in self._required():
            if name not in given:
                raise BadRequest(f"{self.name} needs the argument `{name}`")
        return [each for each in parameters.items() if each[0] in given]

    def _plan_writing(self, rules: int, count: int, *keywords: str) -> list[_Writing]:
        names = [*self._positional[:count], *keywords]
        if len({*names}) != count + len(keywords):
            raise BadRequest(f"{self.name} got too many arguments, or one of them twice")
        if self._is_agents:
            given = self._given(names)
            return [(names.index(n), _key(n), c.encode_for_agent, what) for n, (c, what) in given]
        plan = self._plan_reading(rules, *names)
        return [(names.index(key), _key(key), c.encode, what) for key, _, c, what in plan]

    def _plan_reading(self, rules: int, *keys: str) -> list[_Reading]:
        return [
            (name + MARK, name, ValidatedCodec(self._function, name, codec), what)
            if name + MARK in keys
            else (name, name, codec, what)
            for name, (codec, what) in self._given([key.removesuffix(MARK) for key in keys])
        ]

    def encode(
        self, args: tuple[Any, ...], kwargs: dict[str, Any], holes: list[Any] | None = None
    ) -> bytes:
        """With `holes`, each future among the arguments is appended to it, and left to `fill`."""
        plan = self._writing(current_rules(), len(args), *kwargs)
        parts: list[bytes] = []
        if kwargs:
            args = (*args, *kwargs.values())
        for position, key, encode, what in plan:
            parts += key, encode(args[position], what, holes)
        if holes and is_checked():
            return template(self._join(parts), partial(self._fill, parts))
        return self._join(parts)

    def _join(self, parts: list[bytes]) -> bytes:
        """It copies each part once, since a restart's may be very long."""
        data = b"".join([b"{", parts[0][1:], *parts[1:], b"}"]) if parts else b"{}"
        return check_size(data, self._args_what)

    def _fill(self, parts: list[bytes], values: list[bytes]) -> bytes:
        return self._join(fill_each(parts, values, self._args_what))

    def fits_names(self, data: bytes) -> bool:
        """Whether these arguments all have parameters, and none that is required is missing."""
        try:
            names = {key.removesuffix(MARK) for key in split_object(data, self.name)}
        except BadRequest:  # No other signature would take them either.
            return True
        return {*self._required()} <= names <= {*self._names}

    def decode(self, data: bytes) -> dict[str, Any]:
        """The arguments of a tool or a method."""
        fields, given = split_object(data, self.name), {}
        for key, name, codec, what in self._reading(current_rules(), *fields):
            given[name] = codec.decode(fields[key], what)
        return self._with_field_defaults(given) if self._field_defaults else given

    def decode_fields(self, fields: dict[str, msgspec.Raw], checked: bool = True) -> dict[str, Any]:
        """The arguments of an agent. Sessions share a process, so each gets its own defaults."""
        values = {
            name: codec.read_argument(fields[name], what, checked)
            for name, (codec, what) in self._given(fields)
        }
        missing = {k: v for k, v in self._mutable_defaults.items() if k not in values}
        return self._with_field_defaults(values | _own_copy(missing))

    def check(self, data: bytes) -> None:
        """Raises `BadRequest` unless the agent would get these arguments as a client wrote them."""
        self.decode_fields(split_object(data, self.name), checked=False)

    def schema(self) -> dict[str, Any]:
        """A JSON Schema of the arguments."""
        self._refuse_fields()
        properties = {name: p[0].schema() for name, p in self._codecs()[0].items()}
        definitions = {k: v for s in properties.values() for k, v in s.pop("$defs", {}).items()}
        schema = {"type": "object", "properties": properties, "required": self._required()}
        return schema | {"$defs": definitions} if definitions else schema


def _object_codec(hint: Any) -> Any:
    """The codec for a stateful class, or for its union with None. None for any other annotation."""
    members = typing.get_args(hint) if typing.get_origin(hint) in UNIONS else (hint,)
    kind, *others = [each for each in members if each is not type(None)] or [None]
    codec = None if others else getattr(kind, OWN_CODEC, None)
    return codec and codec._replace(is_optional=len(members) > 1)


def _key(name: str) -> bytes:
    """An argument's key in the JSON object, after a comma."""
    return b",%b:" % msgspec.json.encode(name)


def _is_field(default: Any) -> bool:
    return isinstance(default, getattr(sys.modules.get("pydantic.fields"), "FieldInfo", ()))


def _own_copy(defaults: dict[str, Any]) -> dict[str, Any]:
    """A part that cannot be copied, such as a read-only view or a lock, is meant to be shared."""
    try:
        return copy.deepcopy(defaults, {id(each): each for each in _markers(defaults)})
    except Exception:  # A class may refuse with any error.
        return dict(copied(defaults, _copy_or_share))


def _markers(defaults: dict[str, Any]) -> Iterator[Any]:
    """The parts that have nothing to change, and that `is` may look for."""
    waiting, seen = [*defaults.values()], set()
    while waiting:
        if id(part := waiting.pop()) in seen:
            continue
        seen.add(id(part))
        if _is_mutable(part):
            waiting += parts_of(part).values()
        elif field_names(type(part)) is not None or not attributes_of(part):
            yield part


def _copy_or_share(part: Any) -> Any:
    try:
        return copy.deepcopy(part) if _is_mutable(part) else part
    except Exception:
        return part


def _is_mutable(default: Any) -> bool:
    """Whether a default needs copying. Any other object may be a marker, known by its identity."""
    if type(default) is tuple:
        return any(map(_is_mutable, default))
    if field_names(type(default)):
        return not is_frozen(type(default)) or any(
            map(_is_mutable, attributes_of(default).values())
        )
    return not isinstance(default, Hashable)
