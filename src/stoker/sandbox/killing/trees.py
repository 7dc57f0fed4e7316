"""Finding and killing a process's descendants."""

import contextlib
import ctypes
import os
import signal
import sys
from collections.abc import Callable, Container, Iterable

import psutil

_KERNEL_LISTS_CHILDREN = os.path.exists("/proc/thread-self/children")
_PR_SET_CHILD_SUBREAPER = 36


def adopt_orphans() -> None:
    """Keep daemons below this process, where they can be found."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))


def may_have_children() -> bool:
    """The quickest way to learn that this process has none, living or dead."""
    try:
        if sys.platform == "linux":
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def only_child_test(parent: int) -> Callable[[], bool]:
    """Tells with one system call that its parent, which has one thread, has no other child."""
    try:
        listing = os.open(f"/proc/{parent}/task/{parent}/children", os.O_RDONLY)
    except OSError:
        return bool
    alone = b"%d " % os.getpid()

    def is_only_child() -> bool:
        try:
            return os.pread(listing, 64, 0) == alone
        except OSError:
            return False

    return is_only_child


def children_of(pid: int) -> list[int]:
    """`psutil` reads every process of the machine for this, so it is the last resort."""
    found: list[int] = []
    with contextlib.suppress(OSError, psutil.Error):
        if not _KERNEL_LISTS_CHILDREN:
            return [child.pid for child in psutil.Process(pid).children()]
        for thread in os.listdir(f"/proc/{pid}/task"):
            path = f"/proc/{pid}/task/{thread}/children"
            with contextlib.suppress(OSError), open(path, "rb", buffering=0) as listing:
                found += map(int, listing.read().split())
    return found


def kill_tree(root: int) -> None:
    """Kill one of our own processes and all below it, whatever groups they have moved to."""
    found: dict[int, None] = {}
    fresh = [root]
    # Each is stopped first, so that none can fork, or orphan a child, behind the search.
    while fresh:
        for pid in fresh:
            found[pid] = None
            _signal(pid, signal.SIGSTOP)
        fresh = [child for pid in found for child in children_of(pid) if child not in found]
    for pid in reversed(found):
        _signal(pid, signal.SIGKILL)


def kill_children(spared: Container[int] = ()) -> None:
    """Kill this process's, and those that it adopts meanwhile."""
    seen: set[int] = set()
    while fresh := set(children_of(os.getpid())) - seen:
        seen |= fresh
        for child in fresh:
            if child not in spared:
                kill_tree(child)


def resume_tree(root: int) -> None:
    found = [root]
    for pid in found:
        found += children_of(pid)
        _signal(pid, signal.SIGCONT)


def pause_all(find: Callable[[], Iterable[int]]) -> Callable[[], None]:
    """Stop the processes that it finds, until it finds no new ones. Returns what resumes them."""
    paused: set[int] = set()
    while fresh := [pid for pid in find() if pid not in paused]:
        paused.update(fresh)
        for pid in fresh:
            _signal(pid, signal.SIGSTOP)

    def resume() -> None:
        for pid in find():
            _signal(pid, signal.SIGCONT)

    return resume


def _signal(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.kill(pid, number)
