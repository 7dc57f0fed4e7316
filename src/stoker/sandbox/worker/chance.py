"""Gives each worker random numbers of its own, as if it had imported the app by itself."""

import gc
import os
import random
import sys
from collections.abc import Callable
from functools import partial, wraps
from typing import Any
from weakref import WeakValueDictionary

_ENTROPY_LEAST = 1 << 96
"""numpy takes 128 bits from the system for a generator with no seed. People's seeds are smaller."""


class Generators:
    """Make it before the import. Generators that the app gave a seed keep their state."""

    def __init__(self) -> None:
        self._unseeded: WeakValueDictionary[int, random.Random] = WeakValueDictionary()
        self._renewals: list[Callable[[], object]] = []
        self._seed = seed = random.Random.seed

        @wraps(seed)
        def noted(generator: random.Random, a: Any = None, version: int = 2) -> None:
            seed(generator, a, version)
            self._unseeded.pop(id(generator), None)
            if a is None:
                self._unseeded[id(generator)] = generator

        random.Random.seed = noted  # type: ignore[method-assign, assignment]

    def find(self) -> None:
        """In the forker, before its heap is frozen. Python renews `random`'s own generator."""
        random.Random.seed = self._seed  # type: ignore[method-assign]
        self._renewals = [generator.seed for generator in self._unseeded.values()]
        if numpy := sys.modules.get("numpy.random"):
            for each in gc.get_objects():
                if issubclass(type(each), getattr(numpy, "BitGenerator", ())):
                    entropy = getattr(each._seed_seq, "entropy", None)
                    if isinstance(entropy, int) and entropy >= _ENTROPY_LEAST:
                        self._renewals.append(partial(_renew_numpy, each))

    def renew(self) -> None:
        """In a new worker."""
        for renew in self._renewals:
            renew()


def _renew_numpy(generator: Any) -> None:
    generator.__init__(int.from_bytes(os.urandom(16)))
