"""A workspace's commands under real bubblewrap, against files and servers that the tests make."""

import asyncio
import hashlib
import os
import socket
import uuid
from contextvars import ContextVar

import psutil
import pytest

from stoker import BadRequest, ConfigError, TooLarge
from stoker.limits import MIB
from stoker.workflow.files import CALL_FILES, CallFiles, File
from stoker.workflow.showing import SINK
from stoker.workflow.tooling import Step, run_as
from stoker.workspace import ready
from stoker.workspace.confinement import Confinement
from stoker.workspace.ready import Output, Workspace
from tests.needs import require_bubblewrap
from tests.sandbox.rig import until

SERVE = "python -m http.server 8123 -b 127.0.0.1 &>/dev/null &"
CONNECT = "(: <>/dev/tcp/127.0.0.1/{}) 2>/dev/null".format
AGENT = ContextVar("the calling agent", default="0")
either_way = pytest.mark.parametrize("bubblewrap", [True, False])


@pytest.fixture
def workspace(tmp_path, monkeypatch):
    require_bubblewrap()
    (tmp_path / "files").mkdir()
    monkeypatch.setattr(ready, "directory", lambda: tmp_path / "files")
    monkeypatch.setattr(ready, "_calling_agent", AGENT.get)
    made = []

    def make(**limits):
        made.append(type("Box", (Workspace,), {"confinement": Confinement(**limits)})())
        return made[-1]

    yield make
    for each in made:
        if each._jail:
            each._jail.close()


@pytest.fixture
def nap():
    """A command that sleeps, and that no other process of the machine has."""
    return f"sleep 60.{uuid.uuid4().int}"


def running(command):
    return sum(p.info["cmdline"] == command.split() for p in psutil.process_iter(["cmdline"]))


@either_way
async def test_only_the_shell_keeps_its_folder_variables_and_programs(workspace, nap, bubblewrap):
    box = workspace(bubblewrap=bubblewrap)
    assert await box.run(f"{nap} & cat; echo é >&2; exit 3", "given ") == Output(3, "given é\n")
    assert not running(nap)
    await box.shell(f"mkdir a; cd a; declare X=1; f() {{ echo f; }}; PS1=x; {nap} &")
    table = {
        "basename $PWD; echo $X; f": Output(0, "a\n1\nf\n"),
        "cat <<'END'\n\tit's !! $X\nEND": Output(0, "\tit's !! $X\n"),
        "cat; printf 'no end \\xff'; false": Output(1, "no end \ufffd"),
        "exec >/dev/null 3>/dev/null": Output(0, ""),
        "": Output(0, ""),
        "yes | head -1": Output(0, "y\n"),
        "echo " + "x" * 90_000 + " | wc -c": Output(0, "90001\n"),
    }
    assert {command: await box.shell(command) for command in table} == table
    assert (await box.shell("echo 'unclosed")).exit_code == 2
    assert await box.run("ls; echo $X") == Output(0, "a\n\n") and running(nap)
    assert await box.shell("exit 4") == Output(4, "exit\n", restarted=True)
    assert await box.shell("echo $X", allow_new_shell=True) == Output(0, "\n")
    box._jail.close()
    await until(lambda: not running(nap))
    assert await box.run("ls") == Output(0, "a\n")
    assert await box.shell("ls") == Output(0, "a\n", restarted=True)


@pytest.mark.parametrize("method", ["run", "shell"])
@pytest.mark.parametrize(
    "form",
    [
        "{}",
        "f() {{ while true; do {} | cat; done; }}; f",
        "while true; do :; done",
        "(trap '' INT TERM; {})",
        "(setsid {0} &); x=$({0})",
        "{} & wait",
    ],
)
async def test_stopping_a_command_spares_the_shell_and_older_programs(workspace, nap, method, form):
    box, heard, older = workspace(), [], nap + "1"
    await box.shell(f"X=kept; {older} &")
    SINK.set(heard.append)
    command = f"echo begun; {form.format(nap)}; touch went-on"
    output = await getattr(box, method)(command, timeout_s=0.5)
    assert output.stopped == "time" and output.exit_code and output.text.startswith("begun\n")
    heard.clear()
    call = asyncio.create_task(getattr(box, method)(command))
    await until(lambda: heard)
    call.cancel()
    await asyncio.wait([call])
    assert call.cancelled() and not running(nap) and running(older)
    assert await box.shell("echo $X; ls") == Output(0, "kept\n")


async def test_a_shell_that_will_not_stop_is_killed(workspace):
    box = workspace(timeout_s=0.3)
    output = await box.shell("trap '' USR1; while true; do :; done", timeout_s=1000)
    assert output.stopped == "time" and output.restarted
    assert await box.shell("echo new", allow_new_shell=True) == Output(0, "new\n")


