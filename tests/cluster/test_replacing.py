"""A node of instances is replaced in place, on real processes, while its calls run."""

import asyncio
import json
import os
import signal
import socket
import sys
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from msgspec.structs import replace

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.nodes.replacing import check_replaceable, serving_pid
from stoker.config import ClusterConfig, InstanceConfig
from stoker.errors import ConfigError
from tests.sandbox.rig import doomed, until
from tests.workspace.test_objects import Served

NODE = "instances-0"
APP = '''
import asyncio, subprocess
import stoker

app = stoker.App("replaced")
llm = app.model("llm")
RELEASE = "{release}"


def run(script, folder):
    return subprocess.check_output(["sh", "-ec", script], cwd=folder, text=True).strip()


@app.tool
def tool(script: str) -> str:
    return RELEASE + ":" + run(script, "{folder}")


@app.stateful(directory=stoker.Directory(), on_failure="keep")
class Box:
    def __init__(self) -> None:
        self.calls = 0

    def sh(self, script: str) -> str:
        self.calls += 1
        said = run(script, stoker.directory())
        return f"{{RELEASE}} {{self.calls}} {{stoker.step().fence}}:{{said}}"

    def snapshot(self) -> int:
        return self.calls

    def restore(self, saved: int) -> None:
        self.calls = saved


@app.agent
async def driver() -> None:
    """It makes each message's call at once, beside those that still run."""
    boxes = {{"a": Box(), "b": Box()}}
    calls = {{"tool": tool, "ask": llm.ask}} | {{name: it.sh for name, it in boxes.items()}}

    async def report(call):
        try:
            stoker.emit(await call)
        except (stoker.CallFailed, asyncio.CancelledError) as error:
            stoker.emit(getattr(error, "kind", "Cancelled"))

    async with asyncio.TaskGroup() as group:
        while message := await stoker.receive(str):
            name, _, script = message.partition(" ")
            if name == "cancel":
                call.cancel()
            else:
                group.create_task(report(call := calls[name](script)))
'''


class Deployed:
    def __init__(self, folder):
        self.folder = folder
        self.release("first")

    def release(self, name):
        (self.folder / "app.py").write_text(APP.format(release=name, folder=self.folder))

    async def hold(self, call, name, then="echo held"):
        """Start a call that lasts until `let_go`. Returns its shell's process."""
        mark = self.folder / name
        wait = f"until [ -e {mark}.go ]; do sleep 0.02; done"
        await self.sh.send(f"{call} echo $$ >> {mark}; {wait}; {then}")
        await until(lambda: mark.exists() and mark.read_text())
        return int(mark.read_text())

    async def let_go(self, name):
        (self.folder / f"{name}.go").touch()
        result = await self.next()
        assert self.starts(name) == 1
        return result

    def starts(self, name):
        return len((self.folder / name).read_text().split())

    async def next(self):
        return (await asyncio.wait_for(self.session.next_event(), 60)).value

    async def replace(self, release):
        """Returns the process that has been replaced."""
        self.release(release)
        await self.cluster.replace(NODE)
        return self.cluster.replaced[-1][1]


@asynccontextmanager
async def deployed(folder, *models, slots=8):
    it = Deployed(folder)
    base = ClusterConfig(
        app=f"{folder}/app.py", data=f"{folder}/data", directories=str(folder), shards=1
    )
    instances = [InstanceConfig(name="box", slots=slots), *models]
    config = plan(base, [instances], hosts=1, globals=0, members=1)
    async with LocalCluster(config) as it.cluster, stoker.AsyncClient(it.cluster.urls) as client:
        it.session = await client.open("driver")
        it.sh = Served(it.session)
        yield it


@pytest.fixture
async def node(tmp_path, etcd):
    async with deployed(tmp_path) as it:
        yield it


async def test_calls_go_on_in_the_old_process_and_the_next_begin_in_the_new(node):
    """The session has one binding throughout, so no call waits for another object's."""
    server = int((await node.sh("b sleep 600 >/dev/null & echo $!")).partition(":")[2])
    await node.hold("a", "method")
    await node.hold("tool", "tool")
    first = await node.replace("second")
    assert await node.sh("tool echo hi") == "second:hi"
    assert await node.sh("b echo hi") == "second 2 1:hi" and doomed(server)
    await node.hold("b", "later", "echo kept > file")
    second = await node.replace("third")
    assert await node.sh("tool echo hi") == "third:hi"
    await asyncio.sleep(3)  # A host sends a step again if its node twice fails to list it.
    assert await node.let_go("method") == "first 1 1:held"
    assert await node.let_go("tool") == "first:held"
    assert await node.let_go("later") == "second 3 1:"
    assert await node.sh("a true") == "third 2 1:"
    assert await node.sh("b cat file") == "third 4 1:kept"
    await until(lambda: first.exit_code == second.exit_code == 0)
    assert "last process has ended early" not in first.log.read_text()


