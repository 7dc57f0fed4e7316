"""Which tenants, agents and runs have held up a worker. That decides which workers they get.

See journal/agents-in-workers.md.
"""

from collections.abc import Callable
from math import inf

from stoker.workflow.calls import RunStart, slow_replay

SEVERE_S = 0.25
"""An incident is severe if it held up a thread for this long, or ended a worker."""
TENANT_SUSPECT_S = 60.0
SEVERE_SUSPECT_S = 3600.0
"""For this long after an incident, the tenant's runs are kept apart from other tenants'."""
AGENT_SUSPECT_S = 5.0
"""For this long, new runs of the agent are also kept apart from those of its tenant's other agents.
Otherwise each of a crowd would hold those up in turn."""
SLOW_REPLAY_SHOWN_S = 600.0
_HEAVY_RUNS_MAX = 10_000


class Incidents:
    def __init__(self, clock: Callable[[], float]) -> None:
        self.suspects: dict[str, float] = {}
        """The tenants that have had an incident, and until when it counts."""
        self._agents_until_s: dict[tuple[str, str], float] = {}
        self._clock = clock
        self._slow_replays: dict[str, tuple[float, str]] = {}
        """By agent: when its latest was, and what to say of it."""
        self._heavy: dict[tuple[str, str, int], None] = {}

    def expire(self) -> None:
        now = self._clock()
        self.suspects = {name: at_s for name, at_s in self.suspects.items() if at_s > now}

    def add(self, tenant: str, agent: str, held_s: float = 0.0) -> None:
        now, severe = self._clock(), held_s >= SEVERE_S
        until_s = now + (SEVERE_SUSPECT_S if severe else TENANT_SUSPECT_S)
        self.suspects[tenant] = max(self.suspects.get(tenant, now), until_s)
        self._agents_until_s[tenant, agent] = now + AGENT_SUSPECT_S

    def is_suspect(self, tenant: str, agent: str) -> bool:
        return self._agents_until_s.get((tenant, agent), -inf) > self._clock()

    def note_slow_replay(self, start: RunStart, seconds: float) -> None:
        said = f"{slow_replay(start.name, seconds)} One such session is {start.session}."
        self._slow_replays[start.name] = self._clock(), said

    def warnings(self) -> list[str]:
        since_s = self._clock() - SLOW_REPLAY_SHOWN_S
        return [said for at_s, said in self._slow_replays.values() if at_s > since_s]

    def remember_heavy(self, start: RunStart) -> None:
        """Note the run, so that it goes straight to a heavy worker when its session comes back."""
        self._heavy[start.uid, start.agent, start.first_index] = None
        if len(self._heavy) > _HEAVY_RUNS_MAX:
            del self._heavy[next(iter(self._heavy))]

    def is_heavy(self, start: RunStart) -> bool:
        return (start.uid, start.agent, start.first_index) in self._heavy
