"""What a value's JSON does not say: a model's unset fields, and a time's zone.

A value with notes travels as `{"$stoker": [NOTE, ...], "value": JSON}`. No note can change a field
or an instant, so a client may send them too.
An event or a session's result has them behind its JSON instead, where a client may ignore them.
"""

from __future__ import annotations

import copy
import re
import typing
from collections.abc import Callable, Iterator, MutableSet, Sequence, Set
from contextlib import suppress
from datetime import datetime, time, timedelta, timezone
from typing import Any
from zoneinfo import ZoneInfo

import msgspec
from msgspec import Raw, Struct, structs

from stoker.protocol.outputs import ENVELOPE_OPENING, NOTES_MARK, split_output
from stoker.workflow.encoding import records
from stoker.workflow.encoding.matching import as_json, origins
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.records import BYTES, SEQUENCES, SETS
from stoker.workflow.encoding.writing import SIMPLE, JsonWriter, is_written_as, key_texts, parse

_MANY_NOTES = 100
_AT_UTC = re.compile(rb'(:\d\d:[\d.]+)(?:Z|\+00:00)"')
_SET_TYPES = (*SETS, Set, MutableSet)


class Note(Struct, omit_defaults=True, forbid_unknown_fields=True):
    at: tuple[str, ...] = ()
    """The fields, keys and positions that lead to its part of the value."""
    unset: list[str] = []
    given: list[str] = []
    """Fields that were set, though the JSON may leave them out."""
    kinds: list[str] = []
    count: int = 0
    """Format 3 counted a value's classes. Such notes are still read, and passed over."""
    zone: str = ""
    """A key of the time zone database."""
    label: str = ""
    """The name of a fixed offset."""
    fold: int = 0
    binary: bool = False
    """The part was bytes, and must not be read as anything else."""
    literal: bool = False
    """Throughout the value, text and dicts stay as they are in a union that allows them."""
    key: bool = False
    """The note is about the last key of `at`, and not that key's value."""
    run: tuple[int, int] | None = None
    """A step of `at` that is a position, and how many positions from there on have this note."""


class _Envelope(Struct, forbid_unknown_fields=True):
    notes: list[Note] = msgspec.field(name="$stoker")
    value: Raw


def wrap(data: bytes, notes: list[Note], always: bool = False) -> bytes:
    if not (notes or always or data.startswith(ENVELOPE_OPENING)):
        return data
    return msgspec.json.encode(_Envelope(_in_runs(notes, data), Raw(data)))


def unwrap(data: bytes | Raw) -> tuple[bytes, list[Note]]:
    json, runs = open_envelope(bytes(data))
    return json, _spread_all(runs, json) if runs else []


def open_envelope(data: bytes, at: tuple[str, ...] = ()) -> tuple[bytes, list[Note]]:
    """Return an envelope's JSON and unspread notes, as the part `at` of a larger value."""
    if not data.startswith(ENVELOPE_OPENING):
        return data, []
    envelope = msgspec.json.decode(data, type=_Envelope)
    for note in envelope.notes if at else ():
        note.at = at + note.at
        note.run = note.run and (len(at) + note.run[0], note.run[1])
    return bytes(envelope.value), envelope.notes


def close_envelope(data: bytes, runs: list[Note]) -> bytes | None:
    """Wrap JSON with unspread notes. None if its reader would refuse those runs."""
    if not runs:
        return wrap(data, [])
    return msgspec.json.encode(_Envelope(runs, Raw(data))) if _are_few(runs, data) else None


def read_notes(notes: bytes | Raw, data: bytes | Raw) -> list[Note]:
    """Read the notes of an event or a result, whose JSON is `data`."""
    return _spread_all(msgspec.json.decode(notes, type=list[Note]), data) if len(notes) else []


