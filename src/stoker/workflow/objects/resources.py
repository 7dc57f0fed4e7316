"""Decides which changes outside an object its snapshot leaves out, since they are the process's.

Those are resources, what a block loads on first use, and the flags of such blocks. All else is
saved or refused. See journal/one-graph.md.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Collection, Mapping
from contextvars import ContextVar
from functools import cached_property, partial
from math import inf
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from stoker.limits import MIB
from stoker.workflow.objects import databases, effects, scopes, setups, stamps
from stoker.workflow.objects.bypass import Bypass
from stoker.workflow.objects.changes import Fingerprint
from stoker.workflow.objects.databases import Database
from stoker.workflow.objects.differences import (
    INSIDE,
    Change,
    changes_in,
    gains_only_resources,
    is_a_setting_of_the_apps,
)
from stoker.workflow.objects.format2.search import Search
from stoker.workflow.objects.graph import paths
from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS
from stoker.workflow.objects.graph.writer import Unsavable, can_be_saved
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.insides import Insides
from stoker.workflow.objects.kinds import QUEUES, is_a_connection_or_file, is_a_model, is_a_resource
from stoker.workflow.objects.loads import Loads
from stoker.workflow.objects.logins import Logins
from stoker.workflow.objects.places import Headers, Module, Place, plain_name
from stoker.workflow.objects.secrets import (
    Secrets,
    is_a_secret,
    is_a_secrets_name,
    is_prose,
    texts_in,
)
from stoker.workflow.objects.setups import Setup
from stoker.workflow.objects.source import definitions
from stoker.workflow.rules import current_rules

TABLE_BYTES_LEAST = 64 << 10
"""Data of this size that is loaded on first use is loaded again, and not put in each snapshot."""


class _Load(NamedTuple):
    """What a block has made, as it was when the block ended."""

    value: Any
    fingerprint: Fingerprint
    setup: Setup
    parts: set[int]
    """The ids of those that can change, by which one that the object holds is known."""


class Resources:
    def __init__(
        self, image: Image, secrets: Secrets, in_a_method: Callable[[], bool] = lambda: False
    ) -> None:
        self._image, self._secrets, self._in_a_method = image, secrets, in_a_method
        self._loads = Loads(self._has_run, self._began, self._ended, self._ended_again)
        self._loaded: dict[tuple[Place, Any], _Load] = {}
        self._left: dict[tuple[Place, Any], tuple[Any, Callable[[], bool]]] = {}
        """Each is left out while it has this value, and that has not changed inside."""
        self.insides = Insides(image, self._expect_more)
        self._logins = Logins(image, secrets)
        self._changes: list[Change] = []
        self._attributes: Mapping[str, Any] = {}
        """These two are the object's, while `to_save` runs."""
        self._before: dict[Setup, dict[tuple[Place, Any], Any]] = {}
        """What had changed already when each running block began."""
        self._given: dict[tuple[Place, Any], tuple[Setup, Any]] = {}
        """The headers and other plain settings that blocks have given to libraries."""
        self._followed: set[Setup] = set()
        """The blocks that were seen to end."""
        self._by_methods: set[Setup] = set()
        self._effects: dict[Setup, int] = {}
        self._by_blocks: dict[tuple[Place, Any], int] = {}
        self._opened: dict[tuple[Place, Any], int] = {}
        """The ids of the values that blocks have made, and of the resources that are checked."""
        self._acted: set[str] = set()
        """The flags of blocks that have acted outside the process."""
        self.tables: dict[str, int] = {}
        """The digest of each table that is left out, here or in an earlier process."""
        self.look_again()

    def look_again(self) -> None:
        """Call it when the image has grown."""
        self._unset: dict[str, list[tuple[Place, Any]]] = {}
        for place in self._image.watched:
            for key, value in () if place.library else place.variables.items():
                if _is_unset(value) and (name := plain_name(key)) in self._image.names:
                    self._unset.setdefault(name, []).append((place, key))
        vars(self).pop("_setups", None)
        vars(self).pop("_loose", None)
        vars(self).pop("_constants", None)
        self._bypasses: dict[tuple[Place, Any], str | None] = {}
        self._logins.look_again()

    @cached_property
    def _setups(self) -> list[Setup]:
        return setups.find(self._image.functions, self._unset)

    @cached_property
    def _loose(self) -> list[Setup]:
        known = {(each.code, each.guard, each.offsets.stop) for each in self._setups}
        found = setups.find_loose(self._image.functions, self._unset)
        return [each for each in found if (each.code, each.guard, each.offsets.stop) not in known]

    @property
    def loaded_names(self) -> set[str]:
        """Those that only a first-use block changes."""
        return set().union(*(each.makes for each in self._setups))

    @property
    def names_in_blocks(self) -> set[str]:
        """Those that a first-use block changes, whatever else does."""
        return set().union(*(each.stores for each in self._setups))

    @property
    def has_tables(self) -> bool:
        """Whether something that is left out has parts which a snapshot could hold."""
        return any(load.parts for key, load in self._loaded.items() if key in self._left)

    def begin_call(self) -> None:
        self._loads.start(self._setups + self._loose if current_rules() >= 3 else self._setups)
        self.insides.begin_call()
        self._logins.listen()

    def end_call(self) -> None:
        self._loads.stop()
        self._before.clear()
        self.insides.end_call()

    def _variables(self, setup: Setup, name: str) -> list[tuple[Place, Any]]:
        """Where several modules have one of that name, the block's own is meant."""
        found = self._unset.get(name, [])
        file = setup.code.co_filename
        return [each for each in found if each[0].variables.get("__file__") == file] or found

    def _has_run(self, setup: Setup) -> bool:
        variables = self._variables(setup, setup.guard)
        return not all(_is_unset(place.read().get(key)) for place, key in variables)

    def _began(self, setup: Setup) -> None:
        if setup not in self._before and setup.stores - {setup.guard}:
            places = [p for p in self._image.watched if p.library or p.step in setup.stores]
            self._before[setup] = {each[:2]: each.value for each in changes_in(self._image, places)}
        if setup.acts_outside and setup not in self._effects:
            guards = self._variables(setup, setup.guard)
            if any(place.variables[key] is False for place, key in guards):
                self._effects[setup] = effects.counted()[0]

    def _expect_more(self, resource: Any) -> None:
        if is_a_connection_or_file(resource):
            bases = type(resource).__mro__
            self._loads.expect(next(b for b in bases if not self._image.is_the_apps(b.__module__)))

    def _ended_again(self, setup: Setup) -> None:
        """It has replaced a resource, or put another beside those that are watched already."""
        variables = self._variables(setup, setup.guard)
        holders = (self._image.places.get(id(place.variables.get(key))) for place, key in variables)
        places = [*(place for place, _ in variables), *filter(None, holders)]
        for change in changes_in(self._image, places):
            if change.name == setup.guard:
                self.insides.watch(change, setup in self._loose and change.key is not INSIDE)

    def _ended(self, setup: Setup) -> None:
        if setup in self._effects and self._effects[setup] != effects.counted()[0]:
            self._acted.add(setup.guard)
        image, before = self._image, self._before.pop(setup, {})
        self._followed.add(setup)
        if self._in_a_method():
            self._by_methods.add(setup)
        if names := {setup.guard, *setup.stores}.intersection(self._unset):
            for change in changes_in(image):
                if change.name in names:
                    if setup not in self._loose:
                        self._by_blocks[change[:2]] = id(change.value)
                    self.insides.watch(change, afresh=setup in self._loose)
                elif change.name in setup.stores:
                    self._note_given(change, setup, before)
        for name in setup.makes:
            for place, key in self._variables(setup, name):
                value = place.read().get(key)
                if _is_unset(value) or is_a_resource(value, image.package):
                    continue
                same = value is place.variables[key] and image.places.get(id(value))
                is_mixed = (same, INSIDE) in before and (same, INSIDE) not in self._loaded
                if is_mixed and current_rules() >= 3:
                    continue  # Other code had put something there.
                parts = {id(each) for each in paths.changeable_parts(value)} - image.places.keys()
                load = _Load(value, Fingerprint(value, image.package, MIB), setup, parts)
                self._loaded[(same, INSIDE) if same else (place, key)] = load

    def _note_given(self, change: Change, setup: Setup, before: dict[Any, Any]) -> None:
        """The block may have set a library's variable, or put a login in a dict of the import's."""
        value, where = change.value, change[:2]
        if change.place.library and type(change.place) is not Database and type(value) in SCALARS:
            is_new = type(was := before.get(where, ABSENT)) is not type(value) or was != value
            if is_new or {change.key, value} <= setup.texts:  # A restore may have set it already.
                self._given[where] = setup, value
        elif where not in before and change.name in setup.makes and self._is_a_login(change, setup):
            differs = stamps.of_a_setting(self._image.package, value)
            self._left[where] = value, partial(self._is_lost, change, setup, differs)

    def _is_a_login(self, change: Change, setup: Setup) -> bool:
        """Whether the block has read a secret from a file into it, as it would in any process."""
        if change.is_saved or setup.reads_self or setup.has_chance or not setup.makes:
            return False
        reads_a_file = current_rules() >= 3 and setup.names & setups.READS_A_FILE
        return bool(reads_a_file and self._logins.gained(change))

    def _users(self, change: Change) -> tuple[list[FunctionType], list[FunctionType]]:
        """The functions that name a variable, and those that set it without looking at it."""
        name, place = change.name, change.place
        users = [f for f in self._image.functions if name in setups.all_names(f.__code__)]
        if type(place) is Module:
            space = vars(place.value)
            users = [f for f in users if f.__globals__ is space or name not in f.__globals__]
        return users, [f for f in users if setups.sets_without_looking(f, name)]

    def _lone_openers(self, change: Change) -> list[FunctionType]:
        """Those that may have opened its resource in a way that a new process would not. Where
        the import or a block makes one too, only an argument can have made it differently."""
        if self._by_blocks.get(change[:2]) == id(change.value):
            return []
        blocks = [each for each in self._setups if change.name in each.stores]
        openers = self._users(change)[1]
        if blocks or not _is_unset(change.place.variables.get(change.key, ABSENT)):
            openers = [f for f in openers if setups.has_arguments(f.__code__)]
        return [f for f in openers if not any(f.__name__ in each.names for each in blocks)]

    def _check_opened_again(self, change: Change) -> None:
        """Refuse a resource that one function opens without looking, and another counts on."""
        if self._opened.get(change[:2]) == id(change.value) or current_rules() < 3:
            return
        if change.key in change.place.variables and (openers := self._lone_openers(change)):
            for user in self._users(change)[0]:
                _insist_that_it_opens(user, openers, change)
        self._opened[change[:2]] = id(change.value)

    def _check_filled_again(self, change: Change) -> None:
        """Likewise for a connection or a file in a container, unless some code looks there and
        then changes it or opens one."""
        first = set(map(id, change.place.items))
        gained = (each for each in change.place.read_items() if id(each) not in first)
        if current_rules() < 3 or not any(map(is_a_connection_or_file, gained)):
            return
        if self._opened.get(change[:2]) == id(change.value):
            return
        name, place = change.name, change.place.parent
        users = self._users(Change(place, change.place.step, None))[0] if place else []
        openers = [each for each in users if setups.fills_without_looking(each, name)]
        others = [each for each in users if each not in openers]
        if openers and not any(setups.may_change(f, name) or _calls(f, openers) for f in others):
            for user in users:
                if user in openers or not self._only_serves(user, openers):
                    _insist_that_it_opens(user, openers, change)
        self._opened[change[:2]] = id(change.value)

    def _only_serves(self, user: FunctionType, openers: list[FunctionType]) -> bool:
        """Whether it cleans up, or is a helper of functions that all open the resource."""
        if not {"close", "aclose"}.isdisjoint(setups.all_names(user.__code__)):
            return True
        callers = [each for each in self._image.functions if _calls(each, [user])]
        is_a_helper = bool(callers) and "." not in user.__qualname__
        return is_a_helper and all(each in openers or _calls(each, openers) for each in callers)

    def opened_only_by(self, openers: list[FunctionType]) -> Change | None:
        """A variable that has been given a resource, and that other code uses but never sets."""
        image = self._image
        others = [each for each in image.functions if each not in openers]
        for change in changes_in(image):
            if change.key is INSIDE or change.place.library:
                continue
            if self._is_stranded(change):
                return change
            if gains_only_resources(image, change):
                users = [f for f in others if change.name in setups.all_names(f.__code__)]
                if users and not any(setups.stores(f, change.name) for f in users):
                    return change
        return None

    def _is_stranded(self, change: Change) -> bool:
        """Whether it cannot be saved, and methods use it although none leads to its block."""
        if change[:2] not in self._by_blocks or can_be_saved(self._image, change.value):
            return False
        guards = {each.guard for each in self._setups if change.name in (each.guard, *each.stores)}
        ways = [Bypass(self._image, self._setups, guard, change.value) for guard in guards]
        return bool(ways) and all(each.method() and not each.has_a_way_in() for each in ways)

    def to_save(
        self, changes: list[Change], attributes: Mapping[str, Any] = {}, held: Collection[int] = ()
    ) -> list[Change]:
        """`held` has the ids of the values that the snapshot holds. Raises `Unsavable`."""
        self._changes, self._attributes = changes, attributes
        try:
            return self._data_among(changes, held)
        finally:
            self._changes, self._attributes = [], {}  # A value must end when the app drops it.

    def _data_among(self, changes: list[Change], held: Collection[int]) -> list[Change]:
        others = (each.name for each in changes if not each.place.library)
        state = {*self._attributes, *(name for name in others if name not in self._unset)}
        data, left = [], set[str]()
        for change in changes:
            is_held = type(change.value) not in SCALARS and id(change.value) in held
            is_held = is_held or self._has_a_held_part(change, held)
            if self._is_left(change, state, is_held):
                left |= _as_code_names_it(change)
                change.place.changed.pop(change.key, None)
                change.place.refill &= change.key is not INSIDE
            else:
                data.append(change)
        blocks = self._repeated(left, data, changes) if self._setups else []
        self._check_given(blocks if current_rules() >= 3 else [])
        data = [change for change in data if not self._is_made_again(change, blocks, state)]
        for change in data:
            if key := self._logins.from_a_file(change):
                raise Unsavable(change.title, None, f"its {key!r} looks like a secret. {_LOG_IN}")
        return data

    def _has_a_held_part(self, change: Change, held: Collection[int]) -> bool:
        """A table is saved once a snapshot holds one of its rows, or the two would part."""
        load = self._loaded.get(change[:2])
        if load is None or change.is_saved or current_rules() < 3 or load.parts.isdisjoint(held):
            return False
        return can_be_saved(self._image, change.value)

    def _is_left(self, change: Change, state: set[str], is_held: bool) -> bool:
        image, value = self._image, change.value
        if type(change.place) is Database:
            if current_rules() < 3 or value is ABSENT:
                return True
            if change.key != databases.CONTENTS and change.key in databases.WHY:
                raise Unsavable(change.title, None, databases.WHY[change.key])
            return False
        if known := self._left.get(change[:2]):
            if value is known[0]:
                if not (is_held and can_be_saved(image, value)) and not known[1]():
                    return True
                self._loaded.pop(change[:2], None)
                self.tables.pop(change.title, None)
                del self._left[change[:2]]
                return current_rules() < 3 and self._was_left(change)
            del self._left[change[:2]]
        if change.place.library:
            return self._is_the_librarys(change, state)
        if gains_only_resources(image, change):
            self.insides.watch(change)
            if change.key is INSIDE:
                self._check_filled_again(change)
            else:
                self._check_opened_again(change)
            if change.key is not INSIDE and is_a_model(value, image.package):
                self._left[change[:2]] = value, stamps.of_a_model(image.package, value)
            return True
        if not (change.is_saved or is_held) and self._take_loaded(change, state):
            return True
        if isinstance(value, QUEUES) and change.name not in image.names:
            return True  # Only a library has it, as for a log that a thread writes.
        return current_rules() < 3 and self._was_left(change)

    def _was_left(self, change: Change) -> bool:
        """Earlier rules refused less. Their sessions go on without what cannot be saved."""
        image, value = self._image, change.value
        if change.is_saved and change[:2] not in self._loaded:
            return False
        if self._holds_a_resource(value) or is_a_model(value, image.package):
            return True
        fits: object
        if change.key is INSIDE:
            fits = change.place.layout and can_be_saved(image, change.place.read_items())
        else:
            fits = value is ABSENT or can_be_saved(image, value)
        if fits:
            return False
        return self._watched_before.isdisjoint(re.findall(r"\w+", change.title)[:1])

    @cached_property
    def _watched_before(self) -> set[str]:
        search = Search(self._image.cls, everywhere=True)
        return {*search.names, *(scope.label.partition(".")[0] for scope in search.scopes.values())}

    def _holds_a_resource(self, value: Any) -> bool:
        if type(value) in SCALARS or value is ABSENT:
            return False
        holds = Fingerprint(value, self._image.package, MIB).holds_a_resource()
        return holds and (id(value) in self._image.places or not can_be_saved(self._image, value))

    def _is_the_librarys(self, change: Change, state: set[str]) -> bool:
        place, value = change.place, change.value
        if type(place) is Headers:
            return False
        parts = paths.present_parts(value) if change.key is INSIDE else None
        if value is not ABSENT and not can_be_saved(self._image, parts or value):
            self._check_set_again(change, state)
            return True
        if change.key is INSIDE:
            return False
        blocks = [s for s in self._setups if change.name in s.makes and self._has_run(s)]
        blocks = [s for s in blocks if self._repeats(s, state) and self._is_a_secret(change, s)]
        return not change.is_saved and any(self._comes_back(change, each) for each in blocks)

    def _check_set_again(self, change: Change, state: set[str]) -> None:
        """Refuse a setting that cannot be saved, unless a block gives it in each process."""
        if current_rules() >= 3 and is_a_setting_of_the_apps(self._image, change):
            names = {change.name, change.name.lstrip("_")}
            blocks = (s for s in self._setups if names & s.makes and self._has_run(s))
            blocks = (s for s in blocks if s in self._by_methods or self._is_reached(change, s))
            if not any(self._repeats(setup, state) for setup in blocks):
                why = f"it holds a {type(change.value).__name__}. {_EACH_TIME}"
                raise Unsavable(change.title, None, why)

    def _repeats(self, setup: Setup, state: set[str]) -> bool:
        """Whether the block uses nothing that the object has changed."""
        loaded = self.loaded_names if current_rules() >= 3 else setup.makes
        others = setup.names.difference(loaded).intersection(self._unset)
        data = (each for name in others for each in self._variables(setup, name))
        is_data = any(key in place.changed for place, key in data)
        return not is_data and setup.names.difference(setup.stores).isdisjoint(state)

    def _load_of(self, change: Change, state: set[str]) -> _Load | None:
        """None unless it is as a block made it, from nothing of the object's."""
        load = self._loaded.get(change[:2])
        if load and load.value is change.value and self._repeats(load.setup, state):
            return None if load.fingerprint.differs(load.value) else load
        return None

    def is_loaded(self, change: Change) -> bool:
        """Whether it would be the same whichever object had run its block."""
        load = self._load_of(change, set())
        setup = load.setup if load else self._giver_of(change)
        return bool(setup and setup.makes and not (setup.has_chance or setup.reads_self))

    def _giver_of(self, change: Change) -> Setup | None:
        """The block that gave a setting the value that it still has."""
        setup, value = self._given.get(change[:2], (None, None))
        return setup if type(value) is type(change.value) and value == change.value else None

    def may_be_one_callers(self, change: Change) -> bool:
        """Whether a variable may have been made from what one object or one call had."""
        if change.key is INSIDE or change.place.library or type(change.value) is ModuleType:
            return False
        blocks = [each for each in self._setups if change.name in each.stores]
        if not blocks:
            setters = [f.__code__ for f in self._users(change)[0] if setups.stores(f, change.name)]
            return not setters or any(c.co_argcount or setups.has_arguments(c) for c in setters)
        if any(s.reads_arguments or s.reads_self or self._reads_context(s) for s in blocks):
            return True
        return bool(self._lone_openers(change))

    def _reads_context(self, setup: Setup) -> bool:
        """Whether its function, or one that it calls, names a `ContextVar` or the step."""
        names = setup.names.union(setups.all_names(setup.code))
        held = (p for p in self._image.places.values() if type(p.value) is ContextVar)
        steps = (step for p in held for _, step in ((p.parent, p.step), *p.aliases))
        return not names.isdisjoint(["step", *map(plain_name, steps)])

    def _take_loaded(self, change: Change, state: set[str]) -> bool:
        if (load := self._load_of(change, state)) is None:
            return False
        differs = partial(load.fingerprint.differs, load.value)
        if can_be_saved(self._image, load.value):
            if load.setup.has_chance:
                return False
            if not load.fingerprint.exceeds(TABLE_BYTES_LEAST):
                is_read = self._is_a_secret(change, load.setup)
                return is_read and self._leave_to_be_read(change, load.setup, differs)
            self._check(change)
        self._left[change[:2]] = load.value, differs
        return True

    def _leave_to_be_read(self, change: Change, setup: Setup, differs: Callable[[], bool]) -> bool:
        """It stays left out for as long as it is unchanged and would come back."""
        if is_left := self._comes_back(change, setup):
            self._left[change[:2]] = change.value, partial(self._is_lost, change, setup, differs)
        return is_left

    def _is_lost(self, change: Change, setup: Setup, differs: Callable[[], bool]) -> bool:
        return differs() or not self._comes_back(change, setup)

    def _comes_back(self, change: Change, setup: Setup) -> bool:
        """Whether what a block has read is read again, alike, before a method uses it. If not it
        must be saved, so a secret in it is refused."""
        if current_rules() < 3:
            return True
        method, inputs = self._bypass(change, setup), self._changed_inputs(change, setup)
        if (method or inputs) and not self._logins.are_in(change):
            # Saving a guard would keep its block from doing all else again.
            return not (inputs or change.place.library) and self._is_reached(change, setup)
        doubts = [f"`{method}` can use it without coming to the block that loads it"] * bool(method)
        doubts += (f"its block reads {e.title}, which changes" for e in inputs if self._moves(e))
        if doubts:
            why = f"it seems to hold a secret, and {doubts[0]}. {_LOG_IN}"
            raise Unsavable(change.title, None, why)
        return True

    def _is_reached(self, change: Change, setup: Setup) -> bool:
        """False if methods use it, and none of them leads to its block."""
        if not self._bypass(change, setup):
            return True
        return Bypass(self._image, self._setups, setup.guard, change.value).has_a_way_in()

    def _changed_inputs(self, change: Change, setup: Setup) -> list[Change]:
        """The object's changes to variables that the block names."""
        read = setup.names - {setup.guard}
        others = (e for e in self._changes if not e.place.library and e[:2] != change[:2])
        return [e for e in others if _variable_of(e) in read and not self._is_the_processes(e)]

    def _moves(self, change: Change) -> bool:
        """Whether any code visibly changes it, other than `__init__` and first-use blocks."""
        name, makers = _variable_of(change), definitions(self._image.cls, "__init__")
        if any(name in each.makes & each.stores for each in self._setups):
            return False
        return any(setups.may_change(f, name) for f in self._image.functions if f not in makers)

    def _is_the_processes(self, change: Change) -> bool:
        load = self._loaded.get(change[:2])
        if load and load.value is change.value and not load.fingerprint.differs(load.value):
            return True
        return type(change.place) is Database or gains_only_resources(self._image, change)

    def _bypass(self, change: Change, setup: Setup) -> str | None:
        """A setting is used with the client or the library that has it."""
        place, key, made = change
        if (place, key) not in self._bypasses:
            if place.library:
                made = (place.parent if type(place) is Headers and place.parent else place).value
            bypass = Bypass(self._image, self._setups, setup.guard, made, self._attributes)
            self._bypasses[place, key] = bypass.method()
        return self._bypasses[place, key]

    def _is_a_secret(self, change: Change, setup: Setup) -> bool:
        """Text from the environment or a file may be one, so a new process reads it again."""
        texts = [text for text in texts_in(change.value) if len(text) >= 8]
        if setup.has_chance or not texts:
            return False
        if setup.reads_configuration:
            return current_rules() < 3 or not _is_prose_from_a_file(change, setup)
        value = change.value
        if (
            type(value) is not str
            or value in setup.code.co_consts
            or not is_a_secret(change.name, value)
        ):
            return False
        if current_rules() < 3 or change.place.library:
            return True
        if not self._secrets.is_known(value):
            raise Unsavable(change.title, None, f"it looks like a secret. {_CACHE}")
        return False

    def _check(self, change: Change) -> None:
        found = paths.digest(change.value, paths.present_parts, inf)[0]
        if self.tables.setdefault(change.title, found) != found and current_rules() >= 3:
            why = f"it was loaded again after a restore, and is not what it was. {_CACHE}"
            raise Unsavable(change.title, None, why)

    def _repeated(self, left: set[str], data: list[Change], changes: list[Change]) -> list[Setup]:
        """The blocks that a new process must run again."""
        ran = [setup for setup in self._setups if self._has_run(setup)]
        found = []
        for name in left:
            own = [setup for setup in ran if setup.guard == name]
            found += own or [setup for setup in ran if name in setup.stores]
        changed = {each.name for each in changes if not _is_only_a_setting(each)}
        for change in data:
            setup = self._giver_of(change)
            if setup and setup in ran and self._is_a_login(change, setup):
                found += [setup] * self._comes_back(change, setup)
        for flag in data:
            blocks = [setup for setup in ran if setup.guard == flag.name and setup not in found]
            if flag.value is not True or flag.is_saved or not blocks:
                continue
            if all(s.acts_outside and changed & s.names == {flag.name} for s in blocks):
                if flag.name in self._acted and current_rules() >= 3:
                    raise Unsavable(flag.title, None, _ONCE)
                found += blocks
        return found

    def _is_made_again(self, change: Change, blocks: list[Setup], state: set[str]) -> bool:
        blocks = [each for each in blocks if change.name in (each.guard, *each.stores)]
        giver = self._giver_of(change)
        if (
            giver
            and not (self._has_run(giver) or giver.reads_arguments)
            and self._logins.from_a_file(change)
        ):
            blocks.append(giver)  # A method has reset the flag of a login that cannot be saved.
        if not blocks or change.is_saved:
            return False
        if given := self._given.get(change[:2]):
            return given[0] in blocks and self._is_given_again(change, given[0])
        if type(change.place) is Headers:  # Other code has set it, unless a debugger hid the block.
            return not self._followed.issuperset(blocks) and bool(self._logins.gained(change))
        if change.value is True or _is_only_a_setting(change):
            return True
        if (load := self._load_of(change, state)) and not load.setup.has_chance:
            self._check(change)
            return True
        if current_rules() >= 3:
            why = f"a block that opens a resource sets it, or depends on it. {_OPEN}"
            raise Unsavable(change.title, None, why)
        return False

    def _is_given_again(self, change: Change, setup: Setup) -> bool:
        """A header that is plainly no secret is saved, although its block will run again."""
        if type(change.place) is Headers and type(text := change.value) is str:
            if text in self._constants or self._secrets.is_known(text):
                return False
            if setup.names & setups.READS_A_FILE and self._logins.from_a_file(change):
                is_the_nodes = (setup.names - setup.stores).isdisjoint(self._attributes)
                return (is_the_nodes or not setup.reads_self) and self._comes_back(change, setup)
        return not self._bypass(change, setup) or self._comes_back(change, setup)

    @cached_property
    def _constants(self) -> set[str]:
        codes = (code for each in self._image.functions for code in setups.codes(each.__code__))
        return {each for code in codes for each in code.co_consts if type(each) is str}

    def _check_given(self, blocks: list[Setup]) -> None:
        """A block that runs again would undo what other code has since made of its settings."""
        for (place, key), (setup, _) in self._given.items():
            now = Change(place, key, place.read().get(key, ABSENT))
            if setup in blocks and not (self._giver_of(now) or self._logins.is_renewed(now)):
                why = (
                    f"a first-use block sets its {key!r}, and would undo the change after a restore"
                )
                raise Unsavable(place.title(), None, f"{why}. {_EACH_TIME}")