async def test_what_no_call_has_saved_passes_to_the_new_process(node):
    wait = f"until [ -e {node.folder}/go ]; do sleep 0.02; done"
    await node.sh(f"b ({wait}; echo late > log; touch {node.folder}/done) >/dev/null &")
    await node.hold("a echo cancelled > log;", "method")
    await node.replace("second")
    (node.folder / "go").touch()
    await until((node.folder / "done").exists)
    assert await node.sh("cancel") == "Cancelled"
    assert (await node.sh("a cat log")).endswith(":cancelled")
    assert await node.sh("b cat log") == "second 2 1:late"


async def test_a_stop_waits_for_the_saves_of_the_process_before(node):
    wait = f"until [ -e {node.folder}/go ]; do sleep 0.02; done"
    await node.sh(f"a ({wait}; echo late > log; touch {node.folder}/done) >/dev/null &")
    await node.replace("second")
    (node.folder / "go").touch()
    await until((node.folder / "done").exists)
    await node.cluster.stop(NODE)
    node.cluster.start(NODE)
    assert await node.sh("a cat log") == "second 2 2:late"


async def test_the_old_processes_calls_keep_their_slots(tmp_path, etcd):
    async with deployed(tmp_path, slots=1) as node:
        await node.hold("tool", "tool", "touch over")
        await node.replace("second")
        await node.sh.send("tool ls over")
        await asyncio.sleep(1)
        assert await node.let_go("tool") == "first:"
        assert await node.next() == "second:over"


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
async def test_an_old_process_that_fails_is_dead_before_its_call_starts_again(node, number):
    shell = await node.hold("a", "method")
    old = await node.replace("second")
    os.kill(old.pid, number)
    await until(lambda: node.starts("method") == 2)
    assert doomed(shell) and old.exit_code == -signal.SIGKILL
    (node.folder / "method.go").touch()
    assert await node.next() == "second 1 1:held"


async def test_the_old_process_ends_with_the_new_one(node):
    shell = await node.hold("a", "method")
    old = await node.replace("second")
    node.cluster.children.pop(NODE).kill()
    await until(lambda: old.exit_code == 0)
    assert doomed(shell)


async def test_a_process_that_cannot_serve_leaves_the_old_one_alone(node):
    await node.hold("a", "method")
    (node.folder / "app.py").write_text("import nothing_at_all")
    with pytest.raises(ConfigError, match="nothing_at_all"):
        await node.cluster.replace(NODE)
    node.release("second")
    node.cluster.config = replace(node.cluster.config, lease_grace_s=5)
    with pytest.raises(ConfigError, match="lease_grace_s has changed"):
        await node.cluster.replace(NODE)
    with pytest.raises(ConfigError, match="host-0 is not a node with sandboxes or model servers"):
        await node.cluster.replace("host-0")
    with pytest.raises(ConfigError, match=r"no node called joined.* give its --join options"):
        check_replaceable(node.cluster.config, "joined")
    assert await node.sh("tool true") == "first:"
    assert await node.let_go("method") == "first 1 1:held"


async def test_a_process_that_lacks_the_secret_is_told_nothing(node):
    _, name, secret = json.loads((node.cluster.data / NODE / "process").read_text())
    reader, writer = await asyncio.open_unix_connection(f"\0{name}")
    writer.write(b"0" * len(secret))
    assert await reader.read() == b""
    writer.close()


async def test_a_reply_outlasts_its_process_and_a_reload_tells_systemd(tmp_path, etcd):
    asked, go = [], asyncio.Event()

    async def complete(request):
        if (body := await request.json()).get("max_tokens") != 1:
            asked.append(text := body["messages"][-1]["content"])
            await (go.wait() if text == "long" else asyncio.sleep(0))
        message = {"role": "assistant", "content": body["messages"][-1]["content"]}
        return web.json_response({"choices": [{"message": message, "finish_reason": "stop"}]})

    async def models(request):
        return web.json_response({"data": [{"id": "llm"}]})

    app = web.Application()
    app.add_routes([web.post("/v1/chat/completions", complete), web.get("/v1/models", models)])
    await (runner := web.AppRunner(app, shutdown_timeout=0.1)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    url = f"http://127.0.0.1:{runner.addresses[0][1]}"
    server = InstanceConfig(name="server", pool="llm", url=url, engine="openai")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"\0{tmp_path.name}{os.getpid()}")
        env = os.environ | {"NOTIFY_SOCKET": f"@{tmp_path.name}{os.getpid()}"}
        async with deployed(tmp_path, server) as node:
            await node.sh.send("ask long")
            await until(lambda: asked)
            old, file = node.cluster.children[NODE], str(node.cluster.config_path)
            words = "-m", "stoker", "node", file, NODE, "--replace", "--detach"
            reload = await asyncio.create_subprocess_exec(sys.executable, *words, env=env)
            assert await reload.wait() == 0
            new = serving_pid(node.cluster.config, NODE)
            try:
                assert manager.recv(100, socket.MSG_DONTWAIT) == b"MAINPID=%d" % new
                assert await node.sh("ask short") == "short" and old.exit_code is None
                go.set()
                assert await node.next() == "long" and asked == ["long", "short"]
                await until(lambda: old.exit_code == 0)
            finally:
                os.kill(new, signal.SIGKILL)
    await runner.cleanup()
