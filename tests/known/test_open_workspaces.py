"""Open bugs of workspaces and durable directories."""
# ruff: noqa: F811

import pytest

from stoker.sandbox.directories import Directories
from stoker.workspace.directory import DurableDirectory, NoRoom
from tests.host import test_unsaved_state
from tests.host.rig import simulated, turn
from tests.host.test_background_work import drain, holder, work_in_the_background
from tests.host.test_directories import begin, crash_sandboxes
from tests.workspace.test_commands import workspace  # noqa: F401


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("an interactive bash treats all errors of expansion alike")
@pytest.mark.parametrize("line", ["echo $((1/0))", "readonly a=1; a=2"])
async def test_the_shell_goes_on_after_an_error_that_does_not_stop_bash(workspace, line):
    box, lines = workspace(), f"{line}\ntrue"
    assert (await box.shell(lines)).exit_code == (await box.run(lines)).exit_code


@known(
    "the lines that follow a `source` or an `eval` wait in a variable, and are evaluated from it"
)
@pytest.mark.parametrize("line", ["eval 'unset $(compgen -v s)'", "set -x; eval :"])
async def test_the_lines_after_an_eval_run_as_in_bash(workspace, line):
    ended = await workspace().shell(f"{line}\necho end")
    assert not ended.exit_code and "builtin" not in ended.text.partition("eval :")[2]


@known("the shell's own lines are read and run as a command's are")
@pytest.mark.parametrize("line", ["set -v", "set -T; trap 'echo returned' RETURN"])
async def test_a_traced_shell_shows_only_its_commands(workspace, line):
    box = workspace()
    await box.shell(line)
    text = (await box.shell("eval :\ntrue")).text
    assert "builtin" not in text and "returned" not in text


@known("each command's descriptors 0 to 2 are set for it, and put back")
async def test_the_shell_keeps_where_its_output_goes(workspace):
    box = workspace()
    await box.shell("exec >log")
    assert not (await box.shell("echo for the log")).text


@known("a directory that finds no room at its release is given up")
@simulated(shards=1)
async def test_background_work_outlasts_a_release_that_finds_no_room(c, monkeypatch):
    async def cramped(*_):
        raise NoRoom(1)

    session, _ = await begin(c)
    await turn(session, "a")
    work_in_the_background(c)
    with monkeypatch.context() as patch:
        patch.setattr(DurableDirectory, "save", cramped)
        await drain(c, within_s=60)
    assert await turn(session, "b") == ["a+b", 1]


@known("a stopped node has nowhere to leave its last save")
@simulated(shards=1)
async def test_background_work_outlasts_a_stop_while_the_ledger_is_down(c):
    session, _ = await begin(c)
    await turn(session, "a")
    work_in_the_background(c)
    (node,) = (it.name for it in c.config.nodes if holder(c) in [i.name for i in it.instances])
    with c.faulty("kill", "ledger", [], 3):
        await c.stop(node)
    assert await turn(session, "b") == ["a+b", 1]


@known("a host ends a cancelled call without hearing from its sandbox")
@simulated(shards=1)
async def test_a_cancelled_calls_work_outlives_its_sandbox(c, monkeypatch):
    session, begin_job = await test_unsaved_state.begin(c), Directories.begin
    with monkeypatch.context() as patch:
        patch.setattr(Directories, "begin", lambda it, job: job.only_saves or begin_job(it, job))
        await turn(session, "cancel")
    await crash_sandboxes(c)
    assert await turn(session, "last") == ["cancel", "last"]
