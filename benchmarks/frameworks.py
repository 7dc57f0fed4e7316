"""What a framework adds to a round of one model call and one tool call, beside a plain chat.

    python benchmarks/frameworks.py [--cluster] [AGENT ...]

The model and the tool answer at once. Without `--cluster` it times the agent's own CPU, live and
in a replay. With it, it times whole sessions on real processes, with one ledger member.
"""

import argparse
import asyncio
import json
import os
import tempfile
import time

import agents
import pydantic_ai
from aiohttp import web
from aiohttp.test_utils import TestServer
from langchain.agents import create_agent

import stoker
from stoker.cluster.configuration import layout
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.integrations import langgraph, openai_agents
from stoker.integrations import pydantic_ai as for_pydantic
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.testing import tool_call
from stoker.workflow.calls import RunStart

SHAPES = {"short": {"rounds": 10, "size": 200}, "2 MB": {"rounds": 100, "size": 20_000}}
REPEATS = 5

os.environ.update(OPENAI_AGENTS_DISABLE_TRACING="1", LANGSMITH_TRACING="false", DO_NOT_TRACK="1")
app = stoker.App("frameworks")
coder = app.model("coder")


@app.tool
def read(left: int, size: int) -> str:
    """Read a file."""
    return f"{left} {size} ".ljust(size, "x")


@app.agent
async def plain(rounds: int, size: int) -> str:
    chat = coder.chat()
    reply = await chat.reply(f"{rounds} {size}", tools=[read])
    while reply.tool_calls:
        results = [call.result(read(**call.args)) for call in reply.tool_calls]
        reply = await chat.reply(results, tools=[read])
    return reply.content


SDK = agents.Agent("a", model=openai_agents.model(coder), tools=[openai_agents.tool(read)])
PYDANTIC = pydantic_ai.Agent(for_pydantic.model(coder), tools=[for_pydantic.tool(read)], name="a")
GRAPH = create_agent(langgraph.model(coder), [langgraph.tool(read)])


@app.agent
@openai_agents.durable
async def sdk(rounds: int, size: int) -> str:
    return (await agents.Runner.run(SDK, f"{rounds} {size}", max_turns=1000)).final_output


@app.agent
@for_pydantic.durable
async def pydantic(rounds: int, size: int) -> str:
    limits = pydantic_ai.UsageLimits(request_limit=None)
    return (await PYDANTIC.run(f"{rounds} {size}", usage_limits=limits)).output


@app.agent
@langgraph.durable
async def graph(rounds: int, size: int) -> str:
    return (await GRAPH.ainvoke({"messages": [f"{rounds} {size}"]}))["messages"][-1].content


def answer(last: dict, count: int) -> dict:
    left, size = map(int, last["content"][:20].split()[:2])
    done = {"role": "assistant", "content": f"{count} messages"}
    return tool_call("read", left=left - 1, size=size) if left else done


def expected(shape: dict) -> str:
    return f"{2 * shape['rounds'] + 1} messages"


def in_process(name: str, shape: dict) -> tuple[float, float]:
    """The agent's CPU seconds, live and in a replay."""
    start = RunStart("s", "s", "t", "0", name, json.dumps(shape).encode(), 0.0)
    run, journal, began = app.begin(start), [], time.thread_time()
    run.start(replaying=False)
    live_s = time.thread_time() - began
    while run.calls:
        call = run.calls.pop()
        messages = call.chat and call.chat.transcript.messages
        if messages:
            value = answer(json.loads(messages[-1]), len(messages))
        else:
            value = read.function(**json.loads(call.args))
        data = json.dumps(value).encode()
        entry = Entry(
            "0", call.index, call.fingerprint, OutcomeStatus.OK, data, 0.0, finish_reason="stop"
        )
        journal.append(entry)
        began = time.thread_time()
        run.feed(entry, replaying=False)
        live_s += time.thread_time() - began
    again, began = app.begin(start), time.thread_time()
    again.start(replaying=True)
    for entry in journal:
        again.feed(entry, replaying=True)
    assert json.loads(run.ended.value) == json.loads(again.ended.value) == expected(shape)
    return live_s, time.thread_time() - began


def per_round(times_s: list[float], shape: dict) -> str:
    each = sorted(1000 * seconds / shape["rounds"] for seconds in times_s)
    return f"{each[len(each) // 2]:6.2f} ms a round (worst {each[-1]:.2f})"


async def on_a_cluster(names: list[str]) -> None:
    async def serve(request: web.Request) -> web.Response:
        if request.method == "GET":
            return web.json_response({"data": []})
        messages = (await request.json())["messages"]
        choice = {"message": answer(messages[-1], len(messages)), "finish_reason": "stop"}
        return web.json_response({"choices": [choice]})

    async def play(name: str, shape: dict) -> float:
        began = time.monotonic()
        assert await (await client.open(name, shape)).result() == expected(shape)
        return time.monotonic() - began

    engine = web.Application(client_max_size=1 << 25)
    engine.router.add_route("*", "/{path:.*}", serve)
    with tempfile.TemporaryDirectory() as data:
        async with TestServer(engine) as server:
            url = f"http://127.0.0.1:{server.port}"
            model = InstanceConfig(name="m", pool="coder", url=url, engine="openai", slots=64)
            groups = [[InstanceConfig(name="box", slots=8)], [model]]
            base = ClusterConfig(app=__file__, data=data, shards=2)
            config = layout.plan(base, groups, hosts=1, globals=1, members=1)
            async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
                for name in names:
                    print(f"{name:9}first session {await play(name, SHAPES['short']):.2f} s")
                    for title, shape in SHAPES.items():
                        times_s = [await play(name, shape) for _ in range(REPEATS)]
                        print(f"{name:9}{title:6}{per_round(times_s, shape)}")
                    for _ in range(3):
                        crowd = [play(name, SHAPES["short"]) for _ in range(20)]
                        print(f"{name:9}20 at once {max(await asyncio.gather(*crowd)):.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", action="store_true")
    parser.add_argument("names", nargs="*", default=app.agent_names())
    options = parser.parse_args()
    if options.cluster:
        asyncio.run(on_a_cluster(options.names))
    for name in () if options.cluster else options.names:
        print(f"{name:9}first session {in_process(name, SHAPES['short'])[0]:.2f} s")
        for title, shape in SHAPES.items():
            live, replay = zip(*(in_process(name, shape) for _ in range(REPEATS)), strict=True)
            print(
                f"{name:9}{title:6}live {per_round(live, shape)}, replay {per_round(replay, shape)}"
            )
