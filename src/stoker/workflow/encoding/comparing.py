"""The one comparison: is what was read back the value that was sent?

It walks both together, by exact type and part by part, and leaves `==` to the leaves. Plain JSON
may become its annotated type, and then that type's own validators may change it.
"""

from __future__ import annotations

import asyncio
import typing
from collections import OrderedDict, deque
from collections.abc import Collection, Iterable, Iterator, Mapping
from datetime import datetime, time, timezone
from decimal import Decimal
from enum import Enum, IntFlag, auto
from pathlib import PurePath
from typing import Any
from zoneinfo import ZoneInfo

from msgspec import Raw

from stoker.workflow.encoding import losses, records, shapes
from stoker.workflow.encoding.matching import as_json, origins
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.notes import label_of, parts_of
from stoker.workflow.encoding.records import BYTES, SEQUENCES, SETS
from stoker.workflow.encoding.values import MERGED_KEYS, Owned
from stoker.workflow.encoding.writing import SIMPLE, JsonWriter, is_mere_text, is_same_data, parse
from stoker.workflow.rules import EXACT_RULES, current_rules

_CONTAINERS = (dict, *SEQUENCES, *SETS)
_JSON = SIMPLE | {float}
_KEY = object()
TEXT_FOR_BYTES = "text would be read as base64: encode it to bytes, or annotate `str`"
_ANNOTATE = ". Annotate its own type, or convert it"
_Place = tuple[Any, Any, Any] | None
"""The place of a container, the container as it came back, and the step into it."""


class ValueChanged(Exception):
    """A value did not come back as it was sent. The message says how."""


class Number:
    """A JSON number as it was spelt. One that a `Decimal` is made from is read again as text."""

    __slots__ = ("is_decimal", "quoted", "text")

    def __init__(self, text: str) -> None:
        self.text, self.quoted, self.is_decimal = text, False, False

    def plain(self) -> Any:
        return self.text if self.quoted else Raw(self.text)

    def value(self) -> str | float:
        return self.text if self.is_decimal else float(self.text)


class Terms(IntFlag):
    NONE = 0
    EXACT = auto()
    """The value's validators have already run, so nothing may change."""
    FOREIGN = auto()
    """The value is JSON that a client or a model wrote, so it had no types to lose."""
    PARTIAL = auto()
    """The reader may leave out keys that its type lacks."""
    LOOSE = auto()
    """The value may become whatever its JSON fits, as long as nothing of it is lost."""
    OWN_CODE = auto()
    """The record that holds it may leave some of it out."""
    RULES = auto()
    """Its annotation has rules that may change it, or drop items, but no keys."""
    REPLAYED = auto()
    """Each replay reads it again, so it must not be given a default that could change."""
    GENERIC = auto()
    """Its class's parameters are not known, so their fields need only keep their JSON."""
    SERIALIZED = auto()
    """Its model's own serializer may write it as an equal value, such as 19.9 for 19.90."""


# Operations on a flag are slow, and these are made for every part of a value.
_EXACT, _FOREIGN, _PARTIAL, _LOOSE, _OWN_CODE, _RULES, _REPLAYED, _GENERIC, _SERIALIZED = map(
    int, Terms
)
_VALIDATED = _OWN_CODE | _RULES


