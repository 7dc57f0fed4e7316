"""Open bugs on a machine that is short of threads or files."""

import pytest

from stoker.host.execution.executor import WorkerSpec
from stoker.host.execution.interface import AgentParked
from tests.execution import agents
from tests.execution.rig import running
from tests.execution.test_lost_workers import APP, TIMES, patient  # noqa: F401

NO_THREAD = """
import threading

def start(thread, start=threading.Thread.start):
    if thread.name == "stoker-watchdog" and due("no thread"):
        raise RuntimeError("can't start new thread")
    start(thread)

threading.Thread.start = start
"""
PARKS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="taken for its own failure")


@pytest.mark.parametrize("times", [1, pytest.param(TIMES, marks=PARKS)])
async def test_a_run_waits_out_workers_that_have_no_room_for_a_thread(tmp_path, times):
    (path := tmp_path / "faulty.py").write_text(APP.format(folder=str(tmp_path)) + NO_THREAD)
    (tmp_path / "no thread").write_text(str(times))
    async with running(agents.app, WorkerSpec((str(path),))) as core:
        event = await core.settled(core.start("gated"))
    assert not isinstance(event, AgentParked), event.reason
    assert (tmp_path / "no thread").read_text() == "0"
