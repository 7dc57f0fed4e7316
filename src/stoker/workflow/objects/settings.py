"""The settings of a whole process: how each is read, and how it is set again in another."""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]  # `signal` makes an enum of each answer, slowly.
import csv
import decimal
import gc
import locale
import os
import random
import resource
import socket
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from contextvars import copy_context
from enum import Enum, auto
from functools import cache
from importlib import import_module
from types import FrameType, FunctionType
from typing import Any, NamedTuple

from stoker.errors import BadRequest
from stoker.workflow.objects.kinds import is_the_apps
from stoker.workflow.objects.secrets import (
    PLUMBING,
    Secrets,
    is_a_secret,
    is_a_secrets_name,
    is_ordinary,
)
from stoker.workflow.objects.setups import READS_A_FILE, all_names
from stoker.workflow.rules import current_rules

_LIMITS = {name: each for name, each in vars(resource).items() if name.startswith("RLIMIT_")}
_SIGNALS = range(1, 32)
_ENVIRONMENT = "environment"
_HOLD_NO_DATA = ("resource limit", "signal handler", "signal mask", "garbage collector")
"""These are also slow to read, or a shared worker changes them by itself."""
_last_mask = 0o022


_Listener = Callable[[bytes, str | None, FrameType | None], None]


class _Standing(Enum):
    """How a restore treats a variable of the environment."""

    SAVED = auto()
    LOADED_BY_INIT = auto()
    LEFT_OUT = auto()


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


def _described(_: str, folder: str) -> tuple[str, bool]:
    """With whether it is empty."""
    with suppress(OSError), os.scandir(folder) as entries:
        return folder, not any(entries)
    return folder, False


def _enter(described: tuple[str, bool]) -> None:
    folder, empty = described
    if not folder:  # It had been deleted.
        os.chdir(folder := tempfile.mkdtemp())
        return os.rmdir(folder)
    if not (empty or os.path.isdir(folder)) and current_rules() >= 3:
        raise BadRequest(
            f"the object's working directory, {folder}, is not on this machine. Files are not "
            "saved: give the class `snapshot` and `restore` methods"
        )
    os.makedirs(folder, exist_ok=True)
    os.chdir(folder)


def _differing(first: list[Any], now: list[Any]) -> dict[int, Any]:
    return {place: each for place, each in enumerate(now) if each != first[place]}


def _set_limits(limits: dict[str, tuple[int, int]]) -> None:
    for name, limit in limits.items():
        with suppress(ValueError, KeyError):  # This node's ceiling is lower, or it has none.
            resource.setrlimit(_LIMITS[name], limit)


def _dispositions(first: list[Any], now: list[Any]) -> dict[int, int]:
    """Ignoring a signal, or its default, can be saved. A function cannot."""
    return {_SIGNALS[n]: int(new) for n, new in _differing(first, now).items() if type(new) is int}


def _set_environment(changes: dict[bytes, bytes | None]) -> None:
    for name, value in changes.items():
        if value is None:
            os.environb.pop(name, None)
        else:
            os.environb[name] = value


def _set_zone(zone: bytes | None) -> None:
    """The variable may have changed since Python last read it."""
    now = os.environb.get(b"TZ")
    _set_environment({b"TZ": zone})
    time.tzset()
    _set_environment({b"TZ": now})


def _changed_entries(first: dict[Any, Any], now: dict[Any, Any]) -> dict[Any, Any]:
    return {name: now.get(name) for name in first | now if now.get(name) != first.get(name)}


def _changed_folders(first: list[str], now: list[str]) -> tuple[list[Any], list[str]]:
    """Those that were added or moved, each with its place, and those that were removed or moved."""
    kept = [each for each in now if each in first]
    moved = kept if kept != [each for each in first if each in now] else []
    added = [(at, str(each)) for at, each in enumerate(now) if each not in first or each in moved]
    return added, [str(each) for each in first if each not in now or each in moved]


def _change_folders(changes: tuple[list[Any], list[str]]) -> None:
    added, removed = changes
    sys.path[:] = [each for each in sys.path if each not in removed]
    for place, folder in [each for each in added if each[1] not in sys.path]:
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
    "working directory": Setting(_folder, _enter, _described),
    _ENVIRONMENT: Setting(
        lambda: vars(os.environ)["_data"].copy(), _set_environment, _changed_entries
    ),
    "resource limit": Setting(
        lambda: {name: resource.getrlimit(each) for name, each in _LIMITS.items()},
        _set_limits,
        _changed_entries,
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
    "module path": Setting(lambda: sys.path.copy(), _change_folders, _changed_folders),
    "time zone": Setting(
        lambda: (time.tzname, time.timezone), _set_zone, lambda *_: os.environb.get(b"TZ")
    ),
    "limit on CSV fields": Setting(csv.field_size_limit, csv.field_size_limit),
}
READERS = {name: setting.read for name, setting in SETTINGS.items()}
_GENERATORS = {
    "random": Setting(random.getstate, random.setstate),
    "numpy.random": Setting(
        _numpys_state, lambda state: import_module("numpy.random").set_state(state)
    ),
}
"""They count only if code gives them a seed. Otherwise nothing can tell one state from another."""


