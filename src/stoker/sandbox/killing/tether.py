"""Ways to end processes that need no running process to carry them out."""

import contextlib
import fcntl
import os
import signal
import sys
from pathlib import Path

import psutil

KERNEL_TETHERS = sys.platform == "linux"
_KERNEL_LISTS_CHILDREN = os.path.exists("/proc/thread-self/children")


class Tether:
    """Kills a process group when cut, or when the process that holds it dies.

    It is a pipe whose ends both ask for asynchronous notice, with SIGKILL as the signal and the
    group as the addressee. When one end closes the kernel signals for the other. That reaches
    stopped processes, and cannot hit a stranger that has reused the group's id.

    Both ends must stay in one process. Closed at the same instant by two, neither is signalled.
    """

    def __init__(self, group: int) -> None:
        self.group = group
        self.ends = list(os.pipe())
        if KERNEL_TETHERS:
            for end in self.ends:
                with contextlib.suppress(ProcessLookupError):
                    fcntl.fcntl(end, fcntl.F_SETOWN, -group)
                fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
                fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)

    @property
    def slack(self) -> bool:
        """Whether the group has no process left."""
        try:
            os.killpg(self.group, 0)
        except (ProcessLookupError, PermissionError):
            return True
        return False

    def cut(self) -> None:
        if self.ends and not KERNEL_TETHERS and not self.slack:
            os.killpg(self.group, signal.SIGKILL)
        while self.ends:
            os.close(self.ends.pop())


def children_of(pid: int) -> list[int]:
    """`psutil` reads every process of the machine for this, so it is the last resort."""
    found: list[int] = []
    with contextlib.suppress(OSError, psutil.Error):
        if not _KERNEL_LISTS_CHILDREN:
            return [child.pid for child in psutil.Process(pid).children()]
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                found += map(int, (thread / "children").read_bytes().split())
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


def _signal(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.kill(pid, number)