def _spread_all(notes: list[Note], data: bytes | Raw) -> list[Note]:
    if not _are_few(notes, data):
        raise msgspec.ValidationError("its notes are about more parts than it has")
    return [each for note in notes if not note.kinds for each in _spread(note)]


def apply_unset(value: Any, notes: list[Note]) -> None:
    """As `apply_notes`, for a value of a simple type, with the runs of its notes unspread. Raises
    `LookupError`, `AttributeError` or `ValueError` for a note that says more than what is unset."""
    for note in notes:
        if note != Note(note.at, note.unset, run=note.run):
            raise ValueError
        parts, (run_at, count) = [value], note.run or (-1, 1)
        for depth, step in enumerate(note.at):
            if issubclass(kind := type(parts[0]), SEQUENCES):
                start = int(step)
                end = start + (count if depth == run_at else 1)
                parts = [item for part in parts for item in part[start:end]]
            elif depth == run_at:
                raise ValueError
            else:
                parts = [part[step] if kind is dict else getattr(part, step) for part in parts]
        for model in parts:
            model.__pydantic_fields_set__.difference_update(note.unset)


def as_output(data: bytes) -> bytes:
    """Moves the notes of what `wrap` made to behind its JSON."""
    if not data.startswith(ENVELOPE_OPENING):
        return data
    json, runs = open_envelope(data)
    return b"".join((json, NOTES_MARK, msgspec.json.encode(runs)))


def from_output(output: bytes) -> bytes:
    """Undoes `as_output`."""
    json, notes = split_output(output)
    return b'%b%b,"value":%b}' % (ENVELOPE_OPENING, notes, json) if notes else json


def _in_runs(notes: list[Note], data: bytes) -> list[Note]:
    """A long list whose items are alike needs just one note."""
    if len(notes) < _MANY_NOTES:
        return notes
    runs: list[Note] = []
    latest: dict[bytes, Note] = {}
    for note in notes:
        at = note.at
        step = len(at) - 1
        while step >= 0 and not _is_position(at[step]):
            step -= 1
        if step < 0:
            runs.append(note)
            continue
        alike = msgspec.json.encode([step, structs.replace(note, at=at[:step] + at[step + 1 :])])
        first = latest.get(alike)
        count = first.run[1] if first and first.run else 1
        if first and int(first.at[step]) + count == int(at[step]):
            first.run = step, count + 1
        else:
            runs.append(copy.copy(note))
            latest[alike] = runs[-1]
    return runs if _are_few(runs, data) else notes


def _is_position(step: str) -> bool:
    return step.isdecimal() and len(step) < 10 and str(int(step)) == step


def _are_few(notes: list[Note], data: bytes | Raw) -> bool:
    """A client's small message must not stand for any number of notes."""
    steps = sum(max(note.run[1], 0) * (1 + len(note.at)) for note in notes if note.run)
    return steps <= len(data)


def _spread(note: Note) -> list[Note]:
    if note.run is None:
        return [note]
    (step, count), at = note.run, note.at
    if not 0 <= step < len(at) or not _is_position(at[step]):
        raise msgspec.ValidationError("a note's run must begin at a position")
    places = ((*at[:step], str(int(at[step]) + n), *at[step + 1 :]) for n in range(count))
    return [structs.replace(note, at=place, run=None) for place in places]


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
    """A set's items, in the order of their JSON."""
    try:
        return sorted(items, key=lambda item: msgspec.json.encode(JsonWriter().plain(item)))
    except TypeError:
        return sorted(items, key=repr)


