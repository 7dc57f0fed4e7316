"""Hosts that refuse, lose replies, drop streams or fall silent cost time, never an answer."""

import asyncio
import itertools
from contextlib import suppress

import pytest

from stoker.client import AsyncClient
from stoker.client.errors import Unreachable
from stoker.client.failover import Failover
from stoker.cluster.configuration.layout import free_port
from stoker.errors import Refused, StokerError, Unavailable
from stoker.protocol import requests
from stoker.sim.loop import run as run_virtual
from tests.api.rig import Meddling, Proxy, running, wait_for
from tests.engines.mock import mocked


class First:
    """In place of a client's generator: always the first of the usable hosts."""

    choice = staticmethod(lambda hosts: hosts[0])
    uniform = staticmethod(min)
    numbers = itertools.count()

    def randbytes(self, size):
        return next(self.numbers).to_bytes(size)


@pytest.fixture
async def rig():
    async with running() as rig:
        yield rig


async def test_a_dead_host_is_passed_over(rig):
    async with AsyncClient([f"127.0.0.1:{free_port()}", rig.url], rng=First()) as client:
        assert await (await client.open("same", {"value": 4})).result() == 4


@pytest.mark.parametrize(
    "answer",
    [(408, ""), (429, "slow down"), (503, {"error": {"code": "no_upstream", "message": ""}})],
)
async def test_a_proxy_that_turns_a_request_away_is_passed_over(rig, answer):
    async with (
        mocked(pages={"/v1/sessions/s/generation": answer, "/v1/sessions/s": answer}) as proxy,
        AsyncClient([proxy.url, rig.url], rng=First()) as client,
    ):
        assert await (await client.open("same", {"value": 4}, id="s")).result() == 4
    assert proxy.headers


async def test_a_page_that_is_no_stream_is_not_followed_for_ever():
    generation = (200, {"type": "Generation", "generation": "5be1c0a7d3"})
    pages = {"/v1/sessions/s/generation": generation, "/v1/sessions/s/stream": "Please sign in"}
    async with (
        mocked(pages=pages) as proxy,
        AsyncClient(proxy.url) as client,
        asyncio.timeout(60),
    ):
        with pytest.raises(StokerError, match="does not answer as a Stoker host"):
            await anext(client.session("s").events())


async def test_with_no_host_it_gives_up_and_names_the_cause():
    address = f"127.0.0.1:{free_port()}"
    async with AsyncClient(address, timeout_s=0.1) as client:
        with pytest.raises(Unavailable, match=f"{address}: cannot connect"):
            await client.open("same")


async def test_a_lost_reply_is_not_a_second_turn(rig):
    async def lose_reply(request, ask):
        await ask(request)
        raise Unavailable("the reply was lost")

    lossy = Meddling(rig.host, lose_reply)
    async with AsyncClient([await rig.front(lossy), rig.url], rng=First()) as client:
        session = await client.open("echo")
        await session.send("once")
        await session.send("bye")
        assert await session.result() == 1
        assert len(await client.list()) == 1
    assert {requests.Open, requests.Send} <= set(map(type, lossy.seen))


@pytest.mark.parametrize("fault", ["silence", "reset", "unavailable"])
async def test_a_stream_resumes_with_no_gap_or_repeat(rig, fault):
    broken = False

    async def meddle(request, ask):
        reply = await ask(request)
        if broken:
            raise Unavailable("cut off from the ledger")
        return reply

    proxy, first = Proxy(), Meddling(rig.host, meddle)
    second = Meddling(rig.host, lambda request, ask: ask(request))
    urls = [await proxy.start(rig, await rig.front(first)), await rig.front(second)]
    async with AsyncClient(urls, rng=First()) as reader, AsyncClient(rig.host) as writer:
        session = await writer.open("echo")
        await session.send(1)
        events = reader.session(session.id).events()
        assert (await anext(events)).value == 1
        assert not second.seen
        if fault == "silence":
            proxy.flowing.clear()
        elif fault == "reset":
            proxy.reset_connections()
        else:
            broken = True
        for message in (2, 3, "bye"):
            await session.send(message)
        assert [(event.seq, event.value) async for event in events] == [(2, 2), (3, 3)]
    assert next(it for it in second.seen if type(it) is requests.ReadEvents).after == 1


async def test_a_long_poll_leaves_a_paused_host_and_returns_when_it_wakes(rig):
    proxy, first = Proxy(), Meddling(rig.host, lambda request, ask: ask(request))
    urls = [await proxy.start(rig, await rig.front(first)), rig.url]
    async with AsyncClient(urls, rng=First()) as client:
        session = await client.open("echo")
        waiting = asyncio.create_task(session.result())
        await wait_for(lambda: len(first.seen) == 2)
        proxy.flowing.clear()
        await session.send("bye")
        assert await waiting == 0
        proxy.flowing.set()
        while requests.ReadTimeline not in map(type, first.seen):
            await session.timeline()


async def test_two_failures_far_apart_are_not_one_long_outage(rig):
    failures = 0

    async def restart_twice(request, ask):
        nonlocal failures
        if isinstance(request, requests.Describe) and request.wait_s:
            if (failures := failures + 1) <= 2:
                await asyncio.sleep(0.1)
                raise Unavailable("restarting")
            await rig.host.ask(requests.Send("s", None, "m", b'"bye"'))
        return await ask(request)

    async with AsyncClient(Meddling(rig.host, restart_twice), timeout_s=0.05) as client:
        assert await (await client.open("echo", id="s")).result() == 0


