"""A host's view of the instances, with what only this policy notes of each."""

from dataclasses import dataclass

from experiments.old_policy.signals import Load
from stoker.policy import fleet


@dataclass(slots=True, eq=False)
class Member(fleet.Member):
    slowness: float = 1.0
    added: int = 0
    lane_free_s: float = 0.0


class Fleet(fleet.Fleet):
    def add(self, instance):
        member = self.remove(instance.name) or Member(instance, Load(instance.name))
        member.instance = instance
        self.members[instance.name] = member
        self.pools.setdefault(instance.pool, []).append(member)
        return member
