"""Constructs, calls, saves and restores the objects of one stateful class.

An object's state is `self`, and it is rebuilt from its last snapshot for each call. A class with
`snapshot` and `restore` saves itself instead, and lives on unchecked. See docs/objects.md.
"""

from __future__ import annotations

import inspect
import os
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import cache, partial
from importlib import import_module
from types import CoroutineType
from typing import Any

from stoker.errors import BadRequest
from stoker.workflow.calls import Parked
from stoker.workflow.objects import constructors, leftovers, older, snapshots
from stoker.workflow.objects.commons import Commons
from stoker.workflow.objects.constructors import UNRECORDED
from stoker.workflow.objects.format2 import reader as format2
from stoker.workflow.objects.graph import fitting, stored
from stoker.workflow.objects.graph.layouts import ABSENT
from stoker.workflow.objects.graph.names import digest_of_classes
from stoker.workflow.objects.graph.stored import OWN_BYTES, OWN_DATA
from stoker.workflow.objects.graph.unknown import UnknownParts
from stoker.workflow.objects.graph.writer import TEMPORARY, Unsavable
from stoker.workflow.objects.guard import AppGuard
from stoker.workflow.objects.imported import Imported
from stoker.workflow.objects.leftovers import Programs
from stoker.workflow.objects.older import Older
from stoker.workflow.objects.resources import Resources
from stoker.workflow.objects.settings import ProcessSettings
from stoker.workflow.rules import EXACT_RULES, current_rules, refuse

Adopt = Callable[[Any, dict[str, Any]], object]
Arguments = Callable[[], dict[str, Any]]
"""Decodes the constructor's arguments."""
OffLoop = Callable[..., Awaitable[Any]]
"""Calls a plain function with the event loop stopped."""

UNMARKED = "<unmarked snapshot>"
"""For `adopt`: bytes of format 1, which either Stoker or the class's own `snapshot` wrote."""

_GUARD: ContextVar[AppGuard | None] = ContextVar("stoker.guard", default=None)
guard_with = _GUARD.set
"""Outside a worker, calls are checked only in a task that has called this."""
_guards: dict[Imported, AppGuard] = {}
_programs: Programs | None = None
_off_loop: OffLoop | None = None


def run_plain_code_with(off_loop: OffLoop) -> None:
    """This process is a worker."""
    global _off_loop
    _off_loop = off_loop


def claim_process(programs: Programs = tuple) -> None:
    """This process will serve one object and nothing else."""
    global _programs
    _programs = programs


def advice() -> list[str]:
    """What this process's calls did that will not last, for the node to log once."""
    return [line for guard in _guards.values() for line in guard.advice()]


def public_methods(cls: type) -> dict[str, Any]:
    names = (name for name in dir(cls) if name[:1] != "_" and name not in ("snapshot", "restore"))
    found = {name: inspect.getattr_static(cls, name) for name in names}
    return {name: each for name, each in found.items() if inspect.isfunction(each)}


@dataclass(slots=True)
class LiveObject:
    """One object in a process. Between calls only its snapshot is kept, unless it saves itself."""

    instance: Any = ABSENT
    state: bytes = b""
    digests: Mapping[str, int] = field(default_factory=dict)
    """The digests of the constructors that made it and its parts."""
    temporary: list[Any] = field(default_factory=list)
    """The temporary files that this call has made."""
    resources: Resources = field(default_factory=Resources)
    opened_at: float = field(default_factory=time.time)
    unknown: UnknownParts = field(default_factory=UnknownParts)


