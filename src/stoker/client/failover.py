"""Choosing a host, and trying again until the time is up. Every request is safe to repeat."""

import asyncio
import logging
import math
import os
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator, Sequence
from contextlib import aclosing, contextmanager, suppress
from dataclasses import dataclass
from random import Random
from typing import TypeVar

from msgspec.structs import replace

from stoker.api.bodies import Emitted, Status, StreamItem, TextCursor
from stoker.api.streams import HEARTBEAT_S
from stoker.client.detours import Detours
from stoker.client.errors import ClientClosed, InDoubt, Unreachable
from stoker.client.hosts import (
    SHUN_TICKS,
    SILENT_TICKS,
    SILENT_TICKS_ALONE,
    TICK_S,
    Attempt,
    KnownHost,
)
from stoker.client.links import HostLink
from stoker.errors import ConfigError, StokerError, Unavailable
from stoker.protocol.entrances import Entrance
from stoker.protocol.requests import ReadEvents

RETRY_MIN_S = 1.5
"""What a retry is given, however little is left of the request's time."""
BACKOFF_MAX_S = 0.5
FIRST_REQUESTS = 8
"""A new client makes so many at one host. It may be brief, and each host costs it a handshake."""
RETRIES_PER_TICK = 50
EXPLAIN_AFTER_S = 5.0
EXPLAIN_EVERY_S = 60.0

log = logging.getLogger("stoker.client")

T = TypeVar("T")


@dataclass(slots=True)
class Doubt:
    unanswered: bool = False
    """A copy of the request left and got no final answer. It may have landed, or may yet."""


@contextmanager
def doubting(doubt: Doubt, warning: str, *final: type[StokerError]) -> Iterator[None]:
    """A refusal speaks for one copy of a change. While another is unanswered, only the `final`
    ones, which no copy can get past any more, are passed on."""
    try:
        yield
    except StokerError as error:
        if not doubt.unanswered or isinstance(error, (*final, ClientClosed)):
            raise
        if not isinstance(error, Unavailable):
            raise InDoubt(f"{error}. {warning}, since an earlier try got no answer") from error
        error.args = (f"{error}. {warning}",)
        raise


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
    """One request's run of failures, from when its first failed try should have been served."""

    def __init__(
        self, first: Attempt, timeout_s: float, connect_timeout_s: float, retries: _Retries
    ) -> None:
        now = asyncio.get_running_loop().time()
        self._retries = retries
        self._since = now - max(first.idle_s - first.wait_s, first.silent_s)
        self.deadline_s = self._since + timeout_s
        self._connect_deadline_s = now - first.silent_s + connect_timeout_s
        self.failures = 0
        self.said = ""
        """The last reason that a host gave. It tells more than another host's silence."""

    @property
    def lasted_s(self) -> float:
        return asyncio.get_running_loop().time() - self._since

    @property
    def left_s(self) -> float:
        until_s = self.deadline_s if self.said else min(self.deadline_s, self._connect_deadline_s)
        return until_s - asyncio.get_running_loop().time()

    def note(self, host: KnownHost, error: Unavailable) -> Unavailable:
        """Returns the error to raise if this was the last try."""
        self.failures += 1
        cause = f"{host.link.name}: {error}"
        if not isinstance(error, Unreachable):
            self.said = cause
        elif self.said:
            cause += f"; before that, {self.said}"
        kind = Unavailable if self.said else Unreachable
        return kind(f"no host served the request for {self.lasted_s:.0f} s; last, {cause}")

    async def wait_turn(self) -> None:
        await self._retries.wait_turn(self.deadline_s if self.deadline_s < math.inf else None)

    def end(self) -> None:
        self._retries.allow(2)


