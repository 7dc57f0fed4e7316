"""The parts of a snapshot that the running code has no place for. The next snapshot keeps them,
so a rollback, or a sandbox that a deploy has yet to reach, erases nothing."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, NamedTuple

from stoker.workflow.objects.graph.lost import Lost


class Carried(NamedTuple):
    """The value of a field that its record's class lacks."""

    value: Any
    was_set: bool = False
    """It was in a Pydantic model's `model_fields_set`."""


@dataclass(slots=True)
class UnknownParts:
    lost: list[Lost] = field(default_factory=list)
    lost_in_reach: list[Lost] = field(default_factory=list)
    """Those that something other than a removed field leads to."""
    is_tripwired: bool = False
    """A call parks as soon as it reads an attribute of `self` that leads to one of those."""
    _fields: dict[int, tuple[Any, dict[str, Carried]]] = field(default_factory=dict)
    """By the `id` of each record, which is held so that no other value gets that id."""

    def carry(self, record: Any, name: str, carried: Carried) -> None:
        self._fields.setdefault(id(record), (record, {}))[1][name] = carried

    def fields_of(self, record: Any) -> dict[str, Carried]:
        return found[1] if (found := self._fields.get(id(record))) else {}

    def park_if_in_reach(self) -> None:
        """Waiting for a use would not do, since `is` and `isinstance` ask nothing of a value."""
        for each in self.lost_in_reach:
            each._refuse()

    def park_if_used(self) -> None:
        """A method may have caught the refusal of a lost value, and gone on to another answer."""
        for each in self.lost:
            if each._lost_is_used:
                each._refuse()
