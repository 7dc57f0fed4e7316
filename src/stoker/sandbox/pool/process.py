"""The node's handle on one worker process."""

import asyncio
import mmap
import os
import signal
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import NamedTuple

import psutil

from stoker.protocol.outcomes import Result
from stoker.sandbox.jobs import SandboxJob
from stoker.sandbox.killing.kill_switch import KillSwitch, birth_of
from stoker.sandbox.killing.memory import shared_memory
from stoker.sandbox.killing.trees import children_of, kill_tree
from stoker.sandbox.killing.watchdog import LeaseWatchdog
from stoker.sandbox.pipe import (
    IN_THREADS,
    INTERRUPT,
    PROGRESS,
    RUNNING,
    SLOT_BYTES,
    WAKE_MS,
    FromWorker,
    ToolPipe,
    ToWorker,
)
from stoker.sandbox.pool.forker import Forker


class ToolUser(NamedTuple):
    """One session's use of one tool or class."""

    session: str
    code: str


class ToolWorker:
    def __init__(
        self,
        forker: Forker,
        stateful: bool,
        shared: bool,
        watchdog: LeaseWatchdog | None,
        receive: Callable[["ToolWorker", FromWorker], None],
    ) -> None:
        self.stateful, self.shared, self._forker = stateful, shared, forker
        self.ready = False
        self.killed = False
        """The node has killed it on purpose."""
        self.idle_since = asyncio.get_running_loop().time()
        """Until it is ready, when it was asked for."""
        self.quiet = True
        """Its calls have left nothing that can run by itself."""
        self.unsaved = False
        """Its object holds what a failed call did, and that has yet to be saved."""
        self.closes = False
        """Its object has a closing step."""
        self.tenant = ""
        """Whose calls it has run, if any. What they put in its globals is still there."""
        self.session = ""
        """Whose stateless call left something, if one has."""
        self.results: dict[int, Result] = {}
        """The results of calls that are reported only once all that they have left is dead."""
        self.blocked_rounds = 0.0
        """For how many rounds one step has held its loop, less any wait for a core."""
        self._progress = -1
        self._pid = 0
        self._has_pid: Callable[[], bool] = bool
        """Ask before acting on `_pid`. A worker can be reaped while its node is paused, and any
        process on the machine may have its id by the time that the node hears of it."""
        self._cpu_s: float | None = None
        self.jobs: dict[int, SandboxJob] = {}
        self.acknowledged: set[int] = set()
        """The numbers of the calls for which it has sent `Received`."""
        self.objects: dict[str, ToolUser] = {}
        self.forgetting: set[str] = set()
        self.remove_temporary: Callable[[], object] = bool
        self._ending = asyncio.Event()
        with ExitStack() as theirs:
            pipe, their_pipe = socket.socketpair()
            theirs.enter_context(their_pipe)
            given = [their_pipe.fileno()]
            self._slot = memoryview(bytearray(SLOT_BYTES)).cast("Q")
            if shared:
                given.append(slot := shared_memory(SLOT_BYTES))
                theirs.callback(os.close, slot)
                self._slot = memoryview(mmap.mmap(slot, SLOT_BYTES)).cast("Q")
            self._reaper = forker.fork(
                shared, [*given, *(watchdog.for_workers if watchdog else ())]
            )
        self.pipe: ToolPipe[FromWorker] = ToolPipe(
            pipe, FromWorker, partial(receive, self), self._ending.set
        )

    @property
    def on_loop(self) -> SandboxJob | None:
        """The job whose code is running at this instant, or was when the worker died."""
        return self.jobs.get(self._slot[RUNNING])

    @property
    def threads_busy(self) -> bool:
        return bool(self._slot[IN_THREADS])

    def send(self, message: ToWorker) -> None:
        self._slot[WAKE_MS] = 0
        self.pipe.send(message)

    def close(self) -> None:
        """The slot holds a descriptor, which must not wait for the garbage collector."""
        self._slot.release()
        self.remove_temporary()

    def interrupt(self) -> None:
        with suppress(OSError):
            if self._has_pid():
                os.kill(self._pid, INTERRUPT)

    def programs(self) -> list[int]:
        """Itself, and all that it has started."""
        found: list[int] = []
        with suppress(psutil.Error):
            if self._has_pid():
                found = children_of(psutil.Process(self._pid).ppid())
        for pid in found:
            found += children_of(pid)
        return found

    def kill(self) -> None:
        self.killed = True
        self._ending.set()

    def check(self, round_s: float) -> None:
        """A worker that is busy, or that the machine gives no core, is not blocked."""
        before, self._progress = self._progress, self._slot[PROGRESS]
        if before != self._progress or self._slot[WAKE_MS] > time.monotonic() * 1000:
            self.blocked_rounds, self._cpu_s = 0, None
            return
        with suppress(psutil.Error, OSError), (process := psutil.Process(self._pid)).oneshot():
            cpu_s, self._cpu_s = self._cpu_s, sum(process.cpu_times()[:2])
            if process.status() != psutil.STATUS_RUNNING:
                self.blocked_rounds += 1
            elif cpu_s is not None:
                self.blocked_rounds += min(1, (self._cpu_s - cpu_s) / round_s)

    async def live(self) -> int:
        """Serve the pipe until the process is dead, and return its exit code."""
        # Out of descriptors, it gets no kill switch. It ends by itself when its pipe closes.
        with suppress(OSError), ExitStack() as stack:
            stack.callback(self.pipe.close)
            fate, writer = await asyncio.open_unix_connection(sock=self._reaper.fate)
            stack.callback(writer.close)
            if not (line := await _read_line(fate)).startswith(b"pid"):
                return _exit_code(line)
            _, number, *birth = line.split()
            self._pid = pid = int(number)
            stack.callback((kill_switch := KillSwitch(pid)).cut)
            with suppress(psutil.Error):
                self._has_pid = psutil.Process(pid).is_running
            if birth and birth_of(pid) not in (*birth, b""):
                # The node was paused before it read the line, and a stranger has the id by now.
                kill_switch.disarm()
                self._has_pid = bool
            death = asyncio.create_task(_read_line(fate))
            death.add_done_callback(lambda _: self._ending.set())
            stack.callback(death.cancel)
            await self.pipe.open()
            await self._ending.wait()
            if self.killed and not death.done() and children_of(pid) and self._has_pid():
                await asyncio.to_thread(kill_tree, pid)
            kill_switch.cut()
            if (line := await death).startswith(b"free"):
                self._forker.reuse(self._reaper)
            return _exit_code(line)
        return -signal.SIGKILL


async def _read_line(fate: asyncio.StreamReader) -> bytes:
    with suppress(ConnectionError):
        return await fate.readline()
    return b""


def _exit_code(line: bytes) -> int:
    """With no line, the forker or the reaper has died, and the worker is killed."""
    return int(line.split()[1]) if line else -signal.SIGKILL
