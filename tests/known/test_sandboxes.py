"""Known faults of sandboxes. One that needs a freezer is in sandbox/test_paused_holder.py."""

import psutil
import pytest

from tests.cluster.test_private_files import layout, running
from tests.sandbox.rig import sandboxes, value
from tests.sandbox.test_import_and_objects import UNCOPYABLE, write_app
from tests.workflow.test_objects_on_workers import settled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the host itself needs the key")
async def test_the_app_s_code_in_a_host_s_own_process_cannot_read_the_cluster_s_file(tmp_path):
    copy, file = tmp_path / "copy", tmp_path / "data/own name.toml"
    async with running(layout(tmp_path, f"os.system('cat \"{file}\" >> {copy}')")):
        pass
    assert not copy.read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no fork can copy an open database")
async def test_an_import_that_leaves_a_database_open_runs_once_on_a_node(tmp_path):
    at_import = UNCOPYABLE["a.db"] + "\nwith open(HERE / 'runs', 'a') as runs: runs.write('x')"
    async with sandboxes(app=write_app(tmp_path, at_import)) as rig:
        rig.bind()
        value(await rig.call("add"))
        value(await settled(rig, "Shared.add", {}))
    assert (tmp_path / "runs").read_text() == "x"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the object has to keep its worker")
async def test_a_lost_worker_changes_no_answer_beside_a_library_s_thread(tmp_path):
    count = "threaded._n = getattr(threaded, '_n', 0) + 1; return threaded._n, os.getpid()"
    answers = []
    async with sandboxes(app=write_app(tmp_path, "import threaded", count)) as rig:
        rig.bind()
        for fate in ("kept", "lost"):
            first = await settled(rig, "Plain.add", {}, object_id=fate)
            if fate == "lost":
                psutil.Process(value(first)[1]).kill()
            answers.append(value(await settled(rig, "Plain.add", {}, first, object_id=fate))[0])
    assert answers[0] == answers[1]
