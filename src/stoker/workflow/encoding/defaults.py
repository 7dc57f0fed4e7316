"""Which of a record's defaults could be another in a replay.

A journal holds a message, and not the defaults that it was given. Reading it twice shows up a new
id, but not today's date, so each factory is also run aside while its calls are watched.
"""

from __future__ import annotations

import dataclasses
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import date
from functools import partial
from random import Random
from types import FrameType, ModuleType
from typing import Any

from msgspec import NODEFAULT, Struct, structs

from stoker.workflow.encoding import records
from stoker.workflow.encoding.models import is_model

_OUTSIDE = {
    "time": {"time", "time_ns", "monotonic", "localtime", "gmtime", "strftime", "ctime"},
    "posix": {"urandom", "getpid", "uname"},
    "_socket": {"gethostname"},
}
"""By module, the built-in functions whose answer depends on when and where they are called."""


@records.remembered
def unsteady_fields(kind: type) -> frozenset[str]:
    """Those whose default factory consults the clock, chance or its machine."""
    factories = dict(_factories(kind))
    factories = {name: f for name, f in factories.items() if f not in (list, dict, set)}
    if not factories:
        return frozenset()
    with ThreadPoolExecutor(1) as aside:  # There it has no agent, whose ids it could use up.
        return frozenset(k for k, f in factories.items() if aside.submit(_looks_out, f).result())


def _factories(kind: Any) -> Iterator[tuple[str, Callable[[], Any]]]:
    made: dict[str, Any] = {}
    if issubclass(kind, Struct):
        made = {field.name: field.default_factory for field in structs.fields(kind)}
    elif records.is_pydantic(kind):
        made = {name: f.default_factory for name, f in records.pydantic_fields(kind).items()}
    elif dataclasses.is_dataclass(kind):
        for field in dataclasses.fields(kind):
            made[field.name] = getattr(field.default, "default_factory", field.default_factory)
    elif hasattr(kind, "__attrs_attrs__"):
        made = {each.name: getattr(each.default, "factory", None) for each in kind.__attrs_attrs__}
    return ((name, f) for name, f in made.items() if f is not NODEFAULT and callable(f))


def _looks_out(factory: Callable[[], Any]) -> bool:
    called: list[Any] = []

    def watch(frame: FrameType, event: str, function: Any) -> None:
        if event == "c_call":
            called.append(function)

    made = None
    with suppress(Exception):  # It may need its agent, or the record's other fields.
        factory()  # What it imports or caches on first use must not count, in any process.
        sys.setprofile(watch)
        made = factory()
    sys.setprofile(None)
    # Calls that are made from C are not seen: a partial's, and those of a record's own factories.
    called.append(factory.func if isinstance(factory, partial) else factory)
    return any(map(_is_outside, called)) or _has_unsteady_default(made, factory)


def _is_outside(function: Any) -> bool:
    owner, name = getattr(function, "__self__", None), getattr(function, "__name__", "")
    if isinstance(owner, ModuleType):
        return name in _OUTSIDE.get(owner.__name__, ())
    is_date = isinstance(owner, type) and issubclass(owner, date)
    return isinstance(owner, Random) or (is_date and name in ("today", "now", "utcnow"))


def _has_unsteady_default(made: Any, factory: Any) -> bool:
    if is_model(made.__class__):
        return not unsteady_fields(made.__class__).isdisjoint(records.unset_fields(made))
    return type(made) is factory and bool(unsteady_fields(factory))
