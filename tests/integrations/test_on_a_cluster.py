"""The frameworks and an MCP server, on real processes."""

import asyncio
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import psutil
from aiohttp import web

from stoker import AsyncClient, Provisional
from stoker.cluster.configuration import layout
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.integrations.mcp import RECONNECTED, RESTARTED
from stoker.protocol.deltas import Reasoning, ToolDelta
from stoker.testing import tool_call
from tests.engines.mock import DONE, delta, either, mocked, said, streamed

HERE = Path(__file__).parent


def cluster_on(url, folder):
    model = InstanceConfig(
        name="m", pool="coder", url=url, engine="openai", stream="trusted", slots=16
    )
    base = ClusterConfig(app=str(HERE / "app.py"), data=str(folder / "data"), shards=2)
    config = layout.plan(
        base, [[InstanceConfig(name="box", slots=8)], [model]], globals=1, members=1
    )
    return LocalCluster(config, env={"LOOKED_UP": str(folder / "looked-up")})


async def test_each_framework_survives_the_loss_of_all_hosts(etcd, tmp_path):
    """Each model looks three things up, and holds its third reply until the hosts are dead."""
    go_on = asyncio.Event()

    async def model(request):
        messages = (await request.json())["messages"]
        if len(messages) < 2:  # Stoker's own request for a sign of work.
            return web.json_response(said())
        question, results = messages[1]["content"], [m for m in messages if m["role"] == "tool"]
        reply = tool_call("look_up", topic=f"{question}-{len(results)}")
        if len(results) == 3:
            reply = {"content": "".join(each["content"] for each in results)}
        pieces = [delta(reasoning="hm"), delta(**reply)]
        if len(results) == 2:
            pieces.append(go_on)
        return await either(streamed(*pieces, delta("stop"), DONE), said(**reply))(request)

    async def heard_while_held(session):
        heard = []
        async for piece in session.stream():
            assert isinstance(piece, Provisional)
            heard = [*heard[: piece.offset], piece.delta]
            if piece.tool_call and piece.tool_call.arguments.endswith('-2"}'):
                return [type(each) for each in heard]

    async with (
        mocked(model) as mock,
        cluster_on(mock.url, tmp_path) as cluster,
        AsyncClient(cluster.urls) as client,
    ):
        sessions = {}
        for name in "Sdk", "Pydantic", "Graph":
            for stream in False, True:
                args = {"question": f"{name}{stream}", "stream": stream}
                sessions[args["question"]] = await client.open(name, args, stream=True)
        for heard in await asyncio.gather(*map(heard_while_held, sessions.values())):
            assert heard == [Reasoning, ToolDelta]
        for host in "host-0", "host-1":
            cluster.kill(host)
        go_on.set()
        cluster.start()
        await cluster.wait_ready()
        for question, session in sessions.items():
            page = '{"topic":"%s"}' if "Pydantic" in question else "Page(topic='%s')"
            pages = "".join(page % f"{question}-{n}" for n in range(3))
            assert await session.result() == pages

    topics = sorted(f"{question}-{n}" for question in sessions for n in range(3))
    assert sorted((tmp_path / "looked-up").read_text().split()) == topics
    assert sum(len(chat["messages"]) > 1 for chat in mock.chats) == 4 * len(sessions)


async def test_an_mcp_server_is_one_session_s_and_comes_back_after_it_dies(etcd, tmp_path, until):
    async def use(session, tool, **arguments):
        await session.send({"tool": tool, **arguments})
        return (await session.next_event()).value

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    def serve_http():
        command = [sys.executable, HERE / "mcp_notes.py", str(port)]
        servers.callback(servers.enter_context(subprocess.Popen(command)).kill)
        return until(is_listening)

    port = layout.free_port()
    with ExitStack() as servers:
        async with (
            mocked() as mock,
            cluster_on(mock.url, tmp_path) as cluster,
            AsyncClient(cluster.urls) as client,
        ):
            one, other = await client.open("relay"), await client.open("relay")
            assert await use(one, "note", text="a") == "default a"
            assert (await use(one, "note", text="")).startswith("Error: ")
            assert await use(other, "note", text="x") == "default x"
            assert await use(one, "note", text="b") == "default a b"
            failure = await use(one, "die")
            assert failure.startswith("McpServerLost") and "out of cheese" not in failure
            await until(
                lambda: any("out of cheese" in log.read_text() for log in tmp_path.rglob("*.log"))
            )
            assert await use(one, "note", text="c") == RESTARTED + "default c"
            assert await use(other, "note", text="y") == "default x y"
            pid, image = (await use(one, "picture")).splitlines()
            assert image == "[not shown: image/png]"
            await use(one, "save_at_the_end", path=str(saved := tmp_path / "saved"))
            await one.send({})
            await until(lambda: not psutil.pid_exists(int(pid)))
            assert saved.read_text() == "default c"

            await serve_http()
            remote = await client.open("relay", {"url": f"http://127.0.0.1:{port}/mcp"})
            assert await use(remote, "note", text="a") == " a"
            assert (await use(remote, "die")).startswith("McpServerLost")
            assert "onnect" in await use(remote, "note", text="b")
            await serve_http()
            assert await use(remote, "note", text="c") == RECONNECTED + " c"
