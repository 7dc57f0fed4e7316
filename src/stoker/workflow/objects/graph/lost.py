"""Stands in for a saved value whose class, function or global this version of the code lacks."""

from __future__ import annotations

from typing import Any, NoReturn

from stoker.workflow.calls import Parked
from stoker.workflow.objects.graph.stored import GraphNode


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
