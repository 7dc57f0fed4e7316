"""What only one framework has."""

import operator
import select
import socket
from contextlib import suppress
from random import Random
from typing import Annotated, TypedDict
from unittest.mock import Mock

import agents
import langsmith.utils
import openai
import pydantic_ai
import pytest
from agents.tracing.provider import DefaultTraceProvider
from langchain_core.output_parsers import StrOutputParser
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, Send, interrupt
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter
from pydantic_ai.capabilities import Instrumentation

import stoker
from stoker.integrations import openai_agents
from stoker.integrations import pydantic_ai as for_pydantic
from stoker.integrations.scope import ask
from stoker.testing import tool_call
from tests.integrations.app import Graph, Pydantic, Sdk, Verdict, coder, look_up


def test_however_a_history_is_edited_the_model_gets_exactly_that(play):
    async def main():
        rng, histories = Random(1), [[]]
        for number in range(400):
            history = [*rng.choice(histories[-5:])]
            place = rng.randint(0, len(history))
            role = rng.choice(["system", "user", "assistant"])
            edit = [{"role": role, "content": rng.choice("ab")}] * rng.randint(0, 1)
            history[place : place + rng.choice([0, 0, 1, 99])] = edit
            history += [{"role": "user", "content": str(number)}] * rng.randint(not history, 1)
            sent.append(history)
            with suppress(stoker.CallFailed):
                histories.append([*history, (await ask(coder, history, {})).reply.message])

    def model(request):
        return stoker.BadRequest("no") if len(sent) % 7 == 0 else "ab"[len(sent) % 2]

    sent = []
    session = play(Sdk, main, model, crash=False)
    assert [request.messages for request in session.requests] == sent and len(sent) == 400


def test_sdk_hand_offs_nested_agents_guardrails_and_approval(play):
    @agents.input_guardrail
    async def polite(context, agent, text):
        return agents.GuardrailFunctionOutput(None, tripwire_triggered=False)

    helper = agents.Agent("helper", instructions="H", model=Sdk.model).as_tool("help", "Helps.")
    tools = [helper, openai_agents.tool(look_up, needs_approval=True)]
    expert = agents.Agent("expert", instructions="E", model=Sdk.model, tools=tools)
    triage = agents.Agent(
        "triage", instructions="T", model=Sdk.model, handoffs=[expert], input_guardrails=[polite]
    )

    async def main():
        result = await agents.Runner.run(triage, "?")
        state = result.to_state()
        if await stoker.receive(bool):
            state.approve(result.interruptions[0])
        result = await agents.Runner.run(triage, state)
        return [result.last_agent.name, result.final_output]

    script = [tool_call("transfer_to_expert"), tool_call("help", input="x"), "helped"]
    session = play(Sdk, main, [*script, tool_call("look_up", topic="a"), "done"])
    assert "look_up" not in session.calls
    session.send(True)
    assert session.result == ["expert", "done"] and session.calls.count("look_up") == 1
    assert "".join(request.messages[0]["content"] for request in session.requests) == "TEHEE"


def test_the_sdk_traces_nothing(play, monkeypatch):
    async def main():
        return await Sdk(Sdk.model).ask("?")

    provider, processor = DefaultTraceProvider(), Mock()
    provider.set_processors([processor])
    provider.set_disabled(False)
    monkeypatch.setattr("agents.tracing.setup.GLOBAL_TRACE_PROVIDER", provider)
    assert play(Sdk, main, ["done"]).result == "done" and not processor.method_calls


