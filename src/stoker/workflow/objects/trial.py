"""Runs code in a throw-away copy of the process, which is stopped before it can act outside."""

from __future__ import annotations

import asyncio
import builtins
import errno
import gc
import io
import os
import posix
import resource
import shutil
import stat
import sys
import tempfile
import warnings
from collections.abc import Callable, Collection
from contextlib import suppress
from contextvars import Context
from types import FrameType
from typing import IO, Any, NoReturn

import msgspec
from msgspec import Struct

from stoker.workflow.objects import effects
from stoker.workflow.objects.graph.stored import Graph

_OF_A_SPOILED_DESCRIPTOR = (errno.EBADF, errno.EISDIR, errno.ENOTSOCK)
_CHANGES_TO_FILES = (
    "remove", "unlink", "rmdir", "rename", "replace", "link", "symlink", "truncate", "chmod",
    "chown", "utime",
)  # fmt: skip
_OF_A_DATABASE = frozenset({"OperationalError", "InterfaceError"})
"""The names that every driver gives to the errors of a connection."""


class Report(Struct):
    stopped: str = ""
    """Why the code did not get to its end."""
    environment: dict[bytes, bytes] = {}
    """What it had put there by then."""
    refusal: str = ""
    """Why its attributes cannot be used."""
    made: list[str] = []
    functions: list[str] = []
    added: Graph | None = None


def trial(
    work: Callable[[], Report],
    on_a_loop: bool,
    without: Collection[str] = (),
    copies: bool = False,
) -> Report:
    """Its loop never runs what it is given. `without` are variables that its environment lacks.

    With `copies` it writes to copies of files, and may make new folders.
    """
    reading, writing = os.pipe()
    with warnings.catch_warnings(action="ignore"):  # Python warns if there are other threads.
        # The worker must not take it for a process that the call has left behind.
        child = Context().run(posix.fork)
    if child == 0:
        try:
            for name in without:
                del os.environ[name]
            _try(work, on_a_loop, writing, copies)
        finally:
            os._exit(1)
    os.close(writing)
    with open(reading, "rb") as pipe:
        data = pipe.read()
    with suppress(ChildProcessError):  # The worker may have been first.
        os.waitpid(child, 0)
    try:
        return msgspec.msgpack.decode(data, type=Report)
    except msgspec.DecodeError:
        return Report("ends its process")


def _try(work: Callable[[], Report], on_a_loop: bool, pipe: int, copies: bool) -> NoReturn:
    before = dict(os.environb)

    def finish(report: Report) -> NoReturn:
        report.environment = {k: v for k, v in os.environb.items() if before.get(k) != v}
        with open(pipe, "wb") as file:
            file.write(msgspec.msgpack.encode(report))
        os._exit(0)

    def watch(frame: FrameType, event: str, argument: Any) -> Any:
        """The code may catch the error, and go on to make what a new object would not have."""
        frame.f_trace_lines = False
        if event == "exception" and _is_of_the_trials_making(argument[1]):
            finish(Report("uses a file or a connection that was already open"))
        return watch

    def before_effect(what: str) -> None:
        if not (copies and what == effects.NEW_FILE):
            finish(Report(what))

    gc.disable()  # The finalizers of the parent's garbage are the parent's to run.
    _spoil_descriptors(pipe)
    if copies:
        _divert_writes()
    else:
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
    sys.dont_write_bytecode = True
    asyncio._set_running_loop(asyncio.SelectorEventLoop() if on_a_loop else None)
    effects.listen(before_effect)
    sys.settrace(watch)
    try:
        finish(work())
    except BaseException as error:
        finish(Report(f"raises {type(error).__name__}: {error}"))


def _divert_writes() -> None:
    """A file opened for writing is a nameless copy from then on, and none is changed."""
    plain = io.open
    copies: dict[str, IO[bytes]] = {}

    def diverted(file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        if isinstance(file, int) or options.get("opener"):
            return plain(file, mode, *args, **options)
        if (path := os.path.realpath(os.fsdecode(file))) not in copies:
            if set(mode).isdisjoint("wxa+"):
                return plain(file, mode, *args, **options)
            copies[path] = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
            if "w" not in mode and os.path.isfile(path):
                with plain(path, "rb") as original:
                    shutil.copyfileobj(original, copies[path])
        descriptor = os.dup(copies[path].fileno())
        os.lseek(descriptor, 0, os.SEEK_SET)
        if "w" in mode:
            copies[path].truncate(0)
        return plain(descriptor, mode, *args, **options)

    tempfile.gettempdir()  # It writes and deletes a file, the first time.
    builtins.open = io.open = diverted
    for name in _CHANGES_TO_FILES:
        setattr(os, name, lambda *_, **__: None)


def _is_of_the_trials_making(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return error.errno in _OF_A_SPOILED_DESCRIPTOR and error.filename is None
    return any(cls.__name__ in _OF_A_DATABASE for cls in type(error).__mro__)


def _spoil_descriptors(kept: int) -> None:
    """Each stays taken, but none can be written, and only a file read. Output goes nowhere."""
    folder, nowhere = os.open("/", os.O_RDONLY), os.open(os.devnull, os.O_RDWR)
    for descriptor in set(map(int, os.listdir("/dev/fd"))) - {kept, folder, nowhere}:
        stand_in = nowhere if descriptor <= 2 else folder
        with suppress(OSError):
            if descriptor > 2 and stat.S_ISREG(os.fstat(descriptor).st_mode):
                stand_in = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
                os.lseek(stand_in, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(stand_in, descriptor)
        if stand_in not in (folder, nowhere):
            os.close(stand_in)
