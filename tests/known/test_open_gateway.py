"""Open bugs of the gateway."""

import asyncio

import openai
import pytest

from stoker.config import InstanceConfig
from stoker.errors import Refused
from stoker.gateway import calls, relay
from stoker.gateway.orders import Answered
from stoker.host.serving.homes import Homes, Keys
from stoker.protocol import operations as op
from stoker.protocol.direct import DirectCall, Home
from stoker.protocol.transcript import Transcript
from tests.cells.test_one_cluster import chat
from tests.control.test_stalls import Server, on_fleet
from tests.engines.mock import mocked, said
from tests.gateway import conftest
from tests.gateway import test_busy_sessions as keyed
from tests.gateway import test_direct as unkeyed
from tests.gateway.test_gateway import user
from tests.host.rig import Parrot, simulated

gateway = conftest.gateway


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only replies mark earlier requests")
def test_a_conversation_that_leaves_out_replies_keeps_its_server():
    def request(*messages):
        call, transcript = DirectCall("t", "", "", "m", messages, b"{}", [], 0, None), Transcript()
        transcript.extend(list(messages))
        return call, Keys(call, transcript)

    homes, home = Homes(), Home(1, "server", 0.0)
    homes.settle("t", request(b"{}")[1], home)
    assert homes.claim(*request(b"{}", b"{}"))[0] == home


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a session under rules 3 stores its answers as it always did")
def test_an_old_session_reports_a_new_requests_stop_sequence(monkeypatch):
    async def stopped(self, completion, complete=Parrot.complete):
        result = await complete(self, completion)
        result.stop = "END"
        return result

    async def scenario(c):
        assert (await c.ask(keyed.say("a") | {"stop": ["END"]}, "k")).stop == "END"

    monkeypatch.setattr(Parrot, "complete", stopped)
    monkeypatch.setattr(calls, "current_rules", lambda: 3)
    keyed.run(scenario)


@known("an idle session keeps only its last keys")
def test_an_idle_session_keeps_every_key(monkeypatch):
    async def scenario(c):
        first = [await c.ask(keyed.say("a"), f"k{n}") for n in range(4)]
        await asyncio.sleep(2 * relay.QUIET_S + 5)
        assert await c.ask(keyed.say("a"), "k0") == first[0]

    monkeypatch.setattr(calls, "KEYS_MAX", 3)
    keyed.run(scenario)


@known("any reply in a request is taken to show that its chat was admitted")
def test_a_made_up_reply_does_not_pass_admission_control(monkeypatch):
    async def scenario(c):
        monkeypatch.setattr(type(c.cluster.hosts["host-0"]._rt.policy), "admit", lambda *_: 7.0)
        (outcome,) = await asyncio.gather(c.ask("new", "made up", "go"), return_exceptions=True)
        assert isinstance(outcome, Refused)

    unkeyed.run(scenario)


@known("a copy goes on after the original has begun to stream")
def test_a_copy_does_not_end_a_healthy_stream(monkeypatch):
    async def late(self, completion, complete=Server.complete):
        if completion.on_text:
            await asyncio.sleep(25)
            for _ in range(40):
                completion.on_text("x")
                await asyncio.sleep(1)
            ended.append(completion)
        elif completion.chat != "canary":
            await asyncio.sleep(25)
        return await complete(self, completion)

    async def main(fleet):
        await fleet.ask(stream=True)
        assert ended

    ended = []
    monkeypatch.setattr(Server, "complete", late)
    on_fleet(2, main)


@known("an unstreamed reply is shown before the host has judged it")
async def test_a_stream_that_outgrows_a_context_does_not_fail(gateway, until):
    def server(reply, context):
        listed = {"data": [{"id": "coder", "max_model_len": context}]}
        return mocked(reply, pages={"/v1/models": listed})

    async def error_of(client, text):
        stream = await client.chat.completions.create(
            model="coder", messages=[user(text)], stream=True
        )
        try:
            async for _ in stream:
                pass
        except openai.APIError as error:
            return error.message

    cut = said("cut", "length") | {"usage": {"prompt_tokens": 990, "completion_tokens": 10}}
    async with (
        server(cut, 1000) as short,
        server(said("whole"), 8000) as long,
        gateway(short.url, long.url, stream=InstanceConfig(name="m", pool="p").stream) as cluster,
    ):
        await until(lambda: sum(s.up for s in cluster.host._rt.fleet.servers.values()) == 2)
        client = cluster.client()
        assert not any(await asyncio.gather(*(error_of(client, f"{n}") for n in range(16))))


@known("the usage of requests with no key is saved only once a second")
@simulated()
async def test_an_answered_request_is_billed_though_its_host_dies(c):
    for n in range(8):
        await c.hosts["host-0"].direct.call(chat(f"s{n}", "hello", 1))
    c.kill("host-0")
    await asyncio.sleep(30)
    assert sum(row.steps for row in (await c.hosts["host-1"].ask(op.ReadUsage(None))).rows) == 8


@known("every reply stays as an event, even once its key is forgotten")
def test_a_session_of_finished_calls_never_fills(monkeypatch):
    async def scenario(c):
        for n in range(20):
            asking = c.ask(keyed.say("longer"), f"k{n}", patience_s=30)
            (outcome,) = await asyncio.gather(asking, return_exceptions=True)
            assert isinstance(outcome, Answered), (n, outcome)

    monkeypatch.setattr("stoker.host.serving.service.SESSION_BYTES_MAX", 500_000)
    monkeypatch.setattr("stoker.gateway.agent.HISTORY_BYTES", 50_000)
    monkeypatch.setattr(calls, "BUSY_KEYS_MAX", 3)
    keyed.run(scenario)
