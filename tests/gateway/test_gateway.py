"""Unchanged clients, through real hosts and controllers."""

import asyncio
import json
from random import Random

import agents
import openai
import pytest
from aiohttp import web

from stoker.errors import Refused, Unavailable
from stoker.gateway import agent, bodies, routes, streams, threads
from stoker.gateway.apis.chat import Completions
from stoker.gateway.orders import Failed
from stoker.host.core import proposals as host_session
from stoker.protocol import requests as rq
from stoker.standins.server import FleetSpec, Served, serving
from stoker.standins.spec import ModelSpec
from stoker.standins.text import Conversation, text
from tests.engines.mock import delta, mocked, never, said, streamed

CALL = {"id": "c1", "type": "function", "function": {"name": "add", "arguments": '{"a":2,"b":3}'}}
TOOLS = [{"type": "function", "function": {"name": "add", "description": "TOOL-SCHEMA"}}]


def user(content):
    return {"role": "user", "content": content}


def create(client, *messages, key=None, name=None, **options):
    headers = {"Idempotency-Key": key, "X-Agent-ID": name}
    headers = {header: value for header, value in headers.items() if value}
    options.setdefault("model", "coder")
    messages = list(messages or [user("hello")])
    return client.chat.completions.create(messages=messages, extra_headers=headers, **options)


def expected(messages):
    reference = Conversation()
    for message in messages:
        reference.add(message["content"])
    return reference.reply(24)


def stored(cluster):
    return b"".join(each.value for each in cluster.requests if isinstance(each, rq.Send)).decode()


@pytest.fixture
async def standin():
    spec = ModelSpec(block_tokens=16, time_factor=0.01)
    async with serving(FleetSpec([Served("m", spec=spec)])) as urls:
        yield urls["m"]


async def test_each_message_is_sent_on_once_whichever_host_is_asked(gateway, standin):
    async with gateway(standin, engine="standin", keyed=True) as cluster:
        assert [model.id async for model in cluster.client().models.list()] == ["coder"]
        chat = []
        for turn in range(6):
            chat.append(user(text(turn, 100)))
            reply = await create(cluster.client("s", turn % 2), *chat, tools=TOOLS)
            assert reply.choices[0].message.content == expected(chat)
            chat.append(reply.choices[0].message.model_dump())
    assert reply.usage.prompt_tokens_details.cached_tokens > 600
    assert [stored(cluster).count(message["content"]) for message in chat] == [1, 0] * 6
    assert stored(cluster).count("TOOL-SCHEMA") == 1


@pytest.mark.parametrize("seed", range(3))
async def test_branches_edits_and_restarts_never_change_a_prompt(
    gateway, keyed, standin, monkeypatch, seed
):
    monkeypatch.setattr(threads, "THREADS_MAX", 3)
    monkeypatch.setattr(agent, "HISTORY_CALLS", [25, 6, 1][seed])
    rng, chats = Random(seed), [[]]

    async def talk(cluster):
        chat = [*rng.choice(chats[-6:])]
        if chat and rng.random() < 0.3:
            chat = chat[: rng.randrange(len(chat))]
        if chat and rng.random() < 0.3:
            at = rng.choice([-1, rng.randrange(len(chat))])
            chat[at] = chat[at] | {"content": text(rng.random(), 9)}
        chat.append(user(text(rng.random(), 9)))
        client, name = cluster.client("s", rng.randrange(2)), rng.choice([None, "a", "b"])
        reply = await create(client, *chat, name=name, seed=rng.randrange(3))
        assert reply.choices[0].message.content == expected(chat)
        chats.append([*chat, {"content": expected(chat), "role": "assistant"}])

    async with gateway(standin, keyed=keyed) as cluster:
        made = {host: cluster.client("s", host) for host in (0, 1)}
        cluster.client = lambda _, host: made[host]
        for _ in range(20):
            await asyncio.gather(*(talk(cluster) for _ in range(rng.randint(1, 5))))


