"""Known faults of sandboxes. One that needs a freezer is in sandbox/test_paused_holder.py."""

import asyncio
import os

import pytest

from tests.cluster.test_private_files import MOUNTS_A_VOLUME, layout, running
from tests.sandbox.rig import forker_of
from tests.sandbox.test_deploys import write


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
