"""Tools that misbehave in every way that a sandbox must contain."""

import asyncio
import atexit
import ctypes
import functools
import itertools
import mimetypes
import multiprocessing
import os
import pty
import resource
import shlex
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import stoker
from stoker.limits import VALUE_BYTES_MAX

app = stoker.App("tools")

# A shell, a child, a child in a session of its own, and an orphan: each notes its pid.
TREE = """
sleep 600 & echo $! >> "$0"
setsid sleep 600 & echo $! >> "$0"
(sleep 600 & echo $! >> "$0")
(setsid sleep 600 & echo $! >> "$0")
echo $$ >> "$0"
wait
"""
TREE_SIZE = 5
WRITER = 'echo $$ >> "$0.pids"; while :; do echo child >> "$0"; done'
WRITERS = 7


def both(function):
    """As it is by default, and as `shared_NAME` with the opt-in."""
    app.tool(name=f"shared_{function.__name__}", shared=True)(function)
    return app.tool(function)


def note(path):
    with open(path, "a") as file:
        file.write(f"{os.getpid()}\n")


@both
async def echo(text: str) -> str:
    return text


@both
async def pid() -> int:
    return os.getpid()


@both
async def key() -> str:
    return stoker.step().key


async def wait_for_file(path, started):
    note(started)
    while not os.path.exists(path):  # noqa: ASYNC110, ASYNC240
        await asyncio.sleep(0.01)


@both
async def wait_for(path: str, started: str) -> int:
    await wait_for_file(path, started)
    return os.getpid()


def sync_wait_for_file(path, started):
    note(started)
    while not os.path.exists(path):
        time.sleep(0.01)


@app.tool
def sync_wait_for(path: str, started: str) -> int:
    sync_wait_for_file(path, started)
    return os.getpid()


@app.tool
def like_a_script() -> str:
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    return asyncio.run(asyncio.sleep(0, stoker.step().key))


@app.tool
def sync_raise() -> None:
    next(iter(()))


_client = []


@both
async def lazy_client(started: str = "") -> bool:
    """The first call starts a task that all later ones rely on, as a connection pool would."""
    if not _client:
        _client.append(asyncio.create_task(asyncio.sleep(600)))
    if started:
        note(started)
        await asyncio.sleep(600)
    return not _client[0].done()


@app.tool
def sync_pid() -> int:
    return os.getpid()


@app.tool
def spin(started: str) -> None:
    note(started)
    sum(range(10**15))


@both
async def block(started: str) -> None:
    note(started)
    sum(range(10**15))


@both
async def stubborn(started: str) -> None:
    note(started)
    while True:
        try:
            await asyncio.sleep(600)
        except asyncio.CancelledError:
            continue


@both
async def threaded(started: str) -> None:
    await asyncio.to_thread(_note_and_sleep, started)


def _note_and_sleep(started):
    note(started)
    time.sleep(600)


@both
async def forks(started: str) -> None:
    multiprocessing.get_context("fork").Process(target=_note_and_sleep, args=(started,)).start()
    await asyncio.sleep(600)


@both
async def async_tree(started: str) -> None:
    process = await asyncio.create_subprocess_exec("sh", "-c", TREE, started)
    await process.wait()


@app.tool
def sync_tree(started: str) -> None:
    subprocess.run(["sh", "-c", TREE, started], check=False)


@app.tool
def leave_a_daemon_and_crash(started: str) -> None:
    os.system(f"setsid sh -c 'echo $$ > {started}; exec sleep 600' &")
    while not (os.path.exists(started) and os.path.getsize(started)):
        time.sleep(0.001)
    os._exit(3)


@app.tool
def status_on_a_terminal() -> int:
    """As `pexpect` does. An orphan that ends later shows that orphans have been reaped."""
    child, _ = pty.fork()
    if not child:
        os._exit(7)
    os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
    orphan = subprocess.check_output("sleep 1 >/dev/null & echo $!", shell=True)
    while os.path.exists(f"/proc/{int(orphan)}"):
        time.sleep(0.01)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


