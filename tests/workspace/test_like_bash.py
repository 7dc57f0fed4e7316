"""A workspace's shell does what bash does, and its files carry nothing but their own bytes."""
# ruff: noqa: F811

import asyncio
import os
import subprocess
import sys
from contextlib import suppress
from random import Random

import pytest

from stoker.limits import MIB
from stoker.workflow.showing import SINK
from stoker.workspace import ready
from stoker.workspace.confinement import Confinement
from stoker.workspace.ready import Output
from tests.sandbox.rig import until
from tests.workspace.test_commands import AGENT, nap, running, workspace  # noqa: F401

LINES = [
    "[ -f missing ] && echo found", "false || echo other", "! true", "X=$((${X:-0} + 1)); echo $X",
    "false && true", "if false; then :; fi", "false | true", "mkdir -p d; cd d; basename $PWD",
    "f() { echo f; }; f", "[[ a == b ]] && echo same", "set -e", "set +e", "set -u",
    "cat <<END\n${X:-}\nEND", "(exit 3) && :",
]  # fmt: skip


@pytest.mark.parametrize("seed", range(3))
async def test_random_lines_do_as_in_bash(workspace, tmp_path, seed):
    box, lines = workspace(), ["set -e", *Random(seed).choices(LINES, k=40)]
    script = "".join(f"{line}\necho =$?\n" for line in lines)
    plain = await asyncio.to_thread(subprocess.check_output, ["bash", "-c", script], cwd=tmp_path)
    outputs = [await box.shell(line) for line in lines]
    assert "".join(f"{each.text}={each.exit_code}\n" for each in outputs) == plain.decode()


async def test_a_failure_still_ends_a_shell_that_asked_for_that(workspace):
    box = workspace()
    await box.shell("set -e")
    assert await box.shell("false; echo went on") == Output(1, "", restarted=True)


@pytest.mark.parametrize("typo", ["if [[ -f x ]; then :; fi", "[[ a == ", "case a in", "(( 1 +"])
async def test_a_syntax_error_spares_the_shell(workspace, typo):
    box = workspace(timeout_s=20)
    assert (await box.shell(typo)).exit_code == 2
    assert await box.shell("[[ a == a ]] && echo fine") == Output(0, "fine\n")


async def test_a_command_of_many_lines_runs(workspace):
    command = "wc -l <<END\n" + "a\n" * 47_000 + "END"
    assert await workspace(timeout_s=20).shell(command) == Output(0, "47000\n")


@pytest.mark.parametrize("option", "ev")
async def test_a_lost_shells_options_count_as_changes(workspace, option):
    first, second = workspace(), workspace()
    await first.shell(f"set -{option}")
    second.restore(first.snapshot())
    assert (await second.shell("true")).exit_code == 125


@pytest.mark.parametrize(("change", "exit_code"), [("cd /tmp", 125), ("true", 0)])
async def test_each_agent_that_used_a_lost_shell_is_told(workspace, change, exit_code):
    first, box = workspace(), workspace()
    for agent in "ab":
        AGENT.set(agent)
        await first.shell(change)
    box.restore(first.snapshot())
    for agent in "ab":
        AGENT.set(agent)
        told = await box.shell("true")
        assert (told.exit_code, told.restarted) == (exit_code, True)
        assert await box.shell("true", allow_new_shell=True) == Output(0, "")
        assert await box.shell("true") == Output(0, "")


async def test_a_shell_that_dies_between_commands_is_not_replaced_in_silence(workspace):
    box, top = workspace(), ready.directory()
    wait = "until {}; do sleep 0.01; done".format
    await box.shell(f"({wait('[ -e go ]')}; kill -9 $$; {wait('! kill -0 $$')}; touch dead) &")
    (top / "go").touch()
    await until((top / "dead").exists)
    assert (await box.shell("true")).restarted


async def test_what_bash_prints_at_its_start_stays_out_of_files(workspace):
    box = workspace(env={"LC_ALL": "xx_XX.UTF-8", "BASH_ENV": "start"})
    await box.write("start", "echo hello")
    await box.write("file", "one two")
    await box.edit("file", "two", "three")
    assert await box.read("file") == (ready.directory() / "file").read_text() == "one three"


async def test_edits_at_once_are_all_made(workspace):
    box = workspace()
    await box.write("file", "a b c")
    edits = [box.edit("file", each, each.upper()) for each in "abc"]
    await asyncio.gather(*edits, box.run("printf ' d' >> file"))
    assert await box.read("file") == "A B C d"


