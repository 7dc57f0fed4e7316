"""Starts workers by forking a process that has already imported the app."""

import json
import os
import select
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from typing import NamedTuple

from stoker.config import ClusterConfig
from stoker.sandbox.killing.kill_switch import KillSwitch
from stoker.sandbox.pipe import FORK_SHARED, FORK_SOLO
from stoker.sandbox.pool.output import LogPipe
from stoker.workflow.filestore import nameless_file

FREE_REAPERS_MAX = 16
LAST_OUTPUT_S = 0.2


class Reaper(NamedTuple):
    fate: socket.socket
    forker: object
    """The process whose import it is a copy of."""


class Forker:
    """Its process is started on first use, and again if it has died."""

    def __init__(
        self, cluster: ClusterConfig, hidden: tuple[str, ...], silent: bool = False
    ) -> None:
        self._silent = silent
        self._pipes: list[LogPipe] = []
        self._args = (cluster.app, repr(cluster.tick_s), json.dumps(hidden))
        self._sources: int | None = None
        """The file in which the first process leaves the app's source for those after it."""
        self._process: subprocess.Popen[bytes] | None = None
        self._free: list[Reaper] = []
        self._free_since_last_round: list[Reaper] = []

    def fork(self, shared: bool, descriptors: list[int]) -> Reaper:
        """The caller closes its copies of the descriptors. Raises `OSError`."""
        if self._process is None or (self._process.poll() is not None and not self.is_the_last):
            self.stop()
            self._start()
        kind = [FORK_SHARED if shared else FORK_SOLO]
        while free := self._free or self._free_since_last_round:
            try:
                socket.send_fds((reaper := free.pop()).fate, kind, descriptors)
                return reaper
            except OSError:
                reaper.fate.close()
        fate, theirs = socket.socketpair()
        with theirs, ExitStack() as on_failure:
            on_failure.enter_context(fate)
            socket.send_fds(self._socket, kind, [theirs.fileno(), *descriptors])
            on_failure.pop_all()
        return Reaper(fate, self._process)

    def reuse(self, reaper: Reaper) -> None:
        """Its worker is dead, and has left nothing. The caller closes its own socket."""
        if reaper.forker is self._process and len(self._free) < FREE_REAPERS_MAX:
            with suppress(OSError):
                self._free.append(reaper._replace(fate=reaper.fate.dup()))

    def end_idle_reapers(self) -> None:
        """End the reapers that have been free since this was last called."""
        for reaper in self._free_since_last_round:
            reaper.fate.close()
        self._free_since_last_round, self._free = self._free, []

    @property
    def is_the_last(self) -> bool:
        """Whether it, or the copy that it stands by for, lives, and no other could be started."""
        if self._process is None or os.path.exists(sys.executable):
            return False
        poller = select.poll()
        poller.register(self._socket, select.POLLHUP)
        return not poller.poll(0)

    def resume(self) -> None:
        """Stopped, it would start no worker and resume no reaper, and calls would wait."""
        if self._process is not None and (self._process.poll() is None or self.is_the_last):
            with suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGCONT)  # Its copies are in its group.

    def close(self) -> None:
        self.stop()
        for pipe in self._pipes:
            pipe.thread.join(LAST_OUTPUT_S)
        if self._sources is not None:
            os.close(self._sources)
            self._sources = None

    def stop(self) -> int | None:
        """Gives its exit code, if it had been started."""
        while self._free or self._free_since_last_round:
            self.end_idle_reapers()
        process, self._process = self._process, None
        if process is None:
            return None
        self._kill_switch.cut()
        self._socket.close()
        return process.wait()

    def _start(self) -> None:
        if self._sources is None:
            self._sources = nameless_file()
        self._socket, theirs = socket.socketpair()
        self._socket.setblocking(False)
        module = "stoker.sandbox.worker.forker_main"
        self._pipes = [] if self._silent else [LogPipe(1), LogPipe(2)]
        stdout, stderr = [pipe.inlet for pipe in self._pipes] or [subprocess.DEVNULL] * 2
        with theirs, ExitStack() as inlets:
            for pipe in self._pipes:
                inlets.callback(os.close, pipe.inlet)
            given = (theirs.fileno(), self._sources)
            args = (*self._args, *map(str, given), "end", "")
            self._process = subprocess.Popen(
                [sys.executable, "-uP", "-m", module, *args],
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                pass_fds=given,
                start_new_session=True,
            )
        self._kill_switch = KillSwitch(self._process.pid)
