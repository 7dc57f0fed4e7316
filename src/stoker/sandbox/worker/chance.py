"""Gives each worker random numbers of its own, so that no two sessions draw the same ones."""

import gc
import os
import random
import sys
from collections.abc import Callable, Iterator
from functools import partial, wraps
from typing import Any
from weakref import WeakValueDictionary

from stoker.workflow.objects.generators import copied, has_a_seed, state_of

_TORCH_ENTROPY_LEAST = 1 << 32
"""PyTorch picks a larger seed for itself than people give it."""
_for_the_frozen: list[Callable[[], object]] = []
"""What renews each generator that the forker had. Even one that had no seed then may get one in a
worker that runs the rest of the import."""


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
        """Find them in the forker, before its heap is frozen."""
        gc.unfreeze()  # The import may have frozen it already, which hides all that it holds.
        random.Random.seed = self._seed  # type: ignore[method-assign]
        self._renewals = [generator.seed for generator in self._unseeded.values()]
        copied[:] = [partial(random.Random.getstate, each) for each in self._seeded.values()]
        known = *self._seeded.values(), *self._unseeded.values()
        _for_the_frozen[:] = [partial(self._seed, each) for each in known]
        if (torchs := _torchs()) is not None and torchs.initial_seed() >= _TORCH_ENTROPY_LEAST:
            self._renewals.append(torchs.seed)
        for each, renew in _numpys_with_renewals():
            _for_the_frozen.append(renew)
            if has_a_seed(each):
                copied.append(partial(state_of, each))
            else:
                self._renewals.append(renew)

    def renew(self) -> None:
        """Reseed them in a new worker."""
        for renew in self._renewals:
            renew()


def renewals_of_the_seeded() -> list[Callable[[], object]]:
    """A seed holds for the import alone, or each worker would repeat what the others have drawn.
    The forker's heap is frozen, so this searches only what the worker has imported by itself."""
    own = (each for each in gc.get_objects() if issubclass(type(each), random.Random))
    return [
        *_for_the_frozen,
        random.seed,
        *(partial(random.Random.seed, each) for each in own),
        *(renew for _, renew in _numpys_with_renewals()),
        *([] if (torchs := _torchs()) is None else [torchs.seed]),
    ]


def _torchs() -> Any:
    return getattr(sys.modules.get("torch"), "default_generator", None)


def _instances(module: str, name: str) -> list[Any]:
    """It looks where the class is defined, since its package may be only half imported."""
    kind = getattr(sys.modules.get(module), name, None)
    return [each for each in gc.get_objects() if issubclass(type(each), kind)] if kind else []


def numpys() -> list[Any]:
    return _instances("numpy.random.bit_generator", "BitGenerator")


def _numpys_with_renewals() -> Iterator[tuple[Any, Callable[[], None]]]:
    wrappers = _instances("numpy.random.mtrand", "RandomState")
    for each in numpys():
        yield each, partial(_renew_numpy, each, [w for w in wrappers if w._bit_generator is each])


def _renew_numpy(generator: Any, wrappers: list[Any]) -> None:
    generator.__init__(int.from_bytes(os.urandom(16)))
    for wrapper in wrappers:  # It draws normals in pairs, and may have one left.
        wrapper.set_state(wrapper.get_state(legacy=False) | {"has_gauss": 0})