async def test_a_command_sees_only_its_own_files_variables_and_processes(
    workspace, tmp_path, monkeypatch
):
    monkeypatch.setenv("NODES_SECRET", "1")
    for name in ("secret", "shown"):
        (tmp_path / name).write_text(name)
    box = workspace(readable=[tmp_path / "shown"], env={"GIVEN": "1"})
    await box.run(f"ln -s {tmp_path}/secret link")
    for path in ("link", "../secret", f"{tmp_path}/secret"):
        with pytest.raises(OSError, match="No such file"):
            await box.read(path)
    assert await box.read(f"{tmp_path}/shown") == "shown"
    with pytest.raises(OSError, match="Read-only"):
        await box.write(f"{tmp_path}/shown", "changed")
    await box.run("echo changed > link")
    assert (tmp_path / "secret").read_text() == "secret"
    variables = (await box.shell("env")).text
    assert "GIVEN=1" in variables and "NODES_SECRET" not in variables
    assert (await box.run(f"test -e /proc/{os.getpid()}")).exit_code == 1
    assert (await box.run("grep CapEff /proc/self/status")).text.split()[1] == "0" * 16


async def test_it_has_a_network_of_its_own(workspace):
    with socket.create_server(("127.0.0.1", 0)) as server:
        connect = CONNECT(server.getsockname()[1])
        assert (await workspace().run(connect)).exit_code == 1
    box = workspace(timeout_s=30)
    await box.shell(SERVE)
    assert await box.run(f"until {CONNECT(8123)}; do sleep 0.05; done") == Output(0, "")
    assert (await workspace().run(CONNECT(8123))).exit_code == 1


@pytest.mark.parametrize(
    ("limit", "command"),
    [
        ("processes", "for n in {1..12}; do NAP & done; wait"),
        ("memory", "for n in 1 2 3; do python -c 'import os; x = b\"x\" * 30_000_000; os.system(\"exec NAP\")' & done; wait"),  # noqa: E501
        ("memory", "head -c 40M /dev/zero | tee /dev/shm/a > /tmp/a; NAP"),
    ],
)  # fmt: skip
async def test_past_a_limit_all_its_processes_end_and_its_files_stay(
    workspace, nap, limit, command
):
    box = workspace(processes=10, memory_bytes=64 * MIB, timeout_s=30)
    command = command.replace("NAP", nap)
    output = await box.shell(f"touch kept; {command}")
    assert (output.stopped, output.exit_code, output.restarted) == (limit, 137, True)
    assert not running(nap)
    later = f"(until [ -e go ]; do sleep 0.05; done; {command}) &"
    assert await box.shell(f"{{ {later} }} 2>/dev/null", allow_new_shell=True) == Output(0, "")
    (ready.directory() / "go").touch()
    await until(lambda: not box._jail.alive)
    assert await box.shell("ls") == Output(0, "go\nkept\n", restarted=True)


async def test_long_output_keeps_its_start_and_its_end(workspace):
    box, heard = workspace(output_bytes=14), []
    SINK.set(heard.append)
    for method in (box.run, box.shell):
        assert (await method("seq 7")).text == "1\n2\n3\n4\n5\n6\n7\n"
        assert (await method("seq 999999")).text == "1\n2\n3\n4\n[6888874 bytes left out]\n999999\n"
        assert "".join(heard).endswith("999999\n")
        heard.clear()
        await method("printf '\\xc3'; sleep 0.1; printf '\\xa9'")
        assert heard == ["é"]


async def test_a_write_keeps_the_files_mode_and_its_symbolic_links(workspace):
    box = workspace()
    await box.run("echo old > script; chmod 750 script; ln -s script link")
    await box.write("link", "new\n")
    shown = await box.run("cat script; stat -c %a script; readlink link; ls -A")
    assert shown.text.split() == ["new", "750", "script", "link", "script"]


async def test_a_write_that_is_stopped_leaves_the_file_old_or_new(workspace, tmp_path):
    box, old, new = workspace(), "old\n" * 2_000_000, "new\n" * 2_000_000
    (file := tmp_path / "files/f").write_text(old)
    before = os.stat(tmp_path / "files").st_mtime_ns, len(old)
    task = asyncio.create_task(box.write("f", new))
    while (os.stat(file.parent).st_mtime_ns, file.stat().st_size) == before and not task.done():  # noqa: ASYNC110
        await asyncio.sleep(0)
    assert file.read_text() in (old, new), "a kill at this moment would cut it"
    task.cancel()
    await asyncio.wait([task])
    assert file.read_text() in (old, new) and os.listdir(file.parent) == ["f"]


async def test_files_are_read_and_written_exactly_or_refused(workspace):
    box, path, text = workspace(), "-a b/$(it's).txt", "é\r\n\0" * 300_000 + "aaa"
    await box.write(path, text)
    await box.edit(path, "aaa", "baaa")
    assert await box.read(path) == text[:-3] + "baaa"
    await box.run("head -c 3M /dev/zero > large; printf '\\xff' > binary; mkfifo pipe")
    for call, error, words in [
        (box.edit(path, "aa", ""), BadRequest, "more than once"),
        (box.edit(path, "c", ""), BadRequest, "nowhere"),
        (box.read("large"), TooLarge, "read a part"),
        (box.read("binary"), UnicodeDecodeError, "0xff"),
        (box.write("large/file", ""), OSError, "File exists"),
        (box.read("pipe"), OSError, "^pipe: Not a regular file"),
        (box.write("pipe", ""), OSError, "^pipe: Not a regular file"),
        (box.read("."), OSError, "Is a folder"),
        (box.read("absent"), OSError, "^absent: No such file"),
        (box.run("x" * 100_001), TooLarge, "write it to a file"),
        (box.shell("a\0b"), BadRequest, "zero byte"),
        (box.shell("true", timeout_s=0), BadRequest, "above 0"),
    ]:
        with pytest.raises(error, match=words):
            await call


