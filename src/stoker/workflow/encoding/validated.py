"""A tool's argument that has been through its validators already, as a framework's hook leaves it.

It travels under its parameter's name with `MARK` behind it. Only a `Validated` can be sent so,
which neither a model nor a client can make.
"""

from functools import partial
from importlib import import_module
from typing import Any, NamedTuple

from stoker.errors import BadRequest
from stoker.workflow.encoding import records
from stoker.workflow.encoding.checked import write_noted
from stoker.workflow.encoding.codecs import Codec
from stoker.workflow.encoding.lenient import without_validators

MARK = " (validated)"


class Validated(NamedTuple):
    value: Any


class ValidatedCodec(NamedTuple):
    codec: Codec

    def encode(self, given: Any, what: str, holes: list[Any] | None = None) -> bytes:
        if type(given) is not Validated:
            raise BadRequest(f"{what} is given under another name")
        try:
            return write_noted(given.value, what)
        except BadRequest:
            return write_noted(revealed(given.value), what)

    def decode(self, data: Any, what: str) -> Any:
        return without_validators(partial(self.codec.decode, data, what))


def revealed(value: Any) -> Any:
    """The value with its records as dicts and its secrets as text, as a model would write it."""
    adapter = import_module("pydantic").TypeAdapter(Any)
    return records.copied(adapter.dump_python(value, by_alias=True, round_trip=True), _reveal)


def _reveal(part: Any) -> Any:
    return part.get_secret_value() if hasattr(part, "get_secret_value") else part
