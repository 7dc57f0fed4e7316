"""Lets forks share the files that the app's import has opened for writing."""

import fcntl
import gc
import io
import logging
import os
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from contextvars import ContextVar
from logging.handlers import BaseRotatingHandler, TimedRotatingFileHandler
from typing import Any
from weakref import WeakSet

_BUFFERED = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
_files: WeakSet[Any] = WeakSet()
_EMITTING = ContextVar("stoker.emitting", default=False)
_emit = BaseRotatingHandler.emit


def find_files() -> None:
    """Call this before the heap is frozen, and again once the rest of the import has run."""
    _files.update(_open_for_writing(with_pipes=True))


def flush_unclosed() -> None:
    """A method may have left a file for Python to close, and its directory is about to be saved."""
    _flush(_open_for_writing(with_pipes=False))


def _open_for_writing(with_pipes: bool) -> Iterator[Any]:
    for each in gc.get_objects():
        if issubclass(type(each), _BUFFERED):
            with suppress(Exception):  # A closed wrapper, such as gzip's, can raise anything.
                if each.writable() and each.fileno() > 2 and (with_pipes or each.seekable()):
                    yield each


def flush_files() -> None:
    """Each fork would write a buffer again, and a worker that is killed would never write it."""
    if _files:
        _flush(list(_files))


def flush_streams() -> None:
    _flush((sys.stdout, sys.stderr))


def _flush(files: Iterable[Any]) -> None:
    for file in files:
        with suppress(Exception):  # The app may have closed or replaced it.
            file.flush()


def share_rotating_logs() -> None:
    """Every fork has a copy of the handler, and only one of them may rotate each file."""
    BaseRotatingHandler.emit = _emit_in_turn  # type: ignore[method-assign, assignment]


def _emit_in_turn(handler: BaseRotatingHandler, record: logging.LogRecord) -> None:
    if _EMITTING.get():  # Formatting a record has logged another, and the lock is ours.
        return _emit(handler, record)
    try:
        folder = os.open(os.path.dirname(handler.baseFilename), os.O_RDONLY)
    except OSError:
        return _emit(handler, record)
    token = _EMITTING.set(True)
    try:
        with suppress(OSError):
            fcntl.flock(folder, fcntl.LOCK_EX)
            _catch_up(handler)
        _emit(handler, record)
    finally:
        _EMITTING.reset(token)
        with suppress(OSError):
            fcntl.flock(folder, fcntl.LOCK_UN)  # A fork that was made meanwhile shares the lock.
        os.close(folder)


def _catch_up(handler: Any) -> None:
    """Another process may have rotated the file since this one opened it."""
    now = os.stat(handler.baseFilename)
    if handler.stream and not os.path.samestat(os.fstat(handler.stream.fileno()), now):
        handler.stream.close()
        handler.stream = None
    if isinstance(handler, TimedRotatingFileHandler) and handler.rolloverAt <= now.st_mtime:
        late_s = (now.st_mtime - handler.rolloverAt) % handler.interval
        handler.rolloverAt = handler.computeRollover(round(now.st_mtime - late_s))
