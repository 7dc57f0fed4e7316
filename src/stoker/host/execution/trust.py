"""What a host has learnt of agents and tenants, which decides where their runs go.

Runs start in a worker, where nothing that they do can harm the host. That costs two wake-ups of a
process for each commit, so with `trust_agents` a busy host runs those with a long clean record on
its own loop. See journal/agents-in-workers.md.
"""

from collections import Counter
from collections.abc import Callable
from math import inf

from stoker.host.execution.interface import AgentTask
from stoker.workflow.calls import Start

BUSY_STEPS_A_S = 100
BUSY_S = 60.0
"""A host counts as busy for this long after a second with that many steps."""
AGENT_STEPS_MIN = 1000
TENANT_STEPS_MIN = 20
"""The steps that a version of an agent, and a tenant, must have taken in workers."""
STEPS_A_RUN_MAX = 50
"""No more of one run's steps count, so that the record covers many inputs."""
SEVERE_S = 0.25
"""An incident is severe if it held up a thread for this long, or ended a worker."""
TENANT_SUSPECT_S = 60.0
SEVERE_SUSPECT_S = 3600.0
"""For this long after an incident, the tenant's runs are kept apart from other tenants'."""
AGENT_SUSPECT_S = 5.0
"""For this long, new runs of the agent are also kept apart from those of its tenant's other agents.
Otherwise each of a crowd would hold those up in turn."""
_HEAVY_RUNS_MAX = 10_000


class Trust:
    def __init__(self, clock: Callable[[], float], enabled: bool) -> None:
        self.enabled = enabled
        """Whether any agent may ever run on the loop."""
        self.steps = 0
        """The host's, since the last `tick`."""
        self.suspects: dict[str, float] = {}
        """The tenants that have had an incident, and until when it counts."""
        self._agents_until_s: dict[tuple[str, str], float] = {}
        self._clock = clock
        self._busy_until_s = -inf
        self._agent_steps: Counter[tuple[str, str]] = Counter()
        self._tenant_steps: Counter[str] = Counter()
        self._heavy: dict[tuple[str, str, int], None] = {}

    def tick(self) -> None:
        """Call this once a second."""
        now = self._clock()
        if self.steps >= BUSY_STEPS_A_S and self.enabled:
            self._busy_until_s = now + BUSY_S
        self.steps = 0
        self.suspects = {name: at_s for name, at_s in self.suspects.items() if at_s > now}

    def add_step(self, task: AgentTask) -> None:
        self._agent_steps[task.version, task.start.name] += 1
        self._tenant_steps[task.start.tenant] += 1

    def add_incident(self, tenant: str, agent: str, held_s: float = 0.0) -> None:
        now, severe = self._clock(), held_s >= SEVERE_S
        until_s = now + (SEVERE_SUSPECT_S if severe else TENANT_SUSPECT_S)
        self.suspects[tenant] = max(self.suspects.get(tenant, now), until_s)
        self._agents_until_s[tenant, agent] = now + AGENT_SUSPECT_S
        for key in self._agent_steps:
            if severe and key[1] == agent:
                self._agent_steps[key] = 0

    def allows_loop(self, tenant: str, version: str, agent: str) -> bool:
        return (
            self._clock() < self._busy_until_s
            and self._agent_steps[version, agent] >= AGENT_STEPS_MIN
            and self._tenant_steps[tenant] >= TENANT_STEPS_MIN
            and tenant not in self.suspects
        )

    def is_suspect(self, tenant: str, agent: str) -> bool:
        return self._agents_until_s.get((tenant, agent), -inf) > self._clock()

    def remember_heavy(self, start: Start) -> None:
        """So that the run goes straight to a heavy worker when its session wakes or comes back."""
        self._heavy[start.uid, start.agent, start.first_index] = None
        if len(self._heavy) > _HEAVY_RUNS_MAX:
            del self._heavy[next(iter(self._heavy))]

    def is_heavy(self, start: Start) -> bool:
        return (start.uid, start.agent, start.first_index) in self._heavy
