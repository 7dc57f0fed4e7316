"""Requests that have no idempotency key, on the virtual clock: their caches, and faults."""

import asyncio
import json
from collections import Counter, defaultdict
from contextlib import suppress
from copy import copy
from random import Random
from types import SimpleNamespace

import pytest

from stoker import sim
from stoker.config import InstanceConfig
from stoker.control.owners import ORPHANED_S
from stoker.errors import Refused, Unavailable
from stoker.gateway import agent
from stoker.gateway.bodies import read_request
from stoker.host.core.direct import UNSERVED_S
from stoker.host.core.events import TenantsPaused
from stoker.host.operations.direct_bills import BILL_WAIT_S
from stoker.host.serving import homes
from stoker.protocol import operations as op
from stoker.protocol import requests as rq
from stoker.protocol.direct import DirectCall
from stoker.protocol.outcomes import Retry, failed
from tests.engines.mock import mocked
from tests.gateway.rig import asker
from tests.gateway.test_gateway import user
from tests.host.rig import Parrot


def run(scenario, seed=0):
    """The model repeats its whole prompt, and never ends its reply to `hang`."""
    c = SimpleNamespace(busy=Counter(), chats=[])

    class Model(Parrot):
        async def complete(self, completion):
            words = [json.loads(message)["content"] for message in completion.messages]
            c.chats.append(completion.chat)
            c.busy[words[-1]] += 1
            try:
                await asyncio.sleep({"hang": 1e6, "slow": 20, "long": 100}.get(words[-1], 0))
                result = await super().complete(completion)
                if result.unsound:
                    return result
            finally:
                c.busy[words[-1]] -= 1
            result.value = json.dumps({"role": "assistant", "content": " ".join(words)}).encode()
            result.stop = completion.chat
            return result

    def ask(*words, host=0, tenant="ann", session="", agent=""):
        """The words are the user's and the assistant's in turn."""
        said = [{"role": ("user", "assistant")[n % 2], "content": w} for n, w in enumerate(words)]
        chat = read_request(json.dumps({"model": "model", "messages": said}).encode())
        call = DirectCall(
            tenant, session, agent, "model", chat.messages, b"{}", chat.replies, 0, None
        )
        up = c.cluster.running[f"host-{host}"]
        return asyncio.create_task(up.node.direct.call(call), context=up.process.context.copy())

    async def place(*words, **who):
        """The chat's name at the engine, and that engine."""
        result = await ask(*words, **who)
        await asyncio.sleep(0.05)
        return result.stop, result.timing.instance

    async def main():
        groups = [[InstanceConfig(name=f"m{n}", pool="model", slots=8)] for n in range(4)]
        config = sim.layout("gateway", groups, hosts=3, shards=2)
        c.cluster = sim.SimCluster(config, agent.app, Model, seed, None, sim.Weather(copying=True))
        c.ask, c.place = ask, place
        async with c.cluster, asyncio.timeout(3000):
            await scenario(c)

    sim.run(main())


def test_a_chat_keeps_its_server_through_any_host_with_no_ids():
    async def scenario(c):
        async def talk(name):
            words = ["the same opening", "ok", name]
            return {await c.place(*words, *["ok", "go"] * n, host=n % 3) for n in range(7)}

        places = await asyncio.gather(*(talk(f"task {n}") for n in range(12)))
        assert [len(each) for each in places] == [1] * 12
        assert len({instance for ((_, instance),) in places}) > 1
        assert not c.cluster.counters()["sent_whole"]

    run(scenario)


@pytest.mark.parametrize(
    ("ids", "later", "other_ids", "goes_on"),
    [
        ({}, "a b c", {}, True),
        ({}, "a b c d e f g", {}, True),
        ({}, "a b X d e", {}, False),
        ({"session": "s"}, "a b X d e", {}, True),
        ({"session": "s"}, "X", {}, False),
        ({"session": "s", "agent": "x"}, "X", {}, True),
        ({"session": "s", "agent": "x"}, "X", {"session": "t"}, False),
        ({"session": "s", "agent": "x"}, "a b c d e", {"tenant": "bob"}, False),
    ],
)
def test_which_request_goes_on_with_a_chat(ids, later, other_ids, goes_on):
    async def scenario(c):
        first, _ = await c.place("a", "b", "c", **ids)
        second, _ = await c.place(*later.split(), host=1, **ids | other_ids)
        assert (first == second) == goes_on

    run(scenario)