class Failover:
    def __init__(
        self,
        links: Sequence[HostLink],
        timeout_s: float | None,
        rng: Random,
        connect_timeout_s: float = math.inf,
    ) -> None:
        self._connect_timeout_s = connect_timeout_s
        self._hosts = [KnownHost(link) for link in links]
        self._detours = Detours(self._hosts)
        self._timeout_s = math.inf if timeout_s is None else timeout_s
        self._rng = rng
        self._retries = _Retries()
        self._watcher: asyncio.Task[None] | None = None
        self._closed = False
        self._loop: asyncio.AbstractEventLoop | None = None
        self._pid = 0
        self._explained_s = -math.inf
        self._first: KnownHost | None = None
        self._choices = 0

    def explain(self, wait_s: float, reason: str) -> None:
        """Log a host's reason for a long wait, which the caller would otherwise never see."""
        now = asyncio.get_running_loop().time()
        if reason and wait_s >= EXPLAIN_AFTER_S and now - self._explained_s >= EXPLAIN_EVERY_S:
            self._explained_s = now
            log.warning("a request is waiting, and will be tried again: %s", reason)

    async def call(
        self,
        request: Callable[[HostLink], Awaitable[T]],
        wait_s: float = 0.0,
        session: str = "",
        doubt: Doubt | None = None,
    ) -> T:
        await self._enter_loop()
        host, outage, doubt = None, None, doubt or Doubt()
        while True:
            host = self._choose(session, instead_of=host)
            attempt = self._attempt(host, session, wait_s, outage)
            try:
                answer = await host.make(attempt, request(host.link))
            except Unavailable as error:
                doubt.unanswered |= attempt.transfer.copies > 0
                outage = await self._back_off(outage, attempt, error)
            else:
                if outage:
                    outage.end()
                return answer
            finally:
                doubt.unanswered |= attempt.transfer.copies > 1

    async def follow(self, request: ReadEvents) -> AsyncGenerator[StreamItem]:
        """Yield each item once and in order, whichever hosts it takes, and last the status."""
        await self._enter_loop()
        host, outage, after, at = None, None, request.after, request.cursor_at
        text, owner = request.tokens_after, None
        while True:
            host, is_detour = owner or self._choose(request.session, instead_of=host), bool(owner)
            owner = visit = None
            request = replace(request, after=after, cursor_at=at, tokens_after=text)
            attempt = self._attempt(host, request.session, HEARTBEAT_S, outage)
            try:
                async with aclosing(host.link.follow(request)) as batches:
                    while owner is None:
                        batch = await host.make(attempt, anext(batches, None))
                        if batch is None:
                            raise Unavailable("it closed the stream")
                        if outage:
                            outage.end()
                            outage = None
                            attempt = self._attempt(host, request.session, HEARTBEAT_S, None)
                        for item in batch:
                            if isinstance(item, TextCursor):
                                text = item.value
                            elif isinstance(item, Emitted):
                                after, at = item.seq, item.at
                            elif isinstance(item, Entrance):
                                visit = self._detours.reach(host, item)
                                continue
                            yield item
                            if isinstance(item, Status):
                                return
                        self._watch()
                        attempt.renew()
                        if visit and visit.done():
                            owner, visit = visit.result(), None
            except Unavailable as error:
                if is_detour:
                    self._detours.shun(host)
                outage = await self._back_off(outage, attempt, error)

    def _attempt(
        self, host: KnownHost, session: str, wait_s: float, outage: _Outage | None
    ) -> Attempt:
        """A first try that a live host is working on has not failed, so only silence cuts it."""
        if outage is None:
            silence_s = min(self._timeout_s, self._connect_timeout_s)
            return Attempt(host, session, wait_s, math.inf, silence_s)
        soonest_s = asyncio.get_running_loop().time() + RETRY_MIN_S
        return Attempt(host, session, wait_s, max(outage.deadline_s, soonest_s), outage.left_s)

    async def _back_off(
        self, outage: _Outage | None, attempt: Attempt, error: Unavailable
    ) -> _Outage:
        self._watch()
        outage = outage or _Outage(attempt, self._timeout_s, self._connect_timeout_s, self._retries)
        last = outage.note(attempt.host, error)
        # One bad host must not fail a request, however short the limit.
        spare = any(host.usable for host in self._hosts if host is not attempt.host)
        if outage.left_s <= 0 and not (spare and outage.failures == 1):
            raise last
        ceiling_s = min(0.01 * outage.failures**2, BACKOFF_MAX_S)
        await asyncio.sleep(self._rng.uniform(ceiling_s / 2, ceiling_s))
        self.explain(outage.lasted_s, outage.said)
        self._watch()
        await outage.wait_turn()
        return outage

    def _choose(self, session: str, instead_of: KnownHost | None) -> KnownHost:
        """Prefer the session's owner, since any other host would only pass the request on."""
        self._watch()
        others = [host for host in self._hosts if host is not instead_of]
        usable = [host for host in others if host.usable]
        for host in usable if session else ():
            if host.link.owns(session):
                return host
        if usable and self._choices < FIRST_REQUESTS:
            self._choices += 1
            self._first = self._first or self._rng.choice(usable)
            if self._first in usable:
                return self._first
        if usable:
            return self._rng.choice(usable)
        # No other host is ready, as in a takeover. One that answers is better than a silent one.
        return self._rng.choice(self._heard_hosts() or others or self._hosts)

    def _heard_hosts(self) -> list[KnownHost]:
        return [host for host in self._hosts if not host.lost and host.quiet_ticks < SHUN_TICKS]

    async def _enter_loop(self) -> None:
        """Tasks and sockets belong to one event loop. Start afresh if that has been closed, or is
        in the process that this one was forked from."""
        if (loop := asyncio.get_running_loop()) is self._loop:
            return
        if self._loop and not self._loop.is_closed() and self._pid == os.getpid():
            raise ConfigError(
                "this AsyncClient belongs to another event loop, which is still open: make one "
                "for each loop, or share a Client"
            )
        self._loop, self._pid = loop, os.getpid()
        links = [host.link for host in self._all_hosts()]
        self._hosts = [KnownHost(host.link).share_signs() for host in self._hosts]
        self._retries, self._watcher, self._detours = _Retries(), None, Detours(self._hosts)
        for closing in [link.close() for link in links]:
            await closing

    def _all_hosts(self) -> list[KnownHost]:
        return [*self._hosts, *self._detours.guests.values()]

    def _watch(self) -> None:
        if self._closed:
            raise ClientClosed
        if self._watcher is None or self._watcher.done():
            self._watcher = asyncio.create_task(self._tick_while_busy())

    async def _tick_while_busy(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            alive = sum(not host.lost for host in self._hosts)
            guests = [host for host in self._detours.guests.values() if host.attempts]
            for host in (*self._hosts, *guests):
                alone = alive == (not host.lost) and host not in guests
                host.tick(SILENT_TICKS_ALONE if alone else SILENT_TICKS)
                if host.quiet_ticks == SHUN_TICKS and (heard := self._heard_hosts()):
                    host.ask_elsewhere(self._rng.choice(heard))
            self._retries.tick()
            if not self._retries.line and not any(host.attempts for host in self._all_hosts()):
                return

    async def close(self) -> None:
        if self._closed:
            return
        await self._enter_loop()
        self._closed = True
        self._retries.allow(len(self._retries.line))
        asking = (task for host in self._all_hosts() for task in (host.probe, host.second_opinion))
        tasks = [task for task in (self._watcher, *asking, *self._detours.tasks()) if task]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for host in self._all_hosts():
            host.abandon()
            await host.link.close()
