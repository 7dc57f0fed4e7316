"""What the folder of `stoker up` and `dev` keeps from one start to the next, on real processes."""

import asyncio
import os
import re
import shutil
from functools import partial

import aiohttp
import pytest

from stoker.client import AsyncClient
from stoker.cluster import admin
from stoker.cluster.configuration.configfile import parse_config
from stoker.cluster.configuration.layout import plan
from stoker.cluster.data.backup import summarise
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.served_with import SERVED_WITH_KEY
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.errors import ConfigError, Unauthorized
from stoker.ledger.interface import Range
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.standins.server import FleetSpec, Served, serving

SMALL = {"dev": (), "up": ("--hosts", "1", "--sandboxes", "1")}
SHOP = """
import stoker

app = stoker.App("shop")

@app.stateful
class Till:
    async def charge(self, who: str) -> list[str]:
        return [stoker.step().key, stoker.step().object]

@app.agent
async def shop() -> None:
    till = Till()
    while True:
        stoker.emit(await till.charge(await stoker.receive(str)))
"""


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
    async with serving(FleetSpec([Served("real")])) as urls:
        yield "--model", f"coder={urls['real']}"


async def status_without_a_token(url, path="/v1/sessions"):
    try:
        async with aiohttp.ClientSession() as http, http.get(url + path) as response:
            return response.status
    except aiohttp.ClientError:
        return None


async def as_left_by_release_030(data):
    async with open_ledgers(ClusterConfig(app="", data=data)) as (ledger,):
        await ledger.txn([], [Range.key(SERVED_WITH_KEY), Range.key(IDENTITY_KEY)])


@pytest.mark.parametrize("command", SMALL)
async def test_a_token_takes_effect_and_lasts(run, ready, add, ended, until, command, tmp_path):
    first, file = run(command, "d"), tmp_path / "d/cluster.toml"
    url, untouched = await ready(first), file.read_text()
    token = admin.add_tenant(file, "acme", False)

    async def closed(url=url, path="/v1/sessions"):
        return await status_without_a_token(url, path) == 401

    async def stopped():
        status = await status_without_a_token(url)
        assert status != 200
        return status is None

    await until(closed, 120)
    assert await add(first, 1, after=0, token=token) == 2
    with_token = file.read_text()
    commented = with_token.removeprefix(untouched).replace("\n", "\n# ")
    file.write_text("[" + with_token)
    await until(lambda: "keeps its tenants" in first.log.read_text())
    assert await closed()
    for revoked in untouched, "[" + untouched, untouched + commented:
        file.write_text(revoked)
        await until(stopped)
        file.write_text(with_token)
        await until(closed, 120)
    for node in parse_config(file).nodes:
        if node.http:
            await until(partial(closed, f"http://{node.http}", "/metrics"), 120)
    await first.stop()

    file.write_text(untouched)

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
    url = await ready(copy := run("dev", "copy", "--restore", "saved"))
    assert await status_without_a_token(url) == 401
    async with AsyncClient(url, token=token) as client:
        with pytest.raises(Unauthorized, match="stoker tenant enable"):
            await client.list()
        printed = re.search(r"STOKER_TOKEN=(\S+)", copy.log.read_text())[1]
        env = os.environ | {"STOKER_URL": url, "STOKER_TOKEN": printed}
        assert (await ended(stoker("tenant", "enable", "--all", env=env)))[0] == 0
        assert await client.list() == []
    file.write_text('app = "../app.py"\nallow_open = true\n')
    assert await status_without_a_token(await ready(run("dev", "d"))) == 200


async def test_a_token_changed_while_the_app_loads_stays_changed(run, ready, until, tmp_path):
    (file := tmp_path / "d/cluster.toml").parent.mkdir()
    file.write_text('app = "../app.py"\n')
    admin.add_tenant(file, "stays", False)
    (tmp_path / "edited").write_text(file.read_text())
    admin.add_tenant(file, "leaves", False)
    with (tmp_path / "app.py").open("a") as app:
        app.write("import os, time\nopen('loading', 'w').close()\n")
        app.write("while os.path.exists('edited'): time.sleep(0.01)\n")
    started = run("dev", "d")
    await until((tmp_path / "loading").exists)
    (tmp_path / "edited").replace(file)
    await ready(started)
    assert list(parse_config(file).tenants) == ["stays"]


