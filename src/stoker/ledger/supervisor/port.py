"""Shares the supervisor's port with its servers of blobs and frames, which so need no addresses."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from typing import cast

from stoker.blobs.wire import MARK as BLOB_MARK
from stoker.config import split_address
from stoker.frames.wire import MARK as FRAME_MARK

_FIRST_BYTE_S = 60.0
_KINDS = {BLOB_MARK: "blob", FRAME_MARK: "frame"}

HandOver = Callable[[str, socket.socket], None]
"""It is given the kind of server that a connection is for."""


@contextlib.asynccontextmanager
async def sharing(
    address: str,
    tls: ssl.SSLContext | None,
    http: Callable[[], asyncio.BaseProtocol],
    hand_over: HandOver,
) -> AsyncIterator[None]:
    """Listen, and sort the connections by their first byte. Raises `OSError` if it cannot."""
    loop, sorting = asyncio.get_running_loop(), set[asyncio.Task[None]]()
    closed = asyncio.Event()

    async def sort(accepted: socket.socket) -> None:
        with accepted, contextlib.suppress(OSError):
            async with asyncio.timeout(_FIRST_BYTE_S):
                await readable(accepted)
            if kind := _KINDS.get(accepted.recv(1, socket.MSG_PEEK)):
                accepted.recv(1)
                hand_over(kind, accepted)
            else:
                await asyncio.shield(serve_http(accepted.dup()))

    async def serve_http(accepted: socket.socket) -> None:
        """If this were cancelled, uvloop would close the transport without telling its protocol."""
        transport, _ = await loop.connect_accepted_socket(http, accepted, ssl=tls)
        if closed.is_set():
            transport.abort()

    class Unread(asyncio.Protocol):
        """Takes the socket from its transport, before that has read from it."""

        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            with contextlib.suppress(OSError):
                accepted = transport.get_extra_info("socket").dup()
                sorting.add(task := loop.create_task(sort(accepted)))
                task.add_done_callback(sorting.discard)
            cast(asyncio.Transport, transport).abort()

    listener = await loop.create_server(Unread, *split_address(address), backlog=1024)
    try:
        yield
    finally:
        closed.set()
        listener.close()
        for task in sorting:
            task.cancel()
        await asyncio.gather(*sorting, return_exceptions=True)


async def readable(source: socket.socket) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(source.fileno(), ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(source.fileno())
