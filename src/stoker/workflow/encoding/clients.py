"""What a client sends and reads. It does not know how the agent has annotated a value."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.encoding import records
from stoker.workflow.encoding.checked import CheckedCodec, write_noted
from stoker.workflow.encoding.codecs import checked_codec
from stoker.workflow.encoding.comparing import Terms
from stoker.workflow.encoding.notes import Note, parts_of, read_notes
from stoker.workflow.encoding.places import without_unset
from stoker.workflow.encoding.values import check_size
from stoker.workflow.encoding.writing import SIMPLE, is_written_as


def write_message(value: Any, what: str = "the message") -> bytes:
    """Refuses a value with a record in it that its own class would not read back the same."""
    data = write_noted(value, what, binary=True)
    if not (parts := list(_typed_parts(value))):
        return data
    trials = [trial for _, part in parts if (trial := _trial(part))]
    # Each is tried, so `any` must not stop early.
    needs = [codec.needs_literal(record, what, terms) for codec, record, terms in trials]
    for codec, record, terms in trials if any(needs) else ():
        codec.require_literal(record, what, terms)
    classes = [Note(at, kind=type(part).__name__) for at, part in parts]
    return write_noted(value, what, any(needs), binary=True, more=classes)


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


def _trial(part: Any) -> tuple[CheckedCodec, Any, Terms] | None:
    """How a record is checked against its own class."""
    kind = type(part)
    if records.field_names(kind) is None:
        return None
    try:
        codec = checked_codec(kind)
    except (TypeError, NameError):
        return None  # No agent could annotate with it, so it can only be meant as plain JSON.
    is_generic = getattr(kind, "__parameters__", ())
    return codec, part, Terms.LOOSE | Terms.GENERIC if is_generic else Terms.NONE


def _typed_parts(value: Any, at: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], Any]]:
    """The parts that are not plain data, and whose type no record around them declares."""
    if records.field_names(type(value)) is not None:
        yield at, value
        parts = {name: getattr(value, name, None) for name in records.open_fields(type(value))}
    elif isinstance(value, (dict, *records.SEQUENCES, *records.SETS)):
        parts = parts_of(value)
    else:
        if not _is_bare(value):
            yield at, value
        return
    for step, part in parts.items():
        if not _is_bare(part):
            yield from _typed_parts(part, (*at, step))


def _is_bare(value: Any) -> bool:
    return type(value) in SIMPLE or isinstance(value, (float, msgspec.Raw, *records.BYTES))
