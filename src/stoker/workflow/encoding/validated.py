"""A tool's argument that has been through its validators already, as a framework's hook leaves it.

It travels under its parameter's name with `MARK` behind it. Only a `Validated` can be sent so,
which neither a model nor a client can make.
"""

from functools import partial
from typing import Any, NamedTuple

from stoker.errors import BadRequest
from stoker.workflow.encoding import records
from stoker.workflow.encoding.checked import write_noted
from stoker.workflow.encoding.codecs import Codec
from stoker.workflow.encoding.lenient import as_made
from stoker.workflow.encoding.models import is_model

MARK = " (validated)"


class Validated(NamedTuple):
    value: Any


class ValidatedCodec(NamedTuple):
    codec: Codec

    def encode(self, given: Any, what: str, holes: list[Any] | None = None) -> bytes:
        if type(given) is not Validated:
            raise BadRequest(f"{what} is given under another name")
        return write_noted(given.value, what)

    def decode(self, data: Any, what: str) -> Any:
        return as_made(partial(self.codec.decode, data, what))


def revealed(value: Any) -> Any:
    """The value as a model would write it, with its records as dicts and its secrets as text. No
    serializer has a say, since one may mask a field or leave it out."""
    if hasattr(value, "get_secret_value"):
        return value.get_secret_value()
    if is_model(value.__class__):
        if type(value).__pydantic_root_model__:
            return revealed(value.root)
        return revealed(_given_fields(value) | (value.__pydantic_extra__ or {}))
    if (names := records.field_names(type(value))) is not None:
        return {name: revealed(getattr(value, name)) for name in names}
    if isinstance(value, dict):
        return {key: revealed(each) for key, each in value.items()}
    return [*map(revealed, value)] if isinstance(value, list | tuple) else value


def _given_fields(model: Any) -> dict[str, Any]:
    given = {}
    for name, field in type(model).model_fields.items():
        value, alias = getattr(model, name), field.validation_alias
        if name in model.model_fields_set or value != field.default:
            given[alias if isinstance(alias, str) else name] = value
    return given
