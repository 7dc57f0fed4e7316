"""What one try puts on the network: how many copies of its request, and whether its bytes move."""

import asyncio
import socket
import struct
import sys
from collections.abc import Callable
from contextvars import ContextVar

_TCP_INFO = struct.Struct("=2xB21xI124xI36xI")
"""Reads `retransmits`, `unacked`, `data_segs_in` and `delivered` from Linux's `tcp_info`."""


class TransferProgress:
    """The link fills this in. `on_long` is told if the request or its reply takes many packets."""

    __slots__ = ("_on_long", "_packets", "_transport", "copies")

    def __init__(self, on_long: Callable[[], object] = lambda: None) -> None:
        self._on_long = on_long
        self._transport: asyncio.Transport | None = None
        self._packets = 0
        self.copies = 0
        """aiohttp sends a request again by itself if a connection that it kept alive breaks."""

    def note_copy(self, transport: asyncio.Transport | None = None) -> None:
        self.copies += 1
        self._transport = transport

    def note_long(self) -> None:
        self._on_long()

    def has_moved(self) -> bool:
        """Whether packets have arrived at either end since the last call, or are on their way and
        not yet overdue. Only the kernel knows: it takes megabytes from a sender at once."""
        if sys.platform != "linux" or self._transport is None or self._transport.is_closing():
            return False
        sock = self._transport.get_extra_info("socket")
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        timeouts, in_flight, received, delivered = _TCP_INFO.unpack(
            info.ljust(_TCP_INFO.size, b"\0")
        )
        before, self._packets = self._packets, received + delivered
        return self._packets != before or bool(in_flight and not timeouts)


TRANSFER = ContextVar[TransferProgress]("transfer")
"""The progress of the try that this task is making."""


def current_transfer() -> TransferProgress:
    """Nobody watches the transfer of a probe."""
    return TRANSFER.get(None) or TransferProgress()