def test_a_flood_makes_hosts_forget_only_its_own_tenants_chats(monkeypatch):
    monkeypatch.setattr(homes, "HOMES_MAX", 20)

    async def scenario(c):
        quiet, early = await c.place("a"), await c.place("a", tenant="bob")
        for number in range(50):
            await c.ask(f"{number}", tenant="bob")
        assert await c.place("a", "b", "c") == quiet
        assert await c.place("a", "b", "c", tenant="bob") != early

    run(scenario)


@pytest.mark.parametrize("seed", range(4))
def test_every_answer_is_right_while_servers_fail_and_messages_are_lost(seed):
    rng, chats = Random(seed), [()]

    async def talk(c):
        for _ in range(25):
            words = [*rng.choice(chats[-8:])][: 2 * rng.randrange(9)]
            if words and rng.random() < 0.3:
                words[rng.randrange(len(words))] = "edited"
            words.append(f"w{rng.randrange(4)}")
            call = c.ask(*words, host=rng.randrange(3), session="s", agent=rng.choice(["", "a"]))
            with suppress(TimeoutError):
                result = await asyncio.wait_for(call, rng.choice([0.1, None, None, None]))
                assert json.loads(result.value)["content"].split() == words
                chats.append((*words, "ok"))

    async def strike(c):
        for do in ("kill", "isolate", "pause", "mute"):
            await c.cluster.fault(do, "model", [f"instances-{rng.randrange(4)}"], 5)

    async def scenario(c):
        weather = c.cluster.weather
        weather.loss = weather.duplication = weather.reordering = 0.05
        await asyncio.gather(strike(c), *(talk(c) for _ in range(12)))
        await asyncio.sleep(10)
        for name, up in c.cluster.running.items():
            if name.startswith("host"):
                assert not (up.node._rt.state.steps or up.node._rt.state.chats)
            elif name.startswith("instances"):
                assert not up.node.board.held()

    run(scenario, seed)


@pytest.mark.parametrize("returns", [False, True])
def test_the_calls_of_a_dead_host_are_aborted_and_no_others(returns):
    async def scenario(c):
        _lost, kept = c.ask("hang"), c.ask("hang", host=2)
        await asyncio.sleep(2 * ORPHANED_S)
        assert c.busy["hang"] == 2
        c.cluster.kill("host-0")
        if returns:
            c.cluster.start("host-0")
        await asyncio.sleep(ORPHANED_S + 2)
        assert (c.busy["hang"], len(c.chats), kept.cancel()) == (1, 2, True)
        await asyncio.sleep(1)
        assert not c.busy["hang"]

    run(scenario)


def test_a_host_that_was_taken_for_dead_makes_its_calls_again():
    async def scenario(c):
        call = c.ask("slow")
        await asyncio.sleep(1)
        await c.cluster.fault("pause", "host", ["host-0"], ORPHANED_S + 5)
        assert json.loads((await call).value)["content"] == "slow"

    run(scenario)


def test_a_drain_waits_for_a_hosts_calls_and_sends_new_ones_elsewhere():
    async def scenario(c):
        call, operator = c.ask("slow"), c.cluster.sessions()[1]
        while (await operator.ask(rq.Drain("host-0"))).remaining:  # noqa: ASYNC110
            await asyncio.sleep(1)
        assert call.done()
        with pytest.raises(Unavailable):
            await c.ask("a")

    run(scenario)


def test_a_host_that_reaches_no_server_says_so():
    async def scenario(c):
        with c.cluster.faulty("isolate", "host", ["host-0"]):
            result = await asyncio.wait_for(c.ask("a"), UNSERVED_S + 30)
        assert json.loads(result.value)["kind"] == "Unavailable"

    run(scenario)


