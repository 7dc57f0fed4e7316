"""What a client sends and reads. It does not know how the agent has annotated a value."""

from collections.abc import Iterator, Mapping
from typing import Any

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.encoding import records
from stoker.workflow.encoding.checked import write_noted
from stoker.workflow.encoding.codecs import checked_codec
from stoker.workflow.encoding.comparing import Terms
from stoker.workflow.encoding.notes import read_notes
from stoker.workflow.encoding.values import check_size
from stoker.workflow.encoding.writing import SIMPLE


def write_message(value: Any, what: str = "the message") -> bytes:
    """Refuses a value with a record in it that its own class would not read back the same."""
    data = write_noted(value, what, binary=True)
    # Each is tried, so `any` must not stop early.
    literal = [_needs_literal(record, what) for record in _outermost_records(value)]
    return write_noted(value, what, literal=True, binary=True) if any(literal) else data


def write_arguments(args: Mapping[str, Any] | None) -> bytes:
    given = dict(args or {})
    if not all(isinstance(name, str) for name in given):
        raise BadRequest("the names of arguments must be text")
    fields = {
        name: msgspec.Raw(write_message(value, f"the argument `{name}`"))
        for name, value in given.items()
    }
    try:
        return check_size(msgspec.json.encode(fields), "the arguments")
    except UnicodeError as error:
        raise BadRequest(f"the arguments cannot be encoded: {error}") from None


def read_output(kind: Any, data: Any, what: str, notes: Any = b"") -> Any:
    """An event or a result. The reader may ask for only some of its fields."""
    noted = [] if kind is Any else read_notes(notes, data)
    return checked_codec(kind).take(bytes(data), noted, what, Terms.PARTIAL)[0]


def _needs_literal(record: Any, what: str) -> bool:
    kind = type(record)
    try:
        codec = checked_codec(kind)
    except (TypeError, NameError):
        return False  # No agent could annotate with it, so it can only be meant as plain JSON.
    # An instance of a generic class does not say what its parameters were.
    terms = Terms.LOOSE if getattr(kind, "__parameters__", ()) else Terms.NONE
    return codec.needs_literal(record, what, terms)


def _outermost_records(value: Any) -> Iterator[Any]:
    if records.field_names(type(value)) is not None:
        yield value
    elif isinstance(value, (dict, *records.SEQUENCES, *records.SETS)):
        for item in value.values() if isinstance(value, dict) else value:
            if type(item) not in SIMPLE and type(item) is not float:
                yield from _outermost_records(item)
