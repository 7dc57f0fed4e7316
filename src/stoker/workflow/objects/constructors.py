"""Tells an attribute that a deploy has added to `__init__` from one that a program just lacks."""

from __future__ import annotations

import dis
import inspect
import traceback
from collections.abc import Iterator, Mapping
from types import CodeType
from typing import Any

from xxhash import xxh3_64_intdigest

from stoker.workflow.calls import Parked
from stoker.workflow.objects.graph.layouts import per_class
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.imported import names_in
from stoker.workflow.objects.kinds import is_the_apps

UNRECORDED = {"*": 0}
"""Stands for the digests of an object that was saved before format 4."""


def _constructing(cls: type) -> list[CodeType]:
    """The code of its `__init__`, and of the app's methods and functions that this names."""
    starts = "__init__", "__post_init__", "model_post_init"
    waiting = [vars(base).get(name) for name in starts for base in cls.__mro__]
    met, found = set(), []
    for each in waiting:
        each = each.fset if type(each) is property else each
        if inspect.isfunction(each) and each not in met:
            met.add(each)
            waiting.append(vars(each).get("__wrapped__"))
            if is_the_apps(each.__globals__.get("__name__"), cls.__module__.partition(".")[0]):
                found.append(code := each.__code__)
                spaces = each.__globals__, *map(vars, cls.__mro__)
                waiting += (space.get(name) for name in names_in(code) for space in spaces)
    return found


def constructor_names(cls: type) -> list[str]:
    return [*fields_of(cls), *(name for code in _constructing(cls) for name in names_in(code))]


def deletable(cls: type) -> list[str]:
    """The attributes that its methods delete. Format 3 does not say whether an object lacks one for
    that reason, or because a deploy has added it. But such code must cope with its absence."""
    methods = (inspect.unwrap(it) for base in cls.__mro__ for it in vars(base).values())
    steps = (step for it in methods if inspect.isfunction(it) for step in dis.get_instructions(it))
    return [step.argval for step in steps if step.opname == "DELETE_ATTR"]


@per_class
def digest_of(cls: type) -> int:
    codes = [(c.co_code, [k for k in c.co_consts if type(k) is str]) for c in _constructing(cls)]
    return xxh3_64_intdigest(ascii([constructor_names(cls), codes]).encode())


def is_older(cls: type, digests: Mapping[str, int]) -> bool:
    """Whether a snapshot with these digests may hold one that other code constructed."""
    return digests.get("*", digests.get(cls.__qualname__)) not in (None, digest_of(cls))


def park_if_added(error: BaseException, digests: Mapping[str, int], package: str) -> None:
    for each in _causes(error):
        if isinstance(each, AttributeError):
            cls: Any = type(each.obj)
            if (
                is_the_apps(cls.__module__, package)
                and is_older(cls, digests)
                and _is_in_code(each)
            ):
                raise Parked(
                    f"a {cls.__name__} that earlier code constructed has no `{each.name}`, and "
                    "`__init__` runs only once. Give that attribute a default in the class, or "
                    "make it a `functools.cached_property`"
                ) from error


def _is_in_code(error: AttributeError) -> bool:
    """False for a name that came as data, such as a user's command. No default could mend that."""
    used = {name for code in _constructing(type(error.obj)) for name in code.co_names}
    if used & {"setattr", "__setattr__", "vars", "__dict__"}:
        return True  # The constructor can set any name.
    codes = (frame.f_code for frame, _ in traceback.walk_tb(error.__traceback__))
    askers = [code for code in codes if code.co_name not in ("__getattr__", "__getattribute__")]
    spelt = (name for code in askers[-1:] for name in (*code.co_names, *code.co_consts))
    return error.name in (*spelt, *constructor_names(type(error.obj)))


def _causes(error: BaseException) -> Iterator[BaseException]:
    found = [error]
    for each in found:
        yield each
        inner = each.exceptions if isinstance(each, BaseExceptionGroup) else [each.__context__]
        found += (other for other in inner if other is not None and other not in found)
