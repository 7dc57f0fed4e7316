"""A load generator as its own process, and the harness's handle on one.

The harness writes two lines to it: its `LoadSpec`, then the wall time of second 0. It answers with
a `ProgressReport` a line, and stops when its input closes.
"""

import asyncio
import contextlib
import gc
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterable, AsyncIterator, Callable, Sequence
from pathlib import Path
from ssl import create_default_context
from statistics import quantiles
from subprocess import PIPE
from typing import Self, TypeVar

import aiohttp
import msgspec
import uvloop
from msgspec import Struct

from stoker.bench.kit import Kit, Setup, collecting_seldom
from stoker.bench.planning.layout import generator_name
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.runs import Course, RunRequest
from stoker.bench.users.clients import Clients
from stoker.bench.users.load import Crowd, Progress, SystemUnderTest, Users
from stoker.bench.users.service import StokerService
from stoker.client import AsyncClient
from stoker.cluster.machine.local import Launch
from stoker.config import TlsConfig
from stoker.errors import Unavailable
from stoker.net.tls import ignore_abandoned_handshakes
from stoker.system.parent_death import dying_with_parent

_TICK_S = 0.1
_PREPARING_TICK_S = 1.0
_SAY_EVERY_S = 15.0
_HEAD_START_S = 0.2
_LINE_BYTES_MAX = 1 << 26
_VIEWERS_GC = 2000, 20, 500
"""A stream leaves cycles behind at each read. Collected seldom, they would make its text late."""


class LoadSpec(Struct):
    job: RunRequest
    setup: Setup
    crowd: Crowd
    urls: list[str]
    """Of the hosts, or of a peer's router."""
    tls: TlsConfig | None = None
    token: str | None = None


class ProgressReport(Struct):
    progress: Progress
    lag_s: float = 0.0
    """In the last progress report: the 99th percentile of how late the generator's loop ran."""
    preparing: bool = False


class Generator(ABC):
    """The harness's handle on one, wherever it runs."""

    def __init__(self, progress_reports: AsyncIterable[bytes]) -> None:
        self.progress_report = ProgressReport(Progress(), preparing=True)
        self._ready = asyncio.Event()
        self._reader = asyncio.create_task(self._read(progress_reports))

    @abstractmethod
    async def begin(self, epoch_at: float) -> None: ...

    @abstractmethod
    async def _ask_to_stop(self) -> None: ...

    @abstractmethod
    def _last_words(self) -> str: ...

    async def ready(self) -> None:
        await self._ready.wait()
        self.progress()

    def progress(self) -> Progress:
        if self._reader.done():
            raise Unavailable(f"a load generator died:\n{self._last_words()}")
        return self.progress_report.progress

    async def finish(self) -> None:
        await self._ask_to_stop()
        await self._reader

    async def _read(self, progress_reports: AsyncIterable[bytes]) -> None:
        try:
            async for line in progress_reports:
                self.progress_report = msgspec.json.decode(line, type=ProgressReport)
                if not self.progress_report.preparing:
                    self._ready.set()
        finally:
            self._ready.set()


class Spawned(Generator):
    """A child of this process."""

    def __init__(self, process: asyncio.subprocess.Process, log: Path) -> None:
        assert process.stdin is not None and process.stdout is not None
        super().__init__(process.stdout)
        self.process = process
        self._input = process.stdin
        self._log = log

    @classmethod
    async def start(cls, load_spec: LoadSpec, launch: Launch, log: Path) -> Self:
        with log.open("ab") as errors:
            process = await asyncio.create_subprocess_exec(
                *launch.prefix,
                *dying_with_parent([sys.executable, "-P", "-m", __name__]),
                stdin=PIPE,
                stdout=PIPE,
                stderr=errors,
                start_new_session=True,
            )
        generator = cls(process, log)
        generator._tell(load_spec)
        return generator

    async def begin(self, epoch_at: float) -> None:
        self._tell(epoch_at)

    async def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()
        await self.process.wait()

    def _tell(self, value: LoadSpec | float) -> None:
        self._input.write(msgspec.json.encode(value) + b"\n")

    async def _ask_to_stop(self) -> None:
        self._input.close()

    def _last_words(self) -> str:
        return self._log.read_text()[-2000:]


G = TypeVar("G", bound=Generator, covariant=True)