@both
async def crash(how: str) -> None:
    await asyncio.sleep(0)
    if how == "segfault":
        ctypes.string_at(0)
    elif how == "thread":
        await asyncio.to_thread(lambda: (time.sleep(0.05), os._exit(3)))
    elif how == "sys.exit":
        sys.exit(3)
    os._exit(3)


@both
async def crash_in_a_thread_once(exists: str, started: str) -> None:
    await asyncio.to_thread(lambda: (sync_wait_for_file(exists, started), os._exit(3)))


@both
async def wait_with_a_handler_that_blocks(started: str) -> None:
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, time.sleep, 600)
    await wait_for_file(started + ".never", started)


@both
async def doze(started: str) -> None:
    """Blocks the loop, but lets threads run."""
    sync_wait_for_file(started + ".go", started)


@both
async def oversized() -> str:
    return "x" * VALUE_BYTES_MAX


def start_every_way(folder):
    """What each way to start a process prints or raises. It should not depend on who starts it."""
    bare = {"PATH": os.defpath, "odd.name": "\udcff=", "LC_ALL": "C"}
    limit = partial(resource.setrlimit, resource.RLIMIT_NOFILE, (16, 16))
    ignored = "grep SigIgn /proc/self/status | tail -c 9"
    ways = {
        "a folder": (["pwd"], {"cwd": folder}),
        "an environment": (["env", "-u", "STOKER_CALL"], {"env": bare}),
        "a name": (["alias", "-c", "echo $0"], {"executable": "sh"}),
        "a path": ([Path("/bin/echo"), b"\xff", ""], {}),
        "long arguments": (["echo", *["x" * 100_000] * 5], {}),
        "input": (["cat"], {"input": b"said"}),
        "descriptors": ("ls /proc/self/fd | wc -l", {"shell": True}),
        "a mask": ("umask", {"shell": True, "umask": 0o27}),
        "signals": (f"echo $(( 0x$({ignored}) & 0x1001000 ))", {"shell": True}),
        "limits": ("ulimit -n", {"shell": True, "preexec_fn": limit}),
        "a user": (["id", "-u"], {"user": os.getuid()}),
        "a failure": (["false"], {}),
        "no program": (["no-such-program"], {}),
        "no folder": (["true"], {"cwd": folder + "/none"}),
        "no right": ([folder], {}),
        "a null": (["echo", "\0"], {}),
    }
    outcomes = {}
    for way, (args, options) in ways.items():
        try:
            outcomes[way] = repr(subprocess.check_output(args, **options))
        except ValueError:
            outcomes[way] = "ValueError"
        except (OSError, subprocess.SubprocessError) as error:
            outcomes[way] = f"{type(error).__name__}: {error}"
    by_place = subprocess.Popen(["ulimit -n"], -1, None, None, -1, None, limit, True, True)
    return {**outcomes, "by place": repr(by_place.communicate())}


@functools.cache
def _pid_at_first_use() -> int:
    return os.getpid()


class _Plain:
    def __init__(self) -> None:
        self.count = 0

    async def add(self) -> int:
        self.count += 1
        return self.count

    async def pid(self) -> int:
        return _pid_at_first_use()

    async def register(self) -> bool:
        """Whether a library's private table knew the type before."""
        known = mimetypes.guess_type("a.stoker")[0] is not None
        mimetypes.add_type("text/stoker", ".stoker")
        return known

    async def tidy_later(self, path: str) -> None:
        atexit.register(os.remove, path)


class _Counting:
    def __init__(self) -> None:
        self.count = 0


class _Saving:
    """It saves itself, so it keeps its process."""

    def snapshot(self) -> int:
        return self.count

    def restore(self, saved: int) -> None:
        self.count = saved


