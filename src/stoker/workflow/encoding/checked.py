"""One annotated type under loop rules 3: whatever is written is read back and compared."""

from __future__ import annotations

import gc
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from enum import Enum, auto
from functools import lru_cache, partial
from typing import Any, Never, NoReturn

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.encoding import values
from stoker.workflow.encoding.comparing import (
    Changed,
    Comparison,
    Number,
    Terms,
    Unsteady,
    terms_of_rules,
)
from stoker.workflow.encoding.digits import with_long_numbers
from stoker.workflow.encoding.holes import Gap, defer, encode_future, is_chat, once, outcome
from stoker.workflow.encoding.matching import may_move_items
from stoker.workflow.encoding.notes import (
    Note,
    apply_notes,
    as_output,
    close_envelope,
    has_noted_sets,
    open_envelope,
    take_notes,
    unwrap,
    without_overruled,
    wrap,
)
from stoker.workflow.encoding.reading import Manner, Reader
from stoker.workflow.encoding.records import copied
from stoker.workflow.encoding.simple import simple_test
from stoker.workflow.encoding.splicing import split
from stoker.workflow.encoding.unions import count_records, require_same_members
from stoker.workflow.encoding.values import Owned, check_size
from stoker.workflow.encoding.writing import (
    SIMPLE,
    Writer,
    check_depth,
    is_same_data,
    is_spelt_as,
    is_written_as,
    parse,
)
from stoker.workflow.encoding.zones import read_with_zones

_LARGE_BYTES = 1 << 18
_IMMUTABLE = SIMPLE | {float, bytes}
_NOTHING = nullcontext()
_LITERAL = Note(literal=True)
_encode = msgspec.json.Encoder().encode


class _Use(Enum):
    ARGUMENT = auto()
    RESULT = auto()
    OUTPUT = auto()
    """A session's result."""


def write_plain(value: Any, what: str, holes: list[Any] | None = None) -> bytes:
    """For a model: a prompt or an option."""
    return _write_untyped(what, True, value, (), holes)


def write_event(value: Any, what: str, holes: list[Any] | None = None) -> bytes:
    """Plain JSON, with notes for a client that reads it as a type."""
    return _write_untyped(what, False, value, (), holes)


