"""One change to what the import made, and whether it is only a resource."""

from __future__ import annotations

from collections import deque
from collections.abc import MutableMapping
from typing import Any, NamedTuple

from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS
from stoker.workflow.objects.graph.writer import can_be_saved
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.kinds import is_a_model, is_a_resource, is_standard
from stoker.workflow.objects.places import Foreign, Headers, Place, Sealed, plain_name
from stoker.workflow.objects.setups import kept_by_methods

INSIDE: Any = object()
"""As a change's key: it is to the contents of the place."""


class Change(NamedTuple):
    place: Place
    key: Any
    value: Any

    @property
    def name(self) -> str:
        if type(self.place) is Headers:  # A client may keep them behind a property.
            return plain_name(self.place.step).removeprefix("_")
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


def changes_in(image: Image, among: list[Place] | None = None) -> list[Change]:
    found: list[Change] = []
    for place, variables, inside in image.differences(image.watched if among is None else among):
        found += (Change(place, key, value) for key, value in variables.items())
        if inside:
            found.append(Change(place, INSIDE, place.value))
    return found


def is_a_setting_of_the_apps(image: Image, change: Change) -> bool:
    """Whether the app has made it in a library's resource, as with a client's login or headers."""
    place, key, value = change
    holder = place.parent if key is INSIDE else place
    if (
        type(holder) is not Foreign
        or is_standard(type(holder.value))
        or isinstance(holder.value, type)
    ):
        return False
    if type(value) in (list, dict):  # It has hooks, or it could be saved.
        return False
    if is_a_resource(value, image.package) and not is_a_model(value, image.package):
        return False
    if key is INSIDE:
        return isinstance(value, MutableMapping) and SCALARS.issuperset(map(type, value.values()))
    return key in place.variables and key not in kept_by_methods(type(place.value))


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
    moved = gained or lost
    return bool(moved) and all(map(is_one, gained + lost)) and not can_be_saved(image, moved)
