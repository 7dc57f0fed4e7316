"""`stoker dev`, `up` and `node` as real processes."""

import socket
import ssl
import sys

import psutil
import pytest

from stoker.client import AsyncClient
from stoker.cluster.configuration import credentials
from stoker.cluster.configuration.configfile import parse_config
from stoker.cluster.configuration.layout import plan
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.shape import check_shape
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig


def gone(processes):
    def alive(process):
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    return not any(map(alive, processes))


async def test_dev_needs_no_etcd_and_carries_on(stoker, add, ended):
    command, env = ("dev", "app.py", "--port", "0"), {"STOKER_ETCD": "absent"}
    first = stoker(*command, env=env)
    assert await add(first, 1, after=0) == 2
    assert "one replica" in first.log_tail() and "STAND-INS" in first.log_tail()
    assert "another Stoker is running" in (await ended(stoker(*command)))[1]
    first.kill()
    second = stoker(*command, env=env)
    assert await add(second, 10, after=1) == 22
    await second.stop()
    assert second.exit_code == 0 and "Traceback" not in second.log_tail()


async def test_a_folder_and_its_backup_keep_their_shards(stoker, add, ended, tmp_path):
    """The folder `old` is as release 0.2.0 left it: a ledger of 64 shards, and no file of them."""
    (tmp_path / "old").mkdir()
    async with open_ledgers(ClusterConfig(app="", data="old")) as ledgers:
        await check_shape(ledgers, 64)

    async def run(data, *options, after):
        child = stoker("dev", "app.py", "--port", "0", "--data", data, *options)
        total = await add(child, 1, after=after)
        await child.stop()
        return total, parse_config(tmp_path / data / "cluster.toml").shards

    assert await run("new", after=0) == (2, 12)
    assert await run("old", after=0) == (2, 64)
    assert (await ended(stoker("backup", "old/cluster.toml", "saved")))[0] == 0
    assert await run("copy", "--restore", "saved", after=1) == (4, 64)
    assert await run("copy", after=2) == (6, 64)
    code, said = await ended(stoker("dev", "app.py", "--data", "new", "--restore", "saved"))
    assert code and "has 12: pass a new --data" in said


async def test_up_carries_on_after_a_stop_a_crash_and_a_restore(etcd, stoker, add, ended, until):
    command = ("up", "app.py", "--port", "0", "--hosts", "1", "--sandboxes", "1")
    first = stoker(*command)
    assert await add(first, 1, after=0) == 2
    assert (await ended(stoker("backup", "stoker-data/cluster.toml", "saved")))[0] == 0
    family = [psutil.Process(pid) for pid in first.pids()]
    await first.stop()
    assert first.exit_code == 0
    await until(lambda: gone(family))

    second = stoker(*command)
    assert await add(second, 10, after=1) == 22
    family = [psutil.Process(pid) for pid in second.pids()]
    family[0].kill()
    if sys.platform == "linux":
        await until(lambda: gone(family))

    third = stoker(*command, "--data", "restored", "--restore", "saved")
    assert await add(third, 100, after=1) == 202


async def test_a_cluster_with_mutual_tls_and_tokens(etcd, stoker, tmp_path):
    base = ClusterConfig(app=str(tmp_path / "app.py"))
    config = plan(base, [[InstanceConfig(name="box")]], globals=1)
    token = credentials.secure(config)
    trusting = ssl.create_default_context(cafile=config.tls.ca)
    async with (
        LocalCluster(config) as cluster,
        AsyncClient(cluster.urls, token=token, ssl=trusting) as client,
    ):
        session = await client.open("tally", {"ask": False})
        for number in (4, 0):
            await session.send(number)
        assert await session.result(int) == 8
        children = list(cluster.children.values())
    assert [child.exit_code for child in children] == [0] * len(children)
    assert not any(token in child.log.read_text() for child in children)


@pytest.mark.parametrize(
    ("args", "complaint"),
    [
        ("up app.py", "apt install etcd-server"),
        ("dev missing.py", "there is no file"),
        ("dev app.py --model writer=http://127.0.0.1:1", "the app's pools are: coder"),
        ("dev app.py --model coder=http://127.0.0.1:1 --engine vlm", "not one of openai, vllm"),
        ("dev app.py --port BUSY", "Choose another with --port"),
        ("node absent.toml host-0", "absent.toml: cannot read it"),
    ],
)
async def test_a_mistake_gets_one_clear_message(stoker, ended, args, complaint):
    with socket.create_server(("127.0.0.1", 0)) as busy:
        words = args.replace("BUSY", str(busy.getsockname()[1])).split()
        code, output = await ended(stoker(*words, env={"STOKER_ETCD": "absent"}))
    assert code == 1 and complaint in output and "Traceback" not in output