def _write_untyped(
    what: str, bare: bool, value: Any, loose: Collection[int], holes: list[Any] | None = None
) -> bytes:
    owned: list[Owned] = []
    writer = Writer(None if holes is None else owned, bare=bare, outward=True)
    data = writer.write(value, what)
    if holes is None or not owned:
        if bare:
            return data
        classes = count_records(value, data) if writer.has_untagged else []
        return check_size(as_output(_with_notes(data, writer, value, what), classes), what)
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

    __slots__ = ("_has_sets", "_is_simple", "_may_move", "_reader", "_terms", "kind")

    def __init__(self, kind: Any) -> None:
        self.kind, self._reader = kind, Reader(kind)
        self._is_simple = None if self._reader.has_pydantic else simple_test(kind)
        self._has_sets = has_noted_sets(kind)
        self._may_move = self._reader.may_rearrange and may_move_items(kind)
        self._terms = terms_of_rules(kind) if self._reader.has_rules else Terms.NONE

    def schema(self) -> dict[str, Any]:
        return self._reader.schema()

    def encode(self, value: Any, what: str, holes: list[Any] | None = None) -> bytes:
        """Refuses a value that would not come back the same."""
        return self._encode(what, _Use.ARGUMENT, value, (), holes)

    def encode_result(self, value: Any, what: str, holes: list[Any] | None, final: bool) -> bytes:
        """As `encode`, with the defaults filled in, so that all its readers see the same ones.
        A `final` result is its session's."""
        return self._encode(what, _Use.OUTPUT if final else _Use.RESULT, value, (), holes)

    @property
    def is_lazy(self) -> bool:
        """Whether writing a value may run the code behind an `Iterable` field."""
        return self._reader.is_lazy

    def _encode(
        self,
        what: str,
        use: _Use,
        value: Any,
        loose: Collection[int],
        holes: list[Any] | None = None,
    ) -> bytes:
        if self._is_simple is not None and use is not _Use.OUTPUT:
            try:
                if self._is_simple([value]):
                    return check_size(_encode(value), what)
            except (AttributeError, ValueError):
                pass  # The writer says why.
        owned: list[Owned] = []
        outward = use is _Use.OUTPUT
        writer = Writer(None if holes is None else owned, outward=outward)
        data = writer.write(value, what)
        if type(value) in SIMPLE and self.kind in (type(value), Any):
            return data
        marked = with_long_numbers(value)
        if holes is not None and owned:
            if self.kind is Any and any(map(is_chat, owned)):
                raise BadRequest(f"{what} holds a chat, so annotate it with stoker.Chat")
            encode = partial(self._encode, what, use)
            splice = (
                partial(self._splice, what) if use is _Use.ARGUMENT and marked is None else None
            )
            return defer(value, data, owned, holes, what, encode, (self, use), splice)
        data = _with_notes(data, writer, value, what)
        if marked is not None:
            value = self._respelt(marked, data, what)
            return self._encode(what, use, value, loose and {id(value)})
        with _uncollected(data):
            data, back, converted = self._try_out(value, data, what, Terms.NONE, loose, outward)
        if converted and use is not _Use.ARGUMENT:
            data = self._settled(data, back, what, outward)
        if not outward:
            return data
        is_counted = converted or writer.has_untagged
        classes = count_records(back, open_envelope(data)[0]) if is_counted else []
        return check_size(as_output(data, classes), what)

    def _respelt(self, marked: Any, data: bytes, what: str) -> Any:
        """Each `Number` becomes text if a `Decimal` is made from it, and else a float."""
        self._compare(marked, data, what, Terms.LOOSE | Terms.FOREIGN, ())
        try:
            return copied(marked, lambda p: p.value() if type(p) is Number else p, keys=True)
        except ValueError as error:
            raise BadRequest(f"{what} would not survive as JSON: {error}") from None

    def _splice(self, what: str, frozen: Any, data: bytes, given: list[bytes]) -> bytes | None:
        """Checks an argument part by part, if that is as good as checking it whole."""
        pieces, runs = [], []
        for at, kind, value in (parts := split(self.kind, frozen)):
            codec = checked_codec(kind)
            if type(value) is Gap:
                source = given[value.position]
                json, notes = once(source, (codec, at), partial(codec._place, source, at, what))
                pieces.append(json or source)
            else:
                notes = open_envelope(codec.encode(value, what), at)[1]
            runs += notes
        if not parts or any(note.literal for note in runs):
            return None
        whole = close_envelope(values.fill(data, pieces, what), runs)
        return whole and check_size(whole, what)

    def _place(self, source: bytes, at: tuple[str, ...], what: str) -> tuple[bytes, list[Note]]:
        """A future's JSON and notes, as the part `at` of an argument. The JSON is left empty if it
        is `source` itself, so that it is not kept twice."""
        encode = partial(self._encode, what, _Use.ARGUMENT)
        json, notes = open_envelope(encode_future(source, encode, (self, _Use.ARGUMENT)), at)
        return b"" if check_depth(json, what, len(at)) == source else json, notes

    def _settled(self, data: bytes, value: Any, what: str, outward: bool) -> bytes:
        with suppress(BadRequest):  # Its validators may not take what they have made.
            return self._try_out(value, write_noted(value, what), what, Terms.EXACT, (), outward)[0]
        self._require_steady(data, value, what)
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
    ) -> tuple[bytes, Any, bool]:
        """The JSON to send, what that is read as, and whether any plain data took another type.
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
    ) -> tuple[Any, bool]:
        json, notes = _unwrap(data, what)
        back = self._read(json, notes, what, sealed=True)
        terms |= self._terms | Terms.DISCARDED
        kind = self.kind if self._reader.has_pydantic else None
        try:
            comparison = Comparison(kind, loose).check(value, back, terms)
            if comparison.by_chance and _LITERAL not in notes:
                raise Changed("a field is not read from its alias, and its default could change")
            if comparison.drew:
                back = self._read(json, notes, what, sealed=True)
            return back, comparison.converted
        except Changed as change:
            raise BadRequest(f"{what} would not survive as JSON: {change}") from None

    def decode(self, data: bytes | msgspec.Raw, what: str) -> Any:
        """For what `encode` wrote."""
        return self._decode(data, what, sealed=False)

    def read_sealed(self, data: bytes | msgspec.Raw, what: str) -> Any:
        """As `decode`, but a chat in it is only to be compared or passed on."""
        return self._decode(data, what, sealed=True)

    def _decode(self, data: bytes | msgspec.Raw, what: str, sealed: bool) -> Any:
        with _uncollected(data):
            return self._read(*_unwrap(data, what), what, sealed)

    def _read(self, data: bytes, notes: list[Note], what: str, sealed: bool) -> Any:
        try:
            counts = [note for note in notes if note.kinds]
            notes = [note for note in notes if not note.kinds]
            literal = _LITERAL in notes
            if notes and self._reader.may_rearrange:
                value, notes = read_with_zones(
                    self.kind,
                    data,
                    notes,
                    lambda z: self._reader.read(data, Manner(sealed, literal, z)),
                )
            else:
                value = self._reader.read(data, Manner(sealed, literal))
            if counts:
                require_same_members(self.kind, value, data, counts)
            if not notes:
                return value
            if self._reader.may_rearrange:
                read = partial(self._reader.read, manner=Manner(True, literal))
                notes = without_overruled(notes, data, read)
            moved = self._has_sets or (self._may_move and not is_written_as(value, data))
            return apply_notes(value, notes, parse(data) if moved else None)
        except (Exception, SystemExit) as error:  # A type's own validators may raise anything.
            raise BadRequest(f"{what} does not fit its type: {error}") from None

    def accept(self, data: bytes, what: str) -> tuple[Any, bytes]:
        """A call's result, and what its future holds."""
        return self._held(self.decode(data, what), data, data, what)

    def _held(self, value: Any, data: bytes, exact: bytes, what: str) -> tuple[Any, bytes]:
        if type(value) in SIMPLE and self.kind in (type(value), Any) and data[:1] != b"{":
            return value, data
        mutable = type(value) not in _IMMUTABLE and not self._reader.has_owned
        return value, outcome(data, partial(self.read_sealed, exact, what), mutable)

    def receive(self, message: bytes, what: str) -> tuple[Any, bytes]:
        """A client's message, and what its future holds."""
        value, exact = self.take(*_unwrap(message, what), what, Terms.REPLAYED)
        return self._held(value, message, exact, what)

    def read_reply(self, text: bytes, what: str) -> tuple[Any, bytes]:
        """A model's reply, which may have fields that its type lacks."""
        value, exact = self.take(text, [], what, Terms.PARTIAL | Terms.REPLAYED)
        return self._held(value, exact, exact, what)

    def read_argument(self, data: bytes | msgspec.Raw, what: str, checked: bool) -> Any:
        """An agent's argument. Unless it has been `checked`, it is a client's, and new."""
        data, notes = _unwrap(data, what)
        try:
            return self.take(data, notes, what, Terms.REPLAYED)[0]
        except BadRequest:
            if not checked:
                raise
        # Another agent wrote it, and its model's serializer may have added keys.
        return self.take(data, notes, what, Terms.PARTIAL | Terms.OWN_CODE | Terms.REPLAYED)[0]

    def take_output(self, data: bytes, notes: list[Note], what: str) -> Any:
        """An event or a session's result, as a client reads it."""
        value = self.take(data, [note for note in notes if not note.kinds], what, Terms.PARTIAL)[0]
        try:
            counts = [note for note in notes if note.kinds]
            require_same_members(self.kind, value, data, counts, outward=True)
        except Exception as error:  # A type's own validators may raise anything.
            raise BadRequest(f"{what} does not fit its type: {error}") from None
        return value

    def take(self, data: bytes, notes: list[Note], what: str, terms: Terms) -> tuple[Any, bytes]:
        """For JSON that no `encode` has checked: its value, and JSON that `decode` reads so."""
        try:
            with _uncollected(data):
                return self._take(data, notes, what, terms | self._terms | Terms.FOREIGN)
        except Unsteady as change:
            raise _unsteady(what, change) from None
        except Changed as change:
            if self._reader.has_pydantic and _LITERAL not in notes:
                # Another member of a union may take it whole.
                with suppress(BadRequest):
                    return self.take(data, [_LITERAL, *notes], what, terms)
            raise BadRequest(f"{what} would be changed by its type: {change}") from None

    def _take(self, data: bytes, notes: list[Note], what: str, terms: Terms) -> tuple[Any, bytes]:
        value = self._read(data, notes, what, sealed=False)
        if self.kind is Any or self.kind is str:
            return value, wrap(data, notes)
        if self._is_simple is not None and is_spelt_as(value, data):
            return value, wrap(data, notes)
        try:
            plain = parse(data)
            if is_same_data(plain, value):
                return value, wrap(data, notes)
            if Comparison().check(plain, value, terms).decimals:
                Comparison().check(spelt := parse(data, Number), value, terms)
                data = msgspec.json.encode(spelt, enc_hook=Number.plain)
                value = self._read(data, notes, what, sealed=False)
                Comparison().check(spelt, value, terms)
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            raise BadRequest(f"{what} is not JSON that can be kept: {error}") from None
        if Terms.REPLAYED in terms:
            self._require_steady(wrap(data, notes), value, what)
        return value, wrap(data, notes)

    def _require_steady(self, data: bytes, value: Any, what: str) -> None:
        try:
            Comparison().check(value, self.read_sealed(data, what), Terms.EXACT)
        except Changed as change:
            raise _unsteady(what, change) from None


