"""The example coding agent on a real cluster, with real git and pytest and a scripted model."""

import asyncio
from pathlib import Path

import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from stoker import AsyncClient
from stoker.cluster.configuration import layout
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.workflow.loading import load_app
from tests.sandbox.rig import alive, pids_in, until

AGENT = str(Path(__file__).parents[2] / "examples" / "coding_agent" / "agent.py")

# Once the first patch is in, the first run of the tests says where it is and waits to be killed.
TESTS = """
import os, time
from calc import add, double

def test_add():
    assert add(2, 3) == 5
    if not os.path.exists({gate!r}):
        with open({gate!r}, "w") as file:
            print(os.getpid(), file=file)
        time.sleep(600)

def test_double():
    assert double(4) == 8
"""
CALC = "def add(a, b):\n    return a - b\ndef double(a):\n    return a\n# end\n"
FIX_ADD = (
    "--- a/calc.py\n+++ b/calc.py\n@@ -1,3 +1,3 @@\n"
    " def add(a, b):\n-    return a - b\n+    return a + b\n def double(a):\n"
)
FIX_DOUBLE = (
    "--- a/calc.py\n+++ b/calc.py\n@@ -2,4 +2,4 @@\n"
    "     return a + b\n def double(a):\n-    return a\n+    return add(a, a)\n # end\n"
)
REPLIES = ["I am not sure.", f"Here:\n```diff\n{FIX_ADD}```", f"```diff\n{FIX_DOUBLE}```\nDone."]


@pytest.fixture
async def model_url():
    async def complete(request):
        said = sum(m["role"] == "assistant" for m in (await request.json())["messages"])
        message = {"role": "assistant", "content": REPLIES[said]}
        return web.json_response({"choices": [{"message": message, "finish_reason": "stop"}]})

    async def models(request):
        return web.json_response({"data": [{"id": "coder"}]})

    app = web.Application()
    app.add_routes([web.post("/v1/chat/completions", complete), web.get("/{any:.*}", models)])
    async with TestServer(app) as server:
        yield str(server.make_url("")).rstrip("/")


async def test_it_survives_its_sandbox_being_killed_during_a_test_run(etcd, model_url, tmp_path):
    gate = str(tmp_path / "gate")
    groups = [[InstanceConfig(name=f"box-{n}")] for n in range(2)]
    groups.append([InstanceConfig(name="model", pool="coder", url=model_url, engine="openai")])
    base = ClusterConfig(app=AGENT, data=str(tmp_path / "data"), shards=2)
    config = layout.plan(base, groups, hosts=1, globals=1, members=1)
    files = {"calc.py": CALC, "test_calc.py": TESTS.format(gate=gate)}
    env = {"TMPDIR": str(tmp_path)}
    async with LocalCluster(config, env=env) as cluster, AsyncClient(cluster.urls) as client:
        session = await client.open("fix", {"task": "Make the tests pass.", "files": files})
        (pytest_pid,) = await pids_in(gate)
        lost_folder = Path(psutil.Process(pytest_pid).cwd())
        holder = next(name for name in cluster.nodes if pytest_pid in cluster.pids(name))
        psutil.Process(cluster.children[holder].pid).kill()
        outcome = await asyncio.wait_for(session.result(dict), 120)
        assert not alive(pytest_pid)
        assert (outcome["passed"], outcome["patches"]) == (True, [FIX_ADD, FIX_DOUBLE])
        assert "2 passed" in outcome["log"]
        await until(lambda: set(tmp_path.glob("stoker-*/*/workspace-*")) <= {lost_folder})


async def test_a_restored_folder_has_the_links_and_modes_that_it_had():
    box, restored = (load_app(AGENT).routines["Workspace.apply"].cls() for _ in range(2))
    modes = {"key.pem": 0o400, "shared": 0o666, "script": 0o711}
    for name, mode in modes.items():
        (box._root / name).touch()
        (box._root / name).chmod(mode)
    (box._root / "python").symlink_to("/bin/sh")
    await restored.restore(await box.snapshot())
    assert {name: (restored._root / name).stat().st_mode & 0o777 for name in modes} == modes
    assert (restored._root / "python").readlink() == Path("/bin/sh")


async def test_neither_a_file_name_nor_a_patch_reaches_outside_the_folder():
    box = load_app(AGENT).routines["Workspace.apply"].cls()
    with pytest.raises(ValueError, match="outside the workspace"):
        await box.write({"../escaped": ""})
    report = await box.apply("--- /dev/null\n+++ b/../escaped\n@@ -0,0 +1 @@\n+text\n")
    assert not report.passed
