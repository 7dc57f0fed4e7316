"""Finds the futures that a task is bound to await, unless an exception comes first.

`frames` asks what the code may read, and errs towards yes. This errs towards no. It follows from
the agent's code and journal alone, so replay repeats it exactly.
"""

import asyncio
import dis
import inspect
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import takewhile
from types import CodeType, CoroutineType, ModuleType
from typing import Any

from stoker.workflow.replay.frames import coroutines_of, frame_of, variables_of
from stoker.workflow.replay.paths import analyse, is_method, names_in, variables_in

_LOADS_A_VARIABLE = "LOAD_FAST", "LOAD_DEREF", "STORE_FAST_LOAD_FAST"
_LOADS_AN_ATTRIBUTE = "LOAD_ATTR", "LOAD_METHOD"
_FOLLOWS_AN_ARGUMENT = (
    "LOAD_FAST", "LOAD_DEREF", "LOAD_GLOBAL", "LOAD_CONST", "LOAD_SMALL_INT", "PUSH_NULL",
    "KW_NAMES", "PRECALL", "CALL",
)  # fmt: skip

_Names = tuple[str, ...]
"""A variable or a global, and a chain of its attributes."""


def awaited_by(task: asyncio.Task[Any], wanted: set[int]) -> Iterator[int]:
    """Each `id` of these that a variable holds, whose next use on every path gets the value."""
    for coroutine in coroutines_of(task):
        if type(coroutine) is not CoroutineType:  # A generator may never be resumed.
            continue
        frame, variables = frame_of(coroutine), variables_of(coroutine)
        for name, value in variables.items():
            if id(value) in wanted:
                calls = _calls_that_take(frame.f_code, frame.f_lasti, name)
                scope = frame.f_globals | variables
                if calls is not None and all(_reads(_callee(each, scope)) for each in calls):
                    yield id(value)


@lru_cache(maxsize=1024)
def _calls_that_take(code: CodeType, offset: int, name: str) -> list[list[_Names]] | None:
    """For each path that passes it on rather than awaits it, what is loaded before it.

    None if some path returns first, cancels anything, or does more with it than ask if it is done.
    """
    if name in code.co_freevars or _is_rebound_within(code, name) or _survives_a_cancel(code):
        return None
    steps = analyse(code)[0]
    instructions = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    places = {each.offset: n for n, each in enumerate(instructions)}
    calls, is_read = [], False
    due = [max(at for at in steps if at <= max(offset, 0))]
    seen = set(due)
    for at in due:
        step = steps[at]
        if (n := places.get(at)) is not None:
            each, after = instructions[n], instructions[n + 1 : n + 3]
            if each.opname.startswith("RETURN_") or _cancels(each) or name in step.writes:
                return None
            if name in step.reads:
                is_last = variables_in(each)[-1] == name
                if is_last and _gets_the_value(after[0]):
                    is_read = True
                    continue
                if not _is_a_test(after, is_last):
                    if is_last and not after[0].opname.startswith(_FOLLOWS_AN_ARGUMENT):
                        return None
                    calls.append(list(_loaded_up_to(instructions[: n + 1])))
                    continue
        due += (each for each in step.following if each not in seen)
        seen.update(step.following)
    return calls if is_read or calls else None


def _cancels(each: dis.Instruction) -> bool:
    if type(each.argval) is CodeType:
        return "cancel" in names_in(each.argval)
    return each.opname in _LOADS_AN_ATTRIBUTE and bool(each.argval == "cancel")


def _gets_the_value(each: dis.Instruction) -> bool:
    return each.opname == "GET_AWAITABLE" or is_method(each, "result")


def _is_a_test(after: list[dis.Instruction], is_last: bool) -> bool:
    """As `stop.done()` and `stop in done` are."""
    if not is_last:
        return after[0].opname == "CONTAINS_OP"
    is_sought = after[0].opname.startswith(_LOADS_A_VARIABLE) and after[1].opname == "CONTAINS_OP"
    return is_sought or is_method(after[0], "done")


def _loaded_up_to(instructions: list[dis.Instruction]) -> Iterator[_Names]:
    """The latest first."""
    attributes: _Names = ()
    for each in takewhile(_only_loads, reversed(instructions)):
        if each.opname in _LOADS_AN_ATTRIBUTE:
            attributes = each.argval, *attributes
        elif each.opname.startswith((*_LOADS_A_VARIABLE, "LOAD_GLOBAL")):
            for name in reversed(variables_in(each)):
                yield name, *attributes
                attributes = ()


def _only_loads(each: dis.Instruction) -> bool:
    return "LOAD_" in each.opname or each.opname == "PUSH_NULL"


def _callee(loaded: list[_Names], scope: dict[str, Any]) -> Callable[..., Any] | None:
    """The nearest of these that can be called."""
    for name, *attributes in loaded:
        value = scope.get(name)
        for attribute in attributes:
            value = _attribute(value, attribute)
        if callable(value):
            return value  # type: ignore[no-any-return]
        if attributes or name not in scope:
            break
    return None


def _attribute(owner: Any, name: str) -> Any:
    """It runs no property. A module is asked, since what it has loaded differs in a replay."""
    with suppress(Exception):
        return (getattr if type(owner) is ModuleType else inspect.getattr_static)(owner, name)


def _reads(callee: Any) -> bool:
    """The agent's own function might only cancel its argument, or keep it."""
    if callee is asyncio.gather or callee is asyncio.wait_for:
        return True
    owner = callee if inspect.isfunction(callee) else type(callee)
    return str(owner.__module__).startswith("stoker.")


def _survives_a_cancel(code: CodeType) -> bool:
    """Then its `await` may only see off a future that some other function has cancelled."""
    keywords = (word for each in code.co_consts if type(each) is tuple for word in each)
    return not {"CancelledError", "BaseException", "return_exceptions"}.isdisjoint(
        (*code.co_names, *keywords)
    )


def _is_rebound_within(code: CodeType, name: str) -> bool:
    """By a function that declares it `nonlocal`."""
    inner = (each for each in code.co_consts if type(each) is CodeType and name in each.co_freevars)
    return any(
        any(name in step.writes for step in analyse(each)[0].values())
        or _is_rebound_within(each, name)
        for each in inner
    )
