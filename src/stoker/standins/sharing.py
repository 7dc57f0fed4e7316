"""One host tier for stand-ins in several processes.

It is served from a process that no fault hits, over a socket in the file system, which reaches
into every network namespace. A stand-in that is killed or paused in mid-call harms no other.
"""

import socketserver
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing.connection import Client, Connection
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from stoker.standins.tiers import HostTier

_Call = tuple[list[int], int | list[int] | None]
"""The arguments of `read`, `write` or `touch`, which the second one tells apart."""

_encode = msgspec.msgpack.encode
_decode_call = msgspec.msgpack.Decoder(_Call).decode
_decode_states = msgspec.msgpack.Decoder(list[int]).decode


class RemoteTier:
    """A read blocks for its answer, which takes some tens of microseconds."""

    def __init__(self, address: str) -> None:
        self._connection = Client(address)

    def read(self, names: Sequence[int], start: int) -> list[int]:
        self._connection.send_bytes(_encode((names, start)))
        return _decode_states(self._connection.recv_bytes())

    def write(self, names: Sequence[int], states: Sequence[int]) -> None:
        self._connection.send_bytes(_encode((names, states)))

    def touch(self, names: Sequence[int]) -> None:
        self._connection.send_bytes(_encode((names, None)))

    def close(self) -> None:
        self._connection.close()


@contextmanager
def sharing(tier: HostTier) -> Iterator[str]:
    """Serve `tier` from threads of this process for the length of the block. Gives its address."""
    lock = threading.Lock()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with Connection(self.request.detach()) as peer, suppress(EOFError, OSError):
                while True:
                    names, other = _decode_call(peer.recv_bytes())
                    with lock:
                        states = _apply(tier, names, other)
                    if states is not None:
                        peer.send_bytes(_encode(states))

    with TemporaryDirectory(prefix="stoker-") as folder:
        address = str(Path(folder) / "tier")
        with socketserver.ThreadingUnixStreamServer(address, Handler) as server:
            server.daemon_threads = True
            threading.Thread(target=server.serve_forever, daemon=True).start()
            try:
                yield address
            finally:
                server.shutdown()


def _apply(tier: HostTier, names: list[int], other: int | list[int] | None) -> list[int] | None:
    if isinstance(other, int):
        return tier.read(names, other)
    if other is None:
        tier.touch(names)
    else:
        tier.write(names, other)
    return None
