"""Open bugs of workspaces and durable directories."""
# ruff: noqa: F811

import pytest

from tests.workspace.test_commands import workspace  # noqa: F401


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("an interactive bash treats all errors of expansion alike")
async def test_the_shell_goes_on_after_an_error_that_does_not_stop_bash(workspace):
    box, lines = workspace(), "echo $((1/0))\ntrue"
    assert (await box.shell(lines)).exit_code == (await box.run(lines)).exit_code


@known(
    "the lines that follow a `source` or an `eval` wait in a variable, and are evaluated from it"
)
@pytest.mark.parametrize("line", ["eval 'unset $(compgen -v s)'", "set -x; eval :"])
async def test_the_lines_after_an_eval_run_as_in_bash(workspace, line):
    ended = await workspace().shell(f"{line}\necho end")
    assert not ended.exit_code and "builtin" not in ended.text.partition("eval :")[2]


@known("each command's descriptors 0 to 2 are set for it, and put back")
async def test_the_shell_keeps_where_its_output_goes(workspace):
    box = workspace()
    await box.shell("exec >log")
    assert not (await box.shell("echo for the log")).text