async def test_a_token_that_is_revoked_while_nothing_runs_is_not_in_a_backup(
    run, ready, ended, stoker, tmp_path
):
    (file := tmp_path / "d/cluster.toml").parent.mkdir()
    file.write_text('app = "../app.py"\n')
    admin.add_tenant(file, "leaves", False)
    admin.add_tenant(file, "stays", False)
    await ready(first := run("dev", "d"))
    await first.stop()
    file.write_text(re.sub(r"\[tenants.leaves]\n(token_.*\n)+", "", file.read_text()))
    await ended(stoker("backup", str(file), "saved"))
    await ready(run("dev", "copy", "--restore", "saved"))
    assert list(parse_config(tmp_path / "copy/cluster.toml").tenants) == ["stays"]


async def test_sessions_never_expire_sooner_unless_the_file_says_so(
    run, ready, ended, stoker, tmp_path
):
    (file := tmp_path / "d/cluster.toml").parent.mkdir()
    file.write_text('app = "../app.py"\nretention_s = 9e6\nidle_expiry_s = 8e6\n')
    await ready(first := run("dev", "d"))
    await first.stop()
    await ended(stoker("backup", str(file), "saved"))
    await ready(run("dev", "copy", "--restore", "saved"))
    copy = parse_config(tmp_path / "copy/cluster.toml")
    assert (copy.retention_s, copy.idle_expiry_s) == (9e6, 8e6)

    (bare := tmp_path / "bare.toml").write_text('app = "app.py"\ndata = "."\nshards = 12\n')
    file.unlink()
    for refused in stoker("restore", str(bare), "saved"), run("dev", "d"):
        code, said = await ended(refused)
        assert code == 1 and "kept with `retention_s = 9000000`" in said
    file.write_text('app = "../app.py"\nretention_s = 86400\nidle_expiry_s = 60\n')
    await ready(run("dev", "d"))
    assert parse_config(file).states("retention_s")


async def test_a_pool_that_only_the_previous_version_uses_is_still_served(
    run, ready, model, tmp_path
):
    await ready(child := run("dev", "d", *model))
    await child.stop()
    (tmp_path / "app.py").rename(tmp_path / "older.py")
    newer = "import stoker, older\napp = stoker.App('tally', version='2', previous=[older.app])\n"
    (tmp_path / "app.py").write_text(newer + "@app.agent\nasync def tally() -> None: ...\n")
    for options in (), model:
        await ready(child := run("dev", "d", *options))
        await child.stop()
        assert "coder" in {
            each.pool for each in parse_config(tmp_path / "d/cluster.toml").instances
        }


async def test_a_restored_session_gives_other_calls_other_keys(run, ready, ended, stoker, tmp_path):
    (tmp_path / "app.py").write_text(SHOP)

    async def charge(who, data, *options):
        async with AsyncClient(await ready(child := run("dev", data, *options))) as client:
            session = await client.open("shop", id="shop")
            session.cursor = (await session.status()).events
            await session.send(who)
            seen = (await session.next_event()).value
        await child.stop()
        return seen

    await charge("first", "d")
    await ended(stoker("backup", "d/cluster.toml", "saved"))
    key, till = await charge("alice", "d")
    same_key, copied_till = await charge("alice", "same", "--restore", "saved")
    other_key, other_till = await charge("bob", "other", "--restore", "saved")
    assert key == same_key != other_key
    assert len({till, copied_till, other_till}) == 3
    assert (await charge("carol", "other"))[1] == other_till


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
    assert not summarise(tmp_path / "saved").served.may_be_real("coder")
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


