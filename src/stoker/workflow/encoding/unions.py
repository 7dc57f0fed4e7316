"""A value from or for a client must not arrive as another member of a union with the same JSON.

Its writer counts the parts of each class at each place, and its reader counts them again once it
has the value. Counts hold although a validator sorts a list, and a long list needs just one.
"""

from __future__ import annotations

import typing
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import msgspec

from stoker.workflow.encoding import records
from stoker.workflow.encoding.notes import Note, parts_of
from stoker.workflow.encoding.reading import Manner, Reader
from stoker.workflow.encoding.writing import SIMPLE, parse

_Place = tuple[str, ...]
_EACH = "*"
_PLACES_MAX = 1000
_PLACE_CHARS_MAX = 1 << 14
"""Each note repeats the keys that lead to its place, and a dict's keys may be long."""
_LIBRARIES = frozenset({"builtins", "collections", "typing", "enum", "abc", "msgspec", "pydantic"})


def count_classes(value: Any) -> list[Note]:
    return _as_notes(Counter(_classes_in(value, (), ())))


def count_records(value: Any) -> list[Note]:
    """For an event or a result, whose dates, enums and the like a client may read as plain text."""
    found = _classes_in(value, (), ())
    return _as_notes(Counter((at, kind) for at, kind in found if records.is_untagged(kind)))


def _as_notes(counts: Counter[tuple[_Place, type]]) -> list[Note]:
    chars = sum(len(step) for at, _ in counts for step in at)
    if len(counts) > _PLACES_MAX or chars > _PLACE_CHARS_MAX:
        counts = Counter(((_EACH,) * len(at), kind) for at, kind in counts.elements())
    return [Note(at, kinds=_lineage(kind), count=count) for (at, kind), count in counts.items()]


def _classes_in(
    value: Any, at: _Place, above: tuple[int, ...], hidden: bool = False
) -> Iterator[tuple[_Place, type]]:
    """With `hidden`, a serializer above it may keep a dict's keys out of the JSON."""
    if _lineage(type(value)):
        yield at, type(value)
    hidden, above = hidden or records.has_serializers(type(value)), (*above, id(value))
    is_list = isinstance(value, records.SEQUENCES + records.SETS)
    is_list = is_list or (hidden and isinstance(value, dict))
    for step, part in parts_of(value).items():
        if type(part) not in SIMPLE and id(part) not in above:
            yield from _classes_in(part, (*at, _EACH if is_list else step), above, hidden)


@records.remembered
def _lineage(kind: type) -> list[str]:
    """Its name, and those of its bases that an app could have put in a union."""
    own = (each for each in kind.__mro__ if each.__module__.partition(".")[0] not in _LIBRARIES)
    return [_name(each) for each in own]


def _name(kind: type) -> str:
    return f"{kind.__module__}:{kind.__qualname__}"


def require_same_members(kind: Any, value: Any, data: bytes, note: Note) -> None:
    """`value` is what `data` was read as."""
    members = _members_at(kind, note.at)
    if (meant := _meant(members, note.kinds)) is None:
        return
    arrived = _parts_at(value, note.at)
    wrong = {got for got in set(map(type, arrived)) if _meant(members, _lineage(got)) is not meant}
    others = [each for each in arrived if type(each) in wrong]
    if (kept := len(arrived) - len(others)) >= note.count:
        return
    sent = _parts_at(parse(data), note.at)
    if len(others) <= max(len(sent) - note.count, 0):
        return
    is_base = _meant([meant], note.kinds[:1]) is None
    if is_base and all(_has_own_tag(got, meant) for got in wrong):
        return  # The reader has its own name for a subclass.
    if sent and all(_keeps_tag(got, meant) for got in wrong):
        # The reader's class of that name may be another version, which its tags have passed over.
        reader = Reader(meant)
        if sum(_fits(reader, part) for part in sent) <= kept:
            return
    raise ValueError(
        f"a {meant.__qualname__} would arrive as a {type(others[0]).__qualname__}, since its "
        "JSON fits both: give each member of the union a `Literal` tag"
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


def _members_at(kind: Any, at: _Place) -> list[type]:
    """The classes that the annotation allows there, if a union on the way gives it a choice."""
    kinds, has_choice = [kind], False
    for step in (None, *at):
        if step is not None:
            kinds = [inner for each in kinds for inner in _kinds_below(each, step)]
        unions = [list(_members(each)) for each in {id(each): each for each in kinds}.values()]
        has_choice |= any(len(union) > 1 for union in unions)
        kinds = [member for union in unions for member in union]
    classes = (typing.get_origin(each) or each for each in kinds if has_choice)
    return [c for c in classes if isinstance(c, type) and not records.is_typed_dict(c)]


def _members(kind: Any) -> Iterator[Any]:
    return (each for each in records.members_of(kind) if each is not type(None))


def _kinds_below(kind: Any, step: str) -> list[Any]:
    origin, args = typing.get_origin(kind) or kind, typing.get_args(kind)
    if not isinstance(origin, type):
        return []
    with suppress(NameError):  # Pydantic can resolve names that `typing` cannot.
        if fields := records.field_types(kind):
            if records.is_root_model(origin) and step != "root":
                return [k for each in _members(fields["root"]) for k in _kinds_below(each, step)]
            return _pick(fields, origin, step)
    return list(args[1:] if issubclass(origin, Mapping) else args)


def _parts_at(value: Any, at: _Place) -> list[Any]:
    found = [value]
    for step in at:
        if step != "root":
            found = [each.root if records.is_root_model(type(each)) else each for each in found]
        found = [part for each in found for part in _pick(parts_of(each), type(each), step)]
    return found


def _pick(parts: dict[str, Any], holder: type, step: str) -> list[Any]:
    if step == _EACH:
        return list(parts.values())
    name = step if step in parts else records.json_names(holder).get(step, step)
    return [parts[name]] if name in parts else []
