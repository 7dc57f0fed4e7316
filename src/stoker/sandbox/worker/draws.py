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
from contextlib import suppress
from itertools import islice
from pathlib import PurePath
from types import FrameType, ModuleType
from typing import Any

from stoker.sandbox.worker.chance import numpys
from stoker.workflow.app import App
from stoker.workflow.copies import is_installed, is_standard
from stoker.workflow.objects.generators import has_a_seed, state_of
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
"""Functions in C. Libraries call them for ends of their own, so only the app's calls count."""
_NAME_CHARACTERS_MAX = 300
_USES_NUMPYS = re.compile(r"\b(np|numpy)\.random\b|from numpy import .*\brandom\b")
_ODD_WORD = re.compile(r"\d{4,}|(?=[A-Za-z]*\d+[A-Za-z]+\d)[A-Za-z\d]{6,}")
"""A long number, or letters mixed with digits. A label such as `class7` or `float64` is neither."""
_UNSEEDED = re.compile(r"\b(RandomState|default_rng)\(\)")
_LINES_SHOWN = 3
_DATA_BYTES_MAX = 4 << 20


class Draws:
    """It watches from `start` to `stop`.

    What a library draws as it is imported does not count. The time and the process id are mostly
    read for a log, so they count only if they turn up in a name.
    """

    def __init__(self, package: str, data_files: Callable[[], list[str]]) -> None:
        """`data_files` lists those that the import has read."""
        self._package, self._data_files = package, data_files
        self._seeded: set[int] = set()
        self._numpys_made = 0
        """How many generators with no seed the app's own code has had numpy make."""
        self._drawn_in = ""
        self._read_at: float | None = None
        self._read_in: dict[str, None] = {}

    def start(self) -> None:
        sys.setprofile(self._watch)

    def stop(self) -> None:
        if sys.getprofile() == self._watch:
            sys.setprofile(None)

    def found(self) -> str:
        """What the import has made that tenants may not share, and where, if anything."""
        if self._drawn_in:
            return f"a random value or a temporary name ({self._drawn_in})"
        return self._from_numpy() or self._from_a_reading()

    def _spaces(self) -> list[dict[str, Any]]:
        spaces = (vars(each) for each in list(sys.modules.values()) if type(each) is ModuleType)
        return list(filter(self._owns, spaces))

    def _from_numpy(self) -> str:
        """numpy's draws cannot be seen, and most are data. So one counts only if a module that uses
        `numpy.random` has a name with a word that is in nothing that the import has read."""
        if not self._has_numpy_drawn():
            return ""
        sources = [(it, "".join(linecache.getlines(it["__file__"]))) for it in self._spaces()]
        known = " ".join([*(text + it["__file__"] for it, text in sources), *os.environ.values()])
        known += " ".join([sys.version, *os.uname(), *map(_text_of, self._data_files())])
        for space, source in sources:
            for variable, name in _names_in(space) if _USES_NUMPYS.search(source) else ():
                if any(word not in known for word in _ODD_WORD.findall(name)):
                    return f"the name in {variable} from numpy's numbers ({space['__file__']})"
        return ""

    def _has_numpy_drawn(self) -> bool:
        """Whether a generator with no seed has moved, or has been used and dropped."""
        legacy = getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
        if legacy is None:  # The node may fork while `numpy.random` is only half imported.
            return False
        kinds = (it for it in numpys() if type(it).__module__.startswith("numpy."))
        unseeded = [each for each in kinds if not has_a_seed(each) and each._seed_seq]
        moved = (state_of(each) != state_of(type(each)(each._seed_seq)) for each in unseeded)
        own = legacy._bit_generator
        return self._numpys_made > sum(each is not own for each in unseeded) or any(moved)

    def _from_a_reading(self) -> str:
        if self._read_at is None:
            return ""
        marks = _marks(self._read_at, time.time())
        names = (name for space in self._spaces() for name in _names_in(space))
        variable = next((variable for variable, name in names if marks.search(name)), None)
        lines = "; ".join(islice(self._read_in, _LINES_SHOWN))
        return (
            f"the name in {variable} from the time or the process id ({lines})" if variable else ""
        )

    def _watch(self, frame: FrameType, event: str, called: Any) -> None:
        if event == "c_call":
            if (name := called.__name__) in _DIRECT:
                if id(called.__self__) not in self._seeded:
                    self._note(_caller(frame), by_chance=name in _CHANCE)
            elif name == "urandom" and _seeds_numpy(frame):
                if (maker := frame.f_back) and self._owns(maker.f_globals):
                    self._numpys_made += _gives_no_seed(maker)
            elif name == "urandom" and not _labels_a_message(frame):
                self._note(_statement(frame), by_chance=True)
        elif event == "call":
            if frame.f_code.co_filename == tempfile.__file__ and frame.f_code in _TEMPORARY:
                self._note(_statement(frame), by_chance=True)
            elif frame.f_code is _SEED:
                note = self._seeded.discard if frame.f_locals["a"] is None else self._seeded.add
                note(id(frame.f_locals["self"]))

    def _note(self, frame: FrameType | None, by_chance: bool) -> None:
        if frame is None or frame.f_code.co_filename.startswith("<frozen"):
            return
        if not self._owns(frame.f_globals):
            return
        line = f"{frame.f_code.co_filename}, line {frame.f_lineno}"
        if by_chance:
            self._drawn_in = line
            self.stop()
        self._read_at = self._read_at or time.time()
        self._read_in[line] = None

    def _owns(self, space: dict[str, Any]) -> bool:
        path, package = space.get("__file__"), str(space.get("__name__")).partition(".")[0]
        if package in ("stoker", "__main__") or type(path) is not str:
            return False
        return package == self._package or not (is_installed(path) or is_standard(path))


