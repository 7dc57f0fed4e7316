"""Who gets an instance's next slot. Sandboxes and model servers share these rules.

Calls go in the order of their deadlines, and each slot that a call's tenant or session already
holds sets it back. A few slots are kept for short calls. Nothing is pre-empted.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from math import ceil, exp, inf

from stoker.policy.default import SHORT_S
from stoker.policy.default.tables import remember
from stoker.policy.interface import Job
from stoker.policy.queues import KeyedHeap
from stoker.protocol.signals import Length

SETBACK_S = 60.0
"""For holding a quarter of the slots. It outweighs a usual wait, yet each call's turn comes."""
PEAK_S = 30.0
"""The slots kept follow the most that short calls have needed at once in about this long."""
FIRST_CALLS = 2
"""First calls that prove short add to that, up to about so many."""
RETURN_S = 600.0
"""One is kept for this long after another session's short call, since its user may come back."""
OVERRUN_S = 2 * SHORT_S
"""A call that has run this long no longer counts as short, whatever it was taken for."""
STARVED_S = 10.0
"""Calls that have waited this long go in order of arrival, whatever else waits. They have only one
slot for that, for half of the time, so that a backlog cannot take the others' shares."""
TENANTS_TRIED = 32
"""For a kept slot that the first in line may not have."""
_SHORT, _LONG = Length.SHORT, Length.LONG


@dataclass(slots=True, eq=False)
class _Party:
    """A session, a tenant, or all tenants."""

    name: str
    parent: _Party | None
    quarter: float
    """A quarter of the slots, times its weight."""
    calls: int = 0
    held: int = 0
    served_s: float = -inf
    waiting: dict[bool, KeyedHeap[_Party | Job]] = field(default_factory=dict)
    """Its members that wait, by whether they do so with short calls."""

    def first(self, short: bool) -> Job:
        member = self.waiting[short].peek()[1]
        return member.first(short) if isinstance(member, _Party) else member

    def put(self, short: bool, member: _Party | Job, due_s: float) -> None:
        if short not in self.waiting:
            self.waiting[short] = KeyedHeap()
        self.waiting[short].put(member, due_s)

    def reorder(self) -> None:
        """Take its place again, after any change to it."""
        if self.parent is None:
            return
        for short, line in list(self.waiting.items()):
            if not line:
                del self.waiting[short]
                self.parent.waiting[short].discard(self)
                continue
            due_s, quarters = line.peek()[0], self.held / self.quarter
            if quarters <= 1 and not short and self.first(short).hint.length is _LONG:
                quarters = 1.0  # Among those who ask for little, long calls go by slack alone.
            else:
                due_s = max(due_s, self.served_s)  # A backlog that is being served does not age.
            self.parent.put(short, self, due_s + SETBACK_S * quarters)
        self.parent.reorder()


