"""Checks a method's call as a sandbox does, in a process that the test and all its tools share."""

from __future__ import annotations

import os
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import contextmanager
from types import CellType, ModuleType
from typing import Any, Self

from stoker.testing.clock import living_children
from stoker.testing.private import PrivateState, complaint
from stoker.workflow.calls import Parked
from stoker.workflow.objects import imports
from stoker.workflow.objects.generators import Reader
from stoker.workflow.objects.graph.layouts import ABSENT, layout_of
from stoker.workflow.objects.graph.stored import pairs
from stoker.workflow.objects.guard import AppGuard, stepwise
from stoker.workflow.objects.imported import Imported, ImportedContainer
from stoker.workflow.objects.lifecycle import guard_with
from stoker.workflow.objects.settings import ENVIRONMENT, FOLDER, ProcessSettings

_BY_TOOLS: dict[tuple[ModuleType, str], tuple[Any, Any]] = {}
"""Each global that a tool has assigned in any rehearsal, with its values before and after."""


def noting_globals(call: Awaitable[Any], modules: Collection[ModuleType]) -> Awaitable[Any]:
    """Awaits a tool's call."""
    spaces: list[dict[str, Any]] = []

    def before() -> None:
        spaces[:] = [vars(module).copy() for module in modules]

    def after() -> None:
        for module, space in zip(modules, spaces, strict=True):
            for name, old in space.items():
                if (new := vars(module).get(name, old)) is not old:
                    first, last = _BY_TOOLS.get((module, name), (old, old))
                    _BY_TOOLS[module, name] = first if last is old else old, new

    return stepwise(call, before, after)


def without_tools_globals(call: Awaitable[Any]) -> Awaitable[Any]:
    """Awaits a method's call. On a sandbox it would not find a client that a tool had made."""
    hidden: set[tuple[ModuleType, str]] = set()

    def swap(key: tuple[ModuleType, str], found: Any, wanted: Any) -> None:
        if vars(key[0]).get(key[1], ABSENT) is found:
            setattr(*key, wanted)
            hidden.add(key)

    def hide() -> None:
        for key, (first, last) in _BY_TOOLS.items():
            swap(key, last, first)

    def show() -> None:
        for key in hidden:
            swap(key, *_BY_TOOLS[key])

    return stepwise(call, hide, show)


class ConcurrentCalls:
    """The calls of tools and methods that are under way."""

    def __init__(self) -> None:
        self._begun = self._ended = 0

    @contextmanager
    def join(self) -> Iterator[Callable[[], bool]]:
        """Gives a function that says whether no other call has run beside this one."""
        alone_at = self._ended + 1
        self._begun += 1
        try:
            yield lambda: self._begun == alone_at
        finally:
            self._ended += 1


class RehearsedGuard(AppGuard):
    """Guards one call. If others run beside it, it answers only for what its own steps did."""

    def __init__(
        self, imported: Imported, is_alone: Callable[[], bool], seeded: list[Reader]
    ) -> None:
        self._seeded_by_the_app = seeded
        super().__init__(imported, ProcessSettings(), living_children)
        self._is_alone = is_alone
        self._before_the_step: set[Any] = set()
        self._own: set[Any] = set()
        self._private: Callable[[], list[str]] = list

    def watch_private_state(self, may_remember: Collection[str]) -> None:
        self._private = PrivateState(self._imported, may_remember).changed

    def check(self, cls: type, instance: Any) -> None:
        super().check(cls, instance)
        for title in filter(self._answers_for, self._private()):
            raise Parked(complaint(cls, title))  # It fails the test, and no agent can catch it.

    def __enter__(self) -> Self:
        guard_with(self)
        return self

    def __exit__(self, *_: object) -> None:
        """On a sandbox the call's changes would end here, so those that can be are undone."""
        guard_with(None)
        imports.unwatch(self._importing)
        for title, holder in self._imported.changed_holders():
            if self._answers_for(title):
                _undo(holder, title.removeprefix(holder.title))
        changed = list(filter(self._answers_for, self._settings.changed()))
        if FOLDER in changed:
            os.chdir(self._settings.first[FOLDER])
        if ENVIRONMENT in changed:
            os.environb.clear()
            os.environb.update(self._settings.first[ENVIRONMENT])

    def follow(self, call: Awaitable[Any]) -> Awaitable[Any]:
        return stepwise(call, self._begin_step, self._end_step)

    def _seeded(self) -> list[Reader]:
        return self._seeded_by_the_app

    def _findings(self) -> set[Any]:
        changed = *self._imported.changed(), *self._private(), *self._settings.changed()
        return {*changed, *self._running()}

    def _begin_step(self) -> None:
        self._before_the_step = self._findings()

    def _end_step(self) -> None:
        self._own |= self._findings() - self._before_the_step

    def _answers_for(self, finding: Any) -> bool:
        return self._is_alone() or finding in self._own or finding not in self._before_the_step

    def empty_caches(self) -> list[str]:
        """Empty the caches that the call was the first to fill, and return the advice on them."""
        advice = self.advice()
        for each, first in self._caches:
            if not first.currsize:
                each.cache_clear()
        return advice


def _undo(holder: ImportedContainer, name: str) -> None:
    value, layout = holder.value, layout_of(type(holder.value))
    if holder.owner is not None:
        first = dict(pairs(holder.first))
        setattr(holder.owner, name, first[name]) if name in first else delattr(holder.owner, name)
    elif type(value) is CellType and holder.first:
        [value.cell_contents] = holder.first
    elif isinstance(value, dict | list | set | deque) and layout and layout.fill:
        layout.fill(value, holder.first)
