"""Random generators that the import has seeded. Every fork would draw the same from them."""

from __future__ import annotations

import sys
from collections.abc import Callable
from typing import Any

Reader = Callable[[], object]
"""Gives a generator's state, in a form that can be compared."""

_ENTROPY_LEAST = 1 << 96
"""numpy takes 128 bits from the system for a generator with no seed."""

copied: list[Reader] = []
"""The seeded generators that the forker has found. Only it sees the whole import."""
given_a_seed: dict[str, bool] = {}
"""For `random` and `numpy.random`: whether the last call of its `seed` had a value."""


def has_a_seed(bit_generator: Any) -> bool:
    own = getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
    if own and bit_generator is own._bit_generator and "numpy.random" in given_a_seed:
        return given_a_seed["numpy.random"]
    entropy = getattr(bit_generator._seed_seq, "entropy", None)
    return not (isinstance(entropy, int) and entropy >= _ENTROPY_LEAST)


def numpys_own() -> list[Reader]:
    """The one behind `numpy.random.seed`, if that has been called."""
    own = getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
    if own is None or not has_a_seed(own._bit_generator):
        return []
    return [lambda: _comparable(own.get_state(legacy=False))]


def state_of(bit_generator: Any) -> object:
    return _comparable(bit_generator.state)


def _comparable(state: Any) -> object:
    if isinstance(state, dict):
        return list(map(_comparable, state.values()))
    return state.tobytes() if hasattr(state, "tobytes") else state
