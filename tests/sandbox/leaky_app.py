"""Tools and objects that leave work going in every way that they can."""

import _thread
import asyncio
import contextvars
import multiprocessing
import os
import queue
import resource
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import stoker

app = stoker.App("leaky")
POOL = ThreadPoolExecutor(4)
seen = []


def hold(thing):
    vars(loop()).setdefault("held", []).append(thing)


def write(path):
    with open(path, "a") as file:
        file.write(f"{os.getpid()}\n")


def is_written(path):
    return os.path.exists(path) and os.path.getsize(path) > 0


def writer(path):
    while True:
        write(path)
        time.sleep(0.005)


async def async_writer(path):
    while True:
        write(path)
        await asyncio.sleep(0.005)


def shell(path):
    return f"while :; do echo $$ >> {shlex.quote(path)}; sleep 0.005; done"


def again(path, schedule):
    write(path)
    schedule(again, path, schedule)


def resubmit(path):
    POOL.submit(write, path).add_done_callback(lambda _: POOL.submit(writer, path))


def in_callback(path):
    """The callback is added before the work can end, so the pool's thread runs it."""
    added = threading.Event()
    future = contextvars.Context().run(POOL.submit, added.wait)  # Not the call's own work.
    future.add_done_callback(fn=lambda _: writer(path))
    added.set()


def reader(path):
    hold(pair := socket.socketpair())
    pair[0].send(b"never read")
    loop().add_reader(pair[1], write, path)


def process_pool(path):
    hold(pool := ProcessPoolExecutor(1, multiprocessing.get_context("fork")))
    pool.submit(os.system, shell(path))


@app.tool(shared=True)
async def fail_in_a_process_pools_callback(path: str) -> None:
    """An earlier call has made the pool, so this one starts no thread or process."""
    if not (pools := vars(loop()).setdefault("pools", [])):
        pools.append(ProcessPoolExecutor(1, multiprocessing.get_context("fork")))
        await asyncio.wrap_future(pools[0].submit(int))
        return
    waits = pools[0].submit(os.system, f"until [ -e {path}.go ]; do sleep 0.01; done")
    waits.add_done_callback(lambda _: writer(path))
    write(path + ".go")
    while not os.path.exists(path):  # noqa: ASYNC110, ASYNC240
        await asyncio.sleep(0.005)
    raise OSError("after the callback began")


def through_a_queue(path):
    hold(work := queue.Queue())
    threading.Thread(target=lambda: writer(work.get()), daemon=True).start()
    work.put(path)


def fork(path):
    if not os.fork():
        os.setsid()
        writer(path)


def alarm(path):
    signal.signal(signal.SIGALRM, lambda *_: write(path))
    signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)


def later_for_nobody(*call):
    loop().call_later(0.005, *call, context=contextvars.Context())


loop = asyncio.get_running_loop
WAYS = {
    "task": lambda path: hold(loop().create_task(async_writer(path))),
    "bare task": lambda path: hold(asyncio.Task(async_writer(path))),
    "call_later": lambda path: again(path, lambda *call: loop().call_later(0.005, *call)),
    "call_soon": lambda path: again(path, loop().call_soon),
    "timer of nobody": lambda path: again(path, later_for_nobody),
    "repeating alarm": alarm,
    "thread with our name": lambda path: threading.Thread(None, writer, "stoker-x", [path]).start(),
    "reader": reader,
    "thread": through_a_queue,
    "raw thread": lambda path: _thread.start_new_thread(writer, (path,)),
    "to_thread": lambda path: loop().run_in_executor(None, writer, path),
    "own pool": lambda path: POOL.submit(writer, path),
    "pool's callback": resubmit,
    "inside a pool's callback": in_callback,
    "process pool": process_pool,
    "popen": lambda path: hold(subprocess.Popen(shell(path), shell=True)),
    "os.system": lambda path: os.system(f"sh -c {shlex.quote(shell(path))} &"),
    "daemon": lambda path: os.system(f"setsid env -i sh -c {shlex.quote(shell(path))} &"),
    "fork": fork,
    "nothing": lambda path: None,
}


CHANGES = {
    "alarm": lambda: signal.alarm(600),
    "chdir": lambda: os.chdir("/"),
    "environment": lambda: os.environ.update(SECRET="mine"),
    "rlimit": lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30)),
    "handler": lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
    "mask": lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]),
    "umask": lambda: os.umask(0o777),
    "closed stream": lambda: sys.stdout.close(),
    "detached stream": lambda: sys.stdout.detach(),
    "closed descriptor": lambda: os.close(1),
    "recursion": lambda: sys.setrecursionlimit(200),
    "trace": lambda: sys.settrace(lambda *_: None),
    "socket timeout": lambda: socket.setdefaulttimeout(0.001),
    "executor": lambda: loop().set_default_executor(ThreadPoolExecutor(1)),
}