def test_a_request_waits_a_minute_for_a_sound_server(monkeypatch):
    async def unsound(self, completion):
        result = failed("EngineError", "no engine", Retry.COUNTED)
        result.unsound = True
        return result

    async def scenario(c):
        asking = asyncio.ensure_future(c.ask("a"))
        await asyncio.sleep(UNSERVED_S - 1)
        assert not asking.done()
        assert json.loads((await asyncio.wait_for(asking, 5)).value)["kind"] == "Unavailable"

    monkeypatch.setattr(Parrot, "complete", unsound)
    run(scenario)


def test_nothing_is_stored_so_no_ledger_and_no_space_are_needed():
    async def scenario(c):
        c.cluster.hosts["host-0"]._rt.handle(TenantsPaused({"ann": "full"}))
        with c.cluster.faulty("kill", "ledger", [], count=3):
            for n in range(20):
                await asyncio.sleep(5)
                assert (await asyncio.wait_for(c.ask("a", session=f"{n}"), 1)).finish_reason
        await asyncio.sleep(10)
        assert not (await c.cluster.sessions()[0].ask(rq.ListSessions())).sessions

    run(scenario)


async def billed(c):
    await asyncio.sleep(30)
    return sum(row.steps for row in (await c.cluster.hosts["host-1"].ask(op.ReadUsage(None))).rows)


def test_an_answered_request_is_billed_though_its_host_dies():
    async def scenario(c):
        for n in range(8):
            await asyncio.gather(*(c.ask(f"{n} {each}") for each in range(4)))
        c.cluster.kill("host-0")
        assert await billed(c) == 32

    run(scenario)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_only_the_first_answer_waits_for_a_ledger_that_is_away_and_all_are_billed_later(fault):
    async def scenario(c):
        now, added_s = asyncio.get_running_loop().time, []
        with c.cluster.faulty(fault, "ledger", [], count=3):
            for n in range(40):
                began_s = now()
                timing = (await c.ask("a", "b", f"{n}")).timing
                added_s.append(now() - began_s - timing.service_s)
                await asyncio.sleep(0.7)
        assert max(added_s[1:]) < BILL_WAIT_S / 2 and added_s[0] < 1.5 * BILL_WAIT_S
        assert await billed(c) == 40
        await c.ask("a", "b", "last")
        c.cluster.kill("host-0")
        assert await billed(c) == 41

    run(scenario)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("seed", range(3))
def test_answers_beside_a_lost_ledger_are_billed_once_though_their_host_dies(fault, seed):
    async def scenario(c):
        old_disks, answered = [], 0
        for life in range(2):
            for n in range(seed):
                await c.ask("a", "b", f"sound {life} {n}")
            with c.cluster.faulty(fault, "ledger", [], count=3):
                for n in range(3):
                    await asyncio.sleep(0.4 * seed)
                    await asyncio.gather(*(c.ask("a", "b", f"{life} {n} {k}") for k in range(2)))
                c.cluster.kill("host-0")
            answered += seed + 6
            old_disks.append(copy(c.cluster.outboxes["host-0"]))
            c.cluster.start("host-0")
            assert await billed(c) == answered
        for disk in old_disks:
            c.cluster.kill("host-0")
            c.cluster.outboxes["host-0"] = disk
            c.cluster.start("host-0")
            assert await billed(c) == answered

    run(scenario, seed)


def test_a_shut_door_refuses_only_new_sessions(monkeypatch):
    async def scenario(c):
        await asyncio.gather(c.place("a"), c.place("x", session="s"))
        waited, policy = [], c.cluster.hosts["host-1"]._rt.policy
        monkeypatch.setattr(type(policy), "admit", lambda _, *args: waited.append(args[-2]) or 7.0)
        for _ in range(2):
            with pytest.raises(Refused):
                await c.ask("new", host=1)
            await asyncio.sleep(8)
        assert waited == pytest.approx([0, 8], abs=0.1)
        await asyncio.gather(c.ask("a", "b", "c", host=1), c.ask("y", host=1, session="s"))
        c.cluster.kill("host-2")
        c.cluster.start("host-2")
        await c.ask("a", "b", "c", "d", "e", host=2)
        keyed, reply = asker(c.cluster), {"role": "assistant", "content": "b"}
        assert (await keyed({"messages": [user("a"), reply, user("c")]}, "k")).finish_reason
        with pytest.raises(Refused):
            await keyed({"messages": [user("new")]}, "k", "another")

    run(scenario)


