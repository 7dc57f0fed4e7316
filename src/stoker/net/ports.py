"""Where this machine can listen."""

import socket
from collections import deque
from collections.abc import Iterator
from random import Random

from stoker.config import split_address
from stoker.errors import ConfigError

LOOPBACK = "127.0.0.1"
_BLOCKS = range(12_000, 29_920, 32)
_HELD_MAX = 10


def check_free(owner: str, address: str) -> None:
    try:
        family, _, _, _, where = socket.getaddrinfo(*split_address(address))[0]
        socket.create_server(where, family=family).close()
    except OSError as error:
        raise ConfigError(f"{owner} cannot listen on {address}: {error.strerror}") from None


class PortPool:
    """Gives ports that nobody else is given, even while no one listens on them.

    A node must find its port free again after a restart. The kernel would give one of its own
    range to another program meanwhile, so these lie below that range. A process takes them in
    blocks, and holds the first port of its newest blocks to tell others that they are taken.
    """

    def __init__(self) -> None:
        self._held: deque[socket.socket] = deque()
        self._left: list[int] = []

    def take(self) -> int:
        blocks = iter(Random().sample(_BLOCKS, len(_BLOCKS)))
        while self._left or self._add_block(blocks):
            if _mark(port := self._left.pop()):
                return port
        raise ConfigError(f"no port from {_BLOCKS.start} to {_BLOCKS.stop} is free")

    def _add_block(self, blocks: Iterator[int]) -> bool:
        for first in blocks:
            if held := _bind(first):
                self._held.append(held)
                if len(self._held) > _HELD_MAX:
                    self._held.popleft().close()
                self._left = list(range(first + 1, first + _BLOCKS.step))
                return True
        return False


def _bind(port: int) -> socket.socket | None:
    """None if any socket has the port, even one in TIME_WAIT."""
    bound = socket.socket()
    try:
        bound.bind((LOOPBACK, port))
    except OSError:
        bound.close()
        return None
    return bound


def _mark(port: int) -> bool:
    """Leave an unused port in TIME_WAIT, which keeps it from every pool for a minute. That covers
    a command that writes its ports into a file, and exits before the nodes start."""
    if not (unused := _bind(port)):
        return False
    with unused:
        unused.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # Servers may still have it.
        unused.listen()
        with socket.create_connection((LOOPBACK, port)):
            unused.accept()[0].close()
    return True
