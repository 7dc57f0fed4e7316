"""A sandbox's queue. Long calls go by their turn's slack, and a short one that finds no slot is
offered to a peer."""

from collections import deque
from collections.abc import Mapping, Sequence
from itertools import islice

from stoker.policy.base import BaseScheduler
from stoker.policy.default.options import Options
from stoker.policy.default.paces import RunPace
from stoker.policy.default.slots import Slots
from stoker.policy.interface import Job, Setting
from stoker.protocol.outcomes import OK, Result
from stoker.protocol.signals import Directive, Instance, Length, Load

SLACK = 0.15
"""The share of its turn's floor that an agent may lose before its calls are due."""
LEAD_MAX_S = 60.0
"""However much its turn has lost, a call passes none that was due this long before it came."""
OFFERS_MAX = 3
"""A call is offered to so many peers in a tick, and moves so many times in all."""


class SandboxScheduler(BaseScheduler):
    """A waiting job's notes are the peers that have declined it in this tick."""

    def __init__(self, instance: Instance, setting: Setting) -> None:
        super().__init__(instance, setting)
        self._options = Options.read(setting.options)
        self._slots = Slots(instance.slots, setting.weights)
        self._ready: deque[Job] = deque()
        self._unplaced: dict[Job, None] = {}
        self._pace = RunPace()

    def on_directive(self, directive: Directive, now: float) -> None:
        if plan := directive.pools.get(self.instance.pool):
            self._pace.probes.judged(plan.slow.get(self.instance.name, 1.0), now)

    def enqueue(self, job: Job, now: float) -> None:
        hint = job.hint
        if not self._options.priority:
            hint.length = Length.UNKNOWN
        if self._slots.take(job, now):
            self._ready.append(job)
            return
        lost_s = hint.age_s - hint.path_s
        slack_s = max(SLACK * (hint.floor_s + hint.rest_s) - lost_s, -LEAD_MAX_S)
        self._slots.wait(job, now + slack_s if hint.length is Length.LONG else now)
        if hint.length is Length.SHORT:
            self._unplaced[job] = None

    def remove(self, job: Job, now: float) -> None:
        if job in self._ready:
            self._ready.remove(job)
            self._slots.release(job, None)
        else:
            self._slots.withdraw(job)
            self._unplaced.pop(job, None)

    def next_job(self, now: float) -> Job | None:
        if job := self._ready.popleft() if self._ready else self._slots.next(now):
            self._unplaced.pop(job, None)
            self._pace.started(job, now)
        return job

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        service_s = None
        if result is not None and result.status is OK:
            service_s = result.timing.service_s - result.timing.recompute_s
        self._pace.ended(job, service_s)
        self._slots.release(job, service_s)

    def load(self, now: float) -> Load:
        slots = self._slots
        slots.review(now)
        self._unplaced = dict.fromkeys(islice(slots.short_waiting(), OFFERS_MAX))
        for job in self._unplaced:
            job.notes = None
        pace, doubt = self._pace.read(now)
        running = self.instance.slots - slots.free
        name, probes = self.instance.name, self._pace.probes.wanted(running + slots.queued)
        return Load(name, running, slots.queued, pace=pace, pace_doubt=doubt, probes=probes)

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        if not (self._unplaced and self._options.migration):
            return ()
        jobs = [job for job in self._unplaced if not self._slots.crowds_out(job)]
        self._unplaced = {}
        # A report is up to a tick old, so a peer that was only just full may have room.
        idle = [p for p in peers.values() if p.running < self.instance.slots or not p.queued]
        idle.sort(key=lambda load: load.running)
        offers: list[tuple[Job, str]] = []
        for job in jobs:
            tried = job.notes or ()
            untried = [load.instance for load in idle if load.instance not in tried]
            if untried and job.movable and max(job.moves, len(tried)) < OFFERS_MAX:
                job.notes = *tried, untried[len(offers) % len(untried)]
                self._slots.withdraw(job)
                offers.append((job, job.notes[-1]))
        return offers

    def accepts(self, job: Job, now: float) -> bool:
        return self._slots.has_room(job)
