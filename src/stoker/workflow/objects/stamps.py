"""Tells whether an object has changed that cannot be taken apart, such as a library's."""

from __future__ import annotations

import copy
import ctypes
import gc
from collections import deque
from collections.abc import Callable
from functools import partial
from types import AsyncGeneratorType, CoroutineType, FrameType, GeneratorType
from typing import Any

from stoker.limits import MIB
from stoker.workflow.objects.changes import Fingerprint, is_derived
from stoker.workflow.objects.graph.layouts import SCALARS, attributes, layout_of
from stoker.workflow.objects.kinds import QUEUES

_FRAMES: dict[Any, str] = {
    GeneratorType: "gi_frame",
    AsyncGeneratorType: "ag_frame",
    CoroutineType: "cr_frame",
}


def of_data(package: str, value: Any) -> Callable[[], bool]:
    if isinstance(value, QUEUES) or _is_a_built_in_iterator(value):
        return _compared(_position, value)
    return partial(Fingerprint(value, package, MIB).differs, value)


def of_a_setting(package: str, value: Any) -> Callable[[], bool]:
    """A value in a resource, such as its headers. A note that its library makes in it when it is
    read leaves it equal to what it was."""
    differs = of_data(package, value)
    try:
        first = copy.deepcopy(value)
        if (first == value) is not True:
            return differs
    except Exception:  # A library's own `__reduce__` or `__eq__` may raise anything.
        return differs
    return lambda: differs() and (first == value) is not True


def of_a_model(package: str, value: Any) -> Callable[[], bool]:
    """It may be far too large to compare, so only its own numbers, texts and sizes are."""

    def outline(model: Any) -> Any:
        return {
            name: repr(part) if type(part) in SCALARS else len(part)
            for name, part in attributes(model).items()
            if type(part) in SCALARS or type(part) in (list, dict, set, deque)
            if not (part is None or "cache" in name or is_derived(type(model), name, package))
        }

    first = outline(value)
    return lambda: not first.items() <= outline(value).items()


def _compared(read: Callable[[Any], Any], value: Any) -> Callable[[], bool]:
    first = read(value)
    return lambda: read(value)[0] != first[0]


def _is_a_built_in_iterator(value: Any) -> bool:
    cls = type(value)
    if cls.__module__ == "_io" or layout_of(cls):
        return False
    return cls in _FRAMES or hasattr(cls, "__next__")


def _position(value: Any) -> tuple[list[Any], list[Any]]:
    """What to compare, and the objects whose ids are in that."""
    marks: list[Any] = []
    held = [value]
    if isinstance(value, QUEUES):
        waiting = getattr(value, "queue", None) or getattr(value, "_queue", None) or ()
        return [value.qsize(), *map(id, held := list(waiting))], held
    met = {id(value)}
    for each in held:
        cls = type(each)
        if cls in _FRAMES:
            frame = getattr(each, _FRAMES[cls])
            marks.append(frame and frame.f_lasti)
        elif _is_a_built_in_iterator(each):  # Its position is somewhere in its C structure.
            start = object.__basicsize__
            marks.append(ctypes.string_at(id(each) + start, cls.__basicsize__ - start))
        elif cls is not tuple:
            continue
        parts = [part for part in gc.get_referents(each) if type(part) is not FrameType]
        marks += map(id, parts)
        held += (part for part in parts if id(part) not in met)
        met.update(map(id, parts))
    return marks, held
