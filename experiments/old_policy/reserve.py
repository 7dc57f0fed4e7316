"""The slots that an instance keeps for short steps, and each tool's part of them."""

from __future__ import annotations

from dataclasses import dataclass, field
from math import exp, inf, sqrt

from experiments.old_policy import SHORT_S
from experiments.old_policy.estimates import Rate
from experiments.old_policy.signals import Record
from experiments.old_policy.slots import FairQueue, Holdings
from stoker.policy.interface import Job

DEVIATIONS = 1.5
"""The slots kept for short steps are their mean use, and so many standard deviations."""
SHARE_MAX = 4
"""At most one slot in so many is kept."""
SPAN_S, SPAN_MIN_S = 30.0, 4.0
FEW_S, LENT_S = 1.0, 5.0
"""When jobs have waited so long, and are no more than the kept slots, half of those are open to all
for the second time. A session earns a brief record only by running."""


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
        self._few_since_s, self._lent_until_s = inf, -inf

    def tool(self, job: Job) -> Tool:
        key = job.name, job.hint.record
        if key not in self._tools:
            self._tools[key] = Tool(FairQueue(self.holdings), job.hint.record)
        return self._tools[key]

    def review(self, queued: int, now: float) -> None:
        uses = {tool: tool.slots_used(now) for tool in self._tools.values()}
        mean, spread = sum(uses.values()), sum(map(sqrt, uses.values()))
        margin = DEVIATIONS * sqrt(mean)
        self.size = min(round(mean + margin), self._slots // SHARE_MAX)
        self._few_since_s = min(self._few_since_s, now) if 0 < queued <= self.size else inf
        if now >= self._few_since_s + FEW_S:
            self._lent_until_s = now + LENT_S
        if now < self._lent_until_s and queued <= self.size:
            self.size -= self.size // 2
        for tool, use in uses.items():
            part = (use + margin * sqrt(use) / spread) / (mean + margin) if self.size else 0.0
            tool.kept = part * self.size

    def spares(self, free: int) -> bool:
        """Whether any of the free slots is kept for no tool."""
        if free > self.size:
            return True
        return free > round(sum(max(t.kept - t.running, 0.0) for t in self._tools.values()))

    def admits(self, tool: Tool, free: int) -> bool:
        if self.spares(free):
            return True
        better = (t for t in self._tools.values() if t.record > max(tool.record, Record.MIXED))
        part = 1.0 if tool.record is Record.LONG else 0.5
        sure = sum(max(t.kept * part - t.running, 0.0) for t in better)
        return tool.running < self.size and free > round(sure)
