"""One host tier for stand-ins in several processes.

It is served from a process that no fault hits, over a socket in the file system, which reaches
into every network namespace. A stand-in that is killed or paused in mid-call harms no other.
"""

import socketserver
import threading
from array import array
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing.connection import Client, Connection
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from stoker.standins.tiers import Tier

_Call = tuple[list[int], list[int] | None, int | None]
"""Names, states and a start. `read` sends no states, and `touch` only the names."""

_encode = msgspec.msgpack.encode
_decode_call = msgspec.msgpack.Decoder(_Call).decode
_decode_found = msgspec.msgpack.Decoder(tuple[list[int], int]).decode


class RemoteTier:
    """A read blocks for its answer, which takes some tens of microseconds."""

    def __init__(self, address: str) -> None:
        self.from_disks = 0
        self._connection = Client(address)

    def read(self, names: Sequence[int], start: int, stop: int) -> Sequence[int]:
        self._connection.send_bytes(_encode((list(names[:stop]), None, start)))
        states, self.from_disks = _decode_found(self._connection.recv_bytes())
        return states

    def write(self, names: Sequence[int], states: Sequence[int], start: int, stop: int) -> None:
        self._connection.send_bytes(_encode((list(names[:stop]), list(states[:stop]), start)))

    def touch(self, names: Sequence[int], stop: int) -> None:
        self._connection.send_bytes(_encode((list(names[:stop]), None, None)))

    def close(self) -> None:
        self._connection.close()


@contextmanager
def sharing(tier: Tier) -> Iterator[str]:
    """Serve `tier` from threads of this process for the length of the block. Gives its address."""
    lock = threading.Lock()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with Connection(self.request.detach()) as peer, suppress(EOFError, OSError):
                while True:
                    call = _decode_call(peer.recv_bytes())
                    with lock:
                        found = _apply(tier, call)
                    if found is not None:
                        peer.send_bytes(_encode(found))

    with TemporaryDirectory(prefix="stoker-") as folder:
        address = str(Path(folder) / "tier")
        with socketserver.ThreadingUnixStreamServer(address, Handler) as server:
            server.daemon_threads = True
            threading.Thread(target=server.serve_forever, daemon=True).start()
            try:
                yield address
            finally:
                server.shutdown()


def _apply(tier: Tier, call: _Call) -> tuple[list[int], int] | None:
    names, states, start = array("Q", call[0]), call[1], call[2]
    if start is None:
        tier.touch(names, len(names))
    elif states is None:
        return list(tier.read(names, start, len(names))), tier.from_disks
    else:
        tier.write(names, array("Q", states), start, len(names))
    return None
