"""Agents that share a workspace's shell each keep their own folder."""

# ruff: noqa: F811

import pytest

from stoker.workspace.ready import Output
from tests.workspace.test_commands import AGENT, workspace  # noqa: F401


@pytest.fixture
def shell(workspace):
    box = workspace()

    async def as_agent(agent, command, **options):
        AGENT.set(agent)
        return await box.shell(command, **options)

    return as_agent


@pytest.mark.parametrize("options", ["", "set -eu", "cd() { false; }; CDPATH=/usr"])
@pytest.mark.parametrize("name", ["a", "'-a b {} é'", "$'line\\n7\\n\\xff'", "link"])
async def test_each_comes_back_to_its_own(shell, name, options):
    await shell("0.1", f"{options}\nmkdir real; ln -s real link; mkdir -p ./{name}; X=shared")
    await shell("0.1", f"builtin cd ./{name}")
    own = await shell("0.1", "pwd")
    assert await shell("0.2", "pwd; echo $X; builtin cd /tmp") == Output(0, "/workspace\nshared\n")
    assert await shell("0.1", "pwd") == own != Output(0, "/workspace\n")
    assert await shell("0.2", "pwd") == Output(0, "/tmp\n")


@pytest.mark.parametrize("line", ["unset PWD", "PWD=/etc", "unset $(compgen -v) 2>/dev/null"])
async def test_the_folder_is_the_real_one_whatever_the_variables_say(shell, line):
    await shell("0.2", "cd /usr")
    await shell("0.1", f"cd /tmp; {line}")
    places = [(await shell(agent, "pwd -P")).text for agent in ("0.2", "0.1")]
    assert places == ["/usr\n", "/tmp\n"]


async def test_a_child_starts_where_its_ancestor_is(shell):
    await shell("0", "cd /usr")
    await shell("0.1", "cd /tmp")
    places = [(await shell(agent, "pwd")).text for agent in ("0.2.5", "0.1.5", "0.11", "0")]
    assert places == ["/usr\n", "/tmp\n", "/usr\n", "/usr\n"]


async def test_the_way_back_is_its_own_too(shell):
    await shell("0.1", "cd /usr; pushd /usr/bin; pushd /usr/lib; cd /etc")
    assert (await shell("0.2", "cd -")).exit_code and (await shell("0.2", "popd")).exit_code
    await shell("0.2", "pushd /tmp; pushd /dev")
    assert (await shell("0.1", "cd -; dirs")).text == "/usr/lib\n/usr/lib /usr/bin /usr\n"


async def test_a_stopped_command_leaves_its_agent_where_it_had_got_to(shell):
    await shell("0.2", "cd /usr")
    assert (await shell("0.1", "cd /tmp; sleep 60", timeout_s=0.5)).stopped
    assert [(await shell(it, "pwd")).text for it in ("0.2", "0.1")] == ["/usr\n", "/tmp\n"]


@pytest.mark.parametrize("options", ["", "set -e"])
async def test_a_command_whose_folder_is_gone_runs_nowhere(shell, options):
    await shell("0.1", f"{options}\nmkdir build; cd build")
    await shell("0.2", "rmdir build; touch precious")
    refused = await shell("0.1", "rm -f *")
    assert refused.exit_code == 125 and "/workspace/build is gone" in refused.text
    assert await shell("0.1", "ls") == Output(0, "precious\n")


async def test_a_lost_shell_counts_as_changed_though_its_last_user_was_at_the_top(shell):
    await shell("0.1", "cd /tmp")
    await shell("0.2", "true")
    await shell("0.2", "exit")
    assert (await shell("0.1", "true")).exit_code == 125


@pytest.mark.parametrize(("then", "expected"), [("mkdir $PWD; touch $PWD/new", 0), ("true", 125)])
async def test_a_folder_that_both_are_in_is_removed_by_one(shell, then, expected):
    await shell("0.1", "mkdir a; cd a")
    await shell("0.2", "cd a")
    await shell("0.2", f"rmdir ../a; {then}")
    assert (await shell("0.1", "ls new")).exit_code == expected


async def test_a_variable_that_cd_cannot_set_does_not_make_a_folder_seem_gone(shell):
    await shell("0.1", "cd /usr")
    await shell("0.2", "cd /tmp; readonly OLDPWD")
    assert [(await shell(it, "pwd")).text for it in ("0.1", "0.2")] == ["/usr\n", "/tmp\n"]
