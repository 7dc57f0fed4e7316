"""One TCP connection between two nodes: its greeting, then its frames."""

from __future__ import annotations

import asyncio
import socket
import struct
from typing import NamedTuple, Protocol, cast

import msgspec

from stoker.net.frames import ACK_FRAME, PIECE_BYTES, BadFrame, Buffer, FrameDecoder
from stoker.protocol.direct import Streamed
from stoker.protocol.messages import Message
from stoker.protocol.requests import Chase, Chased, Forwarded, Pushed, Told

PROTOCOL_VERSION = 9
GREETING_S = 3.0
"""A connection that has not said who it is by then is closed."""

# No HTTP, WebSocket or TLS request starts with this byte, so a browser cannot get past it.
_MAGIC = b"\x00stoker\x00"
_HELLO = struct.Struct("!8sHQB")
_DECODER: msgspec.msgpack.Decoder[list[Message]] = msgspec.msgpack.Decoder(list[Message])


class Hello(NamedTuple):
    """The first bytes in each direction. Up to the cluster, which came with protocol 3, its layout
    is the same in every version."""

    address: str
    rank: int
    """Drawn by the dialler. Where a pair has two connections, both ends prefer the higher."""
    version: int = PROTOCOL_VERSION
    cluster: str = ""
    """Its id, and beyond cell 0 a slash and the cell."""

    def encode(self) -> bytes:
        address, cluster = self.address.encode(), self.cluster.encode()
        head = _HELLO.pack(_MAGIC, self.version, self.rank, len(address))
        return head + address + bytes([len(cluster)]) + cluster


def read_hello(data: bytes) -> tuple[Hello, bytes] | None:
    """The greeting and what follows it, or None if it is not all here. Raises `BadFrame`."""
    if not _MAGIC.startswith(data[: len(_MAGIC)]):
        raise BadFrame("a greeting that is not Stoker's (is TLS set on one side only?)")
    if len(data) < _HELLO.size:
        return None
    _, version, rank, length = _HELLO.unpack_from(data)
    end = _HELLO.size + length
    if len(data) < end:
        return None
    address, rest = data[_HELLO.size : end].decode(errors="replace"), data[end:]
    if version != PROTOCOL_VERSION:
        return Hello(address, rank, version), rest
    if not rest or len(rest) < (end := 1 + rest[0]):
        return None
    return Hello(address, rank, version, rest[1:end].decode(errors="replace")), rest[end:]


def _of_hosts(messages: list[Message]) -> list[Message]:
    """Nothing else passes between cells. A node that has left one may still be sent its work."""
    kinds = Forwarded, Told, Chase, Chased, Streamed, Pushed
    return [it for it in messages if isinstance(it, kinds)]


class LinkOwner(Protocol):
    address: str
    cluster: str

    def link_ready(self, link: Link) -> None: ...
    def link_writable(self, link: Link) -> None: ...
    def link_acknowledged(self, link: Link, frames: int) -> None: ...
    def rest_after(self, took_s: float) -> float: ...
    def link_closed(self, link: Link) -> None: ...
    def link_refused(self, link: Link, reason: str) -> None: ...
    def link_foreign(self, address: str) -> None: ...
    def deliver(self, sender: str, messages: list[Message]) -> None: ...


class Link(asyncio.Protocol):
    """With a `peer`, this end dialled and speaks first."""

    def __init__(self, owner: LinkOwner, peer: str = "", rank: int = 0) -> None:
        self._owner = owner
        self._loop = asyncio.get_running_loop()
        self._dialled = bool(peer)
        self._greeting = b""
        self.same_cell = False
        self._frames = FrameDecoder(_DECODER)
        self.peer = peer
        self.rank = rank
        self.ready = False
        self.full = False
        self.settled = asyncio.Event()
        """Set once it is ready or closed."""
        self.heard_at = self.wrote_at = self._loop.time()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(high=PIECE_BYTES)
        if hasattr(socket, "TCP_NOTSENT_LOWAT"):
            # A backlog in the kernel cannot be overtaken by a heartbeat. One in the outbox can.
            raw = transport.get_extra_info("socket")
            raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, PIECE_BYTES)
        self._deadline = self._loop.call_later(GREETING_S, self.transport.abort)
        if self._dialled:
            self._say_hello()

    def data_received(self, data: bytes) -> None:
        self.heard_at, frames = self._loop.time(), self._frames
        try:
            if not self.ready:
                data = self._greet(data)
            for messages in frames.feed(data):
                self._owner.deliver(self.peer, messages if self.same_cell else _of_hosts(messages))
        except BadFrame as error:
            self._owner.link_refused(self, str(error))
            self.transport.abort()
        if frames.acks_owed:
            rest_s = self._owner.rest_after(frames.large_s)
            self._loop.call_later(rest_s, self.write, ACK_FRAME * frames.acks_owed)
            frames.acks_owed, frames.large_s = 0, 0.0
        if frames.acks:
            self._owner.link_acknowledged(self, frames.acks)
            frames.acks = 0

    def _say_hello(self) -> None:
        self.write(Hello(self._owner.address, self.rank, cluster=self._owner.cluster).encode())

    def _greet(self, data: bytes) -> bytes:
        self._greeting += data
        found = read_hello(self._greeting)
        if found is None:
            return b""
        hello, rest = found
        if not self._dialled:
            self.peer, self.rank = hello.address, hello.rank
            self._say_hello()
        if hello.version != PROTOCOL_VERSION:
            raise BadFrame(f"protocol {hello.version}, and this node speaks {PROTOCOL_VERSION}")
        self.same_cell = hello.cluster == self._owner.cluster
        if hello.cluster.partition("/")[0] != self._owner.cluster.partition("/")[0]:
            self._owner.link_foreign(hello.address)
            self.transport.close()  # Our greeting still goes out, so that the other end learns why.
            return b""
        if hello.address != self.peer:
            # A stale name leads to another node, and TCP can join a socket to itself. Either would
            # answer every ping, and so be kept in the peer's place for good.
            raise BadFrame(f"the greeting of {hello.address}, and {self.peer} was dialled")
        self._deadline.cancel()
        self._greeting, self.ready = b"", True
        self.settled.set()
        self._owner.link_ready(self)
        return rest

    def write(self, *data: Buffer) -> None:
        if self.transport.is_closing():
            self.full = True
        else:
            self.wrote_at = self._loop.time()
            if len(data) == 1:
                self.transport.write(data[0])
            else:
                self.transport.writelines(data)

    def pause_writing(self) -> None:
        self.full = True

    def resume_writing(self) -> None:
        self.full = False
        self._owner.link_writable(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._deadline.cancel()
        self.settled.set()
        if self.ready:
            self._owner.link_closed(self)
