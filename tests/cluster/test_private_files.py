"""Tools and agents cannot read their node's key, its cluster's file or a ledger's folder."""

import asyncio
import os
import subprocess
import sys
from contextlib import asynccontextmanager, closing
from functools import partial

import psutil
import pytest

from stoker.client import AsyncClient
from stoker.cluster.configuration.configfile import write_config
from stoker.cluster.configuration.credentials import authority_key_path, secure, tls_files
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import Launch, LocalCluster
from stoker.cluster.nodes.mounts import Mounts
from stoker.cluster.nodes.private import fail_if_replaced, private_folders
from stoker.cluster.nodes.release import noting_release
from stoker.config import ClusterConfig, InstanceConfig
from stoker.errors import ConfigError
from stoker.host.execution.forker import AgentForker, WorkerSpec
from stoker.net.tls import client_context
from tests.sandbox.rig import forker_of
from tests.sandbox.test_budgets import wake_ups

APP = """
import os, subprocess, stoker
{at_import}
app = stoker.App("reader")

def readable(paths):
    found = []
    for path in paths:
        try:
            if os.listdir(path) if os.path.isdir(path) else open(path, "rb").read(1):
                found.append(path)
        except OSError:
            pass
    return found

@app.tool
def look(paths: list[str]) -> list[str]:
    return readable(paths)

@app.tool
def shell(script: str) -> str:
    return subprocess.run(script, shell=True, capture_output=True, text=True).stdout

@app.agent
async def by_tool(paths: list[str]) -> list[str]:
    return await look(paths)

@app.agent
async def by_agent(paths: list[str]) -> list[str]:
    return readable(paths)

@app.agent
async def by_shell(script: str) -> str:
    return await shell(script)
"""
USERS = {
    "this user": (),
    "an ordinary user": ("unshare", "--map-user=1000", "--map-group=1000"),
}
WITHOUT_NAMESPACES = (
    *("unshare", "--map-root-user", "sh", "-c"),
    *('echo 0 > /proc/sys/user/max_mnt_namespaces && exec "$@"', "sh"),
)
"""The limit is that of the new user namespace alone."""


def layout(folder, at_import="", ledgers=0, **settings):
    (app := folder / "app.py").write_text(APP.format(at_import=at_import))
    base = ClusterConfig(app=str(app), data=str(folder / "data"), shards=1, **settings)
    return plan(base, [[InstanceConfig(name="box")]], hosts=1, globals=1, ledgers=ledgers)


@asynccontextmanager
async def running(config, prefix=(), secured=True):
    access = {"token": secure(config), "ssl": client_context(config.tls)} if secured else {}
    launches = {node.name: Launch(prefix) for node in config.nodes}
    async with (
        LocalCluster(config, launches=launches, file="own name.toml") as cluster,
        AsyncClient(cluster.urls, **access) as client,
    ):

        async def ask(agent, **args):
            return await (await client.open(agent, args)).result()

        yield cluster, ask


@pytest.mark.parametrize("user", USERS)
@pytest.mark.parametrize(("ledgers", "at_import"), [(1, ""), (0, "FILE = open(__file__)")])
async def test_workers_cannot_read_the_node_s_files(user, ledgers, at_import, etcd, tmp_path):
    config = layout(tmp_path, at_import, ledgers)
    async with running(config, USERS[user]) as (cluster, ask):
        stores = [cluster.data / name for name in cluster.members or ["ledger.sqlite"]]
        private = [config.tls.key, authority_key_path(config.tls), cluster.config_path, *stores]
        assert all(map(os.path.exists, private))
        pids = cluster.pids()
        views = ["", *(f"/proc/{pid}/root" for pid in pids)]
        paths = [f"{view}{path}" for view in views for path in private]
        for pid in (child.pids()[0] for child in cluster.children.values()):
            paths += filter(os.path.isfile, (f"/proc/{pid}/fd/{n}" for n in range(3, 40)))
        for agent in ("by_tool", "by_agent"):
            assert await ask(agent, paths=[*paths, config.app]) == [config.app]
        key = config.tls.key
        script = f"umount {key}; ln {key} {tmp_path}/link; cat {key} {tmp_path}/link; id -u"
        assert await ask("by_shell", script=script) == f"{1000 if USERS[user] else os.getuid()}\n"


@pytest.mark.parametrize("user", USERS)
async def test_a_replaced_file_is_never_in_view(user, tmp_path):
    async with running(layout(tmp_path), USERS[user]) as (cluster, ask):
        forker = forker_of(int(await ask("by_shell", script="echo $PPID")))
        forker.suspend()
        try:
            (draft := tmp_path / "draft").write_text(cluster.config_path.read_text())
            draft.replace(cluster.config_path)
            seen = f"/proc/{forker.pid}/root{cluster.config_path}"
            assert not await asyncio.to_thread(os.path.isfile, seen)
        finally:
            forker.resume()
        for agent in ("by_tool", "by_agent"):
            assert not await ask(agent, paths=[str(cluster.config_path)])


