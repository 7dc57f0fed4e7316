"""Programs that are run alone, on Stoker, and with a replay at each step, and must agree."""

import asyncio
import json
from datetime import datetime
from decimal import Decimal
from typing import Annotated

import agents
import httpx2
import openai
import pydantic_ai
import pytest
from pydantic import AfterValidator, BaseModel
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider

import stoker
from stoker.testing import tool_call
from tests.integrations.app import Pydantic, Sdk
from tests.workflow import driver


class Reason(BaseModel):
    text: str
    urgent: bool = False


def drop(database: Annotated[str, AfterValidator(lambda name: name.lower())] = "production") -> str:
    """Drop a database."""
    return f"dropped {database}"


def plainly(database: str = "production") -> str:
    """Drop a database."""
    return f"dropped {database}"


def pay(cents: Annotated[int, AfterValidator(lambda dollars: dollars * 100)], why: Reason) -> str:
    """Its validator must run once."""
    return f"paid {cents} for {why!r}"


async def with_the_sdk(model, wrap):
    async def policy(context, arguments, call_id):
        return arguments.get("database") == "production"

    agent = agents.Agent("a", model=model, tools=[wrap(needs_approval=policy)])
    result = await agents.Runner.run(agent, "?")
    if held := result.interruptions:
        (state := result.to_state()).approve(held[0])
        result = await agents.Runner.run(agent, state)
    return [len(held), result.final_output]


async def with_pydantic_ai(model, wrap):
    def policy(context, tool, arguments):
        seen.append(repr(sorted(arguments.items())))
        return arguments.get("database") == "production"

    seen, tools = [], pydantic_ai.FunctionToolset([wrap()]).approval_required(policy)
    outputs = [str, pydantic_ai.DeferredToolRequests]
    agent = pydantic_ai.Agent(model, toolsets=[tools], output_type=outputs)
    result = await agent.run("?")
    if held := getattr(result.output, "approvals", ()):
        yes = pydantic_ai.DeferredToolResults(approvals={held[0].tool_call_id: True})
        result = await agent.run(message_history=result.all_messages(), deferred_tool_results=yes)
    return [len(held), result.output, seen]


def calling(name, **arguments):
    """A reply as a server gives it."""
    (call,) = tool_call(name, **arguments)["tool_calls"]
    calls = [call | {"id": "1", "type": "function"}]
    return {"role": "assistant", "tool_calls": calls}


def alone(kind, program, function, call):
    """The program's answer, and what the model last read: the tool's result."""
    replies, prompts = iter([call, {"content": "done"}]), []

    def serve(request):
        prompts.append(json.loads(request.content)["messages"][-1]["content"])
        message = {"role": "assistant", **next(replies)}
        choices = [{"index": 0, "message": message, "finish_reason": "stop"}]
        head = {"id": "1", "created": 1, "model": "coder", "object": "chat.completion"}
        return httpx2.Response(200, json=head | {"choices": choices})

    http = httpx2.AsyncClient(transport=httpx2.MockTransport(serve))
    client = openai.AsyncOpenAI(api_key="unused", base_url="http://mock.invalid", http_client=http)
    if kind is Sdk:
        model, own = agents.OpenAIChatCompletionsModel("coder", client), {"strict_mode": False}
    else:
        model, own = OpenAIChatModel("coder", provider=OpenAIProvider(openai_client=client)), {}
    return asyncio.run(
        program(model, lambda **rest: kind.own_tool(function, **own, **rest))
    ), prompts


@pytest.mark.parametrize(("kind", "program"), [(Sdk, with_the_sdk), (Pydantic, with_pydantic_ai)])
@pytest.mark.parametrize(
    ("function", "arguments"),
    [
        (plainly, {}),
        (plainly, {"database": "test"}),
        (drop, {"database": "Production"}),
        (pay, {"cents": 5, "why": {"text": "tea"}}),
    ],
)
def test_approvals_and_effects(rehearse, monkeypatch, kind, program, function, arguments):
    monkeypatch.setattr(pydantic_ai, "BANNER_ENABLED", False)
    app, ours, call = stoker.App("a"), kind.integration, tool_call(function.__name__, **arguments)
    registered = app.tool(function)

    @app.agent
    @ours.durable
    async def main():
        return await program(kind.model, lambda **options: ours.tool(registered, **options))

    expected = alone(kind, program, function, call)
    for crash in False, True:
        session = rehearse(app, main, models={"coder": [call, "done"]}, crash=crash)
        assert (session.result, [each.text for each in session.requests]) == expected