class Comparison:
    """`kind` is the annotation, if it may hold a union that Pydantic reads. `loose` has the ids of
    the parts that are `Terms.LOOSE`."""

    def __init__(self, kind: Any = None, loose: Collection[int] = ()) -> None:
        self._kind, self._loose = kind, loose
        self._seen: dict[tuple[int, int], Any] = {}
        self.converted = False
        """Some plain data became another type."""
        self.decimals = False
        """Some number became a `Decimal` that may not be the number as it was spelt."""
        self.doubt = ""
        """Why some plain data may not take the type that it took."""
        self.left_out = ""
        """A field that took a default which is not constant."""
        self.decoded = 0
        """How many texts of foreign JSON were read as base64, outside Pydantic's classes."""
        self.undecoded: set[str] = set()
        """The texts that became their own bytes."""
        self._clear: dict[tuple[int, ...], list[Any]] = {}

    def check(self, sent: Any, back: Any, terms: Terms = Terms.NONE) -> Comparison:
        """Raises `ValueChanged`."""
        try:
            self._walk(sent, back, int(terms), None)
        except RecursionError:
            raise ValueChanged("it is nested too deep to be checked") from None
        except (TypeError, ValueError, AttributeError) as error:  # From a class's own `==`.
            raise ValueChanged(f"it cannot be compared with its copy: {error}") from None
        return self

    def _walk(self, sent: Any, back: Any, terms: int, place: _Place) -> None:
        kind: Any = type(sent)
        if sent is back or (kind in SIMPLE and kind is type(back) and sent == back):
            return
        if id(sent) in self._loose:
            terms = terms & ~_EXACT | _LOOSE
        if kind in _JSON or kind is Number:
            self._scalar(sent, back, terms, place)
        elif isinstance(sent, _CONTAINERS):
            if kind is not type(back) or not is_same_data(sent, back):
                self._container(sent, back, terms, place)
        elif isinstance(sent, Owned):
            if isinstance(sent, asyncio.Future):
                raise ValueChanged(
                    f"{_where(place)} is no field, but holds a future: await that first"
                )
            if not isinstance(back, Owned):
                raise ValueChanged("it holds a chat, which needs the annotation stoker.Chat")
        elif records.generic_origin(kind) is not records.generic_origin(type(back)):
            self._other_type(sent, back, terms, place)
        elif records.field_names(kind) is not None or _is_opaque(kind):
            self._object(sent, back, terms, place)
        elif not _is_same_leaf(sent, back) and not (terms & _SERIALIZED and sent == back):
            if not terms & _VALIDATED:
                raise _another_value(place, sent)
            self._altered(sent, terms, place)

    def _scalar(self, sent: Any, back: Any, terms: int, place: _Place) -> None:
        if type(sent) is Number:
            sent.is_decimal = isinstance(back, Decimal)
            if sent.is_decimal and str(back) != str(Decimal(sent.text)):
                sent.quoted = True
            elif sent.quoted and not isinstance(back, Decimal):
                raise ValueChanged(
                    f"it has {sent.text[:40]}, which would be rounded: send it as text"
                )
            return
        if type(sent) is int and type(back) is float and sent == back and self._kind is None:
            self.converted = True
            return
        if type(sent) is type(back):
            if repr(sent) != repr(back) if type(sent) is float else sent != back:
                self._altered(sent, terms, place)
            return
        if records.is_root_model(type(back)):
            self._become(sent, back, terms, place)
            return self._walk(sent, back.root, terms & ~_EXACT, (place, back, "root"))
        if type(sent) is int and type(back) is float and sent != back:
            rounded = float(Decimal(sent))
            # JavaScript writes a large float as its shortest digits followed by zeros.
            if back == rounded and not (terms & _FOREIGN and Decimal(repr(rounded)) == sent):
                raise ValueChanged(f"a float would round {sent}, so it would come back as {back}")
        if type(sent) is str and isinstance(back, BYTES):
            self._note_bytes(sent, back, terms, place)
        elif type(sent) is str:
            _refuse_loss(losses.lost_from_text(sent, back))
        self.decimals |= type(sent) is float and isinstance(back, Decimal)
        self._become(sent, back, terms, place)
        if terms & _EXACT and not _may_mean(sent, back):
            raise _another_value(place, sent)

    def _altered(self, sent: Any, terms: int, place: _Place) -> None:
        if terms & _EXACT:
            raise _another_value(place, sent)
        self.converted = True

    def _become(self, sent: Any, back: Any, terms: int, place: _Place) -> None:
        """Plain data takes its annotated type, unless it already has one that is allowed."""
        self.converted = True
        if self._kind is None or len(kinds := self._kinds(place)) < 2:
            return
        if type(sent) is dict and records.field_names(type(back)) is not None:
            self.doubt = self.doubt or shapes.why_either(kinds, sent, type(back))
        if terms & _FOREIGN:
            return
        if any(_admits(each, sent) for each in kinds):
            raise _another_type(sent, back, place, ", since its union allows both")
        if (key := (id(type(sent)), *map(id, kinds))) not in self._clear:
            self._clear[key] = kinds
            self.doubt = self.doubt or shapes.why_alike(kinds, type(sent))

    def _note_bytes(self, text: str, back: Any, terms: int, place: _Place) -> None:
        if text and back == text.encode():
            self.undecoded.add(text)
        elif _is_in_model(place):
            pass  # It has its own rules for bytes, which hold for Python's text too.
        elif terms & _FOREIGN:
            self.decoded += 1
        else:
            self.doubt = TEXT_FOR_BYTES

    def _note_defaults(self, record: Any, given: Iterable[str]) -> None:
        changing = shapes.changing_defaults(record.__class__)
        if names := changing and changing.difference(
            given, getattr(record, "model_fields_set", ())
        ):
            self.left_out = f"`{min(names)}` of a {type(record).__name__}"

    def _is_member(self, sent: Any, place: _Place) -> bool:
        kinds = [] if self._kind is None else self._kinds(place)
        return len(kinds) > 1 and any(_admits(each, sent) for each in kinds)

    def _kinds(self, place: _Place) -> list[Any]:
        if place is None:
            return list(records.members_of(self._kind))
        outer, back, step = place
        kinds = (inner for kind in self._kinds(outer) for inner in _inner_kinds(kind, back, step))
        return [member for kind in kinds for member in records.members_of(kind)]

    def _other_type(self, sent: Any, back: Any, terms: int, place: _Place) -> None:
        if isinstance(sent, Raw):
            return self._walk(parse(bytes(sent)), back, terms | _FOREIGN, place)
        if is_mere_text(sent):
            return self._walk(str.__str__(sent), back, terms, place)
        holder = type(place[1]) if place else object
        if isinstance(sent, Enum) and records.pydantic_config(holder).get("use_enum_values"):
            return self._walk(sent.value, back, terms, place)
        for family in (BYTES, PurePath):
            if isinstance(sent, family) and isinstance(back, family) and sent == back:
                return None
        if not terms & _LOOSE or self._is_member(sent, place):
            raise _another_type(sent, back, place)
        if sorted(_bytes_in(sent)) != sorted(_bytes_in(back)):
            raise ValueChanged("its bytes would come back as text, or as other bytes")
        plain = parse(JsonWriter().write(sent, "it"))
        return self._walk(plain, back, terms & ~_EXACT | _FOREIGN, place)

    def _object(self, sent: Any, back: Any, terms: int, place: _Place) -> None:
        if (id(sent), id(back)) in self._seen or (callable(sent) and not records.fields_of(sent)):
            return
        if isinstance(sent, Enum):
            raise _another_value(place, sent)
        if not (records.keeps_all_in_dict(type(sent)) and is_same_data(vars(sent), vars(back))):
            had, has = records.attributes_of(sent), records.attributes_of(back)
            self._seen[id(sent), id(back)] = sent, back
            left_out = records.open_fields(type(sent)) if terms & _GENERIC else frozenset()
            terms = terms & ~_GENERIC | (_SERIALIZED if records.has_serializers(type(sent)) else 0)
            for name in had | has:
                if name in left_out and as_json(had.get(name)) == as_json(has.get(name)):
                    continue
                if name not in has and records.is_a_librarys_note(type(sent), name):
                    continue
                if name not in has or name not in had:
                    raise _another_value((place, back, name), sent)
                if not _is_same_scalar(had[name], has[name]):
                    self._walk(had[name], has[name], terms | _EXACT, (place, back, name))
        if is_model(sent.__class__):
            _require_same_unset(sent, back)

    def _container(self, sent: Any, back: Any, terms: int, place: _Place) -> None:
        kind = type(sent)
        if kind is not type(back):
            if isinstance(back, Raw):
                return None
            if not _is_mere_container(sent, back):
                return self._other_type(sent, back, terms, place)
            if kind in (list, tuple, dict):
                self._become(sent, back, terms, place)
        if records.is_root_model(type(back)):
            return self._walk(sent, back.root, terms & ~_EXACT, (place, back, "root"))
        if isinstance(sent, dict) and isinstance(back, dict):
            return self._dict(sent, back, terms, place)
        if isinstance(sent, dict) and records.field_names(type(back)) is not None:
            return self._record(sent, back, terms, place)
        if getattr(getattr(back, "__struct_config__", None), "array_like", False):
            tagged = back.__struct_config__.tag is not None
            self._note_defaults(back, back.__struct_fields__[: len(sent) - tagged])
            sent, back = list(sent)[tagged:], list(records.fields_of(back).values())
            terms &= ~_EXACT
        if isinstance(sent, dict) or not isinstance(back, SEQUENCES + SETS):
            return self._altered(sent, terms, place)
        return self._items(sent, back, terms, place)

    def _items(self, sent: Any, back: Any, terms: int, place: _Place) -> None:
        if isinstance(sent, deque) and sent.maxlen != back.maxlen:
            raise ValueChanged("a deque would come back without its `maxlen`")
        ours, theirs = list(sent), back
        if isinstance(back, SETS):
            ours, theirs = _pair_sets(sent, back)
            if len(ours) > len(theirs) and not terms & _VALIDATED:
                raise ValueChanged("two items of a set would become one")
        if len(ours) != len(theirs):
            if len(ours) > len(theirs) and not terms & (_EXACT | _PARTIAL | _VALIDATED):
                raise ValueChanged(f"{len(ours)} items would come back as {len(theirs)}")
            self._altered(sent, terms, place)
        sources: Iterable[int | None] = range(len(ours) if len(ours) == len(theirs) else 0)
        if terms & _VALIDATED and not terms & _EXACT:
            found = _origins(ours, theirs)
            if found and found != [*sources] and (None not in found or not sources):
                sources, self.converted = found, True
        for position, (source, other) in enumerate(zip(sources, theirs, strict=False)):
            if source is not None and not _is_same_scalar(one := ours[source], other):
                self._walk(one, other, terms, (place, back, position))

    def _dict(self, sent: Any, back: Any, terms: int, place: _Place) -> None:
        _refuse_loss(losses.lost_from_dict(sent, back))
        by_name = all(type(key) is str for key in (*sent, *back))
        if by_name and (len(sent) != len(back) or sent.keys() == back.keys()):
            if isinstance(sent, OrderedDict) and [*sent] != [*back] and len(sent) == len(back):
                raise ValueChanged("an OrderedDict would come back in another order")
            if len(sent) != len(back):
                self._altered(sent, terms, place)
            for key, item in sent.items():
                if key in back:
                    self._walk(item, back[key], terms, (place, back, key))
                elif not terms & (_PARTIAL | _OWN_CODE):
                    raise ValueChanged(f"its type has no key {key[:80]!r}, which would be lost")
        elif len(sent) > len(back):
            raise ValueChanged(f"{MERGED_KEYS}, or the same key once read")
        elif len(sent) < len(back):
            self._altered(sent, terms, place)
        else:
            for (key, item), (new_key, new_item) in zip(sent.items(), back.items(), strict=True):
                if type(key) is not str and type(new_key) is str and not terms & _LOOSE:
                    raise ValueChanged(f"the key {key!r} would come back as a string")
                self._walk(_as_read(key, new_key), new_key, terms, (place, back, _KEY))
                self._walk(item, new_item, terms, (place, back, new_key))

    def _record(self, sent: dict[Any, Any], back: Any, terms: int, place: _Place) -> None:
        """A dict has become a record."""
        kind = type(back)
        read, names, has = (
            records.keys_read(kind),
            records.json_names(kind),
            records.fields_of(back),
        )
        ignored = _ignored_keys(sent, back)
        if not ignored and (read is None or read.issuperset(sent)) and is_same_data(sent, has):
            return
        self._note_defaults(back, (names.get(key, key) for key in sent if key not in ignored))
        inner = terms & ~(_EXACT | _VALIDATED) | (_OWN_CODE if records.runs_own_code(kind) else 0)
        inner |= _terms_of_fields(kind)
        for key, item in sent.items():
            if key in ignored:
                _require_same_default(back, key, item)
            elif read is not None and key not in read:
                if not terms & _PARTIAL and not _writes(back, key, item):
                    raise ValueChanged(f"a {kind.__name__} has no field {str(key)[:80]!r}")
            elif (name := names.get(key, key)) in has and not _is_same_scalar(item, has[name]):
                self._walk(item, has[name], inner, (place, back, name))


