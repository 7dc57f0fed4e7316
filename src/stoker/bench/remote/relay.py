"""Load generators on other machines. Each is relayed to the driver over a socket of its own.

The driver sends the seconds left until second 0, since the clocks differ, and later any text to
stop it. The machine reports the generator's progress all along.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from stoker.bench.planning.layout import generator_name
from stoker.bench.remote.run_spec import RunSpec
from stoker.bench.staging.conductor import Say
from stoker.bench.users.generator import Generator, LoadGenerators, Spawned
from stoker.cluster.machine.local import Launch
from stoker.errors import Unavailable

_POST_S = 0.25


class GeneratorRelay:
    """A machine's side. A generator lives as long as its socket."""

    ROUTE = r"/load/{index:\d+}"

    def __init__(self, run_spec: RunSpec, machine: str, records: Path, logs: Path) -> None:
        self.running: set[Spawned] = set()
        self._run_spec = run_spec
        self._names = run_spec.machines[machine]
        self._records = records
        self._logs = logs

    async def handle(self, request: web.Request) -> web.WebSocketResponse:
        index = int(request.match_info["index"])
        if (name := generator_name(index)) not in self._names:
            raise web.HTTPNotFound
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        load_spec = self._run_spec.load_spec(index, self._records)
        generator = await Spawned.start(load_spec, Launch(), self._logs / f"{name}.log")
        self.running.add(generator)
        try:
            await _pass_on(generator, socket)
        except* Unavailable as failures:
            await socket.send_str(str(failures.exceptions[0]))
        finally:
            self.running.discard(generator)
            await generator.kill()
        await socket.close()
        return socket


async def _pass_on(generator: Spawned, socket: web.WebSocketResponse) -> None:
    async def keep_posting() -> None:
        while True:
            generator.progress()
            await socket.send_bytes(msgspec.json.encode(generator.progress_report))
            await asyncio.sleep(_POST_S)

    async with asyncio.TaskGroup() as group:
        posting = group.create_task(keep_posting())
        left_s = float(await socket.receive_str())
        await generator.begin(time.time() + left_s)
        await socket.receive_str()
        posting.cancel()
    await generator.finish()
    await socket.send_bytes(msgspec.json.encode(generator.progress_report))


class Relayed(Generator):
    """The driver's side."""

    def __init__(self, machine: str, socket: aiohttp.ClientWebSocketResponse) -> None:
        self._socket = socket
        self._fate = f"the connection to {machine} was lost"
        super().__init__(self._progress_reports())

    async def begin(self, epoch_at: float) -> None:
        await self._socket.send_str(str(epoch_at - time.time()))

    async def _ask_to_stop(self) -> None:
        await self._socket.send_str("stop")

    def _last_words(self) -> str:
        return self._fate

    async def _progress_reports(self) -> AsyncIterator[bytes]:
        async for message in self._socket:
            if message.type is aiohttp.WSMsgType.BINARY:
                yield message.data
            else:
                self._fate = str(message.data)


def placed_generators(run_spec: RunSpec) -> list[tuple[int, str]]:
    """The number and the machine of each. None are placed if the driver is to run them."""
    return [
        (index, machine)
        for index in range(len(run_spec.layout.crowds))
        for machine, names in run_spec.machines.items()
        if generator_name(index) in names
    ]


@contextlib.asynccontextmanager
async def relayed(
    run_spec: RunSpec, connector: aiohttp.BaseConnector | None, say: Say
) -> AsyncIterator[LoadGenerators[Relayed]]:
    """Every placed generator, with its starting sessions open."""
    async with contextlib.AsyncExitStack() as stack:
        http = aiohttp.ClientSession(
            connector=connector, connector_owner=False, timeout=aiohttp.ClientTimeout()
        )
        await stack.enter_async_context(http)
        handles = []
        for index, machine in placed_generators(run_spec):
            connecting = http.ws_connect(run_spec.url(machine, f"load/{index}"))
            handles.append(Relayed(machine, await stack.enter_async_context(connecting)))
        generators = LoadGenerators(handles)
        await generators.ready(say)
        yield generators