class NoteTaker:
    """Makes a value's notes. With `binary`, it also notes the bytes that are written as base64.
    With `literal`, it names every field that was set, which a serializer may have left out."""

    def __init__(self, binary: bool = False, literal: bool = False) -> None:
        self._binary, self._literal = binary, literal
        self._above: set[int] = set()
        """A serializer may write a link back to one of these as something else."""
        self._met: set[int] | None = None

    def take(self, value: Any, data: bytes | None = None) -> list[Note]:
        """With its JSON, a part that a serializer has kept out of that is visited only once. A
        graph that is written by its nodes' names may have any number of paths."""
        self._met = None if data is None else set()
        return [*self._notes(value, (), self._binary, data and parse(data))]

    def _notes(self, value: Any, at: tuple[str, ...], binary: bool, plain: Any) -> Iterator[Note]:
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
        elif self._met is None or type(plain) in (list, dict) or id(value) not in self._met:
            if self._met is not None:
                self._met.add(id(value))
            self._above.add(id(value))
            yield from self._within(value, at, binary, plain)
            self._above.discard(id(value))

    def _within(self, value: Any, at: tuple[str, ...], binary: bool, plain: Any) -> Iterator[Note]:
        if is_model(kind := value.__class__):
            unset, given = records.unset_fields(value), records.given_but_optional(value)
            given = sorted(value.model_fields_set) if self._literal else given
            if unset or given:
                yield Note(at, unset, given)
        binary = binary and (not records.is_pydantic(kind) or records.needs_base64(kind))
        parts, shown = parts_of(value), _by_step(plain, kind)
        for step, key in zip(parts, value, strict=True) if isinstance(value, dict) else ():
            if isinstance(key, datetime | time | bytes):
                for note in self._notes(key, (*at, step), binary, None):
                    yield structs.replace(note, key=True)
        for n, (step, part) in enumerate(parts.items()):
            if type(part) not in SIMPLE and type(part) is not float and id(part) not in self._above:
                yield from self._notes(part, (*at, step), binary, shown.get(step, shown.get(n)))


def _by_step(plain: Any, kind: type) -> dict[Any, Any]:
    """The JSON of each part of a value of this class, by its name or else by its position."""
    if records.is_root_model(kind):
        return {"root": plain}
    if type(plain) is dict:
        names = records.json_names(kind)
        return {names.get(key, key): part for key, part in plain.items()}
    return dict(enumerate(plain)) if type(plain) is list else {}


def has_noted_sets(kind: Any) -> bool:
    """Whether it has a set whose items may have notes. A client may list those in any order."""
    sets = (
        each for each in records.all_types_within(kind) if typing.get_origin(each) in _SET_TYPES
    )
    inner = (records.class_of(part) for each in sets for part in records.all_types_within(each))
    return any(each in (datetime, time) or is_model(each) for each in inner)


def label_of(zone: timezone) -> str:
    name = zone.tzname(None)
    return "" if name == timezone(zone.utcoffset(None)).tzname(None) else name


def apply_notes(
    value: Any,
    notes: list[Note],
    plain: Any = None,
    depth: int = 0,
    apply: Callable[[Any, Note], Any] | None = None,
) -> Any:
    """Records are changed in place. A part that was read as plain JSON takes no notes. With the
    `plain` JSON that it was read from, notes follow the items that a validator has moved."""
    apply = apply or apply_note
    below: dict[str, list[Note]] = {}
    keys: dict[str, Note] = {}
    for note in notes:
        if note.key and len(note.at) == depth + 1:
            keys[note.at[depth]] = note
        elif len(note.at) > depth:
            below.setdefault(note.at[depth], []).append(note)
        else:
            value = apply(value, note)
    if keys and isinstance(value, dict):
        value = _with_noted_keys(value, keys, apply)
    if not below or not (parts := parts_of(value)):
        return value
    names = records.json_names(value.__class__)
    if records.is_root_model(type(value)):
        plain = {"root": plain}
    if plain and type(plain) is list and isinstance(value, SEQUENCES + SETS):
        read = [*map(as_json, parts.values())]
        for name, now, source in zip(parts, read, _follow(plain, read, below, depth), strict=True):
            if source is not None and (inner := below.get(str(source))):
                changed = None if now == plain[source] else plain[source]
                parts[name] = apply_notes(parts[name], inner, changed, depth + 1, apply)
    else:
        sent = {names.get(k, k): v for k, v in plain.items()} if type(plain) is dict else {}
        for step, inner in below.items():
            if (name := step if step in parts else names.get(step, step)) in parts:
                parts[name] = apply_notes(parts[name], inner, sent.get(name), depth + 1, apply)
    if isinstance(value, (dict, *SEQUENCES, *SETS)):
        return records.with_items(value, parts.values())
    return records.set_fields(value, parts)


