"""Constructs, saves and restores the objects of one stateful class.

An object in a process of its own also owns the class attributes and globals there, so its snapshot
has those that it changed. In a shared process each object gets a copy of the class attributes, and
a change to the originals is undone and refused. See journal/whole-snapshots.md.
"""

from __future__ import annotations

import copy
import inspect
from collections.abc import Callable
from functools import cache, partial
from itertools import filterfalse
from types import CoroutineType
from typing import Any

from stoker.errors import BadRequest
from stoker.limits import VALUE_BYTES_MAX
from stoker.workflow.encoding import snapshots
from stoker.workflow.encoding.plain import attributes
from stoker.workflow.encoding.values import Codec, assign, check_size
from stoker.workflow.objects import additions
from stoker.workflow.objects.changes import Fingerprint
from stoker.workflow.objects.kinds import (
    Kind,
    is_a_value,
    is_the_apps,
    kind_of,
)
from stoker.workflow.objects.outside import UNSET, Outside
from stoker.workflow.objects.search import Search
from stoker.workflow.objects.variables import ABSENT, Bindings, Scope

Arguments = Callable[[], dict[str, Any]]
"""Decodes the constructor's arguments afresh."""

_alone = False


def claim_process() -> None:
    """This process will serve one object and nothing else."""
    global _alone
    _alone = True


