"""A workflow and unchanged clients, through a replicated cluster on two real servers."""

import asyncio

import agents
import openai
import pytest

from tests.real import app
from tests.real.servers import CONTEXT_TOKENS

CAPITALS = {"France": "Paris", "Italy": "Rome", "Japan": "Tokyo", "Germany": "Berlin"}
FRANCE = {"role": "user", "content": "What is the capital of France?"}
ENDLESS = {"extra_body": {"ignore_eos": True}}

pytestmark = pytest.mark.timeout(1200)


def create(real, *messages, **options):
    options = {"temperature": 0, "max_tokens": 16} | options
    return real.openai.chat.completions.create(model="small", messages=messages, **options)


async def model_calls(session):
    return [call for call in (await session.timeline()).turn.futures if call.kind == "model"]


async def test_a_fan_out_hits_the_cache(real):
    before = sum([await server.prefilled() for server in real.servers])
    session = await real.client.open("survey", {"countries": list(CAPITALS)})
    works = await session.result(list[app.Work])
    assert isinstance((await session.next_event(app.Verdict)).value.good, bool)
    for work, capital in zip(works, CAPITALS.values(), strict=True):
        assert capital in work.answers[0]
    earlier = sum(tokens for work in works for tokens in work.prompt_tokens[:-1])
    assert sum(tokens for work in works for tokens in work.cached_tokens[1:]) >= 0.8 * earlier
    computed = sum([await server.prefilled() for server in real.servers]) - before
    asked = sum(sum(work.prompt_tokens) for work in works)
    print(f"prompts had {asked} tokens, and the engines computed {computed:.0f}")
    assert 0 < computed < 0.65 * asked


async def test_a_workflow_is_told_of_each_limit(real):
    session = await real.client.open("limits", {"context_tokens": CONTEXT_TOKENS})
    outcomes = await session.result(dict[str, str])
    # SGLang refuses a `max_tokens` that cannot fit, and the others cut the reply short of it.
    refuses = real.servers[0].adapter == "sglang"
    assert outcomes == {
        "no room": "ContextTooLong" if refuses else "BadReply",
        "cut as asked": "given",
        "cut by the context": "BadReply",
        "cut value": "BadReply",
        "too long": "ContextTooLong",
        "bad option": "BadRequest",
    }


async def test_unchanged_clients(real):
    first = await create(real, FRANCE)
    assert "Paris" in first.choices[0].message.content
    chat = [
        FRANCE,
        first.choices[0].message.model_dump(),
        {"role": "user", "content": "And of Italy?"},
    ]
    stream = await create(real, *chat, stream=True, stream_options={"include_usage": True})
    *chunks, last = [chunk async for chunk in stream]
    assert "Rome" in "".join(chunk.choices[0].delta.content or "" for chunk in chunks)
    assert last.usage.prompt_tokens_details.cached_tokens >= first.usage.prompt_tokens // 16 * 16

    for stream in (False, True):
        with pytest.raises(openai.BadRequestError) as error:
            await create(real, FRANCE | {"content": "word " * 2 * CONTEXT_TOKENS}, stream=stream)
        assert error.value.code == "context_length_exceeded"

    model = agents.OpenAIChatCompletionsModel("small", real.openai)
    settings = agents.ModelSettings(temperature=0, max_tokens=16)
    guide = agents.Agent(
        name="guide", instructions=app.SYSTEM, model=model, model_settings=settings
    )
    config = agents.RunConfig(tracing_disabled=True)
    run = await agents.Runner.run(guide, "What is the capital of Japan?", run_config=config)
    assert "Tokyo" in run.final_output


@pytest.mark.parametrize("stream", [False, True])
async def test_an_abandoned_call_is_aborted(real, until, stream):
    async def read():
        reply = await create(real, FRANCE, max_tokens=900, stream=stream, **ENDLESS)
        return [chunk async for chunk in reply]

    before = {server: await server.generated() for server in real.servers}
    left = asyncio.create_task(read())
    (server,) = await until(real.busy)
    left.cancel()
    await until(server.is_idle)
    assert await server.generated() - before[server] < 450


async def test_work_leaves_a_server_that_hangs(real, until):
    session = await real.client.open("essays", {"count": 2})
    stuck = (await until(real.busy))[0]
    with stuck.hung():
        assert all(await session.result(list[str]))
        assert stuck.name not in {call.instance for call in await model_calls(session)}


async def test_a_workflow_and_a_keyed_call_survive_an_engine_that_dies(real, until):
    """Where the engine has a process for HTTP, that one lives on for a while."""
    keyed = {"temperature": 1, "max_tokens": 64, "extra_headers": {"Idempotency-Key": "story"}}
    story = asyncio.create_task(create(real, FRANCE, **keyed, **ENDLESS))
    (victim,) = await until(real.busy)
    session = await real.client.open("essays", {"count": 3}, stream=True)

    async def has_both():
        return await victim.requests() > 1

    await until(has_both)
    victim.kill_scheduler()
    assert all(await session.result(list[str]))
    calls = await model_calls(session)
    assert victim.name not in {call.instance for call in calls}
    assert any(call.attempts > 1 for call in calls)
    assert (await story).usage.completion_tokens == 64
    assert await story == await create(real, FRANCE, **keyed, **ENDLESS)
    victim.kill()
