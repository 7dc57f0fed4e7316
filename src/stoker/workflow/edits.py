"""Tells the code that tools have written from that of a release that is copied in.

What a worker writes is seen. What a program writes is not, and is inferred: a tool has named the
file or its package to a program, the file changed after the worker started one in the present call,
or the call asks for it as one asks for code that is no part of the app. That is believed only while
the modules of the app's import are as they were.
"""

import dis
import glob
import importlib
import os
import re
import sys
import time
from contextlib import suppress
from contextvars import ContextVar
from functools import lru_cache, partial, update_wrapper
from itertools import product
from math import inf
from pathlib import PurePath
from types import CodeType, FrameType
from typing import Any

from stoker.workflow.copies import CODE_SUFFIXES, Copies, loaded_modules, read_code
from stoker.workflow.datafiles import DataFiles
from stoker.workflow.filestore import FileStore
from stoker.workflow.marks import FILE_CLOCK_S, Marks

_STARTS = ("subprocess.Popen", "os.system", "os.posix_spawn")
_FORKS = ("os.fork", "os.forkpty", "os.exec")
"""The forker makes these too, so they count only in tools."""
_CHANGES = {"os.remove": 1, "os.rename": 2, "shutil.rmtree": 1}
"""How many paths each has. After them come the descriptors of the folders that they start from."""
_EVENTS = frozenset(("open", *_CHANGES, *_STARTS, *_FORKS))
_WORD = re.compile(r"""[^\s"'=<>;|&(),]+""")
_WILD = re.compile(r"[*?[]")

_first_start: ContextVar[list[float]] = ContextVar("first_start")
"""Holds the time at which the process first started a program since the call, or import, began."""
_next_start = [[inf]]
"""Holds the newest of those. A pool's thread has no context to say whose work it does."""


def begin_call() -> None:
    if _next_start[0] != [inf]:
        _next_start[0] = [inf]
    _first_start.set(_next_start[0])


