"""What a waiting task is in the middle of, and which of its variables it can still come to use.

It follows from the agent's code and journal alone, so replay repeats it exactly.
"""

import asyncio
import gc
from collections import Counter
from collections.abc import Iterator
from itertools import takewhile
from types import (
    AsyncGeneratorType,
    CellType,
    CoroutineType,
    FrameType,
    FunctionType,
    GeneratorType,
)
from typing import Any

from stoker.workflow.replay.paths import variables_to_come

_PARTS = {
    CoroutineType: ("cr_frame", "cr_await"),
    GeneratorType: ("gi_frame", "gi_yieldfrom"),
    AsyncGeneratorType: ("ag_frame", "ag_await"),
}
_WRAPPERS = {
    "async_generator_asend",
    "async_generator_athrow",
    "anext_awaitable",
    "coroutine_wrapper",
}
"""Python has no names for these types. Each refers first to what it drives."""


def coroutines_of(task: asyncio.Task[Any]) -> Iterator[Any]:
    """Its own, the one that this awaits, and so on."""
    each: Any = task.get_coro()
    while True:
        if (kind := type(each)) in _PARTS and frame_of(each) is not None:
            yield each
            each = getattr(each, _PARTS[kind][1])
        elif kind.__name__ in _WRAPPERS:
            each = gc.get_referents(each)[0]
        else:
            return


def frame_of(coroutine: Any) -> FrameType:
    return getattr(coroutine, _PARTS[type(coroutine)][0])  # type: ignore[no-any-return]


def handled_by(coroutine: Any) -> Any:
    """The last thing that a coroutine refers to is the exception that it is handling, if any."""
    return gc.get_referents(coroutine)[-1]


def variables_of(coroutine: Any) -> dict[str, Any]:
    """Before Python 3.13 this fills a dict that the frame keeps, and that `locals()` gives."""
    frame = frame_of(coroutine)
    before_function = takewhile(
        lambda each: type(each) is not FunctionType, gc.get_referents(coroutine)
    )
    earlier = next((dict(each) for each in before_function if type(each) is dict), {})
    variables = dict(snapshot := frame.f_locals)
    if type(snapshot) is dict:
        snapshot.clear()
        snapshot.update(earlier)
    return variables


def still_usable(coroutine: Any, names: frozenset[str]) -> list[Any]:
    """The values of these variables, and those that it holds under no name."""
    frame, variables = frame_of(coroutine), variables_of(coroutine)
    awaited = getattr(coroutine, _PARTS[type(coroutine)][1])
    code = frame.f_code
    cells = {*code.co_cellvars, *code.co_freevars}
    referents = gc.get_referents(coroutine)
    on_stack = Counter(map(id, referents))
    on_stack.subtract(id(value) for name, value in variables.items() if name not in cells)
    if type(awaited) in _PARTS or type(awaited).__name__ in _WRAPPERS:
        del on_stack[id(awaited)]
    unnamed = [
        each  # Such as the iterator of a `for`, the manager of a `with`, and `a` in `a, await b`.
        for each in referents
        if on_stack[id(each)] > 0
        and type(each) is not CellType
        and getattr(each, "__code__", None) is not code
    ]
    return unnamed + [value for name, value in variables.items() if name in names]


def usable_by(task: asyncio.Task[Any]) -> list[Any]:
    """All that a waiting task leads to, but for the variables that it will not read again."""
    coroutines = list(coroutines_of(task))
    own = [each for each in gc.get_referents(task) if not coroutines or each is not task.get_coro()]
    for each in coroutines:
        own += still_usable(each, variables_to_come(frame_of(each), raising=False, cancels=False))
    return own
