"""The settings of a whole process, and how each is read."""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]  # `signal` makes an enum of each answer, slowly.
import csv
import decimal
import gc
import locale
import os
import resource
import socket
import sys
import time
from collections.abc import Callable, Iterable
from functools import wraps
from operator import call
from types import ModuleType
from typing import Any

from stoker.workflow.objects.generators import Reader, given_a_seed

_LIMITS = [each for name, each in vars(resource).items() if name.startswith("RLIMIT_")]
_SEEDERS = {"random": ("seed", "setstate"), "numpy.random": ("seed", "set_state")}
ENVIRONMENT, FOLDER = "environment", "working directory"
_DRAWS = "seeded generators"
_last_mask = 0o022
_seeds = 0
_counters: dict[int, Callable[..., Any]] = {}
"""The wrapper that counts each seeding function's calls, by that function's id."""


def _umask() -> int:
    """Read the umask, which takes setting it. The likeliest value is set, so no thread notices."""
    global _last_mask
    if (mask := os.umask(_last_mask)) != _last_mask:
        os.umask(_last_mask := mask)
    return mask


def _folder() -> str:
    try:
        return os.getcwd()
    except FileNotFoundError:
        return ""


def _arithmetic() -> object:
    it = decimal.getcontext()
    return it.prec, it.rounding, it.Emin, it.Emax, it.capitals, it.clamp, it.traps.copy()


READERS: dict[str, Callable[[], Any]] = {
    FOLDER: _folder,
    ENVIRONMENT: lambda: vars(os.environ)["_data"].copy(),
    "resource limit": lambda: list(map(resource.getrlimit, _LIMITS)),
    "signal handler": lambda: list(map(_signal.getsignal, range(1, 32))),
    "signal mask": lambda: _signal.pthread_sigmask(_signal.SIG_BLOCK, ()),
    "umask": _umask,
    "priority": lambda: os.getpriority(os.PRIO_PROCESS, 0),
    "recursion limit": sys.getrecursionlimit,
    "socket timeout": socket.getdefaulttimeout,
    "garbage collector": gc.isenabled,
    "locale": lambda: locale.setlocale(locale.LC_ALL),
    "module path": lambda: sys.path.copy(),
    "time zone": lambda: (time.tzname, time.timezone),
    "limit on CSV fields": csv.field_size_limit,
}
_OF_OBJECTS = READERS | {"decimal context": _arithmetic, "random seed": lambda: _seeds}
_HOLD_NO_DATA = ("resource limit", "signal handler", "signal mask", "garbage collector")
"""These are also slow to read, or a shared worker changes them by itself."""
_FIXES = {
    FOLDER: "Keep the path on `self`, and pass it as `cwd=`",
    ENVIRONMENT: "Set or load it when the app is imported, or keep it on `self` and pass `env=`",
    "decimal context": "Use `with decimal.localcontext()`",
    "random seed": "Keep a generator on `self`, such as `random.Random(seed)`",
}


def count_seeds(modules: Iterable[ModuleType]) -> None:
    """A generator's state does not show whether it was seeded, so the functions that seed one are
    wrapped, also where `modules` have imported them by name."""
    for library, names in _SEEDERS.items():
        space = getattr(sys.modules.get(library), "__dict__", {})
        for name in space.keys() & names:
            if space[name] not in _counters.values():
                space[name] = _counters.setdefault(id(space[name]), _counting(library, name))
    for space in map(vars, modules):
        space.update({k: _counters[id(v)] for k, v in space.items() if id(v) in _counters})


def _counting(library: str, name: str) -> Callable[..., Any]:
    seed = getattr(sys.modules[library], name)

    @wraps(seed)
    def counted(*args: Any, **kwargs: Any) -> Any:
        global _seeds
        _seeds += (is_given := any(each is not None for each in (*args, *kwargs.values())))
        if name == "seed":
            given_a_seed[library] = is_given
        return seed(*args, **kwargs)

    counted.__module__, counted.__qualname__ = library, name  # So that it can be pickled.
    return counted


class ProcessSettings:
    """A record of the process's settings, to compare with later."""

    def __init__(self, only_data: bool = False) -> None:
        """With `only_data`, record only the settings through which objects could pass data on."""
        names = [name for name in _OF_OBJECTS if not (only_data and name in _HOLD_NO_DATA)]
        self.first: dict[str, Any] = {name: _OF_OBJECTS[name]() for name in names}
        self._readers = _OF_OBJECTS

    def watch_draws(self, seeded: list[Reader]) -> None:
        """Count a draw from these as a change. Tools need not, since their worker lives on."""
        if seeded:
            self._readers = _OF_OBJECTS | {_DRAWS: lambda: [read() for read in seeded]}
            self.accept([_DRAWS])

    def changed(self) -> list[str]:
        if [*map(call, map(self._readers.__getitem__, self.first))] == [*self.first.values()]:
            return []
        return [name for name, first in self.first.items() if self._readers[name]() != first]

    def accept(self, names: Iterable[str]) -> None:
        self.first |= {name: self._readers[name]() for name in names}

    def complaint(self, name: str) -> str:
        if name == _DRAWS:
            return (
                "drew from a random generator that the import seeded, so every call would draw "
                "the same. Remove that seed, or keep `self.rng = random.Random(seed)`, and for "
                "numpy draw from `numpy.random.default_rng(self.rng.getrandbits(64))`"
            )
        what = f"the process's {name}"
        if name == ENVIRONMENT:
            entries = self.first[name].items() ^ READERS[name]().items()
            what = f"{', '.join(sorted({os.fsdecode(k) for k, _ in entries}))} in the environment"
        fix = _FIXES.get(name, "Set it when the app is imported, or put it back in the same call")
        return f"changed {what}, which is not saved. {fix}"
