"""Clients that send or take too much, too slowly, or all at once."""

import asyncio
import gzip
import io
import json
import socket
import zlib
from contextlib import ExitStack, suppress

import aiohttp
import psutil
import pytest

from stoker.api import checks
from stoker.api.access import Access
from stoker.api.budget import FREE_BYTES
from stoker.client import AsyncClient
from stoker.config import split_address
from stoker.limits import MIB, VALUE_BYTES_MAX
from stoker.protocol import requests as rq
from stoker.settings import Tenants
from tests.api.rig import TENANTS, TOKENS, Meddling

JSON = {"Content-Type": "application/json"}
SEND = "/v1/sessions/s/messages/m"


def head(line, length=0, tenant="ann", extra=""):
    return (
        f"{line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKENS[tenant]}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {length}\r\n{extra}\r\n"
    ).encode()


@pytest.fixture
def connect():
    """Sends some bytes on a socket with a small buffer, which is closed with the test."""
    with ExitStack() as sockets:

        async def connect(url, data, source=None):
            client, loop = sockets.enter_context(socket.socket()), asyncio.get_running_loop()
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            if source:
                client.bind((source, 0))
            client.setblocking(False)
            await loop.sock_connect(client, split_address(url.removeprefix("http://")))
            await loop.sock_sendall(client, data)
            return client

        yield connect


async def first_bytes(client):
    return await asyncio.get_running_loop().sock_recv(client, 4096)


