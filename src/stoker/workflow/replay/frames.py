"""What a waiting task is in the middle of, and which of its variables it can still come to use.

It follows from the agent's code and journal alone, so replay repeats it exactly.
"""

import asyncio
import dis
import gc
import re
from collections import Counter
from collections.abc import Iterator
from functools import lru_cache
from types import AsyncGeneratorType, CellType, CodeType, CoroutineType, FrameType, GeneratorType
from typing import Any, NamedTuple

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
_GOES_NO_FURTHER = re.compile(r"RETURN_(VALUE|CONST)|(RE)?RAISE|JUMP_(FOR|BACK)WARD|CLEANUP_THROW")
"""The last goes on only if the awaited coroutine returns, which the `await`'s own path covers."""
_NOT_LOCAL = ":"
"""Marks the name of an attribute or a global."""
_READ_ANY_VARIABLE = {"locals", "vars", "eval", "exec"}
_TESTS = "POP_JUMP", "JUMP_IF", "TO_BOOL", "UNARY_NOT", "STORE_"
_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_VARIABLES = {*dis.haslocal, *dis.hasfree}


def coroutines_of(task: asyncio.Task[Any]) -> Iterator[Any]:
    """Its own, the one that this awaits, and so on."""
    each: Any = task.get_coro()
    while True:
        if (kind := type(each)) in _PARTS:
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


def variables_of(frame: FrameType) -> dict[str, Any]:
    variables = dict(snapshot := frame.f_locals)
    if type(snapshot) is dict:
        snapshot.clear()  # Before Python 3.13 the frame keeps it, and so each value in it.
    return variables


def still_usable(coroutine: Any, raising: bool) -> list[Any]:
    """The values that it may yet use. `raising`: its `await` is going to raise."""
    frame = frame_of(coroutine)
    variables = variables_of(frame)
    names = _live_names(frame.f_code, frame.f_lasti, raising)
    awaited = getattr(coroutine, _PARTS[type(coroutine)][1])
    code = frame.f_code
    if not _READ_ANY_VARIABLE.isdisjoint(code.co_names):
        names = frozenset(variables)
    elif _NOT_LOCAL + "super" in names:
        names |= {*code.co_varnames[:1]}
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
    return own + [value for each in coroutines for value in still_usable(each, raising=False)]


def names_to_come(frame: FrameType, raising: bool) -> set[str]:
    """The attributes and globals that the code which it has left to run mentions."""
    names = _live_names(frame.f_code, frame.f_lasti, raising)
    return {name[1:] for name in names if name.startswith(_NOT_LOCAL)}


def names_in(code: CodeType) -> set[str]:
    inner = (names_in(each) for each in code.co_consts if type(each) is CodeType)
    return set(code.co_names).union(*inner)


class _Step(NamedTuple):
    """One instruction."""

    reads: set[str]
    writes: set[str]
    following: list[int]
    handler: int


def looks_at_result(caller: FrameType) -> bool:
    """It tests, or keeps for use, what the call that it is making will return."""
    later = (each for each in dis.get_instructions(caller.f_code) if each.offset > caller.f_lasti)
    after = next(each for each in later if each.opname not in ("CALL", "EXTENDED_ARG"))
    if after.opname.startswith("STORE_FAST"):
        name, *next_used = _variables_in(after)
        return name in next_used or name in _live_names(caller.f_code, next(later).offset, False)
    return after.opname.startswith(_TESTS)


def _live_names(code: CodeType, offset: int, raising: bool) -> frozenset[str]:
    """The variables that some path from `offset` reads before it assigns them."""
    steps, live = _analyse(code)
    while offset > 0 and offset not in steps:
        offset -= 1
    return live[steps[offset].handler if raising else offset]


@lru_cache(maxsize=256)
def _analyse(code: CodeType) -> tuple[dict[int, _Step], dict[int, frozenset[str]]]:
    steps = _steps(code)
    live = {at: frozenset[str]() for at in (*steps, -1)}
    changed = True
    while changed:
        changed = False
        for at, step in reversed(steps.items()):
            later = frozenset[str]().union(*(live[each] for each in step.following))
            names = later - step.writes | step.reads | live[step.handler]
            changed |= names != live[at]
            live[at] = later if names == later else names
    return steps, live


def _steps(code: CodeType) -> dict[int, _Step]:
    instructions = list(dis.get_instructions(code))
    handlers = {
        at: entry.target
        for entry in dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
        for at in range(entry.start, entry.end)
    }
    steps = {}
    for each, after in zip(instructions, [*instructions[1:], None], strict=True):
        step = steps[each.offset] = _Step(set(), set(), [], handlers.get(each.offset, -1))
        if after is not None and not _GOES_NO_FURTHER.match(each.opname):
            step.following.append(after.offset)
        if each.opcode in _JUMPS:
            step.following.append(each.argval)
        elif each.opcode in dis.hasname and each.opname.startswith("LOAD"):
            step.reads.add(_NOT_LOCAL + each.argval)
        elif type(each.argval) is CodeType:
            step.reads.update(_NOT_LOCAL + name for name in names_in(each.argval))
        elif each.opcode in _VARIABLES:
            names = _variables_in(each)
            for verb, name in zip(re.findall("LOAD|STORE", each.opname), names, strict=False):
                if verb == "STORE":
                    step.writes.add(name)
                elif name not in step.writes:
                    step.reads.add(name)
    return steps


def _variables_in(instruction: dis.Instruction) -> tuple[str, ...]:
    """From Python 3.13 one instruction can load or store two."""
    return instruction.argval if type(instruction.argval) is tuple else (instruction.argval,)
