"""Known faults of sandboxes. One that needs a freezer is in sandbox/test_paused_holder.py."""

import random

import pytest

from tests.cluster.test_private_files import layout, running
from tests.sandbox import test_calls_apart
from tests.sandbox.rig import value

start = test_calls_apart.start


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the host itself needs the key")
async def test_the_app_s_code_in_a_host_s_own_process_cannot_read_the_cluster_s_file(tmp_path):
    copy, file = tmp_path / "copy", tmp_path / "data/own name.toml"
    async with running(layout(tmp_path, f"os.system('cat \"{file}\" >> {copy}')")):
        pass
    assert not copy.read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sessions would draw the same ids")
async def test_a_worker_keeps_the_seed_that_the_import_gave(start):
    async with start as rig:
        drawn = value(await rig.call("draw"))
    assert drawn[0] == random.Random(42).random()