async def test_the_ids_of_real_agents_are_read(gateway, monkeypatch):
    seen, begin = [], homes.Keys.__init__
    monkeypatch.setattr(homes.Keys, "__init__", lambda *args: seen.append(args[1]) or begin(*args))
    async with mocked() as mock, gateway(mock.url) as cluster:
        for headers, body, name in [
            ({"X-Session-ID": "s", "X-Agent-ID": "a"}, {"prompt_cache_key": "k"}, "a"),
            ({"session-id": "s", "thread-id": "a"}, {}, "a"),
            ({"x-claude-code-session-id": "s", "x-claude-code-agent-id": "a"}, {}, "a"),
            ({"x-session-affinity": "s"}, {}, ""),
            ({}, {"promptCacheKey": "s"}, ""),
            ({}, {"metadata": {"user_id": "s"}}, ""),
        ]:
            await cluster.client().chat.completions.create(
                model="coder", messages=[user("a")], extra_headers=headers, extra_body=body
            )
            assert (seen[-1].session, seen[-1].agent) == ("s", name)


def test_a_request_ends_while_its_servers_are_down_and_their_nodes_are_up(monkeypatch):
    async def scenario(c):
        await c.ask("a")
        fleet = c.cluster.hosts["host-0"]._rt.fleet
        # A node that also has a sandbox goes on reporting.
        monkeypatch.setattr(type(fleet.servers["m0"].node), "reports", lambda *_: True)
        monkeypatch.setattr(Parrot, "describe", lambda _: asyncio.sleep(0))
        await asyncio.sleep(10)
        result = await asyncio.wait_for(c.ask("hang"), UNSERVED_S + 30)
        assert json.loads(result.value)["kind"] == "Unavailable"

    run(scenario)


def test_a_long_request_outlasts_the_drain_of_its_server():
    async def scenario(c):
        call = c.ask("long")
        await asyncio.sleep(1)
        for n in range(4):
            await c.cluster.sessions()[1].ask(rq.Drain(f"m{n}"))
        assert json.loads((await call).value).get("content") == "long"

    run(scenario)


@pytest.mark.parametrize("way", ["no replies", "a session for each key", "some keys"])
def test_a_chat_keeps_its_server_whatever_its_keys_and_replies(monkeypatch, way):
    async def note(self, completion, complete=Parrot.complete):
        servers[completion.messages[0]].add(self)
        await asyncio.sleep(0.1)
        return await complete(self, completion)

    async def talk(c, name):
        messages = []
        for turn in range(6):
            messages.append(user(f"{name} {turn}"))
            body = {"model": "model", "messages": messages}
            if way == "no replies" or (way == "some keys" and turn % 2):
                chat = read_request(json.dumps(body).encode())
                call = DirectCall(
                    "default", "", "", "model", chat.messages, b"{}", chat.replies, 0, None
                )
                await c.cluster.hosts["host-0"].direct.call(call)
            else:
                await asker(c.cluster)(body, f"{name}-{turn}", name if way == "some keys" else "")
            messages += [{"role": "assistant", "content": "ok"}] * (way != "no replies")
            await asyncio.sleep(0.3)

    async def scenario(c):
        await asyncio.gather(*(talk(c, f"chat{n}") for n in range(8)))
        assert [len(each) for each in servers.values()] == [1] * 8

    servers = defaultdict(set)
    monkeypatch.setattr(Parrot, "complete", note)
    run(scenario)


def test_parallel_keyed_samples_of_one_prompt_do_not_follow_one_another(monkeypatch):
    async def note(self, completion, complete=Parrot.complete):
        servers[self] += 1
        await asyncio.sleep(2)
        return await complete(self, completion)

    async def sample(c, n):
        await asyncio.sleep(0.05 * n)
        await asker(c.cluster)({"messages": [user("a")]}, f"k{n}", "")

    async def scenario(c):
        await asyncio.gather(*(sample(c, n) for n in range(8)))
        assert max(servers.values()) <= 5

    servers = Counter()
    monkeypatch.setattr(Parrot, "complete", note)
    run(scenario)
