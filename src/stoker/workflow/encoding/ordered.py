"""Sets that keep their order. A snapshot holds these in place of the built-in ones.

A built-in set's order depends on all that it ever held, so a restored one would list and pop its
items differently. See journal/whole-snapshots.md.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import Any, Self


def _derived(name: str, reflected: bool = False) -> Callable[..., Any]:
    """The built-in operation, with its result in the order of its operands."""

    def method(self: Any, *others: Any) -> Any:
        operands = [
            other if isinstance(other, set | frozenset) else list(other) for other in others
        ]
        items = getattr(self._base, name)(self, *operands)
        sources = (*operands, self) if reflected else (self, *operands)
        return ORDERED[type(items)](filter(items.__contains__, chain(*sources)))

    def operator(self: Any, other: Any) -> Any:
        return method(self, other) if isinstance(other, set | frozenset) else NotImplemented

    return operator if name.startswith("__") else method


def _in_place(name: str) -> Callable[..., Any]:
    def operator(self: Any, other: Any) -> Any:
        if not isinstance(other, set | frozenset):
            return NotImplemented
        getattr(self, name)(other)
        return self

    return operator


class _Ordered:
    __slots__ = ()
    _base: Any
    _order: Any

    def __iter__(self) -> Iterator[Any]:
        items: Iterator[Any] = iter(self._order)
        return items

    def __repr__(self) -> str:
        items = "{" + repr(list(self))[1:-1] + "}" if self._order else ""
        return items if items and self._base is set else f"{self._base.__name__}({items})"

    def __reduce_ex__(self, protocol: Any) -> Any:
        return type(self), (list(self),)

    copy = _derived("copy")
    union, __or__, __ror__ = _derived("union"), _derived("__or__"), _derived("__ror__", True)
    intersection, __and__ = _derived("intersection"), _derived("__and__")
    difference, __sub__ = _derived("difference"), _derived("__sub__")
    symmetric_difference, __xor__ = _derived("symmetric_difference"), _derived("__xor__")
    __rand__, __rsub__ = _derived("__rand__", True), _derived("__rsub__", True)
    __rxor__ = _derived("__rxor__", True)


class OrderedFrozenSet(_Ordered, frozenset[Any]):
    __slots__ = ("_order",)
    _base = frozenset

    def __new__(cls, items: Iterable[Any] = ()) -> Self:
        order = dict.fromkeys(items)
        made = frozenset.__new__(cls, list(order))
        made._order = order
        return made


class OrderedSet(_Ordered, set[Any]):
    """New items go last, and `pop` takes the first."""

    __slots__ = ("_order",)
    _base = set

    def __init__(self, items: Iterable[Any] = ()) -> None:
        self._order = OrderedDict.fromkeys(items)  # A dict is slow to give up its first key.
        self.rehash()

    def rehash(self) -> None:
        """Forget its past. `set(self)` copies the table, and so must not be able to tell."""
        set.__init__(self, list(self._order))

    def add(self, item: Any) -> None:
        set.add(self, item)
        self._order[item] = None

    def remove(self, item: Any) -> None:
        set.remove(self, item)
        del self._order[frozenset(item) if isinstance(item, set) else item]

    def discard(self, item: Any) -> None:
        if item in self:
            self.remove(item)

    def pop(self) -> Any:
        if not self:
            raise KeyError("pop from an empty set")
        self.remove(item := next(iter(self._order)))
        return item

    def clear(self) -> None:
        set.clear(self)
        self._order.clear()

    def update(self, *others: Iterable[Any]) -> None:
        for item in list(chain(*others)):
            self.add(item)

    def difference_update(self, *others: Iterable[Any]) -> None:
        for item in list(chain(*others)):
            self.discard(item)

    def intersection_update(self, *others: Iterable[Any]) -> None:
        self._order = self.intersection(*others)._order
        self.rehash()

    def symmetric_difference_update(self, other: Iterable[Any]) -> None:
        self._order = self.symmetric_difference(other)._order
        self.rehash()

    __ior__, __iand__ = _in_place("update"), _in_place("intersection_update")
    __isub__, __ixor__ = _in_place("difference_update"), _in_place("symmetric_difference_update")


ORDERED: dict[type, Any] = {
    set: OrderedSet,
    OrderedSet: OrderedSet,
    frozenset: OrderedFrozenSet,
    OrderedFrozenSet: OrderedFrozenSet,
}
"""What each kind of set is restored as."""
