"""Choosing a host, noticing a silent one, and trying again. Every request is safe to repeat.

A long poll looks the same on a healthy host and on a paused one. So each host with requests
outstanding is probed, once for all of them: 10,000 waiting sessions cost two probes a second.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from random import Random
from typing import TypeVar

from msgspec.structs import replace

from stoker.api.bodies import Emitted, Status, StreamItem
from stoker.api.streams import HEARTBEAT_S
from stoker.client.errors import Unreachable
from stoker.client.links import Link
from stoker.errors import StokerError, Unavailable
from stoker.protocol.requests import ReadEvents

# Silence is counted in ticks, so that a stall of this process is not blamed on the hosts.
TICK_S = 0.25
PROBE_TICKS = 2
SHUN_TICKS = 4
SILENT_TICKS = 6
SILENT_TICKS_ALONE = 20
"""With no other host to go to, a slow one is given longer."""
ATTEMPT_S = 30.0
"""A request that a live host has held this long past its own wait is tried again."""
BACKOFF_MAX_S = 0.5
RETRIES_PER_TICK = 50
EXPLAIN_AFTER_S = 5.0
EXPLAIN_EVERY_S = 60.0

log = logging.getLogger("stoker.client")

T = TypeVar("T")


class _Host:
    def __init__(self, link: Link) -> None:
        self.link = link
        self.usable = True
        """Whether new requests should come here. A probe that finds it ready restores this."""
        self.lost = False
        """It could not be reached, or fell silent, and has not answered a probe since."""
        self.quiet_ticks = 0
        self.attempts: dict[asyncio.Timeout, None] = {}
        self.probe: asyncio.Task[None] | None = None

    async def attempt(self, trying: Awaitable[T], wait_s: float) -> T:
        deadline = asyncio.timeout(wait_s + ATTEMPT_S)
        try:
            async with deadline:
                self.attempts[deadline] = None
                answer = await trying
        except TimeoutError:
            raise Unreachable("it did not answer") from None
        except Unreachable:
            self.usable, self.lost = False, True
            raise
        finally:
            del self.attempts[deadline]
        self.quiet_ticks = 0
        return answer

    def tick(self, silent_ticks: int) -> None:
        if self.usable and not self.attempts:
            self.quiet_ticks = 0
            return
        self.quiet_ticks += 1
        if self.quiet_ticks >= silent_ticks:
            self.usable, self.lost, self.quiet_ticks = False, True, 0
            self.abandon()
            return
        if self.quiet_ticks >= SHUN_TICKS:
            self.usable = False
        due = self.quiet_ticks >= PROBE_TICKS or not self.usable
        if due and (self.probe is None or self.probe.done()):
            self.probe = asyncio.create_task(self._probe())

    def abandon(self) -> None:
        if self.probe is not None:
            self.probe.cancel()
        for deadline in self.attempts:
            if not deadline.expired():
                deadline.reschedule(0)

    async def _probe(self) -> None:
        with suppress(StokerError):
            self.usable = await self.link.probe()
            self.lost, self.quiet_ticks = False, 0


class _Retries:
    """The line of all the client's retries. Thousands that each tried twice a second would use
    up this process and the hosts. A retry that succeeds lets two more go, so the line is gone
    soon after the outage is."""

    def __init__(self) -> None:
        self.line: deque[asyncio.Future[None]] = deque()
        self._allowed = RETRIES_PER_TICK

    async def wait_turn(self, until_s: float | None) -> None:
        turn = asyncio.get_running_loop().create_future()
        self.line.append(turn)
        self.allow(0)
        with suppress(TimeoutError):
            async with asyncio.timeout_at(until_s):
                await turn

    def tick(self) -> None:
        self.allow(RETRIES_PER_TICK - self._allowed)

    def allow(self, more: int) -> None:
        self._allowed += more
        while self.line and self._allowed:
            if not (turn := self.line.popleft()).done():
                turn.set_result(None)
                self._allowed -= 1


class _Outage:
    """One request's run of failures."""

    def __init__(
        self, timeout_s: float | None, connect_timeout_s: float, rng: Random, retries: _Retries
    ) -> None:
        self._retries = retries
        self._timeout_s = timeout_s
        self._connect_timeout_s = connect_timeout_s
        self._rng = rng
        self._since = asyncio.get_running_loop().time()
        self._failures = 0
        self.said = ""
        """The last reason that a host gave. It tells more than another host's silence."""

    @property
    def lasted_s(self) -> float:
        return asyncio.get_running_loop().time() - self._since

    async def back_off(self, host: _Host, error: Unavailable) -> None:
        cause = f"{host.link.name}: {error}"
        if not isinstance(error, Unreachable):
            self.said = cause
        elif self.said:
            cause += f"; before that, {self.said}"
        unheard = not self.said and self.lasted_s >= self._connect_timeout_s
        if unheard or (self._timeout_s is not None and self.lasted_s >= self._timeout_s):
            lasted = f"no host served the request for {self.lasted_s:.0f} s"
            raise type(error)(f"{lasted}; last, {cause}")
        self._failures += 1
        ceiling_s = min(0.01 * self._failures**2, BACKOFF_MAX_S)
        await asyncio.sleep(self._rng.uniform(ceiling_s / 2, ceiling_s))

    async def wait_turn(self) -> None:
        timeout_s = self._timeout_s
        await self._retries.wait_turn(None if timeout_s is None else self._since + timeout_s)

    def end(self) -> None:
        self._retries.allow(2)