def _refuse_loss(lost: str) -> None:
    if lost and current_rules() >= EXACT_RULES:
        raise ValueChanged(lost)


def _is_in_model(place: _Place) -> bool:
    while place is not None:
        place, holder, _ = place
        if records.is_pydantic(type(holder)) and not records.needs_base64(type(holder)):
            return True
    return False


def _ignored_keys(sent: dict[Any, Any], record: Any) -> Collection[str]:
    """The keys that name a field which has taken its default, since it is read by its alias."""
    if not (unread := records.unread_names(kind := type(record))):
        return unread
    given = getattr(record, "model_fields_set", ()) if records.reads_keys_itself(kind) else ()
    named = unread.intersection(sent).difference(given)
    return [name for name in named if sent.keys().isdisjoint(records.read_from(kind)[name])]


def _require_same_default(record: Any, name: str, item: Any) -> None:
    """Nothing is lost with a key that says what its field holds anyway."""
    plain = as_json(records.copied(item, lambda p: float(p.text) if type(p) is Number else p))
    if plain != as_json(getattr(record, name, None)):
        raise ValueChanged(
            f"`{name}` of a {type(record).__name__} is read only by its alias, "
            "and would take its default: use the alias as its key"
        )


def _writes(record: Any, key: Any, item: Any) -> bool:
    """Whether its serializer adds just that key and value, so that nothing is lost with them."""
    written = as_json(record) if records.has_serializers(type(record)) else None
    return type(written) is dict and key in written and is_same_data(written[key], item)


