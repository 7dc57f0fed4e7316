"""Frameworks' clocks, sets, traces and histories are the same on each replay."""

import asyncio
from unittest.mock import Mock

import agents
import pytest
from langchain.agents import create_agent
from langchain.agents.middleware import wrap_model_call
from langchain_core.callbacks import get_usage_metadata_callback
from langgraph.cache.memory import InMemoryCache
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint, task
from langgraph.types import CachePolicy, TimeoutPolicy, interrupt
from pydantic_ai.models.fallback import FallbackModel

import stoker
from stoker.integrations import openai_client, replies
from stoker.testing import tool_call
from tests.integrations.app import Graph, Pydantic, Sdk, look_up
from tests.integrations.test_fidelity import THREAD, side_by_side


async def node(state):
    await look_up("a")
    return {"notes": ["a"]}


def test_a_cache_expires_by_the_agent_s_clock(play):
    async def main():
        graph = side_by_side(node, cache_policy=CachePolicy(ttl=600)).compile(cache=InMemoryCache())
        for pause_s in 1, 1000, 0:
            await graph.ainvoke({})
            await asyncio.sleep(pause_s)

    (session := play(Graph, main)).advance(2000)
    assert (session.state, len(session.calls)) == ("done", 2)


def test_an_idle_timeout_replays(play):
    async def main():
        return (
            await side_by_side(node, timeout=TimeoutPolicy(idle_timeout=60)).compile().ainvoke({})
        )

    assert play(Graph, main).result["notes"] == ["a"]


def test_a_set_of_tasks_replays_in_one_order(play):
    @task
    async def one(topic):
        return (await look_up(topic)).topic

    @entrypoint()
    async def many(topics):
        done, _ = await asyncio.wait([*map(one, topics)])
        return "".join(each.result() for each in done)

    async def main():
        return (await look_up(await many.ainvoke("abcdefgh"))).topic

    assert sorted(play(Graph, main).result) == [*"abcdefgh"]


def test_a_subgraph_s_parallel_interrupts_replay_in_one_order(play):
    def asking(question):
        async def ask(state):
            interrupt(question)

        return ask

    async def main():
        graph = side_by_side(side_by_side(*map(asking, "abcdefgh")).compile())
        asked = (await graph.compile(InMemorySaver()).ainvoke({}, THREAD))["__interrupt__"]
        return (await look_up("".join(each.value for each in asked))).topic

    assert sorted(play(Graph, main).result) == [*"abcdefgh"]


def test_a_history_with_a_fallback_can_be_emitted_and_read(play):
    async def main():
        await (agent := Pydantic(FallbackModel(Pydantic.model, Pydantic.model))).ask("?")
        stoker.emit(dumped := Pydantic.dump(agent.history))
        await look_up("a")
        return len(Pydantic.load(dumped))

    assert play(Pydantic, main, [stoker.BadRequest("down"), "done"]).result == 2


@pytest.mark.parametrize(
    ("limits", "settings", "wait_s"),
    [({}, {"timeout": 5}, 5), ({"timeout": 4, "retries": 1}, {}, 8), ({}, {}, 600)],
)
def test_a_fallback_is_used_while_the_first_pool_has_no_server(
    play, monkeypatch, limits, settings, wait_s
):
    async def ask(model, *rest, served=openai_client.ask):
        return await (stoker.receive(str) if model.pool == "down" else served(model, *rest))

    async def main():
        began = stoker.now()
        answer = await Pydantic(FallbackModel(first, Pydantic.model)).ask("?")
        return [answer, round((stoker.now() - began).total_seconds())]

    monkeypatch.setattr(openai_client, "ask", ask)
    first = Pydantic.integration.model(stoker.App("a").model("down", **limits), settings=settings)
    (session := play(Pydantic, main, ["second"])).advance(1000)
    assert session.result == ["second", wait_s]