@pytest.mark.parametrize(("kind", "program"), [(Sdk, with_the_sdk), (Pydantic, with_pydantic_ai)])
def test_an_older_session_asks_for_approval_from_its_first_new_step(monkeypatch, kind, program):
    monkeypatch.setattr(driver.app, "routines", dict(driver.app.routines))
    ours, registered = kind.integration, driver.app.tool(plainly)
    model = ours.model(driver.model)

    @ours.durable
    async def main():
        return [await program(model, lambda **rest: ours.tool(registered, **rest)) for _ in "ab"]

    def give(run, value, replaying):
        assert run.run.ended is None, run.run.ended
        (index,) = run.out
        feed = run.feed
        with monkeypatch.context() as patch:
            patch.setattr(run, "feed", lambda entry: feed(entry, replaying))
            run.answer(index, value, finish_reason="stop")

    call, done = calling("plainly"), {"role": "assistant", "content": "ok"}
    first = driver.Driver(main, rules=4, replaying=True)
    # The earlier release ran the tool unasked. The new one is lost as the second call arrives.
    for value, replaying in zip([call, "dropped", done] * 2, [1, 1, 0, 1, 0, 0], strict=True):
        give(first, value, bool(replaying))
    assert [each[0] for each in first.result] == [0, 1]

    again = driver.Driver(main, rules=4, replaying=True, decided=first.decided)
    for entry in first.journal:
        again.feed(entry, replaying=True)
    assert again.result == first.result


@pytest.mark.parametrize(
    ("hint", "denied", "approved"),
    [
        (Reason, {"text": "a", "urgent": False}, {"text": "a"}),
        (datetime, "2030-01-01T12:00:00Z", "2030-01-01T13:00:00+01:00"),
        (Decimal, "1.0", "1.00"),
        (list[int | bool], [1], [True]),
    ],
)
@pytest.mark.parametrize("step", [1, -1])
def test_a_call_does_not_get_the_equal_arguments_of_a_denied_one(
    rehearse, hint, denied, approved, step
):
    app, ours = stoker.App("a"), Pydantic.integration

    def show(it):
        return repr([it, sorted(getattr(it, "model_fields_set", ()))])

    @app.tool
    def change(it: hint) -> str:
        return show(it)

    @app.agent
    @ours.durable
    async def main():
        tools = [ours.tool(change, requires_approval=True)]
        outputs = [str, pydantic_ai.DeferredToolRequests]
        agent = pydantic_ai.Agent(Pydantic.model, tools=tools, output_type=outputs)
        held = await agent.run("?")
        seen = [await agent.run("?"), held][::step]
        yes = {seen[0].output.approvals[0].tool_call_id: True}
        await agent.run(
            message_history=seen[0].all_messages(),
            deferred_tool_results=pydantic_ai.DeferredToolResults(approvals=yes),
        )
        return await change(approved)

    calls = [tool_call("change", it=denied), tool_call("change", it=approved)][::step]
    session = rehearse(app, main, models={"coder": [*calls, "done"]})
    assert session.result == session.requests[-1].text


def test_a_model_s_refused_request_in_a_sub_agent_is_told_to_the_model():
    model = Sdk.integration.model(driver.model)

    @Sdk.integration.durable
    async def main():
        helper = agents.Agent("b", model=model).as_tool("helper", "Helps.")
        return (
            await agents.Runner.run(agents.Agent("a", model=model, tools=[helper]), "?")
        ).final_output

    run = driver.Driver(main)
    run.answer(0, calling("helper", input="?"), finish_reason="tool_calls")
    run.fail(1, "BadRequest")
    assert b"An error occurred" in bytes(run.out[2].chat.transcript.messages[-1])
    run.say(2, "sorry", finish_reason="stop")
    assert run.result == "sorry"


def test_a_reply_may_hold_what_openai_s_types_do_not_list():
    model = Sdk.integration.model(driver.model)

    @Sdk.integration.durable
    async def main():
        return (await agents.Runner.run(agents.Agent("a", model=model), "?")).final_output

    run, notes = driver.Driver(main), [{"type": "file", "file": {"name": "a.pdf"}}]
    run.answer(0, {"role": "assistant", "content": "x", "annotations": notes}, finish_reason="stop")
    assert run.result == "x"
