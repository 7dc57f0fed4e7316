"""What one node's directories share as they are unpacked: helping processes, and the packs that
several want at once. See journal/fast-forks.md."""

import asyncio
import errno
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Iterable, Sequence
from typing import Any
from weakref import WeakValueDictionary

import msgspec
from msgspec import Struct

from stoker.errors import TooLarge
from stoker.workspace.layers import Manifest
from stoker.workspace.scanning import ScannedTree, Survey

_DESCRIPTORS_MAX = 3


class Order(Struct, array_like=True):
    """It comes with an empty folder's descriptor, and that of the tree's watcher if it has one."""

    manifests: list[Manifest]
    exclude: Sequence[str]
    rules: int


class Done(Struct, array_like=True):
    """The answer to each message."""

    packs: list[str | int] = []
    survey: Survey | None = None
    error: str = ""
    errno: int = 0


def in_memory(parts: Iterable[bytes]) -> int:
    """The descriptor of a file that has no name."""
    descriptor = os.memfd_create("stoker")
    try:
        with open(descriptor, "wb", closefd=False) as file:
            file.writelines(parts)
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def send(link: socket.socket, message: object, *descriptors: int) -> None:
    """A message of any size is one small packet, since it travels as a file."""
    memory = in_memory([msgspec.msgpack.encode(message)])
    try:
        socket.send_fds(link, [b"."], [memory, *descriptors])
    finally:
        os.close(memory)


def receive(link: socket.socket, kind: Any) -> tuple[Any, list[int]]:
    if not (descriptors := socket.recv_fds(link, 1, _DESCRIPTORS_MAX, socket.MSG_CMSG_CLOEXEC)[1]):
        raise ConnectionResetError(errno.ECONNRESET, "the other process has ended")
    with open(descriptors[0], "rb") as file:
        file.seek(0)
        return msgspec.msgpack.decode(file.read(), type=kind), descriptors[1:]


class SharedPack:
    """A pack, decompressed. Its memory is freed once no directory waits for it."""

    def __init__(self) -> None:
        self.descriptor = -1
        self.loading = asyncio.Lock()

    def __del__(self) -> None:
        if self.descriptor >= 0:
            os.close(self.descriptor)


class Unpacking:
    def __init__(self, has_helpers: bool = False) -> None:
        self.has_helpers = has_helpers and sys.platform == "linux"
        self.bulk_turn = asyncio.Lock()
        """Held for a large piece of work in one of the node's own threads."""
        self.packs: WeakValueDictionary[str, SharedPack] = WeakValueDictionary()
        self._lock = threading.Lock()
        self._forker: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def connect(self) -> socket.socket:
        """Return a link to a new helper. It blocks. The first also starts the process that forks
        them, so a node that has only small directories never has one."""
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs, self._lock:
            try:
                if self._forker is None or self._forker[0].poll() is not None:
                    self.close()
                    self._forker = _start_forker()
                socket.send_fds(self._forker[1], [b"."], [theirs.fileno()])
            except OSError as error:
                ours.close()
                raise _lost(error) from None
        return ours

    def close(self) -> None:
        forker, self._forker = self._forker, None
        if forker:
            forker[1].close()
            forker[0].kill()
            forker[0].wait()


def _start_forker() -> tuple["subprocess.Popen[bytes]", socket.socket]:
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        words = sys.executable, "-P", "-m", "stoker.workspace.unpacker_main"
        return subprocess.Popen(words, stdin=theirs.fileno(), stdout=subprocess.DEVNULL), ours


def _lost(cause: OSError) -> OSError:
    return OSError(errno.EAGAIN, f"the process that unpacks it was lost ({cause})")


class HelpedUnpacker:
    """As `Unpacker`, for a folder that is still empty. Each call blocks until the helper is idle
    again, so nothing is written between two calls. The helper ends when `link` is closed."""

    def __init__(self, link: socket.socket, top: int, tree: ScannedTree, order: Order) -> None:
        self._link, self._tree = link, tree
        with tree.watcher.lent(sum(len(each.items) for each in order.manifests)) as events:
            self.uses = self._ask(order, top, *events).packs

    def fill(self, pack: str | int, shared: SharedPack | None = None) -> None:
        self._ask(pack, *([shared.descriptor] if shared else []))

    def finish(self) -> None:
        """The helper has scanned the tree too."""
        survey = self._ask(None).survey
        assert survey is not None
        self._tree.adopt(survey)

    def _ask(self, message: object, *descriptors: int) -> Done:
        try:
            send(self._link, message, *descriptors)
            done: Done = receive(self._link, Done)[0]
        except ConnectionError as error:
            raise _lost(error) from None
        if done.error:
            raise OSError(done.errno, done.error) if done.errno else TooLarge(done.error)
        return done
