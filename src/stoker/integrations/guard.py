"""Parks a session whose framework, or one of its tools or hooks, does I/O in the agent, or
uses a memory that outlives the agent.

An exception would not do: frameworks catch those and show them to the model. Python's audit events
come before the operation, so it does not happen even once.
"""

import asyncio
import os
import site
import sys
import sysconfig
import traceback
import weakref
import zoneinfo
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial, wraps
from pathlib import Path
from typing import Any, NoReturn

from stoker.workflow.calls import Parked
from stoker.workflow.replay.loop import IO_GUARD, AgentLoop
from stoker.workflow.replay.run import WorkflowRun
from stoker.workflow.rules import EXACT_RULES

_READS = frozenset({"open", "os.listdir", "os.scandir"})
_EVENTS = _READS | {
    "_thread.start_joinable_thread", "_thread.start_new_thread", "http.client.send", "os.chdir",
    "os.chmod", "os.chown", "os.exec", "os.fork", "os.forkpty", "os.kill", "os.killpg", "os.link",
    "os.mkdir", "os.posix_spawn", "os.remove", "os.rename", "os.rmdir", "os.symlink", "os.system",
    "os.truncate", "os.utime", "smtplib.send", "socket.bind", "socket.connect",
    "socket.getaddrinfo", "socket.gethostbyname", "socket.sendmsg", "socket.sendto",
    "sqlite3.connect", "subprocess.Popen",
}  # fmt: skip
_WRITES = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_PYTHONS_OWN = frozenset(
    {"bdb", "importlib", "linecache", "logging", "mimetypes", "platform", "weakref", "zoneinfo"}
)
"""Their I/O loads code and the system's tables, writes the log, or tidies others' garbage."""
_INSTALLED = tuple(
    f"{folder}{os.sep}"
    for folder in (
        sysconfig.get_path("stdlib"),
        *site.getsitepackages(),
        site.getusersitepackages(),
        Path(__file__).parents[1],
    )
)
_NOTES = weakref.WeakKeyDictionary[object, dict[str, Any]]()


@contextmanager
def guarded(run: WorkflowRun) -> Iterator[None]:
    """For the running task, and those that it starts."""
    _listen()
    token = IO_GUARD.set(partial(_park, run))
    try:
        yield
    finally:
        IO_GUARD.reset(token)


def keep_private(memory: type[Any], *methods: str, since: int = EXACT_RULES) -> None:
    """Parks an agent that calls one of these on an object that it did not make. Such a memory holds
    what other sessions and earlier replays put there. Code outside agents is not affected.

    `since` is the first rules under which a @durable agent is checked for this class.
    """

    def note_maker(self: Any) -> None:
        if isinstance(run := asyncio._get_running_loop(), WorkflowRun):
            _notes_on(self)["_stoker_maker"] = weakref.ref(run)

    def check_maker(self: Any) -> None:
        _check_maker(self, _notes_on(self).get("_stoker_maker"), since)

    precede(memory, "__init__", note_maker)
    for name in methods:
        precede(memory, name, check_maker)


def keep_field_private(memory: Any, field: str) -> None:
    """Like `keep_private`, for a Pydantic model whose users read a field directly. A model can be
    made without `__init__`, and has no room for a note among its attributes."""
    makers: dict[int, weakref.ref[WorkflowRun]] = {}

    def new(cls: type, /, *_: Any, **__: Any) -> Any:
        self: Any = object.__new__(cls)
        if isinstance(run := asyncio._get_running_loop(), WorkflowRun):
            makers[id(self)] = weakref.ref(run)
            weakref.finalize(self, makers.pop, id(self)).atexit = False
        return self

    def get(self: Any, name: str) -> Any:
        if name == field:
            _check_maker(self, makers.get(id(self)), EXACT_RULES)
        return object.__getattribute__(self, name)

    memory.__new__, memory.__getattribute__ = staticmethod(new), get


def _check_maker(memory: object, maker: Callable[[], object] | None, since: int) -> None:
    run = asyncio._get_running_loop()
    if not isinstance(run, WorkflowRun) or run.rules < (since if IO_GUARD.get() else EXACT_RULES):
        return
    if maker is None or maker() is not run:
        reason = (
            f"the agent {run.origin.name} did not make the {type(memory).__name__} that it uses, "
            "so other sessions and replays would share it. Make it, or whatever holds it, inside "
            "the agent (docs/frameworks.md). Then resume the session"
        )
        run.abandon_step(Parked(reason))


def _notes_on(memory: object) -> dict[str, Any]:
    """Its own attributes if it takes any, since LangGraph may copy a checkpointer."""
    return vars(memory) if hasattr(memory, "__dict__") else _NOTES.setdefault(memory, {})


def precede(kind: type, name: str, first: Callable[[Any], None]) -> None:
    """Has a method give its object to `first` before it runs."""

    @wraps(method := getattr(kind, name))
    def preceded(self: Any, /, *args: Any, **kwargs: Any) -> Any:
        first(self)
        return method(self, *args, **kwargs)

    setattr(kind, name, preceded)


@cache
def _listen() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event not in _EVENTS or (park := IO_GUARD.get()) is None:
        return
    if event == "sqlite3.connect" and args[0] == ":memory:":
        return
    reads = event in _READS and not (event == "open" and args[2] & _WRITES)
    if reads and str(args[0]).startswith((*_INSTALLED, *zoneinfo.TZPATH)):
        return
    if not any(package in _PYTHONS_OWN for package, _, _ in _callers()):
        park(f"{event} of {args[0]}" if event in _READS else event)


def _callers() -> Iterator[tuple[str, str, int]]:
    """The package, file and line of each of the agent's frames, innermost first."""
    for frame, line in traceback.walk_stack(sys._getframe(1)):
        if frame.f_code is AgentLoop.enter.__code__:
            return
        yield str(frame.f_globals.get("__name__")).partition(".")[0], frame.f_code.co_filename, line


def _park(run: WorkflowRun, what: str) -> NoReturn:
    own = (f" at {file}:{line}" for _, file, line in _callers() if not _is_installed(file))
    reason = (
        f"the agent {run.origin.name} tried I/O ({what}){next(own, '')}, which each replay would "
        "repeat. Move it into an @app.tool, and give the framework that tool and Stoker's models "
        "(docs/frameworks.md). Then resume the session"
    )
    run.abandon_step(Parked(reason))


def _is_installed(file: str) -> bool:
    return file.startswith((*_INSTALLED, "<"))
