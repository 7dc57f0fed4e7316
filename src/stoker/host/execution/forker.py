"""The process that loads the app for a host, which never imports the app itself."""

import asyncio
import json
import os
import socket
import subprocess
import sys
from contextlib import suppress
from dataclasses import dataclass

import msgspec

from stoker.errors import ConfigError
from stoker.host.execution.outline import AppOutline
from stoker.host.execution.process import ForkerProcess, memory_file
from stoker.system.parent_death import dying_with_parent
from stoker.workflow.filestore import nameless_file

TENANTS_APART = 64


@dataclass(frozen=True, slots=True)
class WorkerSpec:
    """How to start the processes that run agents."""

    apps: tuple[str, ...]
    """As `load_app` takes them: the user's app, and Stoker's own."""
    node: str = "host"
    """The name in their logs."""
    hidden: tuple[str, ...] = ()
    """The folders that they must not read."""
    tenants_apart: int = TENANTS_APART
    """How many tenants can have workers of their own at once."""


def import_ended(app: str, exit_code: int | None) -> ConfigError:
    why = f"its import ended the process, with code {exit_code}"
    return ConfigError(f"the app {app!r} cannot be loaded: {why}")


class AgentForker:
    """The host's end of `forker_main`."""

    def __init__(self, spec: WorkerSpec) -> None:
        self.spec = spec
        self._imports: int | None = None
        self.code = ""
        """The digest of the apps that the first one loaded."""
        self._started: asyncio.Queue[ForkerProcess] = asyncio.Queue()
        """Each new one, with a copy of its connection, from which to read its digest."""
        self._running: ForkerProcess | None = None

    @property
    def is_gone_for_good(self) -> bool:
        return self._running is None and not os.path.exists(sys.executable)

    async def outline(self) -> AppOutline:
        """Start it, and return what it finds in the first of its apps. Raises `ConfigError`."""
        with memory_file() as file:
            started = self.connect(file.fileno())
            self.code, _ = await self.next_loaded()
            file.seek(0)
            if not self.code:
                await started.was_killed()
                raise import_ended(self.spec.apps[0], started.process.returncode)
            found: AppOutline | str = msgspec.msgpack.decode(file.read(), type=AppOutline | str)
        if isinstance(found, str):
            raise ConfigError(found)
        return found

    async def next_loaded(self) -> tuple[str, ForkerProcess]:
        """Wait for a new one to load the apps. Their digest is empty if it has ended instead."""
        code, started = "", await self._started.get()
        with started.control as control, suppress(OSError):
            code = (await asyncio.get_running_loop().sock_recv(control, 64)).decode()
        return code, started

    def connect(self, outline_fd: int | None = None) -> ForkerProcess:
        """Start it, unless it is running."""
        if self._running is None or self._running.process.poll() is not None:
            self.stop()
            ours, theirs = socket.socketpair()
            ours.setblocking(False)
            with theirs:
                spec = self.spec
                self._imports = self._imports or nameless_file()
                fds = [theirs.fileno(), self._imports, *filter(None, [outline_fd])]
                given = fds[0], spec.node, spec.apps, sys.path, self.code, fds[1], spec.hidden
                settings = json.dumps([*given, outline_fd])
                command = [sys.executable, "-P", "-m", f"{__package__}.forker_main", settings]
                process = subprocess.Popen(
                    dying_with_parent(command), stdin=subprocess.DEVNULL, pass_fds=fds
                )
            self._running = ForkerProcess(process, ours)
            self._started.put_nowait(ForkerProcess(process, ours.dup()))
        return self._running

    def close(self) -> None:
        self.stop()
        if self._imports is not None:
            os.close(self._imports)
            self._imports = None

    def stop(self) -> None:
        if self._running is not None:
            (process, control), self._running = self._running, None
            control.close()
            process.kill()
            process.wait()
        while not self._started.empty():
            self._started.get_nowait().control.close()
