"""Notices the random names and values that the app's own code makes as it is imported.

Every fork would have the same ones, so tenants would meet in a folder that each takes for its own.
"""

import os
import random
import sys
import tempfile
from collections.abc import Callable
from functools import wraps
from types import FrameType
from typing import Any

from stoker.workflow.copies import is_installed, is_standard

_SOURCES = (
    (tempfile, "mkdtemp", "a temporary folder"),
    (tempfile, "_mkstemp_inner", "a temporary file"),
    (os, "urandom", "a random value"),
    (random, "_urandom", "a random value"),
)


class Draws:
    """Make it before the import. What a library draws as it is imported does not count."""

    def __init__(self, spec: str) -> None:
        self.first: str | None = None
        self._package = spec.partition(":")[0].partition(".")[0]
        self._plain = [(module, name, getattr(module, name)) for module, name, _ in _SOURCES]
        for module, name, what in _SOURCES:
            setattr(module, name, self._noting(getattr(module, name), what))

    def stop(self) -> None:
        for module, name, plain in self._plain:
            if getattr(getattr(module, name), "__wrapped__", None) is plain:
                setattr(module, name, plain)

    def _noting(self, draw: Callable[..., Any], what: str) -> Callable[..., Any]:
        @wraps(draw)
        def noting(*args: Any, **options: Any) -> Any:
            if self.first is None and self._is_the_apps(sys._getframe().f_back):
                self.first = what
            return draw(*args, **options)

        return noting

    def _is_the_apps(self, frame: FrameType | None) -> bool:
        """Whether a statement at the top of one of the app's modules has led to it."""
        while frame and not _begins_a_module(frame):
            frame = frame.f_back
        if frame is None or (path := frame.f_code.co_filename).startswith("<frozen"):
            return False
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_a_librarys = package == "stoker" or is_installed(path) or is_standard(path)
        return package == self._package or not is_a_librarys


def _begins_a_module(frame: FrameType) -> bool:
    """A compiled module has no frame, so the import's own stands for it."""
    name, path = frame.f_code.co_name, frame.f_code.co_filename
    return path.startswith("<frozen importlib") or (name == "<module>" and not path.startswith("<"))
