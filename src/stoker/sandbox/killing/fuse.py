"""Kills stateful workers when the lease ends, even if this node, or all of it, is paused.

A kernel timer kills the fuse's process. That closes the workers' tethers, which kills them,
which closes the tethers of their own children. No process has to run for any of it.
"""

import asyncio
import contextlib
import select
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from stoker.sandbox.killing.tether import Tether

_SCRIPT = str(Path(__file__).with_name("fuse_main.py"))


def fuse_clock() -> float:
    """Unlike the loop's clock, it also runs while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Fuse:
    """`changed` is called when it becomes armed, and when it is found to have blown."""

    def __init__(self, deadline: float, changed: Callable[[], None]) -> None:
        self._changed = changed
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-I", "-S", _SCRIPT], stdin=theirs.fileno(), start_new_session=True
            )
        self._socket.setblocking(False)
        self.armed = False
        self.set(deadline)
        asyncio.get_running_loop().add_reader(self._socket, self._readable)

    def set(self, deadline: float) -> None:
        self._deadline = deadline
        self._send(0, [])

    def hold(self, group: int) -> None:
        """Tether a group to the fuse. If the fuse cannot take it, the group dies at once."""
        tether = Tether(group)
        self._send(group, tether.ends)
        tether.cut()  # Only our copies close.

    @property
    def blown(self) -> bool:
        poller = select.poll()
        poller.register(self._socket, select.POLLHUP)
        return bool(poller.poll(0))

    def close(self) -> None:
        """Blow it now."""
        asyncio.get_running_loop().remove_reader(self._socket)
        self._socket.close()
        self._process.kill()
        self._process.wait()

    def _send(self, group: int, ends: list[int]) -> None:
        with contextlib.suppress(OSError):
            socket.send_fds(self._socket, [f"{self._deadline!r} {group}".encode()], ends)

    def _readable(self) -> None:
        with contextlib.suppress(OSError):
            self.armed |= bool(self._socket.recv(64))
        self._changed()
