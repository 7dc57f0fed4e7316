"""An instance's last free slots. Steps that come now and then have a mean use of nothing, and so no
reserve. These slots are kept for them, but only from a backlog, which could not all run anyway."""

from __future__ import annotations

from collections import Counter
from math import ceil, inf

from stoker.policy.aware import SHORT_S
from stoker.policy.aware.reserve import SHARE_MAX
from stoker.policy.interface import Job
from stoker.protocol.signals import Record

KEPT_MAX, KEPT_SHARE, KEPT_S = 2, 8, 3600.0
"""One slot in so many, up to this number, is kept for this long after a short step."""
FITS_S, IDLE_S, STUCK_S = 1.0, 30.0, 300.0
"""A job gets one when no other slot has been given out for so long: if all that wait would fit, if
its session has nothing running here, and in any case, since the running jobs may need it."""


class LastSlots:
    def __init__(self, slots: int, speed: float) -> None:
        self._speed = speed
        self._kept = min(ceil(slots / KEPT_SHARE), slots // SHARE_MAX, KEPT_MAX)
        self._sessions: Counter[str] = Counter()
        self._brief = 0
        """The running jobs by session, and those that have a brief record."""
        self._short_s = -inf
        """When a short step last ended."""
        self._lucky = False
        """Whether the last job to end that had no brief record was short."""
        self._moved_s = inf
        """When a job last took a slot that is not kept, or none waited."""

    def admits(self, job: Job, free: int, queued: int, now: float) -> bool:
        hint = job.hint
        if free + self._brief > self._kept or _is_brief(job) or now > self._short_s + KEPT_S:
            return True
        idle, fits = job.session not in self._sessions, queued <= free
        long = hint.record is Record.LONG or hint.expected_s > SHORT_S
        hopeful = not long and (self._lucky or now < job.arrived_s * self._speed + SHORT_S)
        if (idle and fits) or (hopeful and (idle or hint.expected_s)):
            return True
        return now >= self._moved_s + (FITS_S if fits else IDLE_S if idle else STUCK_S)

    def started(self, job: Job, free: int, now: float) -> None:
        """It takes one of so many free slots."""
        if free + self._brief > self._kept:
            self._moved_s = now
        self._sessions[job.session] += 1
        self._brief += _is_brief(job)

    def ended(self, job: Job, service_s: float | None, now: float) -> None:
        self._brief -= _is_brief(job)
        self._sessions[job.session] -= 1
        if not self._sessions[job.session]:
            del self._sessions[job.session]
        if short := service_s is not None and service_s <= SHORT_S:
            self._short_s = now
        if not _is_brief(job):
            self._lucky = short

    def review(self, queued: int, now: float) -> None:
        if not queued:
            self._moved_s = now


def _is_brief(job: Job) -> bool:
    return job.hint.record >= Record.LIKELY_BRIEF
