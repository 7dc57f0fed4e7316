"""Takes a value apart and puts it together again, below whatever its class has overridden.

A value is its class, its raw attributes, and the items of the built-in type that it is laid out as.
The names of the layouts, and the order of their items, are stored.
"""

from __future__ import annotations

import _random
import ctypes
import gc
import inspect
import ipaddress
import logging
import re
import struct
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import date, datetime, time, timedelta, timezone, tzinfo
from decimal import Decimal
from fractions import Fraction
from functools import cache, partial
from itertools import chain
from pathlib import PurePath
from types import BuiltinFunctionType, MappingProxyType, MemberDescriptorType, MethodType
from typing import Any, NamedTuple, TypeVar, cast
from uuid import UUID
from zoneinfo import ZoneInfo

import msgspec

from stoker.workflow.encoding.ordered import OrderedFrozenSet, OrderedSet

SCALARS = frozenset({str, bytes, int, float, bool, type(None)})
ABSENT: Any = object()
"""As a variable's value: it does not exist."""
_ALLOCATE = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object, ctypes.c_ssize_t)(
    ("PyType_GenericAlloc", ctypes.pythonapi)
)
_WORD = struct.calcsize("P")


F = TypeVar("F", bound=Callable[..., Any])


def per_class(function: F) -> F:
    """`functools.cache`, whose annotations do not take a class for hashable."""
    return cast(F, cache(function))


class ValueLayout(NamedTuple):
    name: str
    base: Any
    """A class, or the full name of a library's."""
    items: Callable[[Any], Iterable[Any]]
    fill: Callable[[Any, list[Any]], object] | None = None
    """Replaces the items of a mutable value."""
    build: Callable[[Any, list[Any]], Any] | None = None
    """Makes an immutable one, given its class."""
    flat: bool = False
    """Its items are worked out from it, and are not objects that it holds."""
    whole: bool = False
    """Its items say all, so its attributes are its own business."""
    keys_from: int | None = None
    """For a mapping: the position from which its items are keys and values by turns."""


def allocate(cls: Any, *arguments: Any, **options: Any) -> Any:
    """Only the built-in `__new__` runs."""
    if issubclass(cls, msgspec.Struct):  # It has no `__new__` apart from its constructor.
        return _ALLOCATE(cls, 0)
    return _built_in_new(cls)(cls, *arguments, **options)


@per_class
def _built_in_new(cls: type) -> Any:
    found = (vars(base).get("__new__") for base in cls.__mro__)
    return next(new for new in found if type(new) is BuiltinFunctionType)


def _mapping(base: Any) -> ValueLayout:
    def fill(value: Any, items: list[Any]) -> None:
        base.clear(value)
        for key, item in zip(items[::2], items[1::2], strict=True):
            base.__setitem__(value, key, item)

    def items(value: Any) -> Iterable[Any]:
        return chain.from_iterable(list(base.items(value)))

    return ValueLayout(base.__name__, base, items, fill, keys_from=0)


_DICT = _mapping(dict)


def _fill_defaults(value: Any, items: list[Any]) -> None:
    assert _DICT.fill
    vars(defaultdict)["default_factory"].__set__(value, items[0])
    _DICT.fill(value, items[1:])


def _text(name: str, base: Any, text: Callable[[Any], Any] = str) -> ValueLayout:
    return ValueLayout(
        name, base, lambda v: [text(v)], None, lambda c, i: c(*i), flat=True, whole=True
    )


def _fields(base: Any, names: str, build: Any = None, whole: bool = False) -> ValueLayout:
    def items(value: Any) -> list[Any]:
        return [getattr(base, name).__get__(value) for name in names.split()]

    build = build or (lambda cls, items: allocate(cls, *items))
    return ValueLayout(base.__name__, base, items, None, build, flat=True, whole=whole)


def _scalar(base: Any, plain: Callable[[Any], Any]) -> ValueLayout:
    return _fields(base, "")._replace(items=lambda value: [plain(value)])


def _with_fold(cls: Any, items: list[Any]) -> Any:
    return allocate(cls, *items[:-1], fold=items[-1])


def _zone(zone: Any) -> list[str]:
    if zone.key is None:
        raise TypeError("a time zone that was read from a file")
    return [zone.key]


def _reduced(zone: Any) -> list[Any]:
    function, arguments, *state = zone.__reduce__()
    if any(state):
        raise TypeError(f"a {type(zone).__name__}")
    return [function, *arguments]


def _partial(cls: Any, items: list[Any]) -> Any:
    """It keeps the very dict of its keywords, which may be filled later."""
    vars(partial)["__setstate__"](made := allocate(cls, items[0]), (*items, None))
    return made


def _group(cls: Any, items: list[Any]) -> Any:
    BaseException.__init__(made := allocate(cls, *items[:2]), *items[2:])
    return made


