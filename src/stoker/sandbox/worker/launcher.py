"""Keeps a stateful worker's subprocess from running until its group is under the lease.

`subprocess` returns only after the `exec`, and a freeze at that instant would leave the program
free. A `preexec_fn` would do, but makes it use `fork`, in which libraries such as OpenBLAS can
deadlock. So the child first executes `launcher_main`, unless `subprocess` forks anyway.
"""

import fcntl
import marshal
import os
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from stoker.sandbox.killing.interpreter import PYTHON
from stoker.sandbox.killing.lease import WorkerLease
from stoker.workflow.keeping import IS_OWN_PROGRAM

_LAUNCHER = [PYTHON, "-ISc", Path(__file__).with_name("launcher_main.py").read_text()]

# Places among the arguments of `_posixsubprocess.fork_exec`.
_ARGS, _PATHS, _KEPT, _ENVIRONMENT, _ERRORS, _RESTORE_SIGNALS, _PREEXEC = 0, 1, 3, 5, 13, 14, 21
_IDENTITY = slice(17, 20)


def install(lease: WorkerLease) -> None:
    module: Any = subprocess
    module._fork_exec = partial(_start, lease, module._fork_exec)


def _start(lease: WorkerLease, fork_exec: Callable[..., int], *given: Any) -> int:
    call = list(given)
    if call[_PREEXEC] or any(each is not None for each in call[_IDENTITY]):
        call[_PREEXEC] = partial(_before_exec, lease, call[_PREEXEC])
        return fork_exec(*call)
    if IS_OWN_PROGRAM.get():
        with _killed_on_error(pid := fork_exec(*call)):
            lease.cover(pid)
        return pid
    orders = _orders(call)
    ours, theirs = socket.socketpair()
    with ours:
        with theirs, ExitStack() as copies:
            ours.setblocking(True)  # Whatever default timeout a tool has set.
            theirs.setblocking(True)
            passed = [_copy(theirs.fileno(), copies), _copy(call[_ERRORS], copies)]
            call[_ARGS], call[_PATHS] = (
                [*_LAUNCHER, *map(str, passed)],
                (os.fsencode(_LAUNCHER[0]),),
            )
            call[_KEPT], call[_ENVIRONMENT] = tuple(sorted([*call[_KEPT], *passed])), None
            pid = fork_exec(*call)
        with _killed_on_error(pid):
            lease.cover(pid)
            with suppress(ConnectionError):  # `subprocess` will learn why it has ended.
                ours.sendall(orders, socket.MSG_NOSIGNAL)
    return pid


@contextmanager
def _killed_on_error(pid: int) -> Iterator[None]:
    try:
        yield
    except BaseException:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        raise


def _orders(call: list[Any]) -> bytes:
    entries = call[_ENVIRONMENT]
    environment = dict(os.environb if entries is None else (e.split(b"=", 1) for e in entries))
    args = [os.fsencode(arg) for arg in call[_ARGS]]
    return marshal.dumps((call[_PATHS], args, environment, bool(call[_RESTORE_SIGNALS])))


def _copy(descriptor: int, copies: ExitStack) -> int:
    """Above the standard streams, which the child replaces."""
    copy = fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, 3)
    copies.callback(os.close, copy)
    return copy


def _before_exec(lease: WorkerLease, then: Callable[[], object] | None) -> None:
    lease.cover(os.getpid())
    if then:
        then()
