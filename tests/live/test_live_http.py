"""Live text over real connections."""

import asyncio
import json
import socket

import aiohttp
import pytest

from stoker.api.budget import FREE_BYTES
from stoker.api.streams import EventStreamDecoder
from stoker.api.viewers import EventStream
from stoker.client import AsyncClient, Provisional
from stoker.errors import Unavailable
from tests.api.rig import Proxy, running, wait_for


@pytest.fixture
async def rig():
    async with running() as rig:
        yield rig


def text_of(lines, width):
    return "".join(f"{n:{width}}\n" for n in range(lines))


def joined(pieces):
    """Each must follow on from the last."""
    text = ""
    for offset, more in pieces:
        assert offset == len(text)
        text += more
    return text


async def test_a_stream_resumes_from_the_id_of_its_last_piece(rig):
    pieces, headers, event = [], {}, None
    async with AsyncClient(rig.url) as client, aiohttp.ClientSession(rig.url) as http:
        await client.open("printer", {"lines": 40, "width": 3}, id="s", stream=True)
        while event is None:
            async with http.get("/v1/sessions/s/stream?tokens=1", headers=headers) as response:
                await (await client.open("printer", {"lines": 40, "width": 3}, id="s")).send(
                    1, id="m"
                )
                while (frame := await response.content.readuntil(b"\n\n")).startswith(b":"):
                    pass
            fields = dict(line.split(": ", 1) for line in frame.decode().strip().split("\n"))
            headers, data = {"Last-Event-ID": fields["id"]}, json.loads(fields["data"])
            if fields["event"] == "tokens":
                pieces.append((data["offset"], data["text"]))
            else:
                event = data
    assert joined(pieces) == text_of(40, 3) and len(pieces) > 1 and event["replaces"] == ["0.1"]


async def test_a_stream_that_broke_before_any_text_is_resumed_with_what_it_missed(rig):
    async with AsyncClient(rig.url) as client, aiohttp.ClientSession(rig.url) as http:
        session = await client.open("printer", {"lines": 3, "width": 3}, id="s")
        async with http.get("/v1/sessions/s/stream?tokens=1") as response:
            comment, id = (await response.content.readuntil(b"\n\n")).decode().split("\nid: ")
        await session.send(1)
        await session.next_event()
        headers = {"Last-Event-ID": id.strip()}
        async with http.get("/v1/sessions/s/stream?tokens=1", headers=headers) as response:
            frame = await response.content.readuntil(b"\n\n")
    assert comment == ":" and json.loads(frame.partition(b"data: ")[2])["text"] == text_of(3, 3)


async def test_a_new_client_goes_on_with_the_text_of_one_that_gave_up(rig):
    proxy, pieces = Proxy(), []
    async with AsyncClient(await proxy.start(rig, rig.url), timeout_s=0.1) as client:
        session = await client.open("printer", {"lines": 60, "width": 3, "pause": True})
        await session.send(1)
        with pytest.raises(Unavailable):
            async for item in session.stream():
                pieces.append((item.offset, item.text))
                proxy.flowing.clear()
    async with AsyncClient(rig.url) as client:
        await (again := client.session(session.id)).send(1)
        async for item in again.stream(text_after=session.text_cursor):
            if isinstance(item, Provisional):
                pieces.append((item.offset, item.text))
    assert joined(pieces) == text_of(60, 3)


async def test_the_client_gets_each_word_once_though_its_connections_break(rig):
    proxy, pieces = Proxy(), []
    async with AsyncClient(await proxy.start(rig, rig.url)) as client:
        session = await client.open("printer", {"lines": 60, "width": 3}, stream=True)
        await session.send(1)
        async for item in session.stream():
            if not isinstance(item, Provisional):
                break
            pieces.append((item.offset, item.text))
            if len(pieces) < 4:
                proxy.reset_connections()
    assert joined(pieces) == text_of(60, 3)
    assert item.covers("0.1") and item.covers("0.1.4") and not item.covers("0.12")


async def test_a_viewer_that_does_not_read_costs_little_and_then_misses_nothing(rig, monkeypatch):
    streams, serve = [], EventStream.serve

    def serve_narrowly(self, first):
        streams.append(self)
        self._transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
        return serve(self, first)

    monkeypatch.setattr(EventStream, "serve", serve_narrowly)
    loop, lines, width = asyncio.get_running_loop(), 120, 1999
    async with AsyncClient(rig.url) as client:
        session = await client.open("printer", {"lines": lines, "width": width}, id="s")
        with socket.socket() as slow:
            slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            slow.setblocking(False)
            await loop.sock_connect(slow, ("127.0.0.1", int(rig.url.rpartition(":")[2])))
            request = b"GET /v1/sessions/s/stream?tokens=1 HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n"
            await loop.sock_sendall(slow, request)
            await wait_for(lambda: streams and streams[0]._response.prepared)
            await session.send(1)
            quick = [item async for item in session.stream() if isinstance(item, Provisional)]
            assert quick[-1].text.endswith(f"{lines - 1}\n")
            assert streams[0]._transport.get_write_buffer_size() < 3 * FREE_BYTES
            data = b""
            while more := await loop.sock_recv(slow, 1 << 20):
                data += more
    items = EventStreamDecoder().feed(data.partition(b"\r\n\r\n")[2])
    pieces = [(item.offset, item.text) for item in items if isinstance(item, Provisional)]
    assert joined(pieces) == text_of(lines, width)


@pytest.mark.parametrize("query", ["agents=a,,b", "tokens_after=1,0.1:2", "tokens_after=zz"])
async def test_a_bad_choice_or_cursor_is_refused(rig, query):
    async with AsyncClient(rig.url) as client, aiohttp.ClientSession(rig.url) as http:
        await client.open("echo", id="s")
        async with http.get(f"/v1/sessions/s/stream?tokens=1&{query}") as response:
            assert response.status == 400
