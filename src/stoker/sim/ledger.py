"""A replicated ledger as its clients see it: linearizable, slow at times, and sometimes silent.

Consensus itself is not simulated. Members exist only to say when there is no leader.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from contextvars import Context
from copy import copy
from functools import partial
from random import Random
from typing import Any, TypeVar

from stoker.blobs.interface import Blobs
from stoker.frames.client import Frames
from stoker.ledger.interface import (
    Committed,
    Guard,
    Health,
    Items,
    LedgerUnavailable,
    MemberHealth,
    Range,
    Write,
)
from stoker.ledger.memory import MemoryLedger
from stoker.sim.blobs import SimDisks
from stoker.sim.frames import SimFrames
from stoker.sim.loop import Process, running_loop
from stoker.sim.network import LEDGER, SimNetwork

T = TypeVar("T")

DEADLINE_S = 0.3
ELECTION_S = (0.7, 1.3)
"""How long etcd stalls when its leader is killed or paused."""


class SimLedger:
    """One cluster of members."""

    def __init__(self, network: SimNetwork, rng: Random, members: int = 3) -> None:
        self.store = MemoryLedger()
        self.members = members
        self.leader = 0
        self.counters: Counter[str] = Counter()
        self.network = network
        self.disks: SimDisks | None = None
        if network.weather.member_disks:
            self.disks = SimDisks(network, Random(copy(rng).random()), members, self.counters)
        self._rng = rng
        self._loop = running_loop()
        self._context = Context()
        self._down: Counter[int] = Counter()
        self._elected_s = 0.0
        self.frames: SimFrames | None = None
        if self.disks and network.weather.frame_servers:
            self.frames = SimFrames(self.disks, self.store, partial(LedgerClient, self, LEDGER))

    @property
    def up(self) -> list[int]:
        return [member for member in range(self.members) if not self._down[member]]

    @property
    def has_majority(self) -> bool:
        return 2 * (self.members - len(+self._down)) > self.members

    @property
    def available(self) -> bool:
        return self._loop.time() >= self._elected_s and (not self._down or self.has_majority)

    @contextmanager
    def without(self, members: Sequence[int]) -> Iterator[None]:
        """These members are dead, paused or cut off inside the block."""
        self._down += Counter(members)
        if self.leader in members:
            self._elect()
        try:
            with ExitStack() as stops:
                for member in [self.disks.members[n] for n in members] if self.disks else ():
                    stops.enter_context(member.stopped())
                yield
        finally:
            had_majority = self.has_majority
            self._down -= Counter(members)
            if not had_majority:
                self._elect()

    def _elect(self) -> None:
        if self.has_majority:
            self.leader = self._rng.choice(self.up)
            self._elected_s = self._loop.time() + self._rng.uniform(*ELECTION_S)

    def call(self, name: str, operation: Callable[[], T], writes: bool) -> asyncio.Future[T]:
        """Carry out `operation` at one instant, which is before the answer if there is one."""
        network, rng, loop = self.network, self._rng, self._loop
        weather, answer, now = network.weather, loop.create_future(), loop.time()
        there_s = network.delay_s() + (weather.commit_s * (1 + rng.random()) if writes else 0.0)
        deadline_s = now + DEADLINE_S
        reaches = network.reaches(name, LEDGER)
        if not reaches or not self.available or rng.random() < weather.ledger_timeouts:
            loop.call_at(deadline_s, _time_out, answer, context=self._context)
            if reaches and writes and rng.random() < 2 / 3:
                late_s = rng.choice((there_s, weather.late_max_s * rng.random() ** 2))
                loop.call_later(late_s, self._land_late, operation, context=self._context)
        else:
            arguments = (name, operation, answer, deadline_s)
            loop.call_in(self._context, now + there_s, self._land, arguments)
        return answer

    def _land(
        self, name: str, operation: Callable[[], T], answer: asyncio.Future[T], deadline_s: float
    ) -> None:
        outcome = operation()
        if self.network.reaches(LEDGER, name):
            back_s = self._loop.time() + self.network.delay_s()
            self._loop.call_in(self._context, back_s, _answer, (answer, outcome))
        else:
            self._loop.call_at(deadline_s, _time_out, answer)

    def _land_late(self, operation: Callable[[], Any]) -> None:
        if self.available:
            self.counters["late_commits" if operation().ok else "late_commits_refused"] += 1

    def health(self) -> Health:
        up, used_bytes = self.up, self.store.used_bytes
        members = [
            MemberHealth(f"ledger-{member}", member in up, member == self.leader, False, used_bytes)
            for member in range(self.members)
        ]
        return Health(members, self.store.quota_bytes)


def _answer(answer: asyncio.Future[T], outcome: T) -> None:
    if not answer.done():
        answer.set_result(outcome)


def _time_out(answer: asyncio.Future[Any]) -> None:
    if not answer.done():
        answer.set_exception(LedgerUnavailable("the ledger did not answer in time"))
        answer.exception()  # its caller may be dead


class LedgerClient:
    """One process's `Ledger`."""

    def __init__(self, ledger: SimLedger, name: str, process: Process) -> None:
        self._ledger = ledger
        self._name = name
        self._process = process
        self.blobs: Blobs = ledger.store.blobs
        if ledger.disks:
            self.blobs = ledger.disks.client(name, process, partial(self._call, bool))
        self.frames = Frames(ledger.frames.routes(name, process) if ledger.frames else ())

    def _call(self, operation: Callable[[], T], writes: bool = False) -> asyncio.Future[T]:
        if self._process.dead:
            raise asyncio.CancelledError
        return self._ledger.call(self._name, operation, writes)

    async def txn(
        self, guards: Sequence[Guard], writes: Sequence[Write], reads: Sequence[Range] = ()
    ) -> Committed:
        apply = partial(self._ledger.store.apply, tuple(guards), tuple(writes), tuple(reads))
        return await self._call(apply, writes=True)

    async def read(self, ranges: Sequence[Range]) -> list[Items]:
        if len(ranges) > 1 and self._ledger.network.weather.torn_reads:
            return [*await self.read(ranges[:1]), *await self.read(ranges[1:])]
        return await self._call(lambda: [self._ledger.store.scan(span) for span in ranges])

    async def health(self) -> Health:
        return await self._call(self._ledger.health)

    async def close(self) -> None:
        pass