_CACHE = "Get it from a module's function that has `functools.cache`"
_OPEN = "Open the resource in a module's function that has `functools.cache`"
_EACH_TIME = "Pass it with each use of the resource, or set it when the app is imported"
_LOG_IN = (
    "Load it when the app is imported, or get the whole value or client from a module's function "
    "that has `functools.cache`"
)
_ONCE = (
    "it guards a block that acts outside the process. To run that once for the object, keep the "
    "flag on `self`. To run it once in each process, move it to a module's function that has "
    "`functools.cache`"
)


def _is_prose_from_a_file(change: Change, setup: Setup) -> bool:
    if change.place.library or not setup.reads_only_files or type(change.value) is not str:
        return False
    labels = [change.name, *(each for each in setup.code.co_consts if type(each) is str)]
    return is_prose(change.value) and not any(map(is_a_secrets_name, labels))


def _variable_of(change: Change) -> str:
    """The last name on the way to it, as `a` is in `a["b"][0]`."""
    place, step = change.place, change.place.step if change.key is INSIDE else change.key
    while type(step) is not str and place.parent:
        place = place.parent
        step = place.step
    return plain_name(step)


def _as_code_names_it(change: Change) -> set[str]:
    """A client may keep its headers or its `auth` behind a property."""
    if change.place.library and change.key is INSIDE:
        return {change.name.removeprefix("_")}
    if change.place.library and current_rules() >= 3:
        return {change.name, change.name.removeprefix("_")}
    return {change.name}


def _calls(user: FunctionType, others: list[FunctionType]) -> bool:
    names = setups.all_names(user.__code__)
    return any(scopes.may_call(user, names, other) for other in others)


def _insist_that_it_opens(user: FunctionType, openers: list[FunctionType], change: Change) -> None:
    opens = user in openers and not setups.uses_past_its_change(user, change.name)
    if not (opens or _calls(user, [each for each in openers if each is not user])):
        why = f"`{user.__name__}` uses its resource, which a restore would lose"
        raise Unsavable(change.title, None, f"{why}. {_OPEN}")


def _is_only_a_setting(change: Change) -> bool:
    if type(change.place) is Database:
        return change.key not in databases.WHY
    return change.place.library


def _is_unset(value: Any) -> bool:
    return value is None or value is False or (type(value) in (str, dict, list, set) and not value)
