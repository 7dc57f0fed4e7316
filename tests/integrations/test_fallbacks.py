"""A model that has a fallback does not wait long for a server, on a simulated cluster."""

import asyncio

import pydantic_ai
import pytest
from langchain.agents import create_agent
from langchain.agents.middleware import ModelFallbackMiddleware
from langchain_core.language_models import BaseChatModel, FakeListChatModel
from langchain_core.runnables import RunnableLambda, RunnablePassthrough
from pydantic_ai.models.fallback import FallbackModel
from pydantic_ai.models.test import TestModel as Canned

import stoker
from stoker.integrations import langgraph
from stoker.integrations.pydantic_ai import durable, model
from stoker.protocol.outcomes import Retry
from tests.control import test_stalls
from tests.control.test_soundness import fails
from tests.control.test_stalls import on_fleet
from tests.integrations.app import Graph

app = stoker.App("stalls")
desk = pydantic_ai.Agent(
    FallbackModel(model(app.model("model")), Canned(custom_output_text="second"))
)


@app.agent
@durable
async def ask(text: str) -> str:
    return (await desk.run(text)).output


OUTAGES = {
    "down": {"answering": True},
    "500": {"takes": fails("EngineError", Retry.COUNTED)},
    "503": {"refuses": ("Overloaded", "busy", None)},
    "429": {"refuses": ("Overloaded", "busy", 3000)},
}


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("outage", OUTAGES)
def test_a_fallback_is_used_within_seconds_and_only_in_an_outage(monkeypatch, size, outage):
    async def main(fleet):
        assert (await fleet.ask(100))[0] == "ok"
        for server in fleet:
            vars(server).update(OUTAGES[outage])
        await fleet.warnings(after_s=10)
        result, took_s = await fleet.ask()
        assert result == "second" and took_s < 10

    monkeypatch.setattr(test_stalls, "app", app)
    on_fleet(size, main)


@pytest.mark.parametrize(
    ("on", "answer"),
    [((pydantic_ai.ModelHTTPError,), "ok"), (lambda _: False, "ok"), (lambda _: True, "second")],
)
def test_a_call_waits_only_if_its_failure_would_not_lead_to_the_fallback(monkeypatch, on, answer):
    async def main(fleet):
        fleet[0].refuses = "Overloaded", "busy", None
        asking = asyncio.create_task(fleet.ask())
        await asyncio.sleep(20)
        fleet[0].refuses = None
        assert (await asking)[0] == answer

    models = FallbackModel(
        model(app.model("model")), Canned(custom_output_text="second"), fallback_on=on
    )
    monkeypatch.setitem(globals(), "desk", pydantic_ai.Agent(models))
    monkeypatch.setattr(test_stalls, "app", app)
    on_fleet(1, main)


@pytest.mark.parametrize("way", ["with_fallbacks", "streamed", "middleware"])
@pytest.mark.parametrize("has_fallback", [True, False], ids=["first", "last"])
def test_in_langchain_too_only_a_model_that_has_a_fallback_gives_up(monkeypatch, way, has_fallback):
    class Other(FakeListChatModel):
        async def _agenerate(self, messages, **_):
            if not has_fallback:
                raise ConnectionError
            return self._generate(messages)

        _astream, _stream = BaseChatModel._astream, BaseChatModel._stream

    graphs = stoker.App("stalls")
    models = [langgraph.model(graphs.model("model")), Other(responses=["second"])]
    first, last = models if has_fallback else reversed(models)

    @graphs.agent
    @langgraph.durable
    async def ask(text: str) -> str:
        if way == "with_fallbacks":
            return (await first.with_fallbacks([last]).ainvoke(text)).content
        if way == "streamed":
            return "".join([it.content async for it in first.with_fallbacks([last]).astream(text)])
        agent = create_agent(first, middleware=[ModelFallbackMiddleware(last)])
        return (await agent.ainvoke({"messages": [text]}))["messages"][-1].content

    async def main(fleet):
        fleet[0].takes = fails("EngineError", Retry.COUNTED)
        asking = asyncio.create_task(fleet.ask())
        await asyncio.sleep(20)
        fleet[0].recover()
        assert (await asking)[0] == ("second" if has_fallback else "ok")

    monkeypatch.setattr(test_stalls, "app", graphs)
    on_fleet(1, main)


def test_a_runnable_that_has_a_fallback_keeps_its_own_config(play):
    async def read(_, config):
        return [config["metadata"]["region"], config["configurable"]["user"]]

    async def main():
        own = {"metadata": {"region": "eu"}, "configurable": {"user": "ann"}}
        return await RunnableLambda(read).with_config(own).with_fallbacks([Graph.model]).ainvoke("")

    assert play(Graph, main, []).result == ["eu", "ann"]


def test_a_call_waits_once_its_stream_can_no_longer_fall_back(monkeypatch):
    graphs = stoker.App("stalls")
    llm = langgraph.model(graphs.model("model"))

    async def reply(fields):
        return (await llm.ainvoke(fields["text"])).content

    @graphs.agent
    @langgraph.durable
    async def ask(text: str) -> str:
        chain = RunnablePassthrough.assign(reply=reply).with_fallbacks([llm])
        return [chunk async for chunk in chain.astream({"text": text})][-1]["reply"]

    async def main(fleet):
        fleet[0].takes = fails("EngineError", Retry.COUNTED)
        asking = asyncio.create_task(fleet.ask())
        await asyncio.sleep(20)
        fleet[0].recover()
        assert (await asking)[0] == "ok"

    monkeypatch.setattr(test_stalls, "app", graphs)
    on_fleet(1, main)
