"""Notices the first name or value that the app's import makes and that would differ in another.

Every fork would have the same one, so tenants would meet in a folder that each takes for its own.
"""

import random
import sys
import tempfile
from collections.abc import Callable
from types import FrameType
from typing import Any

from stoker.workflow.copies import is_installed, is_standard

_TEMPORARY = {
    tempfile.mkdtemp.__code__: "a temporary folder",
    vars(tempfile)["_mkstemp_inner"].__code__: "a temporary file",
    tempfile.mktemp.__code__: "a temporary name",
}
_SEED = random.Random.seed.__code__
_CLOCKS = ("time", "time_ns", "strftime", "localtime", "gmtime", "ctime", "now", "utcnow", "today")
_DIRECT = {
    **dict.fromkeys(_CLOCKS, "the time"),
    **dict.fromkeys(("random", "getrandbits", "generate_time_safe"), "a random value"),
    "getpid": "the process id",
}
"""Functions in C. Libraries call them for ends of their own, so only the app's calls count."""


class Draws:
    """It watches from `start` to the first draw, and calls `before` just ahead of that.

    What a library draws as it is imported does not count.
    """

    def __init__(self, spec: str) -> None:
        self._package = spec.partition(":")[0].partition(".")[0]
        self.seeded = False
        """Whether `random`'s own generator has been given a seed."""

    def start(self, before: Callable[[str], None]) -> None:
        self._before = before
        sys.setprofile(self._watch)

    def stop(self) -> None:
        if sys.getprofile() == self._watch:
            sys.setprofile(None)

    def _watch(self, frame: FrameType, event: str, called: Any) -> None:
        if event == "c_call":
            if (name := called.__name__) in _DIRECT and self._is_the_apps(_caller(frame)):
                self._found(_DIRECT[name])
            elif name == "urandom" and self._is_the_apps(_statement(frame)):
                self._found("a random value")
        elif event == "call":
            if frame.f_code.co_filename == tempfile.__file__:
                if frame.f_code in _TEMPORARY and self._is_the_apps(_statement(frame)):
                    self._found(_TEMPORARY[frame.f_code])
            elif frame.f_code is _SEED and frame.f_locals["self"] is vars(random)["_inst"]:
                self.seeded = frame.f_locals["a"] is not None

    def _found(self, what: str) -> None:
        self.stop()
        self._before(what)

    def _is_the_apps(self, frame: FrameType | None) -> bool:
        if frame is None or frame.f_code.co_filename.startswith("<frozen"):
            return False
        path = frame.f_globals.get("__file__")
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        if package in ("stoker", "__main__") or type(path) is not str:
            return False
        return package == self._package or not (is_installed(path) or is_standard(path))


def _caller(frame: FrameType | None) -> FrameType | None:
    while frame and frame.f_globals.get("__name__") in ("random", "uuid"):
        frame = frame.f_back
    return frame


def _statement(frame: FrameType | None) -> FrameType | None:
    """The statement at the top of a module that has led to it."""
    while frame and not _begins_a_module(frame):
        frame = frame.f_back
    return frame


def _begins_a_module(frame: FrameType) -> bool:
    """A compiled module has no frame, so the import's own stands for it."""
    name, path = frame.f_code.co_name, frame.f_code.co_filename
    return path.startswith("<frozen importlib") or (name == "<module>" and not path.startswith("<"))
