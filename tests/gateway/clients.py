"""Real clients and frameworks, with their defaults. Each runs one task with one tool, and returns
its last words."""

import asyncio
import json
import os

import agents
import anthropic
import openai
import pydantic_ai
from langchain_openai import ChatOpenAI
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition
from langsmith import tracing_context
from pydantic_ai.models import infer_model
from pydantic_ai.providers.anthropic import AnthropicProvider
from pydantic_ai.providers.openai import OpenAIProvider

KEY = "ann"
CODEX_CONFIG = """
model = "{model}"
model_provider = "stoker"
web_search = "disabled"
approval_policy = "never"
check_for_update_on_startup = false
analytics.enabled = false
feedback.enabled = false
otel.metrics_exporter = "none"
features = {{ plugins = false, apps = false }}

[model_providers.stoker]
name = "Stoker"
base_url = "{url}/v1"
env_key = "STOKER_TOKEN"
"""


def _openai(url):
    return openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=KEY)


async def by_openai(url, model, task, tool, stream):
    schema = agents.function_tool(tool).params_json_schema
    chat = [{"role": "user", "content": task}]
    tools = [{"type": "function", "name": tool.__name__, "parameters": schema}]
    async with _openai(url) as client:
        while True:
            got = await client.responses.create(model=model, input=chat, tools=tools, stream=stream)
            got = [event async for event in got][-1].response if stream else got
            chat += got.output
            if not (call := next((it for it in got.output if it.type == "function_call"), None)):
                return got.output_text
            output = tool(**json.loads(call.arguments))
            chat.append({"type": "function_call_output", "call_id": call.call_id, "output": output})


async def by_anthropic(url, model, task, tool, stream):
    def run():
        with anthropic.Anthropic(base_url=url, api_key=KEY) as client:
            chat, tools = [{"role": "user", "content": task}], [anthropic.beta_tool(tool)]
            runner = client.beta.messages.tool_runner(
                model=model, max_tokens=200, messages=chat, tools=tools, stream=stream
            )
            return runner.until_done().content[-1].text

    return await asyncio.to_thread(run)


async def by_agents_sdk(url, model, task, tool, stream):
    agent = agents.Agent(name="agent", model=model, tools=[agents.function_tool(tool)])
    async with _openai(url) as client:
        provider = agents.OpenAIProvider(openai_client=client)
        config = agents.RunConfig(model_provider=provider, tracing_disabled=True)
        if not stream:
            return (await agents.Runner.run(agent, task, run_config=config)).final_output
        run = agents.Runner.run_streamed(agent, task, run_config=config)
        assert [event async for event in run.stream_events()]
        return run.final_output


async def _pydantic_ai(name, provider, task, tool, stream):
    async def watch(_, events):
        async for _event in events:
            pass

    async with provider.client:
        agent = pydantic_ai.Agent(infer_model(name, lambda _: provider), tools=[tool])
        return (await agent.run(task, event_stream_handler=watch if stream else None)).output


async def by_pydantic_ai(url, model, *rest):
    return await _pydantic_ai(f"openai:{model}", OpenAIProvider(openai_client=_openai(url)), *rest)


async def by_pydantic_ai_as_anthropic(url, model, *rest):
    provider = AnthropicProvider(base_url=url, api_key=KEY)
    return await _pydantic_ai(f"anthropic:{model}", provider, *rest)


async def by_langgraph(url, model, task, tool, stream, **options):
    llm = ChatOpenAI(model=model, base_url=f"{url}/v1", api_key=KEY, streaming=stream, **options)

    async def think(state):
        return {"messages": [await llm.bind_tools([tool]).ainvoke(state["messages"])]}

    graph = StateGraph(MessagesState).add_node(think).add_node("tools", ToolNode([tool]))
    graph.add_edge(START, "think").add_edge("tools", "think")
    graph.add_conditional_edges("think", tools_condition)
    async with llm.root_async_client:
        with tracing_context(enabled=False):
            return (await graph.compile().ainvoke({"messages": [task]}))["messages"][-1].text


async def by_langgraph_as_responses(*args):
    return await by_langgraph(*args, use_responses_api=True)


CLIENTS = [
    by_openai, by_anthropic, by_agents_sdk, by_pydantic_ai, by_pydantic_ai_as_anthropic,
    by_langgraph, by_langgraph_as_responses,
]  # fmt: skip


async def by_codex(program, url, model, task, folder):
    """Its tool is a shell in `folder`."""
    (home := folder / "home").mkdir()
    (home / "config.toml").write_text(CODEX_CONFIG.format(url=url, model=model))
    env = {"PATH": os.environ["PATH"], "HOME": home, "CODEX_HOME": home, "STOKER_TOKEN": KEY}
    codex = await asyncio.create_subprocess_exec(
        *(program, "exec", "--skip-git-repo-check", task),
        cwd=folder,
        env=env,
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
    )
    return (await codex.communicate())[0].decode().strip()