class Edits:
    def __init__(self, store: FileStore, copies: Copies, shared: str) -> None:
        self._store, self._copies = store, copies
        self.marks = Marks(store, shared)
        self._data = DataFiles(store, copies)
        self.in_tools = False
        self._searched: set[str] = set()
        self._imported: list[tuple[str, str]] = []
        begin_call()

        def hook(event: str, args: tuple[Any, ...]) -> None:
            if event in _EVENTS:
                with suppress(OSError, TypeError, ValueError):  # A descriptor, or no path at all.
                    self._note(event, args)

        sys.addaudithook(hook)
        # Like the built-in function, a partial does not become a method of a class that holds it.
        os.open = update_wrapper(partial(_open), _plain_open)
        os.supports_dir_fd.add(os.open)

    def app_is_loaded(self) -> None:
        self.in_tools, self._searched, self._imported = True, set(sys.path), list(loaded_modules())
        self._data.note_code(path for _, path in self._imported)
        begin_call()

    def _note(self, event: str, args: tuple[Any, ...]) -> None:
        if event in _STARTS or (event in _FORKS and self.in_tools):
            first = _next_start[0]
            first[0] = min(first[0], time.time() - FILE_CLOCK_S)
            if args:
                command = args[0 if event == "os.system" else 1]
                folder = args[2] if event == "subprocess.Popen" else None
                self._note_names(command, os.fsdecode(folder or os.curdir))
        elif count := _CHANGES.get(event):
            paths = list(map(_from_folder, args[:count], args[count:]))
            is_a_folder = os.path.isdir(paths[0]) and not os.path.islink(paths[0])
            for path in paths:
                if is_a_folder or path.endswith(CODE_SUFFIXES):
                    self._mark_real(_link_itself(path))
        elif event != "open":
            return
        elif args[2] & (os.O_WRONLY | os.O_RDWR):
            if (path := os.fsdecode(args[0])).endswith(CODE_SUFFIXES):
                self._note_opening(path, sys._getframe(1).f_back)
        elif not self.in_tools:
            self._data.reading(os.fsdecode(args[0]))

    def _note_opening(self, path: str, caller: FrameType | None) -> None:
        """An opener may look for the name in another folder, and has an event of its own."""
        if caller and caller.f_code is _open.__code__:
            self._mark(_from_folder(path, caller.f_locals["dir_fd"]))
        elif os.path.isabs(path) or not (
            caller and _gives_an_opener(caller.f_code, caller.f_lasti)
        ):
            self._mark(path)

    def another_releases_data(self) -> str | None:
        """A file that this import has read, and that has changed along with the app's code."""
        return self._data.changed[0] if self._data.changed and self._is_deployed() else None

    def _note_names(self, command: Any, folder: str) -> None:
        """A folder that is searched for modules says too little: it holds the whole app."""
        parts = command if isinstance(command, list | tuple) else [command]
        words = {os.curdir, *_WORD.findall(" ".join(map(os.fsdecode, parts)))}
        paths = {os.path.join(folder, word) for word in words}
        starts = {folder, *filter(self._holds_code, paths)}  # A script may change to any of them.
        for start, word in product(starts, words):
            for path in self._expanded(start, word):
                if path.endswith(CODE_SUFFIXES) or self._is_package(path):
                    self._mark(path, "named")

    def _is_package(self, path: str) -> bool:
        searched = map(os.path.realpath, sys.path)
        return self._holds_code(path) and os.path.realpath(path) not in searched

    def _holds_code(self, path: str) -> bool:
        return os.path.isdir(path) and self._copies.has_folder(os.path.realpath(path))

    def _expanded(self, start: str, word: str) -> list[str]:
        """As a shell would, if the pattern is within a package, or is for the app's code. Any
        other, such as the `*` of a query, says too little."""
        fixed, *wild = _WILD.split(word, 1)
        is_within = self._holds_code if word.endswith(CODE_SUFFIXES) else self._is_package
        if wild and is_within(os.path.join(start, os.path.dirname(fixed))):
            return [os.path.join(start, each) for each in glob.glob(word, root_dir=start)]
        return [os.path.join(start, word)]

    def _mark(self, path: str, how: str = "written") -> None:
        self._mark_real(os.path.realpath(path), how)

    def _mark_real(self, real: str, how: str = "written") -> None:
        folder, name = os.path.split(real)
        if self._copies.has_folder(folder) or real in self._store:
            # What an import writes is part of its release, which another node may not run.
            self.marks.add(f"{how} {real}", for_all_nodes=self.in_tools)
        elif name == "__init__.py":  # Of a new package.
            self._mark_real(folder, how)

    def _is_marked(self, path: str, how: str = "written") -> bool:
        real = PurePath(os.path.realpath(path))
        places = _link_itself(path), real, *real.parents
        return any(f"{how} {place}" in self.marks for place in places)

    def made(self, path: str, module: str = "") -> bool:
        """Whether a tool is why this file is not as the node has it. `module` is being loaded."""
        if self._is_marked(path) or module in vars(importlib)["_RELOADING"]:
            return True
        in_this_call = _changed_at(path) >= _first_start.get(_next_start[0])[0]
        by_a_program = in_this_call or self._is_marked(path, "named")
        if not (by_a_program or self._is_foreign(path, module)) or self._is_deployed(but=path):
            return False
        self._mark(path)
        return True

    def _is_foreign(self, path: str, module: str) -> bool:
        """Whether a tool loads it by its path, or from a folder that it has added to the search."""
        if not (module and self.in_tools and path.endswith(".py")):
            return False
        spec = getattr(sys.modules.get(module), "__spec__", None)
        if not getattr(spec, "_initializing", False):
            return True
        root = PurePath(path).parents[module.count(".") + path.endswith("/__init__.py")]
        return any(root == PurePath(os.path.abspath(e)) for e in set(sys.path) - self._searched)

    def _is_deployed(self, but: str = "") -> bool:
        return any(
            path != but
            and self._copies.code(path) not in (None, read_code(path))
            and not self._is_marked(path)
            for _, path in self._imported or loaded_modules()
        )


_plain_open = os.open


def _open(path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
    """Its audit event lacks `dir_fd`, which is read from this frame."""
    return _plain_open(path, flags, mode, dir_fd=dir_fd)


@lru_cache(maxsize=256)
def _gives_an_opener(code: CodeType, offset: int) -> bool:
    """Whether the call there does. A function that passes one on may have been given none."""
    steps = [step for step in dis.get_instructions(code) if step.offset < offset][-3:]
    names = (code.co_consts[step.arg or 0] for step in steps if step.opcode in dis.hasconst)
    given = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    return "opener" not in given and any(type(each) is tuple and "opener" in each for each in names)


def _link_itself(path: str) -> str:
    """The real path of a file or a link, and not of what the link points to."""
    folder, name = os.path.split(path)
    return os.path.normpath(os.path.join(os.path.realpath(folder), name))


def _from_folder(path: Any, descriptor: int | None) -> str:
    start = "" if descriptor is None or descriptor < 0 else f"/proc/self/fd/{descriptor}"
    return os.path.join(start, os.fsdecode(path))


def _changed_at(path: str) -> float:
    """A deletion shows in the time of the folder."""
    while not os.path.exists(path) and (folder := os.path.dirname(path)) != path:
        path = folder
    with suppress(OSError):
        return os.stat(path).st_ctime
    return -inf
