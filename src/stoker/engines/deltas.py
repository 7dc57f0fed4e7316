"""Joins a stream's pieces into the fields that the same reply would have had unstreamed.

Servers attach state that they need back, such as signed reasoning, under names of their own. So
no field is dropped for being unknown, and pieces are joined by their shape.
"""

from collections.abc import Iterable
from itertools import chain
from typing import Any

Fields = dict[str, Any]

_PROSE = ("text", "thinking", "summary")
"""The fields of a block that come a few words at a time."""
_TEXTS = {*_PROSE, "content", "refusal", "reasoning", "reasoning_content", "reasoning_text"}
_LABELS = {"type", "id", "format", "name", "channel"}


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
        if said and name not in _TEXTS and (name in _LABELS or len(set(said)) == 1):
            return said[-1]
        return "".join(said)
    if kinds == {dict}:
        return join_fields(values)
    if kinds <= {str, list}:  # Mistral sends its reasoning as parts, and then its answer as text.
        lists = ([{"type": "text", "text": v}] if type(v) is str else v for v in values if v)
        return _join_blocks(chain.from_iterable(lists))
    return values[-1]


class _Block:
    """One item of a list: a part of the content, or of the reasoning."""

    def __init__(self, first: Fields) -> None:
        self.first = first
        self.pieces = [first]
        self._signed = bool(first.get("signature"))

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
        if piece.get("signature") and not self._signed:
            self._signed = True
            so_far = join_fields(self.pieces)  # A proxy may repeat all the text with its signature.
            piece = {k: v for k, v in piece.items() if k not in _PROSE or v != so_far.get(k)}
        self.pieces.append(piece)


def _join_blocks(pieces: Iterable[Any]) -> list[Any]:
    items: list[Any] = []
    latest: dict[str, _Block] = {}
    for piece in pieces:
        if type(piece) is not dict:
            items.append(piece)
            continue
        index = repr(piece.get("index"))
        if index in latest and latest[index].takes(piece):
            latest[index].add(piece)
        else:
            latest[index] = _Block(piece)
            items.append(latest[index])
    return [join_fields(item.pieces) if type(item) is _Block else item for item in items]
