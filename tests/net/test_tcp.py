"""Endpoints on real loopback sockets."""

import asyncio
import gc
import select
import socket
import threading
from contextlib import AsyncExitStack, suppress
from types import SimpleNamespace

import psutil
import pytest
import uvloop

from stoker.cluster.configuration.credentials import issue_certificates, tls_files
from stoker.cluster.configuration.layout import free_port
from stoker.cluster.nodes import runtime
from stoker.config import TlsConfig, split_address
from stoker.errors import ConfigError
from stoker.limits import MIB
from stoker.net import route, tcp
from stoker.net.frames import PING
from stoker.net.link import Hello, Link, read_hello
from stoker.net.tcp import TcpEndpoint
from stoker.net.tls import client_context, server_context
from stoker.protocol.requests import Chase, Told
from tests.net.test_frames import stream_of


def new_address():
    return f"127.0.0.1:{free_port()}"


@pytest.fixture
async def node():
    async def start(address=None, tls=None):
        endpoint = TcpEndpoint(address or new_address(), tls)
        endpoint.got = []
        await endpoint.listen(lambda sender, message: endpoint.got.append((sender, message.id)))
        stack.push_async_callback(endpoint.close)
        return endpoint

    async with AsyncExitStack() as stack:
        yield start


def certificates(folder):
    issue_certificates(tls := tls_files(folder), [])
    return tls


async def answer_to(endpoint, data):
    """All that the endpoint says before it closes the connection."""
    reader, writer = await asyncio.open_connection(*split_address(endpoint.address))
    writer.write(data)
    said = b""
    with suppress(ConnectionError):
        while chunk := await reader.read(4096):
            said += chunk
    writer.close()
    return said


def connections_to(*endpoints):
    ports = {split_address(each.address)[1] for each in endpoints}
    mine = psutil.Process().net_connections()
    return sum(c.status == "ESTABLISHED" and c.laddr.port in ports for c in mine)


@pytest.mark.parametrize("secure", [False, True])
async def test_messages_arrive_in_order_and_replies_share_the_connection(
    node, until, tmp_path, secure
):
    tls = certificates(tmp_path) if secure else None
    a, b = await node(tls=tls), await node(tls=tls)
    for number in range(20_000):
        a.send(b.address, Told(number, bytes(100)))
    await until(lambda: len(b.got) == 20_000)
    assert b.got == [(a.address, number) for number in range(20_000)]
    b.send(a.address, Told(7, bytes(40 * MIB)))
    b.send(a.address, Told(8, b""))
    a.send(a.address, Told(9, b""))
    await until(lambda: len(a.got) == 3)
    assert a.got == [(a.address, 9), (b.address, 8), (b.address, 7)]
    await until(lambda: connections_to(a, b) == 1)


async def test_a_routine_message_leaves_with_other_traffic_or_at_the_next_tick(node, until):
    a, b = await node(), await node()
    a.send(b.address, Told(1, b""))
    await until(lambda: b.got)
    b._receiver, outbox = lambda _, message: b.got.append(message), a._peers[b.address].outbox
    a._ticker.cancel()
    a.send(b.address, Chase([1]))
    await asyncio.sleep(0.01)
    assert outbox.size
    a.send(b.address, Told(2, b""))
    await until(lambda: b.got[1:] == [Chase([1]), Told(2, b"")])
    a.send(b.address, Chase([2]))
    a._tick(asyncio.get_running_loop().time())
    await until(lambda: b.got[-1] == Chase([2]))


