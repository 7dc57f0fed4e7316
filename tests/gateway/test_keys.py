"""A key keeps its reply, and one request's fate is not another's."""

import asyncio

import openai
import pytest

from stoker.errors import TooLarge
from stoker.gateway import agent, calls, relay
from stoker.protocol import requests as rq
from tests.engines.mock import delta, mocked, streamed
from tests.gateway.test_busy_sessions import ID, hang, run, say, shrink
from tests.gateway.test_gateway import create
from tests.host.rig import reach


def test_only_an_idle_session_forgets_keys_and_then_frees_their_replies(monkeypatch):
    monkeypatch.setattr(calls, "KEYS_MAX", 3)

    async def scenario(c):
        first = [await c.ask(say("a"), f"k{n}") for n in range(8)]
        assert await c.ask(say("a"), "k0") == first[0]
        await asyncio.sleep(2 * relay.QUIET_S + 5)
        await c.answer("next")
        await asyncio.sleep(1)
        assert (await c.user.session(ID).status()).events_dropped == 6
        assert await c.ask(say("a"), "k5") == first[5]

    run(scenario)


def test_replies_fill_a_session_only_once_each(monkeypatch):
    shrink(monkeypatch)

    async def scenario(c):
        for n in range(19):
            assert len(await c.answer("longer", key=f"k{n}")) == 40_000

    run(scenario)


def test_a_full_session_still_gives_its_stored_replies(monkeypatch):
    async def scenario(c):
        first = await c.ask(say("a"), "k")
        shrink(monkeypatch, 100)
        assert await c.ask(say("a"), "k") == first
        assert (await c.ask(say("b"), "k")).kind == "KeyReused"
        with pytest.raises(TooLarge):
            await c.ask(say("a"), "new")

    run(scenario)


@pytest.mark.parametrize("patience_s", [1, None], ids=["left", "waiting"])
def test_a_timeout_ends_only_its_own_request(patience_s):
    async def scenario(c):
        hasty = asyncio.create_task(c.ask(say("hang") | {"timeout": 4}, "k", "s", patience_s))
        patient = asyncio.create_task(c.ask(say("hang") | {"timeout": 10}, "k"))
        await asyncio.sleep(8)
        assert hasty.done() and not patient.done() and c.calls["running"] == 1
        assert (await patient).kind == "Timeout"
        await asyncio.sleep(1)
        assert not c.calls["running"]

    run(scenario)


def test_the_agent_does_not_watch_each_open_call(monkeypatch):
    monkeypatch.setattr(agent, "HISTORY_CALLS", 3)
    watched, wait = [], asyncio.wait

    def counted(futures, **options):
        watched.append(len(futures))
        return wait(futures, **options)

    async def scenario(c):
        monkeypatch.setattr(asyncio, "wait", counted)
        for task in await hang(c, count=40):
            task.cancel()
        await reach(lambda: not c.calls["running"])
        assert max(watched) < 10

    run(scenario)


async def test_a_drain_waits_for_a_keyed_request(gateway, until):
    go = asyncio.Event()
    reply = streamed(delta(content="a"), go, delta("stop", content="b"))
    async with mocked(reply) as mock, gateway(mock.url, keyed=True) as cluster:
        stream = await create(cluster.client("s"), stream=True)
        await cluster.host.ask(rq.Drain("host-0"))
        await until(lambda: not cluster.host._router._owned_shards.held())
        assert (await cluster.host.ask(rq.Drain("host-0"))).remaining
        with pytest.raises(openai.InternalServerError, match="draining"):
            await asyncio.wait_for(create(cluster.client("s")), 20)
        go.set()
        await stream.close()
