"""Gives each worker random numbers of its own, as if it had imported the app by itself."""

import gc
import os
import random
import sys
from collections.abc import Callable
from functools import partial, wraps
from typing import Any
from weakref import WeakValueDictionary

from stoker.workflow.objects.generators import copied, has_a_seed, state_of


class RandomGenerators:
    """Make it before the import. Generators that the app gave a seed keep their state."""

    def __init__(self) -> None:
        self._unseeded: WeakValueDictionary[int, random.Random] = WeakValueDictionary()
        self._seeded: WeakValueDictionary[int, random.Random] = WeakValueDictionary()
        self._renewals: list[Callable[[], object]] = []
        self._seed = seed = random.Random.seed

        @wraps(seed)
        def noted(generator: random.Random, a: Any = None, version: int = 2) -> None:
            seed(generator, a, version)
            self._unseeded.pop(id(generator), None)
            self._seeded.pop(id(generator), None)
            if generator is not vars(random)["_inst"]:
                (self._unseeded if a is None else self._seeded)[id(generator)] = generator

        random.Random.seed = noted  # type: ignore[method-assign, assignment]

    def find(self) -> None:
        """Find them in the forker, before its heap is frozen. Python renews `random`'s own."""
        random.Random.seed = self._seed  # type: ignore[method-assign]
        self._renewals = [generator.seed for generator in self._unseeded.values()]
        copied[:] = [partial(random.Random.getstate, each) for each in self._seeded.values()]
        if numpy := sys.modules.get("numpy.random"):
            for each in gc.get_objects():
                if issubclass(type(each), getattr(numpy, "BitGenerator", ())):
                    if has_a_seed(each):
                        copied.append(partial(state_of, each))
                    else:
                        self._renewals.append(partial(_renew_numpy, each))

    def renew(self) -> None:
        """Reseed them in a new worker."""
        for renew in self._renewals:
            renew()


def _renew_numpy(generator: Any) -> None:
    generator.__init__(int.from_bytes(os.urandom(16)))