async def leave(how: str, path: str, then: str = "return") -> int:
    WAYS[how](path)
    while then == "raise once it writes" and not is_written(path):  # noqa: ASYNC110
        await asyncio.sleep(0.005)
    if then.startswith("raise"):
        raise OSError("after the work began")
    if then == "wait":
        await asyncio.sleep(600)
    while then == "block" and not os.path.exists(path + ".go"):  # noqa: ASYNC240
        time.sleep(0.005)  # noqa: ASYNC251
    return os.getpid()


@app.tool(shared=True)
async def fail_ordinarily(how: str, path: str) -> None:
    async def fail():
        while not os.path.exists(path):  # noqa: ASYNC110, ASYNC240
            await asyncio.sleep(0.005)
        raise OSError("in one task")

    if how == "gather":
        await asyncio.gather(async_writer(path), asyncio.gather(async_writer(path)), fail())

    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
        hold(writer)

    import aiohttp

    hold(session := aiohttp.ClientSession())
    server = await asyncio.start_server(answer, "127.0.0.1")
    await (await session.get(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")).read()
    server.close()
    write(path)
    raise OSError("after a request")


async def behave(how: str) -> int:
    """Uses what could be left running, and leaves none of it."""
    if how == "tidily":
        async with asyncio.timeout(600):
            await asyncio.gather(asyncio.to_thread(int), loop().run_in_executor(POOL, int))
            await (await asyncio.create_subprocess_exec("true")).wait()
    elif how in CHANGES:
        CHANGES[how]()
    elif how == "fork and return" and (child := os.fork()):
        os.waitpid(child, 0)  # noqa: ASYNC222
    return os.getpid()


class Unprintable(Exception):
    def __str__(self):
        raise KeyboardInterrupt


def _throw(name):
    errors = (GeneratorExit, SystemExit, KeyboardInterrupt, asyncio.CancelledError, Unprintable)
    raise next(error for error in errors if error.__name__ == name)


async def throw(name: str, where: str) -> None:
    async def inner():
        _throw(name)

    if where == "a thread":
        await asyncio.to_thread(_throw, name)
    await (asyncio.create_task(inner()) if where == "a task" else inner())


async def clean_up_when_cancelled(started: str) -> None:
    write(started)
    try:
        await asyncio.sleep(600)
    finally:
        await asyncio.sleep(0)
        write(started + ".cleaned")


for function in (leave, behave, throw, clean_up_when_cancelled):
    app.tool(function)
    app.tool(name=f"shared_{function.__name__}", shared=True)(function)
app.tool(name="isolated_clean_up_when_cancelled", isolated=True)(clean_up_when_cancelled)


@app.tool
def sync_behave(how: str) -> int:
    return asyncio.run(behave(how))


@app.tool
def sync_throw(name: str, where: str) -> None:
    _throw(name)


class _Saving:
    def snapshot(self) -> bytes:
        return b""

    def restore(self, saved: bytes) -> None: ...


class _Leaky:
    async def leave(self, how: str, path: str, then: str = "return") -> int:
        return await leave(how, path, then)

    async def behave(self, how: str) -> int:
        return await behave(how)

    async def remember(self, secret: str) -> list[str]:
        seen.append(secret)
        return seen


@app.stateful
class Box(_Leaky, _Saving):
    pass


@app.stateful(shared=True)
class SharedBox(_Leaky, _Saving):
    pass


@app.stateful
class PlainBox(_Leaky):
    pass


@app.stateful(shared=True)
class SharedPlainBox(_Leaky):
    pass


class _Slow:
    """Its restore waits for the file that its state names."""

    def __init__(self) -> None:
        self.gate, self.itself = "", self
        self.folder = tempfile.TemporaryDirectory()

    def snapshot(self) -> bytes:
        return self.gate.encode()

    async def restore(self, saved: bytes) -> None:
        write(saved.decode() + ".restoring")
        while not os.path.exists(saved):  # noqa: ASYNC110, ASYNC240
            await asyncio.sleep(0.005)

    async def set_gate(self, gate: str) -> str:
        self.gate = gate
        return self.folder.name

    async def block(self) -> None:
        time.sleep(600)  # noqa: ASYNC251


@app.stateful
class Slow(_Slow):
    pass


@app.stateful(shared=True)
class SharedSlow(_Slow):
    pass


@app.stateful(restore_timeout=0.3)
class Impatient(_Slow):
    pass
