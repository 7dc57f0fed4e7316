"""Known faults of sandboxes. One that needs a freezer is in sandbox/test_paused_holder.py."""

import asyncio
import os
import sys
from pathlib import Path

import pytest

from tests.cluster import conftest as cluster_fixtures
from tests.cluster.test_folders import names_after_a_token
from tests.cluster.test_private_files import MOUNTS_A_VOLUME, layout, running
from tests.sandbox.rig import forker_of, kill_forker_and_all_workers, on, sandboxes, value
from tests.sandbox.test_deploys import BY_PATH, evaluate, release, write

stoker, ready = cluster_fixtures.stoker, cluster_fixtures.ready

APP = """
import pathlib, stoker
FILE = open(__file__)
PRICE = pathlib.Path(__file__).with_name("price.txt").read_text()
app = stoker.App("shop")

@app.stateful
class Till:
    def price(self) -> str:
        return PRICE
"""


@pytest.mark.xfail(strict=True, reason="a node copies its release's code, but not its data files")
async def test_an_import_that_each_worker_runs_reads_the_data_of_the_old_release(tmp_path):
    (tmp_path / "shop.py").write_text(APP)
    (tmp_path / "price.txt").write_text("old")
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        (tmp_path / "price.txt").write_text("new")
        rig.bind()
        calls = [rig.call("Till.price", target=on(1, object_id=str(n))) for n in range(8)]
        said = {value(await call) for call in calls}
    assert said == {"old"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a release")
async def test_a_call_imports_what_a_program_of_an_earlier_call_has_written(tmp_path):
    release(tmp_path, 1)
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        (tmp_path / "generate").write_text(f"echo EDITION = 22 > {tmp_path}/late.py")
        await evaluate(rig, f"os.system('sh {tmp_path}/generate')")
        said = value(await evaluate(rig, "__import__('late').EDITION"))
    assert said == 22


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a tool's work")
async def test_a_release_that_changes_only_a_late_module_is_not_loaded_by_its_path(tmp_path):
    release(tmp_path, 1)
    async with sandboxes(app=str(tmp_path / "shop.py")) as rig:
        write(tmp_path / "late.py", "EDITION = 22")
        said = value(await evaluate(rig, BY_PATH.format(tmp_path)))
    assert said == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a forker is a new interpreter")
async def test_a_forker_and_its_standby_are_replaced_once_the_environment_is_gone(
    tmp_path, monkeypatch
):
    (link := tmp_path / "environment").symlink_to(sys.prefix)
    monkeypatch.setattr(sys, "executable", str(link / Path(sys.executable).relative_to(sys.prefix)))
    release(tmp_path / "app", 1)
    async with sandboxes(app=str(tmp_path / "app/shop.py")) as rig:
        worker = value(await evaluate(rig, "os.getpid()"))
        link.unlink()
        await kill_forker_and_all_workers(worker)
        call = asyncio.create_task(evaluate(rig, "1"))
        answered, _ = await asyncio.wait([call], timeout=5)
        call.cancel()
    assert answered and value(call.result()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the node passes it on")
async def test_tools_that_have_files_hidden_see_a_later_volume_at_once(tmp_path, until):
    (volume := tmp_path / "volume").mkdir()
    async with running(layout(tmp_path), (*MOUNTS_A_VOLUME, str(volume))) as (cluster, ask):
        forker = forker_of(int(await ask("by_shell", script="echo $PPID")))
        (node := forker.parents()[1]).suspend()
        try:
            (tmp_path / "volume wanted").touch()
            await until(lambda: len(list(tmp_path.glob("volume.*"))) == len(cluster.children))
            seen = await asyncio.to_thread(os.listdir, f"/proc/{forker.pid}/root{volume}")
        finally:
            node.resume()
    assert seen == ["mounted"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the forker covers it again")
async def test_a_replaced_file_is_never_in_view(tmp_path):
    async with running(layout(tmp_path)) as (cluster, ask):
        forker = forker_of(int(await ask("by_shell", script="echo $PPID")))
        forker.suspend()
        try:
            write(draft := tmp_path / "draft", cluster.config_path.read_text())
            draft.replace(cluster.config_path)
            seen = f"/proc/{forker.pid}/root{cluster.config_path}"
            in_view = await asyncio.to_thread(os.path.isfile, seen)
        finally:
            forker.resume()
    assert not in_view


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the host itself needs the key")
async def test_the_app_s_code_in_a_host_s_own_process_cannot_read_the_cluster_s_file(tmp_path):
    copy, file = tmp_path / "copy", tmp_path / "data/own name.toml"
    async with running(layout(tmp_path, f"os.system('cat \"{file}\" >> {copy}')")):
        pass
    assert not copy.read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the old code's data is gone")
async def test_a_token_deploys_no_release_that_has_new_data(etcd, stoker, ready, until, tmp_path):
    assert await names_after_a_token("up", True, stoker, ready, until, tmp_path) == ["old", "old"]
