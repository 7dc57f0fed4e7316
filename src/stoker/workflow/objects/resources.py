"""Decides which changes outside an object its snapshot leaves out, since they are the process's.

Those are resources, what a block loads on first use, and the flags of such blocks. All else is
saved or refused. See journal/one-graph.md.
"""

from __future__ import annotations

import re
from collections import deque
from collections.abc import Callable, Collection
from functools import cached_property
from math import inf
from types import FunctionType
from typing import Any, NamedTuple

from stoker.limits import MIB
from stoker.workflow.objects import effects, setups, stamps
from stoker.workflow.objects.changes import Fingerprint
from stoker.workflow.objects.format2.search import Search
from stoker.workflow.objects.graph import paths
from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS
from stoker.workflow.objects.graph.writer import Unsavable, Writer
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.kinds import QUEUES, is_a_model, is_a_resource
from stoker.workflow.objects.loads import Loads
from stoker.workflow.objects.places import Place, Sealed, plain_name
from stoker.workflow.objects.secrets import Secrets, is_a_secret, texts_in
from stoker.workflow.objects.setups import Setup
from stoker.workflow.rules import current_rules

TABLE_BYTES_LEAST = 64 << 10
"""Data of this size that is loaded on first use is loaded again, and not put in each snapshot."""
INSIDE: Any = object()
"""As a change's key: it is to the contents of the place."""


class Change(NamedTuple):
    place: Place
    key: Any
    value: Any

    @property
    def name(self) -> str:
        return plain_name(self.place.step if self.key is INSIDE else self.key)

    @property
    def title(self) -> str:
        return self.place.title(None if self.key is INSIDE else self.key)

    @property
    def is_saved(self) -> bool:
        return self.place.refill if self.key is INSIDE else self.key in self.place.changed

    def accept(self) -> None:
        """Take it for the import's doing."""
        self.place.accept_one(None if self.key is INSIDE else self.key, self.value)

    def undo(self) -> None:
        """What is sealed stays as it is."""
        place = self.place
        if self.key is not INSIDE:
            place.write(self.key, place.variables.get(self.key, ABSENT))
        elif type(place) is not Sealed and place.layout and place.layout.fill:
            place.layout.fill(place.value, place.items)


def changes_in(image: Image) -> list[Change]:
    found: list[Change] = []
    for place, variables, inside in image.differences():
        found += (Change(place, key, value) for key, value in variables.items())
        if inside:
            found.append(Change(place, INSIDE, place.value))
    return found


def can_be_saved(image: Image, value: Any) -> bool:
    try:
        Writer(image).add("", value, "")
    except Unsavable:
        return False
    return True


def gains_only_resources(image: Image, change: Change) -> bool:
    """Whether it is a resource, or a container that has gained or lost nothing else."""

    def is_one(value: Any) -> bool:
        if type(value) in SCALARS or value is ABSENT:
            return False
        if type(value) in (list, tuple, set) or isinstance(value, dict | deque):
            items = list(value.values() if isinstance(value, dict) else value)
            return bool(items) and all(is_a_resource(item, image.package) for item in items)
        return is_a_resource(value, image.package)

    place = change.place
    if change.key is not INSIDE:
        return is_one(change.value) and not can_be_saved(image, change.value)
    if type(place) is Sealed:
        return is_one(place.value) and not is_a_model(place.value, image.package)
    first, now = place.items, place.read_items()
    if place.layout and (start := place.layout.keys_from) is not None:
        old, new = (dict(zip(i[start::2], i[start + 1 :: 2], strict=True)) for i in (first, now))
        gained = [value for key, value in new.items() if value is not old.get(key, ABSENT)]
        lost = [value for key, value in old.items() if key not in new]
    else:
        old_ids, new_ids = set(map(id, first)), set(map(id, now))
        gained = [value for value in now if id(value) not in old_ids]
        lost = [value for value in first if id(value) not in new_ids]
    return bool(gained) and all(map(is_one, gained + lost)) and not can_be_saved(image, gained)


class _Load(NamedTuple):
    """What a block has made, as it was when the block ended."""

    value: Any
    fingerprint: Fingerprint
    setup: Setup


