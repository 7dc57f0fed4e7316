"""What a value's JSON does not say: a model's unset fields, and a time's zone.

A value with notes travels as `{"$stoker": [NOTE, ...], "value": JSON}`. Notes are applied after the
JSON has been validated, and none can change a field or an instant, so a client may send them too.
"""

from __future__ import annotations

from collections.abc import Iterator
from datetime import datetime, time, timezone
from typing import Any
from zoneinfo import ZoneInfo

import msgspec
from msgspec import Raw, Struct

from stoker.workflow.encoding import records
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.records import SEQUENCES, SETS
from stoker.workflow.encoding.writing import BYTES, SIMPLE, in_order, key_texts

_OPENING = b'{"$stoker":'


class Note(Struct, omit_defaults=True, forbid_unknown_fields=True):
    at: tuple[str, ...] = ()
    """The fields, keys and positions that lead to its part of the value."""
    unset: list[str] = []
    zone: str = ""
    """A key of the time zone database."""
    label: str = ""
    """The name of a fixed offset."""
    fold: int = 0
    binary: bool = False
    """It was bytes, and must not be read as anything else."""
    literal: bool = False
    """Throughout the value, text and dicts stay as they are in a union that allows them."""


class _Envelope(Struct, forbid_unknown_fields=True):
    notes: list[Note] = msgspec.field(name="$stoker")
    value: Raw


def wrap(data: bytes, notes: list[Note]) -> bytes:
    if not notes and not data.startswith(_OPENING):
        return data
    return msgspec.json.encode(_Envelope(notes, Raw(data)))


def unwrap(data: bytes | Raw) -> tuple[bytes, list[Note]]:
    if not (data := bytes(data)).startswith(_OPENING):
        return data, []
    envelope = msgspec.json.decode(data, type=_Envelope)
    return bytes(envelope.value), envelope.notes


def parts_of(value: Any) -> dict[str, Any]:
    if isinstance(value, dict):
        try:
            return dict(zip(key_texts(value), value.values(), strict=True))
        except TypeError:  # Pydantic can write keys that msgspec cannot.
            return parts_of(list(value.values()))
    if isinstance(value, SEQUENCES + SETS):
        items = _ordered(value) if isinstance(value, SETS) else value
        return {str(position): item for position, item in enumerate(items)}
    return records.written_fields(value)


def _ordered(items: Any) -> list[Any]:
    try:
        return in_order(items)
    except TypeError:
        return sorted(items, key=repr)


def take_notes(value: Any, binary: bool = False, at: tuple[str, ...] = ()) -> Iterator[Note]:
    """With `binary`, also of the bytes that are written as base64."""
    if isinstance(value, datetime | time):
        note, zone = Note(at, fold=value.fold), value.tzinfo
        if isinstance(zone, ZoneInfo):
            note.zone = zone.key or ""
        elif isinstance(zone, timezone):
            note.label = label_of(zone)
        if note.zone or note.label or note.fold:
            yield note
    elif isinstance(value, BYTES):
        if binary:
            yield Note(at, binary=True)
    else:
        if is_model(value.__class__) and (unset := records.unset_fields(value)):
            yield Note(at, unset)
        binary = binary and not records.is_pydantic(type(value))
        for step, part in parts_of(value).items():
            if type(part) not in SIMPLE and type(part) is not float:
                yield from take_notes(part, binary, (*at, step))


def label_of(zone: timezone) -> str:
    name = zone.tzname(None)
    return "" if name == timezone(zone.utcoffset(None)).tzname(None) else name


def apply_notes(value: Any, notes: list[Note], depth: int = 0) -> Any:
    """Records are changed in place. A part that was read as plain JSON takes no notes."""
    below: dict[str, list[Note]] = {}
    for note in notes:
        if len(note.at) > depth:
            below.setdefault(note.at[depth], []).append(note)
        else:
            value = _apply(value, note)
    if not below or not (parts := parts_of(value)):
        return value
    names = records.json_names(value.__class__)
    for step, inner in below.items():
        if (name := step if step in parts else names.get(step, step)) in parts:
            parts[name] = apply_notes(parts[name], inner, depth + 1)
    if isinstance(value, (dict, *SEQUENCES, *SETS)):
        return records.with_items(value, parts.values())
    return records.set_fields(value, parts)


def _apply(value: Any, note: Note) -> Any:
    if note.binary and not isinstance(value, BYTES):
        raise ValueError(f"bytes would arrive as base64 text, in a {type(value).__name__}")
    if is_model(value.__class__):
        value.model_fields_set.difference_update(note.unset)
    elif isinstance(value, datetime | time):
        zone, offset = value.tzinfo, value.utcoffset()
        if note.zone:
            zone = ZoneInfo(note.zone)
        elif note.label and offset is not None:
            zone = timezone(offset, note.label)
        noted = value.replace(tzinfo=zone, fold=note.fold)
        # A validator may have moved it to another zone.
        return noted if noted.utcoffset() == offset else value
    return value
