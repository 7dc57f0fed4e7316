"""Each tenant's fair share of a host's budget of agents."""

from __future__ import annotations

from dataclasses import dataclass, field
from math import inf

from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap


@dataclass(slots=True, eq=False)
class _Tenant:
    running: float = 0.0
    waiting: float = 0.0
    """The agents that its held steps stand for."""
    held: KeyedHeap[StepInfo] = field(default_factory=KeyedHeap)


class Shares:
    """Max-min fairness: what modest tenants leave of the budget, the others share equally."""

    def __init__(self) -> None:
        self._share = inf
        self._tenants: dict[str, _Tenant] = {}
        self._agents: dict[StepInfo, float] = {}
        self._changed: dict[_Tenant, None] = {}
        """Those that may have room for a held step."""

    def divide(self, budget: float) -> None:
        self._tenants = {
            name: each for name, each in self._tenants.items() if each.held or each.running > 1e-6
        }
        self._changed = {each: None for each in self._tenants.values() if each.held}
        wants = sorted(
            (each.running + each.waiting for each in self._tenants.values()), reverse=True
        )
        while len(wants) > 1 and wants[-1] < budget / len(wants):
            budget -= wants.pop()
        self._share = budget / max(len(wants), 1)

    def count(self, step: StepInfo, agents: float) -> None:
        """So many more of its tenant's agents run."""
        tenant = self._tenant(step)
        tenant.running += agents
        if tenant.held:
            self._changed[tenant] = None

    def covers(self, step: StepInfo, agents: float) -> bool:
        tenant = self._tenant(step)
        return tenant.running + tenant.waiting + agents <= self._share

    def hold(self, step: StepInfo, agents: float, deadline_s: float) -> None:
        tenant = self._tenant(step)
        tenant.held.put(step, deadline_s)
        tenant.waiting += agents
        self._agents[step] = agents

    def withdraw(self, step: StepInfo) -> None:
        tenant = self._tenant(step)
        tenant.held.discard(step)
        tenant.waiting -= self._agents.pop(step)

    def next_covered(self) -> StepInfo | None:
        """A held step that its tenant's share now has room for."""
        while self._changed:
            tenant = next(reversed(self._changed))
            if tenant.held:
                step = tenant.held.peek()[1]
                if tenant.running + self._agents[step] <= self._share:
                    return step
            self._changed.popitem()
        return None

    def _tenant(self, step: StepInfo) -> _Tenant:
        name = step.agent.turn.tenant
        return self._tenants.get(name) or self._tenants.setdefault(name, _Tenant())
