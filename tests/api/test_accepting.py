"""New connections on real sockets: in what order they are built, and how many may wait."""

import asyncio
import errno
import os
import socket
import sys
from contextlib import ExitStack, closing, suppress

import pytest

from stoker.api import accepting
from stoker.api.accepting import Acceptor
from stoker.cluster.configuration.layout import free_port
from stoker.limits import MIB
from stoker.timeshare import TimeShare
from tests.api.rig import wait_for
from tests.api.test_noisy import SEND, connect, crowded, head, round_trip  # noqa: F401

CROWD = 400


class Server:
    """Its clock stands still, so each piece of work is charged the same."""

    def __init__(self, stack, room):
        self.built, self.address, self._stack = [], ("127.0.0.1", free_port()), stack
        self.timeshare = TimeShare(lambda: 0.0, slice_s=0.0001)
        acceptor = Acceptor(self._build, self.timeshare, bytes.decode, lambda: room)
        self.acceptor = stack.enter_context(closing(acceptor))

    async def _build(self, client):
        with client:
            client.setblocking(False)
            self.built.append(await asyncio.get_running_loop().sock_recv(client, 100))

    def connect(self, data):
        client = self._stack.enter_context(socket.create_connection(self.address))
        client.sendall(data)
        return client


@pytest.fixture
async def listening():
    async def start(room=10_000):
        server = Server(stack, room)
        await server.acceptor.listen(*server.address)
        return server

    with ExitStack() as stack:
        yield start


@pytest.mark.parametrize("late", [False, True])
async def test_a_newcomer_passes_a_crowd_that_was_ahead_of_it_in_the_kernel(listening, late):
    server = await listening()
    crowd = [server.connect(b"" if late else b"noisy") for _ in range(CROWD)]
    await asyncio.sleep(0)
    for client in crowd if late else ():
        client.sendall(b"noisy")
    server.connect(b"new")
    await wait_for(lambda: len(server.built) == CROWD + 1)
    assert server.built.index(b"new") < CROWD / 4


@pytest.mark.skipif(sys.platform != "linux", reason="it asks Linux for TCP's state")
async def test_a_connection_whose_client_has_left_is_never_built(listening):
    server = await listening()
    for _ in range(CROWD):
        server.connect(b"noisy").close()
    server.connect(b"noisy")
    server.connect(b"noisy")
    await wait_for(lambda: len(server.built) >= 2 and not server.timeshare.waiting("noisy/new"))
    assert len(server.built) == 2


async def test_only_as_many_wait_as_there_is_room_for(listening):
    server, most = await listening(room=20), 0
    for _ in range(CROWD):
        server.connect(b"noisy")
    while len(server.built) < CROWD:
        await asyncio.sleep(0)
        most = max(most, server.timeshare.waiting("noisy/new"))
    assert 10 <= most <= 20


async def test_accepting_goes_on_after_the_files_have_run_out(listening, monkeypatch):
    server, accept, failures = await listening(), socket.socket.accept, [errno.EMFILE] * 2

    def failing(listener):
        if failures:
            raise OSError(failures.pop(), "too many open files")
        return accept(listener)

    monkeypatch.setattr(socket.socket, "accept", failing)
    monkeypatch.setattr(accepting, "RETRY_S", 0.001)
    server.connect(b"ann")
    await wait_for(lambda: server.built == [b"ann"])


@pytest.mark.parametrize("families", ["46", "64", "6"])
async def test_a_name_is_served_without_ipv6_if_it_has_another_address(
    listening, monkeypatch, families
):
    create_server = socket.create_server

    def without_ipv6(address, family=socket.AF_INET, backlog=None):
        if family == socket.AF_INET6:
            raise OSError(errno.EAFNOSUPPORT, "no IPv6")
        return create_server(address, family=family, backlog=backlog)

    async def look_up(host, port, type):
        kinds = {"4": socket.AF_INET, "6": socket.AF_INET6}
        return [(kinds[each], type, 0, "", (host, port)) for each in families]

    monkeypatch.setattr(socket, "create_server", without_ipv6)
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", look_up)
    with pytest.raises(OSError, match="no IPv6") if families == "6" else ExitStack():
        server = await listening()
        server.connect(b"ann")
        await wait_for(lambda: server.built == [b"ann"])


async def test_closing_ends_the_connections_that_wait(listening):
    server = await listening()
    crowd = [server.connect(b"noisy") for _ in range(accepting.ACCEPTS_A_TURN)]
    while not server.timeshare.waiting("noisy/new"):  # noqa: ASYNC110
        await asyncio.sleep(0)
    server.acceptor.close()
    crowd[-1].settimeout(60)
    with pytest.raises(ConnectionResetError):
        crowd[-1].recv(1)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux can narrow TCP's window")
async def test_a_local_upload_that_waits_holds_little_in_the_kernel(rig, crowded, connect):  # noqa: F811
    for _ in range(2):
        await connect(crowded, head(f"PUT {SEND}", MIB) + b'"')
    await round_trip(crowded, "ann", "small")
    # Linux sizes a new socket's buffer from what it remembers of that pair of addresses.
    unused = socket.inet_ntoa(b"\x7f" + os.urandom(2) + b"\x4d")
    waiting, taken = await connect(crowded, head(f"PUT {SEND}", 8 * MIB), source=unused), 0
    for _ in range(5):
        with suppress(BlockingIOError):
            taken += waiting.send(bytes(8 * MIB))
        await round_trip(crowded, "bob", "small")
    assert "crowded" in rig.ctx.warnings and taken < MIB
