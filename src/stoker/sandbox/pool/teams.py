"""Which crew a tenant's job goes to. No worker serves two tenants.

The first tenant has the crews that the node starts with. Each other has shared crews of its own,
and all four if the app's import has made something that tenants may not share.
"""

from collections.abc import Iterator
from itertools import count

from stoker.sandbox.pool.crew import SPARES, TIGHT_IDLE_S, Crew, SharedCrew, SoloCrew

IDLE_OBJECTS_LEAST, KEPT_LEAST = 1024, 64
"""A team keeps this many idle objects' workers, and sessions', or as many as there are slots."""
CREW_IDLE_S = 600.0
"""A later tenant's crew keeps no worker ready once it has had no call for this long."""


class Teams:
    def __init__(self, slots: int, shared_count: int) -> None:
        self._slots, self._shared_count = slots, shared_count
        self.import_each = False
        """Whether each tenant has its own run of the app's import."""
        self._numbers: dict[str, int] = {}
        self._unused = count()
        self._crews: dict[tuple[int, bool, bool], Crew] = {}
        """By the team's number, and whether the crew is shared and stateful."""
        for shared, stateful in (True, False), (True, True), (False, False), (False, True):
            self._add(0, shared, stateful)
        self._crews[0, False, False].wanted = 1

    def __iter__(self) -> Iterator[Crew]:
        return iter(list(self._crews.values()))

    @property
    def forkers(self) -> int:
        """How many later tenants may have one."""
        return max(0, len(self._numbers) - 1) if self.import_each else 0

    def _add(self, team: int, shared: bool, stateful: bool) -> Crew:
        kept_max = max(self._slots, IDLE_OBJECTS_LEAST if stateful else KEPT_LEAST)
        crew = SharedCrew(team, stateful) if shared else SoloCrew(team, stateful, kept_max)
        self._crews[team, shared, stateful] = crew
        return crew

    def warm_up(self, kinds: set[tuple[bool, bool]]) -> None:
        """`kinds` says of each of the app's routines whether it is shared and stateful."""
        for crew in self:
            number = self._shared_count if crew.shared else SPARES
            crew.wanted = number * ((crew.shared, crew.stateful) in kinds)

    def crew_for(self, tenant: str, shared: bool, stateful: bool) -> Crew:
        team = 0
        if shared or self.import_each:
            if tenant not in self._numbers:
                self._numbers[tenant] = next(self._unused)
            team = self._numbers[tenant]
        crew = self._crews.get((team, shared, stateful)) or self._add(team, shared, stateful)
        if team and not crew.wanted:
            crew.wanted = self._shared_count if shared else 1
        return crew

    def tend(self, now: float, tight: bool, full: bool) -> list[int]:
        """Lets later tenants' idle crews run down. Gives the teams that have ended.

        An import of a tenant's own may have left it files, so that ends only for lack of room.
        """
        limit_s = 0 if full else TIGHT_IDLE_S if tight else CREW_IDLE_S
        for key, crew in list(self._crews.items()):
            if crew.waiting or any(worker.jobs for worker in crew.workers):
                crew.used_at = now
            elif crew.team and now > crew.used_at + limit_s:
                crew.wanted = 0
                if not crew.workers:
                    del self._crews[key]
        if self.import_each and not tight:
            return []
        left = {crew.team for crew in self._crews.values()}
        ended = [tenant for tenant, team in self._numbers.items() if team not in left]
        return [self._numbers.pop(tenant) for tenant in ended]
