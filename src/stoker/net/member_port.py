"""The port of a ledger member's supervisor, which its servers of blobs and frames share.

A client's first byte says which server it wants. Then comes TLS, if the cluster has it, and the
server's greeting: the peer addresses of its ledger.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable

import msgspec

from stoker.config import split_address
from stoker.net.names import HostName


class MemberPort:
    def __init__(
        self,
        name: str,
        address: str,
        tls: Callable[[], ssl.SSLContext] | None,
        belongs: Callable[[list[str]], bool],
    ) -> None:
        """`belongs` says whether a greeting is that of this ledger."""
        self.name, self.address, self.tls = name, address, tls
        self.host, self.number = split_address(address)
        self.host_name = HostName(self.host)
        self._belongs = belongs

    def check_greeting(self, greeting: bytes | bytearray) -> None:
        """Raises `ValueError`."""
        if not self._belongs(msgspec.msgpack.decode(greeting, type=list[str])):
            raise ValueError("it belongs to another cluster")

    def describe(self, cause: object) -> str:
        return f"{self.name} at {self.address}: {cause}"


async def accept(
    accepted: socket.socket, protocol: asyncio.Protocol, tls: ssl.SSLContext | None
) -> asyncio.Transport:
    """The server's side. The first byte has been read."""
    accepted.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    loop = asyncio.get_running_loop()
    return (await loop.connect_accepted_socket(lambda: protocol, accepted, ssl=tls))[0]
