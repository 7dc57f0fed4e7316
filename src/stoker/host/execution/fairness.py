"""Shares one thread's time between tenants, and each tenant's time between its sessions.

Tenants take turns by the time that they have used. Within a tenant, sessions that need little go
first, in order of arrival. One that needs much at a stretch is a bulk session.
Those take turns by time used, a quantum in each slice. This is fair queueing with a priority for
sparse flows, as in FQ-CoDel (RFC 8290).
"""

from collections import deque
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count

Work = Callable[[], object]
"""A short piece of work. If it returns True, it is called again before its session's next one."""

QUANTUM_S = 0.001
FREE_PIECES, FREE_PIECE_S = 32, 0.00025
"""A commit can bring an ordinary session a step for each of its agents, which is more than a
quantum. So a stretch of fewer pieces is bulk only if they are slower. See journal/step-cost.md."""
SLICE_S = 0.02
"""Long enough for all that one commit brings to a busy host."""
SHARED_SLICE_S = 0.002
"""The length of a slice while other tenants are present, whose requests wait for its end."""
WORK_COST_S = 0.00002
"""Added to each piece's measured time, so that slices also end where the clock stands still."""
_BULK_EVERY_S = 3 * QUANTUM_S
"""Bulk sessions get a quantum whenever the others have had this much, so that they never starve."""


class _TenantQueue:
    __slots__ = ("bulk", "floor_s", "name", "queued", "quick", "quick_s", "sessions", "used_s")

    def __init__(self, name: str) -> None:
        self.name = name
        self.sessions: dict[str, SessionQueue] = {}
        self.quick: deque[SessionQueue] = deque()
        self.bulk: list[tuple[float, int, SessionQueue]] = []
        self.quick_s = 0.0
        """Used by quick sessions while bulk ones waited."""
        self.floor_s = 0.0
        """Where a bulk newcomer counts from. All service raises it, so newcomers starve nobody."""
        self.used_s = 0.0
        self.queued = False


class SessionQueue:
    """One session's waiting work, in order."""

    __slots__ = ("holders", "pieces", "queued", "stretch_s", "tenant", "uid", "used_s", "work")

    def __init__(self, tenant: _TenantQueue, uid: str) -> None:
        self.tenant = tenant
        self.uid = uid
        self.work: deque[Work] = deque()
        self.holders = 0
        self.queued = False
        self.stretch_s, self.pieces = 0.0, 0
        """Used since it last had nothing to do."""
        self.used_s = 0.0


def _is_bulk(session: SessionQueue) -> bool:
    """For one that has used more than a quantum."""
    pieces = session.pieces
    return pieces >= FREE_PIECES or session.stretch_s >= QUANTUM_S + pieces * FREE_PIECE_S


class FairQueue:
    """`wake` is called when work arrives for a tenant that had none."""

    def __init__(
        self, clock: Callable[[], float], wake: Callable[[], None], slice_s: float = SLICE_S
    ) -> None:
        self._slice_s = slice_s
        self._clock = clock
        self._wake = wake
        self._tenants: dict[str, _TenantQueue] = {}
        self._waiting: list[tuple[float, int, _TenantQueue]] = []
        self._floor_s = 0.0
        self._order = count()

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def hold(self, tenant: str, uid: str) -> SessionQueue:
        """The session's queue, which remembers the time it has used until `release`."""
        if (owner := self._tenants.get(tenant)) is None:
            owner = self._tenants[tenant] = _TenantQueue(tenant)
        if (session := owner.sessions.get(uid)) is None:
            session = owner.sessions[uid] = SessionQueue(owner, uid)
        session.holders += 1
        return session

    def release(self, session: SessionQueue) -> None:
        """Work that it still has is done all the same."""
        session.holders -= 1
        if not session.holders and not session.queued:
            self._forget(session)

    def add(self, session: SessionQueue, work: Work) -> None:
        session.work.append(work)
        if session.queued:
            return
        session.queued = True
        tenant = session.tenant
        if session.stretch_s < QUANTUM_S or not _is_bulk(session):
            tenant.quick.append(session)
        else:
            self._add_bulk(session)
        session.stretch_s, session.pieces = 0.0, 0
        if not tenant.queued:
            tenant.queued = True
            tenant.used_s = max(tenant.used_s, self._floor_s)
            heappush(self._waiting, (tenant.used_s, next(self._order), tenant))
            self._wake()

    def run_slice(self, bulk: bool = True) -> None:
        """Work until nothing waits, or until it is time to let the thread do something else.
        Without `bulk`, those sessions get only the turns that keep them from starving."""
        waiting, passed_over = self._waiting, []
        left_s = self._slice_s if len(self._tenants) == 1 else SHARED_SLICE_S
        while waiting and left_s > 0:
            used_s, _, tenant = turn = heappop(waiting)
            if not tenant.quick and not bulk:
                passed_over.append(turn)
                continue
            if not passed_over and used_s > self._floor_s:
                self._floor_s = used_s
            if tenant.quick and tenant.quick_s < _BULK_EVERY_S:
                spent_s = self._serve_quick(tenant)
            else:
                spent_s, bulk = self._serve_bulk(tenant), False
            left_s -= spent_s
            tenant.used_s += spent_s
            if tenant.quick or tenant.bulk:
                heappush(waiting, (tenant.used_s, next(self._order), tenant))
            else:
                tenant.queued = False
                if waiting:  # Or a stream of newcomers, all at the floor, would starve the rest.
                    self._floor_s += spent_s / (len(waiting) + 1)
        for turn in passed_over:
            heappush(waiting, turn)

    def _serve_quick(self, tenant: _TenantQueue) -> float:
        quick, clock = tenant.quick, self._clock
        spent_s, now = 0.0, clock()
        while quick and spent_s < QUANTUM_S:
            session = quick[0]
            work = session.work
            if work[0]() is not True:
                work.popleft()
            before, now = now, clock()
            cost_s = now - before + WORK_COST_S
            spent_s += cost_s
            session.stretch_s += cost_s
            session.pieces += 1
            if not work:
                quick.popleft()
                session.queued = False
                if not session.holders:
                    self._forget(session)
            elif session.stretch_s >= QUANTUM_S and _is_bulk(session):
                self._add_bulk(quick.popleft())
        if tenant.bulk:
            tenant.quick_s += spent_s
        return spent_s

    def _serve_bulk(self, tenant: _TenantQueue) -> float:
        used_s, _, session = heappop(tenant.bulk)
        tenant.floor_s, tenant.quick_s = max(tenant.floor_s, used_s), 0.0
        work, clock = session.work, self._clock
        spent_s, now = 0.0, clock()
        while work and spent_s < QUANTUM_S:
            if work[0]() is not True:
                work.popleft()
            before, now = now, clock()
            spent_s += now - before + WORK_COST_S
            session.pieces += 1
        session.stretch_s += spent_s
        session.used_s += spent_s
        if work:
            self._add_bulk(session)
        else:
            session.queued = False
            tenant.floor_s += spent_s / (len(tenant.bulk) + 1)
            if not session.holders:
                self._forget(session)
        return spent_s

    def _add_bulk(self, session: SessionQueue) -> None:
        tenant = session.tenant
        session.used_s = max(session.used_s, tenant.floor_s)
        heappush(tenant.bulk, (session.used_s, next(self._order), session))

    def _forget(self, session: SessionQueue) -> None:
        tenant = session.tenant
        del tenant.sessions[session.uid]
        if not tenant.sessions:
            del self._tenants[tenant.name]
