"""Joins a stream's pieces into the fields that the same reply would have had unstreamed.

Servers attach state that they need back, such as signed reasoning, under names of their own. So
no field is dropped for being unknown, and pieces are joined by their shape. Pieces that could
be read in two ways raise `IrregularStream`.
"""

from collections.abc import Iterable
from itertools import pairwise
from typing import Any

from stoker.engines.failures import IrregularStream

Fields = dict[str, Any]

_PROSE = ("text", "thinking", "summary")
"""The fields of a block that come a few words at a time."""
_TEXTS = {*_PROSE, "content", "refusal", "reasoning", "reasoning_content", "reasoning_text"}
_LABELS = {"type", "id", "format", "name", "channel"}
_FRAMING = {"role", "index", "type", "format", "channel"}


def says_something(value: Any) -> bool:
    """Whether it holds more than a keep-alive does: empty fields, and labels for them."""
    if type(value) is dict:
        return any(says_something(each) for name, each in value.items() if name not in _FRAMING)
    return any(map(says_something, value)) if type(value) is list else value not in (None, "")


def join_text(pieces: list[str]) -> str:
    """The pieces are not empty. Some servers send the text so far in each, or all of it in the
    last. A model can write the same, so only the unstreamed reply tells which it was."""
    text = "".join(pieces)
    if len(pieces) > 1:
        last = pieces[-1]
        grows = last != pieces[0] and all(b.startswith(a) for a, b in pairwise(pieces))
        # Two equal short pieces are everyday tokens, as in "11".
        if grows or (text == 2 * last and max(len(last), len(pieces)) > 2):
            raise IrregularStream("its pieces may repeat one another")
    return text


def join_fields(pieces: Iterable[Fields]) -> Fields:
    values: dict[str, list[Any]] = {}
    for piece in pieces:
        for name, value in piece.items():
            values.setdefault(name, []).append(value)
    return {name: _join(name, its_values) for name, its_values in values.items()}


def _join(name: str, values: list[Any]) -> Any:
    values = [value for value in values if value is not None] or [None]
    kinds = set(map(type, values))
    if len(values) == 1:
        return values[0]
    if kinds == {str}:
        said = list(filter(None, values))
        same = len(set(said)) == 1
        if same and (len(said) == 1 or name in _LABELS or name.endswith("signature")):
            return said[0]
        if said and (name in _LABELS or (same and name not in _TEXTS)):
            raise IrregularStream(f"its pieces of {name[:80]!r} may be one value or several")
        return join_text(said)
    if kinds == {dict}:
        return join_fields(values)
    if kinds <= {str, list}:  # Mistral sends its reasoning as parts, and then its answer as text.
        lists = [[{"type": "text", "text": v}] if type(v) is str else v for v in values if v]
        return lists[0] if len(lists) == 1 else _join_blocks(lists)
    return values[-1]


def _stands_alone(part: Fields) -> bool:
    """Whether it has a field, such as its citations, that belongs to its own text alone."""
    known = (*_PROSE, *_LABELS, "index", "signature")
    return any(v and type(v) is not bool for name, v in part.items() if name not in known)


class _Block:
    """One item of a list: a part of the content, or of the reasoning."""

    def __init__(self, first: Fields) -> None:
        self.first = first
        self.pieces = [first]
        self._signed = first.get("signature")

    def takes(self, piece: Fields) -> bool:
        """Opaque data comes whole, and a signature ends the text that it signs."""
        first = self.first
        has_prose = any(map(piece.get, _PROSE))
        return (
            piece.get("type", first.get("type")) == first.get("type")
            and (not piece.get("id") or first.get("id") in (None, "", piece["id"]))
            and any(name in piece for name in (*_PROSE, "signature"))
            and not (piece.get("data") or first.get("data") or (self._signed and has_prose))
        )

    def add(self, piece: Fields) -> None:
        signed_twice = self._signed and piece.get("signature") not in (None, "", self._signed)
        if signed_twice or _stands_alone(piece) or _stands_alone(self.first):
            raise IrregularStream("its parts may be one or several")
        if piece.get("signature") and not self._signed:
            self._signed = piece["signature"]
            so_far = join_fields(self.pieces)  # A proxy may repeat all the text with its signature.
            piece = {k: v for k, v in piece.items() if k not in _PROSE or v != so_far.get(k)}
        self.pieces.append(piece)


def _join_blocks(lists: list[list[Any]]) -> list[Any]:
    items: list[Any] = []
    latest: dict[str, _Block] = {}
    for pieces in lists:
        seen: set[str] = set()
        for piece in pieces:
            if type(piece) is not dict:
                items.append(piece)
                continue
            index = repr(piece.get("index"))
            if index not in latest or not latest[index].takes(piece):
                latest[index] = _Block(piece)
                items.append(latest[index])
            elif index in seen:
                raise IrregularStream("the parts of one delta may be one or several")
            else:
                latest[index].add(piece)
            seen.add(index)
    return [join_fields(item.pieces) if type(item) is _Block else item for item in items]
