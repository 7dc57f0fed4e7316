"""Tells whose variable a name in some code is, since unrelated code may have the same name."""

from __future__ import annotations

import dis
import sys
from collections.abc import Collection, Iterable
from itertools import pairwise
from types import FunctionType, ModuleType
from typing import Any

from stoker.workflow.objects.graph.layouts import SCALARS

Variable = tuple[str, int | None]
"""A name, with the id of what holds it or of its value. None is a holder that is not known, and
0 is `self`."""


def variables(function: FunctionType, steps: Iterable[dis.Instruction]) -> set[Variable]:
    """Those that the names in some of a function's instructions may stand for."""
    steps = list(steps)
    of_self = {b.offset for a, b in pairwise(steps) if a.argval == "self"}
    named = [step for step in steps if step.opcode in dis.hasname + dis.hasfree]
    spaces = _spaces(function, {step.argval for step in named})
    own = {id(function.__globals__): function.__globals__}
    found: set[Variable] = set()
    for step in named:
        name = step.argval
        among = own if step.opname.endswith("_GLOBAL") else spaces
        holders = [key for key, space in among.items() if name in space or among is own]
        values = (among[key].get(name) for key in holders)
        holders += [id(value) for value in values if type(value) not in SCALARS]
        found.update((name, key) for key in holders or (0 if step.offset in of_self else None,))
    return found


def in_common(one: set[Variable], other: set[Variable]) -> set[str]:
    """The names that may stand for one variable in both. An unknown holder may be any."""
    unknown = {name for name, holder in one | other if holder is None}
    names = {name for name, _ in one} & {name for name, _ in other}
    return {name for name, _ in one & other} | (names & unknown)


def may_call(function: FunctionType, names: Collection[str], other: FunctionType) -> bool:
    """Whether the part of `function` that has these names can mean `other` by one of them."""
    if other.__name__ not in names:
        return False
    if "." in other.__qualname__:  # Any object may be of its class.
        return True
    for space in (function.__globals__, *_spaces(function, names).values()):
        found = space.get(other.__name__)
        if space is other.__globals__:
            return True
        if callable(found) and getattr(found, "__module__", None) == other.__module__:
            return True
    return False


def _spaces(function: FunctionType, names: Collection[str]) -> dict[int, Any]:
    """The variables of the function's class, and of the modules and classes that it names."""
    names = {*names, *function.__code__.co_names}
    waiting = [function.__globals__.get(function.__qualname__.partition(".")[0])]
    waiting += (each.get(name) for name in names for each in (function.__globals__, sys.modules))
    found: dict[int, Any] = {}
    for holder in waiting:
        if issubclass(type(holder), type):
            found |= {id(base): vars(base) for base in holder.__mro__[:-1]}  # type: ignore[union-attr]
        elif type(holder) is ModuleType and id(space := vars(holder)) not in found:
            found[id(space)] = space
            waiting += map(space.get, names)
    return found
