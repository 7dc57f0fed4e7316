"""The HTTP client, against servers that write raw bytes."""

import asyncio
import socket
import ssl
import threading
from contextlib import asynccontextmanager, closing

import pytest
import uvloop
from yarl import URL

from stoker.cluster.configuration.credentials import issue_certificates, tls_files
from stoker.engines import gulps, http
from stoker.engines.http import HttpClient, HttpResponse
from stoker.net import names
from tests.engines.mock import mocked

OK = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
CLOSE = None


@asynccontextmanager
async def talking(*script, keepalive_s=60, tls=None):
    """Each request is answered with the whole script."""
    heads, writers = [], []

    async def serve(reader, writer):
        writers.append(writer)
        with closing(writer):
            while head := await reader.read(65536):
                heads.append(head)
                for piece in script:
                    if piece is CLOSE:
                        return
                    writer.write(piece)
                    await asyncio.sleep(0)

    async with await asyncio.start_server(serve, "127.0.0.1", 0, ssl=tls) as server:
        url = f"{'https' if tls else 'http'}://127.0.0.1:{server.sockets[0].getsockname()[1]}/a b"
        with closing(HttpClient(URL(url), "", keepalive_s)) as client:
            yield client, heads, writers


@pytest.mark.parametrize(
    ("script", "connections"),
    [
        ([OK], 1),
        ([bytes([byte]) for byte in OK], 1),
        ([b"HTTP/1.1 100 Continue\r\n\r\n", OK], 1),
        (
            [b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n\r\n"],
            1,
        ),
        ([OK.replace(b"OK\r\n", b"OK\r\nConnection: close\r\n")], 2),
        ([b"HTTP/1.0 200 OK\r\n\r\no", b"k", CLOSE], 2),
    ],
)
async def test_each_framing_is_read_and_connections_are_reused(script, connections):
    async with talking(*script) as (client, heads, writers):
        whole = HttpResponse(200, b"ok", framed=CLOSE not in script)
        assert [await client.request(b"x") for _ in range(2)] == [whole] * 2
    assert heads[0].startswith(b"GET /a%20b/x HTTP/1.1\r\n")
    assert len(writers) == connections


@pytest.mark.parametrize("script", [[CLOSE], [OK[:-1], CLOSE], [b"SSH-2.0\r\n"], [OK + OK]])
async def test_a_reply_that_is_cut_short_or_not_one_reply_is_an_error(script):
    async with talking(*script) as (client, _, _):
        with pytest.raises(ConnectionError):
            await client.request(b"x")


async def test_a_connection_is_not_reused_once_stale_or_spoken_on(until):
    async with talking(OK, keepalive_s=-1) as (client, _, writers):
        await client.request(b"x")
        await client.request(b"x")
        assert len(writers) == 2
    async with talking(OK) as (client, _, writers):
        await client.request(b"x")
        writers[0].write(b"HTTP/1.1 408 Timeout\r\nContent-Length: 0\r\n\r\n")
        await until(writers[0].is_closing)
        assert await client.request(b"x") == HttpResponse(200, b"ok")


async def test_the_kernel_watches_for_a_server_that_vanishes():
    async with talking(OK) as (client, _, _):
        await client.request(b"x")
        tcp = client._idle[0].transport.get_extra_info("socket")
        assert tcp.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == 5


async def test_https_checks_the_certificate(tmp_path, monkeypatch):
    files, tls = tls_files(tmp_path), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    issue_certificates(files, ["127.0.0.1"])
    tls.load_cert_chain(files.cert, files.key)
    async with talking(OK, tls=tls) as (client, _, _):
        with pytest.raises(ssl.SSLCertVerificationError):
            await client.request(b"x")
        monkeypatch.setattr(http, "_trust", lambda: ssl.create_default_context(cafile=files.ca))
        assert await client.request(b"x") == HttpResponse(200, b"ok")


async def test_silent_dns_holds_up_neither_a_known_name_nor_any_other(monkeypatch):
    def getaddrinfo(host, *args, real=socket.getaddrinfo, **options):
        if host in silent:
            waiting.append(host)
            over.wait()
        return real("127.0.0.1", *args, **options)

    async def status(client):
        with closing(client):  # So that the next request connects anew.
            return (await client.request(b"health")).status

    silent, waiting, over = set(), [], threading.Event()
    monkeypatch.setattr(names, "FRESH_S", 0)
    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    async with mocked() as mock:
        east, west = (HttpClient(URL(mock.url).with_host(f"{n}.localhost"), "", 4) for n in "ew")
        assert await status(east) == 200
        silent.add("e.localhost")
        try:
            assert {*await asyncio.gather(*map(status, [east] * 40 + [west]))} == {200}
        finally:
            over.set()
    assert waiting == ["e.localhost"]


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_a_long_stream_over_tls_is_read_in_gulps_and_its_connection_is_kept(
    run, tmp_path, monkeypatch
):
    files, tls = tls_files(tmp_path), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    issue_certificates(files, ["127.0.0.1"])
    tls.load_cert_chain(files.cert, files.key)
    monkeypatch.setattr(http, "_trust", lambda: ssl.create_default_context(cafile=files.ca))
    monkeypatch.setattr(http, "SECURE_AFTER_S", 0)
    head = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked"

    async def main():
        heard, ticks, outcomes, served = asyncio.Queue(), [], asyncio.Queue(), asyncio.Queue()
        monkeypatch.setattr(gulps._Gulps, "await_tick", lambda it: ticks.append(it))

        def let_all_read():
            for group in ticks[0].groups:
                for source in list(group):
                    source.stream.let_read()

        server = await asyncio.start_server(lambda *it: served.put_nowait(it), "127.0.0.1", ssl=tls)
        client = HttpClient(URL(f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"), "", 60)
        listen = lambda piece: not heard.put_nowait(piece)  # noqa: E731
        client.send(http.Exchange(outcomes.put_nowait, listen, gulps.Pace("h", bool)), b"x", [], 0)
        reader, writer = await served.get()
        assert b"close" not in await reader.readuntil(b"\r\n\r\n")
        writer.write(head + b"\r\n\r\n1\r\na\r\n")
        assert await heard.get() == b"a"
        for word in b"bc", b"de":
            for letter in word:
                writer.write(b"1\r\n%c\r\n" % letter)
                await asyncio.sleep(0.02)
            assert heard.empty()
            let_all_read()
            assert await heard.get() == word
        writer.write(b"0\r\n\r\n")
        let_all_read()
        assert (await outcomes.get()).status == 200
        again = asyncio.create_task(client.request(b"x"))
        await reader.readuntil(b"\r\n\r\n")
        writer.write(OK)
        assert (await again).body == b"ok"
        client.close()
        writer.close()
        server.close()

    run(asyncio.wait_for(main(), 60))
