"""Any request may have been sent twice, and the copy that got no answer may land at any time."""

import asyncio
from contextlib import nullcontext

import pytest

from stoker.client import AsyncClient
from stoker.cluster.configuration.layout import free_port
from stoker.errors import BadRequest, Conflict, Gone, Refused, Unauthorized, Unavailable
from stoker.host.serving.admission import AdmissionControl
from stoker.host.shards import tombstones
from stoker.protocol import requests as rq
from stoker.protocol.sharding import shard_of
from tests.api.rig import Meddling, Proxy, running
from tests.client.test_failover import First


@pytest.fixture
async def rig():
    async with running() as rig, AsyncClient(rig.host) as rig.client:
        yield rig


def scripted(rig, kind, *steps):
    """A host that meets each request of one kind with the next step: an error, or a function."""
    steps = iter(steps)

    async def meddle(request, ask):
        step = next(steps, None) if isinstance(request, kind) else None
        if isinstance(step, Exception):
            raise step
        return await (step(request) if step else ask(request))

    return Meddling(rig.host, meddle)


async def test_an_open_that_a_proxy_repeats_after_a_deletion_runs_once(rig):
    async def twice(request):
        await rig.host.ask(request)
        await rig.client.session("s").delete()
        return await rig.host.ask(request)

    async with AsyncClient(scripted(rig, rq.Open, twice)) as client:
        with pytest.raises(Gone):
            await client.open("same", id="s")
    assert not await rig.client.list()


async def test_an_open_does_not_run_again_a_session_that_it_was_about_to_rejoin(rig):
    async def overtaken(request):
        other = await rig.client.open("same", id="s")
        try:
            return await rig.host.ask(request)
        finally:
            await other.delete()

    async with AsyncClient(scripted(rig, rq.Open, overtaken)) as client:
        with pytest.raises(Gone):
            await client.open("same", id="s")
    assert not await rig.client.list()


@pytest.mark.parametrize("refusals", [1, 2, 3])
async def test_a_copy_that_ran_during_a_wait_at_the_door_is_not_run_again(rig, refusals):
    async def refuse_one_copy(request):
        await rig.host.ask(request)
        await rig.client.session("s").delete()
        raise Refused("full", 0.01)

    steps = [Refused("full", 0.01)] * (refusals - 1) + [refuse_one_copy]
    async with AsyncClient(scripted(rig, rq.Open, *steps)) as client:
        with pytest.raises(Gone):
            await client.open("same", id="s")
    assert not await rig.client.list()


async def test_a_wait_at_the_door_outlasts_the_memory_of_deletions(rig, monkeypatch):
    async def refuse_as_others_come_and_go(request):
        await (await rig.client.open("same", id=neighbour)).delete()
        raise Refused("full", 0.01)

    monkeypatch.setattr(tombstones, "KEPT_S", 0)
    monkeypatch.setattr(tombstones, "TOMBSTONES_MAX", 4)
    neighbour = next(id for id in map(str, range(99)) if shard_of(id, 4) == shard_of("s", 4))
    async with AsyncClient(scripted(rig, rq.Open, *[refuse_as_others_come_and_go] * 8)) as client:
        session = await client.open("same", {"value": 1}, id="s")
        assert (await session.result(), session.refusals) == (1, 8)


@pytest.mark.parametrize("ran", [False, True])
async def test_one_pause_at_the_door_outlasts_the_memory_of_deletions(rig, monkeypatch, ran):
    def full(*_, **__):
        raise Refused("full", 0.01)

    async def refuse_and_make_room(request):
        with monkeypatch.context() as patch, pytest.raises(Refused) as refusal:
            patch.setattr(AdmissionControl, "admit", full)
            await rig.host.ask(request)
        for id in ["s"] * ran + [neighbour] * 6:
            await (await rig.client.open("same", id=id)).delete()
        raise refusal.value

    monkeypatch.setattr(tombstones, "TOMBSTONES_MAX", 4)
    neighbour = next(id for id in map(str, range(99)) if shard_of(id, 4) == shard_of("s", 4))
    async with AsyncClient(scripted(rig, rq.Open, *[refuse_and_make_room] * 3)) as client:
        with pytest.raises(Gone) if ran else nullcontext():
            await client.open("same", id="s")
    assert len(await rig.client.list()) == (not ran)


CHANGES = [
    (rq.Open, Refused("full"), lambda client: client.open("same", id="new", wait=False)),
    (rq.Send, BadRequest("not an int"), lambda client: client.session("s").send("yes")),
    (rq.Close, Unauthorized("revoked"), lambda client: client.session("s").delete()),
    (rq.Drain, Unauthorized("revoked"), lambda client: client.drain("box-0")),
]


@pytest.mark.parametrize(("kind", "refusal", "change"), CHANGES)
async def test_a_refusal_is_not_final_while_a_copy_is_unanswered(rig, kind, refusal, change):
    await rig.client.open("echo", id="s")
    async with AsyncClient(scripted(rig, kind, Unavailable("no owner"), refusal)) as client:
        with pytest.raises(Unavailable, match=f"{refusal}.* may have") as caught:
            await change(client)
    assert caught.value.__cause__ is refusal


@pytest.mark.parametrize(("kind", "refusal", "change"), CHANGES)
async def test_a_try_that_never_left_casts_no_doubt(rig, kind, refusal, change):
    await rig.client.open("echo", id="s")
    hosts = [f"127.0.0.1:{free_port()}", scripted(rig, kind, refusal)]
    async with AsyncClient(hosts, rng=First()) as client:
        with pytest.raises(type(refusal)):
            await change(client)


async def test_a_copy_that_aiohttp_sends_by_itself_counts(rig):
    async def reset(request):
        proxy.reset_connections()
        await asyncio.Future()

    await rig.client.open("echo", id="s")
    proxy, host = Proxy(), scripted(rig, rq.Send, reset, BadRequest("not an int"))
    async with AsyncClient(await proxy.start(rig, await rig.front(host))) as client:
        with pytest.raises(Unavailable, match="Message 'm' may have landed"):
            await client.session("s").send("yes", id="m")


async def test_a_refusal_that_no_copy_can_get_past_is_final(rig):
    await (await rig.client.open("same", id="s")).result()
    async with AsyncClient(scripted(rig, rq.Send, Unavailable("no owner"))) as client:
        with pytest.raises(Conflict, match="has ended"):
            await client.session("s").send(1)


async def test_a_deletion_stops_the_stalled_copy_of_a_refused_open(rig):
    async def keep_a_copy(request):
        kept.append(request)
        raise Refused("full")

    kept = []
    async with AsyncClient(scripted(rig, rq.Open, keep_a_copy)) as client:
        with pytest.raises(Refused):
            await client.open("same", id="s", wait=False)
        await client.session("s").delete()
        with pytest.raises(Gone):
            await rig.host.ask(kept[0])
        assert not await client.list()
        await client.open("same", id="s")
