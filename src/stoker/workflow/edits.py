"""Tells the code that a node's own tools have written from that of a release that is copied in.

What a worker writes is seen. What a program writes is not, and is inferred: a tool has named the
file or its package to a program, the file changed after the present call started one, or the call
asks for it as one asks for code that is no part of the app. That is believed only while the modules
of the app's import are as they were.
"""

import importlib
import os
import re
import sys
import time
from contextlib import suppress
from contextvars import ContextVar
from math import inf
from pathlib import PurePath
from typing import Any

from stoker.workflow.copies import CODE_SUFFIXES, Copies, loaded_modules, read_code
from stoker.workflow.datafiles import DataFiles
from stoker.workflow.filestore import FileStore

_STARTS = ("subprocess.Popen", "os.system", "os.posix_spawn")
_EVENTS = frozenset(("open", "os.remove", "os.rename", "shutil.rmtree", *_STARTS))
_WORD = re.compile(r"""[^\s"'=<>;|&(),]+""")
_WORDS_MAX = 200
_FILE_CLOCK_S = 0.01
"""A file's times can be behind by a tick of the kernel."""

_first_start: ContextVar[list[float]] = ContextVar("first_start")
"""Holds the time at which the call, or the app's import, first started a program."""


def begin_call() -> None:
    _first_start.set([inf])


class Edits:
    def __init__(self, store: FileStore, copies: Copies) -> None:
        self._store, self._copies = store, copies
        self._own_marks: set[str] = set()
        """The store may refuse them."""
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

    def app_is_loaded(self) -> None:
        self.in_tools, self._searched, self._imported = True, set(sys.path), list(loaded_modules())
        begin_call()

    def _note(self, event: str, args: tuple[Any, ...]) -> None:
        if event in _STARTS:
            if first := _first_start.get(None):
                first[0] = min(first[0], time.time() - _FILE_CLOCK_S)
            command = args[0 if event == "os.system" else 1]
            folder = args[2] if event == "subprocess.Popen" else None
            self._note_names(command, os.fsdecode(folder or os.curdir))
        elif event != "open" or args[2] & (os.O_WRONLY | os.O_RDWR):
            is_a_folder = event in ("os.rename", "shutil.rmtree") and os.path.isdir(args[0])
            for path in map(os.fsdecode, args[: 2 if event == "os.rename" else 1]):
                if is_a_folder or path.endswith(CODE_SUFFIXES):
                    self._mark(path)
        elif not self.in_tools:
            self._data.reading(os.fsdecode(args[0]))

    def another_releases_data(self) -> str | None:
        """A file that this import has read, and that has changed along with the app's code."""
        return self._data.changed[0] if self._data.changed and self._is_deployed() else None

    def _note_names(self, command: Any, folder: str) -> None:
        """A folder that is searched for modules says too little: it holds the whole app."""
        parts = command if isinstance(command, list | tuple) else [command]
        words = _WORD.findall(" ".join(map(os.fsdecode, parts)))[:_WORDS_MAX]
        for path in {os.path.join(folder, word) for word in (os.curdir, *words)}:
            if path.endswith(CODE_SUFFIXES) or (
                os.path.isdir(path)
                and self._copies.has_folder(real := os.path.realpath(path))
                and real not in map(os.path.realpath, sys.path)
            ):
                self._mark(path, "named")

    def _mark(self, path: str, how: str = "written") -> None:
        folder, name = os.path.split(real := os.path.realpath(path))
        if self._copies.has_folder(folder) or real in self._store:
            self._own_marks.add(mark := f"{how} {real}")
            self._store.add({mark: b""})
        elif name == "__init__.py":  # Of a new package.
            self._mark(folder, how)

    def _is_marked(self, path: str, how: str = "written") -> bool:
        real = PurePath(os.path.realpath(path))
        marks = (f"{how} {place}" for place in (real, *real.parents))
        return any(mark in self._own_marks or mark in self._store for mark in marks)

    def made(self, path: str, module: str = "") -> bool:
        """Whether a tool is why this file is not as the node has it. `module` is being loaded."""
        if self._is_marked(path) or module in vars(importlib)["_RELOADING"]:
            return True
        in_this_call = _changed_at(path) >= _first_start.get([inf])[0]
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


def _changed_at(path: str) -> float:
    """A deletion shows in the time of the folder."""
    while not os.path.exists(path) and (folder := os.path.dirname(path)) != path:
        path = folder
    with suppress(OSError):
        return os.stat(path).st_ctime
    return -inf
