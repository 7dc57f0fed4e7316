"""Over HTTP: an id can be used again knowingly, and never by a late copy of a request."""

import asyncio
from contextlib import suppress
from random import Random

import aiohttp
import pytest

from stoker.api.connections import Requests
from stoker.client import AsyncClient
from stoker.client.errors import SessionEnded
from stoker.errors import Conflict, Gone, NotFound, Unavailable
from stoker.host.shards import tombstones
from stoker.protocol import requests as rq
from tests.api.rig import Meddling, running, wait_for

OPENING = {"agent": "same", "args": {"value": 1}}


@pytest.fixture
async def rig():
    async with running() as rig, AsyncClient(rig.url) as client, aiohttp.ClientSession() as http:
        rig.client, rig.http, rig.path = client, http, f"{rig.url}/v1/sessions/s"
        yield rig


async def live_once(rig, value=1):
    session = await rig.client.open("same", {"value": value}, id="s")
    assert await session.result() == value
    await session.delete()
    return session


async def test_a_handle_does_not_reach_the_next_session_of_its_id(rig):
    old = await live_once(rig)
    new = await rig.client.open("same", {"value": 2}, id="s")
    for ask in (old.result, old.status, old.next_event, old.close, old.cancel, old.timeline):
        with pytest.raises(NotFound, match="another now has its id"):
            await ask()
    with pytest.raises(NotFound):
        await anext(old.events())
    await old.delete()
    assert await new.result() == await rig.client.session("s").result() == 2


@pytest.mark.parametrize("read", [lambda s: s.next_event(), lambda s: anext(s.events())])
async def test_a_reader_does_not_carry_its_cursor_to_the_next_session(rig, read):
    first = await rig.client.open("same", {"value": 1}, id="s")
    await first.result()
    reader = rig.client.session("s")
    with suppress(SessionEnded, StopAsyncIteration):
        await read(reader)
    await first.delete()
    await rig.client.open("same", {"value": 2}, id="s")
    with pytest.raises(NotFound, match="another now has its id"):
        await read(reader)


@pytest.mark.parametrize("look", ["status", "result", "timeline"])
async def test_a_handle_keeps_to_the_first_session_that_it_has_seen(rig, look):
    first = await rig.client.open("same", {"value": 1}, id="s")
    reader = rig.client.session("s")
    await getattr(reader, look)()
    await first.delete()
    await rig.client.open("same", {"value": 2}, id="s")
    for ask in (reader.status, reader.result, reader.close):
        with pytest.raises(NotFound, match="another now has its id"):
            await ask()


async def test_a_wait_that_is_repeated_does_not_cross_to_the_next_session(rig):
    async def reuse_the_id(request, ask):
        if isinstance(request, rq.Describe) and request.wait_s:
            await first.delete()
            await (await rig.client.open("same", {"value": 2}, id="s")).result()
            raise Unavailable("paused")
        return await ask(request)

    first = await rig.client.open("echo", id="s")
    async with AsyncClient(Meddling(rig.host, reuse_the_id)) as client:
        with pytest.raises(NotFound):
            await client.session("s").result()


async def test_a_generation_opens_one_session(rig):
    assert (await rig.http.get(f"{rig.path}/generation")).status == 404
    named = await (await rig.http.get(f"{rig.path}/generation?opening=1")).json()
    path = f"{rig.path}?generation={named['generation']}"
    for _ in range(2):
        assert (await rig.http.put(path, json=OPENING)).status == 200
    assert (await rig.http.delete(path)).status == 200
    assert (await rig.http.put(path, json=OPENING)).status == 410
    assert (await rig.http.put(rig.path, json=OPENING)).status == 428
    new = (await (await rig.http.get(f"{rig.path}/generation?opening=1")).json())["generation"]
    assert (await rig.http.put(f"{rig.path}?generation={new}", json=OPENING)).status == 200
    assert (await rig.http.delete(path)).status == 404
    for query in ("generation=no", f"generation={named['generation']}%0A", "tenant=a%0A"):
        assert (await rig.http.get(f"{rig.path}?{query}")).status == 400


async def test_a_plain_request_whose_sender_has_left_does_not_reopen_an_id(rig, monkeypatch):
    """Not even while the host is too busy to have cancelled its handler, and no 428 stops it."""
    monkeypatch.setattr("stoker.host.serving.naming.require_first_use", lambda *_: None)
    monkeypatch.setattr(Requests, "connection_lost", lambda self, error: None)
    outcomes = []

    async def late(request, ask):
        await wait_for(lambda: not rq.CALLER_WAITS.get()())
        outcomes.extend(await asyncio.gather(ask(request), return_exceptions=True))
        raise Unavailable("late")

    await live_once(rig)
    front = Meddling(rig.host, late)
    url = f"{await rig.front(front)}/v1/sessions/s"
    trying = asyncio.ensure_future(rig.http.put(url, json=OPENING))
    await wait_for(lambda: front.seen)
    trying.cancel()
    await wait_for(lambda: outcomes)
    assert isinstance(outcomes[0], Unavailable)
    assert (await rig.http.get(rig.path)).status == 404


