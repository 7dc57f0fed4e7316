"""What connections cost outside their requests: handshakes, heads, and what is left of them."""

import asyncio
import gc
import resource
import socket
import weakref
from contextlib import ExitStack, closing
from unittest.mock import Mock

import pytest
from aiohttp import web

from stoker.api import accepting
from stoker.api.accepting import Acceptor
from stoker.api.connections import HEAD_BYTES_MAX, READ_BYTES, Census, PacedConnection, Requests
from stoker.cluster.configuration.layout import free_port
from stoker.system import hugepages
from stoker.timeshare import TimeShare
from tests.api.rig import wait_for
from tests.api.test_noisy import connect, first_bytes  # noqa: F401


async def test_silent_handshakes_are_bounded_and_give_way(monkeypatch):
    monkeypatch.setattr(accepting, "HANDSHAKE_S", 0.05, raising=False)
    shaking, most, heard, address = set(), 0, [], ("127.0.0.1", free_port())

    async def shake_hands(client):
        nonlocal most
        with client:
            client.setblocking(False)
            shaking.add(client)
            most = max(most, len(shaking))
            try:
                heard.append(await asyncio.get_running_loop().sock_recv(client, 100))
            finally:
                shaking.remove(client)

    with ExitStack() as stack:
        acceptor = Acceptor(shake_hands, TimeShare(lambda: 0.0), lambda _: "", lambda: 20)
        await stack.enter_context(closing(acceptor)).listen(*address)
        clients = [stack.enter_context(socket.create_connection(address)) for _ in range(200)]
        clients[-1].sendall(b"hello")
        await wait_for(lambda: heard == [b"hello"])
    assert most <= 20


async def test_slow_handshakes_are_left_alone_while_there_is_room(monkeypatch):
    monkeypatch.setattr(accepting, "HANDSHAKE_S", 0)
    shaking, address = [], ("127.0.0.1", free_port())

    async def shake_hands(client):
        with client:
            shaking.append(asyncio.current_task())
            await asyncio.Event().wait()

    with ExitStack() as stack:
        acceptor = Acceptor(shake_hands, TimeShare(lambda: 0.0), lambda _: "", lambda: 2000)
        await stack.enter_context(closing(acceptor)).listen(*address)
        files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(files[0], 4096), files[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, files)
        for count in range(100, 1300, 100):
            for _ in range(100):
                stack.enter_context(socket.create_connection(address))
            await wait_for(lambda count=count: len(shaking) == count)
        assert not any(task.done() for task in shaking)


async def test_a_client_that_is_still_sending_its_head_hears_that_it_is_too_large(rig, connect):  # noqa: F811
    client, loop = await connect(rig.url, b"GET /health HTTP/1.1\r\n"), asyncio.get_running_loop()
    await loop.sock_sendall(client, b"X: %b\r\n" % (b"x" * 8000) * 1000)
    assert b" 431 " in await loop.sock_recv(client, 4096)
    assert await loop.sock_recv(client, 4096) == b""


@pytest.mark.parametrize(("excess", "status"), [(0, b" 200 "), (1, b" 431 "), (9000, b" 431 ")])
async def test_a_head_may_have_exactly_its_limit(rig, connect, excess, status):  # noqa: F811
    head = b"GET /health HTTP/1.1\r\nHost: localhost\r\n"
    while (room := HEAD_BYTES_MAX + excess - len(head) - len(b"X: \r\n\r\n")) > 7000:
        head += b"X: %b\r\n" % (b"x" * 6000)
    client = await connect(rig.url, head[:100])
    await asyncio.sleep(0.05)
    await asyncio.get_running_loop().sock_sendall(
        client, head[100:] + b"X: %b\r\n\r\n" % (b"x" * room)
    )
    assert status in await first_bytes(client)


async def test_a_request_to_a_closing_connection_is_not_taken_for_a_long_head():
    requests, transport = Requests(web.Server(Mock()), Census(10)), Mock()
    requests.transport = transport
    requests.close()
    requests.data_received(b"PUT / HTTP/1.1\r\nContent-Length: 50000\r\n\r\n" + bytes(50_000))
    transport.write.assert_not_called()


async def test_a_closed_connection_and_its_transport_need_no_collector():
    class Transport:
        """Like that of TLS, it keeps its protocol."""

    transport, buffer = Transport(), memoryview(bytearray(READ_BYTES))
    transport.protocol = PacedConnection(Quiet, TimeShare(lambda: 0.0), buffer, lambda _: "")
    gc.disable()
    try:
        transport.protocol.connection_made(transport)
        transport.protocol.connection_lost(None)
        left = weakref.ref(transport)
        del transport
        assert left() is None
    finally:
        gc.enable()


class Quiet:
    def connection_made(self, transport):
        pass

    def connection_lost(self, error):
        pass


async def test_a_node_outlives_a_moment_with_no_files_left(monkeypatch):
    tries = Mock(side_effect=OSError(24, "Too many open files"))
    monkeypatch.setattr(hugepages, "EVERY_S", 0)
    monkeypatch.setattr(hugepages, "move_to_huge_pages", tries)
    chore = asyncio.create_task(hugepages.keep_on_huge_pages())
    await wait_for(lambda: tries.call_count > 1 or chore.done())
    assert chore.cancel()