class _Async(_Counting):
    async def add(self) -> int:
        self.count += 1
        return self.count

    async def scribble(self, path: str) -> None:
        """Has an effect every few milliseconds, in this process and in a child."""
        self.count += 100
        loop = 'echo $$ >> "$0.pids"; while :; do echo child >> "$0"; sleep 0.005; done'
        await asyncio.create_subprocess_exec("sh", "-c", loop, path, start_new_session=True)
        note(path + ".pids")
        while True:
            note(path)
            await asyncio.sleep(0.005)

    async def start_a_daemon_unseen(self, path: str) -> None:
        """It holds the GIL from before the daemon starts, so the patrol cannot run."""
        daemon = shlex.join(["setsid", "sh", "-c", 'echo $$ >> "$0.pids"; exec sleep 600', path])
        ctypes.PyDLL(None).system(f"{daemon} & sleep 600".encode())

    async def touch_when_told(self, path: str) -> None:
        await wait_for_file(path + ".go", path + ".pids")
        subprocess.Popen(["touch", path])  # noqa: ASYNC220
        await asyncio.sleep(600)

    async def wait_for_a_child(self, path: str, started: str) -> int:
        loop = 'echo $$ >> "$1"; until [ -e "$0" ]; do sleep 0.01; done'
        return await (await asyncio.create_subprocess_exec("sh", "-c", loop, path, started)).wait()

    async def miss_a_program(self, started: str) -> None:
        with suppress(FileNotFoundError):
            await asyncio.create_subprocess_exec("/no/such/program", preexec_fn=os.setsid)
        await wait_for_file(started + ".never", started)

    async def serve(self, started: str) -> None:
        process = await asyncio.create_subprocess_exec("sleep", "600")
        Path(started).write_text(f"{process.pid}\n")  # noqa: ASYNC240


@app.stateful
class Counter(_Async, _Saving):
    pass


@app.stateful(shared=True)
class SharedCounter(_Async, _Saving):
    pass


@app.stateful
class PlainCounter(_Plain, _Async):
    pass


@app.stateful(shared=True)
class SharedPlainCounter(_Plain, _Async):
    pass


class _Sync(_Counting):
    def add(self) -> int:
        self.count += 1
        return self.count

    def hold_the_gil(self, seconds: int) -> int | None:
        child = subprocess.Popen(["sleep", "600"])
        ctypes.PyDLL(None).system(b"sleep %d" % seconds)
        return child.poll()

    def write_every_way(self, path: str) -> None:
        """Writes in a thread, and in a process of each kind, so that any is caught on waking."""
        writer = ["sh", "-c", WRITER, path]
        subprocess.Popen(writer)
        subprocess.Popen(writer, start_new_session=True)
        subprocess.Popen(writer, preexec_fn=os.setsid)
        os.posix_spawnp("sh", writer, os.environ)
        if not pty.fork()[0]:
            os.execvp("sh", writer)
        threading.Thread(target=os.system, args=(shlex.join(writer),)).start()
        note(path + ".pids")
        with ThreadPoolExecutor() as threads:
            threads.submit(lambda: [note(path) for _ in itertools.count()])

    def start_every_way(self, folder: str) -> dict[str, str]:
        socket.setdefaulttimeout(1e-6)
        return start_every_way(folder)

    def forks_to_start(self) -> int:
        """Libraries such as OpenBLAS and gRPC can deadlock in their handlers for a fork."""
        forks = []
        handler = ctypes.CFUNCTYPE(None)(lambda: forks.append(1))
        getattr(ctypes.CDLL(None), "__register_atfork")(handler, None, None, None)
        subprocess.run(["true"], check=True)
        subprocess.run(["true"], check=True, start_new_session=True)
        return len(forks)

    def spin(self, started: str) -> None:
        note(started)
        sum(range(10**15))


@app.stateful
class SyncCounter(_Sync, _Saving):
    pass


@app.stateful
class SyncPlainCounter(_Sync):
    pass
