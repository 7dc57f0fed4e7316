"""What the folder of `stoker up` and `dev` keeps from one start to the next, on real processes."""

import shutil

import aiohttp
import pytest

from stoker.client import AsyncClient
from stoker.cluster import admin
from stoker.cluster.configuration.configfile import parse_config
from stoker.cluster.configuration.layout import plan
from stoker.cluster.data.backup import summarise
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.usage import USAGE_KEY
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.ledger.interface import Range
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.standins.server import Fleet, Served, serving

SMALL = {"dev": (), "up": ("--hosts", "1", "--sandboxes", "1")}


@pytest.fixture
def run(stoker, request):
    def start(command, data, *options):
        if command == "up":
            request.getfixturevalue("etcd")
        return stoker(command, "app.py", "--port", "0", "--data", data, *SMALL[command], *options)

    return start


@pytest.fixture
async def model():
    """The option for a server that Stoker takes for a real one, since its engine is `openai`."""
    async with serving(Fleet([Served("real")])) as urls:
        yield "--model", f"coder={urls['real']}"


async def status_without_a_token(url):
    try:
        async with aiohttp.ClientSession() as http, http.get(f"{url}/v1/sessions") as response:
            return response.status
    except aiohttp.ClientError:
        return None


async def as_left_by_release_030(data):
    async with open_ledgers(ClusterConfig(app="", data=data)) as (ledger,):
        await ledger.txn([], [Range.key(USAGE_KEY), Range.key(IDENTITY_KEY)])


@pytest.mark.parametrize("command", SMALL)
async def test_a_token_takes_effect_and_lasts(run, ready, add, ended, until, command, tmp_path):
    first, file = run(command, "d"), tmp_path / "d/cluster.toml"
    url, untouched = await ready(first), file.read_text()
    token = admin.add_tenant(file, "acme", False)

    async def closed():
        return await status_without_a_token(url) == 401

    await until(closed, 120)
    assert await add(first, 1, after=0, token=token) == 2
    with_token = file.read_text()
    file.write_text(untouched)
    await until(lambda: "keeps its tenants" in first.log.read_text())
    assert await closed()
    await first.stop()

    code, said = await ended(run(command, "d"))
    assert code == 1 and "had tenants with tokens (acme)" in said
    file.write_text(with_token)
    second = run(command, "d")
    assert await add(second, 1, after=1, token=token) == 4
    assert await status_without_a_token(await ready(second)) == 401


async def test_tokens_go_with_a_backup_and_are_given_up_only_on_request(
    run, ready, ended, stoker, tmp_path
):
    (file := tmp_path / "d/cluster.toml").parent.mkdir()
    file.write_text('app = "../app.py"\n')
    token = admin.add_tenant(file, "acme", False)
    await ready(first := run("dev", "d"))
    await first.stop()
    await ended(stoker("backup", str(file), "saved"))
    url = await ready(run("dev", "copy", "--restore", "saved"))
    assert await status_without_a_token(url) == 401
    async with AsyncClient(url, token=token) as client:
        assert await client.list() == []
    file.write_text('app = "../app.py"\nallow_open = true\n')
    assert await status_without_a_token(await ready(run("dev", "d"))) == 200


async def test_an_edit_is_kept_announced_or_refused(run, ready, ended, tmp_path):
    await ready(first := run("dev", "d"))
    await first.stop()
    file = tmp_path / "d/cluster.toml"
    edited = file.read_text().replace("slots = 32", "slots = 5").replace("slots = 64", "slots = 7")
    edited = edited.replace('role = "instances"', 'role = "instances"\nworkers = 1')
    file.write_text('retention_s = 5.0\npolicy = "sticky"\n' + edited)
    await ready(second := run("dev", "d", "--sandboxes", "1"))
    await second.stop()
    kept = parse_config(file)
    assert (kept.retention_s, kept.policy, kept.nodes[-1].workers) == (5, "sticky", 1)
    assert [each.slots for each in kept.instances] == [7, 7, 5]
    assert "sandbox-1 is left out" in second.log.read_text()
    for old, new, cause in ("shards = 12", "shards = 9", "cannot change"), ("_s =", "_z =", "unk"):
        file.write_text(text := (good := file.read_text()).replace(old, new))
        code, said = await ended(run("dev", "d"))
        assert code == 1 and cause in said and file.read_text() == text
        file.write_text(good)


