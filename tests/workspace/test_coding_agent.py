"""The example assistant, with real git, pytest and bubblewrap, and a scripted model."""

import asyncio
import json
import os
import runpy
import shutil
import subprocess
import uuid
from pathlib import Path

import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

import stoker
from stoker.cluster.configuration import layout
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from tests.needs import require_bubblewrap
from tests.sandbox.rig import alive

AGENT = str(Path(__file__).parents[2] / "examples" / "coding_agent" / "agent.py")
SERVER = f"sleep 600.{uuid.uuid4().int}"
FILES = {
    "calc.py": "def add(a, b):\n    return a - b\n",
    "test_calc.py": (
        "import time, calc\n"
        "def test_add(capsys):\n"
        "    with capsys.disabled():\n"
        "        print('under way')\n"
        "    time.sleep(2)\n"
        "    assert calc.add(2, 3) == 5\n"
    ),
}
MAKE = (
    "mkdir made; (for n in {1..200}; do echo $n >> made/$n; done); chmod 711 made/1; ln -s 1 made/0"
)
TASKS = {
    "fix": [
        ("shell", {"command": MAKE}),
        ("edit", {"path": "calc.py", "old": "missing", "new": ""}),
        ("edit", {"path": "calc.py", "old": "a - b", "new": "a + b"}),
        ("test", {}),
    ],
    "document": [
        ("write", {"path": "docs/add.md", "text": "It adds.\n"}),
        ("shell", {"command": "rm calc.py"}),
        ("fly", {}),
        ("search", {"pattern": "It adds"}),
    ],
    "serve": [
        ("shell", {"command": f"cd docs; PORT=8000; {SERVER} &"}),
        ("shell", {"command": "touch half; echo building; sleep 600; touch whole"}),
    ],
    "look": [("shell", {"command": "cd docs; echo $PORT; ls; jobs -rp | wc -l"})],
    "count": [("shell", {"command": "git log --oneline | wc -l; cat made/* | wc -l; ls docs"})],
}
FIRST, LAST = '"""Stated limits', "SILENCE_S = "
TASKS["top"] = [("edit", {"path": "limits.py", "old": FIRST, "new": f"# top\n{FIRST}"})]
TASKS["end"] = [("edit", {"path": "limits.py", "old": LAST, "new": f"# end\n{LAST}"})]
TASKS["clash"] = [("edit", {"path": "limits.py", "old": FIRST, "new": f"# clash\n{FIRST}"})]
TASKS["recount"] = [("shell", TASKS["count"][0][1] | {"allow_new_shell": True})]


def reply_to(messages, options):
    """A request names its tasks. A developer reports its last tool's result."""
    said = [each["content"] for each in messages if each["role"] in ("user", "tool")]
    if "You are a developer" in messages[0]["content"]:
        for name, args in TASKS[said[0]][len(said) - 1 :]:
            function = {"name": name, "arguments": json.dumps(args)}
            return {
                "tool_calls": [{"id": f"c{len(said)}", "type": "function", "function": function}]
            }
        return {"content": said[-1]}
    tasks = [each for each in said if each.startswith("Please ")][-1].split()[1:]
    if "response_format" in options:
        return {"content": json.dumps({"tasks": tasks})}
    return {"content": said[-2 - len(tasks)] if said[-1].startswith("Sum up") else "I see."}


@pytest.fixture(autouse=True)
def project(tmp_path, monkeypatch):
    require_bubblewrap()
    (folder := tmp_path / "project").mkdir()
    for name, text in FILES.items():
        (folder / name).write_text(text)
    begin = "git init -q && git add . && git -c user.name=A -c user.email=a@b commit -qm Begin"
    subprocess.run(begin, shell=True, cwd=folder, check=True)
    monkeypatch.setenv("PROJECT", str(folder))


@pytest.fixture
async def model_url():
    async def complete(request):
        body = await request.json()
        message = {"role": "assistant", **reply_to(body["messages"], body)}
        reason = "tool_calls" if "tool_calls" in message else "stop"
        return web.json_response({"choices": [{"message": message, "finish_reason": reason}]})

    async def models(request):
        return web.json_response({"data": [{"id": "coder"}]})

    app = web.Application()
    app.add_routes([web.post("/v1/chat/completions", complete), web.get("/{any:.*}", models)])
    async with TestServer(app) as server:
        yield str(server.make_url("")).rstrip("/")


async def follow(session, key="", text=""):
    """Until an event has `key` or a tool shows `text`. It allows every command but `rm`."""
    async for item in session.stream():
        if isinstance(item, stoker.Provisional):
            if text and item.tool and text in item.text:
                return item
        elif key in item.value:
            return item
        elif isinstance(item, stoker.Question):
            await session.answer(item, not item.value["run"].startswith("rm "))


def holder(cluster):
    """The node on which the workspace's processes run, and those processes."""
    for name in cluster.nodes:
        for process in psutil.Process(cluster.children[name].pid).children(recursive=True):
            if process.name() == "bwrap":
                return name, [each.pid for each in process.children(recursive=True)]


