"""A value from or for a client must not arrive as another member of a union with the same JSON.

Its writer counts the parts of each class at each place, and its reader counts them again once it
has the value. Counts hold although a validator sorts a list, and a long list needs just one.
"""

from __future__ import annotations

import typing
from collections import Counter
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import suppress
from enum import Enum
from functools import cache, partial
from typing import Any

import msgspec
from msgspec import structs

from stoker.workflow.encoding import records
from stoker.workflow.encoding.notes import Note, parts_of
from stoker.workflow.encoding.reading import Manner, Reader
from stoker.workflow.encoding.writing import SIMPLE, parse

_Place = tuple[str, ...]
_Found = tuple[_Place, type, bool]
"""With whether it is a dict's key."""
_Trail = tuple[Any, type, str] | None
"""The trail of a part's holder, the holder's class, and the step into it."""
_EACH = "*"
_ROOT = "root"
_SCALARS = SIMPLE | {float}
_PLACES_MAX = 1000
_PLACE_CHARS_MAX = 1 << 14
"""Each note repeats the keys that lead to its place, and a dict's keys may be long."""
_LIBRARIES = frozenset({"builtins", "collections", "typing", "enum", "abc", "msgspec", "pydantic"})


def count_classes(value: Any, data: bytes) -> list[Note]:
    """`data` is the value's JSON, without notes."""
    return _as_notes(_Census(value, data).counts, lambda kind: True)


def count_records(value: Any, data: bytes) -> list[Note]:
    """For an event or a result, whose dates and the like a client may read as plain text. Enums are
    kept apart, so that many of them do not make the places of its records less exact."""
    counts = _Census(value, data).counts
    return _as_notes(counts, records.is_untagged) + _as_notes(counts, _is_enum)


def _is_enum(kind: type) -> bool:
    return issubclass(kind, Enum)


def _as_notes(found: Counter[_Found], wanted: Callable[[type], bool]) -> list[Note]:
    counts = Counter({each: count for each, count in found.items() if wanted(each[1])})
    chars = sum(len(step) for at, _, _ in counts for step in at)
    if len(counts) > _PLACES_MAX or chars > _PLACE_CHARS_MAX:
        counts = Counter(((_EACH,) * len(at), kind, key) for at, kind, key in counts.elements())
    return [
        Note(at, kinds=_lineage(kind), count=n, key=key) for (at, kind, key), n in counts.items()
    ]


class _Census:
    def __init__(self, value: Any, data: bytes) -> None:
        self.counts: Counter[_Found] = Counter()
        self._plain = cache(partial(parse, data))
        self._walk(value, (), None, (), hidden=False)

    def _walk(
        self, value: Any, at: _Place, trail: _Trail, above: tuple[int, ...], hidden: bool
    ) -> None:
        """With `hidden`, a serializer above it may keep a dict's keys out of the JSON."""
        if _lineage(kind := type(value)):
            self.counts[at, kind, False] += 1
        if isinstance(value, Enum) or not (parts := parts_of(value)):
            return
        hidden, above = hidden or records.has_serializers(kind), (*above, id(value))
        named: Container[str] = () if isinstance(value, records.SEQUENCES + records.SETS) else parts
        if isinstance(value, dict):
            for key in value:
                if isinstance(key, Enum):
                    self.counts[(*at, _EACH), type(key), True] += 1
            if hidden:
                named = shown if type(shown := _json_at(self._plain(), trail)) is dict else ()
        keys = records.written_keys(kind)
        for step, part in parts.items():
            if type(part) not in _SCALARS and id(part) not in above:
                place = (*at, keys.get(step, step) if step in named else _EACH)
                self._walk(part, place, (trail, kind, step), above, hidden)


def _json_at(plain: Any, trail: _Trail) -> Any:
    """None if a serializer has moved it, or left it out."""
    if trail is None:
        return plain
    outer, holder, step = trail
    plain = _json_at(plain, outer)
    if records.is_root_model(holder):
        return plain
    if type(plain) is list:
        return plain[int(step)] if step.isdecimal() and int(step) < len(plain) else None
    return plain.get(records.written_keys(holder).get(step, step)) if type(plain) is dict else None