def checked_codec(kind: Any) -> CheckedCodec:
    return _checked(kind, "" if isinstance(kind, type) else repr(kind))


@lru_cache(maxsize=4096)
def _checked(kind: Any, spelling: str) -> CheckedCodec:
    """`A | B` equals `B | A`, but Pydantic prefers the first member, and lists it first."""
    return CheckedCodec({object: Any, NoReturn: None, Never: None}.get(kind, kind))


def _unsteady(what: str, change: Changed) -> BadRequest:
    return BadRequest(
        f"{what} is not the same each time it is read, so it could not be replayed: "
        f"{change}. Give that a value, or a default that does not change"
    )


def write_noted(
    value: Any, what: str, literal: bool = False, binary: bool = False, more: Collection[Note] = ()
) -> bytes:
    """`literal` and `binary` are as in a `Note`."""
    writer = Writer(literal=literal)
    return _with_notes(writer.write(value, what), writer, value, what, binary, more)


def write_repeatably(value: Any, what: str) -> bytes:
    """As `write_noted` with `binary`, for a value that will be written again."""
    data = (writer := Writer()).write(value, what)
    if writer.used_up:
        raise BadRequest(
            f"{what} holds a {writer.used_up.__name__}, which can be read only once: "
            "make it a list, or have its validator return one"
        )
    return _with_notes(data, writer, value, what, binary=True)


def _with_notes(
    data: bytes,
    writer: Writer,
    value: Any,
    what: str,
    binary: bool = False,
    more: Collection[Note] = (),
) -> bytes:
    notes = [_LITERAL] if writer.literal else []
    if writer.noteworthy:
        notes += take_notes(value, binary, literal=writer.literal)
    return check_size(wrap(data, [*notes, *more]), what)


def _uncollected(data: bytes | msgspec.Raw) -> AbstractContextManager[None]:
    """The collector would pass over a large value's new containers again and again."""
    return _collector_held() if len(data) > _LARGE_BYTES and gc.isenabled() else _NOTHING


@contextmanager
def _collector_held() -> Iterator[None]:
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


def _unwrap(data: bytes | msgspec.Raw, what: str) -> tuple[bytes, list[Note]]:
    try:
        return unwrap(data)
    except msgspec.DecodeError as error:
        raise BadRequest(f"{what} begins with the reserved key `$stoker`: {error}") from None
