"""Runs a command so that it dies with the process that started it (on Linux).

The kernel's flag must be set between fork and exec, which is unsafe in a parent with threads. So
the child is this file, which sets the flag and then becomes the command.
"""

import ctypes
import os
import signal
import sys
from collections.abc import Sequence

_PR_SET_PDEATHSIG = 1


def dying_with_parent(command: Sequence[str]) -> list[str]:
    """Start the result from a long-lived thread: the kernel watches the thread, not the process."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), *command]


def die_with(parent: int) -> None:
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    # A parent that has died keeps its id until it is reaped, but loses its children at once.
    if os.getppid() != parent:
        raise ProcessLookupError("the parent died before the flag was set")


if __name__ == "__main__":
    die_with(int(sys.argv[1]))
    os.execvp(sys.argv[2], sys.argv[2:])