class Resources:
    def __init__(self, image: Image, secrets: Secrets) -> None:
        self._image, self._secrets = image, secrets
        self._loads = Loads(self._has_run, self._began, self._ended)
        self._loaded: dict[tuple[Place, Any], _Load] = {}
        self._left: dict[tuple[Place, Any], tuple[Any, Callable[[], bool]]] = {}
        """Each is left out while it has this value, and that has not changed inside."""
        self._effects: dict[Setup, int] = {}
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

    @cached_property
    def _setups(self) -> list[Setup]:
        return setups.find(self._image.functions, self._unset)

    def begin_call(self) -> None:
        self._loads.start(self._setups)

    def end_call(self) -> None:
        self._loads.stop()

    def _variables(self, setup: Setup, name: str) -> list[tuple[Place, Any]]:
        """Where several modules have one of that name, the block's own is meant."""
        found = self._unset.get(name, [])
        file = setup.code.co_filename
        return [each for each in found if each[0].variables.get("__file__") == file] or found

    def _has_run(self, setup: Setup) -> bool:
        variables = self._variables(setup, setup.guard)
        return not all(_is_unset(place.read().get(key)) for place, key in variables)

    def _began(self, setup: Setup) -> None:
        if setup.acts_outside and setup not in self._effects:
            guards = self._variables(setup, setup.guard)
            if any(place.variables[key] is False for place, key in guards):
                self._effects[setup] = effects.counted()[0]

    def _ended(self, setup: Setup) -> None:
        if setup in self._effects and self._effects[setup] != effects.counted()[0]:
            self._acted.add(setup.guard)
        image = self._image
        for name in setup.makes:
            for place, key in self._variables(setup, name):
                value = place.read().get(key)
                if _is_unset(value) or is_a_resource(value, image.package):
                    continue
                same = value is place.variables[key] and image.places.get(id(value))
                load = _Load(value, Fingerprint(value, image.package, MIB), setup)
                self._loaded[(same, INSIDE) if same else (place, key)] = load

    def opened_only_by(self, openers: list[FunctionType]) -> Change | None:
        """A variable that has been given a resource, and that other code uses but never sets."""
        image = self._image
        others = [each for each in image.functions if each not in openers]
        for change in changes_in(image):
            if change.key is INSIDE or change.place.library:
                continue
            if gains_only_resources(image, change):
                users = [f for f in others if change.name in setups.all_names(f.__code__)]
                if users and not any(setups.stores(f, change.name) for f in users):
                    return change
        return None

    def to_save(
        self, changes: list[Change], attributes: Collection[str], holds: Callable[[Any], bool]
    ) -> list[Change]:
        """`holds` tells whether the object itself holds a value. Raises `Unsavable`."""
        others = (each.name for each in changes if not each.place.library)
        state = {*attributes, *(name for name in others if name not in self._unset)}
        data, left = [], set[str]()
        for change in changes:
            is_held = type(change.value) not in SCALARS and holds(change.value)
            if self._is_left(change, state, is_held):
                left.add(change.name)
                change.place.changed.pop(change.key, None)
                change.place.refill &= change.key is not INSIDE
            else:
                data.append(change)
        blocks = self._repeated(left, data, changes) if self._setups else []
        return [change for change in data if not self._is_made_again(change, blocks, state)]

    def _is_left(self, change: Change, state: set[str], is_held: bool) -> bool:
        image, value = self._image, change.value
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
        if change.key is INSIDE:
            return not can_be_saved(self._image, paths.present_parts(value) or value)
        if value is not ABSENT and not can_be_saved(self._image, value):
            return True
        blocks = [s for s in self._setups if change.name in s.makes and self._has_run(s)]
        return change.key not in place.changed and any(
            self._repeats(setup, state) and self._is_a_secret(change, setup) for setup in blocks
        )

    def _repeats(self, setup: Setup, state: set[str]) -> bool:
        """Whether the block uses nothing that the object has changed."""
        others = setup.names.difference(setup.makes).intersection(self._unset)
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
        return load is not None and not (load.setup.has_chance or load.setup.reads_self)

    def is_one_callers(self, change: Change) -> bool:
        """Whether a block has made it from what one object or one call had."""
        return any(
            change[:2] in self._variables(setup, setup.guard)
            for setup in self._setups
            if (setup.reads_arguments or setup.reads_self) and not _is_unset(change.value)
        )

    def _take_loaded(self, change: Change, state: set[str]) -> bool:
        if (load := self._load_of(change, state)) is None:
            return False
        if can_be_saved(self._image, load.value):
            if load.setup.has_chance:
                return False
            if load.fingerprint.exceeds(TABLE_BYTES_LEAST):
                self._check(change)
            elif not self._is_a_secret(change, load.setup):
                return False
        self._left[change[:2]] = load.value, lambda: load.fingerprint.differs(load.value)
        return True

    def _is_a_secret(self, change: Change, setup: Setup) -> bool:
        """Text from the environment or a file may be one, so a new process reads it again."""
        texts = [text for text in texts_in(change.value) if len(text) >= 8]
        if setup.has_chance or not texts:
            return False
        if setup.reads_configuration:
            return True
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
        changed = {each.name for each in changes if not each.place.library}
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
        if not blocks or change.is_saved:
            return False
        if change.value is True or change.place.library:
            return True
        if (load := self._load_of(change, state)) and not load.setup.has_chance:
            self._check(change)
            return True
        if current_rules() >= 3:
            why = f"a block that opens a resource sets it, or depends on it. {_OPEN}"
            raise Unsavable(change.title, None, why)
        return False


_CACHE = "Get it from a module's function that has `functools.cache`"
_OPEN = "Open the resource in a module's function that has `functools.cache`"
_ONCE = (
    "it guards a block that acts outside the process. To run that once for the object, keep the "
    "flag on `self`. To run it once in each process, move it to a module's function that has "
    "`functools.cache`"
)


def _is_unset(value: Any) -> bool:
    return value is None or value is False or (type(value) in (str, dict, list, set) and not value)
