"""A client's value must not arrive as another member of its union, which has the same JSON."""

from __future__ import annotations

import typing
from itertools import permutations
from typing import Any

from stoker.workflow.encoding import records
from stoker.workflow.encoding.notes import Note


class Rivals:
    """The names of the classes that share a union within an annotation."""

    def __init__(self, kind: Any) -> None:
        self._pairs: set[tuple[str, ...]] = set()
        for each in records.all_types_within(kind):
            members = (typing.get_origin(member) or member for member in records.members_of(each))
            names = {m.__name__ for m in members if isinstance(m, type) and m is not type(None)}
            self._pairs.update(permutations(names, 2))
        self.names = {pair[0] for pair in self._pairs}

    def check(self, value: Any, note: Note) -> Any:
        if (note.kind, name := type(value).__name__) in self._pairs:
            raise ValueError(
                f"a {note.kind} would arrive as a {name}, since its JSON fits both: give each "
                "member of the union a `Literal` tag"
            )
        return value
