"""The node's handle on one worker process."""

import asyncio
import mmap
import os
import socket
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial

from stoker.sandbox.jobs import Job
from stoker.sandbox.pipe import FromWorker, Pipe
from stoker.sandbox.tether import Tether, kill_tree


def _shared_file() -> int:
    if hasattr(os, "memfd_create"):
        return os.memfd_create("stoker-slot")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


class Worker:
    def __init__(
        self, spec: str, stateful: bool, receive: Callable[["Worker", FromWorker], None]
    ) -> None:
        self.stateful = stateful
        self.solo = False
        self.ready = False
        self.killed = False
        """By the node, on purpose."""
        self.idle_since = 0.0
        self.blocked_rounds = 0
        """For how many checks in a row one job has been found running."""
        self._last_on_loop = 0
        self.jobs: dict[int, Job] = {}
        self.objects: dict[str, None] = {}
        self.forgetting: set[str] = set()
        self._over = asyncio.Event()
        ours, theirs = socket.socketpair()
        self.pipe: Pipe[FromWorker] = Pipe(ours, FromWorker, partial(receive, self), self._over.set)
        shared = _shared_file()
        try:
            os.ftruncate(shared, 8)
            self._slot = memoryview(mmap.mmap(shared, 8)).cast("Q")
            handed = (theirs.fileno(), shared)
            self._process = subprocess.Popen(
                [sys.executable, "-u", "-m", "stoker.sandbox.worker", spec, *map(str, handed)],
                stdin=subprocess.DEVNULL,
                pass_fds=handed,
                start_new_session=True,
            )
        finally:
            os.close(shared)
            theirs.close()
        self.tether = Tether(self._process.pid)

    @property
    def on_loop(self) -> Job | None:
        """The job whose code is running at this instant, or was when the worker died."""
        return self.jobs.get(self._slot[0])

    def kill(self) -> None:
        self.killed = True
        self._over.set()

    def check(self) -> None:
        """A forked child can hold a dead worker's socket open, so its closing is not enough."""
        if self._process.poll() is not None:
            self._over.set()
        number = self._slot[0]
        self.blocked_rounds = self.blocked_rounds + 1 if 0 < number == self._last_on_loop else 0
        self._last_on_loop = number

    async def live(self) -> int:
        """Serve the pipe until the process is dead, and return its exit code."""
        try:
            await self.pipe.open()
            await self._over.wait()
            if self.killed and self._process.poll() is None:
                await asyncio.to_thread(kill_tree, self._process.pid)
            self.tether.cut()
            while self._process.poll() is None:  # noqa: ASYNC110
                await asyncio.sleep(0.002)
            return self._process.returncode
        finally:
            self.close()

    def close(self) -> None:
        if self._process.poll() is None:
            kill_tree(self._process.pid)
        self.tether.cut()
        self._process.wait()
        self.pipe.close()