@pytest.mark.parametrize("old", [False, True])
async def test_sessions_of_a_real_model_never_get_stand_ins(
    run, add, ended, stoker, model, old, tmp_path
):
    first = run("dev", "d", *model)
    assert await add(first, 1, after=0) == 2
    await first.stop()
    if old:
        await as_left_by_release_030("d")
    await ended(stoker("backup", "d/cluster.toml", "saved"))
    shutil.copytree("d", "bare", ignore=shutil.ignore_patterns("cluster.toml"))
    for refused in run("dev", "copy", "--restore", "saved"), run("dev", "bare"):
        code, said = await ended(refused)
        assert code == 1 and "used a real model for coder" in said
    assert await add(run("dev", "copy", "--restore", "saved", *model), 1, after=1) == 4
    again = run("dev", "d")
    assert await add(again, 1, after=1) == 4
    assert "STAND-INS" not in again.log.read_text() and model[1] in again.log.read_text()


@pytest.mark.parametrize("old", [False, True])
async def test_a_real_model_after_stand_ins_is_announced(
    run, add, ready, ended, stoker, model, old, tmp_path
):
    first = run("dev", "d")
    assert await add(first, 1, after=0) == 2
    await first.stop()
    if old:
        await as_left_by_release_030("d")
    await ended(stoker("backup", "d/cluster.toml", "saved"))
    assert not summarise(tmp_path / "saved").usage.may_be_real("coder")
    await ready(second := run("dev", "d", *model))
    assert "until now STAND-INS served coder" in second.log.read_text()


async def test_a_copied_dev_folder_runs_apart_from_its_original(run, add, tmp_path):
    first = run("dev", "d")
    assert await add(first, 1, after=0) == 2
    await first.stop()
    shutil.copytree("d", "copy")
    assert parse_config(tmp_path / "copy/cluster.toml").data == str(tmp_path / "copy")
    original = run("dev", "d")
    assert await add(original, 1, after=1) == 4
    copy = run("dev", "copy")
    assert await add(copy, 10, after=1) == 22
    assert await add(original, 1, after=2) == 6
    assert "another cluster" not in original.log.read_text() + copy.log.read_text()


async def test_a_copied_up_folder_is_refused_beside_its_original(run, add, ended):
    first = run("up", "d")
    assert await add(first, 1, after=0) == 2
    await first.stop()
    shutil.copytree("d", "copy", ignore=shutil.ignore_patterns("logs"))
    original = run("up", "d")
    assert await add(original, 1, after=1) == 4
    code, said = await ended(run("up", "copy"))
    assert code == 1 and "that this folder is a copy of" in said
    assert await add(original, 1, after=2) == 6


async def test_nodes_that_outlive_a_restore_stop_and_leave_it_alone(etcd, stoker, until, tmp_path):
    base = ClusterConfig(app=str(tmp_path / "app.py"), shards=2)
    config = plan(base, [[InstanceConfig(name="box")]], hosts=1, globals=1, members=1)
    async with LocalCluster(config) as cluster, AsyncClient(cluster.urls) as client:
        session = await client.open("tally", {"ask": False})
        await session.send(1)
        await session.next_event()
        await admin.take_backup(cluster.config, tmp_path / "saved")
        await session.send(100)
        await cluster.stop(*cluster.members)
        shutil.rmtree(cluster.data / cluster.members[0])
        cluster.start(*cluster.members)
        survivors = [cluster.children[name] for name in cluster.nodes]
        await until(lambda: all("none of this cluster's" in c.log.read_text() for c in survivors))
        await admin.restore_backup(cluster.config, tmp_path / "saved")
        await until(lambda: all(child.exit_code == 1 for child in survivors))
        assert all("another cluster" in child.log_tail() for child in survivors)
        cluster.start()
        await cluster.wait_ready()
        for number in (2, 0):
            await session.send(number)
        assert await session.result(int) == 6
