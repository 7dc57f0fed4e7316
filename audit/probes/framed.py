"""One agent in each framework, as its page advises. `AUDIT_WORD` rewords their instructions."""

import os
from typing import Any

import agents
import pydantic_ai
from langchain.agents import create_agent
from langchain_core.messages import SystemMessage, convert_to_openai_messages

import stoker
from audit.steps import Attempt
from stoker.integrations import langgraph, openai_agents
from stoker.integrations import pydantic_ai as pydantic

TURNS_A_LIFE = 4

app = stoker.App("framed")
pool = app.model("mock", retries=9)
SYSTEM = app.prompt("system", f"The word is {os.getenv('AUDIT_WORD')}.")


@app.tool
async def work(label: str, seconds: float) -> str:
    """Gives a new value."""
    attempt = Attempt(label, [])
    await attempt.wait(seconds)
    return attempt.end()


graph = create_agent(
    langgraph.model(pool), [langgraph.tool(work)], system_prompt=SystemMessage(SYSTEM, id="system")
)
runner = agents.Agent(
    "desk", instructions=SYSTEM, model=openai_agents.model(pool), tools=[openai_agents.tool(work)]
)
typed = pydantic_ai.Agent(pydantic.model(pool), instructions=SYSTEM, tools=[pydantic.tool(work)])


@app.agent
@langgraph.durable
async def in_langgraph(history: list[Any]) -> None:
    for _ in range(TURNS_A_LIFE):
        state = await graph.ainvoke({"messages": [*history, await stoker.receive(str)]})
        history = state["messages"]
        stoker.emit(history[-1].content)
    stoker.restart(convert_to_openai_messages(history))


@app.agent
@openai_agents.durable
async def in_openai_agents(history: list[Any]) -> None:
    for _ in range(TURNS_A_LIFE):
        message = {"role": "user", "content": await stoker.receive(str)}
        result = await agents.Runner.run(runner, [*history, message])
        history = result.to_input_list()
        stoker.emit(result.final_output)
    stoker.restart(history)


@app.agent
@pydantic.durable
async def in_pydantic_ai(history: Any) -> None:
    history = pydantic_ai.ModelMessagesTypeAdapter.validate_json(history or "[]")
    for _ in range(TURNS_A_LIFE):
        result = await typed.run(await stoker.receive(str), message_history=history)
        history = result.all_messages()
        stoker.emit(result.output)
    stoker.restart(pydantic.dump_messages(history))
