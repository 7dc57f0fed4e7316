"""Finds a method that can use what a first-use block makes without coming to that block.

After a restore it would find nothing there. Only a use that is certain counts, and any name that
may lead to the block is taken to do so.
"""

from __future__ import annotations

import builtins
import dis
import inspect
from collections.abc import Iterator, Mapping
from contextlib import suppress
from types import CodeType, FunctionType
from typing import Any

from stoker.workflow.objects import setups
from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.source import public_methods

_CLOSES = ("close", "aclose")


class Bypass:
    def __init__(
        self,
        image: Image,
        blocks: list[setups.Setup],
        guard: str,
        made: Any,
        own: Mapping[str, Any] = {},
    ) -> None:
        """Only the blocks of `guard` matter, and the uses of the value `made`.
        `own` has the attributes of `self`."""
        self._image, self._made, self._own = image, made, own
        blocks = [each for each in blocks if each.guard == guard]
        setting = {each.code for each in blocks if guard in each.stores}
        self._leading = _names_that_lead_to(setting or {b.code for b in blocks}, image)
        # `a or {}` looks like a block too.
        self._blocks = [b for b in blocks if guard in b.stores or b.names & self._leading] or blocks
        self._guard, self._guarded = guard, {each.code for each in self._blocks}
        self._known: dict[tuple[FunctionType, CodeType, bool], bool] = {}

    def method(self) -> str | None:
        """The name of the first such method. But if another comes to the block and then uses what
        it made, the app knows to do so, and this one may be a helper or need no login."""
        methods = public_methods(self._image.cls)
        found = [name for name, each in methods.items() if self._call_uses_it(each, True)]
        others = (each for name, each in methods.items() if name not in found)
        return found[0] if found and not any(self._call_uses_it(e, False) for e in others) else None

    def has_a_way_in(self) -> bool:
        """Whether any method may come to the block."""
        methods = public_methods(self._image.cls).items()
        return any(self._leading & {name, each.__code__.co_name} for name, each in methods)

    def _call_uses_it(self, callee: Any, first: bool) -> bool:
        """With `first`, before it comes to the block. Without, anywhere outside the block."""
        callee = callee.fget if type(callee) is property else callee
        if type(callee) is not FunctionType:
            return False
        if not self._image.is_the_apps(callee.__globals__.get("__name__")):
            return self._call_uses_it(vars(callee).get("__wrapped__"), first)
        return self._uses_it(callee, callee.__code__, first)

    def _uses_it(self, function: FunctionType, code: CodeType, first: bool) -> bool:
        if (key := (function, code, first)) not in self._known:
            self._known[key] = False  # It may call itself.
            self._known[key] = (self._walk if first else self._search)(function, code)
        return self._known[key]

    def _search(self, function: FunctionType, code: CodeType) -> bool:
        steps = list(dis.get_instructions(code))
        blocks = [each.offsets for each in self._blocks if each.code is code]
        harmless = setups.changed_at(steps).union(*blocks)
        for step, after, value in zip(
            steps, steps[1:], self._values(function, steps), strict=False
        ):
            if step.offset in harmless and after.opname != "RETURN_VALUE":
                continue
            if value is self._made and not (_is_a_test(after) or after.argval in _CLOSES):
                return True
            if type(step.argval) is CodeType and self._uses_it(function, step.argval, False):
                return True
            if self._call_uses_it(value, False):
                return True
        return False

    def _walk(self, function: FunctionType, code: CodeType) -> bool:
        steps = list(dis.get_instructions(code))
        names = self._leading | ({self._guard} if code in self._guarded else set())
        gates = {s.offset for s in steps if s.opcode in setups.NAMING and s.argval in names}
        gated_lines = {setups.line_of(step) for step in steps if step.offset in gates}
        uses, harmless = set(), gates | setups.changed_at(steps)
        values = list(self._values(function, steps))
        for before, value, step, after in zip(
            values, values[1:], steps[1:], steps[2:], strict=False
        ):
            if value is self._made and not self._is_a_copy(step.argval, before):
                is_a_test = before is bool or _is_a_test(after)
                is_a_use = not (is_a_test or step.offset in harmless or after.argval in _CLOSES)
                if is_a_test and gates:  # It comes to the block if it has to.
                    gates.add(step.offset)
            elif type(step.argval) is CodeType:
                is_a_use = not gates and self._uses_it(function, step.argval, True)
                if not self._leading.isdisjoint(setups.all_names(step.argval)):
                    gates.add(step.offset)
            else:
                is_a_use = self._call_uses_it(value, True)
            # In `send(log_in())` the name that is loaded first is called last.
            if is_a_use and (step.offset in gates or setups.line_of(step) not in gated_lines):
                uses.add(step.offset)
        return setups.can_reach(steps, uses, gates)

    def _is_a_copy(self, name: Any, holder: Any) -> bool:
        """Text on `self` is saved with it."""
        return holder is self._image.cls and type(self._made) in SCALARS and name in self._own

    def _values(self, function: FunctionType, steps: list[dis.Instruction]) -> Iterator[Any]:
        """What each instruction loads, where that is plain. The class stands for `self`."""
        cls, value = self._image.cls, ABSENT
        owner = function.__qualname__.rpartition(".")[0]
        is_a_method = any(owner == base.__qualname__ for base in cls.__mro__)
        cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
        for step in steps:
            holder, value = value, ABSENT
            if step.opname == "LOAD_GLOBAL":
                value = function.__globals__.get(
                    step.argval, vars(builtins).get(step.argval, ABSENT)
                )
            elif step.opname in ("LOAD_ATTR", "LOAD_METHOD") and holder is not ABSENT:
                value = inspect.getattr_static(holder, step.argval, ABSENT)
                value = self._own.get(step.argval, value) if holder is cls else value
            elif is_a_method and setups.loads_self(step):
                value = cls
            elif step.opname == "LOAD_DEREF" and step.argval in cells:
                with suppress(ValueError):
                    value = cells[step.argval].cell_contents
            yield value


def _is_a_test(step: dis.Instruction) -> bool:
    if step.opname == "LOAD_CONST":
        return step.argval is None
    return step.opname.startswith(("POP_JUMP", "TO_BOOL", "UNARY_NOT"))


def _names_that_lead_to(goals: set[CodeType], image: Image) -> set[str]:
    """Those of the functions that may call them, of the classes of such methods, and of the
    variables that hold such functions."""
    callers: dict[str, list[CodeType]] = {}
    for function in image.functions:
        for name in setups.all_names(function.__code__):
            callers.setdefault(name, []).append(function.__code__)
    found, waiting = set[str](), list(goals)
    for code in waiting:
        for name in (*code.co_qualname.split("."), *image.holders.get(code, ())):
            found.add(name)
            waiting += callers.pop(name, ())
    return found
