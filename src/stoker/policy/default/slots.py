"""Who gets an instance's next slot. Sandboxes and model servers share these rules.

Calls go in the order of their deadlines, and each slot that a call's tenant or session already
holds sets it back. A few slots are kept for short calls. Nothing is pre-empted.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice, takewhile
from math import ceil, exp, inf
from operator import attrgetter

from stoker.policy.default import SHORT_S
from stoker.policy.default.fan_outs import FanOuts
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
"""Calls that have waited this long are let ahead of all others, one at a time. The next follows
after twice the time that the last one ran, or after this long if that is sooner."""
STILL_S = 60.0
"""When none of a tenant's waiting calls has started for this long but for short ones, one more
starts. A backlog of calls that end sooner takes no more slots in this way."""
TENANTS_TRIED = 32
"""For a kept slot that the first in line may not have."""
_SHORT, _LONG = Length.SHORT, Length.LONG


@dataclass(slots=True, eq=False)
class _Party:
    """A session, a tenant, or all tenants."""

    name: str
    parent: _Party | None
    quarter: float
    """A quarter of the slots. A tenant's is scaled by its weight over the heaviest one's."""
    weight: float = 1.0
    calls: int = 0
    held: int = 0
    burst: int = 0
    """The most calls that it has had since some of them began to wait, with this instance's
    part of those that are yet to be sent."""
    served_s: float = -inf
    passed_s: float = -inf
    """When one of its calls was last let ahead."""
    moved_s: float = -inf
    """When a call of this tenant that is not short last started."""
    setback_s: dict[bool, float] = field(default_factory=dict)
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
            (due_s, member), quarters = line.peek(), self.held / self.quarter
            if isinstance(member, _Party):
                due_s -= member.setback_s[short]  # A session's counts only within its tenant.
            if quarters <= 1 and not short and self.first(short).hint.length is _LONG:
                quarters = 1.0  # Among those who ask for little, long calls go by slack alone.
            else:
                due_s = max(due_s, self.served_s)  # A backlog that is being served does not age.
            if isinstance(member, _Party):
                quarters += max(quarters - 1, 0.0)  # Or age alone soon takes it past its share.
            self.setback_s[short] = SETBACK_S * quarters
            self.parent.put(short, self, due_s + self.setback_s[short])
        self.parent.reorder()

    def place(self, short: bool) -> tuple[float, bool]:
        """Orders a tenant's first short call and its first other call."""
        assert self.parent
        session = self.waiting[short].peek()[1]
        assert isinstance(session, _Party)
        return self.parent.waiting[short].key(self) + session.setback_s[short], not short


