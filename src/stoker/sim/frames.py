"""The production frame servers, on the members' simulated disks and the simulated network."""

import asyncio
from collections.abc import Callable
from contextvars import Context
from functools import partial
from typing import TypeVar

from stoker.frames.messages import FrameAnswer, FrameRequest, FramesUnavailable, Reply
from stoker.frames.needs import Needs
from stoker.frames.server import FrameServer
from stoker.ledger.frame_keys import FRAME_KEYS, forget_log, needs_in
from stoker.ledger.interface import Ledger
from stoker.ledger.memory import MemoryLedger
from stoker.sim.blobs import SimDisks, SimMember
from stoker.sim.loop import Process, running_loop
from stoker.sim.network import LEDGER

T = TypeVar("T")


class SimFrames:
    """The frame servers of one ledger. Each starts and stops with its member."""

    def __init__(
        self, disks: SimDisks, store: MemoryLedger, connect: Callable[[Process], Ledger]
    ) -> None:
        self.disks, self.store, self.connect = disks, store, connect
        self.servers: dict[SimMember, FrameServer] = {}
        """The latest of each member. It is dead if the member's process is."""
        for member in disks.members:
            member.on_start = partial(self._start, member)
            member.on_start()

    def routes(self, place: str, process: Process) -> list["_Route"]:
        members = self.disks.rng.sample(self.disks.members, len(self.disks.members))
        return [_Route(self, member, place, process) for member in members]

    def _start(self, member: SimMember) -> None:
        peers = [each for each in self.routes(LEDGER, member.process) if each.name != member.name]
        use_disk = partial(self._use_disk, member)
        files, ledger = member.disk.segments, _OwnLedger(self, member)
        server = FrameServer(files, peers, ledger, use_disk, use_disk)
        running_loop().create_task(server.run(), context=member.process.context.copy())
        self.servers[member] = server

    async def _use_disk(self, member: SimMember, work: Callable[[], T]) -> T:
        """The work comes first, so that a power cut may fall between a write and its sync."""
        files = member.disk.segments
        files.syncing = []
        result, syncing = work(), files.syncing
        longest_s = self.disks.network.weather.commit_s + member.slow_s
        await asyncio.sleep(longest_s * self.disks.rng.random())
        for file, size in syncing:
            file.synced = max(file.synced, size)
        return result


class _OwnLedger:
    def __init__(self, frames: SimFrames, member: SimMember) -> None:
        self._store, self._member = frames.store, member
        self._connect = partial(frames.connect, member.process)

    async def needs(self) -> Needs:
        if self._member.lags:
            raise FramesUnavailable(f"{self._member.name} has not kept up with the ledger")
        return needs_in(self._store.scan(FRAME_KEYS), b"", self._store.revision)

    async def entries_behind(self) -> int:
        return 0

    async def forget(self, log: str, seen: Needs) -> None:
        await forget_log(self._connect(), log, seen)


class _Route:
    """The way from one process to one member. A request that was sent may arrive after its sender
    has died or given up, and one whose server loses power is never answered."""

    def __init__(self, frames: SimFrames, member: SimMember, place: str, process: Process) -> None:
        self.name = member.name
        self._frames, self._member, self._place, self._process = frames, member, place, process

    def send(self, request: FrameRequest, reply: Reply) -> None:
        if self._process.dead:
            raise asyncio.CancelledError
        carried = running_loop().create_task(self._carry(request), context=Context())
        carried.add_done_callback(
            lambda _: None if carried.cancelled() else reply(carried.result())
        )

    async def _carry(self, request: FrameRequest) -> FrameAnswer:
        disks, member = self._frames.disks, self._member
        network, rng = disks.network, disks.rng
        await network.carry(self._place, LEDGER, rng)
        if rng.random() < network.weather.ledger_timeouts:
            await asyncio.sleep(network.weather.late_max_s * rng.random())
        reply: asyncio.Future[FrameAnswer] = running_loop().create_future()
        if member.process.dead:
            reply.set_result(FrameAnswer(f"{self.name} refused the connection"))
        else:
            handle = self._frames.servers[member].handle
            member.process.context.copy().run(handle, request, reply.set_result)
        answer = await asyncio.shield(reply)
        await network.carry(LEDGER, self._place, rng)
        return answer