class Slots:
    def __init__(self, count: int, weights: Mapping[str, float]) -> None:
        self.free = self._count = count
        self.queued = 0
        self._weights = weights
        self._all = _Party("", None, count / 4)
        self._tenants: dict[str, _Party] = {}
        self._sessions: dict[str, _Party] = {}
        self._quarters = 0.0
        """The sum of the tenants' own. Weights count only in relation to each other."""
        self._since_s: OrderedDict[Job, float] = OrderedDict()
        """When each waiting call came, oldest first."""
        self._passer: Job | None = None
        """The running call that was let ahead for its age."""
        self._passed_s = self._may_pass_s = -inf
        self._short_waiting: dict[Job, None] = {}
        self._short_running: dict[Job, float] = {}
        self._short_peak = self._now = 0.0
        self._short_users: OrderedDict[tuple[str, str], float] = OrderedDict()
        """The last two sessions that made short calls, with their tenants, and when."""

    def take(self, job: Job, now: float) -> bool:
        """Give it a slot at once, if there is plenty of room and nobody waits."""
        if self.queued or 4 * self.free <= self._count:
            return False
        self._hold(job, self._enter(job), now)
        return True

    def wait(self, job: Job, due_s: float) -> None:
        session, short = self._enter(job), job.hint.length is _SHORT
        self.queued += 1
        self._since_s[job] = self._now
        if short:
            self._short_waiting[job] = None
        session.put(short, job, due_s)
        session.reorder()

    def withdraw(self, job: Job) -> None:
        self._dequeue(job).reorder()
        self._leave(job, 0)

    def next(self, now: float) -> Job | None:
        """Give a slot to a call that waits, if any may have one."""
        if not (self.free and self.queued):
            return None
        oldest, since_s = next(iter(self._since_s.items()))
        if now > max(since_s + STARVED_S, self._may_pass_s) and self.has_room(oldest):
            self._passer, self._passed_s, self._may_pass_s = oldest, now, inf
            return self._start(oldest, now)
        firsts = [
            (line.peek()[0], not short, self._all.first(short))
            for short, line in self._all.waiting.items()
            if line
        ]
        for _, _, job in sorted(firsts):
            if self.has_room(job):
                return self._start(job, now)
        for tenant in islice(reversed(self._tenants.values()), TENANTS_TRIED):
            if tenant.waiting.get(False) and self.has_room(job := tenant.first(False)):
                return self._start(job, now)
        return None

    def _start(self, job: Job, now: float) -> Job:
        self._hold(job, session := self._dequeue(job), now)
        session.reorder()
        return job

    def release(self, job: Job, service_s: float | None) -> None:
        self.free += 1
        if job is self._passer:
            self._passer, self._may_pass_s = None, 2 * self._now - self._passed_s
        self._short_running.pop(job, None)
        if service_s is not None and service_s <= SHORT_S:
            if not job.hint.length and self._short_peak < FIRST_CALLS:
                self._short_peak += 1
            remember(self._short_users, (job.session, job.hint.tenant), self._now, 2)
        session = self._leave(job, 1)
        if self.queued:
            session.reorder()

    def has_room(self, job: Job) -> bool:
        """A short call may take any slot, and so may an unknown one of a tenant within its share.
        Others leave those that are kept, or half of them if they are within their share."""
        if job.hint.length is _SHORT or not self.free:
            return self.free > 0
        expected = foreign = False
        for (name, owner), at_s in self._short_users.items():
            if name != job.session and self._now < at_s + RETURN_S:
                expected, foreign = True, foreign or owner != job.hint.tenant
        kept = min(max(ceil(self._short_peak - 0.5), expected), self._count // 4)
        tenant, session = self._tenants.get(job.hint.tenant), self._sessions.get(job.session)
        if len(self._tenants) > 1:
            if not tenant or tenant.calls * self._quarters <= self._count * tenant.quarter + 1e-6:
                kept = kept // 2 if job.hint.length is _LONG else 0
        elif not (session and session.held) and len(self._sessions) <= self._count:
            modest = self.queued <= self._count // 2 + 1
            hogged = tenant is not None and tenant.held > len(self._sessions)
            kept = (kept + (foreign and not hogged)) // 2 if modest else kept
        return self.free + len(self._short_running) > kept

    def short_waiting(self) -> Iterator[Job]:
        return iter(self._short_waiting)

    def review(self, now: float) -> None:
        running = self._short_running
        for job in [job for job, began_s in running.items() if now > began_s + OVERRUN_S]:
            del running[job]
        faded = self._short_peak * exp((self._now - now) / PEAK_S)
        self._short_peak, self._now = max(faded, len(running) + len(self._short_waiting)), now

    def _enter(self, job: Job) -> _Party:
        if (session := self._sessions.get(job.session)) is None:
            name, quarter = job.hint.tenant, self._all.quarter
            if (tenant := self._tenants.get(name)) is None:
                tenant = _Party(name, self._all, quarter * self._weights.get(name, 1.0))
                self._tenants[name] = tenant
                self._quarters += tenant.quarter
            session = self._sessions[job.session] = _Party(job.session, tenant, quarter)
        assert session.parent
        session.calls += 1
        session.parent.calls += 1
        return session

    def _hold(self, job: Job, session: _Party, now: float) -> None:
        assert session.parent
        self.free -= 1
        session.held += 1
        session.parent.held += 1
        session.served_s = session.parent.served_s = now
        if job.hint.length is _SHORT:
            self._short_running[job] = now

    def _dequeue(self, job: Job) -> _Party:
        session = self._sessions[job.session]
        session.waiting[job.hint.length is _SHORT].discard(job)
        self._short_waiting.pop(job, None)
        del self._since_s[job]
        self.queued -= 1
        return session

    def _leave(self, job: Job, held: int) -> _Party:
        session = self._sessions[job.session]
        assert session.parent
        for party, parties in (session, self._sessions), (session.parent, self._tenants):
            party.calls -= 1
            party.held -= held
            if not party.calls:
                del parties[party.name]
        if not session.parent.calls:
            self._quarters -= session.parent.quarter
        return session
