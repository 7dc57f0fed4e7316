"""Programs that are run alone, on Stoker, and with a replay at each step, and must agree."""

import asyncio
import json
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