@records.remembered
def _lineage(kind: type) -> list[str]:
    """Its name, and those of its bases that an app could have put in a union."""
    own = (each for each in kind.__mro__ if each.__module__.partition(".")[0] not in _LIBRARIES)
    return [_name(each) for each in own]


def _name(kind: type) -> str:
    return f"{kind.__module__}:{kind.__qualname__}"


class _Parts:
    """Finds the parts of a value and of its JSON. Each key of a dict may have a note, so a dict is
    listed once for them all."""

    def __init__(self, data: bytes) -> None:
        self.plain = cache(partial(parse, data))
        self._dicts: dict[int, tuple[Any, dict[str, Any]]] = {}

    def of(self, value: Any) -> dict[str, Any]:
        if not isinstance(value, dict):
            return parts_of(value)
        if id(value) not in self._dicts:
            self._dicts[id(value)] = value, parts_of(value)  # Holding it keeps its id its own.
        return self._dicts[id(value)][1]


def require_same_members(
    kind: Any, value: Any, data: bytes, notes: list[Note], outward: bool = False
) -> None:
    """`value` is what `data` was read as. If it is `outward`, an enum may become plain data."""
    parts = _Parts(data)
    for note in notes:
        _require_members(kind, value, parts, note, outward, flat=False)
        if _ROOT in note.at or _has_root_model(kind):
            bare = structs.replace(note, at=tuple(step for step in note.at if step != _ROOT))
            is_member = _meant(_members_at(kind, bare, flat=True), note.kinds) is not None
            if is_member and not any(
                _has_part_named_root(x, note, parts) for x in (value, parts.plain())
            ):
                _require_members(kind, value, parts, bare, outward, flat=True)


def _has_part_named_root(value: Any, note: Note, parts: _Parts) -> bool:
    """Whether a step of the note may be a field or a key, and not into the writer's `RootModel`."""
    at: _Place = ()
    for step in note.at:
        if step != _ROOT:
            at += (step,)
        elif _parts_at(value, Note((*at, step)), parts, flat=True):
            return True
    return False


@records.remembered
def _has_root_model(kind: Any) -> bool:
    return any(map(_is_root_model, records.all_types_within(kind)))


def _is_root_model(kind: Any) -> bool:
    return isinstance(kind, type) and records.is_root_model(kind)


def _require_members(
    kind: Any, value: Any, parts: _Parts, note: Note, outward: bool, flat: bool
) -> None:
    """If `flat`, a `RootModel` stands for its root, as in JSON, since only one side may have it."""
    members = _members_at(kind, note, flat)
    if (meant := _meant(members, note.kinds)) is None:
        return
    arrived = _parts_at(value, note, parts, flat)
    wrong = {got for got in set(map(type, arrived)) if _meant(members, _lineage(got)) is not meant}
    others = [each for each in arrived if type(each) in wrong]
    if is_events_enum := outward and _is_enum(meant):
        if not (wrong := set(filter(_lineage, wrong))):
            return
        spellings = {each.value for each in meant if type(each.value) in _SCALARS}  # type: ignore[attr-defined]
        others = [each for each in others if type(each) not in _SCALARS or each not in spellings]
    if (kept := len(arrived) - len(others)) >= note.count:
        return
    sent = _parts_at(parts.plain(), note, parts, flat)
    if len(others) <= max(len(sent) - note.count, 0):
        return
    is_base = _meant([meant], note.kinds[:1]) is None
    if is_base and all(_has_own_tag(got, meant) for got in wrong):
        return  # The reader has its own name for a subclass.
    if sent and (is_events_enum or all(_keeps_tag(got, meant) for got in wrong)):
        # The reader's class of that name may be another version, which its tags have passed over.
        reader = Reader(dict[meant, None] if note.key else meant)  # type: ignore[valid-type]
        if sum(_fits(reader, {part: None} if note.key else part) for part in sent) <= kept:
            return
    got = next(type(each) for each in others if type(each) in wrong)
    advice = "other values" if _is_enum(meant) else "a `Literal` tag"
    raise ValueError(
        f"a {meant.__qualname__} would arrive as a {got.__qualname__}, since its "
        f"JSON fits both: give each member of the union {advice}"
    )