def test_pydantic_ai_native_output_delegation_and_approval_export_no_spans(play):
    provider, exporter = TracerProvider(), InMemorySpanExporter()
    provider.add_span_processor(SimpleSpanProcessor(exporter))
    helper = pydantic_ai.Agent(Pydantic.model)
    agent = pydantic_ai.Agent(
        Pydantic.model,
        output_type=[pydantic_ai.NativeOutput(Verdict), pydantic_ai.DeferredToolRequests],
        tools=[for_pydantic.tool(look_up, requires_approval=True)],
        model_settings={"temperature": 0.5, "extra_body": {"top_k": 3}},
        capabilities=[
            Instrumentation(pydantic_ai.InstrumentationSettings(tracer_provider=provider))
        ],
    )

    @agent.tool
    async def delegate(context: pydantic_ai.RunContext) -> str:
        return (await helper.run("help", usage=context.usage)).output

    async def main():
        result = await agent.run("?")
        approvals = {result.output.approvals[0].tool_call_id: await stoker.receive(bool)}
        answers = pydantic_ai.DeferredToolResults(approvals=approvals)
        history = result.all_messages()
        return (await agent.run(message_history=history, deferred_tool_results=answers)).output.good

    script = [tool_call("delegate"), "helped", tool_call("look_up", topic="a"), {"good": True}]
    session = play(Pydantic, main, script)
    assert "look_up" not in session.calls
    session.send(True)
    assert session.result is True and not exporter.get_finished_spans()
    assert {"temperature": 0.5, "top_k": 3}.items() <= session.requests[0].options.items()


class State(TypedDict):
    notes: Annotated[list[str], operator.add]


def test_a_graph_with_branches_jittered_retries_and_an_interrupt(play):
    async def write(topic):
        return {"notes": [str(await (Graph.model | StrOutputParser()).ainvoke(topic))]}

    async def judge(state):
        verdict = await Graph.model.with_structured_output(Verdict).ainvoke("judge")
        return {"notes": [str(verdict.good)]}

    graph = StateGraph(State)
    graph.add_node(write, retry_policy=RetryPolicy(retry_on=stoker.CallFailed))
    graph.add_sequence([judge, ("confirm", lambda state: {"notes": [interrupt("sure?")]})])
    graph.add_conditional_edges(START, lambda state: [Send("write", topic) for topic in "abc"])
    graph.add_edge("write", "judge")

    async def main():
        compiled, config = graph.compile(InMemorySaver()), {"configurable": {"thread_id": "1"}}
        state = await compiled.ainvoke({"notes": []}, config)
        stoker.emit(state["__interrupt__"][0].value)
        answer = Command(resume=await stoker.receive(str))
        events = [event async for event in compiled.astream_events(answer, config)]
        return events[-1]["data"]["output"]["notes"]

    def model(request):
        if request.text == "judge":
            return tool_call("Verdict", good=True)
        return failures.pop() if failures else request.text.upper()

    failures = [stoker.BadRequest("busy")] * 2
    session = play(Graph, main, model)
    assert session.events == ["sure?"]
    session.send("yes")
    assert session.result == ["A", "B", "C", "True", "yes"]


def test_langgraph_s_functional_api(play):
    @task
    async def write(topic):
        return (await Graph.model.ainvoke(topic)).content

    @entrypoint()
    async def essay(topics):
        return [await each for each in [write(topic) for topic in topics]]

    async def main():
        return await essay.ainvoke(["a", "b"])

    assert play(Graph, main, lambda request: request.text.upper()).result == ["A", "B"]


def test_a_model_that_is_not_stoker_s_parks_the_session_before_it_connects(play):
    async def main():
        return await Sdk(agents.OpenAIChatCompletionsModel("other", client)).ask("?")

    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        client = openai.AsyncOpenAI(base_url=url, api_key="unused")
        with pytest.raises(Exception, match="tried I/O"):
            play(Sdk, main)
        assert not select.select([server], [], [], 0)[0]


def test_langsmith_is_off_though_the_process_has_it_on(play):
    async def main():
        return langsmith.utils.tracing_is_enabled()

    langsmith.configure(enabled=True)
    try:
        assert langsmith.utils.tracing_is_enabled() and play(Graph, main).result is False
    finally:
        langsmith.configure(enabled=None)


def test_the_sdk_s_hosted_tools_are_refused(play):
    async def main():
        return await Sdk(Sdk.model, [agents.WebSearchTool()]).ask("?")

    with pytest.raises(stoker.CallFailed, match="UserError"):
        _ = play(Sdk, main).result