async def test_concurrent_streams_each_get_their_own_text(gateway, keyed, standin):
    async def read(client, content):
        usage = {"include_usage": True}
        stream = await create(client, user(content), stream=True, stream_options=usage)
        *chunks, last = [chunk async for chunk in stream]
        assert (last.usage.completion_tokens, chunks[-1].choices[0].finish_reason) == (24, "stop")
        return "".join(chunk.choices[0].delta.content or "" for chunk in chunks)

    async with gateway(standin, keyed=keyed) as cluster:
        client = cluster.client("s")
        texts = await asyncio.gather(*(read(client, f"number {n}") for n in range(8)))
    assert texts == [expected([user(f"number {n}")]) for n in range(8)]


@pytest.mark.parametrize("retry", ["Hello", "Howdy"])
async def test_a_stream_goes_on_after_a_retry_only_if_the_text_agrees(gateway, keyed, retry):
    heard = asyncio.Event()
    answers = streamed(delta(content="Hel"), heard, cut=True), said(retry)
    async with mocked(*answers) as mock, gateway(mock.url, keyed=keyed) as cluster:
        stream = await create(cluster.client("s"), stream=True)
        assert (await anext(stream)).choices[0].delta.content == "Hel"
        heard.set()
        if retry == "Hello":
            assert [chunk.choices[0].delta.content async for chunk in stream] == ["lo", None]
        else:
            with pytest.raises(openai.APIError, match="mid-reply"):
                await anext(stream)


@pytest.mark.parametrize("session", ["s", ""])
async def test_a_key_makes_one_call_and_one_reply(gateway, until, session):
    go = asyncio.Event()

    async def slowly(request):
        await go.wait()
        return await streamed()(request)

    async with mocked(slowly, said("one"), said("two")) as mock, gateway(mock.url) as cluster:
        mock.is_sound = True
        clients = [cluster.client(session, host) for host in (0, 1)]
        lost = asyncio.create_task(create(clients[0], key="k"))
        await until(lambda: mock.chats)
        lost.cancel()
        waiting = asyncio.create_task(create(clients[1], key="k"))
        await until(lambda: stored(cluster).count('"Request"') == 2)
        go.set()
        first, again = await waiting, await create(clients[0], key="k")
        assert (first, first.choices[0].message.content, mock.aborted) == (again, "one", 0)
        stream = await create(clients[1], key="k", stream=True)
        assert (await anext(stream)).choices[0].delta.content == "one"
        with pytest.raises(openai.UnprocessableEntityError):
            await create(clients[0], user("another"), key="k")
        other = await create(cluster.client(session, tenant="bob"), key="k")
        assert other.choices[0].message.content == "two"


async def test_calls_outlive_their_host(gateway, until):
    go = asyncio.Event()

    async def slowly(request):
        await go.wait()
        return web.json_response(said((await request.json())["messages"][-1]["content"]))

    async with mocked(said("first")) as mock, gateway(mock.url, keyed=True) as cluster:
        names = [f"s{n}" for n in range(12)]
        clients = [cluster.client(name, host=1) for name in names]
        await asyncio.gather(*map(create, clients))
        mock.answers = [slowly]
        earlier = user("hello"), {"role": "assistant", "content": "first"}
        calls = [create(c, *earlier, user(name)) for c, name in zip(clients, names, strict=True)]
        replies = asyncio.gather(*calls)
        await until(lambda: len(mock.chats) == 24)
        assert cluster.host.stats().sessions
        await cluster.lose_first_host()
        go.set()
        assert [reply.choices[0].message.content for reply in await replies] == names
    assert len(mock.chats) == 24


async def test_a_full_session_fails_its_requests_at_once(gateway, monkeypatch):
    monkeypatch.setattr(host_session, "SESSION_BYTES_MAX", 15_000)
    monkeypatch.setattr("stoker.host.core.state.GATEWAY_REPLY_BYTES_MAX", 0)
    async with mocked(said("x" * 10_000)) as mock, gateway(mock.url, keyed=True) as cluster:
        assert (await create(cluster.client("s"))).choices[0].message.content == "x" * 10_000
        with pytest.raises(openai.APIStatusError, match="a session may hold 15000") as refusal:
            await create(cluster.client("s"))
        assert refusal.value.status_code == 413


