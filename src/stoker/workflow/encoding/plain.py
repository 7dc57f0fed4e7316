"""Plain data in a form that MessagePack keeps exactly, and the attributes of any object."""

from collections import Counter, OrderedDict, defaultdict, deque
from functools import partial
from typing import Any

from stoker.workflow.encoding.ordered import OrderedFrozenSet, OrderedSet

SCALARS = frozenset({str, float, bool, bytes, type(None)})
_FACTORIES = (int, float, bool, str, bytes, list, set, dict, Counter, deque)
_DEFAULT_DICTS: dict[Any, str] = {kind: f"defaultdict({kind.__name__})" for kind in _FACTORIES}
_NAMES: dict[type, str] = {
    **{k: k.__name__ for k in (list, tuple, set, frozenset, deque, dict, Counter, OrderedDict)},
    OrderedSet: "set",
    OrderedFrozenSet: "frozenset",
}
_MAPPINGS: dict[str, Any] = {
    **{kind.__name__: kind for kind in (dict, Counter, OrderedDict)},
    **{name: partial(defaultdict, kind) for kind, name in _DEFAULT_DICTS.items()},
}
CONTAINERS: dict[str, Any] = {
    "list": list,
    "tuple": tuple,
    "set": OrderedSet,
    "frozenset": OrderedFrozenSet,
    **_MAPPINGS,
}


class Met:
    """What packing has come across."""

    __slots__ = ("ids", "unordered")

    def __init__(self) -> None:
        self.ids: list[int] = []
        """Of each mutable container, as often as it was met."""
        self.unordered = False
        """A built-in set, which will come back as an ordered one."""


def container_name(value: Any) -> str:
    """Raises `TypeError` for any but the containers that can be saved."""
    kind = type(value)
    if kind is not defaultdict:
        name = _NAMES.get(kind)
    elif (name := _DEFAULT_DICTS.get(value.default_factory)) is None:
        raise TypeError(
            f"it holds a defaultdict({getattr(value.default_factory, '__name__', None)})"
        )
    if name is None:
        raise TypeError(f"it holds a {kind.__name__}")
    return name


def pack(value: Any, met: Met) -> Any:
    """Scalars stand for themselves. All else is a list that starts with the name of its type.

    Raises `TypeError`.
    """
    kind = type(value)
    if kind in SCALARS:
        return value
    if kind is int:
        return value if value.bit_length() < 64 else ["int", hex(value)]
    packed: list[Any] = [_NAMES.get(kind) or container_name(value)]
    if kind.__hash__ is None:
        met.ids.append(id(value))
    items = value
    if kind is dict:
        items = (*value, *value.values())
    elif kind is not list and kind is not tuple:
        items = _rare_items(value, met)
    for item in items:
        packed.append(item if type(item) in SCALARS else pack(item, met))
    return packed


def _rare_items(value: Any, met: Met) -> Any:
    kind = type(value)
    if kind is OrderedSet:
        value.rehash()
    elif kind is set or kind is frozenset:
        met.unordered = True
    elif kind is not OrderedFrozenSet and getattr(value, "__dict__", None):
        raise TypeError(f"it holds a {kind.__name__} with attributes of its own")
    if kind is deque:
        return (value.maxlen, *value)
    return (*value, *value.values()) if isinstance(value, dict) else value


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


def attributes(instance: object) -> dict[str, Any]:
    state: Any = object.__getstate__(instance)
    in_dict, in_slots = state if isinstance(state, tuple) else (state, None)
    return {**(in_dict or {}), **(in_slots or {})}