def terms_of_rules(kind: Any) -> Terms:
    """A validator may drop a dict's keys, unless something else within `kind` could lose them."""
    return (
        Terms.RULES if any(map(_may_lose_keys, records.all_types_within(kind))) else Terms.OWN_CODE
    )


def _may_lose_keys(kind: Any) -> bool:
    origin, args = records.class_of(kind), typing.get_args(kind)
    if not isinstance(origin, type):
        return False
    if issubclass(origin, Mapping) and args and records.has_changing_rules(args[0]):
        return True
    return records.is_typed_dict(origin) or records.changes_text(origin)


@records.cached_by_type
def _terms_of_fields(kind: type) -> int:
    return int(terms_of_rules(kind)) if records.has_changing_fields(kind) else 0


def _is_same_scalar(one: Any, other: Any) -> bool:
    """A quick test for most parts. It leaves out 0, since -0.0 equals it."""
    return type(one) in _JSON and type(one) is type(other) and one == other and one != 0


def _require_same_unset(sent: Any, back: Any) -> None:
    before, after = {*records.unset_fields(sent)}, {*records.unset_fields(back)}
    if before - after:
        raise ValueChanged(f"the unset fields of a {type(sent).__name__} would come back as set")
    if lost := after - before:
        raise ValueChanged(
            f"`{min(lost)}` of a {type(sent).__name__} would come back unset, since a serializer "
            "or a validator leaves it out"
        )


