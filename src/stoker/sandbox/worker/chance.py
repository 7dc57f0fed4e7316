"""Gives each worker random numbers of its own, as if it had imported the app by itself."""

import gc
import os
import random
import sys
from collections.abc import Callable
from functools import partial, wraps
from typing import Any
from weakref import WeakValueDictionary

from stoker.workflow.objects.generators import (
    copied,
    from_the_system,
    given_a_seed,
    has_a_seed,
    state_of,
)

_TORCH_ENTROPY_LEAST = 1 << 32
"""PyTorch picks a larger seed for itself than people give it."""
_urandom = os.urandom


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
        self._is_importing = True

        @wraps(_urandom)
        def urandom(size: int) -> bytes:
            drawn = _urandom(size)
            if self._is_importing:
                from_the_system.append(drawn)
            return drawn

        os.urandom = vars(random)["_urandom"] = urandom

    def find(self) -> None:
        """Find them in the forker, before its heap is frozen."""
        os.urandom = vars(random)["_urandom"] = _urandom
        self._is_importing = False
        random.Random.seed = self._seed  # type: ignore[method-assign]
        self._renewals = [generator.seed for generator in self._unseeded.values()]
        copied[:] = [partial(random.Random.getstate, each) for each in self._seeded.values()]
        if given_a_seed.get("random"):  # Python gives this one a new seed in every fork.
            self._renewals.append(partial(vars(random)["_inst"].setstate, random.getstate()))
            copied.append(random.getstate)
        torchs = getattr(sys.modules.get("torch"), "default_generator", None)
        if torchs is not None and torchs.initial_seed() >= _TORCH_ENTROPY_LEAST:
            self._renewals.append(torchs.seed)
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
