"""The supervisor's children that serve blobs and frames, on connections that it hands to them.

They run only beside the member's etcd, and end with it. So a disk that was not admitted serves
nothing, and a deletion that was safe for one etcd's log never reaches the files of another's.
"""

import asyncio
import logging
import os
import resource
import signal
import socket
import sys
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import suppress

import msgspec
import uvloop
from msgspec import Struct

from stoker.config import LedgerConfig, TlsConfig
from stoker.errors import ConfigError
from stoker.ledger.supervisor.port import readable
from stoker.system.parent_death import dying_with_parent

log = logging.getLogger(__name__)

_HUGE_PAGES = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
"""A large blob's buffer otherwise costs more in page faults than in copying."""
_RESTART_GAP_S = 0.5


class ServerSpec(Struct):
    ledger: LedgerConfig
    member: str
    folder: str
    tls: TlsConfig | None


class ServerProcess:
    """The supervisor's side. `kind` is `blob` or `frame`, and names the child's module."""

    def __init__(self, kind: str, spec: ServerSpec, on_demand: bool = False) -> None:
        """`on_demand` puts its start off until its first connection."""
        module = f"{__package__}.{kind}_process"
        self._command = [sys.executable, "-P", "-m", module, msgspec.json.encode(spec).decode()]
        self._kind = kind
        self._on_demand = on_demand
        self._channel: socket.socket | None = None

    def hand_over(self, accepted: socket.socket) -> None:
        """If the server cannot take the connection, its client finds it closed."""
        if self._channel:
            with suppress(OSError):
                socket.send_fds(self._channel, [b"\0"], [accepted.fileno()])

    async def run(self) -> None:
        """Keep it running. Once this is cancelled, it has exited."""
        while True:
            ours, theirs = socket.socketpair()
            with ours, theirs:
                ours.setblocking(False)
                self._channel = ours
                try:
                    code = await self._run_once(theirs)
                finally:
                    self._channel = None
            log.error("the %s server exited", self._kind, extra={"code": code})
            await asyncio.sleep(_RESTART_GAP_S)

    async def _run_once(self, theirs: socket.socket) -> int:
        if self._on_demand:
            await readable(theirs)
            self._on_demand = False
        child = await asyncio.create_subprocess_exec(
            *dying_with_parent(self._command),
            env=_HUGE_PAGES | dict(os.environ),
            stdin=theirs.fileno(),
            stderr=asyncio.subprocess.PIPE,
        )
        theirs.close()
        try:
            assert child.stderr is not None
            async for line in child.stderr:
                log.warning("%s server: %s", self._kind, line.decode(errors="replace").rstrip())
        finally:
            with suppress(ProcessLookupError):
                child.kill()  # It has confirmed nothing that is not on disk.
            code = await child.wait()
        return code


async def connections() -> AsyncIterator[socket.socket]:
    """In a child: those that the supervisor hands over."""
    channel = socket.socket(fileno=0)
    while True:
        await readable(channel)
        word, descriptors, _, _ = socket.recv_fds(channel, 1, 1)
        if not word:
            signal.raise_signal(signal.SIGKILL)  # The supervisor has gone.
        for each in descriptors:
            yield socket.socket(fileno=each)


def main(serve: Callable[[ServerSpec], Coroutine[None, None, None]]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the supervisor too.
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):  # Each blob that is being written has a descriptor.
        resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    try:
        uvloop.run(serve(msgspec.json.decode(sys.argv[1], type=ServerSpec)))
    except (ConfigError, OSError) as error:
        sys.exit(str(error))
