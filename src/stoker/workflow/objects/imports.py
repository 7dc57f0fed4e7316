"""Tells when a method is the first to import a module."""

from __future__ import annotations

import sys
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager
from importlib.machinery import ModuleSpec, SourceFileLoader, SourcelessFileLoader
from types import ModuleType
from typing import Any

Around = Callable[[str], AbstractContextManager[None]]
"""Given a module's name, it is entered while that module and all that it imports are run."""


class _Finder(threading.local):
    """It finds nothing by itself, and only wraps the loaders that the other finders give."""

    around: Around | None = None
    in_this_thread: Around | None = None
    importing = False

    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        around = self.in_this_thread or _Finder.around  # Another thread may be changing that.
        if self.importing or around is None or self not in sys.meta_path:
            return None
        others = sys.meta_path[sys.meta_path.index(self) + 1 :]
        specs = (f.find_spec(name, path, target) for f in others if hasattr(f, "find_spec"))
        spec = next(filter(None, specs), None)
        if spec and isinstance(spec.loader, SourceFileLoader | SourcelessFileLoader):
            self._wrap(spec.loader, name, around)
        return spec

    def _wrap(self, loader: Any, name: str, around: Around) -> None:
        def exec_module(module: ModuleType) -> None:
            del loader.exec_module
            with around(name):
                self.importing = True
                try:
                    loader.exec_module(module)
                finally:
                    self.importing = False

        loader.exec_module = exec_module


_FINDER = _Finder()


def watch(around: Around | None) -> None:
    """It takes the place of the last one given."""
    _Finder.around = around
    _install(around)


def watch_this_thread(around: Around | None) -> None:
    _FINDER.in_this_thread = around
    _install(around)


def _install(around: Around | None) -> None:
    if around and _FINDER not in sys.meta_path:
        sys.meta_path.insert(0, _FINDER)