class Lifecycle:
    def __init__(self, cls: type, adopt: Adopt | None = None) -> None:
        self._cls, self._adopt = cls, adopt
        self._saves_itself = hasattr(cls, "restore")
        self.imported = _imported(cls.__module__)
        self.imported.add(cls)
        self._caches = [] if self._saves_itself else _caches_of(cls)
        kinds = set(map(inspect.iscoroutinefunction, public_methods(cls).values()))
        self._has_plain_methods, self._has_async_methods = False in kinds, True in kinds

    def prepare(self) -> None:
        """Fill the caches that each call's new process would otherwise fill for itself."""
        for each, _ in self.imported.made.values():
            if issubclass(type(each), type) and self.imported.is_the_apps(each.__module__):
                constructors.digest_of(each)
        digest_of_classes(self.imported)

    async def open(
        self, state: bytes | None, arguments: Arguments, has_files: bool = False
    ) -> LiveObject:
        """The object as of `state`, or a new one for None. If it `has_files`, they hold what its
        `__init__` did, so that must not run again."""
        guard, unknown = self._guard(), UnknownParts()
        if state is None:
            held = await self._construct(arguments)
        elif isinstance(found := self._read(state, unknown), LiveObject):
            return found
        elif isinstance(found, Older):
            held = await self._take_over(found, arguments, unknown)
        else:
            held = (
                LiveObject(object.__new__(self._cls))
                if has_files
                else await self._construct(arguments)
            )
            held.unknown = unknown
            await self._run(held, self._hook(held.instance.restore), found)
        if guard:
            guard.check(self._cls, held.instance)
        return held

    async def call(
        self, held: LiveObject, method: Callable[..., Any], given: dict[str, Any]
    ) -> Any:
        self.load(held)
        return await self._run(held, method, held.instance, **given)

    def load(self, held: LiveObject) -> None:
        if held.instance is ABSENT:
            held.unknown = UnknownParts()
            found = self._read(held.state, held.unknown)
            held.instance, held.digests = found.instance, found.digests

    async def snapshot(self, held: LiveObject) -> bytes:
        cls, instance = self._cls, held.instance
        try:
            if self._saves_itself:
                value = await self._run(held, self._hook(instance.snapshot))
                return snapshots.save_own(value, cls, self.imported, held.unknown)
            if guard := self._guard():
                guard.check(cls, instance)
            if type(instance) is not cls:
                raise Unsavable(cls.__name__, "it has changed its class")
            temporary = leftovers.temporary_files(held.temporary)
            state = snapshots.save(
                instance,
                self.imported,
                held.digests,
                temporary,
                held.resources,
                unknown=held.unknown,
            )
            is_exact = current_rules() >= EXACT_RULES
            if is_exact and leftovers.names_a_new_mktemp(
                state, held.state, held.opened_at, held.temporary
            ):
                raise Unsavable(cls.__name__, TEMPORARY)
            held.state = state
        except Unsavable as error:
            refusal = BadRequest(str(error))
        else:
            held.instance, held.temporary = ABSENT, []
            held.resources.clear()
            return held.state
        refuse(refusal)

    def why_parked(self, state: bytes) -> str:
        """Say why a call could park on a snapshot. It runs no constructor, method or `adopt`."""
        unknown = UnknownParts()
        try:
            if isinstance(found := self._read(state, unknown), Older):
                if self._adopt:
                    return ""
                self._convert(found, unknown)
            unknown.park_if_in_reach()
        except Exception as error:
            return str(error) or repr(error)
        return ""

    # Running the class's code

    def _guard(self) -> AppGuard | None:
        if self._saves_itself:
            return None
        if not (_programs or _off_loop):
            return _GUARD.get()
        if (imported := self.imported) not in _guards:
            guard = (
                AppGuard(imported, ProcessSettings(), _programs) if _programs else Commons(imported)
            )
            _guards[imported] = guard
        return _guards[imported]

    async def _run(self, held: LiveObject, function: Any, /, *args: Any, **kwargs: Any) -> Any:
        call: Awaitable[Any] = self._call(function, args, kwargs)
        if not self._saves_itself:
            held.resources.collect(self.imported.package, self.imported.named)
        if guard := self._guard():
            leftovers.note_temporary_files(held.temporary)
            call = guard.watch(call)
        try:
            value = await call
        except Exception as error:
            held.unknown.park_if_used()
            constructors.park_if_added(error, held.digests, self.imported.package)
            raise
        finally:
            for member in self._caches:
                member.cache_clear()  # Or a shared worker would keep every call's `self`.
        held.unknown.park_if_used()
        return value

    async def _call(self, function: Any, args: Any, kwargs: Any) -> Any:
        value = function(*args, **kwargs)
        kind = type(value)
        if kind is CoroutineType or (kind is not self._cls and inspect.isawaitable(value)):
            return await value
        return value

    def _plain(self, wanted: bool, function: Callable[..., Any]) -> Callable[..., Any]:
        """Before rules 3 the loop ran meanwhile, and a live object's `restore` may count on it."""
        if wanted and _off_loop and _programs and current_rules() >= 3:
            return partial(_off_loop, function)
        return function

    def _hook(self, method: Callable[..., Any]) -> Callable[..., Any]:
        is_plain = not inspect.iscoroutinefunction(method)
        return self._plain(is_plain and self._has_plain_methods, method)

    async def _construct(self, arguments: Arguments) -> LiveObject:
        def make(cls: Any) -> Any:
            given = arguments()
            instance = cls.__new__(cls, **given)
            instance.__init__(**given)
            return instance

        # Code that is written for async methods may need the loop in its `__init__`.
        held, function = LiveObject(), self._plain(not self._has_async_methods, make)
        held.instance = await self._run(held, function, self._cls)
        return held

    # Reading snapshots

    def _read(self, state: bytes, unknown: UnknownParts) -> Any:
        """A `LiveObject`, an `Older`, or else what to give to the class's `restore`. If this code
        cannot read the snapshot, the session parks until code that can is deployed."""
        try:
            found = self._decode(state, unknown)
            if not (isinstance(found, Older) or unknown.is_tripwired):
                unknown.park_if_in_reach()
            return found
        except (Parked, MemoryError):
            raise
        except Exception as error:
            why = error if isinstance(error, BadRequest) else repr(error)
            raise Parked(f"a saved {self._cls.__name__} cannot be loaded: {why}") from error

    def _decode(self, state: bytes, unknown: UnknownParts) -> Any:
        cls, snapshot = self._cls, stored.decode(state)
        if snapshot and snapshot.construction:
            return older.from_format_3(snapshot, cls, self.imported, unknown)
        if snapshot and OWN_DATA not in snapshot.state.values:
            instance = snapshots.load(snapshot, cls, self.imported, unknown)
            return LiveObject(instance, state, snapshot.constructors, unknown=unknown)
        if old := format2.parse(state):
            if old.is_marked or not self._saves_itself:
                return older.from_format_2(old, cls)
            # A class's own bytes had no mark before format 3, and neither had most of format 1.
            if current_rules() == 1 and old.table.keys() & constructors.constructor_names(cls):
                return Older(ABSENT, format2.read(old, cls)[0] | {UNMARKED: state}, ())
        if not self._saves_itself:
            raise BadRequest(
                f"the snapshot of {cls.__name__} was made by its own `snapshot`, so it still "
                "needs `restore`"
            )
        if snapshot:
            return snapshots.load(snapshot, cls, self.imported, unknown)
        return state.removeprefix(OWN_BYTES)

    async def _take_over(
        self, found: Older, arguments: Arguments, unknown: UnknownParts
    ) -> LiveObject:
        name = self._cls.__name__
        if self._adopt:
            for secret in set(found.secrets).difference(os.environ):
                raise Parked(f"a saved {name} needs {secret} in its node's environment")
            is_unmarked = found.instance is ABSENT
            held = await self._construct(arguments) if is_unmarked else LiveObject(found.instance)
            try:
                await self._run(held, self._hook(self._adopt), held.instance, found.outside)
            except Exception as error:
                raise Parked(f"the `adopt` of {name} raised {error!r}") from error
            return self._convert(Older(held.instance, {}, ()), unknown, held.resources)
        held = self._convert(found, unknown)
        for module in found.imports:  # The object may count on what these did, so it is checked.
            with suppress(ModuleNotFoundError):
                await self._run(held, import_module, module)
        return held

    def _convert(
        self, found: Older, unknown: UnknownParts, resources: Resources | None = None
    ) -> LiveObject:
        saved = f"a {self._cls.__name__} that an earlier release saved"
        fix = "`@app.stateful(adopt=...)`"
        if found.outside:
            raise Parked(
                f"{saved} has state outside `self`: {', '.join(found.outside)}. Move that to "
                f"`self` with {fix}"
            )
        if found.copied:
            raise Parked(
                f"{saved} holds `{found.copied[0]}`, which the import made, and can now keep only "
                f"a copy of it. Keep its key instead, or accept the copy, with {fix}"
            )
        if self._saves_itself:
            return LiveObject(found.instance, b"", UNRECORDED, unknown=unknown)
        fitting.add_defaults(found.instance, constructors.deletable(self._cls))
        try:
            state = snapshots.save(
                found.instance,
                self.imported,
                UNRECORDED,
                (),
                resources,
                copies=True,
                unknown=unknown,
            )
        except Unsavable as error:
            raise Parked(f"{saved} must be fixed with {fix}, since {error}") from None
        return LiveObject(ABSENT, state)


def _caches_of(cls: type) -> list[Any]:
    members = [member for base in cls.__mro__ for member in vars(base).values()]
    members += [member.fget for member in members if isinstance(member, property)]
    return [member for member in members if hasattr(type(member), "cache_clear")]


_imported = cache(Imported)
lifecycle_of: Callable[[type, Adopt | None], Lifecycle] = cache(Lifecycle)


def forget_classes() -> None:
    """A test may have patched them, or their modules."""
    for each in _imported, lifecycle_of:
        each.cache_clear()  # type: ignore[union-attr]
