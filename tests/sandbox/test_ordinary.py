"""A tool gives the answer that the same code gives in a plain program."""

import json
import signal
import subprocess
import sys

import pytest

from tests.sandbox import ordinary_app
from tests.sandbox.rig import on, pids_in, sandboxes, value

APP = ordinary_app.__file__


@pytest.fixture(scope="module")
def expected():
    return json.loads(subprocess.check_output([sys.executable, "-P", APP]))


@pytest.mark.parametrize(
    "tool", ["perform", "perform_plainly", "perform_shared", "Box.perform", "SharedBox.perform"]
)
async def test_processes_signals_and_tasks_behave_as_in_a_program(tool, expected):
    async with sandboxes(app=APP) as rig:
        rig.bind()
        said = {}
        for name in expected:
            target = on(1, object_id=name) if "." in tool else None
            result = await rig.call(tool, {"name": name}, target=target, timeout_s=60)
            said[name] = value(result)
    assert said == expected


async def test_a_script_that_kills_its_group_spares_other_calls_of_a_shared_worker(tmp_path):
    started, go = tmp_path / "started", tmp_path / "go"
    async with sandboxes(app=APP) as rig:
        waits = f"echo $$ > {started}; until [ -e {go} ]; do sleep 0.01; done"
        neighbour = rig.call("shell", {"command": waits})
        await pids_in(started)
        assert value(await rig.call("shell", {"command": "kill 0"})) == -signal.SIGTERM
        go.touch()
        assert value(await neighbour) == 0


@pytest.mark.parametrize("set_up", [False, True])
async def test_what_a_tool_logs_has_no_credentials(set_up, capfd):
    async with sandboxes(app=APP) as rig:
        value(await rig.call("complain", {"set_up": set_up}))
    log = capfd.readouterr().err
    assert f"{'mine: ' * set_up}sent Bearer [redacted]" in log
    assert "no way to db://" in log
    assert "made-up" not in log


async def test_what_a_tools_program_prints_has_no_credentials(capfd):
    command = (
        "exec >&2; printf 'Bearer '; printf 'made-up-token\\n';"
        " echo db://me:p@made-up@nowhere/0; printf db://me:made-up/1@nowhere"
    )
    async with sandboxes(app=APP) as rig:
        value(await rig.call("shell", {"command": command}))
    log = capfd.readouterr().err
    assert log.count("[redacted]") == 3
    assert "made-up" not in log