@pytest.mark.parametrize("in_a_node", [True, False])
def test_a_connect_that_is_cancelled_as_its_handshake_ends_logs_nothing(
    tmp_path, caplog, in_a_node
):
    """Outside a node, it shows that uvloop still needs the handler."""
    tls = certificates(tmp_path)

    def accept(listener):
        with suppress(OSError), server_context(tls).wrap_socket(listener.accept()[0], True) as peer:
            peer.recv(1)

    async def main(address):
        class Impatient(asyncio.Protocol):
            def connection_made(self, transport):
                dial.cancel()

        loop, raw = asyncio.get_running_loop(), socket.create_connection(address)
        options = {"sock": raw, "ssl": client_context(tls), "server_hostname": "127.0.0.1"}
        descriptor = raw.fileno()
        dial = loop.create_task(loop.create_connection(Impatient, **options))
        while not dial.done():  # A starved process: each turn lasts until the peer has answered.
            await asyncio.sleep(0)
            with suppress(ValueError, OSError):
                select.select([descriptor], [], [], 0.3)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        (thread := threading.Thread(target=accept, args=[listener])).start()
        dialling = main(listener.getsockname())
        uvloop.run(runtime._until_signalled(dialling) if in_a_node else dialling)
        thread.join()
    assert ("Fatal error on SSL protocol" in caplog.text) != in_a_node


async def test_two_that_dial_at_once_lose_nothing_and_keep_one_connection(node, until):
    a, b = await node(), await node()
    a.send(b.address, Told(1, b""))
    b.send(a.address, Told(2, b""))
    await until(lambda: a.got and b.got and connections_to(a, b) == 1)
    assert (a.got, b.got) == ([(b.address, 2)], [(a.address, 1)])


async def test_a_peer_that_restarts_is_found_again(node, until):
    a, b = await node(), await node()
    a.send(b.address, Told(1, b""))
    await until(lambda: b.got)
    await b.close()
    await until(lambda: a.counters["net_dials_failed"])
    reborn = await node(b.address)
    await until(lambda: a.send(b.address, Told(2, b"")) or reborn.got)


async def test_a_connection_that_falls_silent_is_replaced_without_waiting_for_tcp(node, until):
    """The peer's address greets, then swallows everything for good, as a cut connection does."""
    swallowed = asyncio.Event()

    async def black_hole(reader, writer):
        writer.write(Hello(address, 0).encode())
        swallowed.set()
        with suppress(ConnectionError):
            await reader.read()
        writer.close()

    a, address = await node(), new_address()
    server = await asyncio.start_server(black_hole, *split_address(address))
    a.send(address, Told(1, b""))
    await swallowed.wait()
    server.close()
    b = await node(address)
    await until(lambda: a.send(address, Told(2, b"")) or b.got, tcp.FORGET_S / 2)


@pytest.fixture
async def names(monkeypatch):
    """A name server. `table` maps an address to another, or to a future that is awaited for one."""
    loop, table = asyncio.get_running_loop(), {}

    class Named:
        def __getattr__(self, name):
            return getattr(loop, name)

        async def getaddrinfo(self, host, port, **options):
            answer = table.get(f"{host}:{port}", f"{host}:{port}")
            if isinstance(answer, asyncio.Future):
                answer = await answer
            return await loop.getaddrinfo(*split_address(answer), **options)

    monkeypatch.setattr(
        route, "asyncio", SimpleNamespace(**vars(asyncio) | {"get_running_loop": Named})
    )
    return table


async def test_a_stale_name_that_leads_to_another_node_is_not_kept(node, until, names, caplog):
    a, b, other = await node(), await node(), await node()
    names[b.address] = other.address
    a.send(b.address, Told(1, b""))
    await until(lambda: a.counters["net_bad_frames"] or other.got)
    del names[b.address]
    await until(lambda: a.send(b.address, Told(2, b"")) or b.got)
    assert not other.got
    assert f"{b.address} was dialled" in caplog.text


async def test_a_peer_that_ends_is_seen_to_refuse_and_one_that_has_dialled_is_not(node, until):
    a, b = await node(), await node()
    await until(lambda: a.send(b.address, Told(1, b"")) or b.got)
    await b.close()
    await until(lambda: a.refused(b.address))
    a._peers[b.address].dialler.cancel()
    a._ticker.cancel()
    (await node(b.address)).send(a.address, Told(2, b""))
    await until(lambda: a.got)
    a.link_closed(link := a._peers[b.address].link)
    assert not a.refused(b.address)
    link.transport.abort()