async def test_it_notices_a_move_of_a_folder_above_a_hidden_one(tmp_path, until):
    (hidden := tmp_path / "release/cluster").mkdir(parents=True)
    watching = asyncio.create_task(fail_if_replaced((str(hidden),)))
    await asyncio.sleep(0)
    (other := tmp_path / "other").touch()
    other.rename(tmp_path / "another").unlink()
    await asyncio.sleep(0.05)
    assert not watching.done()
    hidden.parent.rename(tmp_path / "old release")
    await until(watching.done)
    assert "has been moved" in str(watching.exception())


async def test_a_node_exits_if_a_hidden_folder_is_moved_away(tmp_path, until):
    async with running(layout(tmp_path)) as (cluster, _):
        (node,) = cluster.children.values()
        moved = cluster.data.rename(tmp_path / "moved")
        await until(lambda: node.exit_code)
        moved.rename(cluster.data)
        assert f"{cluster.data} has been moved or deleted" in node.log.read_text()


@pytest.mark.parametrize("secret", ["cluster.toml", "node.key", "the cluster's data"])
@pytest.mark.parametrize("needed", ["the app", "the module", "the working directory"])
def test_a_node_refuses_to_hide_what_tools_need(secret, needed, tmp_path, monkeypatch):
    def folder_of(name):
        (folder := tmp_path / ("both" if name in (secret, needed) else name)).mkdir(exist_ok=True)
        return folder

    (folder_of("the module") / "helper.py").touch()
    monkeypatch.chdir(folder_of("the working directory"))
    config = ClusterConfig(
        app=str(folder_of("the app") / "source/app.py"),
        data=str(folder_of("the cluster's data")),
        tls=tls_files(folder_of("node.key")),
    )
    with pytest.raises(ConfigError, match=f"both holds {secret}.* need {needed} .*Move {secret}"):
        private_folders(config, folder_of("cluster.toml") / "cluster.toml")


async def test_hiding_makes_no_idle_process_wake(tmp_path, until):
    async with running(layout(tmp_path)) as (cluster, ask):
        await ask("by_tool", paths=[])
        family = [
            process
            for process in map(psutil.Process, cluster.pids())
            if any(word.endswith(".forker_main") for word in process.cmdline())
        ]

        async def a_second_passes_with_none():
            before = wake_ups(family)
            await asyncio.sleep(1)
            return wake_ups(family) == before

        assert len(family) >= 6
        await until(a_second_passes_with_none)


async def test_nor_does_the_node_look_at_its_mounts_on_a_timer(tmp_path):
    def run():
        with closing(asyncio.SelectorEventLoop()) as loop:
            duties = Mounts(hidden := (str(tmp_path),)).run(), fail_if_replaced(hidden)
            tasks = list(map(loop.create_task, duties))
            loop.run_until_complete(asyncio.sleep(0.01))
            timers = list(loop._scheduled)
            assert all(task.cancel() for task in tasks)
            loop.run_until_complete(asyncio.wait(tasks))
        return timers

    assert not await asyncio.to_thread(run)


async def test_a_node_that_cannot_hide_its_key_does_not_start(tmp_path):
    with pytest.raises(ConfigError, match=r"mount namespace that hides them \(.*unshare"):
        async with running(layout(tmp_path), WITHOUT_NAMESPACES):
            pass


@pytest.mark.parametrize("secured", [False, True], ids=["it is open", "it is told to"])
async def test_it_starts_all_the_same_if(secured, tmp_path):
    config = layout(tmp_path, hide_node_files=not secured)
    async with running(config, WITHOUT_NAMESPACES, secured) as (_, ask):
        assert await ask("by_tool", paths=[config.app]) == [config.app]


WITHOUT_SYS_ADMIN = ("setpriv", "--bounding-set=-sys_admin,-mknod") if os.getuid() == 0 else ()
MOUNTS_A_VOLUME = (
    *("unshare", "--map-root-user", "--mount", "sh", "-c"),
    'volume=$1; shift; on() { until [ -e "$volume $1" ]; do kill -0 $$ || exit; sleep .1; done; }; '
    '(on wanted; mount -t tmpfs volume "$volume"; touch "$volume/mounted" "$volume.$$"; '
    'on unwanted; umount -l "$volume") & exec "$@"',
    "sh",
)


@pytest.mark.parametrize(
    ("secured", "user"), [(False, "this user"), *((True, user) for user in USERS)]
)
async def test_tools_see_a_volume_come_and_go(secured, user, tmp_path, until):
    (volume := tmp_path / "a volume").mkdir()
    prefix = (*MOUNTS_A_VOLUME, str(volume), *USERS[user])
    async with running(layout(tmp_path), prefix, secured) as (cluster, ask):

        async def lists(names):
            return await ask("by_shell", script=f"ls '{volume}'") == names

        (tmp_path / "a volume wanted").touch()
        await until(partial(lists, "mounted\n"))
        assert bool(await ask("by_tool", paths=[str(cluster.config_path)])) is not secured
        (tmp_path / "a volume unwanted").touch()
        await until(partial(lists, ""))


