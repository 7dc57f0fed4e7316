"""A client learns which host owns each shard, and small replies suit every kind of request."""

import asyncio
import dataclasses
from random import Random

import pytest
from msgspec.structs import replace

from stoker.api.server import serve
from stoker.client import AsyncClient
from stoker.client.links import HttpLink
from stoker.cluster.configuration.layout import free_port
from stoker.config import split_address
from stoker.protocol.requests import ReadGeneration
from stoker.protocol.sharding import shard_of
from tests.api.rig import Meddling


async def front(rig, shards):
    """A server over the one real host, which claims `shards` and notes what it is asked."""
    host, address = (
        Meddling(rig.host, lambda request, ask: ask(request)),
        f"127.0.0.1:{free_port()}",
    )
    ctx = dataclasses.replace(rig.ctx, node=replace(rig.ctx.node, http=address))
    task = rig.spawn(serve(ctx, host, shards=shards))
    async with AsyncClient(address) as client:
        await client.stats()
    return address, host.seen, task


async def test_requests_follow_a_sessions_shard_and_outlive_its_owner(rig):
    shard, claims = shard_of("s", rig.ctx.cluster.shards), [set(), set(), set()]
    addresses, seen, tasks = zip(*[await front(rig, each) for each in claims], strict=True)
    async with AsyncClient(list(addresses), rng=Random(0)) as client:
        session = await client.open("echo", id="s")
        for owner in (2, 0):
            for number, shards in enumerate(claims):
                (shards.add if number == owner else shards.discard)(shard)
            for _ in range(30):
                await session.status()
            for requests in seen:
                requests.clear()
            for number in range(10):
                await session.send(number)
                assert (await session.next_event()).value == number
            assert [bool(requests) for requests in seen] == [n == owner for n in range(3)]
        tasks[0].cancel()
        await asyncio.wait([tasks[0]])
        assert (await session.status()).events == 20


async def test_a_client_learns_all_of_a_hosts_shards_from_requests_about_one(rig):
    count = rig.ctx.cluster.shards
    owned = {shard_of("s", count), *range(0, count, 2)}
    link = HttpLink((await front(rig, owned))[0], None, None)
    for _ in range(2):
        await link.ask(ReadGeneration("s", None, True))
    await link.close()
    assert {shard_of(id, count) for id in map(str, range(999)) if link.owns(id)} == owned


@pytest.mark.parametrize(
    ("line", "extra", "body"),
    [
        ("GET /health HTTP/1.0", "", True),
        ("GET /health HTTP/1.1", "Connection: close\r\n", True),
        ("HEAD /health HTTP/1.1", "Connection: close\r\n", False),
    ],
)
async def test_a_small_reply_is_followed_by_one_that_ends_the_connection(rig, line, extra, body):
    reader, writer = await asyncio.open_connection(*split_address(rig.url.removeprefix("http://")))
    for each, headers in (("GET /health HTTP/1.1", ""), (line, extra)):
        writer.write(f"{each}\r\nHost: localhost\r\n{headers}\r\n".encode())
    said = await reader.read()
    writer.close()
    assert said.count(b" 200 OK\r\n") == said.count(b"\r\nDate: ") == 2
    assert said.count(b'{"status":"ok"}') == 1 + body
