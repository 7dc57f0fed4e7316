"""The two policies that `aware` is measured against. Both are FIFO and LRU, and hold nothing."""

from stoker.policy.base import BaseDispatcher, Parts
from stoker.policy.interface import StepInfo

FAR_BUSIER = 1.0
"""In steps for each slot."""


class StickyDispatcher(BaseDispatcher):
    """A chat stays on its server unless that is far busier than the idlest."""

    def place(self, step: StepInfo, now: float) -> str | None:
        members = self.fleet.members
        home = members.get(step.home or "") if step.home != step.instance else None
        if home is not None and home.busy <= FAR_BUSIER:
            return step.home
        idlest = super().place(step, now)
        if home is None or idlest is None or home.busy > members[idlest].busy + FAR_BUSIER:
            return idlest
        return step.home


BLIND = Parts()
STICKY = Parts(StickyDispatcher)