@pytest.fixture
async def crowded(rig, monkeypatch):
    """A host with room for 2 MiB of one tenant, which drops nobody unless a test says so."""
    monkeypatch.setattr("stoker.api.budget.BUDGET_BYTES", 11 * MIB // 2)
    monkeypatch.setattr("stoker.api.budget.STALL_S", 600)
    monkeypatch.setattr("stoker.api.budget.CROWDED_STALL_S", 600)
    return await rig.front(tenants=TENANTS)


async def round_trip(url, tenant, value):
    async with AsyncClient(url, token=TOKENS[tenant]) as client:
        assert await (await client.open("same", {"value": value})).result() == value


async def test_stalled_uploads_take_only_their_tenants_room(rig, crowded, connect, monkeypatch):
    monkeypatch.setattr("stoker.api.budget.WAITING_UPLOADS_MAX", 3)
    uploads = [await connect(crowded, head(f"PUT {SEND}", MIB) + b'"') for _ in range(2 + 3 + 1)]
    answers = [asyncio.create_task(first_bytes(upload)) for upload in uploads]
    (done,), unanswered = await asyncio.wait(answers, return_when=asyncio.FIRST_COMPLETED)
    assert b" 503 " in done.result()
    await round_trip(crowded, "bob", "x" * MIB)
    await round_trip(crowded, "ann", "small")
    assert all(answer.cancel() for answer in unanswered)


async def test_a_stalled_upload_makes_way_and_is_told_why(crowded, connect, monkeypatch):
    stalled = await connect(crowded, head(f"PUT {SEND}", 2 * MIB) + b'"' + b"x" * MIB)
    await round_trip(crowded, "ann", "small")
    monkeypatch.setattr("stoker.api.budget.CROWDED_STALL_S", 0.2)
    await round_trip(crowded, "ann", "x" * MIB)
    answer = b""
    while b"}}" not in answer:
        answer += await first_bytes(stalled)
    assert b" 503 " in answer
    assert b"stalled" in answer


@pytest.mark.parametrize("route", ["", "/events", "/stream"])
async def test_slow_readers_take_only_their_tenants_room(rig, crowded, connect, until, route):
    async with AsyncClient(rig.host, tenant="ann") as client:
        await (await client.open("same", {"value": "x" * MIB}, id="s")).result()
    readers = [await connect(crowded, head(f"GET /v1/sessions/s{route}")) for _ in range(8)]
    answers = {asyncio.create_task(first_bytes(reader)): reader for reader in readers}
    await until(lambda: "crowded" in rig.ctx.warnings)
    assert "ann" in rig.ctx.warnings["crowded"]
    await round_trip(crowded, "bob", "x" * MIB)
    await round_trip(crowded, "ann", "small")
    assert 1 <= sum(answer.done() for answer in answers) <= 2
    while answers:
        for answer in (await asyncio.wait(answers, return_when=asyncio.FIRST_COMPLETED))[0]:
            assert b" 200 " in answer.result()
            answers.pop(answer).close()
    await until(lambda: "crowded" not in rig.ctx.warnings)


async def test_a_reply_that_another_host_held_back_is_asked_for_again(rig):
    async def as_if_forwarded(request, ask):
        reply = await ask(request)
        size = rq.value_bytes(reply)
        return rq.Oversize(size) if size > request.reply_bytes_max else reply

    host = Meddling(rig.host, as_if_forwarded)
    values = ["a" * 40_000, 1, "b\n" * MIB, {"c": ["é"] * 50_000}]
    async with AsyncClient(await rig.front(host)) as client:
        session = await client.open("echo")
        for value in (*values, "bye"):
            await session.send(value)
        assert [(await session.next_event()).value for _ in values] == values
        assert [event.value async for event in session.events(after=0)] == values
    assert any(request.reply_bytes_max > FREE_BYTES for request in host.seen)


@pytest.mark.parametrize("route", ["/stream", "/events?wait_s=60", "?wait_s=60"])
async def test_those_who_wait_for_one_session_share_a_poll(rig, until, route):
    waiting, most = 0, 0

    async def count_polls(request, ask):
        nonlocal waiting, most
        polls = bool(request.wait_s) and not sent
        waiting += polls
        most = max(most, waiting)
        try:
            return await ask(request)
        finally:
            waiting -= polls

    async def read():
        async with http.get(f"/v1/sessions/s{route}") as response:
            return await response.text()

    sent, url = False, await rig.front(Meddling(rig.host, count_polls))
    async with AsyncClient(rig.host) as client, aiohttp.ClientSession(url) as http:
        session = await client.open("echo", id="s")
        first = asyncio.create_task(read())
        await until(lambda: waiting)
        readers = [asyncio.create_task(read()) for _ in range(50)]
        await (await client.open("worker", {"naps": [0] * 5})).result()
        first.cancel()
        await (await client.open("worker", {"naps": [0] * 5})).result()
        sent = True
        await session.send("news")
        await session.send("bye")
        expected = '"state":"done"' if route.startswith("?") else '"news"'
        assert all(expected in text for text in await asyncio.gather(*readers))
    assert most == 1


async def test_a_poll_ends_on_time_behind_a_longer_one(rig, http, until):
    host = Meddling(rig.host, lambda request, ask: ask(request))
    await http.put("/v1/sessions/s", json={"agent": "echo"})
    async with aiohttp.ClientSession(await rig.front(host)) as front:
        longer = asyncio.ensure_future(front.get("/v1/sessions/s?wait_s=60"))
        await until(lambda: host.seen)
        assert (await front.get("/v1/sessions/s?wait_s=0.05")).status == 200
        assert longer.cancel()


SLOW_TO_PARSE = {
    "rows": [{"id": n, "tags": ["a"]} for n in range(5000)],
    "lists": [[[[]]]] * 5000,
    "text": "é" * MIB,
}


@pytest.mark.parametrize("kind", SLOW_TO_PARSE)
async def test_json_that_is_slow_to_parse_is_checked_in_another_process(rig, monkeypatch, kind):
    def only_small(json, levels):
        assert len(json) < 1000
        return False

    monkeypatch.setattr(checks, "nests_deeper", only_small)
    await round_trip(rig.url, "ann", SLOW_TO_PARSE[kind])
    async with AsyncClient(rig.url) as client:
        session = await client.open("echo")
        await session.send(SLOW_TO_PARSE[kind])
        assert (await session.next_event()).value == SLOW_TO_PARSE[kind]


async def test_a_parser_that_dies_is_replaced(rig):
    before = set(psutil.Process().children())
    await round_trip(rig.url, "ann", SLOW_TO_PARSE["rows"])
    started = set(psutil.Process().children()) - before
    (parser,) = (child for child in started if "stoker.api.parsing" in child.cmdline())
    parser.kill()
    await round_trip(rig.url, "ann", SLOW_TO_PARSE["rows"])


async def test_a_long_timeline_is_the_same_from_a_parser(rig, http, monkeypatch):
    await http.put("/v1/sessions/s", json={"agent": "worker", "args": {"naps": [0] * 5}})
    await http.get("/v1/sessions/s?wait_s=30")
    inline = await (await http.get("/v1/sessions/s/timeline")).json()
    monkeypatch.setattr("stoker.api.routes.QUICK_SPANS_MAX", 1)
    monkeypatch.setattr("stoker.api.bodies.account_for", None)
    assert await (await http.get("/v1/sessions/s/timeline")).json() == inline


@pytest.mark.parametrize(
    ("encoding", "pack"), [("gzip", gzip.compress), ("deflate", zlib.compress)]
)
async def test_a_compressed_body_counts_by_what_it_holds(http, encoding, pack):
    async def put(id, data):
        headers = JSON | {"Content-Encoding": encoding}
        return (await http.put(f"/v1/sessions/{id}", data=io.BytesIO(data), headers=headers)).status

    value = list(range(200_000))
    packed = pack(json.dumps({"agent": "same", "args": {"value": value}}).encode())
    assert await put("s", packed) == 200
    assert (await (await http.get("/v1/sessions/s?wait_s=30")).json())["result"] == value
    assert await put("t", pack(b" " * 2 * VALUE_BYTES_MAX)) == 413
    assert [await put("t", bad) for bad in (packed[:-3], packed + packed, b"{}")] == [400] * 3


async def test_endless_headers_are_refused(rig, connect):
    client = await connect(rig.url, b"GET /health HTTP/1.1\r\n" + b"X: %b\r\n" % (b"x" * 8000) * 5)
    head, _, body = (await first_bytes(client)).partition(b"\r\n\r\n")
    assert b" 431 " in head
    assert b"Content-Length: %d" % len(body) in head.split(b"\r\n"), "a reset cannot end a body"


async def test_pipelined_requests_are_all_answered_in_order(rig, http):
    await http.put("/v1/sessions/s", json={"agent": "echo"})
    reader, writer = await asyncio.open_connection(*split_address(rig.url.removeprefix("http://")))
    values = [b'"%d%b"' % (n, b"x" * size) for n, size in enumerate([0, 9000, 100_000] * 15)]
    for number, value in enumerate(values):
        writer.write(head(f"PUT {SEND}{number}", len(value)) + value)
    for _ in values:
        assert b" 200 " in await reader.readuntil(b'"error":null')
    writer.close()
    with suppress(ConnectionError):
        await writer.wait_closed()
    async with AsyncClient(rig.url) as client:
        session = client.session("s")
        assert [(await session.next_event()).value for _ in values] == list(map(json.loads, values))


async def test_idle_connections_make_way_and_those_of_whoever_has_most(rig, connect, monkeypatch):
    monkeypatch.setattr("stoker.api.occupancy.REQUESTS_MAX", 8)
    url = await rig.front(tenants=TENANTS)
    kept = await connect(url, head("GET /v1/sessions", tenant="bob"))
    assert b" 200 " in await first_bytes(kept)
    idle = [await connect(url, b"") for _ in range(30)]
    assert [await first_bytes(each) for each in idle[:15]] == [b""] * 15
    await asyncio.get_running_loop().sock_sendall(kept, head("GET /v1/sessions", tenant="bob"))
    assert b" 200 " in await first_bytes(kept)
    await round_trip(url, "ann", "small")


async def test_deleting_answers_once_without_a_large_result(rig, http):
    async with AsyncClient(rig.url) as client:
        session = await client.open("same", {"value": "x" * MIB}, id="s")
        await session.result()
        status = await (await http.delete("/v1/sessions/s")).json()
        assert (status["state"], status["result"]) == ("done", None)
        assert (await http.get("/v1/sessions/s")).status == 404
        await session.delete()


def test_a_new_connection_queues_with_the_tenant_whose_token_it_brings():
    access = Access(Tenants(TENANTS))
    assert access.tenant_named_in(head("GET /v1/sessions", tenant="bob")) == "bob"
    assert access.tenant_named_in(b"GET / HTTP/1.1\r\nAuthorization: Bearer bob\r\n\r\n") == ""