def _with_noted_keys(
    value: dict[Any, Any], notes: dict[str, Note], apply: Callable[[Any, Note], Any]
) -> dict[Any, Any]:
    pairs = zip(parts_of(value), value, strict=True)
    keys = [apply(k, notes[at]) if at in notes else k for at, k in pairs]
    if len(set(keys)) < len(value):
        raise ValueError("two keys of a dict would be the same time in their zone")
    return records.with_keys(value, keys)


def _follow(
    plain: list[Any], read: list[Any], below: dict[str, list[Note]], depth: int
) -> Sequence[int | None]:
    """The position at which each item was sent, or at least that of one with the same notes."""
    found = origins(plain, read)
    if None not in found or len(set(found)) > len(plain):
        return found
    notes = (below.get(str(position), ()) for position in range(len(plain)))
    first, *others = ([structs.replace(n, at=n.at[depth + 1 :]) for n in each] for each in notes)
    if len(read) > len(plain) or any(each != first for each in others):
        raise ValueError(
            "a validator both moves and changes the items of a list, so their unset fields and "
            "time zones cannot be told apart: send plain JSON, or move them in the agent"
        )
    return [position if at is None else at for position, at in enumerate(found)]


def without_overruled(notes: list[Note], data: bytes, read: Callable[[bytes], Any]) -> list[Note]:
    """Leaves out the zones that a validator replaces by UTC. London has UTC's offset in winter, so
    this is found out by reading `data` with another offset in that one's place."""
    if not any(note.zone or note.label for note in notes):
        return notes
    shifted, count = _AT_UTC.subn(rb'\1+00:01"', data)
    overruled = set()

    def look(value: Any, note: Note) -> Any:
        if isinstance(value, datetime) and value.utcoffset() == timedelta(0):
            overruled.add(id(note))
        return value

    if count:
        with suppress(Exception, SystemExit):  # A type's own validators may raise anything.
            probe = read(shifted)
            apply_notes(
                probe, notes, None if is_written_as(probe, shifted) else parse(shifted), apply=look
            )
    return [note for note in notes if id(note) not in overruled]


def _require_excluded(model: Any, name: str) -> None:
    """A field that `exclude_if` has left out cannot have had a default that it would write."""
    field = records.pydantic_fields(model.__class__).get(name)
    excludes = getattr(field, "exclude_if", None)
    if excludes and name not in model.model_fields_set and not excludes(getattr(model, name)):
        raise ValueError(
            f"`{name}` of a {type(model).__name__} was left out by its `exclude_if`, and would "
            "take its default, which is another value"
        )


def apply_note(value: Any, note: Note) -> Any:
    if note.binary and not isinstance(value, BYTES):
        raise ValueError(f"bytes would arrive as base64 text, in a {type(value).__name__}")
    if is_model(value.__class__):
        for name in note.given:
            _require_excluded(value, name)
        value.model_fields_set.difference_update(note.unset)
        value.model_fields_set.update(vars(value).keys() & note.given)
    elif isinstance(value, datetime | time) and not isinstance(value.tzinfo, ZoneInfo):
        zone, offset = value.tzinfo, value.utcoffset()
        if note.zone:
            zone = ZoneInfo(note.zone)
        elif note.label and offset is not None:
            zone = timezone(offset, note.label)
        noted = value.replace(tzinfo=zone, fold=note.fold)
        # A validator may have moved it to another zone.
        return noted if noted.utcoffset() == offset else value
    return value
