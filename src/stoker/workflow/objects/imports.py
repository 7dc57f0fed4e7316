"""Tells when a call is the first to import a module."""

from __future__ import annotations

import sys
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from importlib.machinery import ModuleSpec, SourceFileLoader, SourcelessFileLoader
from types import ModuleType
from typing import Any

Around = Callable[[ModuleType], AbstractContextManager[None]]
"""Makes a context that is entered while a module's code runs."""


class _Finder:
    """It finds nothing by itself, and only wraps the loaders that the other finders give."""

    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        if not _watchers or self not in sys.meta_path:
            return None
        others = sys.meta_path[sys.meta_path.index(self) + 1 :]
        specs = (f.find_spec(name, path, target) for f in others if hasattr(f, "find_spec"))
        spec = next(filter(None, specs), None)
        if spec and isinstance(spec.loader, SourceFileLoader | SourcelessFileLoader):
            _wrap(spec.loader)
        return spec


def _wrap(loader: Any) -> None:
    def exec_module(module: ModuleType) -> None:
        del loader.exec_module
        with ExitStack() as stack:
            for around in list(_watchers):
                stack.enter_context(around(module))
            loader.exec_module(module)

    loader.exec_module = exec_module


_FINDER = _Finder()
_watchers: list[Around] = []
unwatch = _watchers.remove


def watch(around: Around) -> None:
    _watchers.append(around)
    if _FINDER not in sys.meta_path:
        sys.meta_path.insert(0, _FINDER)
