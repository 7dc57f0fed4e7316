"""From a peer's address to a connected socket."""

import asyncio
import socket
from typing import Any

from stoker.config import split_address

CONNECT_S = 0.5
LOOKUP_S = 0.1
"""How long a name's look-up is awaited when there is an earlier answer to fall back on."""


class Dialer:
    """The name server may be behind the cut too. A look-up then fails only after 10 s or more,
    cannot be cancelled, and takes up to 5 s to notice a heal. So the last answer is kept."""

    def __init__(self, address: str) -> None:
        self._address = address
        self._targets: list[tuple[int, Any]] = []
        self._lookup: asyncio.Task[None] | None = None
        self._failure = ""
        self.refused = False
        """Whether, at the last try, something answered that nothing listens there."""

    async def open(self) -> socket.socket:
        """Raises `socket.gaierror` if the name has never been found, or else `ConnectionError`."""
        if self._lookup is None or self._lookup.done():
            self._lookup = asyncio.create_task(self._look_up())
        await asyncio.wait([self._lookup], timeout=LOOKUP_S if self._targets else None)
        if not self._targets:
            raise socket.gaierror(self._failure)
        refused = False
        for family, target in self._targets:
            try:
                if (sock := await _connect(family, target)) is not None:
                    self.refused = False
                    return sock
            except ConnectionRefusedError:
                refused = True
        self.refused = refused
        raise ConnectionError(f"{self._address} does not answer")

    def close(self) -> None:
        if self._lookup is not None:
            self._lookup.cancel()

    async def _look_up(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            found = await loop.getaddrinfo(*split_address(self._address), type=socket.SOCK_STREAM)
        except (OSError, ValueError) as error:
            self._failure = str(error)
        else:
            self._targets = [(family, target) for family, _, _, _, target in found]


async def _connect(family: int, target: Any) -> socket.socket | None:
    """Only the TCP handshake has the short deadline, not TLS."""
    try:
        sock = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    except OSError:  # such as a name's IPv6 address, on a kernel without IPv6
        return None
    try:
        sock.setblocking(False)
        async with asyncio.timeout(CONNECT_S):
            await asyncio.get_running_loop().sock_connect(sock, target)
    except BaseException as error:
        sock.close()
        if isinstance(error, OSError) and not isinstance(error, ConnectionRefusedError):
            return None
        raise
    return sock
