"""One annotated type, from loop rules 3 on: whatever is written is read back and compared."""

from __future__ import annotations

import gc
from collections.abc import Callable, Collection
from contextlib import suppress
from enum import Enum, auto
from functools import cached_property, lru_cache, partial
from typing import Any, NoReturn

import msgspec

from stoker.errors import BadRequest, StokerError
from stoker.protocol.outputs import ENVELOPE_OPENING
from stoker.workflow.calls import Parked
from stoker.workflow.encoding import differences, records, shapes, values
from stoker.workflow.encoding.comparing import (
    TEXT_FOR_BYTES,
    Comparison,
    Number,
    Terms,
    ValueChanged,
    terms_of_rules,
)
from stoker.workflow.encoding.digits import with_long_numbers
from stoker.workflow.encoding.holes import Gap, defer, encode_future, is_chat, once, outcome
from stoker.workflow.encoding.key_order import declared_orders, restore_order
from stoker.workflow.encoding.matching import may_move_items
from stoker.workflow.encoding.note_paths import aliases_within, find
from stoker.workflow.encoding.notes import (
    Note,
    NoteTaker,
    apply_notes,
    apply_unset,
    as_output,
    close_envelope,
    has_noted_sets,
    open_envelope,
    unwrap,
    without_overruled,
    wrap,
)
from stoker.workflow.encoding.reading import JsonReader, ReadMode
from stoker.workflow.encoding.simple import simple_type, spell, write_unannotated
from stoker.workflow.encoding.splicing import split
from stoker.workflow.encoding.state_digest import state_digest
from stoker.workflow.encoding.values import LARGE_BYTES, Owned, check_size, uncollected
from stoker.workflow.encoding.verdicts import (
    Reading,
    Source,
    as_accepted,
    as_at_first,
    has_refusals,
    judged,
    require_whole,
)
from stoker.workflow.encoding.writing import (
    SIMPLE,
    JsonWriter,
    check_depth,
    is_same_data,
    is_spelt_as,
    is_written_as,
    parse,
    refuse_iterators,
)
from stoker.workflow.encoding.zones import read_with_zones
from stoker.workflow.rules import CONTRACT_RULES, EXACT_RULES, current_rules, refuse

_IMMUTABLE = SIMPLE | {float, bytes}
_ITEMS = list, list[Any], list[dict], list[dict[str, Any]]  # type: ignore[type-arg]
_AS_ANY = [each for items in _ITEMS for each in (items, items | None)]
"""These change no JSON that they take. A framework's history has one, and may be very long."""
_LITERAL = Note(literal=True)
_encode = msgspec.json.Encoder().encode


class _Use(Enum):
    ARGUMENT = auto()
    REPLAYED = auto()
    """An agent's argument, which each replay reads again."""
    RESULT = auto()
    OUTPUT = auto()
    """A session's result."""


_ARGUMENT, _REPLAYED, _RESULT, _OUTPUT = _Use  # Looking up a member is slow.


class _Origin(Enum):
    """Where JSON comes from."""

    ANYONE = auto()
    PYTHON = auto()
    """The Python client, which always sends an envelope."""
    CHECKED = auto()
    """A host or another agent, whose check it has passed."""


def write_plain(value: Any, what: str, holes: list[Any] | None = None) -> bytes:
    """Write a prompt or an option for a model, as JSON with no notes."""
    return _write_untyped(what, True, value, (), holes)


def write_event(value: Any, what: str, holes: list[Any] | None = None) -> bytes:
    """Plain JSON, with notes for a client that reads it as a type."""
    notes: list[Note] = []
    if data := write_unannotated(value, notes):
        return check_size(as_output(wrap(data, notes)), what)
    return _write_untyped(what, False, value, (), holes)