async def test_it_keeps_every_file_through_kills_and_a_stop(etcd, model_url, tmp_path):
    groups = [[InstanceConfig(name=f"box-{n}")] for n in range(2)]
    groups.append([InstanceConfig(name="model", pool="coder", url=model_url, engine="openai")])
    base = ClusterConfig(app=AGENT, data=str(tmp_path / "data"), shards=1)
    config = layout.plan(base, groups, hosts=2, globals=1, members=1)
    async with (
        LocalCluster(config) as cluster,
        stoker.AsyncClient(cluster.urls) as client,
        asyncio.timeout(240),
    ):
        session = await client.open("assistant", {"request": "Please fix document"}, stream=True)
        owner = next(host.name for host in (await client.stats()).hosts if host.shards)
        piece = await follow(session, text="under way")
        assert (piece.label, piece.tool) == ("dev-1", "Repo.test")
        sandbox, pids = holder(cluster)
        for name in (owner, sandbox):
            os.kill(cluster.children[name].pid, 9)
        again = await follow(session, text="under way")
        assert again.future == piece.future and not any(map(alive, pids))
        cluster.start()

        question = await follow(session, "commit")
        diff = question.value["diff"]
        assert question.value["tests_pass"] and "1 passed" in question.value["commit"]
        assert all(f"+++ b/made/{n}\n@@ -0,0 +1 @@\n+{n}\n" in diff for n in range(1, 201))
        assert all(each in diff for each in ("+It adds.", "+    return a + b", "100755", "120000"))
        await session.answer(question, True)
        assert (await follow(session, "answer")).value["answer"].startswith("Committed")

        await session.send("Please serve")
        await follow(session, text="building")
        await session.send("stop")
        assert (await follow(session, "stopped")).value == {"stopped": "?? docs/half\n"}
        await session.send("Please look")
        report = json.loads((await follow(session, "commit")).value["commit"])
        assert (report["text"], report["restarted"]) == ("8000\nadd.md\nhalf\n1\n", False)

        await cluster.wait_ready()
        cluster.kill(holder(cluster)[0])
        await session.send("Please count")
        report = json.loads((await follow(session, "commit")).value["commit"])
        assert "not run" in report["text"] and report["restarted"]  # It was in `docs`.
        await session.send("Please recount")
        report = json.loads((await follow(session, "commit")).value["commit"])
        assert (report["text"], report["restarted"]) == ("2\n201\nadd.md\nhalf\n", False)
        assert len(await session.questions()) == 1


async def test_it_forks_merges_and_undoes_on_a_real_repository(model_url, tmp_path, monkeypatch):
    source = shutil.copytree(Path(stoker.__file__).parent, tmp_path / "stoker")
    (source / ".gitignore").write_text("__pycache__\n.pytest_cache\n")
    begin = "git init -q && git add . && git -c user.name=A -c user.email=a@b commit -qm Begin"
    await asyncio.to_thread(subprocess.run, begin, shell=True, cwd=source, check=True)
    monkeypatch.setenv("PROJECT", str(source))
    model = InstanceConfig(name="model", pool="coder", url=model_url, engine="openai")
    base = ClusterConfig(app=AGENT, data=str(tmp_path / "data"), shards=1)
    config = layout.plan(base, [[InstanceConfig(name="box"), model]], hosts=1, globals=1, ledgers=0)
    original = (source / "limits.py").read_text()
    async with (
        LocalCluster(config) as cluster,
        stoker.AsyncClient(cluster.urls) as client,
        asyncio.timeout(240),
    ):
        await (origin := await client.open("template", id="web", keep=True)).result()
        args = {"request": "Please top clash end", "template": "web"}
        session = await client.open("assistant", args)

        async def read(name, path="limits.py"):
            return (await session.files(name).read(path)).decode()

        question = await follow(session, "commit")
        await origin.delete()
        assert await read("main") == "# top\n" + original.replace(LAST, f"# end\n{LAST}")
        assert await read("dev-2") == "# clash\n" + original
        changes = [it for it in question.value["diff"].splitlines() if it[:2] in ("+#", "-#", "+<")]
        assert changes == ["+# top", "+# end"]
        await session.answer(question, True)
        assert (await follow(session, "answer")).value["answer"].startswith("Committed")
        assert len((await read("main", ".git/logs/HEAD")).splitlines()) == 2
        await session.send("undo")
        assert (await follow(session, "answer")).value["answer"] == "Undone."
        assert await read("main") == original
        assert len((await read("main", ".git/logs/HEAD")).splitlines()) == 1
        assert len(await session.checkpoints()) == 7, "no bundle is left"


def test_it_can_be_rehearsed(rehearse):
    def coder(request):
        return stoker.Message(role="assistant", **reply_to(request.messages, request.options))

    app, args = runpy.run_path(AGENT)["app"], {"request": "Please document"}
    session = rehearse(app, "assistant", args, models={"coder": coder})
    assert session.questions == {2: {"who": "dev-1", "run": "rm calc.py"}}
    session.answer(2, False)
    assert session.shown["dev-1"] == "docs/add.md:1:It adds.\n"
    assert not session.questions[3]["tests_pass"] and "1 failed" in session.shown["planner"]
    session.answer(3, False)
    assert session.events[-1]["answer"].startswith("Not committed")


async def test_a_worktrees_latin_1_change_can_be_applied(tmp_path, monkeypatch):
    def git(*words, **more):
        subprocess.run(["git", *words], cwd=os.environ["PROJECT"], check=True, **more)

    git("worktree", "add", "../tree")
    monkeypatch.setenv("PROJECT", str(tmp_path / "tree"))
    (tmp_path / "files").mkdir()
    monkeypatch.setattr("stoker.workspace.ready.directory", lambda: tmp_path / "files")
    monkeypatch.setattr(stoker.App, "stateful", lambda app, cls: cls)
    monkeypatch.setattr(stoker.App, "agent", lambda app, function: function)
    repo = runpy.run_path(AGENT)["Repo"]()
    await repo.clone()
    await repo.run("printf 'caf\\351\\n' > old.txt")
    git("apply", input=(await repo.diff()).encode())
    repo._jail.close()
    assert (tmp_path / "tree/old.txt").read_bytes() == b"caf\xe9\n"
