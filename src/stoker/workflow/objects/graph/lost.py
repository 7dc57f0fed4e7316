"""Stands in for a saved value whose class, function or global this version of the code lacks."""

from __future__ import annotations

import sys
from opcode import opmap
from typing import Any, NoReturn

from stoker.workflow.calls import Parked
from stoker.workflow.objects.graph.stored import GraphNode

_READ_NOTHING = opmap["STORE_ATTR"], opmap["DELETE_ATTR"]


class Lost:
    """It is saved again as it was, for a version that has them. Any other use parks."""

    __slots__ = ("_lost_is_used", "_lost_name", "_lost_node")

    def __init__(self, name: str, node: GraphNode) -> None:
        """In `node`, values stand for themselves."""
        self._lost_name, self._lost_node, self._lost_is_used = name, node, False

    def _refuse(self, *_: Any) -> NoReturn:
        self._lost_is_used = True
        raise Parked(
            f"the object holds a saved {self._lost_name}, which the app no longer has. Keep the "
            "old name in its module, if only as another name for the new one"
        )

    __getattr__ = __call__ = __eq__ = __bool__ = __iter__ = __getitem__ = _refuse
    __len__ = __contains__ = __repr__ = _refuse
    __hash__ = object.__hash__


class Tripwire(str):
    """The name, in an object's `__dict__`, of an attribute that leads to a lost value.

    `is` and `isinstance` ask nothing of a value, so the call must park before it has that value.
    Python compares this name with the one that it is looking for, and so reading it parks.
    Python may turn that refusal into a `SystemError`, but the value is marked as used all the same.
    """

    lost: Lost
    space: dict[Any, Any]
    held: Any

    @classmethod
    def set_in(cls, attributes: dict[Any, Any], behind: dict[str, Lost]) -> dict[Any, Any]:
        """Return a copy in which these names are replaced. The object's own dict would not do,
        since it may share its keys with the other objects of its class."""
        space: dict[Any, Any] = {}
        for name, held in attributes.items():
            if name in behind:
                name, lost = cls(name), behind[name]
                name.lost, name.space, name.held = lost, space, held
            space[name] = held
        return space

    def __eq__(self, other: object) -> bool:
        if (is_equal := str.__eq__(self, other) is True) and self.space.get(self) is self.held:
            asker = sys._getframe(1)
            is_stokers = asker.f_globals.get("__name__", "").startswith("stoker.")
            if not is_stokers and asker.f_code.co_code[asker.f_lasti] not in _READ_NOTHING:
                self.lost._refuse()
        return is_equal

    __hash__ = str.__hash__