def _write_untyped(
    what: str, bare: bool, value: Any, loose: Collection[int], holes: list[Any] | None = None
) -> bytes:
    owned: list[Owned] = []
    writer = JsonWriter(None if holes is None else owned, bare=bare, outward=True)
    data = writer.write(value, what)
    if holes is None or not owned:
        if bare:
            return data
        notes = NoteTaker().take(value, data) if writer.noteworthy else []
        return check_size(as_output(wrap(data, notes)), what)
    if any(map(is_chat, owned)):
        raise BadRequest(f"{what} holds a chat, which only an agent can take: use its `history()`")
    encode = partial(_write_untyped, what, bare)

    def splice(frozen: Any, data: bytes, given: list[bytes]) -> bytes | None:
        if not bare or not split(Any, frozen):
            return None
        pieces = [encode_future(each, encode, bare) for each in given]
        return check_depth(values.fill(data, pieces, what), what)

    return defer(value, data, owned, holes, what, encode, bare, splice)


class CheckedCodec:
    """Errors are `BadRequest` or `TooLarge`, and begin with `what`."""

    def __init__(self, kind: Any) -> None:
        self.kind, self._reader = kind, JsonReader(kind)
        self._simple, self.has_owned = simple_type(kind), self._reader.has_owned
        self._key_orders = declared_orders(kind) if self._reader.has_pydantic else []
        self._is_as_any = kind in _AS_ANY
        self._has_sets = has_noted_sets(kind)
        self._may_move = self._reader.may_rearrange and may_move_items(kind)
        self._terms = terms_of_rules(kind) if self._reader.has_rules else Terms.NONE

    @cached_property
    def unclear(self) -> str:
        """Why plain JSON cannot be read as this type, if it cannot."""
        return shapes.why_unclear(self.kind)

    @cached_property
    def _writes_every_field(self) -> bool:
        classes = map(records.class_of, records.all_types_within(self.kind))
        has_serializers = any(map(records.has_serializers, filter(records.is_pydantic, classes)))
        return not (has_serializers or shapes.why_incomplete(self.kind))

    @cached_property
    def _has_choice(self) -> bool:
        return self._reader.has_pydantic and shapes.has_choice_of_records(self.kind)

    @cached_property
    def _has_validators(self) -> bool:
        """Whether reading it runs code that might look at the clock."""
        return self._reader.may_rearrange or (self._reader.has_pydantic and self._simple is None)

    @cached_property
    def _fields(self) -> str:
        """The names of the fields of the app's own classes within it, which a deploy may change."""
        classes = map(records.class_of, records.all_types_within(self.kind))
        own = (c for c in classes if isinstance(c, type) and not c.__module__.startswith("stoker."))
        return " ".join(name for each in own for name in records.field_names(each) or ())

    def require_clear(self, what: str) -> None:
        if self.unclear:
            _refuse(what, self.unclear)

    def schema(self) -> dict[str, Any]:
        return self._reader.schema()

    def encode(self, value: Any, what: str, holes: list[Any] | None = None) -> bytes:
        """Refuses a value that would not come back the same."""
        return self._encode(what, _ARGUMENT, value, (), holes)

    def encode_for_agent(self, value: Any, what: str, holes: list[Any] | None = None) -> bytes:
        """As `encode`, but it must also be the same each time that it is read. Under earlier rules
        the agent finds that out itself, and fails."""
        use = _REPLAYED if current_rules() >= CONTRACT_RULES else _ARGUMENT
        return self._encode(what, use, value, (), holes)

    def encode_result(self, value: Any, what: str, holes: list[Any] | None, final: bool) -> bytes:
        """As `encode`, with the defaults filled in, so that all its readers see the same ones.
        A `final` result is its session's."""
        return self._encode(what, _OUTPUT if final else _RESULT, value, (), holes)

    def _encode(
        self,
        what: str,
        use: _Use,
        value: Any,
        loose: Collection[int],
        holes: list[Any] | None = None,
    ) -> bytes:
        if not self._has_validators:
            return self._write(what, use, value, loose, holes)
        write = partial(self._write, what, use, value, loose, holes)
        return judged(what, Source.OUTSIDE, write, may_vary=True)

    def _write(
        self, what: str, use: _Use, value: Any, loose: Collection[int], holes: list[Any] | None
    ) -> bytes:
        outward = use is _OUTPUT
        notes: list[Note] = []
        if self._simple is not None and (data := self._simple.write(value, notes)):
            if notes or data.startswith(ENVELOPE_OPENING):
                data = as_output(wrap(data, notes)) if outward else wrap(data, notes)
            return data if len(data) < LARGE_BYTES else check_size(data, what)
        owned: list[Owned] = []
        writer = JsonWriter(None if holes is None else owned, outward=outward)
        data = writer.write(value, what)
        if type(value) in SIMPLE and self.kind in (type(value), Any):
            return data
        marked = with_long_numbers(value)
        if holes is not None and owned:
            if self.kind is Any and any(map(is_chat, owned)):
                raise BadRequest(f"{what} holds a chat, so annotate it with stoker.Chat")
            encode = partial(self._encode, what, use)
            may_splice = use in (_ARGUMENT, _REPLAYED) and marked is None
            splice = partial(self._splice, what, use) if may_splice else None
            return defer(value, data, owned, holes, what, encode, (self, use), splice)
        data = _with_notes(data, writer, value, what)
        if marked is not None:
            value = self._respelt(marked, data, what)
            return self._encode(what, use, value, loose and {id(value)})
        with uncollected(data):
            data, back, found = self._try_out(value, data, what, Terms.NONE, loose, outward)
        if found.doubt:
            _refuse(what, found.doubt)
        if found.converted and use is _REPLAYED:
            self._require_steady(data, back, what, found.left_out)
        elif found.converted and use is not _ARGUMENT:
            data = self._settled(data, back, what, outward, found.left_out)
            require_whole(what)
        return check_size(as_output(data), what) if outward else data

    def _respelt(self, marked: Any, data: bytes, what: str) -> Any:
        """Turn each `Number` into text if it becomes a `Decimal`, or else into a float."""
        self._compare(marked, data, what, Terms.LOOSE | Terms.FOREIGN, ())
        try:
            return records.copied(
                marked, lambda p: p.value() if type(p) is Number else p, keys=True
            )
        except ValueError as error:
            raise BadRequest(f"{what} would not survive as JSON: {error}") from None

    def _splice(
        self, what: str, use: _Use, frozen: Any, data: bytes, given: list[bytes]
    ) -> bytes | None:
        """Checks an argument part by part, if that is as good as checking it whole."""
        pieces, runs = [], []
        for at, kind, value in (parts := split(self.kind, frozen)):
            codec = checked_codec(kind)
            if type(value) is Gap:
                source = given[value.position]
                json, notes = once(
                    source, (codec, at, use), partial(codec._place, source, at, what, use)
                )
                pieces.append(json or source)
            else:
                notes = open_envelope(codec._encode(what, use, value, ()), at)[1]
            runs += notes
        if not parts or any(note.literal for note in runs):
            return None
        whole = close_envelope(values.fill(data, pieces, what), runs)
        return whole and check_size(whole, what)

    def _place(
        self, source: bytes, at: tuple[str, ...], what: str, use: _Use
    ) -> tuple[bytes, list[Note]]:
        """A future's JSON and notes, as the part `at` of an argument. The JSON is left empty if it
        is `source` itself, so that it is not kept twice."""
        encode = partial(self._encode, what, use)
        json, notes = open_envelope(encode_future(source, encode, (self, use)), at)
        return b"" if check_depth(json, what, len(at)) == source else json, notes

    def _settled(self, data: bytes, value: Any, what: str, outward: bool, left_out: str) -> bytes:
        with suppress(BadRequest):  # Its validators may not take what they have made.
            return self._try_out(value, write_noted(value, what), what, Terms.EXACT, (), outward)[0]
        self._require_steady(data, value, what, left_out)
        return data

    def needs_literal(self, value: Any, what: str, terms: Terms) -> bool:
        """Whether it survives only with `Note.literal`. Refuses one that does not even then."""
        data = write_noted(value, what)
        return self._try_out(value, data, what, terms, ())[0] is not data

    def require_literal(self, value: Any, what: str, terms: Terms) -> None:
        """Refuses one that would not survive with `Note.literal`."""
        self._compare(value, write_noted(value, what, literal=True), what, terms, ())

    def _try_out(
        self,
        value: Any,
        data: bytes,
        what: str,
        terms: Terms,
        loose: Collection[int],
        outward: bool = False,
    ) -> tuple[bytes, Any, Comparison]:
        """The JSON to send, what that is read as, and how the two compare.
        An `outward` value keeps its spelling if it can, since a client may ignore its notes."""
        try:
            return data, *self._compare(value, data, what, terms, loose)
        except BadRequest:
            if not self._reader.has_pydantic:
                raise
            if outward:
                with suppress(BadRequest):
                    json, notes = _unwrap(data, what)
                    data = check_size(wrap(json, [_LITERAL, *notes]), what)
                    return data, *self._compare(value, data, what, terms, loose)
            with suppress(BadRequest):
                data = write_noted(value, what, literal=True)
                return data, *self._compare(value, data, what, terms, loose)
            raise

    def _compare(
        self, value: Any, data: bytes, what: str, terms: Terms, loose: Collection[int]
    ) -> tuple[Any, Comparison]:
        json, notes = _unwrap(data, what)
        back = self._read(json, notes, what, sealed=True, is_new=True)
        kind = self.kind if self._reader.has_pydantic else None
        try:
            return back, Comparison(kind, loose).check(value, back, terms | self._terms)
        except ValueChanged as change:
            raise BadRequest(f"{what} would not survive as JSON: {change}") from None

    def decode(self, data: bytes | msgspec.Raw, what: str, sealed: bool = False) -> Any:
        """Read what `encode` wrote. If `sealed`, a chat in it is only compared or passed on."""
        if len(data) > LARGE_BYTES and gc.isenabled():
            with uncollected(data):
                return self.decode(data, what, sealed)
        if self._simple is not None:
            try:
                if not (data := bytes(data)).startswith(ENVELOPE_OPENING):
                    return self._simple.read(data)
                json, notes = open_envelope(data)
                apply_unset(value := self._simple.read(json), notes)
                return value
            except (msgspec.DecodeError, ValueError, LookupError, AttributeError, RecursionError):
                pass  # The whole reader says why, or can do more.
        return self._read(*_unwrap(data, what), what, sealed)

    def _read(
        self, data: bytes, notes: list[Note], what: str, sealed: bool, is_new: bool = False
    ) -> Any:
        try:
            literal = _LITERAL in notes
            if notes and self._reader.may_rearrange:
                value, notes = read_with_zones(
                    self.kind,
                    data,
                    notes,
                    lambda z: self._reader.read(data, ReadMode(sealed, literal, z)),
                )
            else:
                value = self._reader.read(data, ReadMode(sealed, literal))
            if is_new and self._reader.may_rearrange:  # Before notes are applied, which reads them.
                refuse_iterators(value, "it")
            if self._key_orders:
                restore_order(value, data, self._key_orders)
            if not notes:
                return value
            if self._reader.may_rearrange:
                read = partial(self._reader.read, mode=ReadMode(True, literal))
                notes = without_overruled(notes, data, read)
            moved = self._has_sets or (self._may_move and not is_written_as(value, data))
            return apply_notes(value, notes, parse(data) if moved else None)
        except Parked:
            raise
        except (Exception, SystemExit) as error:  # A type's own validators may raise anything.
            raise BadRequest(f"{what} does not fit its type: {error}") from None

    def accept(self, data: bytes, what: str) -> tuple[Any, bytes]:
        """A call's result, and what its future holds."""
        if not (self._has_validators or has_refusals()):
            try:
                return self._held(Reading(self.decode(data, what), data), data, what)
            except StokerError:
                pass  # Only now is there anything to judge.
        found = self._admit(what, Source.RESULT, lambda: (self.decode(data, what), data))
        return self._held(found, data, what)

    def _held(self, found: Reading, data: bytes, what: str) -> tuple[Any, bytes]:
        value, exact, _, state = found
        if type(value) in SIMPLE and self.kind in (type(value), Any) and data[:1] != b"{":
            return value, data
        mutable = type(value) not in _IMMUTABLE and not self._reader.has_owned
        copy = partial(self._copy, exact, what, state.whole)
        held = outcome(data, partial(copy, sealed=True), mutable)
        if self._reader.has_owned and current_rules() >= EXACT_RULES:
            held.copy, held.mutable = copy, True
        return value, held

    def _copy(self, data: bytes, what: str, state: int | None, sealed: bool = False) -> Any:
        return as_accepted(what, state, len(data), partial(self.decode, data, what, sealed))

    def receive(self, message: bytes, what: str) -> tuple[Any, bytes]:
        """A client's message, and what its future holds."""
        found = self._admit(what, Source.CLIENT, partial(self._from_client, message, what))
        return self._held(found, message, what)

    def read_reply(self, text: bytes, what: str) -> tuple[Any, bytes]:
        """A model's reply, which may have fields that its type lacks."""
        take = partial(self.take, text, [], what, Terms.PARTIAL | Terms.REPLAYED)
        found = self._admit(what, Source.OUTSIDE, take)
        return self._held(found, found.exact, what)

    def read_argument(self, data: bytes | msgspec.Raw, what: str, checked: bool) -> Any:
        """An agent's argument. Unless it has been `checked`, it is a client's, and new."""
        if not checked:
            self.require_clear(what)
            return self._from_client(bytes(data), what)[0]
        return self._admit(what, Source.ARGUMENT, partial(self._take_checked, data, what)).value

    def _take_checked(self, data: bytes | msgspec.Raw, what: str) -> tuple[Any, bytes]:
        data, notes = _unwrap(data, what)
        with suppress(BadRequest):
            return self.take(data, notes, what, Terms.REPLAYED, _Origin.CHECKED)
        # Another agent wrote it, and its model's serializer may have added keys.
        return self.take(data, notes, what, Terms.PARTIAL | Terms.OWN_CODE | Terms.REPLAYED)

    def _admit(self, what: str, source: Source, take: Callable[[], tuple[Any, bytes]]) -> Reading:
        """Take a value that each replay reads again, and must find the same."""

        def read() -> Reading:
            return self._reading(*take(), what)

        def load(found: Reading, saved: bytes) -> Reading:
            data = differences.apply(found.exact, saved)
            return self._reading(self.decode(data, what), data, what)

        if source in (Source.OUTSIDE, Source.CLIENT):
            may_vary = self._has_validators or bool(self._fields)
        else:  # Under earlier rules, no record could also mean that an earlier release refused it.
            may_vary = self._has_validators and current_rules() < EXACT_RULES
        if not self._reader.may_rearrange:
            return judged(what, source, read, may_vary)
        same = as_at_first(what, self._fields, read, partial(self._to_save, what), load)
        return judged(what, source, same, may_vary)

    def _reading(self, value: Any, exact: bytes, what: str) -> Reading:
        if not self._reader.may_rearrange:
            require_whole(what)
            return Reading(value, exact)
        written, state = b"", state_digest(value, len(exact))
        with suppress(StokerError):  # A validator may make what cannot be written.
            written = JsonWriter().write(value, what)
        return Reading(value, exact, written, state)

    def _to_save(self, what: str, found: Reading) -> bytes:
        if found.written not in (b"", found.exact) and not self._reader.has_owned:
            with suppress(StokerError):
                if parse(found.written) != parse(_unwrap(found.exact, what)[0]):
                    return differences.between(found.exact, write_noted(found.value, what))
        return b""

    def _from_client(self, data: bytes, what: str) -> tuple[Any, bytes]:
        source = _Origin.PYTHON if data.startswith(ENVELOPE_OPENING) else _Origin.ANYONE
        return self.take(*_unwrap(data, what), what, Terms.REPLAYED, source)

    def take(
        self,
        data: bytes,
        notes: list[Note],
        what: str,
        terms: Terms,
        source: _Origin = _Origin.ANYONE,
    ) -> tuple[Any, bytes]:
        """Read JSON that no `encode` has checked. Returns its value, and the JSON to store."""
        try:
            with uncollected(data):
                return self._take(data, notes, what, terms, source)
        except ValueChanged as change:
            if self._reader.has_pydantic and _LITERAL not in notes:
                # Another member of a union may take it whole.
                with suppress(BadRequest):
                    return self.take(data, [_LITERAL, *notes], what, terms, source)
            raise BadRequest(f"{what} would be changed by its type: {change}") from None

    def _take(
        self, data: bytes, notes: list[Note], what: str, terms: Terms, source: _Origin
    ) -> tuple[Any, bytes]:
        value = self._read(data, notes, what, sealed=False, is_new=True)
        if self.kind is Any or self.kind is str:
            return value, wrap(data, notes)
        has_passed = source is _Origin.CHECKED and current_rules() >= CONTRACT_RULES
        if has_passed and self._is_as_any:
            return value, wrap(data, notes)
        has_passed = has_passed and self._writes_every_field
        if _is_simply(value, data) if self._simple else has_passed and is_spelt_as(value, data):
            return value, wrap(data, notes)
        terms |= self._terms | Terms.FOREIGN
        try:
            plain = parse(data)
            if is_same_data(plain, value):
                return value, wrap(data, notes)
            has_choice = source is not _Origin.CHECKED and self._has_choice
            found = Comparison(self.kind if has_choice else None).check(plain, value, terms)
            if found.decimals:
                Comparison().check(spelt := parse(data, Number), value, terms)
                data = msgspec.json.encode(spelt, enc_hook=Number.plain)
                value = self._read(data, notes, what, sealed=False)
                Comparison().check(spelt, value, terms)
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            raise BadRequest(f"{what} is not JSON that can be kept: {error}") from None
        if Terms.REPLAYED in terms:
            self._require_steady(wrap(data, notes), value, what, found.left_out)
        if found.doubt:
            _refuse(what, found.doubt)
        if source is _Origin.PYTHON and (found.decoded or found.undecoded):
            self._require_same_bytes(found, plain, notes, what)
        return value, wrap(data, notes)

    def _require_same_bytes(
        self, found: Comparison, plain: Any, notes: list[Note], what: str
    ) -> None:
        """The Python client notes each text that stands for bytes."""
        aliases = aliases_within(self.kind)
        texts = [find(plain, note, aliases) for note in notes if note.binary]
        if found.decoded > len(texts):
            _refuse(what, TEXT_FOR_BYTES)
        if any(type(text) is str and text in found.undecoded for text in texts):
            why = "a Pydantic model would not decode its bytes: send the model itself"
            _refuse(what, why)

    def _require_steady(self, data: bytes, value: Any, what: str, left_out: str) -> None:
        """`left_out` is as in a `Comparison`."""
        try:
            Comparison().check(value, self.decode(data, what, sealed=True), Terms.EXACT)
        except ValueChanged as change:
            raise _unsteady(what, str(change)) from None
        if left_out:
            refuse(_unsteady(what, f"{left_out} is left out, and its default is made by code"))


