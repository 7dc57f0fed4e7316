"""The supervisor's second child, which serves the member's blobs.

It runs only beside the member's etcd, and ends with it. So a disk that was not admitted serves no
blobs, and a deletion that was safe for one etcd's log never reaches the files of another's.
"""

import asyncio
import logging
import os
import resource
import secrets
import signal
import socket
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
import uvloop
from msgspec import Struct

from stoker.blobs.files import DiskFiles
from stoker.blobs.server import BlobServer
from stoker.blobs.store import Store
from stoker.blobs.wire import serve_connection
from stoker.config import LedgerConfig, TlsConfig
from stoker.errors import ConfigError
from stoker.ledger.member_blobs import remote_members
from stoker.ledger.supervisor.port import readable
from stoker.net.tls import server_context
from stoker.system.parent_death import dying_with_parent

log = logging.getLogger(__name__)

_ETCD_LOG_BYTES = 3 << 29
_HUGE_PAGES = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
"""A large blob's buffer otherwise costs more in page faults than in copying."""
_RESTART_GAP_S = 0.5
_THREADS = 64
"""Enough that reads find one while many writes wait for a slow disk."""


class BlobSpec(Struct):
    ledger: LedgerConfig
    member: str
    folder: str
    tls: TlsConfig | None


class BlobProcess:
    """The supervisor's side."""

    def __init__(self, spec: BlobSpec) -> None:
        self._command = [sys.executable, "-P", "-m", __name__, msgspec.json.encode(spec).decode()]
        self._channel: socket.socket | None = None

    def hand_over(self, accepted: socket.socket) -> None:
        """If the server cannot take the connection, its client finds it closed."""
        if self._channel:
            with suppress(OSError):
                socket.send_fds(self._channel, [b"\0"], [accepted.fileno()])

    async def run(self) -> None:
        """Keep it running. Once this is cancelled, it has exited."""
        while True:
            log.error("the blob server exited", extra={"code": await self._run_once()})
            await asyncio.sleep(_RESTART_GAP_S)

    async def _run_once(self) -> int:
        ours, theirs = socket.socketpair()
        with ours:
            with theirs:
                child = await asyncio.create_subprocess_exec(
                    *dying_with_parent(self._command),
                    env=_HUGE_PAGES | dict(os.environ),
                    stdin=theirs.fileno(),
                    stderr=asyncio.subprocess.PIPE,
                )
            ours.setblocking(False)
            self._channel = ours
            try:
                assert child.stderr is not None
                async for line in child.stderr:
                    log.warning("blob server: %s", line.decode(errors="replace").rstrip())
            finally:
                self._channel = None
                with suppress(ProcessLookupError):
                    child.kill()  # It has confirmed nothing that is not on disk.
                code = await child.wait()
        return code


async def _serve(spec: BlobSpec, channel: socket.socket) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREADS))
    store = Store(DiskFiles(Path(spec.folder)), spec.ledger.quota_bytes * 5 // 4 + _ETCD_LOG_BYTES)
    peers = [each for each in remote_members(spec.ledger, spec.tls) if each.name != spec.member]
    with_headroom = spec.ledger.blob_quota_bytes * 5 // 4
    server = BlobServer(store, peers, secrets.token_hex(8), quota_bytes=with_headroom)
    greeting = [member.peer for member in spec.ledger.members]
    tls: ssl.SSLContext | None = server_context(spec.tls) if spec.tls else None
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(server.run())
        while True:
            await readable(channel)
            word, descriptors, _, _ = socket.recv_fds(channel, 1, 1)
            if not word:
                signal.raise_signal(signal.SIGKILL)  # The supervisor has gone.
            for each in descriptors:
                accepted = socket.socket(fileno=each)
                tasks.create_task(serve_connection(accepted, tls, greeting, server.answer))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the supervisor too.
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):  # Each blob that is being written has a descriptor.
        resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    try:
        uvloop.run(_serve(msgspec.json.decode(sys.argv[1], type=BlobSpec), socket.socket(fileno=0)))
    except (ConfigError, OSError) as error:
        sys.exit(str(error))