def _gives_no_seed(maker: FrameType) -> bool:
    """A `RandomState` takes a seed from the system even if it is given another."""
    line = linecache.getline(maker.f_code.co_filename, maker.f_lineno)
    return "RandomState" not in maker.f_code.co_names or bool(_UNSEEDED.search(line))


def _text_of(path: str) -> str:
    with suppress(OSError):
        if os.path.isfile(path) and os.path.getsize(path):  # Not a pipe, or one of the kernel's.
            with open(path, "rb") as file:
                return file.read(_DATA_BYTES_MAX).decode("latin-1")
    return ""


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


def _names_in(space: dict[str, Any]) -> Iterator[tuple[str, str]]:
    """The short texts and paths in a module's variables, and directly inside those."""
    for variable, value in list(space.items()):
        if variable[:2] != "__" and not issubclass(type(value), ModuleType):
            held = value if type(value) is dict else space_of(value) or {}
            if issubclass(type(value), App):  # The digest of its code only looks random.
                held = {name: part for name, part in held.items() if name != "code"}
            parts = value if type(value) in (list, tuple) else held.values()
            for part in (value, *islice(parts, 100)):
                is_a_name = type(part) is str or issubclass(type(part), PurePath)
                if is_a_name and len(name := str(part)) <= _NAME_CHARACTERS_MAX:
                    yield variable, name


def _seeds_numpy(frame: FrameType) -> bool:
    """Each worker gives such a generator a new seed. numpy's own frames cannot be seen."""
    if frame.f_code.co_name != "getrandbits" or not frame.f_back or "numpy" not in sys.modules:
        return False
    names = frame.f_back.f_code.co_names
    return frame.f_locals.get("k") == 128 and {"randbits", "getrandbits"}.isdisjoint(names)


def _labels_a_message(frame: FrameType) -> bool:
    """LangChain gives even a system prompt an id, which names nothing outside one conversation."""
    maker = (helper := _caller(frame)) and helper.f_back
    return maker is not None and maker.f_globals.get("__name__") == "langchain_core.messages.base"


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
