"""Prepares a stream's deltas for a listener."""

from itertools import groupby

from stoker.protocol.deltas import Delta, part_of, text_in, with_text
from stoker.protocol.replies import fix_surrogates

Halves = dict[object, str]
"""For each part of a reply, the first half of a UTF-16 pair, kept until the second comes."""


def coalesce(deltas: list[Delta], halves: Halves | None) -> list[Delta]:
    """Joins neighbours of one part. With `halves`, the result has only whole characters."""
    if len(deltas) == 1 and halves is None:
        return deltas
    joined: list[Delta] = []
    for part, (first, *rest) in groupby(deltas, part_of):
        text = "".join(map(text_in, (first, *rest)))
        if halves is not None:
            text = halves.pop(part, "") + text
            if "\ud800" <= text[-1:] <= "\udbff":
                text, halves[part] = text[:-1], text[-1]
            text = fix_surrogates(text)
        joined.append(with_text(first, text))
    return [delta for delta in joined if delta]
