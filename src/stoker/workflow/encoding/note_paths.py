"""Where in plain JSON the part is that a note is about."""

from __future__ import annotations

from typing import Any

import msgspec

from stoker.workflow.encoding import records
from stoker.workflow.encoding.notes import Note
from stoker.workflow.encoding.writing import parse


def aliases_within(kind: Any) -> dict[str, list[str]]:
    """A note names a field, which the JSON may call by another key."""
    found: dict[str, list[str]] = {}
    for each in records.all_types_within(kind):
        if isinstance(each, type):
            for key, name in records.json_names(each).items():
                found.setdefault(name, []).append(key)
    return found


def find(plain: Any, note: Note, aliases: dict[str, list[str]]) -> Any:
    for step in note.at:
        keys = (step, *aliases.get(step, ()))
        if type(plain) is list and step.isdecimal() and int(step) < len(plain):
            plain = plain[int(step)]
        elif type(plain) is dict and (there := [key for key in keys if key in plain]):
            plain = plain[there[0]]
        elif step != "root":  # A root model is written as its one field.
            return None
    return plain


def without_unset(kind: Any, data: bytes, notes: list[Note]) -> bytes:
    plain, aliases = parse(data), aliases_within(kind)
    for note in notes:
        if type(fields := find(plain, note, aliases)) is dict:
            for name in note.unset:
                for key in name, *aliases.get(name, ()):
                    fields.pop(key, None)
    return msgspec.json.encode(plain)
