"""Child processes that die with their parent, each with a log file and a process group."""

import asyncio
import contextlib
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

import psutil

from stoker.system.parent_death import dying_with_parent

_STOP_GRACE_S = 10.0
_LOG_TAIL_BYTES = 2000


class ChildProcess:
    """One start of one command. `prefix` must exec what follows it, as `ip netns exec` does."""

    def __init__(
        self,
        command: Sequence[str],
        log: Path,
        env: Mapping[str, str] | None = None,
        prefix: Sequence[str] = (),
    ) -> None:
        self.log = log
        log.parent.mkdir(parents=True, exist_ok=True)
        with log.open("ab") as output:
            self._process = subprocess.Popen(
                [*prefix, *dying_with_parent(command)],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, **(env or {})},
                process_group=0,
            )
        self.pid = self._process.pid

    @property
    def exit_code(self) -> int | None:
        """None while the process runs."""
        return self._process.poll()

    def pids(self) -> list[int]:
        """The process, then its descendants."""
        if self.exit_code is None:
            with contextlib.suppress(psutil.NoSuchProcess):
                return [self.pid, *(p.pid for p in psutil.Process(self.pid).children(True))]
        return []

    def signal(self, number: int) -> None:
        """Signal it and its descendants."""
        for pid in self.pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        self._process.wait()

    async def stop(self, drain_s: float = 0.0) -> None:
        """Ask it to end, and kill it if it does not. It may drain for `drain_s` first."""
        self._process.terminate()
        self.signal(signal.SIGCONT)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(drain_s + _STOP_GRACE_S):
                    while self.exit_code is None:  # noqa: ASYNC110
                        await asyncio.sleep(0.02)
        finally:
            self.kill()

    def log_tail(self) -> str:
        with self.log.open("rb") as file:
            file.seek(max(0, self.log.stat().st_size - _LOG_TAIL_BYTES))
            return file.read().decode(errors="replace").strip()
