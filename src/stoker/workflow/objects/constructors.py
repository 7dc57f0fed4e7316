"""Tells an attribute that a deploy has added to `__init__` from one that a program just lacks."""

from __future__ import annotations

import inspect
from collections.abc import Iterator, Mapping
from typing import Any

from xxhash import xxh3_64_intdigest

from stoker.workflow.calls import Parked
from stoker.workflow.objects.graph.layouts import per_class
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.imported import names_in
from stoker.workflow.objects.kinds import is_the_apps

UNRECORDED = {"*": 0}
"""In place of the digests of an object from before format 4."""


@per_class
def constructor_names(cls: type) -> list[str]:
    """All that is named by its `__init__`, and by the methods and functions that this names."""
    names = dict.fromkeys(["__init__", "__post_init__", "model_post_init", *fields_of(cls)])
    waiting = [vars(base).get(name) for name in names for base in cls.__mro__]
    met = set()
    for each in waiting:
        each = each.fset if type(each) is property else each
        if inspect.isfunction(each) and each not in met:
            met.add(each)
            waiting.append(vars(each).get("__wrapped__"))
            if is_the_apps(each.__globals__.get("__name__"), cls.__module__.partition(".")[0]):
                names |= dict.fromkeys(found := names_in(each.__code__))
                spaces = each.__globals__, *map(vars, cls.__mro__)
                waiting += (space[name] for name in found for space in spaces if name in space)
    return sorted(names)


@per_class
def digest_of(cls: type) -> int:
    return xxh3_64_intdigest(" ".join(constructor_names(cls)).encode())


def is_older(cls: type, digests: Mapping[str, int]) -> bool:
    """Whether a snapshot with these digests may hold one that other code constructed."""
    return digests.get("*", digests.get(cls.__qualname__)) not in (None, digest_of(cls))


def park_if_added(error: BaseException, digests: Mapping[str, int], package: str) -> None:
    for each in _causes(error):
        if isinstance(each, AttributeError):
            cls: Any = type(each.obj)
            if is_the_apps(cls.__module__, package) and is_older(cls, digests):
                raise Parked(
                    f"a {cls.__name__} that earlier code constructed has no `{each.name}`, and "
                    "`__init__` runs only once. Give that attribute a default in the class, or "
                    "make it a `functools.cached_property`"
                ) from error


def _causes(error: BaseException) -> Iterator[BaseException]:
    found = [error]
    for each in found:
        yield each
        inner = each.exceptions if isinstance(each, BaseExceptionGroup) else [each.__context__]
        found += (other for other in inner if other is not None and other not in found)
