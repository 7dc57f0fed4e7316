"""A policy whose door refuses by chance, so that refusals meet every fault."""

from stoker.policy.base import BaseDispatcher, Parts


class Moody(BaseDispatcher):
    def admit(self, tenant, root, waited_s, now):
        return self.setting.rng.choice([0.0, 0.1])


policy = Parts(Moody)
