"""Plain data. Scalars stand for themselves, and all else is a list that starts with its type."""

from collections import Counter, OrderedDict, defaultdict, deque
from functools import partial
from typing import Any

from stoker.workflow.encoding.ordered import OrderedFrozenSet, OrderedSet

_FACTORIES = (int, float, bool, str, bytes, list, set, dict, Counter, deque)
_MAPPINGS: dict[str, Any] = {
    **{kind.__name__: kind for kind in (dict, Counter, OrderedDict)},
    **{f"defaultdict({kind.__name__})": partial(defaultdict, kind) for kind in _FACTORIES},
}
CONTAINERS: dict[str, Any] = {
    "list": list,
    "tuple": tuple,
    "set": OrderedSet,
    "frozenset": OrderedFrozenSet,
    **_MAPPINGS,
}


def unpack(packed: Any) -> Any:
    if type(packed) is not list:
        return packed
    name, *items = map(unpack, packed)
    if name == "int":
        return int(items[0], 16)
    if name == "deque":
        return deque(items[1:], items[0])
    if name in _MAPPINGS:
        mapping = dict(zip(items, items[len(items) // 2 :], strict=False))
        return mapping if name == "dict" else _MAPPINGS[name](mapping)
    return CONTAINERS[name](items)