class Failover:
    def __init__(
        self,
        links: Sequence[Link],
        timeout_s: float | None,
        rng: Random,
        connect_timeout_s: float = math.inf,
    ) -> None:
        self._connect_timeout_s = connect_timeout_s
        self._hosts = [_Host(link) for link in links]
        self._timeout_s = timeout_s
        self._rng = rng
        self._retries = _Retries()
        self._watcher: asyncio.Task[None] | None = None
        self._closed = False
        self._explained_s = -math.inf

    def explain(self, wait_s: float, reason: str) -> None:
        """Log a host's reason for a long wait, which the caller would otherwise never see."""
        now = asyncio.get_running_loop().time()
        if reason and wait_s >= EXPLAIN_AFTER_S and now - self._explained_s >= EXPLAIN_EVERY_S:
            self._explained_s = now
            log.warning("a request is waiting, and will be tried again: %s", reason)

    async def call(
        self, request: Callable[[Link], Awaitable[T]], wait_s: float = 0.0, session: str = ""
    ) -> T:
        host, outage = None, None
        while True:
            host = self._choose(session, instead_of=host)
            try:
                answer = await host.attempt(request(host.link), wait_s)
            except Unavailable as error:
                outage = await self._back_off(outage, host, error)
            else:
                if outage:
                    outage.end()
                return answer

    async def follow(self, request: ReadEvents) -> AsyncGenerator[StreamItem]:
        """Yield each event once and in order, whichever hosts it takes, and last the status."""
        host, outage, after = None, None, request.after
        while True:
            host = self._choose(request.session, instead_of=host)
            try:
                async with aclosing(host.link.follow(replace(request, after=after))) as batches:
                    while True:
                        self._watch()
                        batch = await host.attempt(anext(batches, None), HEARTBEAT_S)
                        if batch is None:
                            raise Unavailable("it closed the stream")
                        if outage:
                            outage.end()
                        outage = None
                        for item in batch:
                            if isinstance(item, Emitted):
                                after = item.seq
                            yield item
                            if isinstance(item, Status):
                                return
            except Unavailable as error:
                outage = await self._back_off(outage, host, error)

    async def _back_off(self, outage: _Outage | None, host: _Host, error: Unavailable) -> _Outage:
        outage = outage or _Outage(
            self._timeout_s, self._connect_timeout_s, self._rng, self._retries
        )
        await outage.back_off(host, error)
        self.explain(outage.lasted_s, outage.said)
        self._watch()
        await outage.wait_turn()
        return outage

    def _choose(self, session: str, instead_of: _Host | None) -> _Host:
        """Any other host than the session's owner would only pass the request on."""
        self._watch()
        others = [host for host in self._hosts if host is not instead_of]
        usable = [host for host in others if host.usable]
        for host in usable if session else ():
            if host.link.owns(session):
                return host
        if usable:
            return self._rng.choice(usable)
        # No other host is ready, as in a takeover. One that answers is better than a silent one.
        heard = [host for host in self._hosts if not host.lost and host.quiet_ticks < SHUN_TICKS]
        return self._rng.choice(heard or others or self._hosts)

    def _watch(self) -> None:
        if self._closed:
            raise RuntimeError("the client is closed")
        if self._watcher is None or self._watcher.done():
            self._watcher = asyncio.create_task(self._tick_while_busy())

    async def _tick_while_busy(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            alive = sum(not host.lost for host in self._hosts)
            for host in self._hosts:
                alone = alive == (not host.lost)
                host.tick(SILENT_TICKS_ALONE if alone else SILENT_TICKS)
            self._retries.tick()
            if not self._retries.line and not any(host.attempts for host in self._hosts):
                return

    async def close(self) -> None:
        self._closed = True
        self._retries.allow(len(self._retries.line))
        tasks = [task for task in (self._watcher, *(host.probe for host in self._hosts)) if task]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for host in self._hosts:
            host.abandon()
            await host.link.close()
