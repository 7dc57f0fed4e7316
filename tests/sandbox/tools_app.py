"""Tools that misbehave in every way that a sandbox must contain."""

import asyncio
import ctypes
import multiprocessing
import os
import signal
import subprocess
import sys
import time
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


def note(path):
    with open(path, "a") as file:
        file.write(f"{os.getpid()}\n")


@app.tool
async def echo(text: str) -> str:
    return text


@app.tool
async def pid() -> int:
    return os.getpid()


@app.tool
async def key() -> str:
    return stoker.step().key


@app.tool
async def wait_for(path: str, started: str) -> int:
    note(started)
    while not os.path.exists(path):  # noqa: ASYNC110, ASYNC240
        await asyncio.sleep(0.01)
    return os.getpid()


@app.tool
def sync_wait_for(path: str, started: str) -> int:
    note(started)
    while not os.path.exists(path):
        time.sleep(0.01)
    return os.getpid()


@app.tool
def like_a_script() -> str:
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    return asyncio.run(asyncio.sleep(0, stoker.step().key))


@app.tool
def sync_raise() -> None:
    next(iter(()))


_client = []


@app.tool
async def shared_client(started: str = "") -> bool:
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


@app.tool
async def block(started: str) -> None:
    note(started)
    sum(range(10**15))


@app.tool
async def stubborn(started: str) -> None:
    note(started)
    while True:
        try:
            await asyncio.sleep(600)
        except asyncio.CancelledError:
            continue


@app.tool
async def threaded(started: str) -> None:
    note(started)
    await asyncio.to_thread(time.sleep, 600)


def _forked(started):
    note(started)
    time.sleep(600)


@app.tool
async def forks(started: str) -> None:
    multiprocessing.get_context("fork").Process(target=_forked, args=(started,)).start()
    await asyncio.sleep(600)


@app.tool
async def async_tree(started: str) -> None:
    process = await asyncio.create_subprocess_exec("sh", "-c", TREE, started)
    await process.wait()


@app.tool
def sync_tree(started: str) -> None:
    subprocess.run(["sh", "-c", TREE, started], check=False)


@app.tool
async def crash(how: str) -> None:
    await asyncio.sleep(0)
    if how == "segfault":
        ctypes.string_at(0)
    elif how == "thread":
        await asyncio.to_thread(lambda: (time.sleep(0.05), os._exit(3)))
    elif how == "sys.exit":
        sys.exit(3)
    os._exit(3)


@app.tool
async def oversized() -> str:
    return "x" * VALUE_BYTES_MAX


class _Counting:
    def __init__(self) -> None:
        self.count = 0


@app.stateful
class Counter(_Counting):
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

    async def serve(self, started: str) -> None:
        process = await asyncio.create_subprocess_exec("sleep", "600")
        Path(started).write_text(f"{process.pid}\n")  # noqa: ASYNC240


@app.stateful
class SyncCounter(_Counting):
    def add(self) -> int:
        self.count += 1
        return self.count

    def hold_the_gil(self, seconds: int) -> int:
        ctypes.PyDLL(None).system(b"sleep %d" % seconds)
        return self.count

    def spin(self, started: str) -> None:
        note(started)
        sum(range(10**15))