@pytest.mark.parametrize("lines", [2000, 20_000])
async def test_output_between_commands_is_cut_as_any_other(workspace, lines):
    box, top = workspace(), ready.directory()
    whole = (await box.shell(f"seq {lines}")).text
    await box.shell(f"((until [ -e go ]; do sleep 0.01; done; seq {lines}; touch done) &)")
    (top / "go").touch()
    await until((top / "done").exists)
    assert (await box.shell("true")).text == whole


async def test_the_end_of_a_large_pipe_is_read(workspace):
    program = "import fcntl, os; fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, 1 << 20)\n"
    program += "os.write(1, b'a line\\n' * 140000 + b'the end'); os._exit(0)"
    box = workspace(output_bytes=2 * MIB)
    for _ in range(10):
        assert (await box.run("exec python -S -", program)).text.endswith("the end")


@pytest.mark.parametrize("method", ["run", "shell"])
async def test_a_command_spares_a_server_that_an_older_program_starts(workspace, nap, method):
    box = workspace()
    await box.shell(f"(until [ -e go ]; do sleep 0.01; done; (setsid env -i {nap} &); touch up) &")
    waiting = asyncio.create_task(getattr(box, method)("touch go; sleep 60"))
    await until(lambda: (ready.directory() / "up").exists() and running(nap))
    waiting.cancel()
    await asyncio.wait([waiting])
    assert running(nap)


async def test_a_cancel_while_a_command_is_being_stopped_spares_the_shell(workspace):
    box = workspace()
    await box.shell("X=kept")
    SINK.set(lambda text: "stopping" in text and call.cancel())
    command = "trap 'echo stopping; sleep 60' TERM; sleep 60 & wait"
    call = asyncio.create_task(box.run(command, timeout_s=1))
    with suppress(asyncio.CancelledError):
        await call
    assert await box.shell("echo $X") == Output(0, "kept\n")


async def test_a_top_folder_that_shuts_its_owner_out_can_be_mended_after_a_move(workspace):
    await workspace().run("echo kept > file; chmod -R 644 .")
    mend = "stat -c %a /workspace; chmod 755 /workspace; cat file"
    assert await workspace().run(mend) == Output(0, "644\nkept\n")


@pytest.mark.parametrize(
    ("file", "size_mib", "is_mapped", "stopped"),
    [
        ("os.open('/dev/shm/a', os.O_RDWR | os.O_CREAT)", 40, True, ""),
        ("os.memfd_create('a')", 40, True, ""),
        ("os.memfd_create('a')", 80, False, "memory"),
        ("-1", 80, True, "memory"),
    ],
)
async def test_shared_memory_counts_once(workspace, file, size_mib, is_mapped, stopped):
    program = f"""import mmap, os, time
file, size = {file}, {size_mib * MIB}
if file >= 0: os.posix_fallocate(file, 0, size)
if {is_mapped}: (memory := mmap.mmap(file, size))[::4096] = bytes(size // 4096)
time.sleep({20 if stopped else 0.5})"""
    assert (await workspace(memory_bytes=64 * MIB).run("python -", program)).stopped == stopped


IN_A_JAIL = """
import asyncio, pathlib, subprocess, sys
from stoker.workspace.confinement import Confinement
from stoker.workspace.jail import Jail, JailCommand
top = pathlib.Path(sys.argv[1])
def run(command):
    outcome = asyncio.run(jail.run(JailCommand(command, False, "", 999, False), 60))
    print(outcome.data.decode(), end="")
"""


def test_python_may_be_reached_through_links(workspace, tmp_path):
    (tmp_path / "bin").mkdir()
    (link := tmp_path / "bin/python3").symlink_to(os.path.realpath(sys.executable))
    subprocess.run([link, "-m", "venv", "--without-pip", tmp_path / "env"], check=True)
    script = IN_A_JAIL + "jail = Jail(Confinement(), top); run('python -c \"print(1)\"')"
    command = [tmp_path / "env/bin/python", "-c", script, ready.directory()]
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    assert subprocess.check_output(command, env=env, text=True) == "1\n"


