"""Whether copies of this process would be sound, and independent of each other."""

import fcntl
import gc
import logging
import os
import posix
import socket
import stat
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from stoker.sandbox.killing.trees import children_of
from stoker.workflow.objects import leftovers

_FORK_SAFE_THREADS = ("jemalloc_bg_thd",)


class Hazards:
    """What the process holds when this is made is the runtime's own. Linux only."""

    def __init__(self, package: str) -> None:
        self._package = package
        self._descriptors = set(descriptors())
        self._lasting_threads: set[str] = set()
        self._restarts: dict[threading.Thread, bool] = {}

    def find(self) -> str | None:
        """Names one thing that a fork would lose or share."""
        try:
            return next(self._all(), None)
        except OSError as error:
            return f"something that cannot be examined ({error})"

    def find_after_collecting(self) -> str | None:
        """A file may be open only because it is garbage."""
        gc.collect()
        return self.find()

    def _all(self) -> Iterator[str]:
        yield from leftovers.threads(self._package).values()
        for descriptor in descriptors():
            if descriptor not in self._descriptors and not _can_be_shared(descriptor):
                yield _describe(descriptor)
        for pid in children_of(os.getpid()):
            with suppress(psutil.Error):
                child = psutil.Process(pid)
                if child.status() != psutil.STATUS_ZOMBIE:
                    yield f"the process {child.name()}"
        if b" rw-s " in Path("/proc/self/maps").read_bytes():
            yield "shared memory, such as a lock of multiprocessing"
        for thread in threading.enumerate():
            if thread not in self._restarts:
                self._restarts[thread] = _is_in_a_fork(thread)
            if not self._restarts[thread]:
                yield f"the thread {thread.name}"
        if (threads := _native_threads()) and not threads & self._lasting_threads:
            # OpenBLAS, which numpy loads, ends its threads before a fork and starts them on use.
            if (pid := posix.fork()) == 0:
                os._exit(0)
            os.waitpid(pid, 0)
            threads = self._lasting_threads = _native_threads()
        if threads:
            yield "a library's own thread"


def _is_in_a_fork(thread: threading.Thread) -> bool:
    """A library that is made for forking servers starts its threads again in each fork."""
    if thread is threading.main_thread():
        return True
    code = _code_of(thread)
    count = list(map(_code_of, threading.enumerate())).count(code)
    if (pid := posix.fork()) == 0:
        os._exit(list(map(_code_of, threading.enumerate())).count(code) < count)
    return os.waitpid(pid, 0)[1] == 0


def _code_of(thread: threading.Thread) -> object:
    target = vars(thread).get("_target") or thread.run
    return getattr(target, "__code__", target)


def descriptors() -> list[int]:
    """List the open descriptors, less the one that lists them."""
    listed = os.listdir("/proc/self/fd")
    return [int(name) for name in listed if os.path.lexists(f"/proc/self/fd/{name}")]


def _describe(descriptor: int) -> str:
    target = os.readlink(f"/proc/self/fd/{descriptor}")
    if not target.startswith("socket:"):
        return f"an open {target}"
    blocking = os.get_blocking(descriptor)  # Wrapping it applies the app's default timeout.
    wrapped = socket.socket(fileno=descriptor)
    try:
        peer = wrapped.getpeername()
    except OSError:
        peer = None
    finally:
        os.set_blocking(wrapped.detach(), blocking)
    if isinstance(peer, tuple):
        return f"an open connection to {peer[0]} port {peer[1]}"
    return f"an open connection to {peer}" if peer else "an open socket"


def _can_be_shared(descriptor: int) -> bool:
    """A log has no position that matters, and nor has a standard stream or /dev/urandom."""
    status = os.fstat(descriptor)
    if stat.S_ISCHR(status.st_mode):
        return os.readlink(f"/proc/self/fd/{descriptor}") in ("/dev/null", "/dev/urandom")
    if any(os.path.sameopenfile(descriptor, stream) for stream in (1, 2)):
        return True
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
    is_a_log = flags == os.O_WRONLY | os.O_APPEND or descriptor in _logging_files()
    return stat.S_ISREG(status.st_mode) and is_a_log


def _logging_files() -> Iterator[int]:
    """Whatever their mode, copies write on from one common position."""
    for reference in list(vars(logging)["_handlerList"]):
        if isinstance(handler := reference(), logging.StreamHandler):
            with suppress(AttributeError, OSError, ValueError):
                yield handler.stream.fileno()


def _native_threads() -> set[str]:
    found, pythons = set(), {str(thread.native_id) for thread in threading.enumerate()}
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            name = (thread / "comm").read_text().strip()
            if thread.name not in pythons and name not in _FORK_SAFE_THREADS:
                found.add(thread.name)
    return found
