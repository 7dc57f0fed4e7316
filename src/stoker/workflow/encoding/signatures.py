"""A function's arguments as one JSON object by parameter name, and its result as JSON."""

from __future__ import annotations

import inspect
import typing
from collections.abc import Callable
from functools import cached_property
from typing import Any

import msgspec

from stoker.errors import BadRequest, ConfigError
from stoker.workflow.encoding.values import Codec, check_size, codec_for, record_decoder

_OBJECT = msgspec.json.Decoder(dict[str, msgspec.Raw])

_Parameter = tuple[Codec, bytes, str]
"""Its codec, its key in the JSON object, and what errors call it."""


def split_object(data: bytes, name: str) -> dict[str, msgspec.Raw]:
    try:
        return _OBJECT.decode(data)
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise BadRequest(f"the arguments of {name} must be a JSON object: {error}") from None


class Signature:
    """Annotations are read on first use, so they may name classes defined further down."""

    def __init__(self, name: str, function: Callable[..., Any], method: bool = False) -> None:
        self.name = name
        self.result_what = f"the result of {name}"
        self._args_what = f"the argument list of {name}"
        self._function = function
        parameters = list(inspect.signature(function).parameters.values())[method:]
        for p in parameters:
            if p.kind not in (p.POSITIONAL_OR_KEYWORD, p.KEYWORD_ONLY):
                raise ConfigError(f"{name}: arguments are stored by name, so `{p}` cannot be used")
        self._names = [p.name for p in parameters]
        self._positional = [p.name for p in parameters if p.kind is p.POSITIONAL_OR_KEYWORD]
        self._arity = len(self._names) if self._positional == self._names else None
        """How many arguments make a call that needs no checking of names."""
        self._required = [p.name for p in parameters if p.default is p.empty]

    @cached_property
    def _codecs(self) -> dict[str, Codec]:
        try:
            hints = typing.get_type_hints(self._function, include_extras=True)
            return {name: codec_for(hints.get(name, Any)) for name in (*self._names, "return")}
        except (NameError, TypeError) as error:
            raise ConfigError(f"the annotations of {self.name} cannot be used: {error}") from None

    @cached_property
    def _parameters(self) -> dict[str, _Parameter]:
        return {
            name: (
                self._codecs[name],
                msgspec.json.encode(name) + b":",
                f"the argument `{name}` of {self.name}",
            )
            for name in self._names
        }

    @cached_property
    def _decode_at_once(self) -> Callable[[bytes], dict[str, Any] | None]:
        return record_decoder({name: self._codecs[name] for name in self._names}, self._required)

    @cached_property
    def result(self) -> Codec:
        return self._codecs["return"]

    def prepare(self) -> None:
        """Read the annotations now. Raises `ConfigError`."""
        _ = self._decode_at_once, self._parameters, self.result

    def _check_names(self, given: dict[str, Any]) -> None:
        if given.keys() == self._parameters.keys():
            return
        for name in given:
            if name not in self._parameters:
                takes = ", ".join(self._names) or "none"
                raise BadRequest(f"{self.name} has no parameter {name[:80]!r}; it takes {takes}")
        for name in self._required:
            if name not in given:
                raise BadRequest(f"{self.name} needs the argument `{name}`")

    def encode(
        self, args: tuple[Any, ...], kwargs: dict[str, Any], holes: list[Any] | None = None
    ) -> bytes:
        if not kwargs and len(args) == self._arity:
            if len(args) == 1:
                ((codec, key, what),) = self._parameters.values()
                data = b"{%b%b}" % (key, codec.encode(args[0], what, holes))
                return check_size(data, self._args_what)
            fields = []
            for (codec, key, what), value in zip(self._parameters.values(), args):  # noqa: B905
                fields.append(key + codec.encode(value, what, holes))
            return check_size(b"{%b}" % b",".join(fields), self._args_what)
        given = dict(zip(self._positional, args, strict=False), **kwargs)
        if len(given) != len(args) + len(kwargs):
            raise BadRequest(f"{self.name} got too many arguments, or one of them twice")
        self._check_names(given)
        fields = [
            key + codec.encode(given[name], what, holes)
            for name, (codec, key, what) in self._parameters.items()
            if name in given
        ]
        return check_size(b"{%b}" % b",".join(fields), self._args_what)

    def decode(self, data: bytes) -> dict[str, Any]:
        values = self._decode_at_once(data)
        return self.decode_fields(split_object(data, self.name)) if values is None else values

    def decode_fields(self, fields: dict[str, msgspec.Raw]) -> dict[str, Any]:
        self._check_names(fields)
        values = {}
        for name, (codec, _, what) in self._parameters.items():
            if name in fields:
                values[name] = codec.decode(fields[name], what)
        return values

    def schema(self) -> dict[str, Any]:
        """A JSON Schema of the arguments."""
        properties = {name: p[0].schema() for name, p in self._parameters.items()}
        definitions = {k: v for s in properties.values() for k, v in s.pop("$defs", {}).items()}
        schema = {"type": "object", "properties": properties, "required": self._required}
        return schema | {"$defs": definitions} if definitions else schema
