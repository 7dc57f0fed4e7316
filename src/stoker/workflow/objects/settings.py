"""The settings of a whole process: how each is read, and how it is set again in another."""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]  # `signal` makes an enum of each answer, slowly.
import gc
import locale
import os
import random
import resource
import socket
import sys
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import cache
from importlib import import_module
from types import FrameType
from typing import Any, NamedTuple

from stoker.workflow.objects.kinds import is_the_apps
from stoker.workflow.objects.secrets import is_a_secret
from stoker.workflow.objects.setups import READS_A_FILE

_LIMITS = [
    getattr(resource, f"RLIMIT_{name}")
    for name in ("AS", "CPU", "DATA", "FSIZE", "NOFILE", "NPROC", "STACK")
]
_SIGNALS = range(1, 32)
_ENVIRONMENT = "environment"
_PLUMBING = ("os", "collections.abc", "_collections_abc", __name__)
_last_mask = 0o022


class Setting(NamedTuple):
    read: Callable[[], Any]
    write: Callable[[Any], object]
    change: Callable[[Any, Any], Any] = lambda first, now: now
    """What `write` needs. It leaves out whatever is the node's own, since nodes differ."""


def _umask() -> int:
    """Only setting it tells it. The likeliest value is set, which no other thread will notice."""
    global _last_mask
    if (mask := os.umask(_last_mask)) != _last_mask:
        os.umask(_last_mask := mask)
    return mask


def _folder() -> str:
    try:
        return os.getcwd()
    except FileNotFoundError:
        return ""


def _enter(folder: str) -> None:
    """Files are not saved, so on another machine it may not exist."""
    if folder:
        os.makedirs(folder, exist_ok=True)
        os.chdir(folder)


def _differing(first: list[Any], now: list[Any]) -> dict[int, Any]:
    return {place: each for place, each in enumerate(now) if each != first[place]}


def _set_limits(limits: dict[int, tuple[int, int]]) -> None:
    for place, limit in limits.items():
        with suppress(ValueError):  # This node's ceiling is lower.
            resource.setrlimit(_LIMITS[place], limit)


def _dispositions(first: list[Any], now: list[Any]) -> dict[int, int]:
    """Ignoring a signal, or its default, can be saved. A function cannot."""
    return {_SIGNALS[n]: int(new) for n, new in _differing(first, now).items() if type(new) is int}


def _set_environment(changes: dict[bytes, bytes | None]) -> None:
    for name, value in changes.items():
        if value is None:
            os.environb.pop(name, None)
        else:
            os.environb[name] = value
    time.tzset()


def _changed_variables(first: dict[bytes, bytes], now: dict[bytes, bytes]) -> dict[bytes, Any]:
    return {name: now.get(name) for name in first | now if now.get(name) != first.get(name)}


def _added_folders(first: list[str], now: list[str]) -> list[tuple[int, str]]:
    return [(place, str(each)) for place, each in enumerate(now) if each not in first]


def _add_folders(added: list[tuple[int, str]]) -> None:
    for place, folder in added:
        if folder not in sys.path:
            sys.path.insert(place, folder)


def _set_priority(niceness: int) -> None:
    with suppress(PermissionError):  # This node already runs below it.
        os.setpriority(os.PRIO_PROCESS, 0, niceness)


def _numpys_state() -> Any:
    if (generator := getattr(sys.modules.get("numpy.random"), "get_state", None)) is None:
        return None
    name, keys, *rest = generator()
    return name, keys.tolist(), *rest


