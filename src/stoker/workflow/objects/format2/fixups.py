"""Puts back what the JSON of an annotated value lost, such as a second name or a time zone."""

from __future__ import annotations

from typing import Any
from zoneinfo import ZoneInfo

import msgspec
from msgspec import UNSET, Struct

from stoker.workflow.encoding.values import assign, sort_set
from stoker.workflow.objects.format2.plain import CONTAINERS, unpack


class Fixup(Struct, omit_defaults=True):
    """Turns one restored value into the one that was saved. The fields apply in this order."""

    plain: Any = UNSET
    """Packed data to take its place."""
    order: list[int] | None = None
    """For a set: the place of each item among the sorted ones."""
    container: str = ""
    zone: tuple[str, int] | None = None
    """A time zone's key, and the fold."""
    shared: int = 0
    """Values with the same number are one object."""
    parts: list[tuple[int | str, Fixup]] = []
    """By position, or by the attribute's name."""


def apply(restored: dict[str, Any], stored: Any) -> None:
    shared: dict[int, Any] = {}
    for name, fixup in msgspec.convert(stored, dict[str, Fixup]).items():
        if name in restored:
            restored[name] = _apply(restored[name], fixup, shared)


def _apply(value: Any, fixup: Fixup, shared: dict[int, Any]) -> Any:
    if fixup.shared in shared:
        return shared[fixup.shared]
    if fixup.plain is not UNSET:
        value = unpack(fixup.plain)
    if fixup.order is not None:
        value = list(map(sort_set(value).__getitem__, fixup.order))
    if fixup.container:
        value = CONTAINERS[fixup.container](value)
    if fixup.zone:
        value = value.replace(tzinfo=ZoneInfo(fixup.zone[0]), fold=fixup.zone[1])
    if fixup.shared:
        shared[fixup.shared] = value
    if not fixup.parts:
        return value
    parts = list(value) if isinstance(value, tuple) else value
    keys: Any = list(value) if isinstance(value, dict) else None
    for key, inner in fixup.parts:
        if isinstance(key, str):
            # A deploy may have removed the field.
            if hasattr(value, key) or inner.plain is not UNSET or inner.shared in shared:
                assign(value, key, _apply(getattr(value, key, None), inner, shared))
        else:
            place = keys[key] if keys else key
            parts[place] = _apply(parts[place], inner, shared)
    return tuple.__new__(type(value), parts) if isinstance(value, tuple) else value
