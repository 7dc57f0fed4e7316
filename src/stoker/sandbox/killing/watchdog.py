"""Kills stateful work when the lease ends, even if this node, or all of it, is paused.

A kernel timer kills the lease watchdog's process, which closes a kill switch on each process group
of that work. Where processes are frozen so that none can exit, each group's alarm kills it instead.
No process has to run for any of it.
"""

import asyncio
import contextlib
import io
import mmap
import os
import select
import signal
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path
from zipfile import ZipFile

from stoker.sandbox.killing.interpreter import PYTHON
from stoker.sandbox.killing.memory import shared_memory
from stoker.sandbox.killing.timer import watchdog_clock

_PACKAGE = Path(__file__).parent
_START = (
    "import sys; sys.path.insert(0, '/proc/self/fd/' + sys.argv.pop()); "
    "from killing.watchdog_main import main; main()"
)


def program() -> bytes:
    """An archive of this package. A node reads it at once, since its release may be deleted."""
    with ZipFile(data := io.BytesIO(), "w") as archive:
        for path in _PACKAGE.glob("*.py"):
            archive.writestr(f"killing/{path.name}", path.read_bytes())
    return data.getvalue()


class LeaseWatchdog:
    """`changed` is called when it becomes armed, and when it is found to have blown."""

    def __init__(self, code: bytes, deadline: float, changed: Callable[[], None]) -> None:
        self._changed = changed
        self._socket, deadlines = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._requests, requests = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._memory = shared_memory(8)
        self._published = memoryview(mmap.mmap(self._memory, 0)).cast("d")
        with deadlines, requests, open(shared_memory(0), "wb") as archive:
            archive.write(code)
            archive.flush()
            given = (requests.fileno(), self._memory, archive.fileno())
            self._process = subprocess.Popen(
                [PYTHON, "-ISc", _START, *map(str, given)],
                cwd="/",
                stdin=deadlines.fileno(),
                pass_fds=given,
                start_new_session=True,
            )
        self._socket.setblocking(False)
        self.armed = False
        self.set(deadline)
        asyncio.get_running_loop().add_reader(self._socket, self._readable)

    def set(self, deadline: float) -> None:
        """It must be no earlier than the last."""
        with contextlib.suppress(OSError):
            self._socket.send(repr(deadline).encode())

    def resume(self) -> None:
        """Stopped, it would blow although the node can renew its lease."""
        self._process.send_signal(signal.SIGCONT)

    @property
    def for_workers(self) -> tuple[int, int]:
        """The descriptors from which a worker makes its `Lease`."""
        return self._requests.fileno(), self._memory

    @property
    def blown(self) -> bool:
        poller = select.poll()
        poller.register(self._socket, select.POLLHUP)
        return bool(poller.poll(0)) or watchdog_clock() >= self._published[0] > 0

    def close(self) -> None:
        """Blow it now."""
        asyncio.get_running_loop().remove_reader(self._socket)
        self._process.kill()
        self._process.wait()
        self._socket.close()
        self._requests.close()
        self._published.release()
        os.close(self._memory)

    def _readable(self) -> None:
        with contextlib.suppress(OSError):
            self.armed |= bool(self._socket.recv(64))
        self._changed()