class Lifecycle:
    """Made before any of the class's code runs in this process, to see how things stood then."""

    def __init__(self, cls: type, alone: bool) -> None:
        self._cls, self._alone = cls, alone
        self._what = f"the snapshot of {cls.__name__}"
        self._saves_itself = hasattr(cls, "restore")
        self._has_slots = any("__slots__" in vars(base) for base in cls.__mro__)
        self._search = Search(cls, everywhere=alone and not self._saves_itself)
        self._scopes = self._search.scopes
        self._outside = Outside(self._search) if alone and not self._saves_itself else None
        self._initialised = additions.initialised(cls)
        self._caches = [
            member
            for base in cls.__mro__
            for member in vars(base).values()
            if hasattr(type(member), "cache_clear") and not self._saves_itself
        ]
        self._refusals = 0
        self._refused = ""
        self._originals: dict[tuple[Scope, str], Any] = {}
        """In a shared process: a copy of each of the class's variables that can change in place."""
        self._copied: dict[str, Fingerprint] = {}
        """The class attributes that each object there has its own copy of."""
        if not alone:
            self._keep_originals()
            self._bindings = Bindings(self._scopes.values())

    def _keep_originals(self) -> None:
        for scope in self._scopes.values():
            for name, fingerprint in scope.fingerprints.items():
                value = scope.first[name]
                if fingerprint.large:
                    continue
                try:
                    self._originals[scope, name] = _copy(value, fingerprint)
                except Exception:  # It is still watched, but a change cannot be undone.
                    continue
                visible = inspect.getattr_static(self._cls, name, None) is value
                is_method = callable(value) or hasattr(type(value), "__get__")
                can_be_copied = visible and not is_method and not self._may_connect(value)
                if can_be_copied and additions.can_hold(self._cls, name):
                    self._copied[name] = fingerprint

    def _may_connect(self, value: Any) -> bool:
        """A library's object that holds no resource yet may open one on first use."""
        cls = type(value)
        return not (is_a_value(cls) or is_the_apps(cls.__module__, self._search.package))

    def _blank(self) -> Any:
        instance: Any = object.__new__(self._cls)
        for name in self._copied:
            vars(instance)[name] = _copy(getattr(self._cls, name), self._copied[name])
        return instance

    def _construct(self, arguments: Arguments) -> Any:
        instance = self._blank()
        instance.__init__(**arguments())
        return instance

    async def open(self, state: bytes | None, arguments: Arguments) -> Any:
        """The object as of `state`, or a new one for None."""
        if state is not None and not self._saves_itself:
            return await self.run(self._restore, state, arguments)
        instance = await self.run(self._construct, arguments)
        if state is not None:
            await self.run(instance.restore, state)
        elif self._outside:
            self._outside.constructed()
        return instance

    async def snapshot(self, instance: Any) -> bytes:
        if not self._saves_itself:
            return self._save(instance)
        if not isinstance(state := await self.run(instance.snapshot), bytes):
            raise BadRequest(f"{self._what} must be bytes, not {type(state).__name__}")
        return check_size(state, self._what)

    async def run(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Run some of the class's code, plain or async.

        If a shared class changes meanwhile this is refused, since it may have seen another's data.
        """
        refusals, outside = self._refusals, self._outside
        if outside:
            outside.begin_call(getattr(function, "__name__", ""))
        try:
            value = function(*args, **kwargs)
            kind = type(value)
            if kind is CoroutineType or (kind is not self._cls and inspect.isawaitable(value)):
                value = await value
        except Exception:
            self._finish(refusals)
            raise
        finally:
            if outside:
                outside.end_call()
        self._finish(refusals)
        return value

    def _finish(self, refusals: int) -> None:
        for member in self._caches:
            member.cache_clear()  # Its answers cannot be saved, so none outlives its call.
        if self._undo_changes() != refusals:
            raise BadRequest(
                f"{self._refused} was changed, but other objects of {self._cls.__name__} share it "
                "in this process. Keep the value in an attribute of `self`"
            ) from None

    def _undo_changes(self) -> int:
        """Returns how many there have ever been. An object that is alone may make them."""
        if self._alone or self._bindings.intact():
            return self._refusals
        package = self._search.package
        for scope in self._scopes.values():
            for name, value in scope.changed().items():
                if kind_of(value, package) is Kind.RESOURCE:
                    scope.first[name] = value
                    scope.fingerprints.pop(name, None)
                    continue
                self._refusals += 1
                self._refused = scope.title(name)
                if (scope, name) in self._originals:
                    first = _copy(self._originals[scope, name], scope.fingerprints[name])
                    scope.first[name], scope.fingerprints[name] = (
                        first,
                        scope.fingerprint(first, package),
                    )
                scope.write(name, scope.first.get(name, ABSENT))
        self._bindings = Bindings(self._scopes.values())
        return self._refusals

    # Saving

    def _save(self, instance: Any) -> bytes:
        """Afterwards `instance` is as it would be restored. An enum in a `str` field is text."""
        if type(instance) is not self._cls:
            raise BadRequest(f"a {self._cls.__name__} cannot be saved: it has changed its class")
        live = attributes(instance) if self._has_slots else vars(instance).copy()
        unset = [*filterfalse(live.__contains__, self._initialised)]
        idle: dict[str, Any] = {}
        for name, fingerprint in self._copied.items():
            if name in live and not fingerprint.differs(live[name]):
                idle[name] = live.pop(name)
        outside = self._outside
        if outside:
            outside.add_to(live, idle, unset)
        if self._initialised or unset:
            live[UNSET] = " ".join(unset)
        while True:
            try:
                data, exact = snapshots.encode(live, self._codec, idle)
                break
            except snapshots.Unsavable as error:
                if error.name in idle:
                    del idle[error.name]
                    continue
                scope, name = self._variable(error.name)
                value = live.get(error.name)
                if not (scope and outside and outside.resources.take(scope, name, value)):
                    raise self._refusal(error) from None
                return self._save(instance)
        if len(data) > VALUE_BYTES_MAX:
            sizes = {k: len(snapshots.encode({k: v}, self._codec, {})[0]) for k, v in live.items()}
            largest = self._title(max(sizes, key=sizes.__getitem__))
            check_size(data, f"{self._what}, whose largest part is {largest},")
        if not exact:
            self._fill(instance, snapshots.decode(data, self._codec))
        return outside.secrets.hide(data) if outside else data

    def _variable(self, key: str) -> tuple[Scope | None, str]:
        """The scope is None for an attribute, and for a variable that is no longer used."""
        scope, _, name = key.rpartition(".")
        return (self._scopes.get(scope), name) if ":" in key else (None, key)

    def _codec(self, key: str) -> Codec | None:
        scope, name = self._variable(key)
        if scope is None:
            return snapshots.annotated(self._cls, key)
        return None if scope.owner is None else snapshots.annotated(scope.owner, name)

    def _title(self, key: str) -> str:
        scope, name = self._variable(key)
        return f"{self._cls.__name__}.{name}" if scope is None else scope.title(name)

    def _refusal(self, error: snapshots.Unsavable) -> BadRequest:
        return BadRequest(
            f"{self._title(error.name)} cannot be saved: {error.cause}. Declare that exact type, "
            "in the class body, beside the global or as a field of the record that holds it, or "
            "give the class `snapshot` and `restore` methods. If it is only a cache, get it from "
            "a module's function that has `functools.cache`"
        )

    # Restoring

    def _restore(self, data: bytes, arguments: Arguments) -> Any:
        if self._outside:
            data = self._outside.prepare(data, partial(self._construct, arguments))
        values = snapshots.decode(data, self._codec)
        added = {name for name in self._initialised if name not in values}
        if added:
            # A snapshot from before 0.4 does not say what had been deleted.
            added -= (
                set(values[UNSET].split()) if UNSET in values else additions.deletable(self._cls)
            )
        if added:
            values |= self._added_values(data, added, values, arguments)
        instance = self._blank()
        self._fill(instance, values)
        return instance

    def _added_values(
        self, data: bytes, added: set[str], values: dict[str, Any], arguments: Arguments
    ) -> dict[str, Any]:
        """They are made on a spare copy, so that `__init__` cannot touch the saved state."""
        spare = self._blank()
        self._fill(spare, snapshots.decode(data, self._codec))
        if not additions.run_new_statements(spare, added, arguments):
            spare = self._construct(arguments)
        made = attributes(spare)
        real = {
            id(value): values[name]
            for name, value in made.items()
            if name in values and type(value).__hash__ is None
        }
        return {name: real.get(id(value), value) for name, value in made.items() if name in added}

    def _fill(self, instance: Any, values: dict[str, Any]) -> None:
        gone = dict.fromkeys((key for key in values.get(UNSET, "").split() if ":" in key), ABSENT)
        for key, value in (values | gone).items():
            scope, name = self._variable(key)
            if scope is not None and self._outside:
                self._outside.restore(scope, name, value)
            elif key != UNSET and value is not ABSENT and self._is_attribute(key, scope):
                assign(instance, name, value)

    def _is_attribute(self, key: str, scope: Scope | None) -> bool:
        """A class attribute that was saved in a process of its own becomes the object's."""
        if scope is None:
            return ":" not in key and additions.can_hold(self._cls, key)
        return scope.owner is not None and additions.can_hold(self._cls, key.rpartition(".")[2])


def _copy(value: Any, fingerprint: Fingerprint) -> Any:
    return copy.deepcopy(value, {id(thing): thing for thing in fingerprint.things})


@cache
def lifecycle_of(cls: type) -> Lifecycle:
    return Lifecycle(cls, _alone)
