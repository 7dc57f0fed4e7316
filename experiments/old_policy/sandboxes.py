"""A sandbox's queue: short steps first, with a few slots kept for them, and long ones by slack."""

from __future__ import annotations

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import islice
from math import exp, inf, log, sqrt

from experiments.old_policy import MOVES_MAX, SHORT_S
from experiments.old_policy.estimates import Mean
from experiments.old_policy.reserve import SHARE_MAX, Reserve, Tool
from experiments.old_policy.signals import Instance, Load, Record
from experiments.old_policy.slots import FairQueue, Holdings, Place
from experiments.old_policy.switches import Switches
from stoker.policy.base import BaseScheduler
from stoker.policy.interface import Job, Setting
from stoker.policy.queues import KeyedHeap
from stoker.protocol.outcomes import OutcomeStatus, Result

BEARABLE_SLOTS, BEARABLE_QUEUE = 0.91, 0.43
"""Short steps need free slots. A queue of long ones wastes none, and is ordered by slack."""
HEAD_START_S = 20.0
STANDSTILL_S = 5.0
"""A session whose long jobs have not moved for this long gets the next slot."""
PASSED_OVER_S, BEYOND_SHARE_S = 2.0, 60.0
"""When short jobs have taken every slot that came free for this long, a long one gets the next.
The second is for a tenant whose long jobs have a quarter of the slots already."""
OFFERS_MAX = 3
"""A short job that finds no slot is offered to so many peers in turn, and again each tick."""
PACE_SAMPLES = 400
RATIO_MAX = 6.0
PACE_MIN_S = 0.1
"""Shorter runs say more about the runtime than about the sandbox."""


@dataclass(slots=True, eq=False)
class _Run:
    ratio: float = RATIO_MAX


class Pace:
    """Run times over what the hosts expected.

    A run is scored at a time that is fixed when it starts. Scored at its end, a sandbox that gets
    no new work would show only its longest runs, look slow, and so get no new work.
    """

    def __init__(self) -> None:
        self._logs = Mean(PACE_SAMPLES)
        self._squares = Mean(PACE_SAMPLES)
        self._due: KeyedHeap[_Run] = KeyedHeap()
        self._running: dict[Job, _Run] = {}

    def started(self, job: Job, now: float) -> None:
        if job.hint.expected_s > PACE_MIN_S:
            self._running[job] = run = _Run()
            self._due.put(run, now + RATIO_MAX * job.hint.expected_s)

    def ended(self, job: Job, service_s: float | None) -> None:
        if (run := self._running.pop(job, None)) is None:
            return
        if service_s is None:
            self._due.discard(run)
        else:
            run.ratio = max(1 / RATIO_MAX, min(service_s / job.hint.expected_s, RATIO_MAX))

    def read(self, now: float) -> tuple[float, float]:
        """The pace, and the factor of three standard errors."""
        while self._due and self._due.peek()[0] <= now:
            logged = log(self._due.pop().ratio)
            self._logs.add(logged)
            self._squares.add(logged * logged)
        count, mean = self._logs.count, self._logs.value
        if count < 8:
            return 0.0, 1.0
        return exp(mean), exp(3 * sqrt(max(self._squares.value - mean * mean, 0.05) / count))


class Standstills:
    """When each session that has long jobs waiting is due a slot. Order by slack alone would pass
    some over for as long as others keep coming. One with a job running uses up its slack first."""

    def __init__(self) -> None:
        self._waiting: dict[str, KeyedHeap[Job]] = {}
        self._running: Counter[str] = Counter()
        self._since: dict[str, float] = {}
        """When it began to wait, or one of its jobs last started."""
        self._due: KeyedHeap[str] = KeyedHeap()

    def wait(self, job: Job, deadline_s: float, now: float) -> None:
        self._waiting.setdefault(job.session, KeyedHeap()).put(job, deadline_s)
        self._review(job.session, now)

    def leave(self, job: Job, now: float) -> None:
        if (jobs := self._waiting.get(job.session)) is not None:
            jobs.discard(job)
            if not jobs:
                del self._waiting[job.session]
            self._review(job.session, now)

    def count_running(self, job: Job, change: int, now: float) -> None:
        self._running[job.session] += change
        if not self._running[job.session]:
            del self._running[job.session]
        if change > 0:
            self._since.pop(job.session, None)
        self._review(job.session, now)

    def overdue(self, now: float) -> Job | None:
        if self._due:
            due_s, session = self._due.peek()
            if now >= due_s:
                return self._waiting[session].peek()[1]
        return None

    def _review(self, session: str, now: float) -> None:
        if session not in self._waiting:
            self._since.pop(session, None)
            self._due.discard(session)
            return
        due_s = self._since.setdefault(session, now) + STANDSTILL_S
        if session in self._running:
            due_s = max(due_s, self._waiting[session].peek()[0])
        self._due.put(session, due_s)