def _arithmetic(context: decimal.Context) -> Setting:
    names = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"

    def write(saved: list[Any]) -> None:
        for name, value in zip(names, saved, strict=False):
            setattr(context, name, value)
        context.traps.update({each: each.__name__ in saved[-1] for each in context.traps})

    def read() -> list[Any]:
        traps = sorted(each.__name__ for each, on in context.traps.items() if on)
        return [*(getattr(context, name) for name in names), traps]

    return Setting(read, write)


def _gives_a_seed(function: FunctionType) -> bool:
    names = all_names(function.__code__)
    if "seed" in names and ("random" in names or callable(function.__globals__.get("seed"))):
        return True
    return any("_seed" in n or "seed_" in n or n in ("setstate", "set_state") for n in names)


class ChangedSettings:
    """What one object has made of the settings of its own process, since this was made."""

    def __init__(self, package: str, secrets: Secrets, only_data: bool = False) -> None:
        """With `only_data` it watches those through which objects could pass data on."""
        self._package, self._secrets = package, secrets
        names = [name for name in SETTINGS if not (only_data and name in _HOLD_NO_DATA)]
        self._watched = {name: (SETTINGS[name], SETTINGS[name].read()) for name in names}
        for context in copy_context().values():  # One that a call makes ends with that call.
            if type(context) is decimal.Context:
                self._watched["decimal context"] = (each := _arithmetic(context)), each.read()
        self._zone: tuple[Any, Any] = None, None
        self.constructing = False
        self.has_a_spare = False
        """`__init__` has run again here, and a restore must leave what that has set."""
        self._needed_init: set[bytes] = set()
        """Variables for which format 2 ran `__init__` again. It knew a secret only by its name."""
        self._set_by_init: set[bytes] = set()
        """A restore that runs it again must remove those that a method has deleted."""
        self._loaded: set[bytes] = set()
        """Variables of the environment that are not saved."""
        self.loaded_by_init: dict[str, None] = {}
        self._earlier: dict[tuple[str, str], _Standing] = {}
        """By name and value, for each that was removed or replaced. One that is put back, as by
        `mock.patch.dict`, is what it was before. The C library keeps all these values too."""
        self._unknown: set[bytes] = set()
        """Secrets that a method has set, and that a new process would lack."""

    def watch_generators(self, functions: Iterable[FunctionType]) -> None:
        if "random" not in self._watched and any(map(_gives_a_seed, functions)):
            self._watched |= {name: (each, each.read()) for name, each in _GENERATORS.items()}

    def listen(self) -> None:
        """It takes the place of the last one that listened."""
        _listeners()[:] = [self._note]

    def _note(self, key: bytes, value: str | None, frame: FrameType | None) -> None:
        """What a library sets, as `load_dotenv` does, is the node's and may be secret."""
        name = os.fsdecode(key)
        frame = frame and frame.f_back
        while frame and frame.f_globals.get("__name__") in PLUMBING:
            frame = frame.f_back
        setter = frame.f_globals.get("__name__", "") if frame else ""
        reads_a_file = frame is not None and not READS_A_FILE.isdisjoint(frame.f_code.co_names)
        is_a_constant = frame is not None and value in frame.f_code.co_consts
        while frame and frame.f_code.co_name != "_find_and_load":
            frame = frame.f_back
        by_init, by_a_library = (
            self.constructing and not frame,
            not is_the_apps(setter, self._package),
        )
        was_unsaved = by_a_library or (reads_a_file and is_a_secrets_name(name))
        if not (by_init and was_unsaved):
            self._needed_init.discard(key)
        if by_init and current_rules() == 2:
            (self._set_by_init.discard if value is None else self._set_by_init.add)(key)
        was = self._remember(key)
        if name in self.loaded_by_init:
            if value == was and is_a_secret(name, was) and (by_init or by_a_library):
                return  # The same secret is loaded again.
            del self.loaded_by_init[name]
            self._secrets.note_unloaded(name)
        self._loaded.discard(key)
        self._unknown.discard(key)
        if value is None or setter.startswith("stoker."):
            return
        earlier = self._earlier.get((name, value))
        if by_a_library:
            if by_init:
                self._needed_init.add(key)
            elif earlier is _Standing.LOADED_BY_INIT:
                return self._count_as_loaded(name, value)
            elif earlier is _Standing.SAVED:
                return
            if is_ordinary(value) and not is_a_secrets_name(name):
                return
        elif is_a_constant or not is_a_secret(name, value) or self._secrets.is_known(value):
            return
        elif not (frame or (self.constructing and reads_a_file)):
            if earlier is _Standing.LOADED_BY_INIT and self._secrets.was_copied(name, value):
                return self._count_as_loaded(name, value)
            if current_rules() >= 3:
                return self._unknown.add(key)
            if not reads_a_file:
                return
        self._loaded.add(key)
        if by_init:
            self.loaded_by_init[name] = None
            if was_unsaved:
                self._needed_init.add(key)
        self._secrets.note_loaded(name, value, lasting=self.constructing or frame is not None)

    def _remember(self, key: bytes) -> str:
        """Note the standing of a variable that is about to change. Returns its value."""
        if (data := vars(os.environ)["_data"].get(key)) is None:
            return ""
        name, value = entry = os.fsdecode(key), os.fsdecode(data)
        if key in self._unknown:  # A library may yet load it, or have done so before.
            return value
        if name in self.loaded_by_init:
            self._earlier[entry] = _Standing.LOADED_BY_INIT
        else:
            self._earlier[entry] = _Standing.LEFT_OUT if key in self._loaded else _Standing.SAVED
        return value

    def stop_constructing(self) -> None:
        """A restore loads only what `__init__` left, and not a value that it replaced itself."""
        self.constructing = False
        self._earlier = {k: v for k, v in self._earlier.items() if v != _Standing.LOADED_BY_INIT}

    def load(self, variables: dict[bytes, bytes]) -> None:
        """Set again what `__init__` had loaded."""
        for key, value in variables.items():
            os.environb[key] = value
            self._count_as_loaded(os.fsdecode(key), os.fsdecode(value))

    def _count_as_loaded(self, name: str, value: str) -> None:
        self._loaded.add(os.fsencode(name))
        self.loaded_by_init[name] = None
        self._secrets.note_loaded(name, value, lasting=True)

    def is_the_nodes(self, name: str) -> bool:
        """Whether a variable has the value that it had before any of the object's code ran."""
        setting, first = self._watched[_ENVIRONMENT]
        return bool(setting.read().get(key := os.fsencode(name)) == first.get(key))

    def keep(self, name: str) -> None:
        """Save a variable after all."""
        self._loaded.discard(os.fsencode(name))
        del self.loaded_by_init[name]
        self._secrets.note_unloaded(name)

    def save(self, for_an_import: bool = False) -> dict[str, Any]:
        """An import is repeated with all that `__init__` set, since nothing would put that back."""
        if self._unknown:
            raise BadRequest(
                f"{os.fsdecode(min(self._unknown))} in the environment cannot be saved: it looks "
                "like a secret. Set it when the app is imported, or pass it to whatever needs it"
            )
        changes = {}
        for name, (setting, first) in self._watched.items():
            if (now := setting.read()) != first:
                changes[name] = setting.change(first, now)
                if name == "time zone":
                    self._zone = self._zone if self._zone[0] == now else (now, changes[name])
                    changes[name] = self._zone[1]
        for variable in self._loaded if _ENVIRONMENT in changes else ():
            changes[_ENVIRONMENT].pop(variable, None)
        deleted = self._set_by_init - vars(os.environ)["_data"].keys()
        for variable in () if for_an_import else deleted:
            changes.setdefault(_ENVIRONMENT, {})[variable] = None
        return {name: change for name, change in changes.items() if change != {}}

    def restore(self, changes: dict[str, Any]) -> None:
        """It also undoes what an import that was repeated has set, and a method then set back."""
        for name, change in () if self.has_a_spare else self.save().items():
            setting, first = self._watched[name]
            if name == _ENVIRONMENT:
                setting.write({key: first.get(key) for key in change})
            elif name not in ("signal handler", "time zone", *_GENERATORS):
                setting.write(setting.change(setting.read(), first))
        for name, change in changes.items():
            if name in _GENERATORS:
                self._watched.setdefault(name, (_GENERATORS[name], None))
            if name in self._watched:
                self._watched[name][0].write(change)
        if "time zone" in changes:
            self._zone = SETTINGS["time zone"].read(), changes["time zone"]

    def accept(self) -> None:
        self._watched = {name: (each, each.read()) for name, (each, _) in self._watched.items()}

    def changed(self) -> str:
        """The name of one that has."""
        for name, (setting, first) in self._watched.items():
            if (now := setting.read()) != first:
                if name == _ENVIRONMENT:
                    return f"{os.fsdecode(min(_changed_entries(first, now)))} in the environment"
                return f"the state of `{name}`" if name in _GENERATORS else f"the {name}"
        return ""

    def needed_init_in_format_2(self) -> bool:
        return bool(self._needed_init or self.handlers())

    def handlers(self) -> dict[int, Any]:
        """The functions that it has set for signals."""
        signals, first = self._watched["signal handler"]
        found = _differing(first, signals.read()).items()
        return {_SIGNALS[n]: handler for n, handler in found if callable(handler)}


@cache
def _listeners() -> list[_Listener]:
    """Each is told who sets or deletes a variable of the environment."""
    listeners: list[_Listener] = []

    def noted(plain: Callable[..., None]) -> Callable[..., None]:
        def change(name: Any, *value: Any) -> None:
            plain(name, *value)
            for listener in listeners:
                listener(os.fsencode(name), os.fsdecode(*value) if value else None, sys._getframe())

        return change

    os.putenv, os.unsetenv = noted(os.putenv), noted(os.unsetenv)
    return listeners
