"""One host as the client sees it: its tries, and whether it has fallen silent.

A long poll looks the same on a healthy host and on a paused one. So each host with requests
outstanding is probed, once for all of them: 10,000 waiting sessions cost two probes a second. The
clients of one event loop share the answers, so that holds for a client for each user too.
"""

import asyncio
import weakref
from collections.abc import Awaitable
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from typing import TypeVar

from stoker.client.errors import Unreachable
from stoker.client.links import HostLink, HttpLink
from stoker.client.transfers import TRANSFER, TransferProgress
from stoker.errors import NotFound, StokerError
from stoker.protocol.requests import ReadGeneration

# Silence is counted in ticks, so that a stall of this process is not blamed on the hosts.
TICK_S = 0.25
PROBE_TICKS = 2
SHUN_TICKS = 4
SILENT_TICKS = 6
SILENT_TICKS_ALONE = 20
"""With no other host to go to, a slow one is given longer."""
LAST_WORD_S = 0.03
"""A host that was only stalled answers this client about when it answers another host."""
FLOWING_TICKS = 4
"""Bytes that move in this many ticks show a slow link. A paused host's buffer fills sooner."""
ATTEMPT_S = 30.0
"""A request that a live host has held this long past its own wait is tried again."""
_OVERDUE_TICKS = 8

T = TypeVar("T")


class Attempt:
    """One try at a host. It is cut at `deadline_s` unless its bytes are flowing, and after
    `silence_s` without a sign of life."""

    def __init__(
        self, host: "KnownHost", session: str, wait_s: float, deadline_s: float, silence_s: float
    ) -> None:
        self.host = host
        self.session = session
        self.wait_s = wait_s
        self.silence_s = silence_s
        same = weakref.ref(self)  # It must leave no cycle.
        self.transfer = TransferProgress(lambda: (it := same()) and host.long.setdefault(it))
        self.moved_at = host.ticks
        self.moving_ticks = 0
        self.timeout = asyncio.timeout_at(min(deadline_s, _now() + wait_s + ATTEMPT_S))

    @property
    def idle_s(self) -> float:
        """The whole ticks since it began, or its bytes last moved."""
        return max(self.host.ticks - self.moved_at - 1, 0) * TICK_S

    @property
    def silent_s(self) -> float:
        """A gap between two probes is not silence."""
        ticks = self.host.ticks - self.host.heard_at
        return min(self.idle_s, ticks * TICK_S) if ticks >= SILENT_TICKS else 0.0

    def renew(self) -> None:
        """For the next batch of a stream. A timer for each would cost more than the batch does, so
        its host's ticks see to the limit."""
        self.moved_at, self.timeout = self.host.ticks, asyncio.timeout_at(None)

    def cut_at(self, when_s: float) -> None:
        if not self.timeout.expired():
            self.timeout.reschedule(when_s)


@dataclass(slots=True)
class _Signs:
    """What all the clients of one event loop know of one URL. A probe may need a handshake, and
    thousands of those would be what keeps a busy host from answering."""

    heard_s: float = -inf
    probed_s: float = -inf
    """When the last probe began."""
    probe: weakref.ref[asyncio.Task[None]] | None = None
    """Weak, since a task holds its loop, which would then never leave `_SIGNS`."""
    answered_s: float = -inf
    is_ready: bool = False
    """Both are of the last probe that was answered."""

    @property
    def is_being_probed(self) -> bool:
        is_recent = _now() - self.probed_s < SILENT_TICKS * TICK_S
        probe = self.probe() if self.probe else None
        return is_recent and probe is not None and not probe.done()


_SIGNS = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, dict[str, _Signs]]()


