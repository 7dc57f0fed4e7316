"""A host's view of the instances: their last reports, and what it has sent them since."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from random import Random

from stoker.protocol.signals import Instance, Load

SAMPLE_SIZE = 8


@dataclass(slots=True, eq=False)
class Member:
    instance: Instance
    load: Load
    outstanding: int = 0
    """This host's steps that are there now."""
    outstanding_at_report: int = 0
    promised: float = 0.0
    """Steps soon to come from sessions that this host has just bound there."""
    usual_steps: float = 0.0

    @property
    def steps(self) -> int:
        """Steps running or queued there: other hosts' as last reported, and this host's now."""
        others = self.load.running + self.load.queued - self.outstanding_at_report
        return others + self.outstanding if others > 0 else self.outstanding

    @property
    def busy(self) -> float:
        """Steps for each slot."""
        return self.steps / self.instance.slots


class Fleet:
    def __init__(self, rng: Random) -> None:
        self.members: dict[str, Member] = {}
        self.pools: dict[str, list[Member]] = {}
        self._rng = rng

    def add(self, instance: Instance) -> Member:
        """An instance that is announced again keeps its counts."""
        known = self.remove(instance.name)
        member = known or Member(instance, Load(instance.name))
        member.instance = instance
        self.members[instance.name] = member
        self.pools.setdefault(instance.pool, []).append(member)
        return member

    def remove(self, name: str) -> Member | None:
        member = self.members.pop(name, None)
        if member is not None:
            self.pools[member.instance.pool].remove(member)
        return member

    def report(self, load: Load) -> Member | None:
        member = self.members.get(load.instance)
        if member is not None:
            member.load = load
            member.outstanding_at_report = member.outstanding
        return member

    def any(self, pool: str) -> Member | None:
        members = self.pools.get(pool)
        return members[int(self._rng.random() * len(members))] if members else None

    def sample(self, pool: str, avoid: str | None = None, size: int = SAMPLE_SIZE) -> list[Member]:
        """A few of the pool's members, without `avoid` unless it is the only one."""
        members: Sequence[Member] = self.pools.get(pool, ())
        count = len(members)
        random = self._rng.random
        if count > size:
            chosen = [members[int(random() * count)] for _ in range(size)]
        else:
            # Starting anywhere spreads the ties.
            start = int(random() * count)
            chosen = [*members[start:], *members[:start]]
        if avoid is None:
            return chosen
        others = [member for member in chosen if member.instance.name != avoid]
        return others or [m for m in members[:2] if m.instance.name != avoid] or chosen