SLOW_TO_PASS_ON = """
import sys, time
if mounts := sys.modules.get("stoker.cluster.nodes.mounts"):
    show = mounts._show_to_forkers
    mounts._show_to_forkers = lambda *args: time.sleep(2) or show(*args)
"""


async def test_a_call_waits_until_its_worker_has_a_new_volume(tmp_path, until):
    (volume := tmp_path / "volume").mkdir()
    config = layout(tmp_path, SLOW_TO_PASS_ON)
    async with running(config, (*MOUNTS_A_VOLUME, str(volume))) as (_, ask):
        assert await ask("by_shell", script=f"ls {volume}") == ""
        (tmp_path / "volume wanted").touch()
        await until(lambda: list(tmp_path.glob("volume.*")))
        assert await ask("by_shell", script=f"ls {volume}; touch {volume}/new") == "mounted\n"
        assert not list(volume.iterdir())


async def test_agents_get_a_new_volume_though_no_tool_is_called(tmp_path, until):
    (volume := tmp_path / "volume").mkdir()
    async with running(layout(tmp_path), (*MOUNTS_A_VOLUME, str(volume))) as (_, ask):
        sees = partial(ask, "by_agent", paths=[str(volume)])
        assert not await sees()
        (tmp_path / "volume wanted").touch()
        await until(sees)


@pytest.mark.parametrize("prefix", [WITHOUT_SYS_ADMIN, USERS["an ordinary user"]])
async def test_files_are_hidden_though_python_starts_with_a_thread(prefix, tmp_path):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(
        "import threading; threading.Thread(target=threading.Event().wait, daemon=True).start()"
    )
    config = layout(tmp_path)
    async with running(config, (*prefix, "env", f"PYTHONPATH={site}")) as (_, ask):
        key = config.tls.key
        for agent in ("by_tool", "by_agent"):
            assert await ask(agent, paths=[key, config.app]) == [config.app]
        assert await ask("by_shell", script=f"umount {key}; cat {key}") == ""


async def test_a_user_namespace_changes_no_right_over_files(tmp_path):
    script = (
        f"cd $(mktemp -dp {tmp_path}); mkdir theirs; chown 1000:1000 theirs; touch theirs/new; "
        "mknod null c 1 3; stat -c '%n %u' * */*; setpriv --reuid=2 --clear-groups id -u; "
        "setpriv --dump | grep -c 'bounding.*mknod'"
    )
    outside = await asyncio.create_subprocess_exec(
        *WITHOUT_SYS_ADMIN, "sh", "-c", script, stdout=asyncio.subprocess.PIPE
    )
    expected = (await outside.communicate())[0].decode()
    async with running(layout(tmp_path), WITHOUT_SYS_ADMIN) as (_, ask):
        assert await ask("by_shell", script=script) == expected


TELLS = """
with open({log!r}, "a") as log:
    print(os.getpid(), os.path.exists({secret!r}), file=log)
"""


@pytest.mark.parametrize("user", USERS)
async def test_the_import_runs_in_no_node_and_sees_none_of_its_files(user, tmp_path):
    log, secret = tmp_path / "imports", tmp_path / "data/own name.toml"
    config = layout(tmp_path, TELLS.format(log=str(log), secret=str(secret)))
    async with running(config, USERS[user]) as (cluster, ask):
        assert await ask("by_agent", paths=[]) == [] and secret.exists()
        pids, seen = zip(*map(str.split, log.read_text().splitlines()), strict=True)
        assert set(seen) == {"False"}
        assert not {str(child.pid) for child in cluster.children.values()} & set(pids)


def test_nor_does_the_import_of_up_or_dev(tmp_path):
    log, file = tmp_path / "imports", tmp_path / "data/cluster.toml"
    config = layout(tmp_path, TELLS.format(log=str(log), secret=str(file)))
    secure(config)
    write_config(config, file)
    with noting_release(config.app, file.parent, file) as pools:
        pid, seen = log.read_text().split()
        assert (pools, seen) == ([], "False") and int(pid) != os.getpid()


@pytest.mark.parametrize(
    ("line", "complaint"), [("1 / 0", "ZeroDivisionError"), ("os._exit(7)", "with code 7")]
)
async def test_a_host_says_why_its_app_cannot_be_loaded(line, complaint, tmp_path):
    forker = AgentForker(WorkerSpec((layout(tmp_path, line).app,)))
    with closing(forker), pytest.raises(ConfigError, match=complaint):
        await forker.outline()


def test_a_process_that_runs_no_agent_keeps_the_plain_queue():
    script = (
        "import asyncio, stoker.cluster.nodes.node; stoker.App('a'); "
        "assert not hasattr(asyncio.Queue.put_nowait, '__wrapped__')"
    )
    subprocess.run([sys.executable, "-c", script], check=True)
