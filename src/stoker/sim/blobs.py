"""The production blob servers and their client, on simulated disks and the simulated network."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from random import Random
from typing import TypeVar

from stoker.blobs.calls import OnProgress, in_time
from stoker.blobs.interface import BlobsUnavailable
from stoker.blobs.messages import BlobAnswer, Request
from stoker.blobs.quorum import QuorumBlobs
from stoker.blobs.server import BlobServer
from stoker.blobs.store import Store
from stoker.sim.disk import SimDisk
from stoker.sim.loop import Process, running_loop
from stoker.sim.network import LEDGER, SimNetwork

T = TypeVar("T")


class SimMember:
    """One member's disk and server. The disk may be changed while it is stopped."""

    def __init__(self, name: str, disks: "SimDisks") -> None:
        self.name = name
        self.disk = SimDisk()
        self.slow_s = 0.0
        """What each use of the disk takes, beyond the weather's."""
        self.lags = False
        """Its etcd takes no part in commits, though its blob server answers."""
        self.on_start: Callable[[], None] = lambda: None
        self._disks = disks
        self._stops = self._starts = 0

    def start(self) -> None:
        self._starts += 1
        self.process = Process(f"{self.name}/{self._starts}")
        self.store = Store(self.disk, reserve_bytes=0)
        peers = [
            each for each in self._disks.routes(LEDGER, self.process) if each.name != self.name
        ]
        self.server = BlobServer(self.store, peers, self.process.name, self._use_disk)
        running_loop().create_task(self.server.run(), context=self.process.context.copy())
        self.on_start()

    @contextmanager
    def stopped(self) -> Iterator[None]:
        """The member loses its power, and starts again after the block."""
        self._stops += 1
        running_loop().kill(self.process)
        self.disk.cut_power(self._disks.rng)
        yield
        self._stops -= 1
        if not self._stops:
            self.start()

    async def _use_disk(self, work: Callable[[], T]) -> T:
        longest_s = self._disks.network.weather.commit_s + self.slow_s
        await asyncio.sleep(longest_s * self._disks.rng.random())
        return work()


class SimDisks:
    """The blob store of one ledger."""

    def __init__(
        self, network: SimNetwork, rng: Random, count: int, counters: Counter[str]
    ) -> None:
        self.network, self.rng, self.counters = network, rng, counters
        self.members = [SimMember(f"ledger-{n}", self) for n in range(count)]
        for member in self.members:
            member.start()

    def names(self) -> list[str]:
        """List the blobs that any member has, and has not deleted."""
        return sorted({name for member in self.members for name in member.store.names()})

    def routes(self, place: str, process: Process) -> list["_Route"]:
        members = self.rng.sample(self.members, len(self.members))
        return [_Route(self, member, place, process) for member in members]

    def client(
        self, place: str, process: Process, commit: Callable[[], Awaitable[object]]
    ) -> QuorumBlobs:
        async def settle(name: str, patient: bool) -> None:
            await commit()
            if any(member.name == name and member.lags for member in self.members):
                raise BlobsUnavailable(f"{name} has not kept up with the ledger")

        return QuorumBlobs(self.routes(place, process), settle)


class _Route:
    """The way from one process to one member. A request that was sent may arrive after its sender
    has died or given up."""

    def __init__(self, disks: SimDisks, member: SimMember, place: str, process: Process) -> None:
        self.name = member.name
        self._disks, self._member, self._place, self._process = disks, member, place, process

    async def call(self, request: Request) -> BlobAnswer:
        return await in_time(self.name, self._send, request)

    async def _send(self, request: Request, moved: OnProgress) -> BlobAnswer:
        if self._process.dead:
            raise asyncio.CancelledError
        await self._carry(self._place, LEDGER)
        member, weather, rng = self._member, self._disks.network.weather, self._disks.rng
        late_s = weather.late_max_s * rng.random() if rng.random() < weather.ledger_timeouts else 0
        work = running_loop().create_task(
            self._answer(request, late_s), context=member.process.context.copy()
        )
        await asyncio.wait([work])
        await self._carry(LEDGER, self._place)
        if work.cancelled():
            raise BlobsUnavailable(f"{self.name} closed the connection")
        answer: BlobAnswer = work.result()
        return answer

    async def _answer(self, request: Request, late_s: float) -> BlobAnswer:
        await asyncio.sleep(late_s)
        self._disks.counters[f"blob_{request.__struct_config__.tag}s".lower()] += 1
        return await self._member.server.answer(request)

    async def _carry(self, sender: str, receiver: str) -> None:
        await self._disks.network.carry(sender, receiver, self._disks.rng)
