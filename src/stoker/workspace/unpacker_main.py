"""Makes large directories for a node, each in a process of its own, so that many go on at once.

The node's threads could not, since they share one interpreter's lock. This program forks for each
socket that it is sent, and ends when the node does. `unpacking` is the other side.
"""

import mmap
import os
import signal
import socket
import sys
from contextlib import suppress

from stoker.errors import TooLarge
from stoker.workspace.copying import Cut, Unpacker
from stoker.workspace.excluding import Exclusion
from stoker.workspace.layers import Layer
from stoker.workspace.scanning import ScannedTree
from stoker.workspace.unpacking import Done, Order, receive, send
from stoker.workspace.watching import BorrowedWatcher


def _mapped(descriptor: int) -> Cut:
    data = memoryview(mmap.mmap(descriptor, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ))
    os.close(descriptor)
    return lambda start, end: data[start:end]


def unpack(link: socket.socket) -> None:
    order, (top, *events) = receive(link, Order)
    stack = [Layer.of("", manifest) for manifest in order.manifests]
    paths = {path for layer in stack for path in layer.manifest.items}
    tree = ScannedTree(top, Exclusion(order.exclude, order.rules), len(paths))
    tree.watcher = BorrowedWatcher(*events)
    unpacker = Unpacker(top, tree, stack, paths)
    send(link, Done(packs=[*unpacker.uses]))
    for _ in unpacker.uses:
        pack, memory = receive(link, str | int)
        unpacker.fill(pack, *map(_mapped, memory))
        send(link, Done())
    receive(link, None)
    unpacker.finish()
    tree.scan()
    send(link, Done(survey=tree.survey()))


def serve(link: socket.socket) -> None:
    try:
        unpack(link)
    except TooLarge as error:
        send(link, Done(error=str(error)))
    except OSError as error:
        with suppress(OSError):
            send(link, Done(error=error.strerror or str(error), errno=error.errno or -1))


def main() -> None:
    for ignored in signal.SIGCHLD, signal.SIGINT, signal.SIGTERM:  # Its node decides when it ends.
        signal.signal(ignored, signal.SIG_IGN)
    node = socket.socket(fileno=sys.stdin.fileno())
    while links := socket.recv_fds(node, 1, 1)[1]:
        with socket.socket(fileno=links[0]) as link, suppress(OSError):
            if not os.fork():
                node.close()
                try:
                    serve(link)
                except BaseException as error:
                    sys.excepthook(type(error), error, error.__traceback__)
                os._exit(0)


if __name__ == "__main__":
    main()
