"""Starts workers by forking a process that has already imported the app."""

import signal
import socket
import subprocess
import sys

from stoker.sandbox.killing.tether import Tether
from stoker.sandbox.pipe import FORK_SHARED, FORK_SOLO


class Forker:
    """Its process is started on first use, and again if it has died."""

    def __init__(self, app: str, beat_s: float) -> None:
        self._args = (app, repr(beat_s))
        self._process: subprocess.Popen[bytes] | None = None

    def fork(self, shared: bool, descriptors: list[int]) -> None:
        """The caller closes its copies of the descriptors. Raises `OSError`."""
        if self._process is None or self._process.poll() is not None:
            self.close()
            self._start()
        socket.send_fds(self._socket, [FORK_SHARED if shared else FORK_SOLO], descriptors)

    def resume(self) -> None:
        """Stopped, it would start no worker and report no death, and calls would wait for both."""
        if self._process is not None:
            self._process.send_signal(signal.SIGCONT)

    def close(self) -> int | None:
        """Its workers end too. Gives its exit code, if it had been started."""
        process, self._process = self._process, None
        if process is None:
            return None
        self._tether.cut()
        self._socket.close()
        return process.wait()

    def _start(self) -> None:
        self._socket, theirs = socket.socketpair()
        self._socket.setblocking(False)
        module = "stoker.sandbox.worker.forker_main"
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-u", "-m", module, *self._args, str(theirs.fileno()), "end"],
                stdin=subprocess.DEVNULL,
                pass_fds=[theirs.fileno()],
                start_new_session=True,
            )
        self._tether = Tether(self._process.pid)