async def test_a_quiet_session_sheds_its_chats_and_keeps_its_keys(gateway, standin, until):
    async with gateway(standin, speed=3000, keyed=True) as cluster:
        client = cluster.client("s")
        first = await create(client, key="k")
        chat = [user("hello"), first.choices[0].message.model_dump(), user("more")]

        async def sent_whole():
            reply = await create(client, *chat)
            assert reply.choices[0].message.content == expected(chat)
            await asyncio.sleep(0.3)
            return chat[1]["content"] in stored(cluster)

        await until(sent_whole)
        assert await create(client, key="k") == first


@pytest.mark.parametrize("session", ["s", ""])
async def test_a_client_that_leaves_aborts_its_call(gateway, until, session):
    async with mocked(never, said()) as mock, gateway(mock.url) as cluster:
        asking = asyncio.create_task(create(cluster.client(session)))
        await until(lambda: mock.chats)
        asking.cancel()
        await until(lambda: mock.aborted)
        assert (await create(cluster.client(session))).choices[0].message.content == "hello"


async def test_the_door_refuses_with_a_ticket_and_an_outage_is_waited_out(gateway, standin):
    troubles = [Refused("full", 7, "ticket"), Unavailable("no majority")]

    def trouble(request):
        if isinstance(request, rq.Open) and troubles:
            raise troubles.pop(0)

    async with gateway(standin, keyed=True) as cluster:
        cluster.trouble = trouble
        with pytest.raises(openai.RateLimitError) as refusal:
            await create(cluster.client("s"))
        assert refusal.value.response.headers["Retry-After"] == "7"
        await create(cluster.client("s"))
    opens = [each.ticket for each in cluster.requests if isinstance(each, rq.Open)]
    assert opens == ["", "ticket", "ticket"]


async def test_bad_requests_are_named_and_harm_nothing(gateway, keyed):
    too_long = (400, {"error": {"message": "This model's maximum context length is 8 tokens"}})
    async with (
        mocked(too_long, too_long, said()) as mock,
        gateway(mock.url, keyed=keyed) as cluster,
    ):
        client = cluster.client("a name with spaces/and slashes")
        for stream in (False, True):
            with pytest.raises(openai.BadRequestError) as error:
                await create(client, stream=stream)
            assert error.value.code == "context_length_exceeded"
        with pytest.raises(openai.NotFoundError, match="coder"):
            await create(client, model="gpt")
        with pytest.raises(openai.BadRequestError, match="role"):
            await create(client, {"role": ["user"], "content": "x"})
        with pytest.raises(openai.BadRequestError, match="`n`"):
            await create(client, n=2)
        with pytest.raises(openai.BadRequestError, match="send `tools`"):
            await create(client, functions=[TOOLS[0]["function"]])
        with pytest.raises(openai.AuthenticationError):
            await create(cluster.client(tenant="nobody"))
        await create(
            client, temperature=0.5, extra_body={"priority": -9, "cache_salt": "x", "rid": "1"}
        )
    assert set(mock.chats[-1]) & {"priority", "cache_salt", "rid", "temperature"} == {"temperature"}


@pytest.mark.parametrize("keyed", [False, True])
async def test_forty_screenshots_are_answered(gateway, keyed):
    shot = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "A" * 1_500_000}}
    messages = [user([shot])] * 40
    async with mocked() as mock, gateway(mock.url, keyed=keyed) as cluster:
        await create(cluster.client("s"), *messages)
        with pytest.raises(openai.APIStatusError, match="limit of 62 MiB"):
            await create(cluster.client("s"), *messages, *messages[:4])
    assert [chat["messages"] for chat in mock.chats] == [messages]


