"""One job, written with each framework."""

import os
import sys
from dataclasses import dataclass
from pathlib import Path

import agents
import mcp
import pydantic
import pydantic_ai
from langchain.agents import create_agent

import stoker
from stoker.integrations import langgraph, openai_agents
from stoker.integrations import pydantic_ai as for_pydantic
from stoker.integrations.mcp import mcp_server


class Verdict(pydantic.BaseModel):
    good: bool


class Sdk:
    integration = openai_agents
    own_tool = staticmethod(agents.function_tool)
    dump = load = list

    def __init__(self, model, tools=(), output=None, instructions="Help."):
        self.history = []
        self.agent = agents.Agent(
            "a", instructions=instructions, model=model, tools=[*tools], output_type=output
        )

    async def ask(self, question, stream=False):
        given = [*self.history, {"role": "user", "content": question}]
        if stream:
            result = agents.Runner.run_streamed(self.agent, given)
            events = [e.data async for e in result.stream_events() if hasattr(e, "data")]
            return "".join(e.delta for e in events if e.type == "response.output_text.delta")
        result = await agents.Runner.run(self.agent, given)
        self.history = result.to_input_list()
        return result.final_output


class Pydantic:
    integration = for_pydantic
    own_tool = pydantic_ai.Tool
    dump, load = for_pydantic.dump_messages, pydantic_ai.ModelMessagesTypeAdapter.validate_json

    def __init__(self, model, tools=(), output=str, instructions="Help."):
        self.history = []
        self.agent = pydantic_ai.Agent(
            model, instructions=instructions, tools=tools, output_type=output
        )

    async def ask(self, question, stream=False):
        if stream:
            async with self.agent.run_stream(question) as result:
                return "".join([text async for text in result.stream_text(delta=True)])
        result = await self.agent.run(question, message_history=self.history)
        self.history = result.all_messages()
        return result.output


class Graph:
    integration = langgraph
    own_tool = staticmethod(lambda function: function)
    dump, load = langgraph.dump_messages, list

    def __init__(self, model, tools=(), output=None, instructions="Help."):
        self.history = []
        self.agent = create_agent(
            model, [*tools], system_prompt=instructions, response_format=output
        )

    async def ask(self, question, stream=False):
        given = {"messages": [*self.history, ("user", question)]}
        if stream:
            pieces = self.agent.astream(given, stream_mode="messages")
            return "".join([each.text async for each, _ in pieces if each.type == "AIMessageChunk"])
        state = await self.agent.ainvoke(given)
        self.history = state["messages"]
        return state.get("structured_response") or self.history[-1].content


FRAMEWORKS = Sdk, Pydantic, Graph

app = stoker.App("frameworks")
coder = app.model("coder")


@dataclass
class Page:
    topic: str


@app.tool
async def look_up(topic: str) -> Page:
    """Read about a topic."""
    if log := os.environ.get("LOOKED_UP"):
        with Path(log).open("a") as file:  # noqa: ASYNC230
            print(topic, file=file)
    if topic == "fail":
        raise KeyError(topic)
    return Page(topic)


def _add(kind):
    kind.model, kind.look_up = kind.integration.model(coder), kind.integration.tool(look_up)

    @app.agent(name=kind.__name__)
    @kind.integration.durable
    async def research(question: str, stream: bool = False) -> str:
        return await kind(kind.model, [kind.look_up]).ask(question, stream)


for _kind in FRAMEWORKS:
    _add(_kind)

NOTES = str(Path(__file__).with_name("mcp_notes.py"))


@mcp_server(app)
def notes(tenant: str, url: str = ""):
    env = {"OWNER": tenant}
    return url or mcp.StdioServerParameters(command=sys.executable, args=[NOTES], env=env)


@app.agent
async def relay(url: str = "") -> None:
    """Each message names a tool of the server, and each event is what came of it."""
    tools = await notes.connect(url=url)
    while order := await stoker.receive(dict):
        try:
            stoker.emit(await tools[order.pop("tool")](**order))
        except stoker.CallFailed as failure:
            stoker.emit(f"{failure.kind}: {failure.message}")