@pytest.mark.parametrize("bwrap", [None, "#!/bin/sh\necho 'bwrap: No permissions' >&2; exit 1"])
async def test_where_it_cannot_confine_it_runs_nothing(workspace, tmp_path, monkeypatch, bwrap):
    if bwrap:
        (tmp_path / "bwrap").write_text(bwrap)
        (tmp_path / "bwrap").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    cause = "No permissions" if bwrap else "there is no `bwrap`"
    with pytest.raises(ConfigError, match=f"{cause}.*apt install bubblewrap.*bubblewrap=False"):
        await workspace().run("touch ran")
    assert await workspace(bubblewrap=False).run("ls") == Output(0, "")


@pytest.mark.parametrize(
    "limits",
    [{"processes": 0}, {"memory_bytes": "4G"}, {"output_bytes": 3 * MIB}, {"readable": "/opt"}],
)
def test_a_bad_limit_is_refused_at_import(limits):
    with pytest.raises(ConfigError, match=next(iter(limits))):
        Confinement(**limits)


@pytest.mark.parametrize("loss", ["its sandbox", "a kill", "a cancel"])
@pytest.mark.parametrize("change", ["cd build", "TOP=build", "export PATH=/bin", "rm() { :; }"])
async def test_no_command_runs_unawares_in_a_shell_that_has_lost_its_state(workspace, loss, change):
    box = workspace()
    await box.run("mkdir build; touch main.py")
    assert not (await box.shell(change)).restarted
    if loss == "its sandbox":
        saved, box = box.snapshot(), workspace()
        box.restore(saved)
    elif loss == "a kill":
        await box.run(f"kill -9 {(await box.shell('echo $$')).text.strip()}; sleep 0.1")
    else:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(box.shell("exec sleep 60"), 0.5)
    for refused in await asyncio.gather(*(box.shell("rm -rf ./${TOP:-}/*") for _ in range(3))):
        assert (refused.exit_code, refused.restarted) == (125, True) and "not run" in refused.text
    assert await box.shell("ls", allow_new_shell=True) == Output(0, "build\nmain.py\n")
    assert await box.shell("true") == Output(0, "")


@pytest.mark.parametrize(
    "change",
    ["BASH_DIR=a", "LINES=5", "HOSTNAME=a", "IFS=", "unset HOSTNAME", "set -- a", "set -eu",
     "set -C", "shopt -s dotglob", "alias rm=:", "trap : EXIT", "ulimit -n 64", "umask 077"],
)  # fmt: skip
async def test_every_kind_of_change_to_a_shell_counts(workspace, change):
    first, second = workspace(), workspace()
    assert await first.shell(change) == Output(0, "")
    second.restore(first.snapshot())
    assert (await second.shell("true")).exit_code == 125


async def test_a_shell_that_was_as_new_is_replaced_without_refusing_a_command(workspace):
    first, second = workspace(), workspace()
    await first.shell("echo a | grep a; [[ a =~ a ]]; (cd /tmp); false")
    second.restore(first.snapshot())
    assert await second.shell("cd /tmp; echo ran") == Output(0, "ran\n", restarted=True)
    (third := workspace()).restore(second.snapshot())
    assert (await third.shell("echo ran")).exit_code == 125


async def test_the_shells_own_traps_do_not_let_the_rest_of_a_stopped_line_run(workspace):
    box = workspace()
    await box.shell("touch a; trap : INT TERM USR1")
    assert (await box.shell("(sleep 60; cp a b); rm a", timeout_s=0.5)).exit_code
    assert (await box.shell("ls")).text == "a\n"


async def test_the_machines_own_tmp_is_not_counted_as_memory_when_it_is_shown(workspace):
    box = workspace(readable=["/tmp"], memory_bytes=64 * MIB)
    assert await box.run("sleep 0.5; echo done") == Output(0, "done\n")


async def test_any_file_goes_in_and_out_by_reference(workspace, monkeypatch):
    box, data = workspace(), os.urandom(3 * MIB)
    CALL_FILES.set(files := CallFiles({"given": data}))
    run_as(Step("key", "box", "s~1", 1))
    given = File("s", "given", "x", len(data), "image/png", hashlib.sha256(data).hexdigest())
    await box.put_file("a/shot.png", given)
    await box.run("cat a/shot.png a/shot.png > twice.png")
    file = await box.get_file("twice.png")
    assert (file.path, file.media_type, files.saved[0].data) == ("twice.png", "image/png", 2 * data)
    monkeypatch.setattr(ready, "CALL_FILES_BYTES_MAX", 6 * MIB - 1)
    with pytest.raises(TooLarge):
        await box.get_file("twice.png")
