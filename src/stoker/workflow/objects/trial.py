"""Runs code in a throw-away copy of the process, which is stopped before it can act outside."""

from __future__ import annotations

import asyncio
import gc
import os
import posix
import resource
import sys
import warnings
from collections.abc import Callable, Collection
from contextlib import suppress
from contextvars import Context
from typing import NoReturn

import msgspec
from msgspec import Struct

from stoker.workflow.objects import effects
from stoker.workflow.objects.graph.stored import Graph


class Report(Struct):
    stopped: str = ""
    """Why the code did not get to its end."""
    environment: dict[bytes, bytes] = {}
    """What it had put there by then."""
    made: list[str] = []
    functions: list[str] = []
    added: Graph | None = None


def trial(work: Callable[[], Report], without: Collection[str] = ()) -> Report:
    """`without` are variables that its environment lacks."""
    reading, writing = os.pipe()
    with warnings.catch_warnings(action="ignore"):  # Python warns if there are other threads.
        # The worker must not take it for a process that the call has left behind.
        child = Context().run(posix.fork)
    if child == 0:
        try:
            for name in without:
                del os.environ[name]
            _try(work, writing)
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


def _try(work: Callable[[], Report], pipe: int) -> NoReturn:
    before = dict(os.environb)

    def finish(report: Report) -> NoReturn:
        report.environment = {k: v for k, v in os.environb.items() if before.get(k) != v}
        with open(pipe, "wb") as file:
            file.write(msgspec.msgpack.encode(report))
        os._exit(0)

    gc.disable()  # The finalizers of the parent's garbage are the parent's to run.
    _spoil_descriptors(pipe)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
    sys.dont_write_bytecode = True
    asyncio._set_running_loop(None)
    effects.listen(lambda what: finish(Report(what)))
    try:
        finish(work())
    except BaseException as error:
        finish(Report(f"raises {type(error).__name__}: {error}"))


def _spoil_descriptors(kept: int) -> None:
    """Each stays taken, but can be neither read nor written. Output goes nowhere."""
    folder, nowhere = os.open("/", os.O_RDONLY), os.open(os.devnull, os.O_RDWR)
    for descriptor in set(map(int, os.listdir("/dev/fd"))) - {kept, folder, nowhere}:
        os.dup2(nowhere if descriptor <= 2 else folder, descriptor)
