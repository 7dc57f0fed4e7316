"""Worker processes for JSON that would take too long to read or write on the event loop.

A thread would not do, because the parsers hold the interpreter's lock from start to end. Run as a
module, this file is the worker: it serves the socket on its standard input until that closes.
"""

import asyncio
import gc
import inspect
import os
import pkgutil
import socket
import struct
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack
from functools import cache
from typing import Any, TypeVar, get_type_hints

import msgspec

from stoker.errors import StokerError, Unavailable, error_for
from stoker.limits import MIB

WORKERS_MAX = 4
"""A tenant uses one at a time, so it takes this many tenants to make another wait."""
SPARE_WORKERS = 2
"""These take the jobs that would wait for their own tenant's, and no tenant relies on them."""
IDLE_S = 600.0
"""An unused worker ends after this long."""

_LENGTH = struct.Struct("!I")
_NICENESS = 10
_PIECE_BYTES = 1 << 18

T = TypeVar("T")


class _ParseJob(msgspec.Struct, array_like=True):
    """Its first argument follows as a frame of its own, which spares a copy."""

    function: str
    args: list[msgspec.Raw]


class _Outcome(msgspec.Struct, array_like=True):
    """Each large `bytes` of the result goes first, as a frame of its own, and leaves an `Ext`."""

    result: Any
    code: str = ""
    message: str = ""


_types_of = cache(get_type_hints)


async def joined(pieces: list[bytes]) -> bytes:
    """Filling 16 MiB of fresh memory can take 70 ms. `join` does it without the lock."""
    if sum(map(len, pieces)) < 4 * MIB:
        return b"".join(pieces)
    return await asyncio.to_thread(b"".join, pieces)


class _ParserProcess:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._socket, theirs = socket.socketpair()
        with theirs:
            command = sys.executable, "-P", "-m", __name__
            self._process = subprocess.Popen(command, stdin=theirs.fileno(), process_group=0)
        self._socket.setblocking(False)
        self.expiry: asyncio.TimerHandle | None = None

    async def call(self, job: _ParseJob, data: bytes) -> _Outcome:
        head = msgspec.msgpack.encode(job)
        for part in (_LENGTH.pack(len(head)) + head + _LENGTH.pack(len(data)), data):
            await self._loop.sock_sendall(self._socket, part)
        frames = []
        while size := _LENGTH.unpack(await self._receive(_LENGTH.size))[0]:
            frames.append(await self._receive(size))
        return msgspec.msgpack.decode(
            frames[-1], type=_Outcome, ext_hook=lambda _, index: frames[int(bytes(index))]
        )

    async def _receive(self, size: int) -> bytes:
        pieces = []
        while size:
            if not (piece := await self._loop.sock_recv(self._socket, min(size, _PIECE_BYTES))):
                raise ConnectionResetError("it ended")
            pieces.append(piece)
            size -= len(piece)
            await asyncio.sleep(0)  # Receiving what has arrived need not yield.
        return await joined(pieces)

    def stop(self) -> None:
        if self.expiry:
            self.expiry.cancel()
        self._process.kill()
        self._socket.close()
        self._loop.run_in_executor(None, self._process.wait)


class Parsers:
    def __init__(self) -> None:
        self._idle: list[_ParserProcess] = []
        self._slots = asyncio.Semaphore(WORKERS_MAX)
        self._tenants = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._spares = asyncio.Semaphore(SPARE_WORKERS)
        self._lines = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(1 + SPARE_WORKERS)
        )

    async def call(
        self, tenant: str, function: Callable[..., T], data: bytes, args: Sequence[object] = ()
    ) -> T:
        """`function(data, *args)` in a worker. It must be importable and fully annotated, since
        its arguments and result cross as MessagePack. A `StokerError` from it is raised here."""
        encoded = [msgspec.Raw(msgspec.msgpack.encode(arg)) for arg in args]
        job = _ParseJob(f"{function.__module__}:{function.__qualname__}", encoded)
        async with self._lines[tenant], AsyncExitStack() as held:
            has_spare = self._tenants[tenant].locked() and not self._spares.locked()
            for turn in (self._spares,) if has_spare else (self._tenants[tenant], self._slots):
                await held.enter_async_context(turn)
            try:
                outcome = await self._run(job, data)
            except OSError as error:
                raise Unavailable(f"this host's parser of large values failed: {error}") from None
        if outcome.code:
            raise error_for(outcome.code, outcome.message)
        result: T = msgspec.convert(outcome.result, _types_of(function)["return"])
        return result

    async def _run(self, job: _ParseJob, data: bytes) -> _Outcome:
        worker = self._idle.pop() if self._idle else _ParserProcess()
        if worker.expiry:
            worker.expiry.cancel()
        try:
            outcome = await worker.call(job, data)
        except BaseException:
            worker.stop()
            raise
        worker.expiry = asyncio.get_running_loop().call_later(IDLE_S, self._retire, worker)
        self._idle.append(worker)
        return outcome

    def _retire(self, worker: _ParserProcess) -> None:
        self._idle.remove(worker)
        worker.stop()

    def close(self) -> None:
        while self._idle:
            self._retire(self._idle[-1])


def _perform(job: _ParseJob, data: bytes) -> list[bytes]:
    """The frames of the answer."""
    frames: list[bytes] = []

    def detach(value: Any) -> Any:
        if isinstance(value, bytes) and len(value) > _PIECE_BYTES:
            frames.append(value)
            return msgspec.msgpack.Ext(0, b"%d" % (len(frames) - 1))
        if isinstance(value, dict):
            return {key: detach(item) for key, item in value.items()}
        return list(map(detach, value)) if isinstance(value, list | tuple) else value

    function: Any = pkgutil.resolve_name(job.function)
    types, (_, *names) = _types_of(function), inspect.signature(function).parameters
    args = [msgspec.msgpack.decode(a, type=types[n]) for a, n in zip(job.args, names, strict=False)]
    try:
        result = msgspec.to_builtins(function(data, *args), builtin_types=[bytes])
        outcome = _Outcome(detach(result))
    except StokerError as error:
        outcome = _Outcome(None, error.code, str(error).encode(errors="replace").decode())
    return [*frames, msgspec.msgpack.encode(outcome), b""]


def _serve() -> None:
    os.nice(_NICENESS)
    gc.disable()  # It would pass over a large value's containers again and again.
    with socket.socket(fileno=0) as host, host.makefile("rb") as reader:

        def frame() -> bytes:
            return reader.read(_LENGTH.unpack(reader.read(_LENGTH.size))[0])

        while reader.peek(1):
            job = msgspec.msgpack.decode(frame(), type=_ParseJob)
            for answer in _perform(job, frame()):
                host.sendall(_LENGTH.pack(len(answer)) + answer)
            gc.collect(0)


if __name__ == "__main__":
    _serve()