async def test_a_drain_does_not_pass_to_another_node_that_gets_its_name(run, ready, add, tmp_path):
    app, text = tmp_path / "app.py", (tmp_path / "app.py").read_text()
    app.write_text(text.replace('app.model("coder")', "None"))
    async with AsyncClient(await ready(first := run("up", "d"))) as client:
        await client.drain("instances-0")
    await first.stop()
    app.write_text(text)
    async with asyncio.timeout(120):
        assert await add(run("up", "d"), 1, after=0) == 2


async def test_a_change_of_tokens_applies_no_other_edit(run, ready, add, until, tmp_path):
    first, file = run("up", "d"), tmp_path / "d/cluster.toml"
    url = await ready(first)
    admin.certify(file)
    token = admin.add_tenant(file, "acme", False)

    async def closed():
        return await status_without_a_token(url) == 401

    await until(closed, 120)
    assert await add(first, 1, after=0, token=token) == 2


async def test_up_finds_a_policy_beside_the_app(run, add, tmp_path):
    (tmp_path / "mine.py").write_text("from stoker.policy.baselines import STICKY as policy\n")
    assert await add(run("up", "d", "--policy", "mine:policy"), 1, after=0) == 2


EDITION = """
import stoker

app = stoker.App("edition", version="%s")
PROMPT = open(__file__.replace("app.py", "prompt.txt")).read().strip()

@app.tool
def late() -> str:
    import helper
    return helper.NAME if PROMPT in ("", helper.NAME) else "mixed"

@app.agent
async def names() -> list[str]:
    return [app.version if PROMPT in ("", app.version) else "mixed", await late()]
"""


@pytest.mark.parametrize("command", ["dev", "up"])
async def test_a_new_token_deploys_nothing(command, etcd, stoker, ready, until, tmp_path):
    def files(name):
        return {"prompt.txt": name, "app.py": EDITION % name, "helper.py": f"NAME = {name!r}"}

    def release(name):
        for file, text in files(name).items():
            (tmp_path / file).write_text(text)

    async def names(url, token=None):
        async with AsyncClient(url, token=token) as client:
            return await (await client.open("names")).result()

    async def closed():
        return await status_without_a_token(url) == 401

    release("old")
    (tmp_path / "plugins").mkdir()
    (tmp_path / "plugins/__init__.py").touch()
    start = partial(stoker, command, "app.py", "--port", "0", *SMALL[command])
    url, file = await ready(running := start()), tmp_path / "stoker-data/cluster.toml"
    for name, text in {**files("newer"), "plugins/added.py": ""}.items():
        (tmp_path / name).write_text(text)
        with pytest.raises(ConfigError, match=f"{name} has changed since the cluster started"):
            admin.add_tenant(file, "acme", False)
        (tmp_path / name).unlink()
        release("old")

    release("newer")
    before = file.read_text()
    file.write_text(f'{before}\n[tenants.typed]\ntoken_sha256 = "{"0" * 64}"\n')
    await until(lambda: "a change of tokens would deploy it" in running.log.read_text())
    file.write_text(before)
    release("old")
    assert await names(url) == ["old", "old"]

    token = admin.add_tenant(file, "acme", False)
    await until(closed, 120)
    assert await names(url, token) == ["old", "old"]
    release("newer")
    await running.stop()
    admin.add_tenant(file, "second", False)
    assert await names(await ready(start()), token) == ["newer", "newer"]


SLOW_IN_A_SANDBOX = """
import sys, time

if "sandbox" in sys.modules["__main__"].__spec__.name:
    time.sleep(3)
"""


@pytest.mark.parametrize("command", SMALL)
@pytest.mark.parametrize("edit", ["replaced", "removed"])
async def test_an_edit_after_ready_changes_nothing(command, edit, run, ready, tmp_path):
    (tmp_path / "app.py").write_text(SLOW_IN_A_SANDBOX + EDITION % "old")
    (tmp_path / "helper.py").write_text("NAME = 'old'")
    (prompt := tmp_path / "prompt.txt").write_text("old")
    url = await ready(run(command, "d"))
    prompt.unlink()
    if edit == "replaced":
        prompt.write_text("newer")
    async with AsyncClient(url) as client:
        assert await (await client.open("names")).result() == ["old", "old"]