class Slots:
    def __init__(self, count: int, weights: Mapping[str, float]) -> None:
        self.free = self._count = count
        self.queued = 0
        self._weights = weights
        self._all = _Party("", None, count / 4)
        self._tenants: dict[str, _Party] = {}
        self._sessions: dict[str, _Party] = {}
        self._weight = self._heaviest = 0.0
        """The sum and the greatest of the tenants' weights, which count only in relation."""
        self._since_s: OrderedDict[Job, float] = OrderedDict()
        """When each waiting call came, oldest first."""
        self._starved: list[Job] = []
        """The waiting calls that are next to be let ahead for their age."""
        self._passers: dict[Job, float] = {}
        """The running calls that were let ahead, and when."""
        self._passed_s = self._may_pass_s = -inf
        self._short_waiting: dict[Job, None] = {}
        self._short_running: dict[Job, float] = {}
        self._short_peak = self._now = 0.0
        self._fan_outs = [
            FanOuts(count, self._short_running, attrgetter(owner))
            for owner in ("session", "hint.tenant")
        ]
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
        assert session.parent
        coming = session.calls * job.hint.unsent // max(job.hint.width, 1)
        for party in session, session.parent:
            party.burst = max(party.burst if party.waiting else 0, party.calls + coming)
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
        first = self._first_with_room()
        for job in self._starved if now > self._may_pass_s else ():
            if job in self._since_s and self._may_pass(job, first):
                self._passers[job] = self._passed_s = self._sessions[job.session].passed_s = now
                self._starved, self._may_pass_s = [], now + STARVED_S
                return self._start(job, now)
        return self._start(first, now) if first else None

    def _first_with_room(self) -> Job | None:
        lines = self._all.waiting
        for _, long in sorted(
            (lines[short].peek()[0], not short) for short in lines if lines[short]
        ):
            tenant = lines[not long].peek()[1]
            assert isinstance(tenant, _Party)
            if not self.has_room(tenant.first(not long)):
                continue
            for short in sorted(tenant.waiting, key=tenant.place):
                if self.has_room(job := tenant.first(short)):
                    return job
        for tenant in islice(reversed(self._tenants.values()), TENANTS_TRIED):
            for short in sorted(tenant.waiting, reverse=True):
                if tenant.waiting[short] and self.has_room(job := tenant.first(short)):
                    return job
        return None

    def _start(self, job: Job, now: float) -> Job:
        self._hold(job, session := self._dequeue(job), now)
        session.reorder()
        return job

    def release(self, job: Job, service_s: float | None) -> None:
        self.free += 1
        if self._passers.pop(job, None) == self._passed_s:
            self._may_pass_s = min(self._may_pass_s, 2 * self._now - self._passed_s)
        self._short_running.pop(job, None)
        if service_s is not None and service_s <= SHORT_S:
            if not job.hint.length and self._short_peak < FIRST_CALLS:
                self._short_peak += 1
            remember(self._short_users, (job.session, job.hint.tenant), self._now, 2)
        session = self._leave(job, 1)
        if self.queued:
            session.reorder()

    def has_room(self, job: Job) -> bool:
        """A short call may take a kept slot, and so may an unknown one of a tenant within its
        share. Others leave them, or half of them if they are within their share."""
        if job.hint.length is _SHORT or not self.free:
            return self.free > 0 and not self.crowds_out(job)
        expected = foreign = False
        for (name, owner), at_s in self._short_users.items():
            if name != job.session and self._now < at_s + RETURN_S:
                expected, foreign = True, foreign or owner != job.hint.tenant
        kept = min(max(ceil(self._short_peak - 0.5), expected), self._count // 4)
        tenant, session = self._tenants.get(job.hint.tenant), self._sessions.get(job.session)
        if len(self._tenants) > 1:
            if not tenant or tenant.calls <= self._share(tenant) + 1e-6:
                kept = kept // 2 if job.hint.length is _LONG else 0
        elif not (session and session.held) and len(self._sessions) <= self._count:
            modest = self.queued <= self._count // 2 + 1
            hogged = tenant is not None and tenant.held > len(self._sessions)
            kept = (kept + (foreign and not hogged)) // 2 if modest else kept
        return self.free + len(self._short_running) > kept

    def crowds_out(self, job: Job) -> bool:
        if not self.free or 4 * len(self._short_running) <= self._count:
            return False
        parties = self._sessions.get(job.session), self._tenants.get(job.hint.tenant)
        return any(
            each.stops(job, self.free, party.burst if party else 0)
            for each, party in zip(self._fan_outs, parties, strict=True)
        )

    def short_waiting(self) -> Iterator[Job]:
        return iter(self._short_waiting)

    def review(self, now: float) -> None:
        running = self._short_running
        for job in [job for job, began_s in running.items() if now > began_s + OVERRUN_S]:
            del running[job]
        fading, self._now = exp((self._now - now) / PEAK_S), now
        self._short_peak = max(fading * self._short_peak, len(running) + len(self._short_waiting))
        for each in self._fan_outs:
            each.review(fading)
        self._starved = []
        if self.queued:
            self._scale(max(tenant.weight for tenant in self._tenants.values()))
            self._find_starved(now)

    def _find_starved(self, now: float) -> None:
        """One call for each tenant and length, so that those that may not pass hide no others."""
        oldest: dict[tuple[str, Length], Job] = {}
        starved = takewhile(lambda job: now > self._since_s[job] + STARVED_S, self._since_s)
        for job in sorted(starved, key=self._unserved_since):
            oldest.setdefault((job.hint.tenant, job.hint.length), job)
        self._starved = list(islice(oldest.values(), TENANTS_TRIED))

    def _may_pass(self, job: Job, first: Job | None) -> bool:
        """While a call that was let ahead runs, a long call passes only its own tenant's long
        calls, unless those have under two slots or half of its share. Otherwise a backlog of
        them would take every slot. Calls that never end must starve nobody either, so a line that
        stands still may take all that its tenant could have."""
        name, tenant = job.hint.tenant, self._sessions[job.session].parent
        assert tenant
        still = self._now > max(tenant.moved_s, self._since_s[job]) + STILL_S
        if not self.has_room(job):
            # It may well be short, so it tries a kept slot, but never the last.
            return still and not job.hint.length and self.free + len(self._short_running) > 1
        if not self._passers or job.hint.length is _SHORT or first is None:
            return True
        if first.hint.tenant == name and (still or first.hint.length is not _SHORT):
            return True
        short = sum(each.hint.tenant == name for each in self._short_running)
        return tenant.held - short < max(self._share(tenant) / (1 if still else 2), 2)

    def _unserved_since(self, job: Job) -> float:
        """Sessions take turns at passing, so that one's backlog does not stand before the rest."""
        return max(self._since_s[job], self._sessions[job.session].passed_s)

    def _share(self, tenant: _Party) -> float:
        return self._count * tenant.weight / max(self._weight, tenant.weight)

    def _scale(self, heaviest: float) -> None:
        if heaviest != self._heaviest:
            self._heaviest = heaviest
            for tenant in self._tenants.values():
                tenant.quarter = self._all.quarter * (tenant.weight / heaviest)
                tenant.reorder()

    def _enter(self, job: Job) -> _Party:
        if (session := self._sessions.get(job.session)) is None:
            name, quarter = job.hint.tenant, self._all.quarter
            if (tenant := self._tenants.get(name)) is None:
                weight = self._weights.get(name, 1.0)
                self._scale(max(self._heaviest, weight))
                tenant = _Party(name, self._all, quarter * (weight / self._heaviest), weight)
                self._tenants[name] = tenant
                self._weight += weight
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
        else:
            session.parent.moved_s = now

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
            self._weight -= session.parent.weight
        return session
