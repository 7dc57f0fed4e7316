"""Has the kernel kill a process group when its holder lets go of it, or dies."""

import contextlib
import fcntl
import os
import signal
import struct
import sys

KERNEL_KILL_SWITCHES = sys.platform == "linux"
_F_GETOWN_EX = 16


def kill_on_event(descriptor: int, group: int) -> None:
    """Ask for asynchronous notice, with SIGKILL as the signal and the group as the addressee.

    That reaches stopped and frozen processes, and cannot hit a stranger that has reused the
    group's id. `group` may also be a process that has yet to make its group.
    """
    signal_on_event(descriptor, -group, signal.SIGKILL)


def signal_on_event(descriptor: int, target: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        fcntl.fcntl(descriptor, fcntl.F_SETOWN, target)
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, number)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)


def exists(target: int) -> bool:
    """Whether we could signal this process or, if negative, this group."""
    try:
        os.kill(target, 0)
    except (ProcessLookupError, PermissionError):
        return False
    return True


def birth_of(pid: int) -> bytes:
    """The tick at which it started, which tells apart processes that have had one id. It is empty
    if the process has gone, or the system has no `/proc`."""
    with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat", "rb", 0) as stat:
        return stat.read(4096).rpartition(b")")[2].split()[19]
    return b""


class KillSwitch:
    """Kills a process group when cut, or when the process that holds it dies.

    It is a pipe. When one end closes, that is an event for the other.
    Both ends must stay in one process. Closed at the same instant by two, neither is signalled.
    """

    def __init__(self, group: int) -> None:
        self.group = group
        self.ends = list(os.pipe())
        if KERNEL_KILL_SWITCHES:
            for end in self.ends:
                kill_on_event(end, group)

    @property
    def slack(self) -> bool:
        """Whether the group has no process left, and the one that could yet make it is gone."""
        # In this order, or that one could make the group and leave a child in it between the looks.
        return not exists(self.group) and not exists(-self.group)

    @property
    def outlived(self) -> bool:
        """Whether the group is empty, even if a stranger has reused its id. Linux only."""
        _, owner = struct.unpack("ii", fcntl.fcntl(self.ends[0], _F_GETOWN_EX, bytes(8)))
        return not owner or not exists(-self.group)

    def disarm(self) -> None:
        """Close it without killing the group. Linux only."""
        for end in self.ends:
            fcntl.fcntl(end, fcntl.F_SETFL, 0)
        self.cut()

    def cut(self) -> None:
        if self.ends and not KERNEL_KILL_SWITCHES and exists(-self.group):
            os.killpg(self.group, signal.SIGKILL)
        while self.ends:
            os.close(self.ends.pop())
