"""`aware`, with a door that counts every open session as if it were working.

    export PYTHONPATH=experiments/strict_door
    OPEN_MAX=9 python benchmarks/crowds.py "waking=1 tidy=1 policy=strict:policy"

`OPEN_MAX` is the turns that the fleet bears at once. It is given, so that this door is judged at
its best and not by how well it would learn that. See journal/strict-door.md.
"""

import os

from experiments.old_policy.door import Door
from experiments.old_policy.policy import Aware
from experiments.old_policy.policy import Dispatcher as AwareDispatcher

OPEN_MAX = float(os.environ["OPEN_MAX"])


class StrictDispatcher(AwareDispatcher):
    def __init__(self, setting):
        super().__init__(setting)
        self._line = Door()
        self._places = 0

    def summary(self, share, sessions, now):
        self._places = round(OPEN_MAX * share) - sessions
        self._line.advance(now)
        return super().summary(share, sessions, now)

    def admit(self, tenant, root, waited_s, now):
        wait_s = self._line.admit(tenant, waited_s, now, self._places)
        self._places -= not wait_s
        return wait_s


class Strict(Aware):
    def dispatcher(self, setting):
        return StrictDispatcher(setting)


policy = Strict()