async def test_an_open_whose_reply_was_lost_is_not_repeated_after_a_deletion(rig):
    async def lose_the_reply(request, ask):
        reply = await ask(request)
        if isinstance(request, rq.Open):
            await rig.client.session("s").delete()
            raise Unavailable("lost")
        return reply

    async with AsyncClient(Meddling(rig.host, lose_the_reply)) as client:
        with pytest.raises(Gone, match="may have run"):
            await client.open("same", {"value": 1}, id="s")
    assert (await rig.http.get(rig.path)).status == 404


async def test_an_open_goes_on_if_another_client_got_there_first(rig):
    async def overtake(request, ask):
        if isinstance(request, rq.Open) and len(front.seen) == 2:
            await rig.client.open("same", {"value": 1}, id="s")
        return await ask(request)

    front = Meddling(rig.host, overtake)
    async with AsyncClient(front) as client:
        assert await (await client.open("same", {"value": 1}, id="s")).result() == 1
        with pytest.raises(Conflict):
            await client.open("same", {"value": 2}, id="s")
        other = await client.open("same", {"value": 1}, id="s", tenant="other")
        assert (await other.status()).tenant == "other"


def bury(kept, ledger, ids, now_s):
    tombstone, put = kept.prepare(kept.count + 1, ids)
    ledger[put.key] = put.value
    for start, end in kept.make_room(tombstone.number, now_s):
        for key in [key for key in ledger if start <= key < end]:
            del ledger[key]
    kept.on_committed(tombstone, now_s)


def test_a_ring_of_tombstones_and_a_burst_of_them_are_forgotten_in_time(monkeypatch):
    monkeypatch.setattr(tombstones, "TOMBSTONES_MAX", 4)
    kept = tombstones.Tombstones(0)
    ring = {b"deleted/0000/%04x" % (n % 4): kept.prepare(n, "a")[1].value for n in range(1, 7)}
    kept.inherit(sorted((ledger := dict(ring)).items()), 0)
    for count in range(1, 21):
        bury(kept, ledger, "b", tombstones.KEPT_S)
        assert len(ledger) == count + 4 * (count < 4) and kept.was_deleted("a") == (count < 4)
    bury(kept, ledger, "c", 2 * tombstones.KEPT_S)
    assert len(ledger) == 4


@pytest.mark.parametrize("seed", range(5))
def test_packing_forgets_no_tombstone_of_the_last_day(monkeypatch, seed):
    monkeypatch.setattr(tombstones, "PACKED_MAX", 8)
    rng, ledger, kept, step_s = Random(seed), {}, tombstones.Tombstones(0), tombstones.DAY_S / 30
    for number in range(1, 300):
        bury(kept, ledger, [str(number)], now_s := number * step_s)
        for writes in kept.tidy(now_s) if rng.random() < 0.2 else ():
            (start, end), *puts = writes
            ledger = {key: it for key, it in ledger.items() if not start <= key < end} | dict(puts)
        (heir := tombstones.Tombstones(0)).inherit(sorted(ledger.items()), now_s)
        kept = heir if rng.random() < 0.02 else kept
        for earlier in range(max(1, number - 29), number + 1):
            since = [f"{0:010}{count:x}" for count in (earlier - 1, earlier)]
            assert [heir.is_unused(str(earlier), each) for each in since] == [False, True]


def test_tombstones_are_bounded_and_what_is_forgotten_is_never_taken_for_unused(monkeypatch):
    monkeypatch.setattr(tombstones, "TOMBSTONES_MAX", 4)
    rng, ledger, kept = Random(1), {}, tombstones.Tombstones(0)
    made, deleted_at = [], {}
    for number in range(1, 200):
        made.append((kept.count, kept.new_generation(rng)))
        ids = rng.sample("abcdefghijklmnop", 2)
        bury(kept, ledger, ids, now_s := number * tombstones.KEPT_S)
        deleted_at |= dict.fromkeys(ids, number)
        if rng.random() < 0.2:
            kept = tombstones.Tombstones(0)
            kept.inherit(sorted(ledger.items()), now_s)
        for count, generation in made[-8:]:
            for id in "abcd":
                expected = number - count <= 4 and deleted_at.get(id, 0) <= count
                assert kept.is_unused(id, generation) == expected
    assert len(ledger) == 4
