"""Prepares a stream's deltas for a listener."""

from itertools import groupby

from msgspec.structs import replace

from stoker.protocol.deltas import Delta, Reasoning, ToolDelta
from stoker.protocol.replies import fix_surrogates

Halves = dict[object, str]
"""For each part of a reply, the first half of a UTF-16 pair, kept until the second comes."""


def _part(delta: Delta) -> object:
    return delta.index if isinstance(delta, ToolDelta) else type(delta)


def _text(delta: Delta) -> str:
    if isinstance(delta, str):
        return delta
    return delta.text if isinstance(delta, Reasoning) else delta.arguments


def coalesce(deltas: list[Delta], halves: Halves | None) -> list[Delta]:
    """Joins neighbours of one part. With `halves`, the result has only whole characters."""
    if len(deltas) == 1 and halves is None:
        return deltas
    joined: list[Delta] = []
    for part, (first, *rest) in groupby(deltas, _part):
        text = "".join(map(_text, (first, *rest)))
        if halves is not None:
            text = halves.pop(part, "") + text
            if "\ud800" <= text[-1:] <= "\udbff":
                text, halves[part] = text[:-1], text[-1]
            text = fix_surrogates(text)
        if isinstance(first, ToolDelta):
            joined.append(replace(first, arguments=text))
        else:
            joined.append(text if isinstance(first, str) else Reasoning(text, first.field))
    return [delta for delta in joined if delta]
