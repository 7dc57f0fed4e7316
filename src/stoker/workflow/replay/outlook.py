"""Finds what waiting coroutines can still refer to, going by the names in the code left to run.

`reach` asks what an agent could get at. This leaves out the variables that its code will not read
again, and the attributes of the app's objects that neither it nor the functions it names mention.
"""

import asyncio
import gc
import inspect
import sys
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import aclosing, closing
from contextvars import ContextVar
from types import FunctionType, ModuleType
from typing import Any

from stoker.workflow.replay.frames import frame_of, still_usable
from stoker.workflow.replay.paths import names_in, names_to_come, variables_to_come
from stoker.workflow.replay.reach import reached

_CALLED_UNNAMED = {
    "__aenter__", "__aexit__", "__aiter__", "__anext__", "__await__", "__call__", "__enter__",
    "__exit__", "__getattr__", "__getitem__", "__iter__", "__next__", "__bool__", "__len__",
    "__contains__", "__setitem__", "__delitem__", "__iadd__",
}  # fmt: skip
_CODE = FunctionType, ModuleType, type, property, staticmethod, classmethod, ContextVar


class Outlook:
    __slots__ = ("_dead_end", "_due", "_named", "_names", "_opened", "_seen")

    def __init__(self, dead_end: Callable[[Any], bool]) -> None:
        self._dead_end = dead_end
        self._due: list[Any] = []
        self._seen: dict[int, Any] = {}
        self._opened: set[int] = set()
        self._names = set(_CALLED_UNNAMED)
        self._named: defaultdict[str, list[Any]] = defaultdict(list)
        """What each name that has not come up yet would lead to."""

    def add(self, values: list[Any]) -> None:
        self._due += values

    def add_coroutine(self, coroutine: Any, raising: bool) -> None:
        """`raising`: its `await` is going to raise."""
        frame = frame_of(coroutine)
        self._due += still_usable(coroutine, variables_to_come(frame, raising, cancels=True))
        if is_the_app_s(frame.f_globals.get("__name__")):
            self._mention(names_to_come(frame, raising), frame.f_globals)

    def search(self) -> Iterator[Any]:
        """Each thing comes once, however often this is called."""
        while self._due:
            roots, self._due = self._due, []
            for item in reached(roots, self._stops_at, self._seen):
                yield item
                if not self._dead_end(item):
                    self._open(item)

    def _stops_at(self, item: Any) -> bool:
        return self._dead_end(item) or issubclass(type(item), type) or _has_attributes(item)

    def _open(self, item: Any) -> None:
        kind = type(item)
        if kind is FunctionType and is_the_app_s(item.__module__):
            self._mention(names_in(item.__code__), item.__globals__)
        elif kind is ModuleType and is_the_app_s(item.__name__):
            self._offer(vars(item), only_code=True)
        elif kind in (aclosing, closing):
            self._mention({"aclose", "close"}, {})
        elif issubclass(kind, type):
            self._open_class(item)
        elif is_the_app_s(kind.__module__):
            self._open_class(kind)
            if _has_attributes(item):
                self._offer(attributes := vars(item), only_code=False)
                offered = {id(attributes), id(kind), *map(id, attributes.values())}
                self._due += (each for each in gc.get_referents(item) if id(each) not in offered)

    def _open_class(self, kind: type) -> None:
        for each in kind.__mro__:
            if id(each) not in self._opened and is_the_app_s(each.__module__):
                self._opened.add(id(each))
                self._offer(vars(each), only_code="<locals>" not in each.__qualname__)

    def _offer(self, attributes: Mapping[str, Any], only_code: bool) -> None:
        """The data of a module or its classes is not the agent's, and may differ in a replay."""
        for name, value in attributes.items():
            if not only_code or issubclass(type(value), _CODE):
                (self._due if name in self._names else self._named[name]).append(value)

    def _mention(self, names: set[str], scope: dict[str, Any]) -> None:
        self._names |= names
        for name in names:
            self._due += self._named.pop(name, ())
            if issubclass(type(value := scope.get(name)), _CODE):
                self._due.append(value)


class Waits(Outlook):
    """Finds how the code waits. It enters only functions that can wait, since through a logger it
    would come to whatever this process happens to have imported."""

    __slots__ = ()

    def names(self) -> set[str]:
        deque(self.search(), maxlen=0)
        return self._names

    def _open(self, item: Any) -> None:
        if type(item) is not FunctionType or _can_wait(item):
            super()._open(item)

    def _mention(self, names: set[str], scope: dict[str, Any]) -> None:
        super()._mention(names, scope)
        if any(scope.get(name) is asyncio.sleep for name in names):
            self._names.add("sleep")


def _can_wait(function: FunctionType) -> bool:
    is_async = inspect.iscoroutinefunction(function) or inspect.isasyncgenfunction(function)
    makes_a_sleep = {"asyncio", "sleep"}.issubset(function.__code__.co_names)
    return is_async or makes_a_sleep or function.__name__ == "<lambda>"


def _has_attributes(item: Any) -> bool:
    kind = type(item)
    return bool(kind.__dictoffset__) and is_the_app_s(kind.__module__)


def is_the_app_s(module: Any) -> bool:
    package = str(module).partition(".")[0]
    return package != "stoker" and package not in sys.stdlib_module_names
