"""Tells the app's code from libraries', and data from what belongs to a process."""

from __future__ import annotations

import asyncio
import logging
import os
import queue
import sys
import threading
from collections import ChainMap, UserDict, UserList, UserString
from functools import cache
from types import SimpleNamespace
from typing import Any

from stoker.workflow.objects.graph.layouts import OBJECT, layout_of, per_class
from stoker.workflow.objects.graph.records import is_a_record

_INSTALLED = frozenset({"site-packages", "dist-packages"})
_WRAPPERS = (SimpleNamespace, UserDict, UserList, UserString, ChainMap, logging.LogRecord)
_HANDLES = (
    threading.Thread, threading.Event, queue.Queue, asyncio.Future, asyncio.Handle, asyncio.Event,
    asyncio.Queue, logging.Logger, logging.LoggerAdapter, type(os.environ),
)  # fmt: skip
_HANDLE_METHODS = ("close", "aclose", "fileno", "acquire", "shutdown", "cleanup", "wrap_socket")


@cache
def is_the_apps(module: str | None, package: str) -> bool:
    """False for Python's own modules and for libraries. `package` is the stateful class's."""
    top = (module or "builtins").partition(".")[0]
    if top == "stoker" or top in sys.stdlib_module_names:
        return False
    space = getattr(sys.modules.get(module or ""), "__dict__", {})
    path = space.get("__file__") or next(iter(space.get("__path__") or ()), None)
    if not path and top != module:
        return is_the_apps(top, package)
    return top == package or not is_installed(path or "")


def is_installed(path: str) -> bool:
    return not _INSTALLED.isdisjoint(path.split(os.sep))


def library_of(cls: type) -> str:
    return str(cls.__module__).partition(".")[0]


def is_standard(cls: type) -> bool:
    return library_of(cls) in sys.stdlib_module_names


def is_a_value(cls: Any) -> bool:
    """Two of them are equal if their contents are."""
    return cls.__eq__ is not object.__eq__ or is_a_record(cls)


@per_class
def is_a_handle(cls: Any, package: str) -> bool:
    """Whether it is a library's class of files, clients, locks or the like, or extends one."""
    if is_a_record(cls) or layout_of(cls) not in (None, OBJECT):
        return False
    bases = [base for base in cls.__mro__ if not is_the_apps(base.__module__, package)]
    return issubclass(cls, _HANDLES) or any(hasattr(b, n) for b in bases for n in _HANDLE_METHODS)


@per_class
def is_transparent(cls: Any, package: str) -> bool:
    """Whether all that is in its objects is the app's, and not a library's own business."""
    if is_the_apps(cls.__module__, package) or is_a_record(cls):
        return not is_a_handle(cls, package)
    layout = layout_of(cls)
    if library_of(cls) == "stoker" and layout is not OBJECT:
        return True
    return is_standard(cls) and (cls in _WRAPPERS or layout not in (None, OBJECT))


@per_class
def can_be_copied(cls: Any, package: str) -> bool:
    """Whether its items and attributes are all that there is to one of its objects."""
    layout = layout_of(cls)
    if layout is None or is_a_handle(cls, package):
        return False
    if is_transparent(cls, package) or cls is object or layout.build:
        return True
    return not is_standard(cls) and (is_a_value(cls) or issubclass(cls, BaseException))