class KnownHost:
    def __init__(self, link: HostLink) -> None:
        self.link = link
        self.usable = True
        """Whether new requests should come here. A probe that finds it ready restores this."""
        self.lost = False
        """The host could not be reached, or fell silent, and has not answered a probe since."""
        self.ticks = 0
        self.heard_at = 0
        self.quiet_ticks = 0
        """Since it was last heard, or its tries were last abandoned."""
        self._owes_answer = False
        """It has been tried since it was last heard, though the caller may have given up."""
        self.attempts: dict[Attempt, None] = {}
        self.long: dict[Attempt, None] = {}
        """The tries that have many bytes to move."""
        self.probe: asyncio.Task[None] | None = None
        self.second_opinion: asyncio.Task[None] | None = None
        self._signs = _Signs()
        self._taken_in_s = -inf
        """The time of the last answer to any client's probe that it has seen."""

    def share_signs(self) -> "KnownHost":
        if isinstance(self.link, HttpLink):
            of_loop = _SIGNS.setdefault(asyncio.get_running_loop(), {})
            self._signs = of_loop.setdefault(self.link.name, self._signs)
        return self

    async def make(self, attempt: Attempt, trying: Awaitable[T]) -> T:
        outer = TRANSFER.set(attempt.transfer)
        try:
            async with attempt.timeout:
                self.attempts[attempt], self._owes_answer = None, True
                answer = await trying
        except TimeoutError:
            raise Unreachable("it did not answer") from None
        except Unreachable:
            self.usable, self.lost = False, True
            raise
        finally:
            del self.attempts[attempt]
            self.long.pop(attempt, None)
            try:  # noqa: SIM105, for speed
                TRANSFER.reset(outer)
            except ValueError:  # The collector closes a coroutine in any context.
                pass
        self._hear()
        self._signs.heard_s = _now()
        return answer

    def tick(self, silent_ticks: int) -> None:
        self.ticks += 1
        if self.usable and not (self.attempts or self._owes_answer):
            self._hear()
            return
        self.quiet_ticks += 1
        if self.usable and self.quiet_ticks > 1 and _now() - self._signs.heard_s < TICK_S:
            self._hear()
        signs = self._signs
        if not self.usable and signs.answered_s > max(self._taken_in_s, _now() - 2 * TICK_S):
            self._on_probed(signs.is_ready)
        self._taken_in_s = signs.answered_s
        self._watch_transfers()
        if not self.ticks % _OVERDUE_TICKS:
            for attempt in self.attempts:
                if attempt.idle_s >= attempt.wait_s + ATTEMPT_S:
                    attempt.cut_at(0)
        if self.quiet_ticks >= silent_ticks:
            return self._give_up()
        if self.quiet_ticks >= SHUN_TICKS:
            self.usable = False
            for attempt in self.attempts:
                if attempt.silent_s >= max(attempt.silence_s, SHUN_TICKS * TICK_S):
                    attempt.cut_at(0)
        due = self.quiet_ticks >= PROBE_TICKS or not self.usable
        is_needed = _now() - signs.probed_s >= TICK_S if self.usable else not signs.is_being_probed
        if due and is_needed and (self.probe is None or self.probe.done()):
            self.probe = asyncio.create_task(self._probe())
            signs.probed_s, signs.probe = _now(), weakref.ref(self.probe)

    def ask_elsewhere(self, other: "KnownHost") -> None:
        """Leave it sooner if another host answers for one of the sessions that wait here. If this
        one owns that session, the answer comes just as its shard is taken over."""
        session = next((it.session for it in self.attempts if it.session), "")
        if (
            session
            and not self.long
            and (self.second_opinion is None or self.second_opinion.done())
        ):
            self.second_opinion = asyncio.create_task(self._ask_about(session, other))

    async def _ask_about(self, session: str, other: "KnownHost") -> None:
        heard_at = self.heard_at
        with suppress(StokerError, TimeoutError):
            async with asyncio.timeout((SILENT_TICKS - SHUN_TICKS) * TICK_S):
                with suppress(NotFound):
                    await other.link.ask(ReadGeneration(session, None))
            await asyncio.sleep(LAST_WORD_S)
            if self.heard_at == heard_at and self.quiet_ticks >= SHUN_TICKS:
                self._give_up()

    def _give_up(self) -> None:
        self.usable, self.lost, self.quiet_ticks = False, True, 0
        self.abandon()

    def abandon(self) -> None:
        for task in filter(None, (self.probe, self.second_opinion)):
            task.cancel()
        for attempt in self.attempts:
            attempt.cut_at(0)

    def _watch_transfers(self) -> None:
        """On a slow link, probes wait behind the bytes that are flowing."""
        for attempt in self.long:
            if attempt.transfer.has_moved():
                attempt.moved_at = self.ticks
                attempt.moving_ticks += 1
                if attempt.moving_ticks >= FLOWING_TICKS:
                    attempt.cut_at(_now() + ATTEMPT_S)
                    self._hear()

    def _hear(self) -> None:
        self.quiet_ticks, self.heard_at, self._owes_answer = 0, self.ticks, False

    async def _probe(self) -> None:
        with suppress(StokerError):
            self._on_probed(await self.link.probe())
            self._signs.is_ready = self.usable
            self._signs.answered_s = self._taken_in_s = _now()
            if self.usable:
                self._signs.heard_s = _now()

    def _on_probed(self, is_ready: bool) -> None:
        self.usable, self.lost = is_ready, False
        self._hear()


def _now() -> float:
    return asyncio.get_running_loop().time()
