"""The last resort for an agent that crashes its host, or never returns from one call into C.

No Python code runs in either case. So the kernel ends a slice that has used far too much CPU time,
and the dying process writes its stack to a file. The host's next start finds that file.
"""

import faulthandler
import logging
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

log = logging.getLogger(__name__)

SLICE_CPU_S_MAX = 15.0


class CrashGuard:
    def __init__(self, file: IO[str]) -> None:
        self._file = file
        file.seek(0)
        self.last_crash = file.read()
        file.truncate(0)
        if self.last_crash:
            log.warning(
                "this host's last process crashed or got stuck, so for a while it runs all agents "
                "in workers. It was here:\n%s",
                self.last_crash,
            )

    @classmethod
    def open(cls, folder: Path) -> "CrashGuard | None":
        """A host needs no disk, so one that cannot write goes on without a guard."""
        try:
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            return cls((folder / "crash.txt").open("a+", errors="replace"))
        except OSError as error:
            log.warning("cannot note crashes in %s: %s", folder, error.strerror)
            return None

    @contextmanager
    def installed(self) -> Iterator[None]:
        with self._file as file:
            faulthandler.enable(file)
            faulthandler.register(signal.SIGVTALRM, file, chain=True)
            try:
                yield
            finally:
                faulthandler.unregister(signal.SIGVTALRM)
                faulthandler.disable()

    def arm(self) -> None:
        signal.setitimer(signal.ITIMER_VIRTUAL, SLICE_CPU_S_MAX)

    def disarm(self) -> None:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