def test_an_agent_s_own_trace_is_not_exported(play, monkeypatch):
    async def main():
        with agents.trace("workflow"):
            return await Sdk(Sdk.model).ask("?")

    (provider := agents.tracing.provider.DefaultTraceProvider()).set_disabled(False)
    provider.set_processors([collector := Mock()])
    monkeypatch.setattr(agents.tracing.setup, "GLOBAL_TRACE_PROVIDER", provider)
    assert play(Sdk, main, ["done"]).result == "done"
    with agents.trace("outside any agent"):
        assert collector.on_trace_start.call_count == 1


def test_langchain_counts_usage(play):
    async def main():
        with get_usage_metadata_callback() as counted:
            await Graph.model.ainvoke("?")
        return list(counted.usage_metadata)

    assert play(Graph, main, ["a"]).result == ["coder"]


def thinking(thought):
    return {"role": "assistant", "content": "Ready", "reasoning_content": thought}


@pytest.mark.parametrize("kind", [Graph, Pydantic])
def test_replies_with_one_text_keep_their_own_reasoning(play, kind):
    async def main():
        one, other = kind(kind.model), kind(kind.model)
        for each in one, other, one, other:
            await each.ask("?")

    requests = play(kind, main, [thinking("1"), thinking("2"), "a", "b"]).requests
    assert [each.messages[-2].get("reasoning_content") for each in requests[2:]] == ["1", "2"]


def test_reasoning_that_the_agent_removed_is_not_sent(play):
    async def main():
        await (agent := Pydantic(Pydantic.model)).ask("?")
        agent.history[-1].parts = agent.history[-1].parts[1:]
        await agent.ask("?")

    assert "secret" not in str(play(Pydantic, main, [thinking("secret"), "a"]).requests[1].messages)


@wrap_model_call
async def trimmed(request, handler):
    return await handler(request.override(messages=request.messages[-3:]))


@pytest.mark.parametrize("options", [{"middleware": [trimmed]}, {"name": "desk"}])
def test_a_reply_keeps_its_signature_whatever_comes_before_it(play, options):
    async def main():
        agent = create_agent(Graph.model, [Graph.look_up], **options)
        await agent.ainvoke({"messages": ["Hello", ("ai", "Hi"), "?"]})

    signed = tool_call("look_up", topic="a")
    signed["tool_calls"][0]["signature"] = "abc"
    sent = play(Graph, main, [signed, "done"]).requests[1].messages[-2]
    assert sent["tool_calls"] == signed["tool_calls"]


def test_a_hand_written_message_gets_no_other_conversation_s_reasoning(play):
    async def main():
        await Graph.model.ainvoke("Is the payroll done?")
        await Graph.model.ainvoke(["Is my leave booked?", ("ai", "Ready"), "?"])

    assert "secret" not in str(play(Graph, main, [thinking("secret"), "a"]).requests[1].messages)


def test_a_reply_is_not_compared_with_every_other_of_the_same_text(monkeypatch):
    known, history = replies.Replies(), []
    for number in range(100):
        history.append({"role": "user", "content": "Next"})
        known.add(history, len(history), thinking(str(number)))
        history.append(thinking(str(number)))
    for name in "gist", "_reasoning":
        monkeypatch.setattr(replies, name, Mock(wraps=getattr(replies, name)))
    bare = [{"role": each["role"], "content": each["content"]} for each in history]
    assert known.restore(bare, False) == known.restore(history, True) == history
    assert replies.gist.call_count + replies._reasoning.call_count < 2000


def test_a_schema_with_no_title_has_the_same_name_at_each_replay(play):
    async def main():
        schema = {"type": "object", "properties": {"name": {"type": "string"}}}
        await create_agent(Graph.model, response_format=schema).ainvoke({"messages": "Ann"})
        await look_up("a")

    def reply(request):
        return tool_call(request.options["tools"][0]["function"]["name"], name="Ann")

    assert play(Graph, main, reply).state == "done"
