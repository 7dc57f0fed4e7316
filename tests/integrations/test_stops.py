"""What cannot work on Stoker stops with its cause, and is never taken for a result."""

import asyncio
import copy
import datetime
from contextlib import suppress
from typing import Annotated

import agents
import pydantic_ai
import pytest
from langchain.agents import create_agent
from langchain.agents.middleware import ToolRetryMiddleware
from langchain_core.chat_history import InMemoryChatMessageHistory
from langchain_core.rate_limiters import InMemoryRateLimiter
from langchain_core.runnables import RunnableParallel
from langchain_core.stores import InMemoryStore
from langchain_core.tools import tool as langchain_tool
from langgraph.checkpoint.memory import InMemorySaver
from pydantic import AfterValidator
from pydantic_ai.conversation_store import InMemoryConversationStore

import stoker
from stoker.testing import tool_call
from stoker.workflow.tool_results import NO_RESULT
from tests.integrations.app import FRAMEWORKS, Graph, Sdk, Verdict
from tests.integrations.test_fidelity import THREAD, failing


def test_bad_arguments_are_raised_to_code_that_calls_a_tool(play):
    async def main():
        return await Graph.look_up.ainvoke({"topic": 5})

    with pytest.raises(stoker.CallFailed, match="the argument `topic`"):
        _ = play(Graph, main).result


@pytest.mark.parametrize(
    "way", ["directly", "as_tool", "function_tool", "middleware", "own middleware"]
)
def test_a_refused_result_is_not_told_to_the_model_as_a_failure(rehearse, way):
    app = stoker.App("a")

    @app.tool
    def refund() -> dict:
        return {"arrives": datetime.date(2030, 1, 2)}

    @app.agent
    @Sdk.integration.durable
    async def main():
        async def own() -> dict:
            return await refund()

        if "middleware" in way:
            tools, retrying = [Graph.integration.tool(refund)], ToolRetryMiddleware(initial_delay=0)
            if way == "own middleware":
                tools = [langchain_tool("refund", description="Refund.")(own)]
            await create_agent(Graph.model, tools, middleware=[retrying]).ainvoke({"messages": "?"})
        elif way == "function_tool":
            await Sdk(Sdk.model, [agents.function_tool(own, name_override="refund")]).ask("?")
        else:
            desk = Sdk(Sdk.model, [Sdk.integration.tool(refund)])
            await (Sdk(Sdk.model, [desk.agent.as_tool("desk", "")]) if nested else desk).ask("?")

    nested = way == "as_tool"
    script = [tool_call("desk", input="?")] * nested + [tool_call("refund"), "failed", "failed"]
    with pytest.raises(stoker.CallFailed, match="the result of refund"):
        _ = rehearse(app, main, models={"coder": script}).result


def test_a_tool_s_own_bad_request_is_told_to_the_model(play):
    async def main():
        return await Sdk(Sdk.model, [Sdk.look_up]).ask("?")

    script = [tool_call("look_up", topic="a"), "done"]
    assert play(Sdk, main, script, tools=failing(stoker.BadRequest("no"))).result == "done"


@pytest.mark.parametrize("kind", FRAMEWORKS)
def test_a_model_may_correct_what_a_validator_refuses(rehearse, kind):
    app = stoker.App("a")

    @app.tool
    def count(digits: Annotated[str, AfterValidator(lambda text: str(int(text)))]) -> str:
        return digits

    @app.agent
    @kind.integration.durable
    async def main():
        return await kind(kind.model, [kind.integration.tool(count)]).ask("?")

    script = [tool_call("count", digits="five"), tool_call("count", digits="5"), "done"]
    _, refused, counted = rehearse(app, main, models={"coder": script}).requests
    assert "digits" in refused.text and counted.text == "5"


def cut_short():
    call = tool_call("Verdict")
    call["tool_calls"][0]["function"]["arguments"] = '{"good": tr'
    return call


@pytest.mark.parametrize("schema", [Verdict, Verdict.model_json_schema()])
@pytest.mark.parametrize(
    "reply", [cut_short(), "prose", {"role": "assistant", "content": "", "refusal": "No."}]
)
def test_structured_output_is_whole_or_raises(play, schema, reply):
    async def main():
        return str(await Graph.model.with_structured_output(schema).ainvoke("?"))

    with pytest.raises(stoker.CallFailed, match="no structured output"):
        _ = play(Graph, main, [reply]).result


MEMORIES = {
    InMemoryChatMessageHistory: lambda memory: asyncio.sleep(0, memory.messages),
    InMemoryConversationStore: lambda memory: memory.read_record("1"),
    InMemoryRateLimiter: lambda memory: memory.aacquire(blocking=False),
    InMemorySaver: lambda memory: memory.aget_tuple(THREAD),
    InMemoryStore: lambda memory: memory.amset([("a", "b")]),
    lambda: agents.lazy(str): lambda memory: memory.resolve(),
    lambda: pydantic_ai.ConcurrencyLimiter(9): lambda memory: memory.acquire("a"),
}


@pytest.mark.filterwarnings("ignore:.*InMemoryChatMessageHistory")
@pytest.mark.parametrize("make", MEMORIES)
def test_even_a_plain_agent_may_use_only_a_memory_that_it_made(rehearse, make):
    app, shared = stoker.App("a"), None

    @app.agent
    async def main() -> None:
        await MEMORIES[make](make() if shared is None else shared)

    assert rehearse(app, main).result is None
    shared = make()
    with pytest.raises(Exception, match="did not make the"):
        rehearse(app, main)


@pytest.mark.filterwarnings("ignore:.*InMemoryChatMessageHistory")
def test_an_agent_may_load_and_copy_a_history(play):
    async def main():
        history = InMemoryChatMessageHistory.model_validate({})
        history.add_user_message("a")
        return len(copy.deepcopy(history).messages)

    assert play(Graph, main).result == 1


def test_a_lazy_loader_s_io_parks(play, tmp_path):
    async def main():
        await agents.lazy(lambda: (tmp_path / "effect").write_text("a")).resolve()

    with pytest.raises(Exception, match="tried I/O"):
        play(Sdk, main)
    assert not (tmp_path / "effect").exists()


@pytest.mark.parametrize("way", ["stream", "batch", "own task"])
def test_an_agent_answers_only_for_the_tasks_that_it_made(play, way):
    async def main():
        both = RunnableParallel(a=Graph.model, b=Graph.model)
        with suppress(stoker.CallFailed):
            if way == "own task":
                await asyncio.wait([asyncio.create_task(Graph.model.ainvoke("?"))])
            elif way == "stream":
                _ = [each async for each in both.astream("?")]
            else:
                _ = [each async for each in Graph.model.abatch_as_completed(["?", "?"])]
        await asyncio.sleep(1)

    session = play(Graph, main, [stoker.BadRequest("too long")] * 2)
    session.advance(2)
    assert session.state == ("failed" if way == "own task" else "done")


def test_a_graph_that_was_stopped_in_a_tool_sends_no_call_without_a_result(play):
    async def main():
        @langchain_tool(description="Wait.")
        async def wait() -> str:
            await asyncio.sleep(60)
            return "waited"

        agent = create_agent(Graph.model, [wait], checkpointer=InMemorySaver())
        with suppress(TimeoutError):
            async with asyncio.timeout(10):
                await agent.ainvoke({"messages": "one"}, THREAD)
        await agent.ainvoke({"messages": "two"}, THREAD)

    last = play(Graph, main, [tool_call("wait"), "fine"]).requests[-1].messages
    assert [each["content"] for each in last[-2:]] == [NO_RESULT, "two"]