def checked_codec(kind: Any) -> CheckedCodec:
    return _checked(kind, "" if isinstance(kind, type) else repr(kind))


@lru_cache(maxsize=4096)
def _checked(kind: Any, spelling: str) -> CheckedCodec:
    """`A | B` equals `B | A`, but Pydantic prefers the first member, and lists it first."""
    return CheckedCodec(values.SYNONYMS.get(kind, kind))


def _is_simply(value: Any, data: bytes) -> bool:
    """As `is_spelt_as`, for a value of a simple type. Spaces and escapes may differ."""
    with suppress(TypeError, ValueError, RecursionError, msgspec.MsgspecError):
        return (again := spell(value)) == data or again == _encode(parse(data))
    return False


def _refuse(what: str, why: str) -> NoReturn:
    refuse(BadRequest(f"{what} cannot be read as its type, since {why}"))


def _unsteady(what: str, why: str) -> BadRequest:
    return BadRequest(
        f"{what} may not be the same each time it is read, so it could not be replayed: "
        f"{why}. Give that a value, or a constant default"
    )


def write_noted(value: Any, what: str, literal: bool = False, for_host: bool = False) -> bytes:
    """`literal` is as in a `Note`. What a client writes `for_host` always has an envelope, which
    says that only the texts with a `binary` note stand for bytes."""
    writer = JsonWriter(literal=literal)
    return _with_notes(writer.write(value, what), writer, value, what, for_host)


def _with_notes(
    data: bytes, writer: JsonWriter, value: Any, what: str, for_host: bool = False
) -> bytes:
    notes = [_LITERAL] if writer.literal else []
    if writer.noteworthy:
        notes += NoteTaker(for_host, writer.literal).take(value)
    return check_size(wrap(data, notes, always=for_host), what)


def _unwrap(data: bytes | msgspec.Raw, what: str) -> tuple[bytes, list[Note]]:
    try:
        return unwrap(data)
    except msgspec.DecodeError as error:
        raise BadRequest(f"{what} begins with the reserved key `$stoker`: {error}") from None
