"""A network of named nodes on the virtual clock, with the faults that real ones have."""

from __future__ import annotations

import asyncio
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random

import msgspec
from msgspec.structs import replace

from stoker.net.interface import Receiver
from stoker.protocol.messages import Message
from stoker.protocol.steps import Run
from stoker.sim.loop import Process, running_loop

LEDGER = "ledger"
"""The name of every ledger's majority on the network."""
_RETRANSMIT_S = 0.2
_decode = msgspec.msgpack.Decoder(Message).decode


@dataclass(slots=True)
class Weather:
    """How the network and the ledger behave. It may be changed at any time."""

    latency_s: float = 0.0002
    """The time that a message takes one way, plus up to as much again at random."""
    commit_s: float = 0.002
    """A ledger write, plus up to as much again at random."""
    loss: float = 0.0
    duplication: float = 0.0
    reordering: float = 0.0
    """The share of messages that are held back, as every duplicate is."""
    hold_max_s: float = 2.0
    ledger_timeouts: float = 0.0
    """The share of ledger calls that time out. Such a write lands on time, late or never."""
    late_max_s: float = 8.0
    torn_reads: bool = False
    """A read of many ranges sees each at another moment, as a paged one may."""
    skew_s: float = 0.0
    """How far each process's wall clock may be off. It is drawn when the process starts."""
    member_disks: bool = False
    """Run the real blob store, on disks that can fail. Otherwise blobs take no time."""
    frame_servers: bool = False
    """Run the real frame servers on those disks too. Otherwise every commit goes as keys."""
    copying: bool = False
    """Pass messages through the real codec. It is slower, and shows sharing between nodes."""


Cut = tuple[Collection[str] | None, Collection[str] | None]
"""Senders and receivers. None stands for everyone who is not on the other side."""


class SimNetwork:
    """Messages between two nodes arrive in order, unless the weather says otherwise."""

    def __init__(self, weather: Weather, rng: Random) -> None:
        self.weather = weather
        self.endpoints: dict[str, SimEndpoint] = {}
        """The endpoint at each address."""
        self._rng = rng
        self._loop = running_loop()
        self._cuts: list[Cut] = []

    @contextmanager
    def cut(
        self, senders: Collection[str] | None, receivers: Collection[str] | None
    ) -> Iterator[None]:
        """Silently lose what these send to those, inside the block."""
        self._cuts.append((senders, receivers))
        try:
            yield
        finally:
            self._cuts.remove((senders, receivers))

    def reaches(self, sender: str, receiver: str) -> bool:
        for senders, receivers in self._cuts:
            if senders is None:
                assert receivers is not None
                if receiver in receivers and sender not in receivers:
                    return False
            elif sender in senders and (
                receiver not in senders if receivers is None else receiver in receivers
            ):
                return False
        return True

    def connects(self, one: str, other: str) -> bool:
        return self.reaches(one, other) and self.reaches(other, one)

    def delay_s(self, rng: Random | None = None) -> float:
        return self.weather.latency_s * (1 + (rng or self._rng).random())

    async def carry(self, sender: str, receiver: str, rng: Random | None = None) -> None:
        """Wait as bytes on a connection do: through any cut."""
        await asyncio.sleep(self.delay_s(rng))
        while not self.reaches(sender, receiver):  # noqa: ASYNC110
            await asyncio.sleep(_RETRANSMIT_S)

    def send(self, source: SimEndpoint, address: str, message: Message) -> None:
        target, weather, now = self.endpoints.get(address), self.weather, self._loop.time()
        if target is None or (self._cuts and not self.reaches(source.name, target.name)):
            return
        if weather.copying:
            message = _copy(message)
        elif type(message) is Run:  # A dispatcher may revise its hint for the next attempt.
            message = replace(message, hint=replace(message.hint))
        if weather.duplication and self._rng.random() < weather.duplication:
            self._hold(source, target, _copy(message))
        if weather.loss and self._rng.random() < weather.loss:
            return
        if weather.reordering and self._rng.random() < weather.reordering:
            self._hold(source, target, message)
            return
        sent_s, due_s, batch = source.links.get(address) or (-1.0, 0.0, [])
        if sent_s == now and batch:
            batch.append(message)
            return
        batch, due_s = [message], max(due_s, now + self.delay_s())
        source.links[address] = (now, due_s, batch)
        self._loop.call_in(target.context, due_s, target.deliver, (source.address, batch))

    def _hold(self, source: SimEndpoint, target: SimEndpoint, message: Message) -> None:
        hold_s = self.delay_s() + self.weather.hold_max_s * self._rng.random() ** 4
        self._loop.call_later(
            hold_s, target.deliver, source.address, [message], context=target.context
        )


def _copy(message: Message) -> Message:
    copy: Message = _decode(msgspec.msgpack.encode(message))
    return copy


class SimEndpoint:
    """One process's `Endpoint`. What was sent to it never reaches its successor."""

    def __init__(self, network: SimNetwork, name: str, address: str, process: Process) -> None:
        self.name = name
        self.address = address
        self.context = process.context
        self.links: dict[str, tuple[float, float, list[Message]]] = {}
        """The last write to each address: when it was made, when it is due, and what it holds."""
        self._network = network
        self._process = process

    async def listen(self, receiver: Receiver) -> None:
        self._receiver = receiver
        self._network.endpoints[self.address] = self

    def send(self, address: str, message: Message) -> None:
        if not self._process.dead:
            self._network.send(self, address, message)

    def flush(self) -> None:
        """A turn takes no time here."""

    def in_transit(self) -> list[tuple[str, Message]]:
        return []

    def refused(self, address: str) -> bool:
        return address not in self._network.endpoints

    def deliver(self, sender: str, batch: list[Message]) -> None:
        messages = batch[:]
        batch.clear()
        for message in messages:
            self._receiver(sender, message)

    async def close(self) -> None:
        if self._network.endpoints.get(self.address) is self:
            del self._network.endpoints[self.address]
