"""A key keeps its reply, and one request's fate is not another's."""

import asyncio
from types import SimpleNamespace

import openai
import pytest
from msgspec.structs import replace

from stoker.errors import TooLarge
from stoker.gateway import agent, calls, relay
from stoker.host.core.events import TenantsPaused
from stoker.host.core.state import HostState
from stoker.protocol import requests as rq
from tests.engines.mock import delta, mocked, streamed
from tests.gateway.test_busy_sessions import hang, run, say, shrink
from tests.gateway.test_gateway import create
from tests.host.rig import Parrot, reach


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


def test_an_old_sessions_replay_does_not_watch_each_open_call(monkeypatch):
    def old(*args, compose=relay._compose):
        request, lines = compose(*args)
        request.exact = False
        return request, lines

    monkeypatch.setattr(relay, "_compose", old)
    monkeypatch.setattr(calls, "current_rules", lambda: 4)
    test_the_agent_does_not_watch_each_open_call(monkeypatch)


@pytest.mark.parametrize("ended_before", [False, True])
async def test_an_old_session_wakes_in_the_same_turn_as_if_it_watched_each(ended_before):
    async def order_of_events(watched):
        loop, seen = asyncio.get_running_loop(), []
        open_calls, future = calls.OpenCalls(calls.Memory(), id), loop.create_future()
        open_calls.exact = False
        request = SimpleNamespace(id="a", key="", stream=False)
        open_calls.begin(request, SimpleNamespace(), future)

        def tick(turn):
            seen.append(turn)
            if turn < 5:
                loop.call_soon(tick, turn + 1)

        future.cancel() if ended_before else loop.call_soon(future.cancel)
        loop.call_soon(tick, 0)
        await asyncio.wait(watched(open_calls), return_when="FIRST_COMPLETED")
        return seen.copy()

    as_it_was = await order_of_events(lambda it: it.futures.values())
    assert await order_of_events(calls.OpenCalls.endings) == as_it_was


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


@pytest.mark.parametrize("rules", [3, 4, 5])
def test_a_session_keeps_its_keys_whether_busy_or_idle_or_old(monkeypatch, rules):
    monkeypatch.setattr(calls, "OLD_KEYS_MAX", 3)
    monkeypatch.setattr(relay, "QUIET_S", 5)
    monkeypatch.setattr(calls, "current_rules", lambda: rules)

    async def scenario(c):
        first = [await c.ask(say("a"), f"k{n}") for n in range(8)]
        for idle_s in 0, 2 * relay.QUIET_S + 5:
            await asyncio.sleep(idle_s)
            assert await c.ask(say("a"), "k0") == first[0]

    run(scenario)


def test_an_old_session_reports_a_new_requests_stop_sequence(monkeypatch):
    async def stopped(self, completion, complete=Parrot.complete):
        result = await complete(self, completion)
        result.stop = "END"
        return result

    async def scenario(c):
        assert (await c.ask(say("a") | {"stop": ["END"]}, "k")).stop == "END"

    monkeypatch.setattr(Parrot, "complete", stopped)
    monkeypatch.setattr(calls, "current_rules", lambda: 3)
    run(scenario)


@pytest.mark.parametrize("at_once", [1, 2])
def test_finished_calls_never_fill_a_session_and_no_key_gets_a_new_reply(monkeypatch, at_once):
    shrink(monkeypatch, reply_bytes=1 << 20)

    async def scenario(c):
        answers = []
        while len(answers) < 100:
            keys = [f"k{len(answers) + n}" for n in range(at_once)]
            answers += await asyncio.gather(*(c.ask(say("longer"), key) for key in keys))
        assert {len(each.message["content"]) for each in answers} == {40_000}
        again = [await c.ask(say("longer"), f"k{n}") for n in range(100)]
        assert again[-24:] == answers[-24:]
        assert {each.kind for each in again[:70]} == {"ReplyFreed"}
        assert (await c.ask(say("other"), "k0")).kind == "KeyReused"

    run(scenario)


def test_a_session_that_an_earlier_release_filled_recovers(monkeypatch):
    async def scenario(c):
        first = [await c.ask(say("longer"), f"k{n}") for n in range(14)]
        shrink(monkeypatch, reply_bytes=1 << 20)
        assert await c.answer("next", key="new") == "1:next"
        assert await c.ask(say("longer"), "k0") == first[0]

    run(scenario)


def test_a_restart_carries_the_keys_as_one_value(monkeypatch):
    """Each value is checked apart, which is slow for many keys."""
    monkeypatch.setattr(relay, "QUIET_S", 5)

    async def scenario(c):
        await c.answer("a", key="k")
        await asyncio.sleep(2 * relay.QUIET_S + 5)
        await c.answer("wakes")
        shards = [it for host in c.running.hosts.values() for it in host._rt.state.shards.values()]
        (session,) = (each for shard in shards for each in shard.sessions.values())
        assert b'"keys":{}' in session.history.restarts["0"].args

    run(scenario)


def test_a_paused_tenant_gets_a_stored_reply_at_once(monkeypatch):
    async def scenario(c):
        first = await c.ask(say("a"), "k")
        monkeypatch.setattr(HostState, "may_store", lambda *_: False)
        for host in c.running.hosts.values():
            host._rt.handle(TenantsPaused({"default": "full"}))
        assert await c.ask(say("a"), "k", patience_s=1) == first

    run(scenario)


def test_a_reply_that_is_freed_while_its_retry_is_under_way_is_told_as_freed(monkeypatch):
    async def before_any_was_freed(*args, find=relay.RequestRelay._session_of):
        return replace(await find(*args), events_dropped=0)

    async def scenario(c):
        for n in range(100):
            await c.ask(say("longer"), f"k{n}")
        monkeypatch.setattr(relay.RequestRelay, "_session_of", before_any_was_freed)
        assert (await c.ask(say("longer"), "k0")).kind == "ReplyFreed"

    shrink(monkeypatch, reply_bytes=1 << 20)
    run(scenario)