def _origins(sent: Any, back: Any) -> list[int | None]:
    """Where a validator has taken each item from. Empty for scalars, which have nothing to lose."""
    if all(type(item) in _JSON or type(item) is Number for item in sent):
        return []
    return origins([as_json(_unnumbered(item)) for item in sent], [*map(as_json, back)])


def _as_read(key: Any, new_key: Any) -> Any:
    """JSON's keys are text, so an integer that a float would round is too."""
    is_integer = type(key) is str and type(new_key) is float and key.removeprefix("-").isdecimal()
    return int(key) if is_integer else key


def _pair_sets(sent: Any, back: Any) -> tuple[list[Any], list[Any]]:
    """List two sets' items in matching orders, without the repeats that a list may have."""
    ours: Iterable[Any] = sent
    if len(kinds := {*map(type, sent), *map(type, back)}) == 1 and kinds <= {str, int, float}:
        return sorted(set(sent)), sorted(back)
    if not isinstance(sent, SETS):
        ours = {repr(_unnumbered(item)): item for item in sent}.values()
    return sorted(ours, key=_set_order), sorted(back, key=_set_order)


def _unnumbered(item: Any) -> Any:
    if isinstance(item, dict):
        return {key: _unnumbered(each) for key, each in item.items()}
    if type(item) is list:
        return list(map(_unnumbered, item))
    return Decimal(item.text) if type(item) is Number else item


def _set_order(item: Any) -> tuple[Any, ...]:
    """The same for plain data and for what it becomes, as far as that can be."""
    item = _unnumbered(item)
    if type(item) in (int, float, Decimal) and item == item:
        return 0, item
    try:
        return 1, JsonWriter().write(item, "it")
    except Exception:
        return 2, repr(item)


