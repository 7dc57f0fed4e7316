"""The slots that an instance keeps for short steps, and each tool's part of them."""

from __future__ import annotations

from dataclasses import dataclass, field
from math import ceil, exp, inf, sqrt

from stoker.policy.aware import SHORT_S
from stoker.policy.aware.estimates import Rate
from stoker.policy.aware.slots import FairQueue, Holdings
from stoker.policy.interface import Job
from stoker.protocol.signals import Hint, Record

DEVIATIONS = 1.5
"""The slots kept for short steps are their mean use, and so many standard deviations."""
SHARE_MAX = 4
"""At most one slot in so many is kept."""
SPAN_S, SPAN_MIN_S = 30.0, 4.0
LEAST_MAX, LEAST_SHARE, LEAST_S = 2, 8, 3600.0
"""Steps that come now and then have a mean use of nothing. So for this long after a short step, one
slot in so many, up to this number, is kept for the sessions whose like steps were short."""
STUCK_S = 300.0
"""Those are given up when other jobs have not moved for so long: the running ones may need them."""


@dataclass(slots=True, eq=False)
class Tool:
    """One tool's runs that are taken for short, by the sessions that have one kind of record."""

    queue: FairQueue
    record: Record
    running: int = 0
    use: Rate = field(default_factory=lambda: Rate(SPAN_S))
    kept: float = 0.0
    first_s: float | None = None

    def ended(self, service_s: float | None) -> None:
        self.running -= 1
        if service_s is not None and service_s <= 2 * SHORT_S:
            self.use.add(max(service_s, 0.0))

    def slots_used(self, now: float) -> float:
        """The mean over the span, or since its first run if that was later."""
        if self.first_s is None:
            self.first_s = now
        return self.use.update(now) / (1 - exp(-max(now - self.first_s, SPAN_MIN_S) / SPAN_S))


class Reserve:
    """A tool that is new, or has been brief so far, may turn out to run for minutes. So one that
    already has as many runs as there are kept slots leaves the other tools' parts free. Half of
    what is kept for sessions with a brief record is never given to a worse record, and none of it
    to a call whose like was long."""

    def __init__(self, slots: int) -> None:
        self.holdings = Holdings()
        self._tools: dict[tuple[str, Record], Tool] = {}
        self._slots = slots
        self.size = 0
        self._least = 0
        self._short_s: dict[Record, float] = {}
        """When a short step with each record last ended."""
        self._best = Record.LONG
        self._moved_s = inf
        """When a job last took a slot other than those, or none waited."""

    def tool(self, job: Job) -> Tool:
        key = job.name, job.hint.record
        if key not in self._tools:
            self._tools[key] = Tool(FairQueue(self.holdings), job.hint.record)
        return self._tools[key]

    def started(self, free: int, now: float) -> None:
        """A job is about to take one of the free slots. Long ones count, as in `ended`."""
        if free + self._running(Record.LIKELY_BRIEF) > self._least:
            self._moved_s = now

    def ended(self, job: Job, service_s: float | None, now: float) -> None:
        if service_s is not None and service_s <= SHORT_S:
            self._short_s[job.hint.record] = now

    def review(self, waiting: bool, now: float) -> None:
        uses = {tool: tool.slots_used(now) for tool in self._tools.values()}
        mean, spread = sum(uses.values()), sum(map(sqrt, uses.values()))
        margin = DEVIATIONS * sqrt(mean)
        self.size = min(round(mean + margin), self._slots // SHARE_MAX)
        for tool, use in uses.items():
            part = (use + margin * sqrt(use) / spread) / (mean + margin) if self.size else 0.0
            tool.kept = part * self.size
        if not waiting:
            self._moved_s = now
        lately = [record for record, at_s in self._short_s.items() if now < at_s + LEAST_S]
        self._least, self._best = 0, max(lately, default=Record.LONG)
        if lately and now < self._moved_s + STUCK_S:
            self._least = min(ceil(self._slots / LEAST_SHARE), self._slots // SHARE_MAX, LEAST_MAX)
        self.size = max(self.size, self._least)

    def spares(self, free: int) -> bool:
        """Whether any of the free slots is kept for no step."""
        if free > self.size:
            return True
        return free > max(self._parts(), self._least - self._running(Record.LIKELY_BRIEF))

    def admits(self, job: Job, free: int) -> bool:
        """Whether a job that may be short gets one of the free slots."""
        if free > self.size:
            return True
        if free <= self._least_denied(job.hint):
            return False
        if free > self._parts():
            return True
        tool = self.tool(job)
        better = (t for t in self._tools.values() if t.record > max(tool.record, Record.MIXED))
        part = 1.0 if tool.record is Record.LONG else 0.5
        sure = sum(max(t.kept * part - t.running, 0.0) for t in better)
        return tool.running < self.size and free > round(sure)

    def _parts(self) -> int:
        return round(sum(max(tool.kept - tool.running, 0.0) for tool in self._tools.values()))

    def _least_denied(self, hint: Hint) -> int:
        """A step with some sign of being short leaves half to those with a better one."""
        if hint.record is Record.BRIEF:
            return 0
        if hint.record is Record.LIKELY_BRIEF:
            return (self._best is Record.BRIEF) * self._least // 2 - self._running(Record.BRIEF)
        denied = self._least
        if hint.expected_s and hint.record is not Record.LONG:
            denied = ceil(denied / 2) if self._best >= Record.LIKELY_BRIEF else 0
        return denied - self._running(Record.LIKELY_BRIEF)

    def _running(self, least: Record) -> int:
        return sum(tool.running for tool in self._tools.values() if tool.record >= least)
