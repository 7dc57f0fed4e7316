"""A client's stream of live text moves to its session's own host, if it can reach that."""

import asyncio
import dataclasses

import pytest
from aiohttp import web

from stoker.api.server import serve
from stoker.client import AsyncClient, Provisional
from stoker.config import split_address
from stoker.host.serving import live
from tests.api.rig import TENANTS, TOKENS, Meddling, Proxy, running, wait_for
from tests.live.test_live_http import joined, text_of

LINES = 60


@pytest.fixture
async def rig():
    async with running() as rig:
        yield rig


def at_the_owner(rig, meddle=lambda request, ask: ask(request)):
    """Serves the host at the address that it gives out. The rig's own front is another host."""
    owner = Meddling(rig.host, meddle)
    owner.task = rig.spawn(serve(dataclasses.replace(rig.ctx), owner))
    return owner


async def watch(url, before_the_end=None, **options):
    """The tool pauses halfway, until `before_the_end` returns."""
    pieces = []
    async with AsyncClient(url, **options) as client:
        session = await client.open("printer", {"lines": LINES, "width": 3, "pause": True})

        async def drive():
            await session.send(1)
            await (before_the_end() if before_the_end else asyncio.sleep(0.3))
            await session.send(1)

        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            group.create_task(drive())
            async for item in session.stream():
                if isinstance(item, Provisional):
                    pieces.append((item.offset, item.text))
    assert joined(pieces) == text_of(LINES, 3)


@pytest.mark.parametrize("is_ready", [True, False])
async def test_a_stream_moves_to_the_owner_with_every_word_once(rig, is_ready):
    owner = at_the_owner(rig)
    owner.ready = is_ready  # No host is, while any shard lacks an owner.
    await watch(rig.url, lambda: wait_for(lambda: owner.seen))


async def test_a_stream_goes_back_when_the_owner_stops(rig):
    owner = at_the_owner(rig)

    async def stop():
        await wait_for(lambda: owner.seen)
        owner.task.cancel()

    await watch(rig.url, stop)


async def test_a_stream_goes_back_when_the_owner_falls_silent(rig):
    owner, proxy = Meddling(rig.host, lambda request, ask: ask(request)), Proxy()
    await proxy.start(rig, await rig.front(owner), split_address(rig.ctx.node.http)[1])

    async def silence():
        await wait_for(lambda: owner.seen)
        proxy.flowing.clear()

    await watch(rig.url, silence)


async def test_a_stream_stays_if_the_owner_is_out_of_reach(rig):
    await watch(rig.url)


async def test_a_client_behind_a_proxy_stays_there(rig):
    owner = at_the_owner(rig)
    await watch(await Proxy().start(rig, rig.url))
    assert not owner.seen


async def test_a_crowd_stays_spread_out(rig, monkeypatch):
    monkeypatch.setattr(live, "VIEWERS_INVITED", 0)
    owner = at_the_owner(rig)
    await watch(rig.url)
    assert not owner.seen


async def test_a_stranger_at_the_owners_address_never_gets_the_token(rig):
    seen = []

    async def answer(request):
        seen.append((request.path, TOKENS["ann"] in str(request.headers)))
        return web.json_response({"status": "ok"})

    await (runner := web.ServerRunner(web.Server(answer))).setup()
    await web.TCPSite(runner, *split_address(rig.ctx.node.http)).start()
    try:
        await watch(
            await rig.front(tenants=TENANTS), lambda: wait_for(lambda: seen), token=TOKENS["ann"]
        )
    finally:
        await runner.cleanup()
    assert seen == [("/ready", False)]