def _of_a_struct_sequence(value: Any) -> list[Any]:
    shown, hidden = value.__reduce__()[1]
    return [*shown, *chain.from_iterable(hidden.items())]


def _struct_sequence(cls: Any, items: list[Any]) -> Any:
    shown, hidden = items[: cls.n_sequence_fields], items[cls.n_sequence_fields :]
    return cls(shown, dict(zip(hidden[::2], hidden[1::2], strict=True)))


_CLOCK = "hour minute second microsecond tzinfo fold"
_INTEGERS = [f"{sign}int{8 << size}" for sign in ("", "u") for size in range(4)]
_NUMPY_SCALARS = [f"numpy.{name}" for name in ("bool", "str_", "float32", "float64", *_INTEGERS)]
_ADDRESSES = (getattr(ipaddress, f"IPv{n}{kind}") for n in "46" for kind in ("Address", "Network"))
OBJECT = ValueLayout("object", object, lambda _: (), lambda *_: None)
_LAYOUTS = [
    OBJECT,
    ValueLayout("list", list, list.copy, list.__init__),
    _DICT,
    _mapping(OrderedDict),
    ValueLayout(
        "defaultdict",
        defaultdict,
        lambda v: [v.default_factory, *_DICT.items(v)],
        _fill_defaults,
        keys_from=1,
    ),
    ValueLayout(
        "deque",
        deque,
        lambda v: [v.maxlen, *deque.__iter__(v)],
        lambda v, items: deque.__init__(v, items[1:], items[0]),
    ),
    ValueLayout("set", set, set.__iter__, set.__init__),
    ValueLayout("ordered set", OrderedSet, list, OrderedSet.__init__, whole=True),
    ValueLayout(
        "exception",
        BaseException,
        lambda v: v.args,
        lambda v, items: BaseException.__init__(v, *items),
    ),
    ValueLayout("tuple", tuple, tuple.__iter__, None, allocate),
    ValueLayout("frozenset", frozenset, frozenset.__iter__, None, allocate),
    ValueLayout("ordered frozenset", OrderedFrozenSet, list, None, lambda c, i: c(i), whole=True),
    ValueLayout("view", MappingProxyType, gc.get_referents, None, lambda c, i: c(*i)),
    ValueLayout(
        "method", MethodType, lambda v: [v.__func__, v.__self__], None, lambda c, i: c(*i),
        whole=True,
    ),
    ValueLayout("partial", partial, lambda v: [v.func, v.args, v.keywords], None, _partial),
    ValueLayout(
        "exception group", BaseExceptionGroup, lambda v: [v.message, v.exceptions, *v.args], None,
        _group,
    ),
    ValueLayout(
        "bytearray", bytearray, lambda v: [bytes(v)], lambda v, i: bytearray.__init__(v, *i),
        flat=True,
    ),
    ValueLayout(
        "random",
        _random.Random,
        _random.Random.getstate,
        lambda v, items: _random.Random.setstate(v, tuple(items)),
        flat=True,
    ),
    ValueLayout(
        "numpy random",
        "numpy.random._generator.Generator",
        lambda v: [v.bit_generator.state],
        lambda v, items: setattr(v.bit_generator, "state", *items),
        flat=True,
    ),
    _scalar(str, str.__str__),
    _scalar(int, int.__index__),
    _scalar(float, float.conjugate),
    _scalar(bytes, bytes.__bytes__),
    _scalar(Decimal, Decimal.__str__),
    _fields(complex, "real imag"),
    _fields(range, "start stop step"),
    _fields(slice, "start stop step"),
    _fields(date, "year month day"),
    _fields(time, _CLOCK, _with_fold),
    _fields(datetime, f"year month day {_CLOCK}", _with_fold),
    _fields(timedelta, "days seconds microseconds"),
    _fields(timezone, "")._replace(items=lambda zone: zone.__getinitargs__()),
    _fields(re.Pattern, "pattern flags", lambda _, items: re.compile(*items)),
    _text("ZoneInfo", ZoneInfo)._replace(items=_zone),
    _text("path", PurePath),
    _text("UUID", UUID),
    _text("Fraction", Fraction),
    *(_text(each.__name__, each) for each in _ADDRESSES),
    *(_text(name, name, lambda number: number.item()) for name in _NUMPY_SCALARS),
    _text("url", "pydantic_core._pydantic_core.Url"),
    _text("urls", "pydantic_core._pydantic_core.MultiHostUrl"),
    _text("offset", "pydantic_core._pydantic_core.TzInfo")._replace(
        items=lambda zone: zone.__reduce__()[1]
    ),
]  # fmt: skip
LOGGER = _fields(logging.Logger, "", lambda _, items: logging.getLogger(*items), True)._replace(
    items=lambda logger: [logger.name]
)
ZONE = ValueLayout("library's zone", tzinfo, _reduced, None, lambda _, items: items[0](*items[1:]))
"""This and `LOGGER` are got from their library again, and not copied."""
_STRUCT = ValueLayout("struct sequence", tuple, _of_a_struct_sequence, None, _struct_sequence)
"""A tuple with further fields that only have names, such as the result of `os.stat`."""
BY_NAME = {layout.name: layout for layout in (*_LAYOUTS, LOGGER, ZONE, _STRUCT)}
_BY_BASE = {layout.base: layout for layout in _LAYOUTS}