@pytest.mark.parametrize("fails", [False, True])
async def test_a_peer_is_found_again_while_the_name_server_is_away(node, until, names, fails):
    a, b = await node(), await node()
    await until(lambda: a.send(b.address, Told(1, b"")) or b.got)
    names[b.address] = answer = asyncio.get_running_loop().create_future()
    if fails:
        answer.set_exception(socket.gaierror("temporary failure in name resolution"))
    await b.close()
    reborn = await node(b.address)
    await until(lambda: a.send(b.address, Told(2, b"")) or reborn.got)
    assert reborn.got[0] == (a.address, 2)


async def test_a_name_that_was_never_found_is_logged(node, until, names, caplog):
    a, address = await node(), new_address()
    names[address] = asyncio.get_running_loop().create_future()
    names[address].set_exception(socket.gaierror("no such name"))
    a.send(address, Told(1, b""))
    await until(lambda: a.counters["net_dials_refused"])
    assert f"cannot connect to {address}: no such name" in caplog.text


async def test_a_full_outbox_drops_large_messages_and_still_takes_heartbeats(
    node, until, monkeypatch
):
    monkeypatch.setattr(tcp, "OUTBOX_BYTES_MAX", 4 * MIB)
    a, b = await node(), await node()
    for number in range(10):
        a.send(b.address, Told(number, bytes(MIB - 100)))
    a.send(b.address, Told(99, bytes(1000)))
    await until(lambda: len(b.got) == 5)
    assert [number for _, number in b.got] == [99, 0, 1, 2, 3]
    assert a.counters["net_overflows"] == 6


async def test_a_bad_frame_closes_only_its_own_connection(node, until):
    a, b = await node(), await node()
    a.send(b.address, Told(1, b""))
    await until(lambda: b.got)
    await answer_to(b, Hello("stranger:1", 0).encode() + PING + b"\xff" * 9)
    assert b.counters["net_bad_frames"] == 1
    a.send(b.address, Told(2, b""))
    await until(lambda: len(b.got) == 2)


async def test_an_http_request_cannot_carry_messages_in_its_body(node):
    b = await node()
    body = Hello("page:1", 0).encode() + stream_of([Told(1, b"")])
    assert await answer_to(b, b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\n" + body) == b""
    assert not b.got


@pytest.mark.parametrize("version", [pytest.param(7, id="that of 0.5.0"), 99])
async def test_another_protocol_version_is_told_ours_and_refused(node, caplog, version):
    b = await node()
    said = await answer_to(
        b, Hello("new:1", 0, version=version).encode() + stream_of([Told(1, b"")])
    )
    assert read_hello(said)[0] == Hello(b.address, 0)
    assert f"protocol {version}" in caplog.text
    assert not b.got


async def test_tls_shuts_out_other_authorities_and_plain_text(node, until, tmp_path):
    ours, theirs = certificates(tmp_path / "ours"), certificates(tmp_path / "theirs")
    b = await node(tls=ours)
    trusting_but_unknown = TlsConfig(ca=ours.ca, cert=theirs.cert, key=theirs.key)
    for tls in (theirs, trusting_but_unknown, None):
        stranger = await node(tls=tls)
        stranger.send(b.address, Told(1, b""))
        await until(lambda s=stranger: s.counters["net_undelivered"])
    assert not b.got
    assert not b.counters["net_connections"]


async def test_an_address_in_use_and_missing_files_are_named(node, tmp_path):
    a = await node()
    with pytest.raises(ConfigError, match=a.address):
        await node(a.address)
    with pytest.raises(ConfigError, match=r"ca\.crt"):
        TcpEndpoint(a.address, tls_files(tmp_path))


async def test_failed_dials_leave_no_cycles(node, until):
    a = await node()
    gc.collect()
    gc.disable()
    try:
        a.send(new_address(), Told(1, b""))
        await until(lambda: a.counters["net_dials_failed"] >= 4)
        links = [each for each in gc.get_objects() if type(each) is Link and each._owner is a]
    finally:
        gc.enable()
    assert len(links) <= 1