def _is_mere_container(sent: Any, back: Any) -> bool:
    """Whether it may come back as another container. Its items are compared later."""
    if type(sent) in (list, tuple, dict):
        return True
    if isinstance(sent, SETS):
        return isinstance(back, SETS)
    if isinstance(sent, tuple | deque):
        return False
    return not getattr(sent, "__dict__", None)


def _may_mean(sent: Any, back: Any) -> bool:
    """Whether a scalar that a record was given could be another spelling of `back`."""
    if isinstance(back, Enum):
        return bool(back.value == sent)
    if type(back) in _JSON:
        return bool(sent == back) and bool not in (type(sent), type(back))
    if isinstance(back, Decimal) and type(sent) is not bool:
        return type(sent) is str or (sent is not None and Decimal(str(sent)) == back)
    return sent is not None and not isinstance(back, _CONTAINERS)


def _is_same_leaf(sent: Any, back: Any) -> bool:
    if isinstance(sent, Decimal):
        return str(sent) == str(back)
    if isinstance(sent, datetime | time):
        if sent.replace(tzinfo=None) != back.replace(tzinfo=None):
            return False
        if sent.utcoffset() != back.utcoffset() or (sent.tzinfo is None) != (back.tzinfo is None):
            return False
        return (_zone(sent), sent.fold) == (_zone(back), back.fold)
    if callable(sent):
        return True
    equal = sent == back
    return bool(equal.all() if hasattr(equal, "all") else equal)


def _zone(value: datetime | time) -> Any:
    """What there is to a time zone besides its offset now."""
    zone = value.tzinfo
    if isinstance(zone, timezone):
        return label_of(zone)
    return zone.key if isinstance(zone, ZoneInfo) else ""


def _bytes_in(value: Any) -> Iterator[bytes]:
    if isinstance(value, BYTES):
        yield bytes(value)
    elif type(value) not in _JSON:
        for part in parts_of(value).values():
            yield from _bytes_in(part)


def _admits(kind: Any, value: Any) -> bool:
    origin = records.class_of(kind)
    if origin is typing.Literal:
        return any(type(each) is type(value) and each == value for each in typing.get_args(kind))
    if records.is_typed_dict(origin):
        return type(value) is dict and origin.__required_keys__ <= value.keys()
    if origin is Any or not isinstance(origin, type):
        return type(value) in _JSON | {list, dict} and origin is Any
    is_abstract = origin.__module__ == "collections.abc"
    return isinstance(value, origin) if is_abstract else type(value) is origin


def _inner_kinds(kind: Any, back: Any, step: Any) -> list[Any]:
    """What a member of a union says of one part of `back`."""
    origin, args = records.class_of(kind), typing.get_args(kind)
    if records.is_typed_dict(origin):
        return [records.field_types(kind).get(step)] if isinstance(back, dict) else []
    if origin is Any or not isinstance(origin, type) or not isinstance(back, origin):
        return []
    if types := records.field_types(kind):
        return [[*types.values()][step] if isinstance(step, int) else types.get(step)]
    if isinstance(back, dict):
        return list(args[:1] if step is _KEY else args[1:])
    return list(args[step : step + 1] if origin is tuple and ... not in args else args[:1])


def _where(place: _Place) -> str:
    while place is not None:
        place, back, step = place
        if not isinstance(back, _CONTAINERS):
            return f"`{step}` of a {type(back).__name__}"
    return ""


def _another_value(place: _Place, sent: Any) -> ValueChanged:
    where = _where(place) or f"a {type(sent).__name__}"
    return ValueChanged(
        f"{where} would come back with another value. Keep it in a field that is written and read "
        "unchanged, or send plain data"
    )


def _another_type(sent: Any, back: Any, place: _Place, why: str = _ANNOTATE) -> ValueChanged:
    where = f"in {where}, " if (where := _where(place)) else ""
    names = type(sent).__name__, type(back).__name__
    return ValueChanged(f"{where}a {names[0]} would come back as a {names[1]}{why}")


def _is_opaque(kind: Any) -> bool:
    return bool(kind.__eq__ is object.__eq__)
