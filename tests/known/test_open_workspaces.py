"""Open bugs of workspaces and durable directories."""
# ruff: noqa: F811

import subprocess
import sys
from contextlib import suppress

import pytest

import stoker
from stoker.workspace import files_main
from tests.needs import require_bubblewrap
from tests.workspace.test_commands import workspace  # noqa: F401

app = stoker.App("open-workspaces")


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@app.stateful(retries=0)
class Project(stoker.Workspace):
    async def preview(self) -> None:
        await self.shell("sleep 60 & echo $! > server")
        raise RuntimeError("the server did not answer")


@app.agent
async def previewer(is_first: bool) -> stoker.Output:
    project = Project()
    if not is_first:
        await project.shell("true")
    with suppress(stoker.CallFailed):
        await project.preview()
    return await project.shell("kill -0 $(cat server)")


@known("the jail is taken for a program of the call that started it")
def test_a_first_call_that_does_not_succeed_spares_the_shell(rehearse):
    require_bubblewrap()
    assert not rehearse(app, previewer, {"is_first": True}, crash=False).result.restarted


@known("nothing tells the jail that a call has failed")
def test_a_failed_method_leaves_no_program_in_the_shell(rehearse):
    require_bubblewrap()
    assert rehearse(app, previewer, {"is_first": False}, crash=False).result.exit_code == 1


@known("each command's descriptors 0 to 4 are set for it, and put back")
async def test_the_shell_keeps_a_descriptor(workspace):
    box = workspace()
    await box.shell("exec 3>lock; flock 3")
    assert (await box.run("flock -n lock true")).exit_code == 1


@known("a draft has a name while it is written")
def test_a_killed_write_leaves_no_draft(tmp_path):
    kill = "import os, runpy; os.dup2(2, 3); os.replace = lambda *_: os.kill(os.getpid(), 9)\n"
    run = f"runpy.run_path({files_main.__file__!r}, run_name='__main__')"
    subprocess.run([sys.executable, "-c", kill + run, "write", tmp_path / "f", "1"], input=b"a")
    assert not list(tmp_path.glob(".stoker-*"))


@known("an interactive bash treats all errors of expansion alike")
@pytest.mark.parametrize("lines", ["echo $((1/0))\ntrue", "alias a=b\n: ${UNSET?}\ntrue"])
async def test_the_shell_stops_after_just_the_errors_that_stop_bash(workspace, lines):
    box = workspace()
    assert bool((await box.shell(lines)).exit_code) == bool((await box.run(lines)).exit_code)