class LoadGenerators(tuple[G, ...]):
    async def ready(self, say: Callable[[str], None] = lambda line: None) -> None:
        """Says how far the preparation has got, if it takes long."""
        waiting = asyncio.gather(*(generator.ready() for generator in self))
        try:
            while not (await asyncio.wait([waiting], timeout=_SAY_EVERY_S))[0]:
                parts = [generator.progress_report.progress for generator in self]
                stored, old = sum(it.stored for it in parts), sum(it.made_old for it in parts)
                say(f"preparing: {stored:,} sessions are stored, and {old:,} have their histories")
            await waiting
        finally:
            waiting.cancel()

    async def begin(self, course: Course) -> None:
        course.epoch_at = time.time() + _HEAD_START_S
        for generator in self:
            await generator.begin(course.epoch_at)

    def progress(self) -> list[Progress]:
        return [generator.progress() for generator in self]

    async def finish(self, course: Course) -> None:
        if not course.invalid:
            await asyncio.gather(*(generator.finish() for generator in self))
        course.generator_lag_s = max(generator.progress_report.lag_s for generator in self)
        course.errors = [error for each in self for error in each.progress_report.progress.errors]


@contextlib.asynccontextmanager
async def generating(
    charges: Sequence[LoadSpec], launch: Callable[[str], Launch], logs: Path
) -> AsyncIterator[LoadGenerators[Spawned]]:
    """A process for each charge, with its starting sessions open."""
    spawned: list[Spawned] = []
    await asyncio.to_thread(logs.mkdir, parents=True, exist_ok=True)
    try:
        for index, load_spec in enumerate(charges):
            name = generator_name(index)
            spawned.append(await Spawned.start(load_spec, launch(name), logs / f"{name}.log"))
        generators = LoadGenerators(spawned)
        await generators.ready()
        yield generators
    finally:
        for generator in spawned:
            await generator.kill()


@contextlib.asynccontextmanager
async def _service(load_spec: LoadSpec, kit: Kit) -> AsyncIterator[SystemUnderTest]:
    if load_spec.job.peer:
        from stoker.bench.peers import peer_service

        async with peer_service(
            load_spec.job.peer, load_spec.urls[0], load_spec.job.scenario, kit
        ) as peer:
            yield peer
    else:
        tls, secure = load_spec.tls, load_spec.job.scenario.load.secure
        ssl = create_default_context(cafile=tls.ca) if tls else None
        async with (
            AsyncClient(load_spec.urls, token=load_spec.token, timeout_s=None, ssl=ssl) as client,
            aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, ssl=ssl or True),
                timeout=aiohttp.ClientTimeout(),
                headers={"Content-Type": "application/json"},
            ) as http,
        ):
            clients = Clients(
                client, load_spec.urls, load_spec.token, ssl, secure, load_spec.crowd.audits
            )
            stored = WorkPlan(load_spec.job.scenario).stored()
            yield StokerService(client, kit, clients, http, stored)


def _post(progress_report: ProgressReport) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(progress_report) + b"\n")
    sys.stdout.buffer.flush()


async def _keep_posting_preparation(users: Users) -> None:
    while True:
        await asyncio.sleep(_PREPARING_TICK_S)
        _post(ProgressReport(users.progress(), preparing=True))


async def _keep_posting(users: Users, lags: list[float]) -> None:
    loop = asyncio.get_running_loop()
    while True:
        due = loop.time() + _TICK_S
        await asyncio.sleep(_TICK_S)
        # A long freeze stands for all the ticks that it swallowed.
        late_s = max(0.0, loop.time() - due)
        lags += [late_s - n * _TICK_S for n in range(int(late_s / _TICK_S) + 1)]
        _post(ProgressReport(users.progress()))


async def _serve() -> None:
    asyncio.get_running_loop().set_exception_handler(ignore_abandoned_handshakes)
    lines = asyncio.StreamReader(_LINE_BYTES_MAX)
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(lines), sys.stdin
    )
    load_spec = msgspec.json.decode(await lines.readline(), type=LoadSpec)
    kit, lags = Kit(load_spec.setup), [0.0, 0.0]
    async with _service(load_spec, kit) as service:
        users = Users(WorkPlan(load_spec.job.scenario), kit, service, load_spec.crowd)
        posting = asyncio.create_task(_keep_posting_preparation(users))
        await users.prepare()
        posting.cancel()
        if load_spec.job.scenario.load.watched:
            gc.freeze()
            gc.set_threshold(*_VIEWERS_GC)
        _post(ProgressReport(users.progress()))
        epoch_at = float(await lines.readline())
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(c) for c in (users.play(epoch_at), _keep_posting(users, lags))
            ]
            await lines.read()
            for task in tasks:
                task.cancel()
        await users.audit()
        _post(ProgressReport(users.progress(), quantiles(lags, n=100, method="inclusive")[-1]))


if __name__ == "__main__":
    with collecting_seldom():
        uvloop.run(_serve())
