"""Ways to end processes that need no running process to carry them out."""

import contextlib
import fcntl
import os
import signal
import sys

import psutil

KERNEL_TETHERS = sys.platform == "linux"


class Tether:
    """Kills a process group when cut, or when a process that holds one of its ends dies.

    It is a pipe whose ends both ask for asynchronous notice, with SIGKILL as the signal and the
    group as the addressee. When one end closes the kernel signals for the other. That reaches
    stopped processes, and cannot hit a stranger that has reused the group's id.
    """

    def __init__(self, group: int) -> None:
        self.group = group
        self._ends = list(os.pipe())
        if KERNEL_TETHERS:
            for end in self._ends:
                with contextlib.suppress(ProcessLookupError):
                    fcntl.fcntl(end, fcntl.F_SETOWN, -group)
                fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
                fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)

    def take_end(self) -> int:
        """The write end, for another process to hold. The caller closes its own copy."""
        return self._ends.pop()

    @property
    def slack(self) -> bool:
        """Whether the group has no process left."""
        try:
            os.killpg(self.group, 0)
        except (ProcessLookupError, PermissionError):
            return True
        return False

    def cut(self) -> None:
        if self._ends and not KERNEL_TETHERS and not self.slack:
            os.killpg(self.group, signal.SIGKILL)
        while self._ends:
            os.close(self._ends.pop())


def kill_tree(pid: int) -> None:
    """Kill one of our own processes and all below it, whatever groups they have moved to. Slow."""
    found: dict[int, psutil.Process] = {}
    with contextlib.suppress(psutil.Error):
        fresh = [root := psutil.Process(pid)]
        # Each is stopped first, so that none can fork, or orphan a child, behind the search.
        while fresh:
            for process in fresh:
                found[process.pid] = process
                with contextlib.suppress(psutil.Error):
                    process.suspend()
            fresh = [child for child in root.children(recursive=True) if child.pid not in found]
    for process in reversed(found.values()):
        with contextlib.suppress(psutil.Error):
            process.kill()
