"""What an object with a process of its own has changed there, outside itself.

See journal/state-outside-objects.md.
"""

from __future__ import annotations

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from importlib import import_module
from random import Random
from typing import Any

from stoker.workflow.encoding import snapshots
from stoker.workflow.objects import imports
from stoker.workflow.objects.kinds import is_the_apps
from stoker.workflow.objects.resources import Resources, Variable
from stoker.workflow.objects.search import Search
from stoker.workflow.objects.secrets import Secrets, is_a_secrets_name
from stoker.workflow.objects.settings import ChangedSettings
from stoker.workflow.objects.variables import ABSENT, Scope

UNSET = "~unset-1"
"""In a snapshot: what `__init__` or the import can set, but did not or was since deleted."""
# More keys of a snapshot. Like those of variables, each has a colon.
_SETTINGS = ":settings-1"
_IMPORTS = ":imports-1"
"""The app's modules that methods were the first to import."""
_INIT = ":init-1"
"""`__init__` set something up in its process that no snapshot holds."""
_DICE = "~random-1"
"""In a variable's value: the state of a random generator that the import made."""

log = logging.getLogger(__name__)


class Outside:
    def __init__(self, search: Search) -> None:
        self._search = search
        self.resources = Resources(search)
        self.secrets = Secrets()
        self._settings = ChangedSettings(search.package)
        self._settings.watch_generators(search.names)
        self._imported: dict[str, None] = {}
        self._method = ""
        self._needs_init = False
        self._warned: set[str] = set()

    def begin_call(self, method: str) -> None:
        self._method = method
        imports.watch(self._importing)
        self._settings.listen()
        self.resources.begin_call(self._method)

    def end_call(self) -> None:
        imports.watch(None)
        self.resources.end_call()

    @contextmanager
    def _importing(self, module: str) -> Iterator[None]:
        """What an import does to the variables is not saved: a restore repeats the import."""
        search = self._search
        own = is_the_apps(module, search.package)
        before = [(scope, scope.changed()) for scope in search.scopes.values()] if own else []
        yield
        for scope, changed in before:
            for name, value in scope.changed().items():
                if name not in changed:
                    search.accept(scope, name, value)
        if own:
            self._imported[module] = None
        search.go_on()
        self.resources.look_again()
        self.resources.begin_call(self._method)
        self._settings.watch_generators(search.names)

    def constructed(self) -> None:
        self._needs_init = self._settings.any_unsaved()

    def add_to(self, live: dict[str, Any], idle: dict[str, Any], unset: list[str]) -> None:
        """`idle` gets the variables that are unchanged, and `unset` those that were deleted."""
        values: dict[Variable, Any] = {}
        for key, scope in list(self._search.scopes.items()):
            changed = scope.changed()
            for name, fingerprint in scope.fingerprints.items():
                mutable = type(scope.first[name]).__hash__ is None
                if mutable and name not in changed and not fingerprint.large:
                    idle[f"{key}.{name}"] = scope.first[name]
            for name, value in changed.items():
                if _is_dice(scope, name) and value is scope.first[name]:
                    live[f"{key}.{name}"] = {_DICE: _state_of(value)}
                elif value is not ABSENT or scope.library:
                    values[scope, name] = value
                else:
                    unset.append(f"{key}.{name}")
        for scope, name in self.resources.to_save(values, live) if values else ():
            if values[scope, name] is ABSENT:
                unset.append(f"{scope.key}.{name}")
            else:
                live[f"{scope.key}.{name}"] = values[scope, name]
                self._warn_of_a_secret(scope.title(name), values[scope, name])
        if settings := self._settings.save():
            live[_SETTINGS] = settings
        if self._imported:
            live[_IMPORTS] = " ".join(self._imported)
        if self._needs_init:
            live[_INIT] = True

    def _warn_of_a_secret(self, title: str, value: Any) -> None:
        if type(value) is str and title not in self._warned and is_a_secrets_name(title):
            self._warned.add(title)
            if value and not self.secrets.is_hidden(value):
                log.warning(
                    "%s is saved in the ledger, unencrypted. If it is a secret, get it from a "
                    "module's function that has `functools.cache`",
                    title,
                )

    def prepare(self, data: bytes, construct: Callable[[], object]) -> bytes:
        """Bring back the settings and the modules of a snapshot, so that each of its variables has
        a place. Returns it with its secrets."""
        data = self.secrets.reveal(data)
        saved = snapshots.untyped(data, (UNSET, _SETTINGS, _IMPORTS))
        self._needs_init = _INIT in saved
        if self._needs_init:
            construct()
        self._settings.restore(saved.get(_SETTINGS, {}))
        names = [*saved, *saved.get(UNSET, "").split()]
        modules = [key.partition(":")[0] for key in names if ":" in key]
        for module in filter(None, [*saved.get(_IMPORTS, "").split(), *modules]):
            with suppress(ModuleNotFoundError):  # A deploy has removed it.
                import_module(module)
        return data

    def restore(self, scope: Scope, name: str, value: Any) -> None:
        self.resources.restored(scope, name)
        if _is_dice(scope, name) and type(value) is dict and _DICE in value:
            _set_state(scope.first[name], value[_DICE])
        else:
            scope.write(name, value)


def _is_dice(scope: Scope, name: str) -> bool:
    first = scope.first.get(name)
    return not scope.of_class and (type(first) is Random or hasattr(type(first), "bit_generator"))


def _state_of(dice: Any) -> Any:
    return dice.getstate() if type(dice) is Random else dice.bit_generator.state


def _set_state(dice: Any, state: Any) -> None:
    if type(dice) is Random:
        dice.setstate(state)
    else:
        dice.bit_generator.state = state