async def test_the_limit_on_connecting_does_not_end_a_wait_that_a_host_has_explained(rig):
    async def take_over(request, ask):
        if len(front.seen) < 4:
            raise Unavailable("no owner yet")
        return await ask(request)

    front = Meddling(rig.host, take_over)
    async with AsyncClient(front, connect_timeout_s=0) as client:
        assert await (await client.open("same", {"value": 4})).result() == 4
    async with AsyncClient(f"127.0.0.1:{free_port()}", timeout_s=None, connect_timeout_s=0) as lost:
        with pytest.raises(Unreachable):
            await lost.open("same")


async def test_the_door_is_waited_at_with_the_ticket(rig):
    async def door(request, ask):
        if isinstance(request, requests.Open) and len(request.ticket) < 3:
            raise Refused("full", 0.02, request.ticket + "t")
        return await ask(request)

    async with AsyncClient(await rig.front(Meddling(rig.host, door))) as client:
        with pytest.raises(Refused) as refusal:
            await client.open("same", id="s", wait=False)
        assert (refusal.value.retry_after_s, refusal.value.ticket) == (0.02, "t")
        session = await client.open("same", id="s", ticket=refusal.value.ticket)
    assert session.refusals == 2


class ScriptedLink:
    name = "scripted"

    def __init__(self, pauses_at_s=float("inf")):
        self.pauses_at_s, self.probes, self.began = pauses_at_s, 0, now()

    async def probe(self):
        self.probes += 1
        if now() - self.began >= self.pauses_at_s:
            await asyncio.Future()
        return True

    async def close(self):
        pass


def now():
    return asyncio.get_running_loop().time()


@pytest.mark.parametrize("pauses_at_s", [0.0, 3.0, 3.1, 3.3, 3.49])
def test_silence_is_noticed_within_two_seconds(pauses_at_s):
    async def main():
        paused, healthy = ScriptedLink(pauses_at_s), ScriptedLink()
        failover = Failover([paused, healthy], None, First())

        async def poll(link):
            return now() - paused.began if link is healthy else await asyncio.Future()

        moved_at = await asyncio.gather(*(failover.call(poll, 30) for _ in range(500)))
        await failover.close()
        return moved_at, paused.probes

    moved_at, probes = run_virtual(main())
    assert pauses_at_s < min(moved_at) <= max(moved_at) <= pauses_at_s + 2
    assert probes < 10


def test_a_host_that_refuses_connections_is_not_tried_again_until_it_is_back():
    async def main():
        dead, tries = ScriptedLink(pauses_at_s=0), []
        failover = Failover([dead, ScriptedLink()], None, First())

        async def ask(link):
            tries.append(link is dead)
            if link.pauses_at_s == 0:
                raise Unreachable("connection refused")

        for second in range(20):
            if second == 10:
                dead.pauses_at_s = float("inf")
            await failover.call(ask)
            await asyncio.sleep(1)
        await failover.close()
        return tries

    tries = run_virtual(main())
    assert tries[:11] == [True] + [False] * 10
    assert tries[-1]


def test_a_long_wait_on_a_live_host_is_left_alone():
    async def main():
        tries = []
        failover = Failover([ScriptedLink(), ScriptedLink()], None, First())

        async def poll(link):
            tries.append(link)
            await asyncio.sleep(29)

        await failover.call(poll, 30)
        await failover.close()
        return len(tries)

    assert run_virtual(main()) == 1


def test_thousands_of_requests_retry_at_a_bounded_rate_and_resume_soon_after_an_outage():
    async def main():
        now, tries = asyncio.get_running_loop().time, []
        failover, over_at = Failover([ScriptedLink(), ScriptedLink()], None, First()), now() + 20

        async def poll(link):
            tries.append(now())
            await asyncio.sleep(0.02)
            if now() < over_at:
                raise Unavailable("no majority")

        await asyncio.gather(*(failover.call(poll, 30) for _ in range(5000)))
        await failover.close()
        return sum(at < over_at for at in tries), now() - over_at

    failed, resumed_in_s = run_virtual(main())
    assert failed < 10_000
    assert resumed_in_s < 1


def test_a_long_line_of_retries_does_not_outlast_the_timeout():
    async def main():
        now = asyncio.get_running_loop().time
        failover, began = Failover([ScriptedLink()], 3.0, First()), now()

        async def ask(link):
            raise Unavailable("no majority")

        calls = (failover.call(ask) for _ in range(5000))
        errors = await asyncio.gather(*calls, return_exceptions=True)
        await failover.close()
        return set(map(type, errors)), now() - began

    kinds, took_s = run_virtual(main())
    assert kinds == {Unavailable}
    assert 3 <= took_s < 3.6


@pytest.mark.parametrize("patience_s", [0.1, 0.5, 0.9])
def test_a_caller_that_gives_up_each_poll_still_leaves_a_silent_host(patience_s):
    async def main():
        paused, healthy = ScriptedLink(0), ScriptedLink()
        failover, moved = Failover([paused, healthy], None, First()), False

        async def poll(link):
            return link is healthy or await asyncio.Future()

        for _ in range(8):
            with suppress(TimeoutError):
                moved = await asyncio.wait_for(failover.call(poll, 30), patience_s)
            await asyncio.sleep(0.5)
        await failover.close()
        return moved

    assert run_virtual(main())
