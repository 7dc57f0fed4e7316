"""Gives each time its zone as soon as it is parsed, so that a type's own code sees that zone.

Neither library says where in the JSON a time came from, so a time is known by its clock and its
offset. Times that share both, but not a zone, get theirs afterwards, as unset fields do.
"""

from __future__ import annotations

import inspect
import re
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime, time
from importlib import import_module
from typing import Any

from stoker.workflow.encoding import records
from stoker.workflow.encoding.matching import as_json
from stoker.workflow.encoding.notes import Note, apply_note
from stoker.workflow.encoding.writing import parse

_TIME = re.compile(rb'"((?:\d{4}-\d\d-\d\d[T ])?\d\d:\d\d[\d:.Z+-]*)"')
_TIME_SCHEMAS = ("datetime", "time")


class Zones:
    """The note for each time, by that time's `isoformat`."""

    def __init__(self, notes: dict[str, Note]) -> None:
        self._notes = notes
        self.given: Counter[str] = Counter()

    def give(self, value: Any) -> Any:
        if isinstance(value, datetime | time) and (spelt := value.isoformat()) in self._notes:
            self.given[spelt] += 1
            return apply_note(value, self._notes[spelt])
        return value


def read_with_zones(
    kind: Any, data: bytes, notes: list[Note], read: Callable[[Zones | None], Any]
) -> tuple[Any, list[Note]]:
    """The value, and the notes that it still needs."""
    noted = _by_time(kind, data, notes)
    if not noted:
        return read(None), notes
    counts = Counter(_spelt(text.decode()) for text in _TIME.findall(data))
    choices = {at: [*{_zone(note): note for note in noted[at]}.values()] for at in noted}
    sure = {at: c[0] for at, c in choices.items() if len(c) == 1 and len(noted[at]) == counts[at]}
    value = read(zones := Zones(sure))
    doubtful = {at: each for at, each in choices.items() if at not in sure}
    for n in range(max(map(len, doubtful.values()), default=0)):
        tried = {at: each[n] for at, each in doubtful.items() if n < len(each)}
        if as_json(read(Zones(sure | tried))) != as_json(value):
            raise ValueError(
                f"{min(tried)} is given in more than one zone, and a validator's result depends "
                "on which: give them one zone, or work that out in the agent"
            )
    done = {id(note) for at in sure if zones.given[at] >= counts[at] for note in noted[at]}
    return value, [note for note in notes if id(note) not in done]


def _zone(note: Note) -> tuple[str, str, int]:
    return note.zone, note.label, note.fold


def _by_time(kind: Any, data: bytes, notes: list[Note]) -> dict[str, list[Note]]:
    found: dict[str, list[Note]] = {}
    if timely := [note for note in notes if any(_zone(note))]:
        plain, aliases = parse(data), _aliases(kind)
        for note in timely:
            if at := _spelt(note.at[-1] if note.key and note.at else _find(plain, note, aliases)):
                found.setdefault(at, []).append(note)
    return found


def _aliases(kind: Any) -> dict[str, list[str]]:
    """A note names a field, which the JSON may call by another key."""
    found: dict[str, list[str]] = {}
    for each in records.all_types_within(kind):
        if isinstance(each, type):
            for key, name in records.json_names(each).items():
                found.setdefault(name, []).append(key)
    return found


def _find(plain: Any, note: Note, aliases: dict[str, list[str]]) -> Any:
    for step in note.at:
        keys = (step, *aliases.get(step, ()))
        if type(plain) is list and step.isdecimal() and int(step) < len(plain):
            plain = plain[int(step)]
        elif type(plain) is dict and (there := [key for key in keys if key in plain]):
            plain = plain[there[0]]
        elif step != "root":  # A root model is written as its one field.
            return None
    return plain


def _spelt(text: Any) -> str:
    if type(text) is str:
        with suppress(ValueError):
            return (time if text[2:3] == ":" else datetime).fromisoformat(text).isoformat()
    return ""


def zoned_validator(schema: Any, config: Any, give: Callable[[Any], Any]) -> Any:
    """Pydantic's validator for a core schema, which passes each time through `give` first."""
    core = import_module("pydantic_core")

    def rewrite(part: Any) -> Any:
        if type(part) in (list, tuple):
            return type(part)(map(rewrite, part))
        if type(part) is not dict:
            return part
        if part.get("type") in _TIME_SCHEMAS:
            inner = {key: each for key, each in part.items() if key != "ref"}
            wrap = core.core_schema.no_info_after_validator_function
            return wrap(give, inner, ref=part.get("ref"))
        return dict(_rewritten(part, rewrite))

    # Otherwise it takes each model's own validator, and passes over the schema.
    options = {"_use_prebuilt"}.intersection(inspect.signature(core.SchemaValidator).parameters)
    return core.SchemaValidator(rewrite(schema), config, **dict.fromkeys(options, False))


def _rewritten(part: dict[Any, Any], rewrite: Callable[[Any], Any]) -> Iterator[tuple[Any, Any]]:
    is_schema = isinstance(part.get("type"), str)  # If not, its keys are the names of fields.
    for key, each in part.items():
        yield key, each if is_schema and key in records.NOT_FOR_READING else rewrite(each)
