"""What a client sends and reads. It does not know how the agent has annotated a value."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import msgspec

from stoker.errors import BadRequest, StokerError
from stoker.workflow.encoding import records, shapes
from stoker.workflow.encoding.checked import CheckedCodec, checked_codec, write_noted
from stoker.workflow.encoding.comparing import Terms
from stoker.workflow.encoding.note_paths import without_unset
from stoker.workflow.encoding.notes import Note, close_envelope, open_envelope, read_notes, wrap
from stoker.workflow.encoding.simple import write_unannotated
from stoker.workflow.encoding.values import check_size, to_json
from stoker.workflow.encoding.writing import SIMPLE, is_written_as, parse


def write_message(value: Any, what: str = "the message") -> bytes:
    """Refuses a value with a record in it that its own class would not read back the same."""
    notes: list[Note] = []
    if data := write_unannotated(value, notes):
        return check_size(wrap(data, notes, always=True), what)
    data = write_noted(value, what, for_host=type(value) is not msgspec.Raw)  # That is plain JSON.
    trials = [trial for record in _outermost_records(value) if (trial := _trial(record, what))]
    # Each is tried, so `any` must not stop early.
    needs = [codec.needs_literal(record, what, terms) for codec, record, terms in trials]
    if not any(needs):
        return data
    for codec, record, terms in trials:
        codec.require_literal(record, what, terms)
    return write_noted(value, what, literal=True, for_host=True)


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


def as_written_before(message: bytes, value: Any) -> bytes:
    """What `write_message` made of `value`, but with its sets unsorted, as clients of formats 1 and
    2 sent them. A host cannot tell a set from a list, so only this repeats what they sent."""
    json, notes = open_envelope(message)
    with suppress(StokerError):
        if parse(earlier := to_json(value, "it")) != parse(json):
            return close_envelope(earlier, notes) or message
    return message


def arguments_as_written_before(data: bytes, args: Mapping[str, Any]) -> bytes:
    """As `as_written_before`, for what `write_arguments` made."""
    fields = msgspec.json.decode(data, type=dict[str, msgspec.Raw]).items()
    return msgspec.json.encode(
        {name: msgspec.Raw(as_written_before(bytes(each), args[name])) for name, each in fields}
    )


def require_readable(kind: Any) -> None:
    """Refuses a type that could read an event or a result as another value than was sent."""
    why = shapes.why_unusable(kind) or shapes.why_incomplete(kind) or checked_codec(kind).unclear
    if why:
        raise BadRequest(f"an event or a result cannot be read as that type, since {why}")


def read_output(kind: Any, data: Any, what: str, notes: Any = b"") -> Any:
    """An event or a result. The reader may ask for only some of its fields."""
    require_readable(kind)
    noted = [] if kind is Any else read_notes(notes, data)
    codec, data = checked_codec(kind), bytes(data)
    try:
        return codec.take(data, noted, what, Terms.PARTIAL)[0]
    except BadRequest:
        # A validator may count the fields that are set, and plain JSON has them all.
        with suppress(BadRequest):
            if any(note.unset for note in noted):
                value = codec.take(without_unset(kind, data, noted), noted, what, Terms.PARTIAL)[0]
                if is_written_as(value, data):
                    return value
        raise


def _trial(part: Any, what: str) -> tuple[CheckedCodec, Any, Terms] | None:
    """How a record is checked against its own class."""
    if why := shapes.why_unusable(kind := type(part)):
        raise BadRequest(f"{what} cannot be sent, since {why}")
    try:
        codec = checked_codec(kind)
    except (TypeError, NameError):
        return None  # No agent could annotate with it, so it can only be meant as plain JSON.
    is_generic = getattr(kind, "__parameters__", ())
    terms = Terms.LOOSE | Terms.GENERIC if is_generic else Terms.NONE
    return codec, part, terms


def _outermost_records(value: Any) -> Iterator[Any]:
    """Yield the records in a value whose type no record around them declares."""
    if records.field_names(type(value)) is not None:
        yield value
        value = [getattr(value, name, None) for name in records.open_fields(type(value))]
    if isinstance(value, (dict, *records.SEQUENCES, *records.SETS)):
        for item in value.values() if isinstance(value, dict) else value:
            if type(item) not in SIMPLE and type(item) is not float:
                yield from _outermost_records(item)
