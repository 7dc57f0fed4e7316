"""A load generator as its own process, and the harness's handle on one.

The harness writes two lines to it: its `Charge`, then the wall time of second 0. It answers with
a `Bulletin` a line, from the moment that it is ready, and stops when its input closes.
"""

import asyncio
import contextlib
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterable, AsyncIterator, Callable, Sequence
from pathlib import Path
from statistics import quantiles
from subprocess import PIPE
from typing import Self, TypeVar

import msgspec
import uvloop
from msgspec import Struct

from stoker.bench.kit import Kit, Setup, collecting_seldom
from stoker.bench.planning.layout import generator_name
from stoker.bench.planning.plan import Plan
from stoker.bench.runs import Course, Job
from stoker.bench.users.load import Crowd, Progress, Service, Users
from stoker.bench.users.service import StokerService
from stoker.client import AsyncClient
from stoker.cluster.machine.local import Launch
from stoker.config import TlsConfig
from stoker.errors import Unavailable
from stoker.ledger.leash import leashed
from stoker.net.tls import client_context

_TICK_S = 0.1
_HEAD_START_S = 0.2
_LINE_BYTES_MAX = 1 << 26


class Charge(Struct):
    job: Job
    setup: Setup
    crowd: Crowd
    urls: list[str]
    """Of the hosts, or of a peer's router."""
    tls: TlsConfig | None = None
    token: str | None = None


class Bulletin(Struct):
    progress: Progress
    lag_s: float = 0.0
    """In the last bulletin: the 99th percentile of how late the generator's loop ran."""


class Generator(ABC):
    """The harness's handle on one, wherever it runs."""

    def __init__(self, bulletins: AsyncIterable[bytes]) -> None:
        self.bulletin = Bulletin(Progress())
        self._ready = asyncio.Event()
        self._reader = asyncio.create_task(self._read(bulletins))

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
        return self.bulletin.progress

    async def finish(self) -> None:
        await self._ask_to_stop()
        await self._reader

    async def _read(self, bulletins: AsyncIterable[bytes]) -> None:
        try:
            async for line in bulletins:
                self.bulletin = msgspec.json.decode(line, type=Bulletin)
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
    async def start(cls, charge: Charge, launch: Launch, log: Path) -> Self:
        with log.open("ab") as errors:
            process = await asyncio.create_subprocess_exec(
                *launch.prefix,
                *leashed([sys.executable, "-P", "-m", __name__]),
                stdin=PIPE,
                stdout=PIPE,
                stderr=errors,
                start_new_session=True,
            )
        generator = cls(process, log)
        generator._tell(charge)
        return generator

    async def begin(self, epoch_at: float) -> None:
        self._tell(epoch_at)

    async def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()
        await self.process.wait()

    def _tell(self, value: Charge | float) -> None:
        self._input.write(msgspec.json.encode(value) + b"\n")

    async def _ask_to_stop(self) -> None:
        self._input.close()

    def _last_words(self) -> str:
        return self._log.read_text()[-2000:]


G = TypeVar("G", bound=Generator, covariant=True)


class Generators(tuple[G, ...]):
    async def ready(self) -> None:
        await asyncio.gather(*(generator.ready() for generator in self))

    async def begin(self, course: Course) -> None:
        course.epoch_at = time.time() + _HEAD_START_S
        for generator in self:
            await generator.begin(course.epoch_at)

    def progress(self) -> list[Progress]:
        return [generator.progress() for generator in self]

    async def finish(self, course: Course) -> None:
        if not course.invalid:
            await asyncio.gather(*(generator.finish() for generator in self))
        course.generator_lag_s = max(generator.bulletin.lag_s for generator in self)
        course.errors = [error for each in self for error in each.bulletin.progress.errors]


@contextlib.asynccontextmanager
async def generating(
    charges: Sequence[Charge], launch: Callable[[str], Launch], logs: Path
) -> AsyncIterator[Generators[Spawned]]:
    """A process for each charge, with its starting sessions open."""
    spawned: list[Spawned] = []
    await asyncio.to_thread(logs.mkdir, parents=True, exist_ok=True)
    try:
        for index, charge in enumerate(charges):
            name = generator_name(index)
            spawned.append(await Spawned.start(charge, launch(name), logs / f"{name}.log"))
        generators = Generators(spawned)
        await generators.ready()
        yield generators
    finally:
        for generator in spawned:
            await generator.kill()


@contextlib.asynccontextmanager
async def _service(charge: Charge, kit: Kit) -> AsyncIterator[Service]:
    if charge.job.peer:
        from stoker.bench.peers import peer_service

        async with peer_service(charge.job.peer, charge.urls[0], charge.job.scenario, kit) as peer:
            yield peer
    else:
        ssl = client_context(charge.tls) if charge.tls else None
        async with AsyncClient(charge.urls, token=charge.token, timeout_s=None, ssl=ssl) as client:
            yield StokerService(client, kit)


def _post(bulletin: Bulletin) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(bulletin) + b"\n")
    sys.stdout.buffer.flush()


async def _keep_posting(users: Users, lags: list[float]) -> None:
    loop = asyncio.get_running_loop()
    while True:
        due = loop.time() + _TICK_S
        await asyncio.sleep(_TICK_S)
        # A long freeze stands for all the ticks that it swallowed.
        late_s = max(0.0, loop.time() - due)
        lags += [late_s - n * _TICK_S for n in range(int(late_s / _TICK_S) + 1)]
        _post(Bulletin(users.progress()))


async def _serve() -> None:
    lines = asyncio.StreamReader(_LINE_BYTES_MAX)
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(lines), sys.stdin
    )
    charge = msgspec.json.decode(await lines.readline(), type=Charge)
    kit, lags = Kit(charge.setup), [0.0, 0.0]
    async with _service(charge, kit) as service:
        users = Users(Plan(charge.job.scenario), kit, service, charge.crowd)
        await users.prepare()
        _post(Bulletin(users.progress()))
        epoch_at = float(await lines.readline())
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(c) for c in (users.play(epoch_at), _keep_posting(users, lags))
            ]
            await lines.read()
            for task in tasks:
                task.cancel()
        await users.audit()
        _post(Bulletin(users.progress(), quantiles(lags, n=100, method="inclusive")[-1]))


if __name__ == "__main__":
    with collecting_seldom():
        uvloop.run(_serve())