def _has_own_tag(kind: type, other: type) -> bool:
    """Whether a field of both is a `Literal` in the first, and not the same in the other."""
    theirs = records.field_types(other)
    return any(
        typing.get_origin(hint) is typing.Literal and theirs.get(name, hint) != hint
        for name, hint in records.field_types(kind).items()
    )


def _keeps_tag(got: type, meant: type) -> bool:
    return got is dict or _has_own_tag(meant, got) or _has_own_tag(got, meant)


def _fits(reader: Reader, plain: Any) -> bool:
    with suppress(ValueError):
        reader.read(msgspec.json.encode(plain), Manner(sealed=True))
        return True
    return False


def _meant(members: list[type], lineage: list[str]) -> type | None:
    """A client may have the app's classes in a module of another name."""
    for name in lineage:
        alike = [each for each in members if each.__qualname__ == name.partition(":")[2]]
        alike = [each for each in alike if _name(each) == name] or alike
        if len(set(alike)) == 1:
            return alike[0]
    return None


def _members_at(kind: Any, note: Note, flat: bool) -> list[type]:
    """The classes that the annotation allows there, if a union on the way gives it a choice."""
    kinds, has_choice = [kind], False
    for n, step in enumerate((None, *note.at)):
        if step is not None:
            key = note.key and n == len(note.at)
            kinds = [inner for each in kinds for inner in _kinds_below(each, step, key)]
        unions = [list(_members(each, flat)) for each in {id(k): k for k in kinds}.values()]
        has_choice |= any(len(union) > 1 for union in unions)
        kinds = [member for union in unions for member in union]
    classes = (typing.get_origin(each) or each for each in kinds if has_choice)
    return [c for c in classes if isinstance(c, type) and not records.is_typed_dict(c)]


def _members(kind: Any, flat: bool = False, within: tuple[type, ...] = ()) -> Iterator[Any]:
    for each in records.members_of(kind):
        if flat and _is_root_model(each):
            if each not in within:
                yield from _members(records.field_types(each)[_ROOT], flat, (*within, each))
        elif each is not type(None):
            yield each


def _kinds_below(kind: Any, step: str, key: bool) -> list[Any]:
    origin, args = typing.get_origin(kind) or kind, typing.get_args(kind)
    if not isinstance(origin, type):
        return []
    with suppress(NameError):  # Pydantic can resolve names that `typing` cannot.
        if fields := records.field_types(kind):
            if records.is_root_model(origin) and step != _ROOT:
                roots = _members(fields[_ROOT])
                return [inner for each in roots for inner in _kinds_below(each, step, key)]
            return [] if key else _pick(fields, origin, step)
    if issubclass(origin, Mapping):
        return list(args[:1] if key else args[1:])
    return [] if key else list(args)


def _parts_at(value: Any, note: Note, parts: _Parts, flat: bool) -> list[Any]:
    found = [_root_of(value) if flat else value]
    for n, step in enumerate(note.at, 1):
        if step != _ROOT:
            found = [each.root if records.is_root_model(type(each)) else each for each in found]
        if note.key and n == len(note.at):
            found = [key for each in found if isinstance(each, dict) for key in each]
        else:
            found = [part for each in found for part in _pick(parts.of(each), type(each), step)]
        found = [*map(_root_of, found)] if flat else found
    return found


def _root_of(value: Any) -> Any:
    return _root_of(value.root) if records.is_root_model(type(value)) else value


def _pick(parts: dict[str, Any], holder: type, step: str) -> list[Any]:
    if step == _EACH:
        return list(parts.values())
    name = step if step in parts else records.json_names(holder).get(step, step)
    return [parts[name]] if name in parts else []
