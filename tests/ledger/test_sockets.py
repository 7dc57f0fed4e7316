import contextlib
import socket
import subprocess

import pytest

from stoker.ledger.supervisor.sockets import SILENCE_S, Sockets
from tests.needs import cannot_run


def test_a_childs_connections_get_a_limit_and_stay_usable():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as dialled,
        socket.socket(socket.AF_UNIX) as other,
        subprocess.Popen(
            ["cat"],
            stdin=subprocess.PIPE,
            pass_fds=[s.fileno() for s in (other, listener, dialled)],
        ) as child,
    ):
        dialled.setblocking(False)
        try:
            with contextlib.closing(Sockets(child.pid)) as sockets:
                sockets.limit_new()
        except OSError as error:
            cannot_run(f"descriptors cannot be borrowed here: {error}")
        for each in (listener, dialled):
            assert each.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 1000 * SILENCE_S
            assert each.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        with pytest.raises(BlockingIOError):
            dialled.recv(1)
