"""Decides which changed variables a snapshot leaves out.

See journal/whole-snapshots.md and journal/state-outside-objects.md.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Collection, Mapping
from functools import cached_property
from typing import Any

from stoker.workflow.objects import setups
from stoker.workflow.objects.changes import Fingerprint
from stoker.workflow.objects.kinds import Kind, kind_of
from stoker.workflow.objects.loads import Loads
from stoker.workflow.objects.search import Search
from stoker.workflow.objects.secrets import is_a_secrets_name
from stoker.workflow.objects.variables import ABSENT, GLOBAL_BYTES_MAX, Scope

Variable = tuple[Scope, str]

TABLE_BYTES_LEAST = 64 << 10
"""Data of this size that is loaded on first use is loaded again, and not put in each snapshot."""


class Resources:
    """The variables that a new process fills again, since they hold no data of the object's."""

    def __init__(self, search: Search) -> None:
        self._search = search
        self._loads = Loads(self._has_run, self._note_loaded)
        self._loaded: dict[Variable, tuple[Any, Fingerprint]] = {}
        """What a block has made, as it was when the block ended."""
        self._state: Collection[str] = ()
        """The names of the object's attributes, and of the variables that it has changed."""
        self._saved: set[Variable] = set()
        """Those that a snapshot has held, here or in an earlier process."""
        self._left: dict[Variable, tuple[Any, Fingerprint | None]] = {}
        """Each is left out only while it has this value, with these contents."""
        self._guards: set[str] = set()
        """The flags of blocks that must run again in a new process, to fill what is left out."""
        self._made: set[str] = set()
        """What else those blocks make."""

        self.look_again()

    def look_again(self) -> None:
        """Call it when the search has found more."""
        self._loaders_of: dict[str, list[setups.Setup]] = {}
        self._unset: dict[str, list[Scope]] = {}
        for scope in self._search.scopes.values():
            for name, value in scope.first.items():
                if _is_unset(value) and not scope.library and name in self._search.names:
                    self._unset.setdefault(name, []).append(scope)
        for name in ("_setups", "_loaders", "_changes"):
            vars(self).pop(name, None)

    @cached_property
    def _setups(self) -> list[setups.Setup]:
        return setups.find(self._search.functions, self._unset)

    @cached_property
    def _loaders(self) -> list[setups.Setup]:
        return [setup for setup in self._setups if not setup.makes.isdisjoint(self._unset)]

    @cached_property
    def _changes(self) -> setups.Changes:
        return setups.changes(self._search.functions)

    def begin_call(self, method: str) -> None:
        if not self._loaders:
            return
        if method not in self._loaders_of:
            reached = setups.reached_from(method, self._search.functions)
            self._loaders_of[method] = [each for each in self._loaders if each.code in reached]
        self._loads.start(self._loaders_of[method])

    def end_call(self) -> None:
        self._loads.stop()

    def _has_run(self, setup: setups.Setup) -> bool:
        scopes = self._unset.get(setup.guard, ())
        return not all(_is_unset(scope.read().get(setup.guard)) for scope in scopes)

    def _note_loaded(self, setup: setups.Setup) -> None:
        package = self._search.package
        for name in setup.makes.intersection(self._unset):
            for scope in self._unset[name]:
                value = scope.read().get(name)
                if not _is_unset(value) and kind_of(value, package) is not Kind.RESOURCE:
                    self._loaded[scope, name] = value, Fingerprint(value, package, GLOBAL_BYTES_MAX)

    def restored(self, scope: Scope, name: str) -> None:
        self._saved.add((scope, name))

    def to_save(self, changed: dict[Variable, Any], attributes: Collection[str]) -> list[Variable]:
        others = (name for scope, name in changed if not scope.library and name not in self._unset)
        self._state = {*attributes, *others}
        data = [each for each, value in changed.items() if not self._is_left(*each, value)]
        for scope, name in data:
            if changed[scope, name] is True and self._is_setup_flag(scope, name, changed):
                self._guards.add(name)
        if self._guards or self._made:
            data = [each for each in data if not self._is_repeated(*each, changed[each])]
        self._saved.update(data)
        return data

    def _is_left(self, scope: Scope, name: str, value: Any) -> bool:
        if left := self._left.get((scope, name)):
            was, fingerprint = left
            if value is was and not (fingerprint and fingerprint.differs(value)):
                return True
            del self._left[scope, name]
            self._saved.add((scope, name))
        if (scope, name) in self._saved:
            return False
        if scope.library:
            if not self._is_the_apps_doing(scope, name, value):
                return True
            blocks = [setup for setup in self._setups if name in setup.makes]
            loaded = any(self._loads_configuration(setup, name) for setup in blocks)
            return loaded and self._leave(scope, name, value, None)
        return self.take(scope, name, value) or self._take_loaded(scope, name, value)

    def _is_the_apps_doing(self, scope: Scope, name: str, value: Any) -> bool:
        """A library may change its own variable to note that it is set up. That is not saved."""
        if scope.whole and not name.startswith("_"):
            return True
        in_place = value is scope.first.get(name, ABSENT)
        return name in (self._changes.edited if in_place else self._changes.assigned)

    def _is_setup_flag(self, scope: Scope, name: str, changed: Collection[Variable]) -> bool:
        """As in `if not ready: library.configure(); ready = True`. What the block did is in no
        snapshot, so a new process must do it again."""
        if name not in self._unset or (scope, name) in self._saved:
            return False
        others = {other for _, other in changed} - {name}
        blocks = [setup for setup in self._setups if setup.guard == name]
        return bool(blocks) and all(s.acts_outside and others.isdisjoint(s.names) for s in blocks)

    def _is_repeated(self, scope: Scope, name: str, value: Any) -> bool:
        """Whether it is the flag of a block that must run again, or was made there."""
        if name not in self._guards and (name not in self._made or (scope, name) in self._saved):
            return False
        self._left[scope, name] = value, scope.fingerprint(value, self._search.package)
        return True

    def take(self, scope: Scope, name: str, value: Any) -> bool:
        """Leave it out if resources are all that it has gained."""
        package = self._search.package
        if scope.library or kind_of(value, package) is Kind.RESOURCE:
            return self._leave(scope, name, value, None)
        if value is not scope.first.get(name, ABSENT):
            return self._holds_one(value) and self._leave(scope, name, value, None)
        gained = self._gained(value, scope.fingerprints[name])
        if not gained:
            return False
        return self._leave(scope, name, value, scope.fingerprint(value, package, gained))

    def _holds_one(self, value: Any) -> bool:
        return Fingerprint(value, self._search.package, GLOBAL_BYTES_MAX).holds_a_resource()

    def _gained(self, value: Any, first: Fingerprint) -> Collection[Any]:
        """What a container has been given since the import, if each of those holds a resource."""
        if type(value) is dict and (old := first.entries):
            new = {k: v for k, v in value.items() if v is not old.get(k) and self._holds_one(v)}
            rest = {k: old[k] if k in new else value[k] for k in value if k in old or k not in new}
            return () if first.differs(rest) else list(new.values())
        if not (first.empty and isinstance(value, Mapping | list | set | deque)):
            return ()
        items = list(value.values() if isinstance(value, Mapping) else value)
        return items if all(map(self._holds_one, items)) else ()

    def _take_loaded(self, scope: Scope, name: str, value: Any) -> bool:
        """A model, a large table or a secret that is loaded on first use counts as made by the
        import."""
        blocks = [setup for setup in self._loaders if name in setup.makes]
        if name not in self._unset or not blocks:
            return False
        was, fingerprint = self._loaded.pop((scope, name), (ABSENT, None))
        if fingerprint is None or was is not value:
            fingerprint = Fingerprint(value, self._search.package, GLOBAL_BYTES_MAX)
        elif fingerprint.differs(value):
            return False
        is_loaded = fingerprint.foreign or fingerprint.exceeds(TABLE_BYTES_LEAST)
        is_loaded = is_loaded or all(self._loads_configuration(setup, name) for setup in blocks)
        return is_loaded and self._leave(scope, name, value, fingerprint)

    def _loads_configuration(self, setup: setups.Setup, name: str) -> bool:
        """What it makes comes from outside alone, so a new process can get it in the same way."""
        others = setup.names.difference(setup.makes).intersection(self._unset)
        if setup.has_chance or others or not setup.names.isdisjoint(self._state):
            return False
        return setup.reads_configuration or is_a_secrets_name(name)

    def _leave(self, scope: Scope, name: str, value: Any, contents: Fingerprint | None) -> bool:
        self._left[scope, name] = value, contents
        blocks = [setup for setup in self._setups if name == setup.guard or name in setup.names]
        for setup in [setup for setup in blocks if setup.guard == name] or blocks:
            self._guards |= {setup.guard} - {name}
            self._made |= setup.makes
        return True


def _is_unset(value: Any) -> bool:
    return value is None or value is False or (type(value) in (str, dict, list, set) and not value)
