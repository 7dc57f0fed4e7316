"""What a call may leave that would not outlast its process: running work, and temporary files."""

from __future__ import annotations

import asyncio
import os
import re
import subprocess
import sys
import tempfile
import threading
import traceback
from collections.abc import Callable, Collection, Iterator
from concurrent.futures.thread import _threads_queues
from contextlib import suppress
from contextvars import Context, ContextVar
from functools import cache, partial
from typing import Any

from stoker.workflow import keeping
from stoker.workflow.objects.graph import stored
from stoker.workflow.objects.kinds import is_the_apps

Programs = Callable[[], Collection[int]]
"""Lists the living processes that this one has started."""
Running = dict[Any, str]
"""Each piece of work, and how a message names it."""

_FILE_CLOCK_S = 0.01
"""How far the times of files may be behind the clock."""
_STARTS = frozenset({"subprocess.Popen", "os.system", "os.posix_spawn"})
_TEMPORARY: ContextVar[list[Any]] = ContextVar("stoker.temporary")


def programs(pids: Collection[int]) -> Running:
    """Name each program, but for the helpers that `multiprocessing` keeps for itself."""
    found = dict.fromkeys(pids, "a program")
    for name, field in ("resource_tracker", "_pid"), ("forkserver", "_forkserver_pid"):
        helper = getattr(sys.modules.get(f"multiprocessing.{name}"), f"_{name}", None)
        found.pop(getattr(helper, field, 0), None)
    for pid in found:
        with suppress(OSError), open(f"/proc/{pid}/comm", errors="replace") as command:
            found[pid] = f"the program `{command.read().strip()}`"
    return found


def threads(package: str) -> Running:
    """Name the threads that run the app's code. A library's thread is its private state."""
    return {
        thread: f"the thread of `{name}`"
        for thread in threading.enumerate()
        for function in (thread.run, *map(vars(thread).get, ("_target", "function")))
        if (name := own_name(function, package))
    }


def pooled(package: str) -> Running:
    """The app's code that the threads of an executor are running."""
    stacks = sys._current_frames()
    del stacks[threading.get_ident()]  # Or this frame would hold itself, and so the object.
    return {
        thread: f"the thread of `{frame.f_code.co_qualname}`"
        for thread in list(_threads_queues)
        if thread.is_alive() and thread.ident in stacks
        for frame, _ in traceback.walk_stack(stacks[thread.ident])
        if is_the_apps(frame.f_globals.get("__name__"), package)
    }


def tasks(package: str) -> Running:
    return {
        task: name
        for task in asyncio.all_tasks()
        if not task.cancelling() and (name := task_name(task.get_coro(), package))
    }


def task_name(coroutine: Any, package: str) -> str:
    frame = getattr(coroutine, "cr_frame", None)
    is_own = frame and is_the_apps(frame.f_globals.get("__name__"), package)
    return f"the task of `{frame.f_code.co_qualname}`" if frame and is_own else ""


def timers(package: str) -> Running:
    return {
        id(timer): f"the timer of `{name}`"
        for timer in getattr(asyncio.get_running_loop(), "_scheduled", ())
        if (name := own_name(timer._callback, package))
    }


def own_name(function: Any, package: str) -> str:
    while isinstance(function, partial):
        runs_another = isinstance(getattr(function.func, "__self__", None), Context)  # to_thread
        function = function.args[0] if runs_another and function.args else function.func
    is_own = is_the_apps(getattr(function, "__module__", None), package)
    return getattr(function, "__qualname__", "") if is_own else ""


class _Template(str):
    """A pattern for the names that `mktemp` makes from a template. Python is not told those."""


def _templates_in(command: tuple[Any, ...]) -> Iterator[_Template]:
    """A variable of the environment may hold a template, and any may stand for a part of one."""
    text = " ".join([str(command), *os.environ.values()])
    for word in re.findall(r"\$[$\d]|\$\w+|[\w.-]+", text):
        if "XXX" in word and word[0] != "$":
            yield _Template(re.escape(word).replace("X", "[0-9A-Za-z]"))


def note_temporary_files(made: list[Any]) -> None:
    """For the rest of this task, `made` gets the path of whatever `tempfile` makes."""
    _listen()
    _TEMPORARY.set(made)


@cache
def _listen() -> None:
    def note(event: str, arguments: tuple[Any, ...]) -> None:
        if event in {"tempfile.mkdtemp", "tempfile.mkstemp"}:
            _TEMPORARY.get([]).append(arguments[0])
        elif event in _STARTS and "mktemp" in str(arguments[:2]):
            _TEMPORARY.get([]).extend(_templates_in(arguments))

    sys.addaudithook(note)


def names_a_new_mktemp(state: bytes, earlier: bytes, since: float, made: list[Any]) -> bool:
    """Whether a snapshot has gained a path that the program `mktemp` has made since that time.
    Its name is that program's default, or fits a template that the call has given it."""
    templates = "|".join({each for each in made if type(each) is _Template})
    if not (templates or b"/tmp." in state):
        return False
    folder, durable = re.escape(tempfile.gettempdir()), keeping.CURRENT.get()
    by_template = rf"^{folder}/(?=.*(?:{templates}))[^/\n\0]+|" if templates else ""
    pattern = re.compile(rf"{by_template}{folder}/tmp\.[0-9A-Za-z]{{10}}")
    new = _found(pattern, state) - _found(pattern, earlier)
    if not (paths := [it for it in new if os.path.exists(it) and not durable.startswith(it)]):
        return False
    # Python cannot read when a file was made on Linux.
    births = subprocess.run(["stat", "-c", "%.3W", *paths], capture_output=True).stdout
    return any(float(each.replace(b",", b".")) > since - _FILE_CLOCK_S for each in births.split())


def _found(pattern: re.Pattern[str], state: bytes) -> set[str]:
    """All the matches in a snapshot's texts."""
    nodes = snapshot.state.nodes if (snapshot := stored.decode(state)) else ()
    parts = (part for node in nodes for part in (*node.items, *node.attributes))
    texts = (os.fsdecode(part) for part in parts if type(part) in (str, bytes))
    return {match for text in texts for match in pattern.findall(text)}


def temporary_files(made: list[Any]) -> list[str]:
    """Return the paths in `made` that still exist in this machine's own temporary folder."""
    paths = (os.path.abspath(os.fsdecode(path)) for path in made if os.path.exists(path))
    return [path for path in paths if os.path.dirname(path) == tempfile.gettempdir()]
