"""The supervisor's child that serves the member's blobs."""

import asyncio
import secrets
import shutil
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from stoker.blobs.files import DiskFiles
from stoker.blobs.helpers import IDLE_S, HelpedBatches
from stoker.blobs.server import BlobServer
from stoker.blobs.store import Store
from stoker.blobs.wire import serve_connection
from stoker.ledger.member_blobs import remote_members
from stoker.ledger.supervisor.servers import ServerSpec, connections, main
from stoker.net.tls import server_context

_ETCD_LOG_BYTES = 3 << 29
_OWN_DISK_BYTES = 1 << 30
"""A part of any reserve is for the writes that let sessions be deleted."""
_THREADS = 64
"""Enough that reads find one while many writes wait for a slow disk."""


def reserve_bytes(folder: Path, ledger_quota_bytes: int) -> int:
    """What blobs leave free. Two devices may draw on one pool, and then have the same room."""
    with suppress(OSError):
        apart = abs(shutil.disk_usage(folder).free - shutil.disk_usage(folder.parent).free)
        if folder.is_mount() and apart > _OWN_DISK_BYTES:
            return _OWN_DISK_BYTES
    return ledger_quota_bytes * 5 // 4 + _ETCD_LOG_BYTES


async def _keep_closing_idle(batches: HelpedBatches) -> None:
    while True:
        await asyncio.sleep(IDLE_S)
        await asyncio.to_thread(batches.close_idle)


async def _serve(spec: ServerSpec) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREADS))
    batches = HelpedBatches(files := DiskFiles(Path(spec.folder)), Path(spec.folder))
    store = Store(files, reserve_bytes(Path(spec.folder), spec.ledger.quota_bytes), batches)
    peers = [each for each in remote_members(spec.ledger, spec.tls) if each.name != spec.member]
    with_headroom = spec.ledger.blob_quota_bytes * 5 // 4
    server = BlobServer(store, peers, secrets.token_hex(8), quota_bytes=with_headroom)
    greeting = [member.peer for member in spec.ledger.members]
    tls: ssl.SSLContext | None = server_context(spec.tls) if spec.tls else None
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(server.run())
        tasks.create_task(_keep_closing_idle(batches))
        async for accepted in connections():
            tasks.create_task(serve_connection(accepted, tls, greeting, server.answer))


if __name__ == "__main__":
    main(_serve)
