"""The users: each seat plays one session after another, and writes down what it sees."""

import asyncio
import contextlib
from collections.abc import Awaitable, Iterator
from math import ceil, inf
from typing import Protocol

from msgspec import Struct

from stoker.bench.kit import Kit
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.work import SessionWork, TurnWork
from stoker.bench.records import Seen, digest, step_id
from stoker.bench.runs import UNREAD
from stoker.errors import Refused, StokerError
from stoker.limits import RETRY_AFTER_MAX_S

_OPENING_AT_ONCE = 256
_HISTORIES_PER_SERVER = 4
"""As many at once keep a server's prefill busy."""
_AFTER_FAILURE_S = 1.0
_ERRORS_KEPT = 5
_AUDIT_STALL_S = 120.0
"""The last reading gives up once no session has been read for this long."""


class Visit(Protocol):
    """One admitted session."""

    async def send(self, turn: TurnWork) -> None: ...
    async def answer(self, turn: TurnWork) -> str:
        """Raises `StokerError` if the session fails."""

    async def audit(self) -> None:
        """Read again whatever the service has confirmed, and record what is there now."""

    async def close(self) -> None: ...


class SystemUnderTest(Protocol):
    """What the users talk to: Stoker, or a peer."""

    own_refusals: int
    """Those that it has waited out by itself."""

    async def open(self, session: SessionWork, first: TurnWork | None, ticket: str) -> Visit:
        """Raises `Refused`. `first` is sent along with the request."""


class Crowd(Struct):
    """One load generator's part of the users."""

    seats: list[int]
    cap: int | None = None
    """The most turns that may work at once."""
    audits: bool = False
    """Read each session's answers again at its end, to see that faults lost none."""
    stored: list[int] = []
    """The sessions that it leaves at rest before the run."""


class Progress(Struct):
    asked: int = 0
    answered: int = 0
    refusals: int = 0
    live: int = 0
    admitted: int = 0
    stored: int = 0
    made_old: int = 0
    """Starting sessions that have played their histories."""
    awaited: int = 0
    """Outstanding turns that were asked before the window's end."""
    settled: bool = False
    """The window is over, and so is every turn in it."""
    errors: list[str] = []