class SandboxScheduler(BaseScheduler):
    def __init__(self, instance: Instance, setting: Setting) -> None:
        super().__init__(instance, setting)
        self._speed = setting.speed
        self._switches = Switches.read(setting.options)
        self._reserve = Reserve(instance.slots)
        self._wanting: dict[Tool, None] = {}
        """The tools that have short jobs queued."""
        self._long_share = max(instance.slots // SHARE_MAX, 1)
        self._long_holdings = Holdings(self._long_share - 1)
        self._long = FairQueue(self._long_holdings)
        self._fresh = FairQueue(self._long_holdings)
        """The long jobs that have only just come."""
        self._standstills = Standstills()
        self._long_running = 0
        self._passed_over_s = inf
        """When a short job first took a slot from the long ones, since one of those started."""
        self._long_moved_s = inf
        """When a long job last started, or their queue began."""
        self._borrowers: set[Job] = set()
        """The long jobs that took a kept slot, until one that is not kept comes free."""
        self._pace = Pace()
        self._unplaced: list[Job] = []

    def enqueue(self, job: Job, now: float) -> None:
        deadline_s = job.arrived_s * self._speed + job.hint.priority * self._switches.priority
        free = self.instance.slots - self.running
        if self._is_long(job):
            if not self._long:
                self._passed_over_s, self._long_moved_s = inf, now
            self._long.put(job, deadline_s)
            self._standstills.wait(job, deadline_s, now * self._speed)
            if not (free > 0 and self._reserve.spares(free)):
                self._fresh.put(job, deadline_s)
            return
        tool = self._reserve.tool(job)
        tool.queue.put(job, deadline_s)
        self._wanting[tool] = None
        if free <= 0:
            self._look_elsewhere(job)

    def remove(self, job: Job, now: float) -> None:
        if self._long.discard(job):
            self._fresh.discard(job)
            self._standstills.leave(job, now * self._speed)
        else:
            self._dequeue(job)

    def next_job(self, now: float) -> Job | None:
        if (free := self.instance.slots - self.running) <= 0:
            return None
        long = None
        if self._long and self._reserve.spares(free):
            self._borrowers.clear()
            long = self._next_long(now)
        elif self._long:
            long = self._next_borrower(now)
        if not (long and self._has_yielded_enough(long, now)) and (job := self._next_short(free)):
            self._dequeue(job)
            self._reserve.tool(job).running += 1
            self._reserve.holdings.started(job)
            if long:
                self._passed_over_s = min(self._passed_over_s, now)
        elif long:
            job, self._passed_over_s, self._long_moved_s = long, inf, now
            if not self._reserve.spares(free):
                self._borrowers.add(job)
            self.remove(job, now)
            self._long_running += 1
            self._long_holdings.started(job)
            self._standstills.count_running(job, 1, now * self._speed)
        else:
            return None
        self.running += 1
        self._pace.started(job, now * self._speed)
        return job

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        service_s = None
        if result is not None and result.status is OutcomeStatus.OK:
            service_s = (result.timing.service_s - result.timing.recompute_s) * self._speed
        self.running -= 1
        self._pace.ended(job, service_s)
        if self._is_long(job):
            self._long_running -= 1
            self._borrowers.discard(job)
            self._long_holdings.ended(job)
            self._standstills.count_running(job, -1, now * self._speed)
            return
        self._reserve.tool(job).ended(service_s)
        self._reserve.holdings.ended(job)

    def load(self, now: float) -> Load:
        queued = sum(len(tool.queue) for tool in self._wanting) + len(self._long)
        self._reserve.review(queued, now * self._speed)
        self._unplaced.clear()  # with no peers, nobody asks for offers
        for tool in self._wanting:
            for job in islice(tool.queue, OFFERS_MAX):
                job.notes = None
                self._look_elsewhere(job)
        pace, doubt = self._pace.read(now * self._speed)
        bearable = BEARABLE_SLOTS * self.instance.slots + BEARABLE_QUEUE * self._long_running
        strain = (self.running + queued) / bearable
        name = self.instance.name
        return Load(name, self.running, queued, pace=pace, pace_doubt=doubt, strain=strain)

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        if not self._unplaced:
            return ()
        jobs, self._unplaced = self._unplaced, []
        # A report is up to a tick old, so a peer that was only just full may have room.
        idle = [load for load in peers.values() if load.running < self.running or not load.queued]
        idle.sort(key=lambda load: load.running)
        offers: list[tuple[Job, str]] = []
        for job in jobs:
            untried = [load.instance for load in idle if load.instance not in job.notes]
            if untried and self._dequeue(job):
                job.notes += (untried[len(offers) % len(untried)],)
                offers.append((job, job.notes[-1]))
        return offers

    def accepts(self, job: Job, now: float) -> bool:
        tool, free = self._reserve.tool(job), self.instance.slots - self.running
        return free > len(tool.queue) and self._reserve.admits(tool, free)

    def _dequeue(self, job: Job) -> bool:
        tool = self._reserve.tool(job)
        found = tool.queue.discard(job)
        if not tool.queue:
            self._wanting.pop(tool, None)
        return found

    def _next_short(self, free: int) -> Job | None:
        best: tuple[Place, Job] | None = None
        for tool in self._wanting:
            first = tool.queue.first()
            if first and (best is None or first[0] < best[0]) and self._reserve.admits(tool, free):
                best = first
        return best[1] if best else None

    def _next_borrower(self, now: float) -> Job | None:
        """While only kept slots come free, half of them are lent to the long jobs of tenants that
        hold less than their share, provided that another holds more."""
        still = (now - self._long_moved_s) * self._speed >= STANDSTILL_S
        if not still or len(self._borrowers) >= self._reserve.size // 2:
            return None
        held = self._long_holdings.slots + self._reserve.holdings.slots
        if max(held.values(), default=0) <= self._long_share:
            return None
        heads = [
            head for head in self._long.heads() if held[head[1].hint.tenant] < self._long_share
        ]
        return min(heads, key=lambda head: head[0])[1] if heads else None

    def _has_yielded_enough(self, long: Job, now: float) -> bool:
        within = self._long_holdings.slots[long.hint.tenant] < self._long_share
        passed_over_s = (now - self._passed_over_s) * self._speed
        return passed_over_s >= (PASSED_OVER_S if within else BEYOND_SHARE_S)

    def _look_elsewhere(self, job: Job) -> None:
        """Its notes are the peers that have declined it."""
        job.notes = job.notes or ()
        free_to_go = job.movable and job.moves < MOVES_MAX and self._switches.migration
        if free_to_go and len(job.notes) < OFFERS_MAX:
            self._unplaced.append(job)

    def _is_long(self, job: Job) -> bool:
        hint = job.hint
        return hint.expected_s > SHORT_S and hint.record != Record.BRIEF and self._switches.priority

    def _next_long(self, now: float) -> Job:
        """Any run may turn out short, so one that has only just come gets a head start: it is
        better to keep a few waiting for long than all for a while."""
        first = self._long.first()
        assert first
        (held, _, deadline_s), job = first
        while first := self._fresh.first():
            (fresh_held, _, fresh_deadline_s), fresh = first
            if (now - fresh.arrived_s) * self._speed <= SHORT_S:
                if (fresh_held, fresh_deadline_s - HEAD_START_S) < (held, deadline_s):
                    job = fresh
                break
            self._fresh.discard(fresh)
        overdue = self._standstills.overdue(now * self._speed)
        if overdue and self._long_holdings.place(overdue.hint.tenant, False, 0.0)[0] <= held:
            return overdue
        return job