SETTINGS = {
    "working directory": Setting(_folder, _enter),
    _ENVIRONMENT: Setting(
        lambda: vars(os.environ)["_data"].copy(), _set_environment, _changed_variables
    ),
    "resource limit": Setting(
        lambda: list(map(resource.getrlimit, _LIMITS)), _set_limits, _differing
    ),
    "signal handler": Setting(
        lambda: list(map(_signal.getsignal, _SIGNALS)),
        lambda changes: [_signal.signal(*each) for each in changes.items()],
        _dispositions,
    ),
    "signal mask": Setting(
        lambda: sorted(_signal.pthread_sigmask(_signal.SIG_BLOCK, ())),
        lambda mask: _signal.pthread_sigmask(_signal.SIG_SETMASK, mask),
    ),
    "umask": Setting(_umask, os.umask),
    "priority": Setting(lambda: os.getpriority(os.PRIO_PROCESS, 0), _set_priority),
    "recursion limit": Setting(sys.getrecursionlimit, sys.setrecursionlimit),
    "socket timeout": Setting(socket.getdefaulttimeout, socket.setdefaulttimeout),
    "garbage collector": Setting(gc.isenabled, lambda on: gc.enable() if on else gc.disable()),
    "locale": Setting(
        lambda: locale.setlocale(locale.LC_ALL), lambda name: locale.setlocale(locale.LC_ALL, name)
    ),
    "module path": Setting(lambda: sys.path.copy(), _add_folders, _added_folders),
}
_GENERATORS = {
    "random": Setting(random.getstate, random.setstate),
    "numpy.random": Setting(
        _numpys_state, lambda state: import_module("numpy.random").set_state(state)
    ),
}
"""They count only if code gives them a seed. Otherwise nothing can tell one state from another."""


class ChangedSettings:
    """What one object has made of the settings of its own process, since this was made."""

    def __init__(self, package: str) -> None:
        self._package = package
        self._watched = {name: (each, each.read()) for name, each in SETTINGS.items()}
        self._loaded: dict[bytes, bool] = {}
        """Variables of the environment that are not saved, and whether an import set each."""

    def watch_generators(self, names: Collection[str]) -> None:
        """`names` are those in the object's code."""
        if any("seed" in name or name in ("setstate", "set_state") for name in names):
            for name, each in _GENERATORS.items():
                self._watched.setdefault(name, (each, each.read()))

    def listen(self) -> None:
        """It takes the place of the last one that listened."""
        _listeners()[:] = [self._note]

    def _note(self, name: bytes, frame: FrameType | None) -> None:
        """What a library sets, as `load_dotenv` does, is the node's configuration and may be
        secret. So is a secret that the app has just read from a file."""
        while frame and frame.f_globals.get("__name__") in _PLUMBING:
            frame = frame.f_back
        own = frame is None or is_the_apps(frame.f_globals.get("__name__"), self._package)
        if frame and own and not READS_A_FILE.isdisjoint(frame.f_code.co_names):
            own = not is_a_secret(os.fsdecode(name), "")
        while frame and frame.f_code.co_name != "_find_and_load":
            frame = frame.f_back
        if own and frame is None:
            self._loaded.pop(name, None)
        else:
            self._loaded[name] = frame is not None

    def save(self) -> dict[str, Any]:
        changes = {}
        for name, (setting, first) in self._watched.items():
            if (now := setting.read()) != first:
                changes[name] = setting.change(first, now)
        for variable in self._loaded if _ENVIRONMENT in changes else ():
            changes[_ENVIRONMENT].pop(variable, None)
        return {name: change for name, change in changes.items() if change not in ({}, [])}

    def restore(self, changes: dict[str, Any]) -> None:
        for name, change in changes.items():
            (SETTINGS | _GENERATORS)[name].write(change)
        for name in changes.get(_ENVIRONMENT, ()):
            self._loaded.pop(name, None)

    def any_unsaved(self) -> bool:
        """Whether it has loaded a variable into the environment, or set a function for a signal."""
        signals, first = self._watched["signal handler"]
        handlers = _differing(first, signals.read()).values()
        return not all(self._loaded.values()) or any(map(callable, handlers))


@cache
def _listeners() -> list[Callable[[bytes, FrameType | None], None]]:
    """Each is told who sets or deletes a variable of the environment."""
    listeners: list[Callable[[bytes, FrameType | None], None]] = []

    def noted(plain: Callable[..., None]) -> Callable[..., None]:
        def change(name: Any, *value: Any) -> None:
            plain(name, *value)
            for listener in listeners:
                listener(os.fsencode(name), sys._getframe())

        return change

    os.putenv, os.unsetenv = noted(os.putenv), noted(os.unsetenv)
    return listeners
