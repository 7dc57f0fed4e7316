"""Time that no single wrong clock can bend: the cluster's time of day."""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from stoker.observe.wording import duration

TOLERANCE_S = 2.0
"""Clocks that differ by less agree. A reading through the ledger can be off by half this."""
SAMPLES = 3
FORGET_S = 600.0
"""How long a clock counts after it was last read, and how long a jump is reported."""
SETTLE_S = 2.0
"""A new host has read every running clock by then."""


class ClockReading(NamedTuple):
    """What a host or a ledger member last wrote of its wall clock."""

    wall: float
    is_host: bool
    serial: int = 0
    """Tells a new reading from an old one even if the clock stands still."""
    shift_s: float | None = None
    """How far the time that a settled host uses is ahead of its wall clock."""


@dataclass(slots=True)
class _OtherClock:
    last: ClockReading
    origins: deque[float] = field(default_factory=lambda: deque(maxlen=SAMPLES))
    """What it showed when our monotonic clock showed 0. Delay can only make a sample too low."""
    sampled_s: float = -inf


class ClusterClock:
    """The wall clocks of the hosts and the ledger's members vote, and their median wins.

    A host that is outvoted counts on from the time that it had, or takes that of the host nearest
    the median. If none of those agrees with the median, it takes the members' time. A new host
    begins with the time that the others use, so that a tie leaves them all with one time. With no
    others it begins with the members' median, since its own machine may have two of the votes.
    """

    def __init__(self, name: str, now: float, wall: float) -> None:
        self.warning = ""
        self.settled = False
        """Whether it knows enough of the other clocks to be trusted with sessions."""
        self._name = name
        self._origin = self._own = wall - now
        """What the cluster's time, and its own clock, were when the monotonic clock showed 0."""
        self._others: dict[str, _OtherClock] = {}
        self._first_s = inf
        self._asked_s = -inf
        self._jump = (-inf, 0.0)
        """When its own clock last jumped, and how far."""

    def time(self, now: float, wall: float) -> float:
        """A jump of the wall clock has no effect until it has been put to the vote."""
        expected = self._origin + now
        return wall if -TOLERANCE_S < wall - expected < TOLERANCE_S else expected

    @property
    def shift_s(self) -> float | None:
        return self._origin - self._own if self.settled else None

    def observe(
        self, readings: Mapping[str, ClockReading], asked_s: float, now: float, wall: float
    ) -> None:
        """`readings` are of the members and the other live hosts, from a read sent at `asked_s`."""
        self._sample(readings, now)
        self._asked_s, self._first_s = asked_s, min(self._first_s, now)
        if abs(jump_s := wall - now - self._own) > TOLERANCE_S:
            self._jump = (now, jump_s)
        self._own = own = wall - now
        origins = {self._name: own} | {
            name: max(other.origins)
            for name, other in self._others.items()
            if now - other.sampled_s < FORGET_S
        }
        hosts = [self._name, *(name for name, reading in readings.items() if reading.is_host)]
        shifts = {name: r.shift_s for name, r in readings.items() if r.shift_s is not None}
        in_use = (origins[name] + shifts[name] for name in shifts if name in origins)
        if not self.settled:
            members = sorted(origin for name, origin in origins.items() if name not in hosts)
            self._origin = next(in_use, self._median(members) if members[2:] else self._origin)
        median = self._median(sorted(origins.values()))
        choices = [self._origin, *(origins[name] for name in hosts if name in origins)]
        best = min(choices, key=lambda origin: abs(origin - median))
        if abs(best - median) > TOLERANCE_S:
            best = median
        self._origin = own if abs(own - median) < abs(best - median) + TOLERANCE_S else best
        agreed = all(
            abs(readings[name].wall + shifts.get(name, 0) - wall) < TOLERANCE_S
            for name in hosts[1:]
        )
        agreed = agreed and sum(abs(r.wall - wall) > TOLERANCE_S for r in readings.values()) < 2
        self.settled = self.settled or agreed or now - self._first_s > SETTLE_S
        # One host speaks for all, so that an operator is told once.
        off = {name: origin - median for name, origin in origins.items()}
        self.warning = self._describe(off if self._name == min(hosts) else {}, now)

    def _sample(self, readings: Mapping[str, ClockReading], now: float) -> None:
        """A reading that has changed was written since the read before, which dates it."""
        prompt, before = now - self._asked_s < TOLERANCE_S / 2, self._others
        self._others = {}
        for name, reading in readings.items():
            other = self._others[name] = before.get(name) or _OtherClock(reading)
            if prompt and reading != other.last:
                other.origins.append(reading.wall - now)
                other.sampled_s = now
            other.last = reading

    def _median(self, origins: list[float]) -> float:
        """A tie changes as little as it can."""
        middle = (origins[(len(origins) - 1) // 2], origins[len(origins) // 2])
        return min(middle, key=lambda origin: abs(origin - self._origin))

    def _describe(self, off: dict[str, float], now: float) -> str:
        wrong = {name: by_s for name, by_s in sorted(off.items()) if abs(by_s) > TOLERANCE_S}
        right = ", ".join(sorted(off.keys() - wrong.keys()))
        sentences = [
            f"The clock of {name} is {duration(abs(by_s))} {'ahead of' if by_s > 0 else 'behind'} "
            f"that of {right}."
            for name, by_s in wrong.items()
        ]
        jumped_s, by_s = self._jump
        if now - jumped_s < FORGET_S:
            way = "forward" if by_s > 0 else "back"
            sentences.append(
                f"The clock of {self._name} has jumped {way} by {duration(abs(by_s))}."
            )
        advice = "Clock skew deletes nothing, but it can shift timers: check time synchronisation."
        return " ".join([*sentences, advice]) if sentences else ""