@per_class
def layout_of(cls: Any) -> ValueLayout | None:
    """None if part of its state is kept where only C can see it."""
    for base in cls.__mro__[:-1]:
        layout = _BY_BASE.get(base) or _BY_BASE.get(f"{base.__module__}.{base.__qualname__}")
        if layout:
            return layout
        if issubclass(base, tuple) and "n_sequence_fields" in vars(base):
            return _STRUCT
        if _adds_hidden_state(base) and not _is_a_built_in_exception(base):
            return None
    return OBJECT


@per_class
def has_a_finalizer(cls: type) -> bool:
    return any("__del__" in vars(base) for base in cls.__mro__)


def _adds_hidden_state(cls: Any) -> bool:
    parent = cls.__base__
    words = len(_own_slots(cls))
    words += bool(cls.__dictoffset__) > bool(parent.__dictoffset__) and cls.__dictoffset__ != -1
    words += cls.__weakrefoffset__ > max(parent.__weakrefoffset__, 0)
    return bool(cls.__basicsize__ > parent.__basicsize__ + words * _WORD)


def _is_a_built_in_exception(cls: type) -> bool:
    return issubclass(cls, BaseException) and cls.__module__ == "builtins"


@per_class
def _exception_slots(cls: type) -> dict[str, Any]:
    return {
        name: slot
        for base in filter(_is_a_built_in_exception, cls.__mro__)
        for name, slot in vars(base).items()
        if inspect.isdatadescriptor(slot) and name not in ("args", "__dict__", "__weakref__")
        if name != "__traceback__" and base is not BaseExceptionGroup
    }


def exception_fields(value: Any) -> dict[str, Any]:
    """What an exception holds apart from its arguments and attributes, such as its `errno`."""
    found = {}
    for name, slot in _exception_slots(type(value)).items():
        with suppress(AttributeError):
            if (part := slot.__get__(value)) is not None:
                found[name] = part
    # Setting the cause sets this too, so it comes last.
    if (suppressed := found.pop("__suppress_context__", False)) != ("__cause__" in found):
        found["__suppress_context__"] = suppressed
    return found


@per_class
def tuple_fields(cls: type) -> tuple[str, ...] | None:
    """The names of a named tuple's items. A subclass's `_fields` may list properties too."""
    found = (vars(base).get("_fields") for base in cls.__mro__[::-1] if issubclass(base, tuple))
    return next(filter(None, found), None)


def _own_slots(cls: type) -> dict[str, Any]:
    members = vars(cls).items() if "__slots__" in vars(cls) else ()
    return {
        name: slot
        for name, slot in members
        if type(slot) is MemberDescriptorType and slot.__objclass__ is cls
    }


@per_class
def slots_of(cls: type) -> dict[str, Any]:
    return {name: slot for base in cls.__mro__[::-1] for name, slot in _own_slots(base).items()}


def space_of(value: Any) -> dict[Any, Any] | None:
    """Its own `__dict__`, which a proxy only seems to have."""
    getter = _dict_getter(type(value))
    return getter and getter.__get__(value)  # type: ignore[no-any-return]


@per_class
def _dict_getter(cls: type) -> Any:
    found = (vars(base).get("__dict__") for base in cls.__mro__)
    return next((each for each in found if each and not isinstance(each, property)), None)


def set_space(value: Any, space: dict[Any, Any]) -> None:
    _dict_getter(type(value)).__set__(value, space)


def attributes(value: Any) -> dict[Any, Any]:
    space = space_of(value)
    found = {} if space is None else dict(dict.items(space))
    for name, slot in slots_of(type(value)).items():
        with suppress(AttributeError):
            found[name] = slot.__get__(value)
    return found


def set_attribute(value: Any, name: Any, part: Any) -> bool:
    """False if there is no place for it, since a deploy has removed its slot."""
    if slot := slots_of(type(value)).get(name):
        if part is not ABSENT:
            slot.__set__(value, part)
        elif name in attributes(value):
            slot.__delete__(value)
    elif slot := _exception_slots(type(value)).get(name):
        slot.__set__(value, part)
    elif (space := space_of(value)) is not None:
        if part is ABSENT:
            dict.pop(space, name, None)
        else:
            dict.__setitem__(space, name, part)
    else:
        return False
    return True
