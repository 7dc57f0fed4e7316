"""Tells data, which is saved or refused, from what belongs to the process."""

from __future__ import annotations

import asyncio
import gc
import inspect
import io
import logging
import os
import queue
import re
import sys
import threading
from collections import ChainMap, UserDict, UserList, UserString, deque
from enum import Enum
from functools import cache, partial, partialmethod
from random import Random
from types import (
    AsyncGeneratorType,
    FrameType,
    FunctionType,
    GeneratorType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

from stoker.workflow.objects.graph.layouts import OBJECT, layout_of, per_class
from stoker.workflow.objects.graph.records import is_a_record

QUEUES = (queue.Queue, queue.SimpleQueue, asyncio.Queue)
EVENTS = (threading.Event, asyncio.Event)
NAMESPACES = (SimpleNamespace, threading.local)

MODEL_PARTS_LEAST = 500
"""A library's object that is made of this many others is taken for a model."""

_INSTALLED = frozenset({"site-packages", "dist-packages"})
_DATA = (
    dict, list, tuple, set, frozenset, deque, Random, io.StringIO, io.BytesIO, GeneratorType,
    AsyncGeneratorType, partial, partialmethod, *QUEUES, *EVENTS, *NAMESPACES,
)  # fmt: skip
"""Whatever they hold, and although some have a lock or a `close` method."""
_WRAPPERS = (SimpleNamespace, UserDict, UserList, UserString, ChainMap, logging.LogRecord)
_HANDLES = (
    threading.Thread, asyncio.Future, asyncio.Handle, logging.Logger, logging.LoggerAdapter,
    type(os.environ),
)  # fmt: skip
_HANDLE_METHODS = ("close", "aclose", "fileno", "acquire", "shutdown", "cleanup", "wrap_socket")


class Kind(Enum):
    DATA = 1
    """Its contents can be compared."""
    RESOURCE = 2
    """A socket, file, thread, event loop or lock; a library's object that holds one; a model."""
    CONSTANT = 3
    """A function, a class, a pattern or the like."""


@cache
def is_the_apps(module: str | None, package: str) -> bool:
    """False for Python's own modules and for libraries. `package` is the stateful class's."""
    top = (module or "builtins").partition(".")[0]
    if top == "stoker" or top in sys.stdlib_module_names:
        return False
    path = getattr(sys.modules.get(module or ""), "__file__", None) or ""
    return top == package or not is_installed(path)


def is_installed(path: str) -> bool:
    return not _INSTALLED.isdisjoint(path.split(os.sep))


def _library(cls: type) -> str:
    return (cls.__module__ or "builtins").partition(".")[0]


def is_standard(cls: type) -> bool:
    return _library(cls) in sys.stdlib_module_names


def is_bookkeeping(value: Any, owner: Any, package: str) -> bool:
    """Whether it is what a library's metaclass, such as an ORM's, keeps in a class of the app."""
    cls = type(value)
    makers = map(_library, type(owner).__mro__)
    return _library(cls) in makers and not (
        is_standard(cls) or is_the_apps(cls.__module__, package)
    )


def is_a_value(cls: Any) -> bool:
    """Two of them are equal if their contents are."""
    return cls.__eq__ is not object.__eq__ or is_a_record(cls)


def kind_of(value: Any, package: str) -> Kind:
    cls = type(value)
    if issubclass(cls, type) or cls in (object, re.Pattern):
        return Kind.CONSTANT
    if issubclass(cls, _DATA) or is_the_apps(cls.__module__, package):
        return Kind.DATA
    if issubclass(cls, ModuleType) or _is_a_handle(value):
        return Kind.RESOURCE
    if is_standard(cls):
        if callable(value) or hasattr(cls, "__get__"):
            return _kind_of_code(value, package)
        return Kind.RESOURCE if not is_a_value(cls) and _finds_a_handle(value) else Kind.DATA
    if _library(cls) == "stoker":
        return Kind.DATA if is_a_value(cls) else Kind.CONSTANT
    if cls.__module__.startswith("numpy.random"):  # They have locks.
        return Kind.DATA
    found = _finds_a_handle(value)
    is_a_model = (found is None or callable(value)) and not is_a_value(cls)
    return Kind.RESOURCE if found or is_a_model else Kind.DATA


def is_a_model(value: Any, package: str) -> bool:
    """A library's object that is callable or very large, and holds no resource."""
    if is_standard(type(value)) or kind_of(value, package) is not Kind.RESOURCE:
        return False
    return not _finds_a_handle(value)


def is_a_resource(value: Any, package: str) -> bool:
    return kind_of(value, package) is Kind.RESOURCE or extends_a_handle(type(value), package)


def is_a_connection_or_file(value: Any) -> bool:
    """One that is still open. Threads, tasks and processes are known to end with their process."""
    cls = type(value)
    if not (hasattr(cls, "close") or hasattr(cls, "aclose")) or hasattr(cls, "terminate"):
        return False
    return not (isinstance(value, io.IOBase) and value.closed)


@per_class
def extends_a_handle(cls: Any, package: str) -> bool:
    bases = (base for base in cls.__mro__ if not is_the_apps(base.__module__, package))
    is_data = is_a_record(cls) or issubclass(cls, _DATA)
    return not is_data and any(map(_is_a_class_of_handles, bases))


@per_class
def is_transparent(cls: Any, package: str) -> bool:
    """Whether all that is in its objects is the app's, and not a library's own business."""
    if is_the_apps(cls.__module__, package) or is_a_record(cls):
        return True
    layout = layout_of(cls)
    if _library(cls) == "stoker" and layout is not OBJECT:
        return True
    return is_standard(cls) and (cls in _WRAPPERS or layout not in (None, OBJECT))


@per_class
def can_be_copied(cls: Any, package: str) -> bool:
    """Whether its items and attributes are all that there is to one of its objects."""
    layout = layout_of(cls)
    if layout is None or extends_a_handle(cls, package) or issubclass(cls, QUEUES + EVENTS):
        return False
    if is_transparent(cls, package) or cls is object or layout.build:
        return True
    return not is_standard(cls) and (is_a_value(cls) or issubclass(cls, BaseException))


def _kind_of_code(value: Any, package: str) -> Kind:
    """A library's bound method stands for its object, as `LINES.append` does for a list."""
    owner = getattr(value, "__self__", None) if inspect.isroutine(value) else None
    if owner is None or isinstance(owner, ModuleType | Random):
        return Kind.CONSTANT
    if is_the_apps(type(owner).__module__, package):
        return Kind.CONSTANT
    return kind_of(owner, package)


@cache
def _is_a_class_of_handles(cls: Any) -> bool:
    if issubclass(cls, _DATA) or is_a_record(cls):
        return False
    return issubclass(cls, _HANDLES) or any(hasattr(cls, name) for name in _HANDLE_METHODS)


def _is_a_handle(value: Any) -> bool:
    cls: Any = type(value)
    return _is_a_class_of_handles(cls)


def _finds_a_handle(value: Any) -> bool | None:
    """None: there is none among the nearest `MODEL_PARTS_LEAST` of its parts."""
    met, waiting = {id(value)}, [value]
    for item in waiting:
        if len(waiting) > MODEL_PARTS_LEAST:
            return any(map(_is_a_handle, waiting)) or None
        if _is_a_handle(item):
            return True
        if not issubclass(type(item), type | ModuleType | FrameType):
            closure = (item.__closure__ or ()) if type(item) is FunctionType else None
            parts = gc.get_referents(item) if closure is None else closure
            fresh = {id(part): part for part in parts[:MODEL_PARTS_LEAST] if id(part) not in met}
            met.update(fresh)
            waiting += fresh.values()
    return False
