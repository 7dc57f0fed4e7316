"""Gateway sessions that are crowded, deleted, or left by their host."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from stoker import sim
from stoker.errors import Conflict
from stoker.gateway import agent, intake
from stoker.gateway.relay import RequestRelay
from stoker.host.core.direct import UNSERVED_S
from stoker.limits import VALUE_BYTES_MAX
from stoker.protocol import requests as rq
from stoker.protocol.outcomes import OK, Result, Timing
from tests.gateway.rig import asker, cluster
from tests.host.rig import Parrot, reach

ID = "chat:default:s"


def say(text):
    return {"messages": [{"role": "user", "content": text}]}


class Delayed:
    """A host at which the requests that `held` picks wait for `go`, as if it were paused."""

    def __init__(self, sessions):
        self._sessions, self.held, self.go, self.waiting = sessions, None, asyncio.Event(), 0

    async def ask(self, request):
        if self.held and self.held(request):
            self.waiting += 1
            await self.go.wait()
        return await self._sessions.ask(request)


def run(scenario):
    """The model never ends its reply to `hang`."""
    calls = Counter()

    class Model(Parrot):
        async def complete(self, completion):
            text = msgspec.json.decode(completion.messages[-1])["content"]
            calls["running"] += 1
            try:
                await asyncio.sleep(1e6 if text == "hang" else 0)
                result = await super().complete(completion)
            finally:
                calls["running"] -= 1
            if size := {"huge": VALUE_BYTES_MAX - 50, "long": 6000, "longer": 40_000}.get(text):
                reply = {"role": "assistant", "content": "x" * size}
                return msgspec.structs.replace(result, value=msgspec.json.encode(reply))
            return result

    async def main():
        async with cluster(Model, slots=64) as running, asyncio.timeout(3000):

            def relay(delayed=None):
                return RequestRelay(delayed or running.sessions()[0], 1.0, 2)

            async def answer(text, ask=asker(running), **options):  # noqa: B008
                return (await ask(say(text), patience_s=30, **options)).message["content"]

            c = SimpleNamespace(running=running, calls=calls, relay=relay, answer=answer)
            c.ask, c.user = asker(running), running.client()
            await answer("hello")
            await scenario(c)

    sim.run(main())


async def hang(c, ask=None, count=1):
    tasks = [asyncio.create_task((ask or c.ask)(say("hang"))) for _ in range(count)]
    await reach(lambda: c.calls["running"] >= count)
    return tasks


def test_a_call_on_a_deleted_session_ends_and_later_ones_are_answered():
    async def scenario(c):
        delayed = Delayed(c.running.sessions()[0])
        delayed.held = lambda request: getattr(request, "wait_s", 0)
        ask = asker(c.running, c.relay(delayed=delayed))
        (old,) = await hang(c, ask)
        await c.user.session(ID).delete()
        assert await c.answer("reopen") == "1:reopen"
        delayed.held = None
        assert await c.answer("new", ask) == "1:new"
        delayed.go.set()
        with pytest.raises(Conflict, match="deleted"):
            await asyncio.wait_for(old, 30)

    run(scenario)


def test_a_retry_does_not_get_the_reply_of_the_next_session():
    async def scenario(c):
        await c.answer("ann", key="k")
        delayed = Delayed(c.running.sessions()[0])
        delayed.held = lambda r: isinstance(r, rq.ReadEvents) and r.after == 1 and not r.wait_s
        retry = asyncio.create_task(asker(c.running, c.relay(delayed=delayed))(say("ann"), "k"))
        await reach(lambda: delayed.waiting)
        await c.user.session(ID).delete()
        assert [await c.answer("bob") for _ in range(2)] == ["1:bob"] * 2
        delayed.go.set()
        with pytest.raises(Conflict, match="deleted"):
            await retry

    run(scenario)


def test_a_burst_waits_for_room_and_so_do_its_aborts(monkeypatch):
    monkeypatch.setattr("stoker.host.serving.service.INBOX_MESSAGES_MAX", 3)

    async def scenario(c):
        assert set(await asyncio.gather(*(c.answer("x") for _ in range(40)))) == {"1:x"}
        for task in await hang(c, count=40):
            task.cancel()
        await reach(lambda: not c.calls["running"])

    run(scenario)


def test_a_call_that_does_not_end_holds_up_no_other(monkeypatch):
    monkeypatch.setattr(agent, "HISTORY_CALLS", 3)

    async def scenario(c):
        (long,) = await hang(c)
        for n in range(60):
            assert await c.answer(str(n)) == f"1:{n}"
        assert not long.done()
        long.cancel()
        await reach(lambda: not c.calls["running"])

    run(scenario)


@pytest.mark.parametrize("crash", [False, True])
def test_a_full_session_reads_aborts_and_then_answers_what_it_held(monkeypatch, crash):
    monkeypatch.setattr(agent, "HISTORY_CALLS", 1.5)
    monkeypatch.setattr(agent, "NOTICES_AT_ONCE", 2)
    monkeypatch.setattr(intake, "STORED_BYTES_MAX", 1)

    async def scenario(c):
        await c.answer("sheds")
        (long,) = await hang(c)
        others = asyncio.gather(*(c.ask(say(str(n))) for n in range(12)))
        await asyncio.sleep(100)
        if crash:
            await c.running.fault("kill", "host", list(c.running.hosts), 0.5)
            await asyncio.sleep(10)
        assert not others.done()
        long.cancel()
        assert [each.message["content"] for each in await others] == [f"1:{n}" for n in range(12)]

    run(scenario)


def shrink(monkeypatch, session_bytes=1 << 20, reply_bytes=0):
    """With no `reply_bytes`, replies have no room of their own, and are never freed."""
    monkeypatch.setattr("stoker.host.core.state.GATEWAY_REPLY_BYTES_MAX", reply_bytes)
    if reply_bytes:
        monkeypatch.setattr("stoker.host.core.replies.GATEWAY_REPLY_BYTES_MAX", reply_bytes)
    monkeypatch.setattr("stoker.host.core.proposals.SESSION_BYTES_MAX", session_bytes)
    monkeypatch.setattr("stoker.host.serving.service.SESSION_BYTES_MAX", session_bytes)
    monkeypatch.setattr(agent, "HISTORY_BYTES", session_bytes // 8)
    monkeypatch.setattr(intake, "STORED_BYTES_MAX", session_bytes * 3 // 4)


def padded(text, n=0):
    return {"messages": [{"role": "system", "content": f"{n:10000}"}, *say(text)["messages"]]}


@pytest.mark.parametrize("long_calls", [0, 1])
def test_requests_leave_room_for_replies_and_aborts(monkeypatch, long_calls):
    shrink(monkeypatch)

    async def scenario(c):
        long = await hang(c, count=long_calls)
        others = asyncio.gather(*(c.ask(padded("x", n)) for n in range(300)))
        await asyncio.sleep(20)
        for task in long:
            task.cancel()
        assert {each.message["content"] for each in await others} == {"2:x"}
        assert await c.answer("next") == "1:next"

    run(scenario)


@pytest.mark.parametrize("ahead", [80, 200], ids=["held by the agent", "not yet stored"])
def test_a_timeout_counts_while_a_request_waits_for_room(monkeypatch, ahead):
    shrink(monkeypatch)

    async def scenario(c):
        (long,) = await hang(c)
        others = asyncio.gather(*(c.ask(padded("x", n)) for n in range(ahead)))
        await asyncio.sleep(10)
        failure = await c.ask(say("hang") | {"timeout": 2}, patience_s=3)
        assert failure and failure.kind == "Timeout"
        long.cancel()
        await others
        await asyncio.sleep(1)
        assert not c.calls["running"]

    run(scenario)


def test_a_session_with_no_room_holds_up_no_long_request_of_another(monkeypatch):
    shrink(monkeypatch)
    monkeypatch.setattr("stoker.gateway.relay.PART_BYTES", 6000)

    async def scenario(c):
        (long,) = await hang(c)
        others = asyncio.gather(*(c.ask(padded("x", n)) for n in range(100)))
        await asyncio.sleep(20)
        assert await c.ask(padded("x"), session="other", patience_s=5)
        long.cancel()
        assert {each.message["content"] for each in await others} == {"2:x"}

    run(scenario)


@pytest.mark.parametrize(("key", "patience_s"), [("", 21), ("k", 21), ("k", 18)])
def test_a_timeout_does_not_start_again_when_a_held_call_begins(monkeypatch, key, patience_s):
    monkeypatch.setattr(intake, "CALLS_MAX", 1)

    async def scenario(c):
        (first,) = await hang(c)
        second = asyncio.create_task(c.ask(say("hang") | {"timeout": 20}, key, "s", patience_s))
        await asyncio.sleep(15)
        first.cancel()
        await asyncio.sleep(6.5)
        assert getattr(await second, "kind", None) == ("Timeout" if patience_s > 20 else None)
        assert not c.calls["running"]

    run(scenario)


def test_calls_past_the_most_at_once_wait_their_turn(monkeypatch):
    monkeypatch.setattr(agent, "HISTORY_CALLS", 5)
    monkeypatch.setattr(intake, "CALLS_MAX", 5)

    async def scenario(c):
        first, *_ = tasks = await hang(c, count=5)
        waiting = asyncio.create_task(c.answer("sixth"))
        await asyncio.sleep(10)
        assert not waiting.done()
        first.cancel()
        assert await waiting == "1:sixth"
        assert not any(task.done() for task in tasks[1:])

    run(scenario)


def test_a_reply_too_large_to_store_fails_alone():
    async def scenario(c):
        assert (await c.ask(say("huge"))).kind == "TooLarge"
        assert await c.answer("next") == "1:next"

    run(scenario)


@pytest.mark.parametrize("size", ["long", "longer"])
def test_a_crowded_session_outlives_more_replies_than_it_has_room_for(monkeypatch, size):
    shrink(monkeypatch)

    async def scenario(c):
        notices = await asyncio.gather(*(c.ask(padded(size, n)) for n in range(80)))
        assert {getattr(each, "kind", "answered") for each in notices} == {"answered", "TooLarge"}
        assert not (await c.user.session(ID).status()).stopped

    run(scenario)


def test_a_half_stored_request_waits_for_room_only_while_a_call_is_under_way(monkeypatch):
    shrink(monkeypatch)
    monkeypatch.setattr("stoker.gateway.relay.PART_BYTES", 500)
    monkeypatch.setattr(intake, "STORED_BYTES_MAX", 1 << 30)

    async def scenario(c):
        (long,) = await hang(c)
        for n in range(100):
            request = asyncio.create_task(c.ask(padded("long", n)))
            if not (await asyncio.wait([request], timeout=20))[0]:
                break
        assert not request.done()
        long.cancel()
        assert (await asyncio.wait_for(request, 5)).message

    run(scenario)


def test_a_timeout_counts_while_the_session_is_looked_for():
    async def scenario(c):
        with c.running.ledgers[0].without([0, 1, 2]):
            failure = await c.ask(say("hang") | {"timeout": 2}, patience_s=3)
        assert failure and failure.kind == "Timeout"
        await asyncio.sleep(10)
        assert not c.calls["running"]

    run(scenario)


def test_a_session_that_fails_under_a_waiting_request_ends_it_at_once(monkeypatch):
    def broken(*_):
        raise RuntimeError

    async def scenario(c):
        (waiting,) = await hang(c)
        monkeypatch.setattr(agent._RequestHandler, "take", broken)
        for request in asyncio.create_task(c.ask(say("next"))), waiting:
            with pytest.raises(Conflict, match="failed"):
                await asyncio.wait_for(request, 2)

    run(scenario)


def test_a_keyed_request_ends_while_there_is_no_server():
    async def scenario(c):
        for node in c.running.config.nodes:
            if node.instances:
                c.running.kill(node.name)
        asking = asyncio.create_task(c.ask(say("a"), "k"))
        await asyncio.sleep(UNSERVED_S - 1)
        assert not asking.done()
        assert (await asyncio.wait_for(asking, UNSERVED_S)).kind == "Unavailable"

    run(scenario)


def test_a_chat_that_is_longer_than_the_usual_history_is_not_stored_at_every_turn(monkeypatch):
    monkeypatch.setattr(agent, "HISTORY_BYTES", 32_000)
    monkeypatch.setattr(agent, "LONG_CHAT_BYTES", 16_000)
    stored, add = [], agent._RequestLines.add
    monkeypatch.setattr(
        agent._RequestLines, "add", lambda *it: stored.append(add(*it)) or stored[-1]
    )

    async def main():
        async with cluster(Brief) as running:
            ask, messages = asker(running), []
            for turn in range(40):
                messages.append({"role": "user", "content": f"{turn:1500}"})
                messages.append((await ask({"messages": messages}, f"k{turn}")).message)

    class Brief(Parrot):
        async def complete(self, completion):
            return Result(
                OK, b'{"role":"assistant","content":"Seen."}', Timing(), finish_reason="stop"
            )

    sim.run(main())
    assert sum(stored) < 3 * 40 * 1500
