"""Finds a method that counts on what an earlier call has opened, and a new process would lack.

What it finds is refused. So anything that may open the thing is taken to, and only what certainly
uses it is taken to do that.
"""

from __future__ import annotations

import dis
import re
from inspect import getattr_static
from itertools import pairwise
from types import CodeType, FunctionType, ModuleType
from typing import Any

from stoker.workflow.objects import setups
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.places import Place, plain_name

_UNNAMED = ("__enter__", "__aenter__", "__await__", "__call__", "__getattr__", "__getitem__")
"""Methods that run without being named."""
_DEFINE_SQL = ("create_function", "create_aggregate", "create_window_function", "create_collation")

Step = dis.Instruction


class _Reliance:
    """Each test is of one instruction, and is also given the one before it."""

    def __init__(self, image: Image) -> None:
        self._image = image
        self._openers: set[str] = set()
        self._known: dict[FunctionType, bool] = {}

    def _opens(self, before: Step, step: Step) -> bool:
        return step.opcode in dis.hasname + dis.hasfree and step.argval in self._openers

    def _uses(self, function: FunctionType, before: Step, step: Step) -> bool:
        return self._relies(self._named(function, before, step))

    def _looks(self, function: FunctionType, before: Step, step: Step) -> bool:
        """Whether it may be finding out if the thing is open, as from a flag of the process's."""
        is_a_flag = step.opcode in dis.hasname and setups.may_change(function, step.argval)
        return is_a_flag and not setups.loads_self(before)

    def _named(self, function: FunctionType, before: Step, step: Step) -> Any:
        if step.opname == "LOAD_GLOBAL":
            return function.__globals__.get(step.argval)
        if step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            if setups.loads_self(before) and _is_a_method(function, self._image.cls):
                return getattr_static(self._image.cls, step.argval, None)
            if type(module := function.__globals__.get(str(before.argval))) is ModuleType:
                return vars(module).get(step.argval)
        return None

    def _relies(self, function: Any) -> bool:
        """Whether it can come to a use with no opening before that, and none after."""
        function = function.fget if type(function) is property else function
        if type(function) is not FunctionType or function not in self._image.functions:
            return False
        if function not in self._known:
            self._known[function] = False  # It may call itself.
            self._known[function] = not self._is_excused(function) and self._walk(function)
        return self._known[function]

    def _is_excused(self, function: FunctionType) -> bool:
        return False

    def _walk(self, function: FunctionType) -> bool:
        pairs = _pairs(function.__code__)
        stops = {b.offset for a, b in pairs if self._opens(a, b) or self._has_an_opening(b.argval)}
        last = max(stops, default=-1)
        uses = {b.offset for a, b in pairs if self._uses(function, a, b)}
        looks = uses.union(b.offset for a, b in pairs if self._looks(function, a, b))
        stops.update(offset for offset in looks if offset < last)
        return setups.can_reach(function, uses, stops)

    def _has_an_opening(self, code: Any) -> bool:
        inner = setups.codes(code) if type(code) is CodeType else ()
        return any(self._opens(*pair) for each in inner for pair in _pairs(each))

    def method(self, openers: set[str]) -> str:
        """The name of such a method, if there is one. `openers` are names of functions."""
        cls = self._image.cls
        named = {each: set(setups.all_names(each.__code__)) for each in self._image.functions}
        while not openers <= self._openers:
            self._openers |= openers
            openers = {setups.called_as(each) for each, names in named.items() if names & openers}
        if self._openers.isdisjoint(self._image.names) or not self._openers.isdisjoint(_UNNAMED):
            return ""
        own = (setups.changes([each]).own for each in named if each.__name__ in self._openers)
        entries = (name for name in sorted(set(dir(cls)).difference(*own)) if name[0] != "_")
        return next((n for n in entries if self._relies(getattr_static(cls, n, None))), "")


class _OnAnAttribute(_Reliance):
    def __init__(self, image: Image, holder: Place, name: str, on_first_use: bool) -> None:
        super().__init__(image)
        self._holder, self._name, self._on_first_use = holder.value, name, on_first_use
        self._holders_names = {plain_name(s) for _, s in (*holder.aliases, (None, holder.step))}

    def _is_the_holder(self, function: FunctionType, step: Step) -> bool:
        if setups.loads_self(step):
            return _is_a_method(function, type(self._holder))
        if step.opname == "LOAD_GLOBAL":
            return function.__globals__.get(step.argval) is self._holder
        return step.opname == "LOAD_ATTR" and step.argval in self._holders_names

    def _opens(self, before: Step, step: Step) -> bool:
        if step.opname == "STORE_ATTR" and step.argval == self._name:
            return before.opname != "LOAD_CONST"
        return super()._opens(before, step)

    def _uses(self, function: FunctionType, before: Step, step: Step) -> bool:
        if step.opname in ("LOAD_ATTR", "LOAD_METHOD") and self._is_the_holder(function, before):
            member = getattr_static(type(self._holder), step.argval, None)
            return step.argval == self._name or self._relies(member)
        return super()._uses(function, before, step)

    def _looks(self, function: FunctionType, before: Step, step: Step) -> bool:
        return self._is_the_holder(function, step) or super()._looks(function, before, step)

    def _is_excused(self, function: FunctionType) -> bool:
        """It cleans up, or allows for a first use that has yet to come."""
        if not {"close", "aclose"}.isdisjoint(function.__code__.co_names):
            return True
        after = (b.opname for a, b in _pairs(function.__code__) if a.argval == self._name)
        return self._on_first_use and any(re.search("_IF_|BOOL|NOT|LOAD_CONST", n) for n in after)

    def find(self) -> str:
        named = (f for f in self._image.functions if self._name in setups.all_names(f.__code__))
        openers = {each.__name__ for each in named if self._has_an_opening(each.__code__)}
        return self.method(openers - {"__init__"})


class _OnSql(_Reliance):
    def __init__(self, image: Image, names: set[str]) -> None:
        super().__init__(image)
        name = f"({'|'.join(map(re.escape, names))})"
        self._use = re.compile(
            rf"\b(select|set|values)\b.*\b({name}\(|collate {name}\b)", re.I | re.S
        )

    def _uses(self, function: FunctionType, before: Step, step: Step) -> bool:
        text = step.argval if step.opname == "LOAD_CONST" else self._named(function, before, step)
        return bool(self._use.search(text)) if type(text) is str else self._relies(text)


def on_an_attribute(image: Image, holder: Place, name: str, on_first_use: bool) -> str:
    """The method that counts on a resource in a global object, if any does."""
    return _OnAnAttribute(image, holder, name, on_first_use).find()


def why_sql_is_lost(image: Image, first: str, now: str) -> str:
    """Nothing unless a method counts on a function that a connection has gained."""
    gained = set(now.split("\0")).difference(first.split("\0"), [""])
    if gained and (first, now) not in image.relying:
        names = {each.rpartition("/")[0] for each in gained}
        image.relying[first, now] = _OnSql(image, names).method(set(_DEFINE_SQL))
    if method := image.relying.get((first, now)):
        return (
            f"`{method}` uses one that a restore would lose. Create it where the connection opens"
        )
    return ""


def _pairs(code: CodeType) -> list[tuple[Step, Step]]:
    return list(pairwise(s for s in dis.get_instructions(code) if s.opname != "EXTENDED_ARG"))


def _is_a_method(function: FunctionType, cls: type) -> bool:
    return function.__qualname__.rpartition(".")[0] in (base.__qualname__ for base in cls.__mro__)
