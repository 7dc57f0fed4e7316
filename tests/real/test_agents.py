"""Agents that use tools, through the gateway: on a real llama.cpp, and the real Codex."""

import os
import shutil
from pathlib import Path

import agents
import anthropic
import openai
import pytest

from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from tests.engines.mock import DONE, delta, mocked, said, streamed
from tests.gateway.clients import by_codex
from tests.gateway.test_apis import calling
from tests.real import app
from tests.real.servers import CONTEXT_TOKENS, KEY, LlamaCpp

pytestmark = [
    pytest.mark.timeout(1200),
    pytest.mark.skipif(
        "llamacpp" not in os.environ.get("STOKER_ENGINES", ""), reason="run `make test-real`"
    ),
]
TASK = {"role": "user", "content": "Look up the capital of Japan."}
ITALY = {"role": "user", "content": "Look up the capital of Italy."}
ROME = {"role": "assistant", "content": "It is Rome."}


class WithTools(LlamaCpp):
    def program(self):
        return [*super().program(), "--chat-template-file", Path(__file__).with_name("tools.jinja")]


def cluster_on(instance, folder):
    return LocalCluster(plan(ClusterConfig(app=app.__file__, data=str(folder)), [[instance]]))


@pytest.fixture
async def url(etcd, tmp_path, until, monkeypatch):
    monkeypatch.setenv("ENGINE_KEY", KEY)
    server = WithTools("llamacpp", "llamacpp", tmp_path)
    server.start()
    try:
        await until(server.is_up)
        async with cluster_on(server.instance(), tmp_path / "data") as cluster:
            yield cluster.urls[0]
    finally:
        server.kill()


async def test_agents_call_a_tool_and_use_its_result(url):
    """With one example before it, the model chooses the tool. Its answer shows that it read it."""
    asked = []

    def capital(country: str) -> str:
        asked.append(country)
        return "Kyoto"

    tool, settings = agents.function_tool(capital), agents.ModelSettings(temperature=0)
    example = [
        {
            "type": "function_call",
            "call_id": "1",
            "name": "capital",
            "arguments": '{"country":"Italy"}',
        },
        {"type": "function_call_output", "call_id": "1", "output": "Rome"},
    ]
    agent = agents.Agent(name="guide", model="small", tools=[tool], model_settings=settings)
    async with openai.AsyncOpenAI(base_url=f"{url}/v1", api_key="none") as client:
        provider = agents.OpenAIProvider(openai_client=client)
        config = agents.RunConfig(model_provider=provider, tracing_disabled=True)
        run = agents.Runner.run_streamed(agent, [ITALY, *example, ROME, TASK], run_config=config)
        assert [event async for event in run.stream_events()]
    assert asked == ["Japan"] and "Kyoto" in run.final_output

    tools = [{"name": "capital", "input_schema": tool.params_json_schema}]
    use = {"type": "tool_use", "id": "1", "name": "capital", "input": {"country": "Italy"}}
    result = {"type": "tool_result", "tool_use_id": "1", "content": "Rome"}
    example = [{"role": "assistant", "content": [use]}, {"role": "user", "content": [result]}]
    chat = {"model": "small", "tools": tools, "messages": [ITALY, *example, ROME, TASK]}
    options = {"max_tokens": 99, "extra_body": {"temperature": 0}}
    async with anthropic.AsyncAnthropic(base_url=url, api_key="none") as claude:
        first = await claude.messages.create(**chat, **options)
        call = first.content[-1]
        result = {"type": "tool_result", "tool_use_id": call.id, "content": capital(**call.input)}
        chat["messages"] += [
            {"role": "assistant", "content": first.content},
            {"role": "user", "content": [result]},
        ]
        async with claude.messages.stream(**chat, **options) as stream:
            last = await stream.get_final_message()
        assert "Kyoto" in last.content[0].text and last.usage.cache_read_input_tokens
        count = await claude.messages.count_tokens(**chat)
        assert count.input_tokens == last.usage.input_tokens + last.usage.cache_read_input_tokens
        assert (await claude.models.retrieve("small")).max_input_tokens == CONTEXT_TOKENS
        begun = [TASK, {"role": "assistant", "content": "The capital of Japan is"}]
        rest = await claude.messages.create(model="small", messages=begun, **options)
        assert rest.content[0].text.startswith(" Tokyo")


async def test_codex_runs_a_command(etcd, tmp_path):
    """Its prompt is longer than the small model's context, so this model is scripted."""
    if not (codex := shutil.which("codex")):
        pytest.skip("put `codex` on PATH")
    (tmp_path / "note").write_text("the word is lantern")
    pieces = calling(0, '{"cmd":', name="exec_command"), calling(0, '"cat note"}')
    first = streamed(delta(reasoning_content="hm"), *pieces, delta("tool_calls"), DONE)
    async with mocked(first, said("It is lantern.")) as mock:
        model = InstanceConfig(
            name="m", pool="small", url=mock.url, engine="openai", stream="trusted"
        )
        async with cluster_on(model, tmp_path / "data") as cluster:
            words = await by_codex(codex, cluster.urls[0], "small", "Read the note.", tmp_path)
    *before, asked, told = mock.chats[1]["messages"]
    assert (words, before) == ("It is lantern.", mock.chats[0]["messages"])
    assert asked["reasoning_content"] == "hm" and "the word is lantern" in told["content"]
