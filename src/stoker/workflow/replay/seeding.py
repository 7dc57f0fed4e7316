"""Makes the `random` module replay for an agent whose libraries draw from it, as for jitter."""

import random
from typing import Any


class Seeding:
    """Each step has a seed of its own, so one stray draw does not change those of later steps."""

    __slots__ = ("_others", "_seeds")

    def __init__(self, seed: int) -> None:
        self._seeds = random.Random(seed)
        self.begin_step()

    def begin_step(self) -> None:
        self._others: tuple[Any, ...] = random.getstate()
        random.seed(self._seeds.getrandbits(128))

    def end_step(self) -> None:
        random.setstate(self._others)
