"""A worker's parent, which stands where `init` does for a plain program.

It adopts and reaps the orphans of the worker's tools, so the worker has no children but those that
its tools started. It runs none of the app's code and has no kill switch. So it outlives the worker,
whatever ended that, and kills what is left. If nothing was, the node may ask it for another worker,
which saves one of that worker's two forks.
"""

import contextlib
import ctypes
import os
import posix
import signal
import socket
import sys
import time
from collections.abc import Callable

from stoker.sandbox.killing.kill_switch import KERNEL_KILL_SWITCHES, signal_on_event
from stoker.sandbox.killing.trees import (
    adopt_orphans,
    kill_children,
    may_have_children,
    resume_tree,
)

STOPPED_S = 1.0
"""A process that a signal has stopped is resumed after this long, since calls wait for it."""
_POLL_S = 0.02
_OWN_HANDLERS = {
    signal.SIGCHLD: signal.SIG_DFL,
    signal.SIGHUP: signal.SIG_IGN,
    signal.SIGINT: signal.SIG_IGN,
}

Request = tuple[bytes, list[int]]
"""The kind of worker that the node wants, and its descriptors."""

_fork = ctypes.PyDLL(None, use_errno=True).fork


def fork_reaper() -> int:
    """As `os.fork`, without the app's hooks, which may start threads that are for a worker."""
    if (pid := int(_fork())) < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return pid


def fork_workers(fate: int, request: Request, prepare: Callable[[], None]) -> Request:
    """In a new reaper. It returns only in a worker. `prepare` is called before each later one."""
    os.setpgid(0, 0)  # The forker's group dies with the node.
    adopt_orphans()
    reaper = os.getpid()
    handlers = {number: signal.signal(number, own) for number, own in _OWN_HANDLERS.items()}
    while worker := _fork_or_exit(fate):
        for descriptor in request[1]:
            os.close(descriptor)
        request = _outlive(worker, fate)
        prepare()
    for number, handler in handlers.items():
        signal.signal(number, handler or signal.SIG_DFL)
    # Like a kill switch, this pipe signals when the worker dies. A paused node's reaper then wakes.
    for end in os.pipe() if KERNEL_KILL_SWITCHES else ():
        signal_on_event(end, reaper, signal.SIGCONT)
    return request


def _fork_or_exit(fate: int) -> int:
    try:
        return posix.fork()
    except OSError as error:
        refuse(fate, error)
        os._exit(0)


def refuse(fate: int, error: OSError) -> None:
    print(f"stoker: a tool worker cannot be forked: {error}", file=sys.stderr)
    _report(fate, 1)


def _outlive(worker: int, fate: int) -> Request:
    """Returns only with the node's next request."""
    exit_code = _wait_for(worker)
    if may_have_children():
        kill_children()
        _report(fate, exit_code)
        os._exit(0)
    node = socket.socket(fileno=fate)
    with contextlib.suppress(OSError):
        node.setblocking(True)  # Whatever default timeout the app has set.
        node.send(b"free %d\n" % exit_code)
        kind, given, _, _ = socket.recv_fds(node, 1, 4)
        if given:
            node.detach()
            return kind, given
    os._exit(0)


def _wait_for(worker: int) -> int:
    resume_at = None
    while True:
        changes = os.WUNTRACED | os.WCONTINUED | (os.WNOHANG if resume_at else 0)
        pid, status = os.waitpid(-1, changes)
        if pid == worker:
            if os.WIFEXITED(status) or os.WIFSIGNALED(status):
                return os.waitstatus_to_exitcode(status)
            resume_at = time.monotonic() + STOPPED_S if os.WIFSTOPPED(status) else None
        elif resume_at and time.monotonic() > resume_at:
            resume_at = None
            resume_tree(worker)
        elif not pid:
            time.sleep(_POLL_S)


def _report(fate: int, exit_code: int) -> None:
    with contextlib.suppress(OSError):
        os.write(fate, b"exit %d\n" % exit_code)
    os.close(fate)
