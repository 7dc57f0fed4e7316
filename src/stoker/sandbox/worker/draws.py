"""Notices the first name or value that the app's import makes and that would differ in another.

Every fork would have the same one, so tenants would meet in a folder that each takes for its own.
"""

import linecache
import os
import random
import re
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import PurePath
from types import FrameType, ModuleType
from typing import Any

from stoker.sandbox.worker.chance import numpy_has_drawn
from stoker.workflow.copies import is_installed, is_standard
from stoker.workflow.objects.graph.layouts import space_of

_TEMPORARY = (
    tempfile.mkdtemp.__code__,
    tempfile.mktemp.__code__,
    vars(tempfile)["_mkstemp_inner"].__code__,
)
_SEED = random.Random.seed.__code__
_CHANCE = ("random", "getrandbits", "generate_time_safe")
_READINGS = (
    "getpid", "time", "time_ns", "strftime", "localtime", "gmtime", "now", "utcnow", "today",
)  # fmt: skip
_DIRECT = frozenset(_CHANCE + _READINGS)
"""Functions in C. Libraries call them for ends of their own, so their calls count for less."""
_DISGUISES = frozenset({"hexdigest", "digest", "hash", "hex", "crc32", "adler32", "b2a_base64"})
_WORD = re.compile(r"[^\W_]{3,}")
_NAME_CHARACTERS_MAX = 300


class Draws:
    """It watches from `start` on, and calls `before` just ahead of the first draw.

    What a library draws as it is imported does not count. The time and the process id are mostly
    read for a log, so they count only if they turn up in a name. A hash of them, and what numpy or
    another library draws for the app, count if some name has a word that nothing else explains.
    """

    def __init__(self, spec: str) -> None:
        self._package = spec.partition(":")[0].partition(".")[0]
        self._seeded: set[int] = set()
        self._before: Callable[[], None] | None = None
        self._by_chance = False
        self._unsure = self._app_has_read = False
        self._numpys = 0
        self._read_at: float | None = None

    def start(self, before: Callable[[], None]) -> None:
        self._before = before
        sys.setprofile(self._watch)

    def stop(self) -> None:
        if sys.getprofile() == self._watch:
            sys.setprofile(None)

    def is_seeded(self, generator: object) -> bool:
        return id(generator) in self._seeded

    def matter(self) -> bool:
        """Whether the import has made something that tenants may not share."""
        if self._by_chance:
            return True
        modules = (each for each in list(sys.modules.values()) if type(each) is ModuleType)
        spaces = list(filter(self._owns, map(vars, modules)))
        names = [name for space in spaces for name in _names_in(space)]
        if self._read_at and any(map(_marks(self._read_at, time.time()).search, names)):
            return True
        return (self._unsure or numpy_has_drawn(self._numpys)) and _has_a_new_word(names, spaces)

    def _watch(self, frame: FrameType, event: str, called: Any) -> None:
        if event == "c_call":
            if (name := called.__name__) in _DIRECT:
                if not self.is_seeded(called.__self__) and (caller := _caller(frame)):
                    self._called_by(caller, name in _CHANCE)
            elif name in _DISGUISES and self._app_has_read:
                self._unsure |= self._is_the_apps(_caller(frame))
            elif name == "urandom" and _seeds_numpy(frame):
                self._numpys += self._is_the_apps(_statement(frame))
            elif name == "urandom":
                self._found_if_led_by_the_app(frame)
        elif event == "call":
            if frame.f_code.co_filename == tempfile.__file__ and frame.f_code in _TEMPORARY:
                self._found_if_led_by_the_app(frame)
            elif frame.f_code is _SEED:
                note = self._seeded.discard if frame.f_locals["a"] is None else self._seeded.add
                note(id(frame.f_locals["self"]))

    def _called_by(self, caller: FrameType, by_chance: bool) -> None:
        if self._is_the_apps(caller):
            self._app_has_read = True
            self._found(by_chance)
        elif _is_a_librarys(caller) and self._is_the_apps(_statement(caller)):
            self._unsure |= by_chance
            self._found(by_chance=False)

    def _found_if_led_by_the_app(self, frame: FrameType) -> None:
        if self._is_the_apps(_statement(frame)):
            self._found(by_chance=True)

    def _found(self, by_chance: bool) -> None:
        if by_chance:
            self._by_chance = True
            self.stop()
        self._read_at = self._read_at or time.time()
        before, self._before = self._before, None
        if before:
            before()

    def _is_the_apps(self, frame: FrameType | None) -> bool:
        if frame is None or frame.f_code.co_filename.startswith("<frozen"):
            return False
        return self._owns(frame.f_globals)

    def _owns(self, space: dict[str, Any]) -> bool:
        path, package = space.get("__file__"), str(space.get("__name__")).partition(".")[0]
        if package in ("stoker", "__main__") or type(path) is not str:
            return False
        return package == self._package or not (is_installed(path) or is_standard(path))


def _marks(first: float, last: float) -> re.Pattern[str]:
    """The process id, and the usual spellings of a time between those two, to the minute."""
    found = [rf"(?<!\d){os.getpid()}(?!\d)"]
    for moment in range(int(first), int(last) + 31, 30):
        found.append(str(moment // 100))
        found += (
            time.strftime(r"%H\D?%M\D?\d\d", f(moment)) for f in (time.localtime, time.gmtime)
        )
        found += (time.strftime(r"%d\D?%H\D?%M", f(moment)) for f in (time.localtime, time.gmtime))
    return re.compile("|".join(found))


def _has_a_new_word(names: list[str], spaces: list[dict[str, Any]]) -> bool:
    """One that is not in these modules' source or paths, or in the environment."""
    paths = [space["__file__"] for space in spaces]
    lines = (line for path in paths for line in linecache.getlines(path))
    known = " ".join(
        [*paths, *sys.path, str(tempfile.tempdir), *os.environ.values(), *lines]
    ).lower()
    words = set(_WORD.findall(" ".join(names).lower()))
    return any(word not in known for word in words - set(_WORD.findall(known)))


def _is_a_librarys(frame: FrameType) -> bool:
    is_ours = str(frame.f_globals.get("__name__")).startswith("stoker.")
    return not is_ours and is_installed(frame.f_code.co_filename)


def _names_in(space: dict[str, Any]) -> Iterator[str]:
    """The short texts and paths in a module's variables, and directly inside those."""
    for variable, value in list(space.items()):
        if variable[:2] != "__" and not issubclass(type(value), ModuleType):
            held = value if type(value) is dict else space_of(value) or {}
            parts = value if type(value) in (list, tuple) else held.values()
            for part in (value, *islice(parts, 100)):
                is_a_name = type(part) is str or issubclass(type(part), PurePath)
                if is_a_name and len(name := str(part)) <= _NAME_CHARACTERS_MAX:
                    yield name


def _seeds_numpy(frame: FrameType) -> bool:
    """Each worker gives such a generator a new seed. numpy's own frames cannot be seen."""
    if frame.f_code.co_name != "getrandbits" or not frame.f_back or "numpy" not in sys.modules:
        return False
    names = frame.f_back.f_code.co_names
    return frame.f_locals.get("k") == 128 and {"randbits", "getrandbits"}.isdisjoint(names)


def _caller(frame: FrameType | None) -> FrameType | None:
    while frame and frame.f_globals.get("__name__") in ("random", "uuid", "base64"):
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