async def test_too_many_messages_are_refused_and_the_session_goes_on(gateway, monkeypatch):
    monkeypatch.setattr(bodies, "MESSAGES_MAX", 3)
    async with mocked() as mock, gateway(mock.url) as cluster:
        with pytest.raises(openai.APIStatusError, match="limit of 3 messages") as error:
            await create(cluster.client("s"), *[user("x")] * 4)
        assert error.value.status_code == 413
        await create(cluster.client("s"), *[user("x")] * 3)
    assert len(mock.chats) == 1


async def test_constraints_on_the_reply_reach_the_engine(gateway):
    constraints = {"guided_choice": ["yes", "no"], "regex": "yes|no", "grammar": 'root ::= "no"'}
    async with mocked() as mock, gateway(mock.url) as cluster:
        await create(cluster.client("s"), extra_body=constraints)
    assert constraints.items() <= mock.chats[0].items()


async def test_one_model_can_be_looked_up(gateway):
    async with mocked() as mock, gateway(mock.url) as cluster:
        assert (await cluster.client().models.retrieve("coder")).id == "coder"
        with pytest.raises(openai.NotFoundError, match="coder"):
            await cluster.client().models.retrieve("gpt")


async def test_a_stream_carries_events_while_the_model_is_silent(gateway, keyed, monkeypatch):
    monkeypatch.setattr(streams, "HEARTBEAT_S", 0.02)
    thought = asyncio.Event()
    answer = streamed(thought, delta("stop", content="yes"))
    async with (
        mocked(answer) as mock,
        gateway(mock.url, keyed=keyed) as cluster,
        asyncio.timeout(60),
    ):
        stream = await create(cluster.client("s"), stream=True)
        assert stream.response.headers["X-Accel-Buffering"] == "no"
        assert [(await anext(stream)).choices[0].delta.content for _ in range(3)] == [None] * 3
        thought.set()
        assert "".join([chunk.choices[0].delta.content or "" async for chunk in stream]) == "yes"


@pytest.mark.parametrize(("kind", "tries"), [("CrashesEngine", 1), ("EngineError", 2)])
async def test_a_client_does_not_repeat_a_request_that_crashes_servers(kind, tries):
    async def refuse(request):
        return routes.error_response(Completions("id", "coder", {}), Failed("id", kind, "why"))

    async with (
        mocked(refuse) as mock,
        openai.AsyncOpenAI(base_url=f"{mock.url}/v1", api_key="any", max_retries=1) as client,
    ):
        with pytest.raises(openai.InternalServerError):
            await create(client)
    assert len(mock.chats) == tries


@pytest.mark.parametrize("streams", [False, True])
async def test_the_agents_sdk_runs_a_tool_loop(gateway, streams):
    @agents.function_tool
    def add(a: int, b: int) -> int:
        return a + b

    answers = said(None, "tool_calls", tool_calls=[CALL]), said("It is 5.")
    async with mocked(*answers) as mock, gateway(mock.url, keyed=True) as cluster:
        model = agents.OpenAIChatCompletionsModel("coder", cluster.client("s"))
        adder = agents.Agent(name="adder", instructions="ADD-THINGS", model=model, tools=[add])
        config = agents.RunConfig(tracing_disabled=True)
        if streams:
            run = agents.Runner.run_streamed(adder, "2 + 3?", run_config=config)
            assert [event async for event in run.stream_events()]
        else:
            run = await agents.Runner.run(adder, "2 + 3?", run_config=config)
    assert run.final_output == "It is 5."
    *_, asked, told = mock.chats[1]["messages"]
    assert (asked["tool_calls"], json.loads(told["content"])) == ([CALL], 5)
    assert stored(cluster).count("ADD-THINGS") == 1
    assert '"a":2' not in stored(cluster).replace("\\", "")


async def test_options_that_only_pad_a_stream_are_ignored(gateway):
    options = {"include_usage": True, "include_obfuscation": True, "continuous_usage_stats": True}
    async with mocked() as mock, gateway(mock.url) as cluster:
        stream = await create(cluster.client(), stream=True, stream_options=options)
        assert [chunk async for chunk in stream][-1].usage
