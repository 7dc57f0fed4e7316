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
from functools import lru_cache, partial
from importlib import import_module
from typing import Any

from stoker.workflow.encoding import records
from stoker.workflow.encoding.lenient import LENIENT, relaxed
from stoker.workflow.encoding.matching import as_json
from stoker.workflow.encoding.note_paths import aliases_within, find
from stoker.workflow.encoding.notes import Note, apply_note, parts_of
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
        if _contents(read(Zones(sure | tried))) != _contents(value):
            raise ValueError(
                f"{min(tried)} is given in more than one zone, and a validator's result depends "
                "on which: give them one zone, or work that out in the agent"
            )
    done = {id(note) for at in sure if zones.given[at] >= counts[at] for note in noted[at]}
    return value, [note for note in notes if id(note) not in done]


def _contents(value: Any, above: tuple[int, ...] = ()) -> Any:
    """Return a value's JSON, which names no zone, and also the attributes that are no fields."""
    is_record = records.field_names(type(value)) is not None
    parts = records.attributes_of(value) if is_record else parts_of(value)
    above = (*above, id(value))
    inner = {step: _contents(part, above) for step, part in parts.items() if id(part) not in above}
    return inner or as_json(value)


def _zone(note: Note) -> tuple[str, str, int]:
    return note.zone, note.label, note.fold


def _by_time(kind: Any, data: bytes, notes: list[Note]) -> dict[str, list[Note]]:
    found: dict[str, list[Note]] = {}
    if timely := [note for note in notes if any(_zone(note))]:
        plain, aliases = parse(data), aliases_within(kind)
        for note in timely:
            if at := _spelt(note.at[-1] if note.key and note.at else find(plain, note, aliases)):
                found.setdefault(at, []).append(note)
    return found


def _spelt(text: Any) -> str:
    if type(text) is str:
        with suppress(ValueError):
            return (time if text[2:3] == ":" else datetime).fromisoformat(text).isoformat()
    return ""


def zoned_validator(
    schema: Any, config: Any, give: Callable[[Any], Any], within: Any = None, lenient: bool = False
) -> Any:
    """Pydantic's validator for a core schema, which passes each time through `give` first.
    `within` is the model whose own `__init__` will use it."""
    core = import_module("pydantic_core")

    def rewrite(part: Any) -> Any:
        if type(part) in (list, tuple):
            return type(part)(map(rewrite, part))
        if type(part) is not dict:
            return part
        inner = {key: each for key, each in part.items() if key != "ref"}
        if part.get("type") in _TIME_SCHEMAS:
            wrap = core.core_schema.no_info_after_validator_function
            return wrap(give, relaxed(inner) if lenient else inner, ref=part.get("ref"))
        if part.get("custom_init") is True and part["cls"] is not within and not part["root_model"]:
            wrap = core.core_schema.no_info_before_validator_function
            return wrap(partial(_initialise, part["cls"], give), inner, ref=part.get("ref"))
        part = dict(_rewritten(part, rewrite))
        return relaxed(part) if lenient else part

    # Otherwise it takes each model's own validator, and passes over the schema.
    options = {"_use_prebuilt"}.intersection(inspect.signature(core.SchemaValidator).parameters)
    return core.SchemaValidator(rewrite(schema), config, **dict.fromkeys(options, False))


def _initialise(kind: Any, give: Callable[[Any], Any], plain: Any) -> Any:
    """A model's own `__init__` would use its class's validator. One that is put on the instance is
    found first, and is gone once that has its fields."""
    if type(plain) is not dict:
        return plain
    model = kind.__new__(kind)
    vars(model)["__pydantic_validator__"] = _own_validator(kind, give, LENIENT.get())
    model.__init__(**plain)
    return model


@lru_cache(maxsize=1024)
def _own_validator(kind: Any, give: Callable[[Any], Any], lenient: bool) -> Any:
    kind.model_rebuild()
    return zoned_validator(kind.__pydantic_core_schema__, None, give, kind, lenient)


def _rewritten(part: dict[Any, Any], rewrite: Callable[[Any], Any]) -> Iterator[tuple[Any, Any]]:
    is_schema = isinstance(part.get("type"), str)  # If not, its keys are the names of fields.
    for key, each in part.items():
        yield key, each if is_schema and key in records.NOT_FOR_READING else rewrite(each)