class Users:
    """`prepare`, then `play` until cancelled, then `audit`."""

    def __init__(self, plan: WorkPlan, kit: Kit, service: SystemUnderTest, crowd: Crowd) -> None:
        self._progress = Progress()
        self._refusals = 0
        self._plan = plan
        self._kit = kit
        self._service = service
        self._seats = crowd.seats
        self._stored = crowd.stored
        self._audits = crowd.audits
        self._speed = kit.setup.speed
        self._cap = asyncio.Semaphore(crowd.cap) if crowd.cap else None
        self._visits: dict[int, Visit] = {}
        self._made_old: set[int] = set()
        self._loop = asyncio.get_running_loop()
        self._epoch = inf

    def progress(self) -> Progress:
        over = self._now_s() >= self._plan.scenario.run.window_end_s
        self._progress.settled = over and not self._progress.awaited
        self._progress.admitted, self._progress.made_old = len(self._visits), len(self._made_old)
        self._progress.refusals = self._refusals + self._service.own_refusals
        return self._progress

    async def prepare(self) -> None:
        """Open the starting sessions, with one try each, and play the histories of old ones."""
        scenario = self._plan.scenario
        await _at_once(map(self._store, self._stored))
        if not scenario.load.ramp_s:
            await _at_once(map(self._open_early, self._seats))
        if any(kind.history_tokens for kind in scenario.kinds):
            servers = scenario.models.instances * len(self._seats) / scenario.load.sessions
            histories = (self._make_old(number) for number in list(self._visits))
            await _at_once(histories, ceil(servers * _HISTORIES_PER_SERVER))
        self._progress.asked = self._progress.answered = 0

    async def play(self, epoch_at: float) -> None:
        """`epoch_at` is the wall time of the scenario's second 0."""
        self._epoch = self._loop.time() + epoch_at - self._kit.wall()
        async with asyncio.TaskGroup() as group:
            for seat in self._seats:
                group.create_task(self._sit(seat))

    async def audit(self) -> None:
        async def read(visit: Visit) -> None:
            await visit.audit()
            if not patience.expired():
                patience.reschedule(self._loop.time() + _AUDIT_STALL_S)

        try:
            async with asyncio.timeout(_AUDIT_STALL_S) as patience:
                await _at_once(read(visit) for visit in self._visits.values() if self._audits)
        except TimeoutError:
            self._progress.errors.append(UNREAD)

    async def _open_early(self, seat: int) -> None:
        with contextlib.suppress(Refused):
            await self._open(self._plan.session(seat)[0], None, "")

    async def _store(self, number: int) -> None:
        """There may be a million, so each is forgotten as soon as it is at rest."""
        await self._open_early(number)
        if number in self._visits:
            await self._make_old(number)
            self._made_old.discard(number)
            del self._visits[number]
            self._progress.stored += 1

    async def _make_old(self, number: int) -> None:
        session, turns = self._plan.session(number)
        if session.has_history:
            await self._take(session, next(turns))
            self._made_old.add(number)

    async def _open(self, session: SessionWork, first: TurnWork | None, ticket: str) -> Visit:
        visit = self._visits[session.number] = await self._service.open(session, first, ticket)
        self._kit.record_visit(Seen.ADMITTED, step_id(session.number, 0))
        return visit

    def _now_s(self) -> float:
        return (self._loop.time() - self._epoch) * self._speed

    async def _until(self, at_s: float) -> None:
        await asyncio.sleep((at_s - self._now_s()) / self._speed)

    async def _think(self, think_s: float) -> None:
        await self._until(self._plan.think_until(self._now_s(), think_s))

    async def _sit(self, number: int) -> None:
        await self._until(self._plan.arrives_s(number))
        self._progress.live += 1
        while True:
            session, turns = self._plan.session(number)
            try:
                await self._stay(session, turns)
            except StokerError as error:
                if len(self._progress.errors) < _ERRORS_KEPT:
                    self._progress.errors.append(f"session {number}: {error}")
                await asyncio.sleep(_AFTER_FAILURE_S)
            self._visits.pop(number, None)
            number += self._plan.scenario.load.sessions

    async def _stay(self, session: SessionWork, turns: Iterator[TurnWork]) -> None:
        if session.first_think_s is not None:
            await self._think(session.first_think_s)
        if played := session.number in self._made_old:
            next(turns)
        for _ in range(played, session.turns):
            # No name holds the turn: 40,000 thinking users would keep gigabytes of old plans.
            await self._think(await self._take(session, next(turns)))
        visit = self._visits.pop(session.number)
        if self._audits:
            await visit.audit()
        await visit.close()

    async def _take(self, session: SessionWork, turn: TurnWork) -> float:
        """Play a turn, and return the pause after it. A failure counts as a wrong answer."""
        progress, step = self._progress, step_id(session.number, turn.index)
        awaited = self._now_s() < self._plan.scenario.run.window_end_s
        self._kit.record_visit(Seen.ASKED, step)
        progress.asked += 1
        progress.awaited += awaited
        try:
            async with self._cap or contextlib.nullcontext():
                if self._cap:
                    self._kit.record_visit(Seen.LET_IN, step)
                visit = await self._request(session, turn)
                self._kit.record_visit(Seen.ANSWERED, step, digest(await visit.answer(turn)))
        except StokerError:
            self._kit.record_visit(Seen.ANSWERED, step)
            raise
        finally:
            progress.awaited -= awaited
            progress.answered += 1
        return turn.think_s

    async def _request(self, session: SessionWork, turn: TurnWork) -> Visit:
        visit, ticket = self._visits.get(session.number), ""
        while True:
            try:
                if visit is None:
                    visit = await self._open(session, turn, ticket)
                else:
                    await visit.send(turn)
                return visit
            except Refused as refusal:
                event = Seen.REFUSED if visit is None else Seen.REFUSED_ADMITTED
                self._kit.record_visit(event, step_id(session.number, turn.index))
                self._refusals += 1
                ticket = refusal.ticket or ticket
                pause_s = min(refusal.retry_after_s, RETRY_AFTER_MAX_S / self._speed)
            await asyncio.sleep(pause_s)


async def _at_once(jobs: Iterator[Awaitable[None]], count: int = _OPENING_AT_ONCE) -> None:
    async def work() -> None:
        for job in jobs:
            await job

    async with asyncio.TaskGroup() as group:
        for _ in range(count):
            group.create_task(work())