LATE_MOUNT = """
def mount(path):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "shared", "none", path], check=True)
mount(top / "shown")
jail = Jail(Confinement(readable=[top / "shown"]), top / "files")
run("true")
mount(volume := top / "shown/volume")
(volume / "marker").write_text("original")
run(f"(echo changed > {volume}/marker) 2>/dev/null")
print((volume / "marker").read_text())
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_a_volume_that_is_mounted_later_cannot_be_written(workspace, tmp_path):
    command = ["unshare", "--mount", sys.executable, "-c", IN_A_JAIL + LATE_MOUNT, tmp_path]
    assert subprocess.check_output(command, text=True) == "original\n"


@pytest.mark.parametrize("guard", ["set -u\ncd $UNSET", "cd ${UNSET:?}", "# why\n: ${UNSET?}"])
@pytest.mark.parametrize(
    "form", ["{}", "alias a=b\n{}", "{}\nalias a=b", "shopt -s extglob\n{}\n: !(a)"]
)
async def test_no_line_runs_after_a_variable_is_found_missing(workspace, guard, form):
    box = workspace()
    assert (await box.shell(f"{form.format(guard)}\ntouch went-on")).exit_code
    assert await box.shell("ls") == Output(0, "")


@pytest.mark.parametrize(
    "lines", ["# a\n# b", "echo a\n}\necho b", "shopt -s extglob\necho !(a)", "echo a\necho b \\\n"]
)
async def test_several_lines_do_as_in_a_new_bash(workspace, lines):
    box, lines = workspace(), f"exec 2>/dev/null\n{lines}"
    assert await box.shell(lines) == await box.run(lines)


async def test_a_commands_own_variables_do_not_disturb_its_later_lines(workspace):
    lines = "_part=x\neval :\necho $_part\nunset ${!_p*}\neval :\necho end"
    assert await workspace().shell(lines) == Output(0, "x\nend\n")


async def test_lines_are_not_skipped_in_silence_once_all_variables_are_unset(workspace):
    ended = await workspace().shell("eval 'unset $(compgen -v s)'\necho end")
    assert ended.exit_code or "end" in ended.text


@pytest.mark.parametrize("command", ["echo $?", "echo $?\n"])
async def test_a_command_sees_the_last_ones_exit_code(workspace, command):
    box = workspace()
    await box.shell("(exit 3)")
    assert await box.shell(command) == Output(0, "3\n")


@pytest.mark.parametrize(
    ("first", "second", "text"),
    [
        ("true", "alias rm='echo would remove'\nrm f", "would remove f\n"),
        ("true", "if :; then\n alias a=echo\nfi\nfalse; unalias -a x; ! :\necho $?", "1\n"),
        ("true", "if :; then\n alias a=echo\nfi\na b\nalias a='echo c'\na d\n", "b\nc d\n"),
        ("set -e", "cat <<END\nalias a\nEND\nalias a=b; ! :\necho c", "alias a\nc\n"),
        ("IFS=0", "echo a", "a\n"),
        ("set -x", "true\n", "++ true\n"),
    ],
)
async def test_what_wraps_a_command_does_not_show(workspace, first, second, text):
    box = workspace(timeout_s=20)
    await box.shell(first)
    assert await box.shell(second) == Output(0, text)


@pytest.mark.parametrize("number", [3, 4])
async def test_the_shell_keeps_a_descriptor(workspace, number):
    box = workspace()
    await box.shell(f"exec {number}>lock; flock {number}")
    assert await box.shell(f"echo kept >&{number}; cat lock") == Output(0, "kept\n")
    assert (await box.run("flock -n lock true")).exit_code == 1


async def test_a_cancel_while_the_jail_starts_loses_no_shell(workspace):
    box = workspace()
    call = asyncio.create_task(box.shell("true"))
    await asyncio.sleep(0)
    call.cancel()
    await asyncio.wait([call])
    assert await box.shell("true") == Output(0, "")


async def test_a_killed_write_leaves_no_draft(workspace, monkeypatch):
    kill = "import os; os.replace = lambda *_: os.kill(os.getpid(), 9)\n"
    await (box := workspace()).run("true")
    *python, run = box.confinement.python_command("files_main")
    monkeypatch.setattr(Confinement, "python_command", lambda *_: [*python, kill + run])
    with pytest.raises(OSError, match="killed"):
        await box.write("folder/file", "text")
    assert not os.listdir(ready.directory() / "folder")


@pytest.mark.parametrize(
    ("lines", "text"),
    [
        (". ./env; false | echo alias a\necho ${PIPESTATUS[0]}", "alias a\n1\n"),
        ("alias a=b; : last\necho $_", "last\n"),
        ("source ./env\ncase a in @(a|b)) greet;; esac\n# the end", "hello\n"),
        ("alias a=b; cat <<END\n" + "source x\n" * 50 + "END\n", "source x\n" * 50),
        ("alias a=echo\n" * 50 + "a b", "b\n"),
    ],
    ids=range(5),
)
async def test_a_line_that_changes_parsing_loses_nothing_for_the_next(workspace, lines, text):
    box = workspace()
    await box.write("env", "shopt -s extglob; alias greet='echo hello'")
    assert await box.shell(lines) == Output(0, text)


async def test_set_e_acts_after_a_sourced_file(workspace):
    lines = "set -e\n. /dev/null\n! true\n. /dev/null\necho a\nfalse\necho went on"
    assert await workspace().shell(lines) == Output(1, "a\n", restarted=True)
